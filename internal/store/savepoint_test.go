package store

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/store/runs"
)

// Each round deletes the previous sample of one series. The savepoint still separates the samples of the other afterwards.
func TestDeletionsAfterASavepointSettleAndMergeOnTheirSideOfIt(t *testing.T) {
	s := openTestStore(t, Options{EpochRetention: time.Nanosecond})
	ids := s.createHost("host", 2)
	appendScrape := func(round int64) {
		s.Append(testStartTime+round, ids, []float64{1, 1}, make([]Outcome, 2), 0)
		s.advance(testStartTime + round)
	}
	appendScrape(0)
	savepoint := s.CreateSavepoint()
	const lastRound = maxDeletionBlocks + 20
	for round := int64(1); round <= lastRound; round++ {
		s.DeleteRange(SampleRange{IDs: runs.FromRange(ids[0], ids[0]+1), MinTime: math.MinInt64, MaxTime: math.MaxInt64})
		appendScrape(round)
		s.checkpoint()
		s.background.Wait()
		require.False(t, s.HasTooManyDeletions(), "round %d", round)
	}
	require.Less(t, s.Stats().BlockCount, maxDeletionBlocks/2)
	s.DeleteRange(SampleRange{IDs: runs.FromRange(ids[1], ids[1]+1), MinTime: math.MinInt64, MaxTime: math.MaxInt64, Savepoint: savepoint})
	require.Equal(t, []int64{testStartTime + lastRound}, s.ListTimestamps(ids[0], 0, testStartTime+lastRound))
	require.Equal(t, listTimestamps(testStartTime+1, 1, lastRound), s.ListTimestamps(ids[1], 0, testStartTime+lastRound))
}
