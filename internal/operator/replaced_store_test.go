package operator_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator"
)

// newFixturesWithOneEvaluator returns two histories of one partition, as before and after a forced recovery.
func newFixturesWithOneEvaluator(t *testing.T) (lost, recovered *fixture) {
	lost, recovered = newFixture(t, 1, operator.Config{}), newFixture(t, 1, operator.Config{})
	recovered.evaluator = lost.evaluator
	return lost, recovered
}

func TestReplacedStoreSharesNoSelectionsOrBindings(t *testing.T) {
	summaries := []compiler.Summary{{Local: "m", Merge: cell.Sum, Grouping: []string{"job"}}, {Local: `m{job="new"}`, Merge: cell.Sum}}
	for _, isRecurring := range []bool{false, true} {
		for _, summary := range summaries {
			lost, recovered := newFixturesWithOneEvaluator(t)
			lost.Append(newLabels("m", "instance", "a", "job", "lost"), start, 1)
			recovered.Append(newLabels("m", "instance", "a", "job", "new"), start, 2)
			for _, f := range []*fixture{lost, recovered} {
				f.Publish(start)
				request := operator.Request{Summary: summary, Steps: f.listLastPanes(1), Recurring: isRecurring}
				require.Equal(t, formatResult(f.rebuild(request)), formatResult(f.evaluate(request)), "%s, recurring: %t", summary.Local, isRecurring)
			}
		}
	}
}

func TestReplacedStoreSharesNoLateChanges(t *testing.T) {
	lost, recovered := newFixturesWithOneEvaluator(t)
	for index, f := range []*fixture{lost, recovered} {
		f.appendHosts(start-1, 0, 2)
		f.Publish(start)
		previous := f.Epoch()
		f.Append(newLabels("m", "instance", strconv.Itoa(index), "zone", strconv.Itoa(index)), start, 5)
		f.Publish(start)
		request := operator.Request{Summary: compiler.Summary{Local: "m", Merge: cell.Sum}, CorrectionSteps: f.listLastPanes(1)}
		result := f.evaluateAt([]operator.Request{request}, f.Epoch(), previous)[0]
		require.NoError(t, result.Err)
		require.NotNil(t, result.Corrections[1].Added, "history %d", index)
		added, err := result.Corrections[1].Added.Finalize(cell.Output{})
		require.NoError(t, err)
		require.Equal(t, []float64{5}, added.Values)
	}
}
