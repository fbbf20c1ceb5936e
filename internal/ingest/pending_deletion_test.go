package ingest

import (
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
	"panedb/internal/partition/selection"
	"panedb/internal/replica"
	"panedb/internal/serieskey"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

func TestLeadersCreateASavepointBeforeTheFirstWriteAfterAGap(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: 2, limits: Limits{Timeout: waitTimeout}})
	var elapsed atomic.Int64
	for _, node := range cluster.nodes {
		node.service.config.Now = func() time.Time { return time.UnixMilli(testNow + elapsed.Load()) }
	}
	earlier, _ := newFleetScrape(6, 1, 1)
	requireReply(t, cluster.nodes[0].writeSeries(earlier...), http.StatusNoContent, 6, 0)
	elapsed.Store(60_000)
	later, expected := newFleetScrape(6, 0, 1)
	requireReply(t, cluster.nodes[1].writeSeries(later...), http.StatusNoContent, 6, 0)
	_, err := cluster.nodes[2].service.BeginDeletions(t.Context(), []TenantDeletion{{Tenant: tenant.Anonymous, Deletion: selection.Deletion{
		ID: 1, CalledAt: testNow + 20_000, IsDirect: true, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
		MatcherSets: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, "instance", "")}},
	}}})
	require.NoError(t, err)
	require.ElementsMatch(t, expected, cluster.readSamples())
}

func TestDeletionIsNotAdmittedByAPartitionWithTooMany(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 2, partitionCount: 1, limits: Limits{Timeout: waitTimeout}})
	cluster.transferLeadership(0, cluster.nodes[0])
	require.NoError(t, cluster.nodes[1].service.AdmitDeletion(t.Context()))
	full := partition.NewSet(partition.Config{})
	machine, err := full.Open(replica.PartitionGroup(0), t.TempDir(), nil)
	require.NoError(t, err)
	defer machine.Close()
	local, key := machine.(*partition.Replica), serieskey.Append(nil, labels.FromStrings("__name__", "m"))
	machine.Apply(1, [][]byte{partition.EncodeEpochBarrier(topology.ClusterVersion6, topology.Epoch{Number: 1}, math.MinInt64, watermark.Request{Lateness: topology.MaxLateness})}, make([]any, 1))
	for range 130 {
		var encoder partition.WriteEncoder
		samples := partition.Samples{Keys: [][]byte{key}, Hashes: []serieskey.Hash{serieskey.Sum(key)}, Timestamps: []int64{testNow}, Values: []float64{1}}
		deletion := partition.EncodeDeletion([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}}, 0, testNow)
		machine.Apply(1, [][]byte{encoder.Encode(&samples, encoder.FindNewSeries(local, &samples)), deletion}, make([]any, 2))
		_, err := machine.Checkpoint()()
		require.NoError(t, err)
	}
	cluster.nodes[0].service.config.Partitions = full
	for _, node := range cluster.nodes {
		node.service.config.Limits.Timeout = 0
		require.ErrorContains(t, node.service.AdmitDeletion(t.Context()), "too many deletions")
	}
}

func TestPartialDeletionIsReportedThroughAnyNode(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: 1, limits: Limits{Timeout: waitTimeout}})
	barrier := partition.EncodeEpochBarrier(topology.ClusterVersion8, topology.Epoch{Number: 1000}, math.MinInt64, watermark.Request{Clock: testNow - 80_000, Lateness: topology.MaxLateness})
	require.NoError(t, cluster.nodes[0].service.broadcastCommand(t.Context(), barrier))
	for clock := testNow - 80_000; clock <= testNow; clock += 10_000 { // No savepoint follows the call.
		require.NoError(t, cluster.nodes[0].service.broadcastCommand(t.Context(), partition.EncodeClock(clock, false)))
	}
	late := newSeries(-120_000, 1, "__name__", "m")
	for index := range int64(10_000) {
		late.Samples = append(late.Samples, prompb.Sample{Timestamp: testNow - 119_999 + index})
	}
	requireReply(t, cluster.nodes[0].writeSeries(late), http.StatusNoContent, 10_001, 0)
	var deletions []TenantDeletion
	for index, name := range []string{"other", "m"} {
		deletions = append(deletions, TenantDeletion{Tenant: tenant.Anonymous, Deletion: selection.Deletion{
			ID: uint64(index) + 1, CalledAt: testNow - 60_000, IsDirect: true, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
			MatcherSets: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}},
		}})
	}
	for _, node := range cluster.nodes {
		partialIDs, err := node.service.BeginDeletions(t.Context(), deletions)
		require.NoError(t, err)
		require.Equal(t, []uint64{2}, partialIDs)
	}
}
