package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// requireOrdinaryWindow requires that some producers cannot write a sample that is just too late.
func (f *fleet) requireOrdinaryWindow(t *testing.T, ids ...uint64) {
	t.Helper()
	for _, id := range ids {
		require.False(t, f.refusedIDs[id])
		f.save(Write{Producer: id, Timestamp: f.getWatermark() - lateness - 1, Samples: 1})
		require.True(t, f.refusedIDs[id], "producer %d is exempt", id)
		delete(f.refusedIDs, id)
	}
}

func (f *fleet) requireNoExtension(t *testing.T) {
	t.Helper()
	f.run(130 * second)
	require.Zero(t, f.machine.State().Extension)
}

// awaitRecovery passes the time for which the watermark waits after a long outage.
func (f *fleet) awaitRecovery() {
	f.run(recoveryTime + 5*second)
	f.maxAge, f.staleTime = 0, 0
}

func TestSlowMinorityDeliversItsBacklogBehindACurrentWatermark(t *testing.T) {
	t.Parallel()
	for _, outage := range []int64{20 * minute, 2 * hour} {
		for _, speed := range []float64{1.2, 1, 0.6, 0.2} {
			f := newLiveFleet(20)
			for _, s := range f.senders {
				s.speed = 500
			}
			f.stopCluster(outage)
			slow, outageEnd := f.senders[0], f.clock
			slow.speed = speed
			f.awaitRecovery()
			f.requireOrdinaryWindow(t, 1, 4)
			f.runUntil(12*hour, func() bool { return slow.next > outageEnd })
			require.Empty(t, f.refusedIDs, "outage of %d s, speed %v", outage/second, speed)
			require.LessOrEqual(t, f.maxAge, 30*second, "outage of %d s, speed %v", outage/second, speed)
			require.Equal(t, map[uint64]bool{0: true}, f.exemptIDs)
		}
	}
}

// One sender has several producers. The first keeps the extension for those that leave no trace of their backlog.
func TestProducersThatBeganDuringAnOutageUseTheExtension(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(20)
	f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 1.5, backoff: second})
	f.run(minute)
	start := f.clock + 10*minute
	f.stopCluster(30 * minute)
	f.addSenders(1, sender{interval: 15 * second, next: f.clock, speed: 50})
	f.run(7 * minute)
	for _, id := range []uint64{20, 101} {
		f.save(Write{Producer: id, Timestamp: start, Samples: 1})
		require.True(t, f.exemptIDs[id], "producer %d", id)
	}
	f.requireRecovery(t)
}

// Its own gaps must not count as a backlog that is still arriving.
func TestSenderThatStaysBehindWithLateScrapesDoesNotExtendTheWindowForever(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.stopCluster(20 * minute)
	f.senders[0].resumeAt = f.clock + 24*hour
	for index := range int64(3 * hour / (20 * second)) {
		timestamp := f.senders[0].next + index*20*second
		if index%5 == 0 {
			f.save(Write{Timestamp: timestamp - 3*minute, Samples: scrapeSize})
		}
		if index%5 != 1 && index != 3 {
			f.save(Write{Timestamp: timestamp, Samples: scrapeSize})
		}
		f.hasLostMember = index%3 == 0
		f.run(20 * second)
	}
	require.Less(t, f.maxExtension, 90*minute)
}

func TestExtensionSurvivesRestarts(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 1.5, backoff: minute})
	f.run(minute)
	f.stopCluster(hour)
	for _, downtime := range []int64{second, 20 * second, 5 * minute, second} {
		f.run(5 * minute)
		require.Positive(t, f.machine.State().Extension.Length)
		f.stopCluster(downtime)
	}
	f.requireRecovery(t)
}

func TestWatermarkWaitsForABacklogBeyondTheLongestExtension(t *testing.T) {
	t.Parallel()
	for _, maxExtendedLateness := range []int64{0, 30 * minute} {
		f := newLiveFleet(8)
		f.machine.SetLateness(lateness, maxExtendedLateness)
		f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 3, backoff: second})
		f.run(minute)
		f.stopCluster(hour)
		f.requireRecovery(t)
		require.Equal(t, max(maxExtendedLateness-lateness, 0), f.maxExtension)
	}
}

