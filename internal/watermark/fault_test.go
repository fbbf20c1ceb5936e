package watermark

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var backlogSeedCount = flag.Int("seeds", 100, "number of seeds of the tests of random faults")

type deliveryOrder int

const (
	oldestFirst deliveryOrder = iota
	newestFirst
	randomOrder
	seriesBySeries
	deliveryOrderCount
)

const seriesPerScrape = 4

// queueSender models a sender whose queue takes any order. One that is not oldestFirst sends new
// scrapes at once, and its backlog beside them.
type queueSender struct {
	id       uint64
	interval int64
	delay    int64 // constant, from a timestamp to its scrape
	order    deliveryOrder
	rate     float64 // of the backlog, as a multiple of the clock's
	backoff  int64
	// devices, if not empty, replace the scrapes.
	devices []device

	next    int64 // timestamp of the next scrape
	queue   []Write
	credit  float64 // in samples
	retryAt int64
}

func (f *fleet) addQueueSender(added queueSender) *queueSender {
	added.next = f.clock - added.delay + f.random.Int64N(added.interval)
	f.queueSenders = append(f.queueSenders, &added)
	return &added
}

func (f *fleet) sendQueue(s *queueSender) {
	f.sendDevices(s)
	for ; len(s.devices) == 0 && s.next+s.delay <= f.clock; s.next += s.interval {
		for series := range uint64(seriesPerScrape) {
			write := Write{Producer: s.id, Series: series, Timestamp: s.next, Samples: 1}
			if s.order == oldestFirst || s.next+s.delay < f.clock-roundTime || !f.attemptWrite(s, write) {
				s.queue = append(s.queue, write)
			}
		}
	}
	s.credit = min(s.credit, seriesPerScrape) + s.rate*float64(cmp.Or(len(s.devices), seriesPerScrape))*roundTime/float64(s.interval)
	for ; len(s.queue) > 0 && s.credit >= 1 && f.clock >= s.retryAt; s.credit-- {
		index := 0
		switch s.order {
		case newestFirst:
			index = len(s.queue) - 1
		case randomOrder:
			index = f.random.IntN(len(s.queue))
		case seriesBySeries:
			index = slices.Index(s.queue, slices.MinFunc(s.queue, func(a, b Write) int { return cmp.Compare(a.Series, b.Series) }))
		}
		if !f.attemptWrite(s, s.queue[index]) {
			return
		}
		s.queue = slices.Delete(s.queue, index, index+1)
	}
}

// attemptWrite reports whether the write was answered. An overloaded node does not decode it.
func (f *fleet) attemptWrite(s *queueSender, write Write) bool {
	key := RequestKey{ContentLength: int64(s.id)}
	switch {
	case f.clock < s.retryAt:
		return false
	case f.isOverloaded[s.id%4]:
		f.refusals.RecordOverload(key, 0, f.getNow(), f.getNow())
	case f.save(write):
		f.refusals.RecordCompletion(key, f.getNow(), f.getNow())
		return true
	default:
		f.refusals.RecordRefusal(key, write.Timestamp, f.getNow(), f.getNow())
	}
	s.retryAt = f.clock + s.backoff
	return false
}

func (f *fleet) hasDrained() bool {
	return !slices.ContainsFunc(f.queueSenders, func(s *queueSender) bool { return len(s.queue) > 0 })
}

// requireRecovery requires that no sample is refused, and that the watermark is current soon after the last backlog.
func (f *fleet) requireRecovery(t *testing.T) {
	t.Helper()
	f.run(roundTime)
	require.Less(t, f.runUntil(12*hour, f.hasDrained), 12*hour)
	require.Empty(t, f.refusedIDs)
	f.run(130 * second)
	f.maxAge = 0
	f.run(3 * minute)
	require.Empty(t, f.refusedIDs)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func pickRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (f *fleet) injectRandomFault(t *testing.T) {
	duration, partition := pickRandom(f.random, 3*second, 20*second, 150*second, 315*second, 12*minute), f.random.IntN(4)
	kind := pickRandom(f.random, "outage", "partial outage", "partial outage and new coordinator", "overload", "crash loop")
	t.Logf("at %d s: %s of %d s, partition %d", f.getNow()/second, kind, duration/second, partition)
	switch kind {
	case "outage":
		f.stopCluster(duration)
	case "crash loop":
		for end := f.clock + duration; f.clock < end; f.run(9 * second) {
			f.stopCluster(pickRandom(f.random, 11*second, 31*second))
		}
	case "overload":
		f.isOverloaded[partition] = true
		f.run(duration)
	case "partial outage and new coordinator":
		f.isDown[partition] = true
		f.stopCluster(second)
		f.run(duration)
	default:
		f.isDown[partition] = true
		f.run(duration)
	}
	f.isDown, f.isOverloaded = [4]bool{}, [4]bool{}
}

func TestNoFaultCountsAgainstASender(t *testing.T) {
	t.Parallel()
	seeds := []uint64{499, 930, 1199, 1979, 3448, 5392, 5552, 5844, 6078, 6803, 8263, 8648, 9253, 9512, 12031, 15431, 16717, 18033, 18595} // Each has shown a bug.
	for seed := range uint64(*backlogSeedCount) {
		seeds = append(seeds, seed)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newLiveFleet(4)
			f.random = rand.New(rand.NewPCG(seed, 0))
			for id := range uint64(4) {
				s := queueSender{
					id: 100 + id, interval: pickRandom(f.random, 5*second, 15*second, minute, 6*minute), order: deliveryOrder(f.random.IntN(int(deliveryOrderCount))),
					delay: pickRandom(f.random, 0, 0, 150*second, 7*minute), backoff: pickRandom(f.random, second, 30*second, minute, 89*second),
				}
				s.rate = pickRandom(f.random, 1.05, 2, 100)
				if s.interval > maxInterval {
					s.rate, s.delay = 100, 0 // Its backlog is a few samples.
				}
				t.Logf("%+v", s)
				f.addQueueSender(s)
			}
			f.run(4 * minute)
			for range 1 + f.random.IntN(3) {
				f.injectRandomFault(t)
				f.run(pickRandom(f.random, 9*second, 56*second, 3*minute))
			}
			f.requireRecovery(t)
		})
	}
}

