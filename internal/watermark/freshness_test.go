package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDelayedMajorityDoesNotKeepTheWatermarkAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(2)
	f.addSenders(3, sender{interval: 5 * second, next: f.clock, skew: -150 * second, speed: 1000})
	f.run(minute)
	f.stopCluster(170 * second)
	for _, current := range f.senders[:2] {
		current.resumeAt = f.clock + 8*second
	}
	f.run(130 * second)
	f.resetStatistics()
	f.run(10 * minute)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestDelayedProducerDoesNotHoldTheWatermarkOfAStalledFleet(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(50)
	f.addSenders(1, sender{interval: 3 * minute, skew: -170 * second, speed: 1000})[0].next = f.clock - 170*second
	f.run(150 * second)
	for _, host := range f.senders[:50] {
		host.end = f.clock
	}
	f.run(15 * minute)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestRulerThatWritesAtTheWatermarkDoesNotHoldIt(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{30 * second, minute, 3 * minute} {
		f := newLiveFleet(10)
		for range 20 {
			for id := range uint64(20) {
				f.save(Write{Producer: 100 + id, Timestamp: f.getWatermark(), Samples: 1})
			}
			f.run(interval)
		}
		require.LessOrEqual(t, f.maxAge, 30*second, "interval of %d s", interval/second)
	}
}

// signOff ends a sender with stale markers, and lets it return after duration.
func (f *fleet) signOff(s *sender, duration int64) {
	s.resumeAt = f.clock + duration
	f.run(20 * second)
	f.save(Write{Producer: s.id, Timestamp: s.next, Samples: scrapeSize, StaleMarkers: scrapeSize})
	s.next = s.resumeAt
}

// The backlog arrives newest first, and its oldest scrape after the time to return.
func TestProducerThatSignedOffKeepsItsBacklogOfALongOutage(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	returning := f.senders[0]
	f.signOff(returning, hour)
	f.run(5 * minute)
	start := f.clock
	f.stopCluster(20 * minute)
	f.run(10 * second)
	returning.next, returning.resumeAt = f.clock, 0
	for timestamp := f.clock - returning.interval; timestamp >= start; timestamp -= returning.interval {
		f.run(5 * second)
		require.True(t, f.save(Write{Producer: returning.id, Timestamp: timestamp, Samples: scrapeSize}), "%d ms after the start of the outage", timestamp-start)
	}
}

func TestDelayedProducerThatSignedOffKeepsItsBacklogIfItsCurrentScrapeComesFirst(t *testing.T) {
	t.Parallel()
	const id, delay, interval = 100, 510 * second, 15 * second
	f := newLiveFleet(8)
	for range 12 {
		f.save(Write{Producer: id, Timestamp: f.clock - delay, Samples: scrapeSize})
		f.run(interval)
	}
	markerTime := f.clock - delay
	f.save(Write{Producer: id, Timestamp: markerTime, Samples: scrapeSize, StaleMarkers: scrapeSize})
	f.run(5 * second)
	f.stopCluster(110 * second)
	f.run(second)
	returnTime := f.clock
	f.save(Write{Producer: id, Timestamp: returnTime, Samples: scrapeSize})
	f.stopCluster(second) // A restart reports several faults.
	f.run(interval)
	for timestamp := markerTime + interval; timestamp < returnTime; timestamp += interval {
		f.save(Write{Producer: id, Timestamp: timestamp, Samples: scrapeSize})
	}
	require.Empty(t, f.refusedIDs)
}

func TestProducerThatSignedOffLeavesNoGap(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	returning := f.senders[0]
	returning.resumeAt = f.clock + 590*second
	f.run(20 * second)
	f.save(Write{Timestamp: returning.next, Samples: scrapeSize, StaleMarkers: scrapeSize})
	returning.next = returning.resumeAt
	f.run(575 * second)
	f.stopCluster(minute)
	f.run(20 * second)
	require.LessOrEqual(t, f.getAge(), 30*second)
}

func TestFutureTimestampDoesNotHideALag(t *testing.T) {
	for _, liveTime := range []int64{0, minute} {
		l := newPartitionLog()
		l.run(liveTime, l.sendEvery10Seconds)
		l.write(liveTime+9*minute, 1)
		l.run(2*minute-liveTime, l.sendEvery10Seconds)
		require.Empty(t, l.listBehind())
		l.run(70*second, nil)
		require.Len(t, l.listBehind(), 1, "after %d s of live scrapes", liveTime/second)
		require.Equal(t, startClock+130*second-1, l.listBehind()[0].CompleteThrough)
	}
}

func TestProducerWhoseClockJumpsAheadDoesNotLag(t *testing.T) {
	l := newPartitionLog()
	l.run(minute, l.sendEvery10Seconds)
	l.run(3*minute, func(offset int64) { l.sendEvery10Seconds(offset + 5*minute) })
	require.Empty(t, l.listBehind())
}

func TestProducersContradictAClockThatIsFastAfterARestart(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(10)
	f.clockError = 8 * hour
	f.stopCluster(minute)
	f.run(30 * minute)
	for _, s := range f.senders {
		s.resumeAt = f.clock + 2*minute
	}
	f.run(5 * minute)
	require.Empty(t, f.refusedIDs)
	require.InDelta(t, 0, f.getAge(), float64(30*second))
}

func TestProducerAtTheEndOfTheWindowHoldsTheWatermarkOnlyBrieflyAfterAFault(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addSenders(1, sender{interval: 15 * second, next: f.clock, skew: -590 * second, speed: 1000})
	f.run(minute)
	f.stopCluster(20 * second)
	f.run(2 * minute)
	f.maxAge = 0
	f.run(30 * minute)
	require.Empty(t, f.refusedIDs)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestProducerThatEndedWithinHistoryDelaysACurrentFleetOnlyBriefly(t *testing.T) {
	t.Parallel()
	f := newFleet()
	f.addSenders(12, sender{interval: 5 * second, next: startClock - hour, speed: 1000})[0].end = startClock - 30*minute
	require.Less(t, f.runUntil(hour, func() bool { return f.getAge() < 30*second }), 30*second)
}

// The host has no backlog, but its gap looks like one that arrives newest first.
func TestRecurringFaultsDoNotHoldTheWatermarkForARebootedHost(t *testing.T) {
	t.Parallel()
	for _, downtime := range []int64{minute, 4 * minute, 7 * minute} {
		f := newLiveFleet(8)
		f.senders[0].next += downtime
		for index := range int64(20) {
			f.refusals.RecordRefusal(RequestKey{ContentLength: index}, 0, f.getNow(), f.getNow())
			f.run(minute)
		}
		require.LessOrEqual(t, f.maxAge, 30*second, "downtime of %d s", downtime/second)
	}
}

func TestBacklogOfASendersOwnPauseIsAcceptedDuringRecurringFaults(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		for _, backoff := range []int64{second, 30 * second, minute} {
			f := newLiveFleet(8)
			s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: order, rate: 1.5, backoff: backoff})
			f.run(minute)
			s.retryAt = f.clock + 7*minute
			f.run(7*minute + 10*second)
			for range 8 {
				f.isOverloaded[0] = true
				f.run(5 * second)
				f.isOverloaded[0] = false
				f.run(85 * second)
			}
			f.runUntil(hour, f.hasDrained)
			require.Empty(t, f.refusedIDs, "order %d, backoff of %d s", order, backoff/second)
		}
	}
}