func TestSlowMajorityKeepsItsHold(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(10)
	f.stopCluster(20 * minute)
	for _, s := range f.senders[:7] {
		s.speed = 0.3
	}
	f.run(hour)
	require.Empty(t, f.refusedIDs)
}

func TestSlowProducerDoesNotHoldTheWatermarkAfterAShortFault(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(20)
	f.addSenders(1, sender{interval: second, speed: 0.1})[0].next = f.clock - 535*second
	f.run(32 * second)
	f.stopCluster(5 * second)
	f.run(20 * minute)
	require.Empty(t, f.refusedIDs)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestDelayedProducerWithALongIntervalDoesNotHoldTheWatermark(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addQueueSender(queueSender{id: 100, interval: 3 * minute, delay: 9 * minute, rate: 100})
	for range 10 {
		f.hasLostMember = true
		f.run(3 * minute)
	}
	require.Empty(t, f.refusedIDs)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

// The host has no backlog, but its gap looks like one that arrives newest first.
func TestGapOfARebootedHostDoesNotHoldTheWatermark(t *testing.T) {
	t.Parallel()
	for _, downtime := range []int64{20 * second, minute, 4 * minute, 570 * second} {
		f := newLiveFleet(8)
		f.senders[0].next += downtime
		f.run(downtime + 20*second)
		for range 15 {
			f.hasLostMember = true
			f.run(minute)
		}
		require.LessOrEqual(t, f.maxAge, 30*second, "downtime of %d s", downtime/second)
		f.requireNoExtension(t)
	}
}

func TestShortOutageDoesNotHoldTheWatermarkForAReturnedProducer(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.senders[0].next += 9 * minute
	f.run(10 * minute)
	f.stopCluster(minute)
	f.run(15 * second)
	require.LessOrEqual(t, f.getAge(), 30*second)
}

// blockSender refuses the first request of a sender every 5 s, without decoding it.
func (f *fleet) blockSender(duration int64) {
	for range duration / (5 * second) {
		f.refusals.RecordRefusal(RequestKey{ContentLength: -2}, 0, f.getNow(), f.getNow())
		f.run(5 * second)
	}
}

func TestBlockedSenderNeitherHoldsTheWatermarkNorLosesSamples(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		for _, knownTime := range []int64{0, minute} {
			f := newLiveFleet(8)
			s := f.addQueueSender(queueSender{id: 100, interval: 15 * second, order: order, rate: 2, backoff: second})
			f.run(knownTime)
			s.retryAt = f.clock + 40*minute + 5*second
			for _, duration := range []int64{8 * minute, 20 * minute} {
				f.blockSender(duration)
				f.stopCluster(2 * second)
				f.refusals = RefusalLog{}
			}
			f.blockSender(12 * minute)
			_, isOpen := f.machine.GetFault(f.getNow())
			require.False(t, isOpen, "a fault delays all alerts")
			f.runUntil(3*hour, f.hasDrained)
			require.Empty(t, f.refusedIDs, "order %d, known for %d s", order, knownTime/second)
			require.LessOrEqual(t, f.maxAge, 30*second, "order %d, known for %d s", order, knownTime/second)
			f.requireNoExtension(t)
		}
	}
}

func TestSenderThatIsBlockedForeverDoesNotHoldTheWatermark(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(4)
	f.machine.SetLateness(lateness, hour)
	f.blockSender(2 * hour)
	require.LessOrEqual(t, f.maxAge, 30*second)
	require.Equal(t, hour-lateness, f.maxExtension)
	f.requireNoExtension(t)
}

func TestBlockedFleetIsAnOutage(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	for _, s := range f.senders {
		s.resumeAt = f.clock + 20*minute
	}
	f.blockSender(20 * minute)
	require.Greater(t, f.getAge(), 10*minute)
	f.run(3 * minute)
	require.Empty(t, f.refusedIDs)
	require.Empty(t, f.exemptIDs)
	require.LessOrEqual(t, f.getAge(), 30*second)
}

func TestRefusalsAtTheStartOfTheWindowHoldTheWatermarkOnlyBriefly(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	timestamp := f.getWatermark() - lateness
	for index := range int64(300) {
		f.refusals.RecordRefusal(RequestKey{ContentLength: index}, timestamp+index*second, f.getNow(), f.getNow())
		f.run(5 * second)
		f.save(Write{Producer: 100, Timestamp: timestamp + index*second, Samples: 1})
	}
	require.Empty(t, f.refusedIDs)
	require.Less(t, f.maxAge, 2*minute, "the age from which instant queries are refused")
	require.LessOrEqual(t, f.getAge(), 30*second)
}

func TestBacklogOfASenderToADeadNodeIsAccepted(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		for _, downtime := range []int64{9 * minute, 10 * minute, 12 * minute, 2 * hour} {
			f := newLiveFleet(8)
			s := f.addQueueSender(queueSender{id: 100, interval: 15 * second, order: order, rate: 3, backoff: second})
			f.senders[4].end = f.clock
			f.run(2 * minute)
			f.senders[0].end = f.clock // It has died with the node.
			f.hasLostMember, f.hasDeadMember, s.retryAt = true, true, f.clock+downtime+90*second
			f.run(downtime / 2)
			f.stopCluster(second)
			f.run(downtime/2 - second)
			if downtime > lateness {
				f.requireOrdinaryWindow(t, 1, 2)
			}
			f.hasDeadMember = false
			f.runUntil(3*hour, f.hasDrained)
			require.Empty(t, f.refusedIDs, "order %d, downtime of %d s", order, downtime/second)
			require.LessOrEqual(t, f.maxAge, 30*second, "order %d, downtime of %d s", order, downtime/second)
			f.requireNoExtension(t)
		}
	}
}

