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

func TestCurrentMajorityEndsTheWaitForAFirstSenderThatDoesNotGain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		first        sender
		currentCount int
		isAwaited    bool
	}{
		"Unix seconds as milliseconds": {sender{interval: 15, next: startClock / second, speed: 0.001, credit: 15}, 20, false},
		"slower than the clock":        {sender{interval: second, next: startClock - 100*hour, speed: 0.5, credit: 1000}, 20, false},
		"faster than the clock":        {sender{interval: second, next: startClock - 100*hour, speed: 2, credit: 1000}, 20, true},
		"no majority":                  {sender{interval: second, next: startClock - 100*hour, speed: 0.5, credit: 1000}, 1, true},
	} {
		f := newFleet()
		f.addSenders(1, test.first)
		f.addSenders(test.currentCount, sender{interval: 20 * second, next: startClock, speed: 50})
		f.run(minute)
		f.stopCluster(second)
		f.run(lateness)
		require.Equal(t, test.first.interval < sameScrapeSpan, f.refusedIDs[0], "%s: only a sender without a new scrape counts as stopped", name)
		f.run(2 * minute)
		require.Equal(t, test.isAwaited, f.getAge() > 30*second, name)
	}
}

// They are most of their partition's producers, left no stale markers, and their late scrapes go on.
func TestProducersThatEndedWithinHistoryYieldToACurrentMajority(t *testing.T) {
	t.Parallel()
	f := newFleet()
	for _, s := range f.addSenders(40, sender{interval: 5 * second, next: startClock - hour, speed: 1000}) {
		if s.id%4 == 0 {
			s.end = startClock - 12*minute
		}
	}
	for index := range int64(6) {
		f.run(4 * second)
		f.save(Write{Timestamp: startClock - 13*minute - index*second, Samples: 1})
	}
	require.LessOrEqual(t, f.getAge(), 30*second)
}
