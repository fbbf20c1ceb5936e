package partition

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/store/index"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// The samples are late, early, imported or held for a pair. The replica restarts, and the list comes and goes.
func TestWatchedTimeIsThatOfTheNewestSample(t *testing.T) {
	metric := index.HashMetricName(tenant.Anonymous, "m")
	lists := []*topology.WatchList{{Digest: 1, Names: map[uint32][]string{metric: {"m"}}}, {Digest: 2, Names: map[uint32][]string{metric + 1: {"other"}}}, nil}
	for seed := range uint64(10) {
		p, random, list := newPairTest(t), rand.New(rand.NewPCG(seed, 35)), lists[0]
		for now := int64(0); now < 4_000_000; now += 60_000 {
			switch offset := now + 120_000 - random.Int64N(1_500_000); random.IntN(12) {
			case 0:
				p.restart()
			case 1, 2:
				list = lists[random.IntN(5)%4%3]
			case 3, 4, 5:
				p.applyWrite(0, delivery{sender: random.Uint32N(3), offset: offset, isMarker: random.IntN(4) == 0})
			case 6:
				p.applyWrite(store.BypassLateness|store.Imported, delivery{offset: offset})
			}
			p.local.set.WatchMetrics(list)
			p.advanceWatermark(now)
			var times topology.WatchedTimes
			number := p.local.LastBarrier().Number
			require.False(t, p.local.set.MergeWatchedTimes(&times, testPartition, number+1))
			require.Equal(t, list != nil, p.local.set.MergeWatchedTimes(&times, testPartition, number))
			for after := startTime + now - 1_500_000; after <= startTime+now; after += 30_000 {
				hasSample := p.local.store.GetNextSeriesID() > 0 && p.local.store.HasSample(0, after+1, math.MaxInt64/2)
				require.Equal(t, list == lists[0] && !hasSample, times.ExcludesSamples(lists[0], metric, after), "seed %d, offset %d", seed, now)
			}
		}
	}
}

func TestPointsOfRulesAreNotWatched(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	local.set.WatchMetrics(&topology.WatchList{Digest: 1, Names: map[uint32][]string{index.HashMetricName(tenant.Anonymous, "m"): {"m"}}})
	applyBarrier(t, local, 1, 0)
	require.Nil(t, applyCommand(local, encodeSamples(local, store.BypassLateness, testSample{"a", -topology.MaxLateness, 1})))
	var times topology.WatchedTimes
	require.True(t, local.set.MergeWatchedTimes(&times, testPartition, applyBarrier(t, local, 2, 0).Number))
	require.Empty(t, times.NewestTimes)
}

func TestNewListFindsTheSavedSamplesOfEachTenant(t *testing.T) {
	local, list := openTestReplica(t, t.TempDir(), nil), &topology.WatchList{Digest: 1, Names: map[uint32][]string{}}
	applyBarrier(t, local, 1, 0)
	expected := map[uint32]int64{}
	for position, id := range []tenant.ID{tenant.Anonymous, tenant.MustParse("a"), tenant.MustParse("b")} {
		samples, metric := newSamples(0, testSample{"a", int64(position + 1), 1}), index.HashMetricName(id, "m")
		samples.Keys[0] = id.AppendLabel(samples.Keys[0])
		samples.Hashes[0] = serieskey.Sum(samples.Keys[0])
		var encoder WriteEncoder
		require.Nil(t, applyCommand(local, encoder.Encode(&samples, encoder.FindNewSeries(local, &samples))))
		list.Names[metric], expected[metric] = []string{id.QualifyName("m")}, samples.Timestamps[0]
	}
	idle := tenant.MustParse("idle")
	list.Names[index.HashMetricName(idle, "m")] = []string{idle.QualifyName("m")}
	local.set.WatchMetrics(list)
	var times topology.WatchedTimes
	require.True(t, local.set.MergeWatchedTimes(&times, testPartition, applyBarrier(t, local, 2, 0).Number))
	require.Equal(t, expected, times.NewestTimes)
}
