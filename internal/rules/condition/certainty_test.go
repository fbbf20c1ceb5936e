package condition

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
)

func TestNoRowIsCertainBecauseTooManySeriesAreIncomplete(t *testing.T) {
	n := startNode(t, "", `max(load) > 5`, `max(load) > 2`)
	n.reader.maxGroups = 4
	for host := range 20 {
		series, value, stepCount := labels.FromStrings("__name__", "load", "instance", fmt.Sprint(host), "cpu", "0"), 3.0, int64(4)
		if host < 10 {
			value, stepCount = 9, 3
		}
		for step := range stepCount {
			n.Cluster.Append(series, startTime+step*pane, value)
		}
	}
	const stepTime = startTime + 3*pane
	n.Publish(stepTime)
	for index, expected := range [][]int64{nil, {stepTime}} {
		certain, err := n.reader.ReadCertainRows(t.Context(), n.GetPublished(), CertaintyRequest{
			Rule: n.alerts[index], Steps: matrix.Steps{Start: stepTime, Interval: pane, Count: 1}, HeldTime: stepTime, HeldRows: map[labels.Labels]int64{labels.EmptyLabels(): stepTime},
		})
		require.NoError(t, err)
		require.Equal(t, expected, certain.ListTimes(labels.EmptyLabels()))
	}
}
