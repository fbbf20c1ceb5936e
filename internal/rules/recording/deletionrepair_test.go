package recording

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
)

// verifyRecoveredDeletion takes a partition back to before a deletion whose call has got no 204 yet. beforeRecovery follows the first reply.
func verifyRecoveredDeletion(t *testing.T, beforeRecovery func(*testNode)) {
	f := rulestest.NewFixture(t, sumRule)
	node, set := startNode(f), labels.FromStrings("__name__", "load", "instance", "a", "source", "client")
	node.WriteSteps(0, 2)
	f.AdvanceLogClocks(pane)
	deletedTime := node.Epoch().Watermark - 1
	f.SendSample(set, deletedTime, 1)
	recoverPartition := f.CheckpointPartition(int(f.Cluster.Map.PartitionOfLabels(set)))
	deleteSeries := func() error { return node.tryDeletion(`load{source="client"}`, math.MinInt64, math.MaxInt64, false) }
	require.ErrorIs(t, deleteSeries(), ErrDeletionPending)
	beforeRecovery(node)

	f.Clock.Add(1000)
	recoverPartition()
	require.True(t, f.HasSample(set, deletedTime))
	keptTime := node.Epoch().Watermark - 2
	f.SendSample(set, keptTime, 1)
	for deleteSeries() != nil {
		advanceOnePane(node)
	}
	require.False(t, f.HasSample(set, deletedTime), "the sample from before the call")
	require.True(t, f.HasSample(set, keptTime), "the sample from after its first reply")
	require.Empty(t, node.deletions.getValue().Unreported)
}

func advanceOnePane(node *testNode) {
	node.AdvanceLogClocks(pane)
	node.Advance(node.Epoch().Watermark + pane)
	node.continueDeletions(node.T.Context(), node.GetPublished())
}

func TestForcedRecoveryRightAfterACallKeepsTheLaterSamples(t *testing.T) {
	verifyRecoveredDeletion(t, func(*testNode) {})
}

func TestForcedRecoveryDoesNotUndoAnUnreportedDeletion(t *testing.T) {
	verifyRecoveredDeletion(t, func(node *testNode) {
		for len(node.deletions.getValue().Pending) > 0 {
			advanceOnePane(node)
		}
	})
}
