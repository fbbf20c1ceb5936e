package store

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestIdleStoreReleasesCompactedFiles(t *testing.T) {
	s := openTestStore(t, Options{EpochRetention: time.Nanosecond})
	s.compactionPhase = 0 // The first merge takes 2 blocks.
	ids := s.createHost("host", 10)
	for timestamp := range int64(2) {
		s.appendScrape(timestamp, ids, Saved)
		s.checkpoint()
	}
	s.background.Wait()
	require.Len(t, s.files, 3)
	require.Eventually(t, s.NeedsCheckpoint, time.Minute, time.Millisecond)
	s.checkpoint()
	require.Len(t, s.files, 2)
	require.False(t, s.NeedsCheckpoint())
}

func TestExpiredBlockIsReleasedWhateverItsPosition(t *testing.T) {
	s := openTestStore(t, Options{EpochRetention: time.Nanosecond})
	s.compactionPhase = 3 // The first merge takes 5 blocks.
	ids := s.createHost("host", 10)
	for _, timestamp := range []int64{2000, 1000} {
		s.appendScrape(timestamp, ids, Saved)
		s.checkpoint()
	}
	s.SetRetentionCutoff(1500)
	s.advance(2000)
	s.checkpointIfNeeded()
	require.Equal(t, 1, s.Stats().BlockCount)
	require.False(t, s.NeedsCheckpoint())
	s.requireSampleCount(10)
}

// Retirement freezes a head that holds an expired series. With a short retention
// that happens more often than the checkpoints of a small store.
func TestRetirementNeverOverloadsTheStore(t *testing.T) {
	const minute, retention = 60_000, 15 * 60_000
	s := openTestStore(t, Options{})
	for watermark := int64(1000 * minute); watermark < 1200*minute; watermark += minute {
		s.SetRetentionCutoff(watermark - retention)
		s.advance(watermark)
		s.appendScrape(watermark-9*minute, s.createHost(fmt.Sprint("job-", watermark), 1), Saved)
		s.checkpointIfNeeded()
		require.False(t, s.Overloaded(), "watermark %d", watermark)
	}
}

// importSeriesMajor saves timestamps for each series in turn, with a checkpoint after every four.
func (s *testStore) importSeriesMajor(ids []SeriesID, timestamps []int64) {
	values, outcomes := make([]float64, len(timestamps)), make([]Outcome, len(timestamps))
	for position, id := range ids {
		for index, timestamp := range timestamps {
			values[index] = computeValue(id, timestamp)
		}
		s.AppendBatch(timestamps, slices.Repeat([]SeriesID{id}, len(timestamps)), values, outcomes, BypassLateness|Imported)
		require.Equal(s.t, []Outcome{Saved}, slices.Compact(slices.Clone(outcomes)))
		if position%4 == 3 {
			s.checkpoint()
		}
	}
	s.background.Wait()
}

func listTimestamps(start, step int64, count int) []int64 {
	timestamps := make([]int64, count)
	for index := range timestamps {
		timestamps[index] = start + int64(index)*step
	}
	return timestamps
}

func TestDeletedSamplesDoNotCountTowardTheSizeLimit(t *testing.T) {
	s, timestamps := openTestStore(t, Options{}), listTimestamps(testStartTime, minute, 5_000)
	s.importSeriesMajor(s.createHost("kept", 16), timestamps)
	s.importSeriesMajor(s.createHost("deleted", 16), timestamps)
	s.advance(timestamps[len(timestamps)-1])
	size := s.Stats().BlockBytes + s.Stats().IndexBytes
	s.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "deleted")}}, math.MinInt64, math.MaxInt64)
	s.advance(s.epoch.Watermark)
	require.Equal(t, int64(math.MinInt64), CutoffForSize([]*Store{s.Store}, size*6/10))
	require.Greater(t, CutoffForSize([]*Store{s.Store}, size*4/10), testStartTime)
}

func TestIndexOfDeletedSeriesDoesNotCountTowardTheSizeLimit(t *testing.T) {
	s, timestamps := openTestStore(t, Options{}), listTimestamps(testStartTime, minute, 2_000)
	s.importSeriesMajor(s.createHost("kept", 4), timestamps)
	s.advance(timestamps[len(timestamps)-1])
	keptBytes := s.Stats().BlockBytes + s.Stats().IndexBytes
	deleted := s.createHost("deleted", 5_000)
	s.Append(timestamps[len(timestamps)-1], deleted, make([]float64, len(deleted)), make([]Outcome, len(deleted)), 0)
	s.checkpoint()
	s.background.Wait()
	s.advance(s.epoch.Watermark)
	require.Greater(t, s.Stats().IndexBytes, keptBytes/2)
	s.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "deleted")}}, math.MinInt64, math.MaxInt64)
	s.advance(s.epoch.Watermark)
	require.Equal(t, int64(math.MinInt64), CutoffForSize([]*Store{s.Store}, keptBytes*12/10))
}

