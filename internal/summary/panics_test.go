package summary

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/errid"
	"panedb/internal/fanout"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

func TestPanicInAFanOutFailsOnlyItsReads(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`)
	c.maintain(2, 10, summary)
	c.SetHook(func(context.Context, topology.PartitionID, topology.Epoch) error { panic("a defect") })
	c.closePanes(1)
	for _, node := range c.nodes {
		require.ErrorIs(t, node.readLast(summary, 5).Err, errid.ErrInternal)
	}
	c.SetHook(nil)
	c.closePanes(1)
	requireConstant(t, c.nodes[0].readLast(summary, 5), 5, 276)
}

func TestPanicInACellUpdateLeavesNoCellReadable(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`)
	c.maintain(2, 10, summary)
	owner, previous := c.nodes[1].owner, c.Epoch
	var sets []*tileSet
	owner.mutex.Lock()
	for set := range owner.iterateSets {
		sets = append(sets, set)
	}
	owner.mutex.Unlock()
	require.Len(t, sets, 1)
	c.ApplyBarrier(1)

	batch := fanout.Evaluation{Epoch: c.Epoch}
	addRequest(&batch, sets[0].descriptor, operator.Request{Steps: c.GetLastSteps(1), MaxBytes: fanout.DefaultMaxBytes}, topology.Epoch{})
	changes := c.nodes[1].Evaluate(t.Context(), batch)
	require.NoError(t, changes.Results[0].Err)
	// The table is of another kind, which Commit finds only after it has added the pane.
	damaged := cell.NewTable(cell.Spec{Merge: cell.Sketch}, batch.Requests[0].Steps)
	damaged.AddSamples(damaged.Group(labels.EmptyLabels()), 0, []float64{1})
	changes.Results[0].Table = damaged
	batch.Previous[0], batch.Requests[0].CorrectionSteps = previous, cell.GetPanes(fanouttest.StartTime, previous.Watermark, paneWidth)
	owner.commitChanges(t.Context(), batch, sets, changes)
	require.ErrorIs(t, changes.Results[0].Err, errid.ErrInternal)
	require.Empty(t, sets[0].history.ListPanes())

	read := Read{Summary: summary, Steps: c.GetLastSteps(5)}
	c.requireRebuildEquals(c.Epoch, read, c.nodes[0].readAt(c.Epoch, read))
}
