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
