package store

import (
	"fmt"
	"testing"
	"time"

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
