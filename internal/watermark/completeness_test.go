package watermark

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each scrape arrives whole and 45 s late, with timestamps of up to 10 s before it.
func TestDeliveredScrapesWithSeveralTimestampsAreComplete(t *testing.T) {
	const delay, interval = 45 * second, 15 * second
	l, random := newPartitionLog(), rand.New(rand.NewPCG(1, 1))
	l.run(20*minute, func(offset int64) {
		if behind := l.listBehind(); offset > 4*minute {
			require.Len(t, behind, 1)
			require.GreaterOrEqual(t, behind[0].CompleteThrough, startClock+offset-delay-interval-10*second, "at %d", offset)
			require.Less(t, behind[0].CompleteThrough, startClock+offset-delay)
		}
		if offset%interval == 0 {
			l.write(offset-delay, 1)
			for range 12 {
				l.write(offset-delay-random.Int64N(10*second), 5)
			}
		}
	})
}

// One of two queues starts 5 minutes late, so that no gap shows its backlog, which it sends at twice the clock's rate.
func TestLaggingShardIsReportedUntilItIsCurrent(t *testing.T) {
	l, next := newPartitionLog(), 10*second
	l.run(12*minute, func(offset int64) {
		if behind := l.listBehind(); offset >= 5*minute+30*second && offset < 9*minute {
			require.Len(t, behind, 1, "at %d", offset)
			require.Less(t, behind[0].CompleteThrough, startClock+next)
			require.Greater(t, behind[0].CompleteThrough, startClock+next-30*second)
		} else if offset > 10*minute+15*second {
			require.Empty(t, behind, "at %d", offset)
		}
		l.sendEvery10Seconds(offset)
		if offset >= 5*minute && offset%(5*second) == 0 && next <= offset {
			l.write(next, 4)
			next += 10 * second
		}
	})
}

func TestOldTimestampsAndLateScrapesAreNoLaggingShard(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, getAge := range map[string]func() int64{
		"constant delay": func() int64 { return 5*minute + random.Int64N(10*second) },
		"late scrapes":   func() int64 { return minute + random.Int64N(8*minute) },
	} {
		l, behindCount := newPartitionLog(), 0
		l.run(hour, func(offset int64) {
			behindCount += len(l.listBehind())
			l.sendEvery10Seconds(offset)
			if offset%(10*second) == 0 {
				l.write(offset-getAge(), 1)
			}
		})
		require.Zero(t, behindCount, name)
	}
}

// A backfill of 8 hours, at 60 times the clock's rate, has the labels of a current producer.
func TestBackfillIsNoLaggingShard(t *testing.T) {
	l := newPartitionLog()
	l.run(9*minute, func(offset int64) {
		require.Empty(t, l.listBehind(), "at %d", offset)
		l.sendEvery10Seconds(offset)
		for scrapeOffset := int64(0); offset >= minute && scrapeOffset < minute; scrapeOffset += 15 * second {
			l.write(60*(offset-minute)-8*hour+scrapeOffset, 1)
		}
	})
}

// Every fourth scrape has a fifth series. From 5 minutes on, 70 s of scrapes lack some or all samples for 20 s.
func TestRecurringGapsDoNotHideALargerGap(t *testing.T) {
	const cutStart, cutEnd, backlogTime = 5 * minute, 5*minute + 70*second, 5*minute + 90*second
	for _, earlySampleCount := range []uint32{0, 2} {
		l := newPartitionLog()
		getScrapeSize := func(offset int64) uint32 { return 4 + uint32(offset/(5*second)%4/3) }
		l.run(8*minute, func(offset int64) {
			if behind := l.listBehind(); offset > cutStart+25*second && offset <= backlogTime {
				require.Len(t, behind, 1, "at %d", offset)
				require.Less(t, behind[0].CompleteThrough, startClock+cutStart, "at %d, with %d early samples", offset, earlySampleCount)
			} else if offset > backlogTime+15*second && len(behind) > 0 {
				require.Greater(t, behind[0].CompleteThrough, startClock+offset-20*second, "at %d", offset)
			}
			if offset%(5*second) == 0 && (offset < cutStart || offset >= cutEnd) {
				l.write(offset, getScrapeSize(offset))
			}
			for scrapedAt := cutStart; scrapedAt < cutEnd; scrapedAt += 5 * second {
				switch offset {
				case cutEnd:
					l.write(scrapedAt, earlySampleCount)
				case backlogTime:
					l.write(scrapedAt, getScrapeSize(scrapedAt)-earlySampleCount)
				}
			}
		})
	}
}

// With no fault, one of two queues stops for 4 minutes, and again during its backlog, which it sends at twice the clock's rate.
func TestShardThatResumesAfterItsGapHasTimedOutIsReported(t *testing.T) {
	l, next := newPartitionLog(), 10*second
	l.run(40*minute, func(offset int64) {
		if offset >= 24*minute+30*second && offset < 26*minute || offset >= 27*minute+30*second && offset < 29*minute {
			require.Len(t, l.listBehind(), 1, "at %d", offset)
			require.Less(t, l.listBehind()[0].CompleteThrough, startClock+next)
		}
		l.sendEvery10Seconds(offset)
		isStopped := offset >= 20*minute && offset < 24*minute || offset >= 26*minute && offset < 27*minute
		if !isStopped && offset%(5*second) == 0 && next <= offset {
			l.write(next, 4)
			next += 10 * second
		}
	})
}

// One of two queues stalls for 100 s, and catches up at twice the clock's rate. The other gains 2 series at the stall.
func TestLaggingShardIsReportedIfItsProducerGainsSeries(t *testing.T) {
	const stallTime = 20 * minute
	l, next := newPartitionLog(), int64(0)
	l.run(stallTime+4*minute, func(offset int64) {
		if offset >= stallTime+130*second && offset < stallTime+170*second {
			require.Len(t, l.listBehind(), 1, "at %d", offset)
			require.Less(t, l.listBehind()[0].CompleteThrough, startClock+next)
		}
		if offset%(5*second) == 0 {
			l.write(offset, 10+2*uint32(offset/stallTime))
		}
		for ; next <= offset && (next < stallTime || offset >= stallTime+100*second+(next-stallTime)/2); next += 5 * second {
			l.write(next, 1)
		}
	})
}
