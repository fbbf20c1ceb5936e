package operator_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator"
)

// The table outgrows the size up to which each worker has its own. One host's
// terms are too small for the fixed-point sums of a single step.
func TestWorkersAgreeOnLargeSums(t *testing.T) {
	const hostCount, groupCount, stepCount = 6, 1500, 240
	f := newFixture(t, 3, operator.Config{Workers: 4})
	for group := range groupCount {
		for host := range hostCount {
			value := float64(host*(group+1)) * 0x1p60
			switch host {
			case 0:
				value = 1
			case hostCount - 1:
				value = -10 * float64(group+1) * 0x1p60
			}
			f.Append(newLabels("m", "instance", fmt.Sprint(host), "group", fmt.Sprint(group)), start, value)
		}
	}
	f.Publish(start + stepCount*pane)
	summary := compiler.Summary{Local: "last_over_time(m[2h])", Merge: cell.Sum, Grouping: []string{"group"}}
	for _, count := range []int{stepCount, 1, 3} {
		values := f.evaluateValues(operator.Request{Summary: summary, Steps: f.listLastPanes(count)})
		require.True(t, slices.Equal(slices.Repeat([]float64{1}, groupCount*count), values), "%d steps", count)
	}
	require.Zero(t, f.evaluator.GetTableBytes())
}
