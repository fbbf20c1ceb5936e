package alerting

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func TestPrefetchIsUsedOnlyForTheReadsThatThePublishedEpochNeeds(t *testing.T) {
	const stepTime = startTime + 3*pane
	for name, test := range map[string]struct {
		// interfere runs between the prefetch and the publication.
		interfere        func(*testNode)
		failsPrefetch    bool
		fault            topology.Fault
		expected         []string
		expectedUseCount float64
	}{
		"same epoch": {interfere: func(*testNode) {}, expected: []string{"a from 3"}, expectedUseCount: 1},
		"later epoch": {expected: []string{"a from 3", "b from 3"}, interfere: func(node *testNode) {
			node.Write("load", "b", stepTime, 5)
			node.Publish(stepTime)
		}},
		"reload":  {expected: []string{"a from 3"}, interfere: func(node *testNode) { node.ReloadRules(rulestest.FormatAlertRules("load > 1", "missing")) }},
		"failure": {failsPrefetch: true, expected: []string{"a from 3"}, interfere: func(*testNode) {}},
		"fault":   {fault: topology.Fault{Watermark: stepTime, End: stepTime + 1000}, expected: []string{"a from 3"}, interfere: func(*testNode) {}},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 1")))
			node.RunLoads(0, 0, 0, 0)
			node.Write("load", "a", stepTime, 5)
			node.Fault = test.fault
			node.Publish(stepTime)
			metrics := node.metrics
			previousUseCount := testutil.ToFloat64(metrics.usedPrefetches)
			node.IsUnavailable.Store(test.failsPrefetch)
			node.evaluator.prefetchReads(node.Context, node.GetPublished().Epoch)
			node.IsUnavailable.Store(false)
			require.Empty(t, node.listAlerts(), "an unpublished epoch must change no alert")

			test.interfere(node)
			node.evaluator.evaluateEpoch(node.Context, node.GetPublished())
			require.Equal(t, test.expected, node.dispatchChanges())
			require.Equal(t, test.expectedUseCount, testutil.ToFloat64(metrics.usedPrefetches)-previousUseCount)
			require.Equal(t, 1-test.expectedUseCount, testutil.ToFloat64(metrics.discardedPrefetches))
		})
	}
}
