package watermark

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// retryBlock saves block after a retry every minute, of which restartCount meet a restart.
func (f *fleet) retryBlock(block Write, restartCount int) {
	for range restartCount {
		f.stopCluster(3 * second)
		f.run(57 * second)
	}
	f.save(block)
}

// takeBlock gives the next scrape to another queue.
func (s *sender) takeBlock() Write {
	s.next += s.interval
	return Write{Producer: s.id, Timestamp: s.next - s.interval, Samples: scrapeSize}
}

func TestRetriedBlockOfACatchUpIsAccepted(t *testing.T) {
	t.Parallel()
	for _, outage := range []int64{5 * minute, 9 * minute, 12 * minute, 30 * minute} {
		for _, speed := range []float64{1.05, 1.15, 2, 5} {
			for _, catchUpTime := range []int64{20 * second, 115 * second, 5 * minute, 20 * minute} {
				for _, restartCount := range []int{1, 2, 3, 7} {
					f := newLiveFleet(4)
					f.hasLegacyNodes = restartCount == 3 && catchUpTime < 10*minute
					s := f.addSenders(1, sender{interval: 5 * second, next: f.clock, speed: speed})[0]
					f.run(40 * second)
					f.stopCluster(outage)
					f.run(catchUpTime)
					f.retryBlock(s.takeBlock(), restartCount)
					assert.Empty(t, f.refusedIDs, "outage of %d s, speed %v, %d restarts after %d s", outage/second, speed, restartCount, catchUpTime/second)
				}
			}
		}
	}
}

func TestRetriedBlockIsAcceptedAfterASendersOwnPause(t *testing.T) {
	t.Parallel()
	for _, speed := range []float64{1.05, 2, 5} {
		f := newLiveFleet(4)
		s := f.addSenders(1, sender{interval: 5 * second, next: f.clock, speed: speed})[0]
		f.run(minute)
		s.resumeAt = f.clock + 9*minute
		f.run(9*minute + int64(2*minGain/(speed-1)))
		f.retryBlock(s.takeBlock(), 4)
		assert.Empty(t, f.refusedIDs, "speed %v", speed)
	}
}

func TestRetriedLastBlockOfAReversedBacklogIsAccepted(t *testing.T) {
	t.Parallel()
	for _, outage := range []int64{3 * minute, 12 * minute} {
		f := newLiveFleet(4)
		s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: newestFirst, rate: 1.05, backoff: second})
		f.run(minute)
		f.stopCluster(outage)
		f.run(2 * second)
		block := s.queue[0]
		s.queue = s.queue[1:]
		f.runUntil(hour, f.hasDrained)
		f.retryBlock(block, 6)
		assert.Empty(t, f.refusedIDs, "outage of %d s", outage/second)
	}
}

// recurringFaults has faults that take about no time from a sender.
var recurringFaults = map[string]func(*fleet){
	"lost member": func(f *fleet) { f.machine.recordFault(f.getNow()) },
	"restart":     func(f *fleet) { f.stopCluster(2 * second) },
}

func TestRecurringFaultsDoNotRenewTheHoldOfASlowMinority(t *testing.T) {
	t.Parallel()
	for name, injectFault := range recurringFaults {
		for _, faultInterval := range []int64{35 * second, 90 * second, 8 * minute} {
			for _, speed := range []float64{1, 0.8, 0.5} {
				for _, hasFastQueue := range []bool{false, true} {
					t.Run(fmt.Sprint(name, " ", faultInterval, speed, hasFastQueue), func(t *testing.T) {
						f := newLiveFleet(4)
						queues := f.addSenders(2, sender{interval: 5 * second, next: f.clock, speed: 100})
						if hasFastQueue {
							queues[1].id, queues[1].next = queues[0].id, queues[0].next
						}
						f.run(minute)
						f.stopCluster(15 * minute)
						queues[0].speed = speed
						start, maxTime := f.clock, int64(catchUpTimeout*3/2)
						if speed == 1 { // The variation of its lag can look like a gain.
							maxTime += catchUpTimeout
						}
						if hasFastQueue { // The slow queue may finish the backlog that it had at the timeout.
							maxTime = int64(float64(15*minute+maxTime) / speed * 1.1)
						}
						for f.run(roundTime); f.clock-start < 3*hour && f.getAge() >= 30*second; injectFault(f) {
							f.runUntil(faultInterval/2+f.random.Int64N(faultInterval), func() bool { return f.getAge() < 20*second })
						}
						t.Logf("current after %d s", (f.clock-start)/second)
						require.Less(t, f.clock-start, maxTime)
						f.run(2 * minute)
						f.maxAge = 0
						for end := f.clock + 15*minute; f.clock < end; f.run(faultInterval) {
							injectFault(f)
						}
						require.LessOrEqual(t, f.maxAge, 30*second)
						require.Equal(t, map[uint64]bool{queues[0].id: true}, f.refusedIDs)
					})
				}
			}
		}
	}
}

