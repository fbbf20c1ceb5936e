package watermark

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The sender delivers part of a scrape, or one, after its pause. Every retry for retryTime then meets another fault.
func TestResumedSenderIsAwaitedThroughRecurringFaults(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{5 * second, 15 * second, minute} {
		for _, pause := range []int64{200 * second, 520 * second} {
			for _, retryTime := range []int64{2 * minute, 8 * minute} {
				for _, hasEarlierFault := range []bool{false, true} {
					for _, hasOlderWrite := range []bool{false, true} {
						f := newLiveFleet(4)
						s := f.addQueueSender(queueSender{id: 100, interval: interval, rate: 1.05, backoff: minute})
						f.run(4 * minute)
						olderTimestamp := s.next - interval - second
						s.retryAt = f.clock + pause
						if f.run(pause - 20*second); hasEarlierFault {
							f.stopCluster(3 * second)
						}
						if f.run(s.retryAt - f.clock - second); hasOlderWrite { // It is that of another queue.
							f.save(Write{Producer: s.id, Timestamp: olderTimestamp, Samples: 1})
						}
						f.run(2 * second)
						s.retryAt = f.clock + retryTime
						for f.clock < s.retryAt-34*second {
							f.stopCluster(3 * second)
							f.run(31 * second)
						}
						f.run(20 * minute)
						assert.Empty(t, f.refusedIDs, "interval of %d s, pause of %d s, retries for %d s, earlier fault %t, older write %t",
							interval/second, pause/second, retryTime/second, hasEarlierFault, hasOlderWrite)
					}
				}
			}
		}
	}
}

// Faults recur during the sender's pause too, and its retries meet them for another 7 minutes after it has resumed.
func TestFaultsDuringAPauseDoNotShortenTheProtectionAfterIt(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		for _, pause := range []int64{150 * second, 6 * minute} {
			f := newLiveFleet(4)
			s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: order, rate: 2, backoff: 30 * second})
			f.run(4 * minute)
			for _, silence := range []int64{pause, 7 * minute} {
				retryAt := f.clock + silence
				for s.retryAt = retryAt; f.clock < retryAt-34*second; f.run(31 * second) {
					f.stopCluster(3 * second)
				}
				f.run(retryAt - f.clock + 10*second)
			}
			f.run(25 * minute)
			assert.Empty(t, f.refusedIDs, "order %d, pause of %d s", order, pause/second)
		}
	}
}

// isRefusedAfterPause runs a random sender that pauses for less than the lateness window. With hasFaults, random faults follow its first writes.
func isRefusedAfterPause(seed uint64, hasFaults bool) bool {
	f := newLiveFleet(4)
	random := rand.New(rand.NewPCG(seed, 77))
	f.random = random
	s := f.addQueueSender(queueSender{
		id: 100, interval: pickRandom(random, 5*second, 15*second, minute, 2*minute), order: pickRandom(random, oldestFirst, oldestFirst, randomOrder, seriesBySeries, newestFirst),
		rate: pickRandom(random, 1.1, 2, 10), backoff: pickRandom(random, second, 30*second, minute, 89*second), delay: pickRandom(random, 0, 0, minute),
	})
	f.run(6 * minute)
	resumeAt := f.clock + (60+random.Int64N(440))*second - s.delay/2
	for s.retryAt = resumeAt; f.clock < resumeAt-40*second && seed%3 == 0; s.retryAt = resumeAt {
		f.run(31 * second)
		f.injectShortFault()
	}
	f.run(resumeAt - f.clock + random.Int64N(25)*second)
	switch kind := random.IntN(3); {
	case !hasFaults:
	case kind == 0:
		f.stopCluster(pickRandom(random, 3*second, 150*second, 12*minute))
	case kind == 1:
		for range random.IntN(12) {
			f.injectShortFault()
			f.run(31 * second)
		}
	default: // Every retry meets a fault.
		for s.retryAt = max(s.retryAt, f.clock+34*second+random.Int64N(446*second)); f.clock < s.retryAt-34*second; f.run(31 * second) {
			f.stopCluster(3 * second)
		}
	}
	f.run(25 * minute)
	return len(f.refusedIDs) > 0
}

// A slow backlog in another order than oldest first can leave the lateness window without any fault.
func TestFaultsAfterAPauseRefuseNoFurtherBacklog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*backlogSeedCount) {
		assert.False(t, isRefusedAfterPause(seed, true) && !isRefusedAfterPause(seed, false), "seed %d", seed)
	}
}

// The backoffs of both senders are no longer than their scrape intervals.
func TestBackoffWithinTheIntervalIsNoIdleTime(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{284, 518} {
		assert.False(t, isRefusedAfterPause(seed, true), "seed %d", seed)
	}
}

// The producer is 9 minutes behind, and has sent one live scrape when the cluster becomes current.
func TestDelayedProducerIsAwaitedAfterAnOutageAtTheEndOfAHistoryLoad(t *testing.T) {
	t.Parallel()
	f := newFleet()
	f.addSenders(6, sender{interval: 15 * second, next: startClock - 15*minute, speed: 3000})
	delayed := f.addSenders(1, sender{interval: 15 * second, skew: -9 * minute, speed: 3000})[0]
	delayed.next = startClock - 15*minute + 3*second
	f.run(16 * second)
	f.stopCluster(75 * second)
	delayed.resumeAt = f.clock + 55*second
	f.run(3 * minute)
	assert.Empty(t, f.refusedIDs)
}

// Two senders have different series of one producer, and send a minute in each request.
func TestSenderOfHistoryThatTrailsAnotherMayPause(t *testing.T) {
	t.Parallel()
	for _, distance := range []int64{7 * minute, 15 * minute} {
		f := newFleet()
		sendMinute := func(start int64) {
			var writes []Write
			for index := range int64(8) { // Two series, one after the other.
				writes = append(writes, Write{Timestamp: start + index%4*15*second, Samples: 1})
			}
			assert.GreaterOrEqual(t, start, f.getWatermark()-lateness, "distance of %d s", distance/second)
			f.trackers[0].Observe(f.getNow(), writes)
			f.run(roundTime)
		}
		slow, fast := startClock-10*hour, startClock-10*hour+distance
		for index := range 90 {
			if isPaused := 30 <= index && index < 70; !isPaused {
				sendMinute(slow)
				slow += minute
			}
			sendMinute(fast)
			fast += minute
		}
	}
}
