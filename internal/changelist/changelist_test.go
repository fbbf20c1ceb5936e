package changelist

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

func TestOverflowOmitsNoChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var index Index
	expected := map[uint32][]Change{}
	for epoch := uint64(1); epoch <= 1500; epoch++ {
		changes := map[uint32]*Change{}
		for range 20 {
			start := random.Int64N(1e6)
			changes[random.Uint32N(1<<random.IntN(24))] = &Change{epoch, epoch, start, start + random.Int64N(100), random.IntN(5) == 0}
		}
		index.Add(changes)
		for metric, change := range changes {
			expected[metric] = append(expected[metric], *change)
		}
	}
	require.NotEmpty(t, index.common)
	require.LessOrEqual(t, index.changeCount, maxMetricChanges)
	var encoder wire.Encoder
	index.Encode(&encoder)
	require.Equal(t, index, DecodeIndex(wire.NewDecoder(encoder.Bytes)))
	for metric, changes := range expected {
		for _, change := range changes {
			for _, list := range []List{index.ListMetric(metric), index.ListAll(), index.ListMetric(metric).SelectThrough(change.LastEpoch)} {
				require.LessOrEqual(t, len(list), MaxLength)
				require.True(t, list.HasChange(change.LastEpoch-1, change.LastEpoch, change.MaxTime, change.MaxTime))
				require.True(t, !change.IsRewrite || list.GetRewriteEpoch() >= change.LastEpoch)
			}
		}
	}
}

// A recorded metric gets settled samples every few minutes, for as long as its rule exists.
func TestContinualChangesLeaveOlderTimesValid(t *testing.T) {
	const lastEpoch = 10_000
	var list List
	for epoch := range uint64(lastEpoch + 1) {
		list = list.Add(Change{epoch, epoch, int64(epoch), int64(epoch), false})
	}
	for age := uint64(1); age < lastEpoch/8; age *= 2 {
		require.False(t, list.HasChange(lastEpoch-age, lastEpoch, 0, int64(lastEpoch-8*age)), "age %d: %v", age, list)
	}
}

func TestChangeAffectsOnlyItsMetricTimesAndEpochs(t *testing.T) {
	var index Index
	index.Add(map[uint32]*Change{1: {5, 5, 100, 200, true}})
	require.Empty(t, index.ListMetric(2))
	list := index.ListMetric(1)
	require.True(t, list.HasChange(4, 5, 200, 300))
	require.False(t, list.HasChange(4, 5, 201, 300))
	require.False(t, list.HasChange(5, 9, 0, 300))
	require.False(t, list.HasChange(1, 4, 0, 300))
	require.Empty(t, list.SelectThrough(4))
}

func FuzzDecodeIndex(f *testing.F) {
	f.Add([]byte{1, 1, 1, 2, 4, 1, 0, 0, 0})
	f.Fuzz(func(_ *testing.T, data []byte) {
		index := DecodeIndex(wire.NewDecoder(data))
		index.ListMetric(0).SelectThrough(1)
	})
}
