package summary

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// newTreeCluster returns 12 nodes whose fan-outs have two levels of relays.
func newTreeCluster(t *testing.T) *testCluster {
	c := newSizedCluster(t, 12, 24, func(config *Config) { config.UnavailableTimeout = 300 * time.Millisecond })
	for _, node := range c.nodes {
		node.peers.tree = treeShape{radix: 2, maxBranches: 4}
	}
	return c
}

func TestRelaysReadEachPartitionOnce(t *testing.T) {
	c := newTreeCluster(t)
	c.disableHedges()
	summary := compileSummary(t, "sum by (zone) (load)")
	for _, node := range c.nodes {
		requireConstant(t, node.readLast(summary, 5), 5, 132, 144)
		require.EqualValues(t, 24, c.countOpens())
	}
	values, err := c.nodes[0].ListLabelValues(t.Context(), c.epoch, "instance", Selection{
		MatcherSets: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "zone", "1")}}, MaxTime: c.epoch.Watermark,
	})
	require.NoError(t, err)
	require.Len(t, values, testHostCount/2)
}

func TestRelaysCarryPanesAndCorrections(t *testing.T) {
	c := newTreeCluster(t)
	summary := compileSummary(t, "sum by (zone) (load)")
	c.maintain(7, 20, summary)
	c.append(newHostSeries("load", 23), c.epoch.Watermark-1000, 1023)
	c.closePanes(1)
	result := c.nodes[0].readLast(summary, 3)
	require.NoError(t, result.Err)
	require.Zero(t, result.RebuiltSteps)
	require.Equal(t, []float64{144, 1144, 144}, result.Matrix.Row(1))
}

func TestRelaysSurviveAnyClosedNodeAndNameMissingPartitions(t *testing.T) {
	summary := compileSummary(t, "sum by (zone) (load)")
	for closed := 1; closed < 12; closed++ {
		c := newTreeCluster(t)
		require.NoError(t, c.nodes[closed].transport.Close())
		requireConstant(t, c.nodes[0].readLast(summary, 5), 5, 132, 144)
	}
	c := newTreeCluster(t)
	c.setHook(func(_ context.Context, partition topology.PartitionID, _ topology.Epoch) error {
		if partition == 9 {
			return errReplicaDown
		}
		return nil
	})
	err := c.nodes[0].readLast(summary, 5).Err
	require.ErrorIs(t, err, ErrIncomplete)
	require.ErrorContains(t, err, "partitions 9;")
}

func TestTreeOfThousandNodesSpreadsItsRelays(t *testing.T) {
	var nodes []topology.NodeID
	for node := range topology.NodeID(999) {
		nodes = append(nodes, node+1)
	}
	require.Equal(t, 0, defaultTreeShape.chooseLevel(nodes[:40]))
	require.Equal(t, 1, defaultTreeShape.chooseLevel(nodes[:250]))
	require.Equal(t, 2, defaultTreeShape.chooseLevel(nodes))
	blocks, relays := defaultTreeShape.splitBlocks(nodes, 2), []topology.NodeID(nil)
	for _, caller := range nodes[:32] {
		for _, block := range blocks {
			relays = append(relays, defaultTreeShape.chooseRelay(block, 2, caller))
		}
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(relays))), 32*10)
}

// BenchmarkMergeAtRoot is the root's work for one read of 480 groups by 241
// steps, of which each reply has the share that its nodes' hosts cover.
func BenchmarkMergeAtRoot(b *testing.B) {
	for _, shape := range []struct{ replyCount, groupCount int }{{1000, 372}, {10, 480}} {
		b.Run(fmt.Sprint(shape.replyCount, "-replies"), func(b *testing.B) {
			c := newTestCluster(b, nil)
			for group := range shape.groupCount {
				for pane := range int64(241) {
					c.append(labels.FromStrings("__name__", "bucket", "instance", "host", "group", fmt.Sprint(group)), c.epoch.Watermark+(pane+1)*paneWidth, 0.1)
				}
			}
			c.applyBarrier(241)
			batch := evaluation{epoch: c.epoch}
			batch.addRequest(c.nodes[0].getDescriptor(compileSummary(b, "sum by (group) (bucket)")), operator.Request{Steps: c.getLastSteps(241), MaxBytes: 1 << 30}, topology.Epoch{})
			var reply wire.Encoder
			c.nodes[0].evaluate(b.Context(), batch).results[0].Table.Encode(&reply)
			for b.Loop() {
				var total *cell.Table
				dictionary := cell.NewDictionary()
				for sender := range uint32(shape.replyCount) {
					total = dictionary.NewReceiver(sender).MergeEncoded(total, wire.NewDecoder(reply.Bytes))
				}
				require.Equal(b, shape.groupCount, total.GroupCount())
			}
			b.ReportMetric(float64(shape.replyCount*len(reply.Bytes))/1e6, "MB-received")
		})
	}
}

func TestLargeRepliesAreMergedThroughRelays(t *testing.T) {
	c := newSizedCluster(t, 6, 12, func(config *Config) { config.Budget = budget.New(4 << 30) })
	c.disableHedges()
	for _, node := range c.nodes {
		node.peers.tree.radix = 2
	}
	steps := matrix.Steps{Start: c.epoch.Watermark - 50_000, Interval: 1, Count: 50_000}
	batch := evaluation{epoch: c.epoch, expectedBytes: 1 << 30}
	batch.addRequest(c.nodes[0].getDescriptor(compileSummary(t, "sum by (zone) (load)")), operator.Request{Steps: steps, MaxBytes: 1 << 30}, topology.Epoch{})
	result := c.nodes[0].evaluate(t.Context(), batch).results[0]
	require.NoError(t, result.Err)
	finalized, err := result.Table.Finalize(cell.Output{})
	requireConstant(t, Result{Matrix: finalized, Err: err}, 0, 132, 144)
	require.EqualValues(t, 12, c.countOpens())
}

func TestFanOutHedgesAroundRelayThatAnswersOnlyProbes(t *testing.T) {
	root := newTreeCluster(t).nodes[0]
	var slowRelay atomic.Uint64
	var accepted partitionList
	missing, err := runFanOut(t.Context(), root.Service, assignment{}, &fanOut[partitionList]{
		hedgeDelay: time.Millisecond,
		call: func(ctx context.Context, node topology.NodeID, assigned assignment) (partitionList, failures, error) {
			if assigned.relayLevel > 0 && !root.peers.isLocal(node) {
				slowRelay.CompareAndSwap(0, uint64(node))
			}
			if slowRelay.Load() == uint64(node) {
				<-ctx.Done()
			}
			return assigned.partitions, nil, ctx.Err()
		},
		accept: func(reply partitionList) error {
			accepted = append(accepted, reply...)
			return nil
		},
	})
	require.NoError(t, err)
	require.Empty(t, missing)
	require.NotZero(t, slowRelay.Load())
	require.Len(t, accepted, 24)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(accepted))), 24)
}
