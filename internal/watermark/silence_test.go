package watermark

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"panedb/internal/longtest"
)

// runOutageAfterPause stops the cluster once a sender has delivered scrapeCount scrapes after a pause
// of its own, which is within the lateness window. It reports whether any sample is refused.
func runOutageAfterPause(scrapeCount, outage int64, rate float64, hasEarlierFault bool) (isRefused bool) {
	const pause = 570 * second
	f := newLiveFleet(4)
	s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: rate, backoff: minute})
	f.run(2 * minute)
	s.retryAt = f.clock + pause
	if f.run(pause / 2); hasEarlierFault {
		f.stopCluster(3 * second)
	}
	end := s.queue[0].Timestamp + scrapeCount*s.interval
	f.runUntil(hour, func() bool { return s.queue[0].Timestamp >= end })
	f.stopCluster(outage)
	f.run(20 * minute)
	return len(f.refusedIDs) > 0
}

func TestSenderThatHasJustResumedCatchesUpAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, scrapeCount := range []int64{1, 2, 3, 8} {
		for _, outage := range []int64{20 * second, 150 * second, 12 * minute} {
			for _, rate := range []float64{1.05, 2} {
				for _, hasEarlierFault := range []bool{false, true} {
					assert.False(t, runOutageAfterPause(scrapeCount, outage, rate, hasEarlierFault),
						"%d scrapes, outage of %d s, rate %v, earlier fault %t", scrapeCount, outage/second, rate, hasEarlierFault)
				}
			}
		}
	}
}

// isUnorderedBacklogRefused runs two outages for a sender with an interval of 4 minutes.
func isUnorderedBacklogRefused(seed uint64) bool {
	f := newLiveFleet(4)
	f.random = rand.New(rand.NewPCG(seed, 4))
	f.addQueueSender(queueSender{id: 100, interval: 4 * minute, order: pickRandom(f.random, newestFirst, randomOrder, seriesBySeries), rate: 1.1, backoff: 5 * second})
	for range 2 {
		f.run(15 * minute)
		f.stopCluster(12 * minute)
	}
	f.run(15 * minute)
	return len(f.refusedIDs) > 0
}

// With seed 167, a producer returns with a gap and sends more than maxUnsettledScrapes before that times out. A fifth of them are late.
func TestLateScrapesInAForgottenRangeDoNotRenewAGap(t *testing.T) {
	t.Parallel()
	assert.LessOrEqual(t, measureAgeWithLeavingProducers(167), maxGapTimeout+minute)
}

// The sender has paused, and has delivered part of a scrape, one scrape, or less than a tenth of its pause.
func TestSenderThatHasResumedWithOneScrapeHasTheTimeToReturn(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{5 * second, 15 * second, minute} {
		for _, outage := range []int64{3 * second, 150 * second, 12 * minute} {
			for _, hasEarlierFault := range []bool{false, true} {
				for _, resumedTime := range []int64{second, interval + second, 20 * second} {
					f := newLiveFleet(4)
					s := f.addQueueSender(queueSender{id: 100, interval: interval, rate: 1.05, backoff: 89 * second})
					f.run(4 * minute)
					s.retryAt = f.clock + 520*second
					if f.run(500 * second); hasEarlierFault {
						f.stopCluster(3 * second)
					}
					f.run(s.retryAt - f.clock + resumedTime)
					f.stopCluster(outage)
					f.run(20 * minute)
					assert.Empty(t, f.refusedIDs, "interval of %d s, outage of %d s after %d s, earlier fault %t", interval/second, outage/second, resumedTime/second, hasEarlierFault)
				}
			}
		}
	}
}

func TestGapOfABacklogIsAwaitedForAWholeScrapeInterval(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{76, 77, 91, 100, 160, 162, 195, 225} { // Each is refused with a timeout of maxGapTimeout.
		assert.False(t, isUnorderedBacklogRefused(seed), "seed %d", seed)
	}
}

func TestUnorderedBacklogOfInfrequentScrapesIsAccepted(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{138, 140, 143, 201} { // Each is refused if the first scrape after an outage counts as on schedule.
		assert.False(t, isUnorderedBacklogRefused(seed), "seed %d", seed)
	}
	for seed := range uint64(*backlogSeedCount / 10) {
		assert.False(t, isUnorderedBacklogRefused(seed), "seed %d", seed)
	}
}

// With seed 71, one late scrape at the edge of the lateness window adds an expired producer again, which then sends current scrapes.
func TestFaultsDoNotRenewTheGapAfterOneLateScrape(t *testing.T) {
	t.Parallel()
	assert.LessOrEqual(t, measureAgeWithLeavingProducers(71), maxGapTimeout+minute)
}

// The writes resemble those of TestFaultsDoNotRenewTheGapAfterOneLateScrape, but an outage has delayed them.
func TestFaultsRenewTheGapAfterAFirstScrapeFromAnOutage(t *testing.T) {
	t.Parallel()
	const producerID, interval = 100, 5 * second
	f := newLiveFleet(4)
	firstTimestamp := f.clock + minute
	f.stopCluster(15 * minute)
	f.run(85 * second) // The faultHold of the outage expires before the retry.
	saveScrape := func(timestamp int64) {
		f.save(Write{Producer: producerID, Series: producerID, Timestamp: timestamp, Samples: scrapeSize})
	}
	saveScrape(firstTimestamp)
	f.run(interval)
	gapEnd := f.clock
	f.senders = append(f.senders, &sender{id: producerID, interval: interval, next: gapEnd, speed: 1000})
	for range 14 {
		f.run(31 * second)
		f.stopCluster(3 * second)
	}
	f.run(minute)
	for timestamp := firstTimestamp + interval; timestamp < gapEnd; timestamp += interval {
		saveScrape(timestamp)
	}
	assert.Empty(t, f.refusedIDs)
}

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
	longtest.Skip(t)
	t.Parallel()
	for seed := range uint64(*backlogSeedCount) {
		assert.False(t, isRefusedAfterPause(seed, true) && !isRefusedAfterPause(seed, false), "seed %d", seed)
	}
}
