package partition

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func applyResolved(local *Replica, samples Samples) any {
	var encoder WriteEncoder
	return applyCommand(local, encoder.Encode(&samples, encoder.FindNewSeries(local, &samples)))
}

// generateChurnWrite returns a write of one host: plain, of a pair, or an OTLP delta. Every second host churns.
func generateChurnWrite(random *rand.Rand, step int64) Samples {
	host, sender := random.Int64N(12), SenderID(1+random.IntN(2))
	sample := testSample{fmt.Sprint(host, "-", host%2*step/7), (step - random.Int64N(8)/6) * 60_000, float64(step)}
	samples := newSamples(UsesVersion3, sample)
	switch host % 3 {
	case 1:
		samples.Senders, samples.Timestamps[0] = []SenderID{sender}, samples.Timestamps[0]+int64(sender)*25_000
		if random.IntN(6) == 0 {
			samples.Values[0] = math.Float64frombits(value.StaleNaN)
		}
	case 2:
		samples.Deltas, samples.Instruments = []DeltaTag{NewDeltaTag(random.Uint64N(3), 60_000)}, []uint64{1 + random.Uint64N(5)/4}
	}
	return samples
}

// runChurnLog returns everything that a replica answers in a random history with retention and restarts.
// With skipsIDs, the low 32 bits of each new series are one of three values.
func runChurnLog(t *testing.T, seed uint64, skipsIDs bool) (answers []any) {
	random, directory := rand.New(rand.NewPCG(seed, 1)), t.TempDir()
	local := openTestReplica(t, directory, nil)
	for step := range int64(80) {
		epoch := topology.Epoch{Number: uint64(step + 1), Watermark: startTime + (step-1)*60_000}
		require.Nil(t, applyCommand(local, EncodeEpochBarrier(topology.ClusterVersion3, epoch, epoch.Watermark-20*60_000, newDefaultRequest(epoch.Watermark))))
		lagging := local.set.ListLagging(testPartition, tenant.Anonymous, newProgressRequest(epoch), 100)
		for index := range lagging {
			lagging[index].Series = 0
		}
		answers = append(answers, fmt.Sprint(readSamples(t, local, epoch)), lagging, local.active.counts.Total, local.pairs.CountElections(), local.store.Stats().IndexedSeries)
		for range 20 {
			samples, ids := generateChurnWrite(random, step), make([]store.SeriesID, 1)
			if local.store.Resolve(samples.Hashes, samples.Keys, ids); skipsIDs && ids[0] == store.NoSeries {
				local.store.SkipSeriesIDs(((local.store.GetNextSeriesID()+2)>>32+1)<<32 - uint64(step%3))
			}
			answers = append(answers, local.FindSenders(ids), applyResolved(local, samples))
		}
		if random.IntN(6) == 0 {
			snapshot, err := local.Checkpoint()()
			require.NoError(t, err)
			require.NoError(t, local.Close())
			local = openTestReplica(t, directory, snapshot.Manifest)
		}
	}
	require.Equal(t, skipsIDs, local.store.GetNextSeriesID() > 50<<32)
	return answers
}

func TestAnswersDoNotDependOnTheWidthOfSeriesIDs(t *testing.T) {
	for seed := range uint64(4) {
		expected := runChurnLog(t, seed, false)
		for index, answer := range runChurnLog(t, seed, true) {
			require.Equal(t, expected[index], answer, "seed %d, answer %d", seed, index)
		}
	}
}

func TestPartitionAtTheLastLegacyIDContinuesAtVersion3(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	local.store.SkipSeriesIDs(store.LegacyEndID - 2)
	require.Nil(t, applySamples(local, testSample{"a", 1, 1}))
	// In 32 bits, the reference of a would be that of the key of b.
	write := []testSample{{"a", 2, 2}, {"b", 2, 3}, {"c", 2, 4}, {"d", 2, 5}}
	require.Equal(t, 3, applySamples(local, write...).(*WriteResult).Retry.Total)
	require.Equal(t, []testSample{{"a", 1, 1}, {"b", 2, 3}}, readSamples(t, local, applyBarrier(t, local, 1, 10)))

	epoch := topology.Epoch{Number: 2, Watermark: startTime + 10}
	require.Nil(t, applyCommand(local, EncodeEpochBarrier(topology.ClusterVersion3, epoch, math.MinInt64, newDefaultRequest(epoch.Watermark))))
	require.Nil(t, applyResolved(local, newSamples(UsesVersion3, write...)))
	require.Equal(t, slices.Insert(write, 0, testSample{"a", 1, 1}), readSamples(t, local, applyBarrier(t, local, 3, 10)))
}
