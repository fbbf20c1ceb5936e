package watermark

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxRecoveryTime is the longest interval, the time to return, and the timeout of the gap that a return can show.
const maxRecoveryTime = minute + maxHoldTimeout + maxGapTimeout

// irregularProducers adds producers whose gaps look like a backlog, although their senders have nothing
// queued. Each function returns the sender that disturbProducer may change.
var irregularProducers = map[string]func(f *fleet, template sender) *sender{
	"on schedule": func(f *fleet, template sender) *sender { return f.addSenders(1, template)[0] },
	"late scrapes": func(f *fleet, template sender) *sender {
		template.lateShare = 0.15
		return f.addSenders(4, template)[0]
	},
	"older timestamps of some series": func(f *fleet, template sender) *sender {
		parts := f.addSenders(2, template)
		parts[1].id, parts[1].next, parts[1].skew = parts[0].id, parts[0].next, parts[0].skew-45*second
		return parts[0]
	},
	"several scrape paths": func(f *fleet, template sender) *sender {
		template.interval = 30 * second
		paths := f.addSenders(3, template)
		for index, path := range paths {
			path.id, path.size = paths[0].id, []uint32{2000, 300, 20}[index]
		}
		return paths[0]
	},
}

// disturbProducer makes s miss scrapes, or drop series without stale markers.
func (f *fleet) disturbProducer(s *sender) {
	if f.random.IntN(2) == 0 {
		s.next += pickRandom(f.random, int64(1), 1, 3, 12) * s.interval
	} else {
		s.size = pickRandom(f.random, uint32(scrapeSize), scrapeSize*4/5, scrapeSize/5)
	}
}

// injectShortFault stops one partition or the cluster for a few seconds.
func (f *fleet) injectShortFault() {
	if duration := (2 + f.random.Int64N(5)) * second; f.random.IntN(3) == 0 {
		f.stopCluster(duration)
	} else {
		f.isDown[f.random.IntN(4)] = true
		f.run(duration)
		f.isDown = [4]bool{}
	}
}

func TestShortFaultsDoNotHoldTheWatermarkForSendersThatHaveDelivered(t *testing.T) {
	t.Parallel()
	for name, addProducer := range irregularProducers {
		// A delayed producer's silence and the timeout of its gap can exceed the lateness window, but refuse no instant query.
		for delay, maxAge := range map[int64]int64{0: 30 * second, 3 * minute: 30 * second, 7 * minute: 2 * minute} {
			t.Run(fmt.Sprintf("%s, %d s behind", name, delay/second), func(t *testing.T) {
				for seed := range uint64(*backlogSeedCount / 50) {
					f := newLiveFleet(8)
					f.random = rand.New(rand.NewPCG(seed, 0))
					s := addProducer(f, sender{interval: 5 * second, next: f.clock, skew: -delay, speed: 1000})
					f.run(4 * minute)
					f.resetStatistics()
					for index := range 34 {
						if f.injectShortFault(); index%8 == 0 {
							f.disturbProducer(s)
						}
						f.run(31 * second)
					}
					f.run(maxRecoveryTime)
					require.LessOrEqual(t, f.maxAge, maxAge, "seed %d", seed)
					f.maxAge = 0
					f.run(10 * minute)
					require.LessOrEqual(t, f.maxAge, 30*second, "seed %d", seed)
				}
			})
		}
	}
}

// The producers leave without stale markers, as when the partition label of their series changes. Their late scrapes still arrive.
func TestShortFaultsDoNotHoldTheWatermarkForProducersThatHaveLeft(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*backlogSeedCount / 10) {
		maxAge, maxOrdinaryAge := measureAgeWithLeavingProducers(seed)
		require.LessOrEqual(t, maxOrdinaryAge, minute, "seed %d", seed)
		// See TestLateScrapeBeforeAFaultHoldsTheWatermarkForOneTimeToReturn.
		require.LessOrEqual(t, maxAge, maxHoldTimeout+30*second, "seed %d", seed)
	}
}

// measureAgeWithLeavingProducers returns the highest age of the watermark during 50 short faults. maxOrdinaryAge excludes
// the time to return after each fault that began within 10 s after a producer's newest scrape had arrived over 8 minutes late.
func measureAgeWithLeavingProducers(seed uint64) (maxAge, maxOrdinaryAge int64) {
	f := newLiveFleet(16)
	f.random = rand.New(rand.NewPCG(seed, 0))
	leaving := f.addSenders(6, sender{interval: pickRandom(f.random, second, 5*second), next: f.clock, speed: 1000, lateShare: 0.2})
	f.run(4 * minute)
	var holdEndTime int64
	for index := range 50 {
		isHoldExpected := f.clock < holdEndTime
		if f.injectShortFault(); index < len(leaving) {
			leaving[index].next += pickRandom(f.random, 5*minute, 10*minute, hour)
		}
		f.run(31 * second)
		if maxAge = max(maxAge, f.maxAge); !isHoldExpected {
			maxOrdinaryAge = max(maxOrdinaryAge, f.maxAge)
		}
		f.maxAge = 0
		for _, s := range leaving {
			tracker := &f.trackers[s.id%4]
			if producerIndex, found := tracker.indexes[s.id]; found {
				newest := tracker.producers[producerIndex].newest
				if f.clock-newest.timestamp > 8*minute && tracker.servingTime-newest.heardAt <= 10*second {
					holdEndTime = f.clock + maxHoldTimeout + 30*second // The further faults add to the serving time of the hold.
				}
			}
		}
	}
	return maxAge, maxOrdinaryAge
}

