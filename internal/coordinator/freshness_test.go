package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/watermark"
)

func TestInheritedEpochIsNoYoungerThanOnThePreviousCoordinator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	previous, next := c.nodes[0].Service, c.nodes[1].Service
	const recentNumber, oldNumber, unknownNumber = 1001, 1002, 1003
	now := watermark.MonotonicNow()
	previous.leadership.inheritedFreshness.Set([]epoch.Freshness{{Number: recentNumber, OpenedAt: now}, {Number: oldNumber, OpenedAt: now - epoch.MaxAge}})
	for _, number := range []uint64{unknownNumber, oldNumber, recentNumber} {
		next.inheritFreshness(t.Context(), previous.config.Transport.Address(), number)
		require.Equal(t, number == recentNumber, next.isFresh(number))
	}
	require.LessOrEqual(t, next.leadership.inheritedFreshness.Get()[0].OpenedAt, now)
}