// The producer's gap spans the fault, but it has used up its time to return.
func TestProducerThatReturnsLongAfterAFaultDoesNotHoldTheWatermark(t *testing.T) {
	t.Parallel()
	for _, timeBeforeFault := range []int64{0, minute, 5 * minute} {
		for silence := 8 * minute; silence <= 11*minute; silence += 15 * second {
			f := newLiveFleet(8)
			f.senders[0].next += silence
			f.run(timeBeforeFault)
			f.stopCluster(2 * second)
			f.run(15 * minute)
			require.LessOrEqual(t, f.maxAge, 30*second, "fault after %d s, silence of %d s", timeBeforeFault/second, silence/second)
		}
	}
}

// History can be so fast that the last barrier before the cluster is current lies minutes back in it.
func TestProducerThatEndedLateInHistoryIsNotAwaitedAfterAFault(t *testing.T) {
	var tracker Tracker
	request := Request{Clock: startClock, Watermark: startClock - 10*minute, Lateness: lateness, ServingFor: hour}
	tracker.ApplyBarrier(1, request)
	for timestamp := startClock - 9*minute; timestamp < startClock-8*minute; timestamp += 5 * second {
		tracker.Observe(0, []Write{{Producer: 1, Timestamp: timestamp, Samples: 1}})
	}
	request.Watermark, request.LiveWatermark = startClock, startClock
	tracker.ApplyBarrier(2, request)
	request.Clock, request.ServingFor = startClock+25*second, second
	tracker.ApplyBarrier(3, request)
	require.Greater(t, tracker.Progress(request, 25*second).hold, startClock+9*minute)
}