func TestBacklogSlowerThanTheClockIsAccepted(t *testing.T) {
	t.Parallel()
	for order, rates := range map[deliveryOrder][]float64{newestFirst: {0.5, 0.1}, seriesBySeries: {0.5, 0.1}, randomOrder: {0.4}} {
		for _, rate := range rates {
			for _, outage := range []int64{3 * minute, 13 * minute, 25 * minute} {
				t.Run(fmt.Sprint(order, rate, outage), func(t *testing.T) {
					f := newLiveFleet(4)
					s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: order, rate: rate, backoff: second})
					f.run(minute)
					f.stopCluster(outage)
					s.retryAt = f.clock + minute
					f.requireRecovery(t)
				})
			}
		}
	}
}

// An overloaded node takes a sender's writes at a quarter of its rate, and refuses the others.
func TestSenderThatOverloadKeepsBehindIsNotAbandoned(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 1, backoff: second})
	for range 180 {
		f.isOverloaded[0] = true
		f.run(15 * second)
		f.isOverloaded[0] = false
		f.run(5 * second)
	}
	s.rate = 10
	f.requireRecovery(t)
}

func TestSecondOutageRenewsTheTimeToReturn(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.stopCluster(11 * minute)
	f.senders[0].resumeAt = f.clock + 150*second
	f.run(56 * second)
	f.stopCluster(5 * second)
	f.run(3 * minute)
	require.Empty(t, f.refusedIDs)
	require.LessOrEqual(t, f.getAge(), 30*second)
}

func TestSlowerSenderOfHistoryMayPause(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*fleet, *sender){
		"pause":  func(f *fleet, slow *sender) { slow.resumeAt = f.clock + 90*second },
		"outage": func(f *fleet, slow *sender) { f.stopCluster(5 * minute); slow.resumeAt = f.clock + 90*second },
		"pause and outages": func(f *fleet, slow *sender) {
			slow.resumeAt = f.clock + 4*minute
			for range 3 {
				f.run(minute)
				f.stopCluster(second)
			}
		},
	} {
		for _, sharesProducer := range []bool{false, name == "pause"} {
			f := newFleet()
			template := sender{interval: 15 * second, next: startClock - 7*hour, end: startClock - hour, speed: 6000}
			f.addSenders(1, template)
			template.speed = 1000
			slow := f.addSenders(1, template)[0]
			if sharesProducer {
				slow.id = 0
			}
			f.run(10 * second)
			interrupt(f, slow)
			f.runUntil(hour, func() bool { return slow.next > slow.end })
			require.Empty(t, f.refusedIDs, "%s; shared producer: %v", name, sharesProducer)
			require.LessOrEqual(t, f.runUntil(hour, func() bool { return f.getWatermark() >= slow.end }), 10*second)
		}
	}
}

// The other sender is current meanwhile. A sender that stays at the clock's rate must not hold the watermark for good.
func TestSenderOfHistoryMayRunAtTheRateOfTheClock(t *testing.T) {
	t.Parallel()
	for slowTime, refusedCount := range map[int64]int{minute: 0, 10 * minute: 0, 15 * minute: 1} {
		f := newFleet()
		senders := f.addSenders(2, sender{interval: 15 * second, next: startClock - 10*hour, speed: 6000})
		senders[1].speed = 1000
		f.run(10 * second)
		senders[1].speed = 1
		f.run(slowTime)
		senders[1].speed = 1000
		f.run(2 * minute)
		require.Len(t, f.refusedIDs, refusedCount, "slow for %d s", slowTime/second)
		require.LessOrEqual(t, f.getAge(), 30*second)
	}
}