func TestHostThatDiedWithANodeDoesNotStopTheCatchUpOfTheFleet(t *testing.T) {
	t.Parallel()
	for _, deadTime := range []int64{0, 20 * minute} {
		f := newLiveFleet(8)
		f.senders[0].end, f.hasLostMember, f.hasDeadMember = f.clock, true, true
		f.run(deadTime)
		f.stopCluster(2 * hour)
		for _, s := range f.senders {
			s.speed = 3
		}
		f.run(20 * minute)
		require.InDelta(t, f.senders[1].next, f.getWatermark(), float64(minute), "dead for %d s before the outage", deadTime/second)
		require.Empty(t, f.refusedIDs)
	}
}

func TestNodeThatIsLostAtTheEndOfAPaneIsRecorded(t *testing.T) {
	m := NewMachine(Config{PaneWidth: paneWidth, Lateness: lateness, MaxExtendedLateness: hour}, State{Watermark: startClock, LiveWatermark: startClock}, 0)
	require.NotZero(t, m.Observe(Observation{Clock: startClock, Serving: true, HasLostMember: true, HasDeadMember: true}).MemberLoss)
}

func TestDeadNodeExtendsTheWindowOnlyForStoppedProducersAndForALimitedTime(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.hasLostMember, f.hasDeadMember = true, true
	f.run(2 * minute)
	f.senders[1].end = f.clock
	f.run(hour)
	require.Zero(t, f.maxExtension)

	f.senders[0].end, f.hasLostMember = f.clock, true
	f.run(maxMemberLossAge)
	f.requireNoExtension(t)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestSlowBacklogInRandomOrderIsAccepted(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{0.7, 0.4, 0.1} {
		for _, outage := range []int64{9 * minute, 12 * minute, hour} {
			for seed := range uint64(3) {
				f := newLiveFleet(4)
				f.random = rand.New(rand.NewPCG(seed, 0))
				f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: randomOrder, rate: rate, backoff: second})
				f.run(minute)
				f.stopCluster(outage)
				f.awaitRecovery()
				f.runUntil(12*hour, f.hasDrained)
				require.Empty(t, f.refusedIDs, "rate %v, outage of %d s, seed %d", rate, outage/second, seed)
				require.LessOrEqual(t, f.maxAge, 30*second, "rate %v, outage of %d s, seed %d", rate, outage/second, seed)
			}
		}
	}
}

func TestFastClockAtARestartRefusesNoSample(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	for _, s := range f.senders {
		s.resumeAt = f.clock + 6*minute
	}
	f.clockError = hour
	f.stopCluster(minute)
	f.run(3 * minute)
	f.clockError = 0
	f.run(20 * minute)
	f.stopCluster(5 * second)
	f.run(hour)
	require.Empty(t, f.refusedIDs)
	f.requireNoExtension(t)
}

