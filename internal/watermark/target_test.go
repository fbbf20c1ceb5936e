package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryEndMovesTheWatermarkOfAnIdleCluster(t *testing.T) {
	f := newFleet()
	f.historyEnd = startClock - hour + second
	f.run(second)
	require.Equal(t, startClock-hour+paneWidth, f.getWatermark())
	f.run(20 * minute)
	f.addSenders(3, sender{interval: 20 * second, next: f.historyEnd, maxDelay: 1, speed: 50})
	f.run(5 * minute)
	require.Empty(t, f.refusedIDs)
	require.LessOrEqual(t, f.getAge(), 30*second)
}

func TestHistoryEndDoesNotOvertakeABacklog(t *testing.T) {
	f := newLiveFleet(10)
	f.stopCluster(hour)
	f.historyEnd = f.clock
	f.run(10 * minute)
	require.Empty(t, f.refusedIDs)
}

func TestMinWatermarkEndsTheWaitForAFirstSenderThatNeverCatchesUp(t *testing.T) {
	f := newFleet()
	f.addSenders(1, sender{interval: second, next: startClock - 100*hour, maxDelay: 1, speed: 0.5, credit: 1000})
	f.addSenders(20, sender{interval: 20 * second, next: startClock, maxDelay: 1, speed: 50})
	f.run(minute)
	require.Greater(t, f.getAge(), hour)
	f.minWatermark = f.clock + hour
	f.run(second)
	require.GreaterOrEqual(t, f.getAge(), int64(0))
	f.minWatermark = f.clock
	f.run(15 * minute)
	require.LessOrEqual(t, f.getAge(), 30*second)
	require.Equal(t, map[uint64]bool{0: true}, f.refusedIDs)
}