// The producer sends on schedule, and its delay plus its interval exceeds the lateness window.
func TestDelayedProducerWithALongIntervalDoesNotHoldTheWatermarkAfterAFault(t *testing.T) {
	t.Parallel()
	for interval, delay := range map[int64]int64{minute: 550 * second, 3 * minute: 9 * minute, 5 * minute: 7 * minute} {
		for faultOffset := int64(0); faultOffset < interval; faultOffset += 25 * second {
			f := newLiveFleet(8)
			f.addSenders(1, sender{interval: interval, skew: -delay, speed: 10_000})[0].next = f.clock - delay
			f.run(3*interval + faultOffset)
			f.stopCluster(2 * second)
			f.run(20 * minute)
			require.Empty(t, f.refusedIDs)
			require.LessOrEqual(t, f.maxAge, 30*second, "interval of %d s, fault after %d s", interval/second, faultOffset/second)
		}
	}
}

// The producer is 3 minutes late, and has dropped series without stale markers.
func TestSmallerScrapesOfADelayedProducerAreNoBacklog(t *testing.T) {
	for _, sampleCount := range []uint32{1, 4, 7} {
		l := newPartitionLog()
		l.run(10*minute, func(offset int64) {
			if offset%(5*second) == 0 && offset < 2*minute {
				l.write(offset-3*minute, 8)
			} else if offset%(5*second) == 0 {
				l.write(offset-3*minute, sampleCount)
			}
		})
		require.Greater(t, l.listBehind()[0].CompleteThrough, l.request.Clock-3*minute-10*second, "%d samples", sampleCount)
	}
}

// The producer is 8 s late, as after a sender's batching.
func TestRecurringFaultsDoNotHoldTheWatermarkForDroppedSeries(t *testing.T) {
	t.Parallel()
	for _, size := range []uint32{scrapeSize / 5, scrapeSize * 4 / 5} {
		for _, isOutage := range []bool{false, true} {
			f := newLiveFleet(8)
			s := f.addSenders(1, sender{interval: 15 * second, next: f.clock, skew: -8 * second, speed: 1000})[0]
			f.run(3 * minute)
			s.size = size
			for index := range int64(40) {
				if isOutage {
					f.stopCluster(3 * second)
				}
				f.refusals.RecordRefusal(RequestKey{ContentLength: index}, 0, f.getNow(), f.getNow())
				f.run(30 * second)
			}
			require.LessOrEqual(t, f.maxAge, 30*second, "%d samples; outages: %v", size, isOutage)
		}
	}
}

func TestAbsenceThatBeganInHistoryCountsInEventTime(t *testing.T) {
	t.Parallel()
	f := newFleet()
	f.addSenders(12, sender{interval: 5 * second, next: startClock - hour, speed: 1000})[0].end = startClock - 75*second
	f.run(10 * second)
	f.resetStatistics()
	for range 25 {
		f.machine.recordFault(f.getNow())
		f.run(30 * second)
	}
	require.LessOrEqual(t, f.maxAge, 30*second)
}
