package fanout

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
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/tenant"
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
	summary := fanouttest.CompileSummary(t, "sum by (zone) (load)")
	for _, node := range c.nodes {
		requireConstant(t, node.readLast(summary, 5), 5, 132, 144)
		require.EqualValues(t, 24, c.CountOpens())
	}
	values, err := c.nodes[0].ListLabelValues(t.Context(), c.Epoch, "instance", Selection{
		Tenant: tenant.Anonymous, MatcherSets: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "zone", "1")}}, MaxTime: c.Epoch.Watermark,
	})
	require.NoError(t, err)
	require.Len(t, values, fanouttest.HostCount/2)
}

func TestRelaysSurviveAnyClosedNodeAndNameMissingPartitions(t *testing.T) {
	summary := fanouttest.CompileSummary(t, "sum by (zone) (load)")
	for closed := 1; closed < 12; closed++ {
		c := newTreeCluster(t)
		require.NoError(t, c.nodes[closed].Transport.Close())
		requireConstant(t, c.nodes[0].readLast(summary, 5), 5, 132, 144)
	}
	c := newTreeCluster(t)
	c.SetHook(func(_ context.Context, partition topology.PartitionID, _ topology.Epoch) error {
		if partition == 9 {
			return fanouttest.ErrReplicaDown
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
					c.Append(labels.FromStrings("__name__", "bucket", "instance", "host", "group", fmt.Sprint(group)), c.Epoch.Watermark+(pane+1)*paneWidth, 0.1)
				}
			}
			c.ApplyBarrier(241)
			batch := c.newEvaluation(fanouttest.CompileSummary(b, "sum by (group) (bucket)"), c.GetLastSteps(241))
			var reply wire.Encoder
			c.nodes[0].Evaluate(b.Context(), batch).Results[0].Table.Encode(&reply)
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
	steps := matrix.Steps{Start: c.Epoch.Watermark - 50_000, Interval: 1, Count: 50_000}
	batch := c.newEvaluation(fanouttest.CompileSummary(t, "sum by (zone) (load)"), steps)
	batch.ExpectedBytes = 1 << 30
	requireConstant(t, c.nodes[0].Evaluate(t.Context(), batch).Results[0], steps.Count, 132, 144)
	require.EqualValues(t, 12, c.CountOpens())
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

func TestRelaysCarryPanesAndCorrections(t *testing.T) {
	c := newTreeCluster(t)
	previous, watched := c.Epoch, c.GetLastSteps(1)
	c.Append(fanouttest.NewHostSeries("load", 99), c.Epoch.Watermark-1000, 1000)
	c.ApplyBarrier(1)
	batch := c.newEvaluation(fanouttest.CompileSummary(t, "sum(load)"), c.GetLastSteps(1))
	batch.Previous[0], batch.Requests[0].CorrectionSteps = previous, watched
	result := c.nodes[6].Evaluate(t.Context(), batch).Results[0]
	requireConstant(t, result, 1, 1276)
	requireConstant(t, operator.Result{Table: cell.MergeTables(result.Corrections[0].Added, result.Corrections[1].Added)}, 1, 1000)
}
