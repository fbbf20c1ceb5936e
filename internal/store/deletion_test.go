package store

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func (s *testStore) deleteIndex(index int) {
	require.True(s.t, s.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "index", fmt.Sprint(index))}}, math.MinInt64, math.MaxInt64))
}

func TestDeletionsAddNoBlocksUnlessTheirRangeIsWritten(t *testing.T) {
	const seriesCount = 200
	s := openTestStore(t, Options{})
	ids := s.createHost("host", seriesCount)
	for index := range seriesCount {
		s.appendScrape(int64(index), ids, Saved)
		s.deleteIndex(index)
		s.advance(int64(index))
		s.checkpointIfNeeded()
	}
	s.checkpoint()
	require.Less(t, s.Stats().BlockCount, 10)
	require.False(t, s.HasTooManyDeletions())
	s.requireSampleCount(seriesCount * (seriesCount - 1) / 2)
}

func TestDeletionsOfRewrittenSamplesAreBounded(t *testing.T) {
	s := openTestStore(t, Options{})
	ids := s.createHost("host", 1)
	for count := 0; !s.HasTooManyDeletions(); count++ {
		require.Less(t, count, 2*maxDeletionBlocks)
		s.appendScrape(1, ids, Saved)
		s.deleteIndex(0)
		s.advance(1)
		s.checkpointIfNeeded()
	}
	s.options.EpochRetention = time.Nanosecond
	s.advance(1)
	require.False(t, s.HasTooManyDeletions())
}