// Each fault costs the sender more than it gains until the next.
func TestSenderThatGainsOnlyBetweenFaultsIsNotAbandoned(t *testing.T) {
	t.Parallel()
	for _, outage := range []int64{second, 15 * minute} {
		for backoff, faultInterval := range map[int64]int64{2 * second: 20 * second, 20 * second: 2 * minute, minute: 8 * minute, 89 * second: 3 * minute} {
			t.Run(fmt.Sprint(outage, backoff), func(t *testing.T) {
				f := newLiveFleet(4)
				s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 1.05, backoff: backoff})
				f.run(minute)
				f.stopCluster(outage)
				for end := f.clock + 3*hour; f.clock < end; f.run(faultInterval) {
					f.refusals.RecordRefusal(RequestKey{ContentLength: f.clock}, 0, f.getNow(), f.getNow())
					s.retryAt = f.clock + backoff
				}
				s.rate = 10
				f.requireRecovery(t)
			})
		}
	}
}

// The sender's delay has grown by a minute, and stayed so for nearly catchUpTimeout.
func TestOutageGivesTheWholeTimeoutAfterAnEarlierSetback(t *testing.T) {
	t.Parallel()
	for _, steadyTime := range []int64{5 * minute, 600 * second, 620 * second, 680 * second} {
		f := newLiveFleet(4)
		s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 1.05, backoff: second})
		f.run(minute)
		s.delay = minute
		f.run(minute + steadyTime)
		f.stopCluster(12 * minute)
		t.Run(fmt.Sprint(steadyTime), f.requireRecovery)
	}
}

func TestSenderAtTheEndOfTheWindowCatchesUpAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, delay := range []int64{585 * second, 593 * second, 598 * second} {
		f := newLiveFleet(4)
		f.addQueueSender(queueSender{id: 100, interval: 5 * second, delay: delay, rate: 1.5, backoff: second})
		f.run(15 * minute)
		require.Empty(t, f.refusedIDs)
		f.stopCluster(12 * minute)
		f.run(roundTime)
		require.Less(t, f.runUntil(hour, f.hasDrained), hour)
		assert.Empty(t, f.refusedIDs, "delay of %d s", delay/second)
	}
}

// Between faults, senders change their delay and pause within the lateness window, so faults meet every state of a catchUp.
func TestNoFaultCountsAgainstASenderWhoseLagVaries(t *testing.T) {
	t.Parallel()
	seeds := map[uint64]bool{225: true} // It has shown a bug.
	for seed := range uint64(*backlogSeedCount / 4) {
		seeds[seed] = true
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newLiveFleet(6)
			f.random = rand.New(rand.NewPCG(seed, 3))
			s := f.addQueueSender(queueSender{
				id: 100, interval: pickRandom(f.random, 5*second, 15*second, minute),
				rate: pickRandom(f.random, 1.05, 1.3, 3), backoff: pickRandom(f.random, second, 30*second, 89*second),
			})
			t.Logf("%+v", *s)
			f.run(4 * minute)
			for range 6 {
				switch action := f.random.IntN(4); {
				case action == 0 && f.hasDrained():
					s.delay = pickRandom(f.random, 0, 20*second, minute, 4*minute, 7*minute)
					t.Logf("at %d s: delay of %d s", f.getNow()/second, s.delay/second)
					f.run(s.delay + 2*s.interval)
				case action == 1 && f.hasDrained() && s.delay <= minute:
					s.retryAt = f.clock + pickRandom(f.random, 40*second, 3*minute, 7*minute)
					t.Logf("at %d s: pause of %d s", f.getNow()/second, (s.retryAt-f.clock)/second)
					f.run(s.retryAt - f.clock + 2*s.interval)
				default:
					f.injectRandomFault(t)
					f.run(maxHoldTimeout)
				}
				f.run(f.random.Int64N(catchUpTimeout))
			}
			f.run(2 * catchUpTimeout)
			s.rate = 10
			f.requireRecovery(t)
		})
	}
}

// Each scrape gains less than minGain.
func TestSenderWithALongIntervalIsNotAbandoned(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(6)
	s := f.addQueueSender(queueSender{id: 100, interval: 4 * minute, delay: minute, rate: 1.02, backoff: second})
	for _, outage := range []int64{8 * minute, 8 * minute, 12 * minute, 40 * minute, 20 * second, 40 * minute} {
		f.run(8*minute + f.random.Int64N(8*minute))
		f.stopCluster(outage)
	}
	f.run(2 * hour)
	s.rate = 100
	f.requireRecovery(t)
}
