package partition

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/store"
)

func TestPendingDeletionAppliesOnceAndSparesLaterWrites(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}}
	begin, finish := EncodeDeletionBegin(7, startTime+3, all, math.MinInt64, math.MaxInt64), EncodeDeletionFinish(7, all, startTime+6, startTime+6)
	applyCommand(local, encodeSamples(local, 0, testSample{"a", 1, 1}, testSample{"a", 5, 1}))
	require.Nil(t, applyCommand(local, begin))
	applyCommand(local, encodeSamples(local, 0, testSample{"a", 2, 1}, testSample{"a", 4, 1}, testSample{"a", 6, 1}))
	require.Nil(t, applyCommand(local, begin))
	require.Equal(t, []testSample{{"a", 2, 1}, {"a", 4, 1}, {"a", 5, 1}, {"a", 6, 1}}, readSamples(t, local, applyBarrier(t, local, 1, 10)))

	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())
	local = openTestReplica(t, directory, snapshot.Manifest)
	require.Nil(t, applyCommand(local, finish))
	require.Equal(t, Outdated{2}, applyCommand(local, AppendConditional(nil, 1, encodeSamples(local, 0, testSample{"a", 5, 1}))))
	applyCommand(local, encodeSamples(local, 0, testSample{"a", 6, 2}))
	for _, delayed := range [][]byte{begin, finish} {
		require.Nil(t, applyCommand(local, delayed))
	}
	require.Equal(t, []testSample{{"a", 2, 1}, {"a", 4, 1}, {"a", 6, 2}}, readSamples(t, local, applyBarrier(t, local, 2, 10)))
}

func TestDeletionSweepSparesKeptAndLaterDeletions(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}}
	applyCommand(local, encodeSamples(local, 0, testSample{"a", 1, 1}, testSample{"a", 2, 1}, testSample{"a", 3, 1}))
	for id := int64(1); id <= 3; id++ {
		require.Nil(t, applyCommand(local, EncodeDeletionBegin(uint64(id), 0, all, startTime+id, startTime+id)))
	}
	require.Nil(t, applyCommand(local, EncodeDeletionSweep(2, []uint64{1})))
	require.Equal(t, []testSample{{"a", 1, 1}, {"a", 3, 1}}, readSamples(t, local, applyBarrier(t, local, 1, 10)))
	require.Equal(t, []uint64{1, 3}, local.store.ListPendingDeletions())
}

func TestPendingDeletionSparesExactlyTheReplacedSamples(t *testing.T) {
	all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}}
	for seed := range uint64(20) {
		random, local := rand.New(rand.NewPCG(seed, 0)), openTestReplica(t, t.TempDir(), nil)
		var saved, replaced []testSample
		for series := range 3 {
			for offset := random.Int64N(3) + 1; offset < 40; offset += random.Int64N(3) + 1 {
				if saved = append(saved, testSample{fmt.Sprint(series), offset, random.Float64()}); random.IntN(4) > 0 {
					replaced = append(replaced, saved[len(saved)-1])
				}
			}
		}
		applyCommand(local, encodeSamples(local, 0, saved...))
		require.Nil(t, applyCommand(local, EncodeDeletionBegin(1, 0, all, math.MinInt64, math.MaxInt64)))
		for range 2 { // A write is retried after a lost reply.
			require.Nil(t, applyCommand(local, encodeSamples(local, store.BypassLateness|store.Imported|ReplacesSamples, replaced...)))
		}
		require.Equal(t, saved, readSamples(t, local, applyBarrier(t, local, 1, 50)), "seed %d", seed)
		require.Nil(t, applyCommand(local, EncodeDeletionFinish(1, nil, 0, 0)))
		require.Equal(t, replaced, readSamples(t, local, applyBarrier(t, local, 2, 50)), "seed %d", seed)
	}
}