func TestSizeLimitExpiresPartsOfLongBlocks(t *testing.T) {
	const count, seriesCount, day = 10_000, 16, 24 * 60 * minute
	for name, timestamps := range map[string][]int64{
		"even":           listTimestamps(testStartTime, minute, count),
		"dense at first": append(listTimestamps(testStartTime, 1000, count-1), testStartTime+7*day),
		"dense at last":  append([]int64{testStartTime}, listTimestamps(testStartTime+6*day, 1000, count-1)...),
	} {
		t.Run(name, func(t *testing.T) {
			s := openTestStore(t, Options{EpochRetention: time.Nanosecond})
			s.importSeriesMajor(s.createHost("host", seriesCount), timestamps)
			s.advance(testStartTime + 8*day)
			size := s.Stats().BlockBytes + s.Stats().IndexBytes
			for _, percent := range []int64{90, 40} {
				for range 6 {
					s.SetRetentionCutoff(CutoffForSize([]*Store{s.Store}, size*percent/100))
					s.advance(s.epoch.Watermark)
					s.checkpointIfNeeded()
				}
				remaining, err := countSamples(s.Store, s.epoch)
				require.NoError(t, err)
				require.InDelta(t, percent-8, 100*remaining/(count*seriesCount), 10)
				require.LessOrEqual(t, s.Stats().BlockBytes+s.Stats().IndexBytes, size*percent/100)
			}
		})
	}
}

func TestSizeLimitAppliesBeforeTheFirstWatermark(t *testing.T) {
	s := openTestStore(t, Options{})
	s.advance(0)
	s.importSeriesMajor(s.createHost("host", 4), listTimestamps(testStartTime, minute, 10_000))
	require.InDelta(t, testStartTime+5_000*minute, CutoffForSize([]*Store{s.Store}, s.Stats().BlockBytes/2+s.Stats().IndexBytes), float64(500*minute))
}

func TestLowerCutoffAdmitsSamplesAndRestoresNone(t *testing.T) {
	s := openTestStore(t, Options{EpochRetention: time.Nanosecond})
	ids := s.createHost("host", 4)
	s.advance(testStartTime + 100*minute)
	s.importSeriesMajor(ids, listTimestamps(testStartTime, minute, 100))
	s.SetRetentionCutoff(testStartTime + 20*minute)
	s.advance(s.epoch.Watermark)
	s.checkpoint()
	s.requireSampleCount(4 * 80)

	s.LowerRetentionCutoff(testStartTime - 100*minute)
	s.advance(s.epoch.Watermark)
	s.requireSampleCount(4 * 80)
	s.importSeriesMajor(ids, listTimestamps(testStartTime-100*minute, minute, 110))
	s.advance(s.epoch.Watermark)
	s.checkpoint()
	s.reopen()
	s.requireSampleCount(4 * 190)
}

func TestSizeLimitCountsTheIndexOfExpiringSeries(t *testing.T) {
	const hourCount, seriesCount, hour = 24, 500, 60 * minute
	s := openTestStore(t, Options{EpochRetention: time.Nanosecond})
	for index := range int64(hourCount) {
		s.appendScrape(testStartTime+index*hour, s.createHost(fmt.Sprint("pod-", index), seriesCount), Saved)
		s.advance(testStartTime + index*hour)
		s.checkpoint()
		s.background.Wait()
	}
	stats := s.Stats()
	require.Greater(t, stats.IndexBytes, stats.BlockBytes)
	for range 6 {
		s.SetRetentionCutoff(CutoffForSize([]*Store{s.Store}, (stats.IndexBytes+stats.BlockBytes)*7/10))
		s.advance(s.epoch.Watermark)
		s.checkpoint()
		s.background.Wait()
	}
	remaining, err := countSamples(s.Store, s.epoch)
	require.NoError(t, err)
	require.InDelta(t, 60, 100*remaining/(hourCount*seriesCount), 15)
}

func TestRecentBytesLeaveOutOldBlocks(t *testing.T) {
	s := openTestStore(t, Options{})
	s.compactionPhase = 3 // The first merge takes 5 blocks.
	ids := s.createHost("host", 10)
	s.appendScrape(1000, ids, Saved)
	s.checkpoint()
	first := s.Stats()
	require.Equal(t, first.BlockBytes+first.IndexBytes, first.RecentBytes)
	s.advance(2 * recentWidth)
	s.appendScrape(2*recentWidth, ids, Saved)
	s.checkpoint()
	second := s.Stats()
	require.Equal(t, second.BlockBytes-first.BlockBytes+second.IndexBytes, second.RecentBytes)
}

// A stop takes a checkpoint. This is an expected failure: see docs/known-issues.md.
func TestSmallCheckpointOverTheSizeLimitExpiresAWholeBlock(t *testing.T) {
	const blockCount, samplesPerBlock = 5, 2_000
	s := openTestStore(t, Options{})
	s.compactionPhase = 5 // The first merge takes 7 blocks.
	ids, newestTime := s.createHost("host", 4), testStartTime+blockCount*30*24*60*minute
	s.advance(newestTime - 1)
	for block := range int64(blockCount) {
		s.importSeriesMajor(ids, listTimestamps(testStartTime+block*30*24*60*minute, 1000, samplesPerBlock))
	}
	limit := s.Stats().BlockBytes + s.Stats().IndexBytes
	s.appendScrape(newestTime, ids, Saved)
	require.Equal(t, int64(math.MinInt64), CutoffForSize([]*Store{s.Store}, limit))
	s.checkpoint()
	s.background.Wait()
	s.SetRetentionCutoff(CutoffForSize([]*Store{s.Store}, limit))
	s.advance(newestTime)
	remaining, err := countSamples(s.Store, s.epoch)
	require.NoError(t, err)
	require.Equal(t, len(ids)*((blockCount-1)*samplesPerBlock+1), remaining, "a fifth expires for one scrape")
}
