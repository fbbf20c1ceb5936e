package pair

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSupersetThatEndsBeforeTheStoredSamplesDoesNotInterleave(t *testing.T) {
	listTimestamps := func(first, interval, end int64) (timestamps []int64) {
		for timestamp := first; timestamp < end; timestamp += interval {
			timestamps = append(timestamps, timestamp)
		}
		return timestamps
	}
	added := listTimestamps(0, 15_000, 600_000)
	require.Empty(t, ListInterleavedScrapes(added, listTimestamps(0, 60_000, 660_000)))
	require.NotEmpty(t, ListInterleavedScrapes(added, listTimestamps(7000, 60_000, 660_000)))
}