// waitForRecovery is called when the last backlog has arrived. A late scrape with an interval of
// a minute delivers that much at once, so it is a backlog that gains on the clock too.
func (f *fleet) waitForRecovery() {
	deadline := f.clock + maxRecoveryTime
	f.run(maxRecoveryTime - maxHoldTimeout)
	for _, late := range slices.SortedFunc(slices.Values(f.inFlight), func(a, b delayedWrite) int { return cmp.Compare(a.arrival, b.arrival) }) {
		if f.senders[late.write.Producer].interval == minute && late.arrival < deadline {
			deadline = max(deadline, late.arrival+maxHoldTimeout)
		}
	}
	f.run(deadline - f.clock)
}

// No sample that a fault has delayed may be refused. The watermark must be current from
// maxRecoveryTime after the last fault and the last backlog, whatever the other producers do.
func TestRandomHistoriesMeetTheContract(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*backlogSeedCount / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newLiveFleet(16)
			f.random = rand.New(rand.NewPCG(seed, 1))
			var disturbed []*sender
			for range 3 {
				name := pickRandom(f.random, slices.Sorted(maps.Keys(irregularProducers))...)
				template := sender{interval: pickRandom(f.random, 5*second, 15*second, minute), next: f.clock, skew: -pickRandom(f.random, 0, 3*minute, 7*minute, 9*minute), speed: 1000}
				template.skew = max(template.skew, 2*template.interval-lateness)
				disturbed = append(disturbed, irregularProducers[name](f, template))
				t.Logf("%s: %+v", name, *disturbed[len(disturbed)-1])
			}
			for id := range f.random.Uint64N(3) {
				t.Logf("%+v", *f.addQueueSender(queueSender{
					id: 100 + id, interval: pickRandom(f.random, 5*second, 15*second, minute), order: deliveryOrder(f.random.IntN(int(deliveryOrderCount))),
					delay: pickRandom(f.random, 0, 0, 7*minute), backoff: pickRandom(f.random, second, 30*second, 89*second), rate: pickRandom(f.random, 1.5, 100),
				}))
			}
			f.run(4 * minute)
			for range 1 + f.random.IntN(2) {
				f.senders[f.random.IntN(16)].end = f.clock
				for range pickRandom(f.random, 0, 1, 17) {
					f.disturbProducer(pickRandom(f.random, disturbed...))
					f.injectShortFault()
					f.run(pickRandom(f.random, 10*second, 30*second, 80*second))
				}
				if f.random.IntN(2) == 0 {
					f.injectRandomFault(t)
				}
				f.run(roundTime)
				require.Less(t, f.runUntil(12*hour, f.hasDrained), 12*hour)
				t.Logf("at %d s: every backlog has arrived", f.getNow()/second)
				f.waitForRecovery()
				for f.maxAge = 0; f.random.IntN(10) > 0; f.run(minute) {
					f.disturbProducer(pickRandom(f.random, disturbed...))
				}
				f.run(minute)
				require.LessOrEqual(t, f.maxAge, 30*second)
				for _, s := range f.queueSenders {
					require.NotContains(t, f.refusedIDs, s.id)
				}
			}
		})
	}
}

// As Prometheus's shards do, two queues each send half of every scrape in order.
func TestQueueThatIsBehindTheOthersKeepsItsHold(t *testing.T) {
	t.Parallel()
	for _, speeds := range [][2]float64{{100, 1.1}, {100, 2}, {2, 1.5}, {1.2, 1.1}, {1.1, 1.1}} {
		for _, outage := range []int64{9 * minute, 20 * minute} {
			t.Run(fmt.Sprint(speeds, outage), func(t *testing.T) {
				f := newLiveFleet(8)
				queues := f.addSenders(2, sender{interval: 15 * second, next: f.clock, speed: 100})
				queues[1].id, queues[1].next = queues[0].id, queues[0].next
				f.run(2 * minute)
				f.stopCluster(outage)
				queues[0].speed, queues[1].speed, queues[1].resumeAt = speeds[0], speeds[1], f.clock+80*second
				f.run(11 * outage)
				require.Empty(t, f.refusedIDs)
				require.LessOrEqual(t, f.getAge(), 30*second)
			})
		}
	}
}

// Its current scrapes arrive at once, and its backlog beside them at about the clock's rate.
func TestBacklogOfAProducerThatBeganDuringAnOutageIsAccepted(t *testing.T) {
	t.Parallel()
	for _, order := range []deliveryOrder{oldestFirst, newestFirst} {
		f := newLiveFleet(8)
		f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: order, rate: 1.05, backoff: second})
		f.stopCluster(12 * minute)
		t.Run(fmt.Sprint(order), f.requireRecovery)
	}
}

// The gap of its absence has left the lateness window when the outage begins.
func TestOutageDoesNotHoldTheWatermarkForAReturnedProducer(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	s := f.addSenders(1, sender{interval: 5 * second, next: f.clock, speed: 1000})[0]
	f.run(minute)
	s.next += 570 * second
	f.run(10 * minute)
	f.stopCluster(minute)
	f.run(10 * second)
	f.maxAge = 0
	f.run(5 * minute)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestReorderedBurstDoesNotCoverTheLateScrapesAfterIt(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	senders := f.addSenders(60, sender{interval: 5 * second, next: f.clock, speed: 10_000, lateShare: 0.15})
	f.run(2 * minute)
	f.stopCluster(12 * minute)
	for _, s := range senders {
		f.send(s)
	}
	f.random.Shuffle(len(f.inFlight), func(a, b int) { f.inFlight[a], f.inFlight[b] = f.inFlight[b], f.inFlight[a] })
	require.Less(t, f.runUntil(hour, func() bool { return f.getAge() < 30*second }), 160*second)
}
