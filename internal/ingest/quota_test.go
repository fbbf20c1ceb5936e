package ingest

import (
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestAppendCanBypassSeriesLimits(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 2}, func(t *testing.T, _ *testCluster, node *testNode) {
		var samples []Sample
		for index := range 5 {
			samples = append(samples, Sample{Labels: labels.FromStrings("__name__", "ALERTS", "index", strconv.Itoa(index)), Timestamp: testNow, Value: 1})
		}
		require.ErrorContains(t, node.service.Append(t.Context(), samples, AppendOptions{Recorded: true}), "too-many-series")
		require.NoError(t, node.service.Append(t.Context(), samples, AppendOptions{Recorded: true, BypassSeriesLimits: true}))
	})
}
