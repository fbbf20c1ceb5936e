package watermark

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// device is one series of a gateway. Its samples reach the gateway's queue after delay, plus up to jitter.
type device struct{ phase, delay, jitter int64 }

// addGateway adds a producer of 30 devices with a sample a minute. Their delays are below maxDelay, and constant unless isRandom is set.
func (f *fleet) addGateway(template queueSender, maxDelay int64, isRandom bool) *queueSender {
	template.interval = minute
	for range 30 {
		added := device{phase: f.random.Int64N(60) * second, jitter: maxDelay}
		if !isRandom {
			added.delay, added.jitter = f.random.Int64N(maxDelay), 0
		}
		template.devices = append(template.devices, added)
	}
	added := f.addQueueSender(template)
	added.next = floorTo(f.clock, second)
	return added
}

func (f *fleet) sendDevices(s *queueSender) {
	for ; len(s.devices) > 0 && s.next <= f.clock; s.next += second {
		for index, d := range s.devices {
			if s.next%s.interval != d.phase {
				continue
			}
			write := Write{Producer: s.id, Series: uint64(index), Timestamp: s.next - d.delay - f.random.Int64N(d.jitter+1), Samples: 1}
			if s.order == oldestFirst || s.next < f.clock-roundTime || !f.attemptWrite(s, write) {
				s.queue = append(s.queue, write)
			}
		}
	}
}

func TestShortFaultsDoNotHoldTheWatermarkForSeriesWithMixedDelays(t *testing.T) {
	t.Parallel()
	for _, maxDelay := range []int64{200 * second, 5 * minute} {
		for _, faultCount := range []int{1, 20} {
			t.Run(fmt.Sprintf("%d faults, delays up to %d s", faultCount, maxDelay/second), func(t *testing.T) {
				for seed := range uint64(*backlogSeedCount / 20) {
					f := newLiveFleet(8)
					f.random = rand.New(rand.NewPCG(seed, 4))
					f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, maxDelay, seed%2 == 1)
					f.run(11 * minute)
					for range faultCount {
						f.injectShortFault()
						f.run(26 * second)
					}
					f.run(12 * minute)
					require.Empty(t, f.refusedIDs, "seed %d", seed)
					require.LessOrEqual(t, f.maxAge, 30*second, "seed %d", seed)
				}
			})
		}
	}
}

// Only the writes that exceed the usual delay show this backlog.
func TestBacklogOfSeriesWithMixedDelaysIsAcceptedInAnyOrder(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		for seed := range uint64(4) {
			f := newLiveFleet(4)
			f.random = rand.New(rand.NewPCG(seed, 5))
			f.addGateway(queueSender{id: 100, order: order, rate: 2, backoff: 30 * second}, 5*minute, true)
			f.run(11 * minute)
			f.stopCluster(12 * minute)
			f.run(roundTime)
			require.Less(t, f.runUntil(hour, f.hasDrained), hour)
			f.run(maxRecoveryTime)
			require.Empty(t, f.refusedIDs, "order %d, seed %d", order, seed)
			require.LessOrEqual(t, f.getAge(), 30*second, "order %d, seed %d", order, seed)
		}
	}
}

// The timestamps of the devices with short delays are so evenly spaced that they leave no gap for the others.
func TestMostDelayedSeriesIsAcceptedAfterALongOutage(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		f := newLiveFleet(4)
		s := f.addGateway(queueSender{id: 100, order: order, rate: 100, backoff: 30 * second}, 5*minute, false)
		s.devices = []device{{phase: 0}, {phase: 15 * second}, {phase: 30 * second}, {phase: 45 * second}, {phase: 7 * second, delay: 5 * minute}}
		f.run(11 * minute)
		f.stopCluster(12 * minute)
		t.Run(fmt.Sprint(order), f.requireRecovery)
	}
}

// addExporter adds a producer of which 20 of 23 series have their own timestamps, up to 15 s before the scrape, as cAdvisor's do.
func (f *fleet) addExporter(template queueSender, interval int64) {
	s, phase := f.addGateway(template, 1, false), f.random.Int64N(interval/second)*second
	s.interval, s.devices = interval, s.devices[:23]
	for index := range s.devices {
		if s.devices[index] = (device{phase: phase}); index < 20 {
			s.devices[index].jitter = 15 * second
		}
	}
}

func TestRecurringFaultsDoNotHoldTheWatermarkForExporterTimestamps(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{15 * second, 30 * second} {
		for seed := range uint64(*backlogSeedCount / 20) {
			f := newLiveFleet(8)
			f.random = rand.New(rand.NewPCG(seed, 4))
			f.addExporter(queueSender{id: 100, rate: 1000, backoff: second, order: newestFirst}, interval)
			for range 30 {
				f.run(52 * second)
				f.injectShortFault()
			}
			require.Empty(t, f.refusedIDs, "seed %d", seed)
			require.LessOrEqual(t, f.maxAge, 30*second, "interval of %d s, seed %d", interval/second, seed)
		}
	}
}

// The faults start with the producers, so no time without one shows the usual delay.
func TestWatermarkIsCurrentSoonAfterTwentyShortFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*backlogSeedCount / 10) {
		f := newLiveFleet(8)
		f.random = rand.New(rand.NewPCG(seed, 6))
		f.addSenders(4, sender{interval: 5 * second, next: f.clock, speed: 1000, lateShare: 0.15})
		f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, 5*minute, seed%2 == 1)
		f.addQueueSender(queueSender{id: 101, interval: 15 * second, delay: 7 * minute, rate: 100, backoff: second})
		for range 20 {
			f.run(26 * second)
			f.injectShortFault()
		}
		f.run(3 * minute)
		f.maxAge = 0
		f.run(10 * minute)
		require.LessOrEqual(t, f.maxAge, 30*second, "seed %d", seed)
		require.False(t, f.refusedIDs[100] || f.refusedIDs[101], "seed %d", seed)
	}
}

// The sender's backoff is hardly longer than its scrape interval.
func TestBacklogOfAnExporterWithItsOwnTimestampsIsAcceptedDuringRecurringFaults(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		for seed := range uint64(4) {
			f := newLiveFleet(2)
			f.random = rand.New(rand.NewPCG(seed, 4))
			f.addExporter(queueSender{id: 100, order: order, rate: 1.3, backoff: 30 * second}, pickRandom(f.random, 15*second, 30*second))
			f.run(2 * minute)
			for range 13 {
				f.stopCluster(2 * second)
				f.run(38 * second)
			}
			require.Less(t, f.runUntil(hour, f.hasDrained), hour)
			require.Empty(t, f.refusedIDs, "order %d, seed %d", order, seed)
		}
	}
}