func TestBlockedSenderIsAPublishedOutageOnlyIfMostProducersLag(t *testing.T) {
	for _, laggingCount := range []int{1, 9} {
		machine := NewMachine(Config{PaneWidth: paneWidth, Lateness: lateness}, State{Watermark: startClock, LiveWatermark: startClock}, 0)
		for now := int64(0); now <= 5*minute; now += second {
			progress := Progress{Producers: 10, Lagging: laggingCount, buckets: []bucket{{minimum: startClock + now, count: 10 - laggingCount}}}
			machine.Observe(Observation{Now: now, Clock: startClock + now, Serving: true, Progress: progress, Refusals: Refusals{IsRecent: true, Duration: now}})
		}
		fault, isOpen := machine.GetFault(5 * minute)
		require.True(t, isOpen)
		require.Equal(t, laggingCount == 9, fault.OutageAge == 0, "%d lagging producers", laggingCount)
	}
}

// The sender is silent for 9 minutes, and returns after the time that a restart has given it.
func TestBacklogThatSpansAFaultIsAcceptedAfterALateReturn(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		for _, rate := range []float64{1.5, 5} {
			t.Run(fmt.Sprint(order, rate), func(t *testing.T) {
				f := newLiveFleet(8)
				s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: order, rate: rate, backoff: second})
				f.run(minute)
				s.retryAt = f.clock + 9*minute
				f.run(400 * second)
				f.stopCluster(2 * second)
				f.requireRecovery(t)
			})
		}
	}
}

// After its own pause of 8 minutes, the sender's current scrapes are saved. Its backlog starts, newest first, and then gets 503 undecoded.
func TestRefusalsKeepTheGapOfABacklogInProgressOpen(t *testing.T) {
	t.Parallel()
	for _, refusalTime := range []int64{90 * second, 3 * minute} {
		f := newLiveFleet(8)
		paused := f.senders[0]
		oldest := paused.next
		paused.next += 8 * minute
		timestamp := paused.next - paused.interval
		f.run(8*minute + 30*second)
		f.save(Write{Timestamp: timestamp, Samples: scrapeSize})
		f.blockSender(refusalTime, 0)
		f.run(20 * second)
		for timestamp -= paused.interval; timestamp >= oldest; timestamp -= paused.interval {
			f.save(Write{Timestamp: timestamp, Samples: scrapeSize})
		}
		require.Empty(t, f.refusedIDs, "refused for %d s", refusalTime/second)
	}
}

// A restore has saved the last minute of two producers, in one request.
func TestSendersThatResumeAHistoryNeedNotStartTogether(t *testing.T) {
	t.Parallel()
	for idleTime, startDelay := range map[int64]int64{8 * second: 4 * second, 25 * second: 15 * second, hour: 15 * second} {
		f, end := newFleet(), startClock-hour
		for id := range uint64(2) {
			f.trackers[id].Observe(0, []Write{{Producer: id, Timestamp: end - 15*second, Samples: scrapeSize}, {Producer: id, Timestamp: end, Samples: scrapeSize}})
			f.addSenders(1, sender{interval: 15 * second, next: end + second, speed: 2000, resumeAt: f.clock + idleTime + int64(id)*startDelay})
		}
		f.run(idleTime + 30*second)
		require.Empty(t, f.refusedIDs, "after %d s", idleTime/second)
		require.LessOrEqual(t, f.getAge(), 30*second)
	}
}

// The producer has an interval of 60 s and a delay of 400 s. Its next scrape is 10 s after the last, as after a restart.
func TestOffScheduleScrapeOfADelayedProducerIsAcceptedAfterLongFaults(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*fleet){
		"outage":   func(f *fleet) { f.stopCluster(200 * second) },
		"refusals": func(f *fleet) { f.blockSender(200*second, 0) },
		"snapshot after an outage": func(f *fleet) {
			f.stopCluster(200 * second)
			f.run(10 * second)
			f.restoreTrackers()
		},
		"restarts": func(f *fleet) {
			for range 10 {
				f.run(17 * second)
				f.stopCluster(3 * second)
			}
		},
	} {
		f := newLiveFleet(20)
		lastTimestamp := f.clock - 400*second
		for timestamp := lastTimestamp - 3*minute; timestamp <= lastTimestamp; timestamp += minute {
			f.save(Write{Producer: 100, Timestamp: timestamp, Samples: 5})
			f.run(3 * second)
		}
		injectFault(f)
		f.run(minute)
		f.save(Write{Producer: 100, Timestamp: lastTimestamp + 10*second, Samples: 5})
		assert.Empty(t, f.refusedIDs, name)
	}
}

// One sender writes an hour of history, waits for the watermark, and repeats.
func TestWaitForAResumptionHoldStartsNoFurtherHold(t *testing.T) {
	t.Parallel()
	f := newFleet()
	for step := range int64(16) {
		end := startClock - (72-step)*hour
		for timestamp := end - 59*minute; timestamp <= end; timestamp += minute {
			f.save(Write{Timestamp: timestamp, Samples: 1})
		}
		waitTime := f.runUntil(minute, func() bool { return f.getWatermark() >= end-lateness })
		if step >= 2 {
			require.Less(t, waitTime, int64(discoveryTime), "step %d", step)
		}
	}
}