func TestNoMinorityLosesSamplesOrHoldsTheWatermark(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*backlogSeedCount / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newLiveFleet(12)
			f.random = rand.New(rand.NewPCG(seed, 1))
			for id := range uint64(3) {
				s := f.addQueueSender(queueSender{
					id: 100 + id, interval: pickRandom(f.random, 5*second, 15*second, minute), order: deliveryOrder(f.random.IntN(int(deliveryOrderCount))),
					delay: pickRandom(f.random, 0, 0, 150*second, 7*minute), backoff: pickRandom(f.random, second, 30*second, minute), rate: pickRandom(f.random, 1.05, 2, 100),
				})
				t.Logf("%+v", *s)
			}
			f.run(4 * minute)
			for range 1 + f.random.IntN(3) {
				s, duration := pickRandom(f.random, f.queueSenders...), pickRandom(f.random, minute, 5*minute, 11*minute, 40*minute)
				kind := pickRandom(f.random, "dead node", "blocked sender", "other")
				t.Logf("at %d s: %s of %d s, sender %d", f.getNow()/second, kind, duration/second, s.id)
				switch kind {
				case "dead node":
					f.hasLostMember, f.hasDeadMember, s.retryAt = true, true, f.clock+duration+s.backoff
					f.run(duration)
					f.hasDeadMember = false
					f.run(s.backoff + s.interval) // A sender that is refused before its first write has only the 100 s.
				case "blocked sender":
					s.retryAt = f.clock + duration
					f.blockSender(duration)
					f.refusals.RecordCompletion(RequestKey{ContentLength: -2}, f.getNow(), f.getNow())
				default:
					f.injectRandomFault(t)
				}
				f.run(pickRandom(f.random, 9*second, 70*second, 3*minute))
			}
			f.awaitRecovery()
			f.runUntil(24*hour, f.hasDrained)
			if slices.ContainsFunc(f.queueSenders, func(s *queueSender) bool { return s.order == randomOrder }) {
				assert.LessOrEqual(t, f.staleTime, maxShortGapWait+minute, "its gaps can look like late scrapes")
			} else {
				assert.Zero(t, f.staleTime)
			}
			f.requireRecovery(t)
			f.run(lateness)
			f.requireNoExtension(t)
		})
	}
}

// The fault checker's workload: scrapes are late or too late by themselves, and senders retry at once.
func TestLateScrapesAreNeverExempt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*backlogSeedCount / 10) {
		f := newFleet()
		f.random = rand.New(rand.NewPCG(seed, 0))
		f.addSenders(60, sender{interval: 5 * second, next: startClock - 15*minute, speed: 50, lateShare: 0.2})
		f.addSenders(100, sender{interval: 5 * second, next: startClock - 15*minute, speed: 50})
		f.run(2 * minute)
		for range 40 {
			if duration := pickRandom(f.random, 3*second, 3*second, 8*second, 20*second, 20*second, 70*second, 70*second, 12*minute); f.random.IntN(2) == 0 {
				f.stopCluster(duration)
			} else {
				f.isDown[f.random.IntN(4)] = true
				f.run(duration)
				f.isDown = [4]bool{}
			}
			f.run(pickRandom(f.random, 20*second, 30*second, minute))
		}
		require.Empty(t, f.exemptIDs, "seed %d", seed)
	}
}

// As with cAdvisor, each container has its own timestamp, up to 10 s before the scrape.
func TestDelayedScrapesWithSeveralTimestampsAreNoBacklog(t *testing.T) {
	t.Parallel()
	for _, delay := range []int64{3 * minute, 7 * minute, 8 * minute} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			f := newLiveFleet(20)
			for scrapeIndex := range 120 {
				f.save(Write{Producer: 100, Timestamp: f.clock - delay, Samples: 1})
				for range 12 {
					f.save(Write{Producer: 100, Timestamp: f.clock - delay - f.random.Int64N(10*second), Samples: 5})
				}
				if scrapeIndex == 4 {
					f.machine.recordFault(f.getNow())
				}
				if scrapeIndex == 12 {
					f.maxAge = 0
				}
				f.run(15 * second)
			}
			require.Empty(t, f.refusedIDs)
			require.LessOrEqual(t, f.maxAge, 30*second)
		})
	}
}
