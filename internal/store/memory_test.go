package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
)

func TestBacklogWaitsForACheckpointWithinHalfOfTheHeadShare(t *testing.T) {
	memory := NewMemory(budget.New(2 << 20))
	s := openTestStore(t, Options{Memory: memory, MinHeadBytes: 1})
	ids := s.createHost("host", 200)
	for timestamp := testStartTime; !s.IsTooLargeToCatchUp(); timestamp += 1000 {
		s.appendScrape(timestamp, ids, Saved)
		require.False(t, memory.exceedsShare(memory.heads, headSharePercent[levelFull]))
	}
	s.checkpoint()
	require.False(t, s.IsTooLargeToCatchUp())
	require.False(t, memory.allowsHugePages())
}
