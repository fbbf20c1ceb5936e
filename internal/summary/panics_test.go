package summary

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/errid"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

func TestPanicInAFanOutFailsOnlyItsReads(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	c.maintain(2, 10, summary)
	c.setHook(func(context.Context, topology.PartitionID, topology.Epoch) error { panic("a defect") })
	c.closePanes(1)
	for _, node := range c.nodes {
		require.ErrorIs(t, node.readLast(summary, 5).Err, errid.ErrInternal)
	}
	c.setHook(nil)
	c.closePanes(1)
	requireConstant(t, c.nodes[0].readLast(summary, 5), 5, 276)
}

func TestPanicInACellUpdateLeavesNoCellReadable(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	c.maintain(2, 10, summary)
	owner, previous := c.nodes[1].owner, c.epoch
	var sets []*tileSet
	owner.mutex.Lock()
	for set := range owner.iterateSets {
		sets = append(sets, set)
	}
	owner.mutex.Unlock()
	require.Len(t, sets, 1)
	c.applyBarrier(1)

	batch := evaluation{epoch: c.epoch}
	batch.addRequest(sets[0].descriptor, operator.Request{Steps: c.getLastSteps(1), MaxBytes: defaultMaxBytes}, topology.Epoch{})
	changes := c.nodes[1].evaluate(t.Context(), batch)
	require.NoError(t, changes.results[0].Err)
	// The table is of another kind, which Commit finds only after it has added the pane.
	damaged := cell.NewTable(cell.Spec{Merge: cell.Sketch}, batch.requests[0].Steps)
	damaged.AddSamples(damaged.Group(labels.EmptyLabels()), 0, []float64{1})
	changes.results[0].Table = damaged
	batch.previous[0], batch.requests[0].CorrectionSteps = previous, cell.GetPanes(testStartTime, previous.Watermark, paneWidth)
	owner.commitChanges(t.Context(), batch, sets, changes)
	require.ErrorIs(t, changes.results[0].Err, errid.ErrInternal)
	require.Empty(t, sets[0].history.ListPanes())

	read := Read{Summary: summary, Steps: c.getLastSteps(5)}
	c.requireRebuildEquals(c.epoch, read, c.nodes[0].readAt(c.epoch, read))
}
