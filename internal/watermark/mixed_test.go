package watermark

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireDelivery requires that no sample is refused, and that the watermark is current from recoveryTime after the last backlog.
func (f *fleet) requireDelivery(t *testing.T, recoveryTime int64) {
	t.Helper()
	f.run(roundTime)
	require.Less(t, f.runUntil(12*hour, f.hasDrained), 12*hour)
	f.run(recoveryTime)
	f.maxAge = 0
	f.run(5 * minute)
	require.Empty(t, f.refusedIDs)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestMostDelayedSeriesIsAcceptedAfterAPartialOutage(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(4)
	f.random = rand.New(rand.NewPCG(0, 5))
	f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, 8*minute, true)
	f.run(11 * minute)
	f.isDown[0] = true
	f.run(12 * minute)
	f.isDown[0] = false
	f.requireDelivery(t, maxRecoveryTime)
}

func TestNoFaultCountsAgainstAGateway(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*backlogSeedCount / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newLiveFleet(4)
			f.random = rand.New(rand.NewPCG(seed, 5))
			template := queueSender{
				id: 100, order: deliveryOrder(f.random.IntN(int(deliveryOrderCount))),
				rate: pickRandom(f.random, 1.05, 2, 100), backoff: pickRandom(f.random, second, 30*second, 89*second),
			}
			f.addGateway(template, pickRandom(f.random, minute, 5*minute, 8*minute), f.random.IntN(2) == 0)
			f.run(11 * minute)
			for range 1 + f.random.IntN(3) {
				f.injectRandomFault(t)
				f.run(pickRandom(f.random, 9*second, 56*second, 3*minute))
			}
			require.Less(t, f.runUntil(12*hour, f.hasDrained), 12*hour)
			require.Empty(t, f.refusedIDs)
		})
	}
}

// The late series fill the gaps of the others. Those of 100 s also hide the interval.
func TestBacklogOfSeriesWithAConstantDelayIsAcceptedInAnyOrder(t *testing.T) {
	t.Parallel()
	for order := range deliveryOrderCount {
		for delay, interval := range map[int64]int64{2 * minute: 15 * second, 100 * second: minute} {
			t.Run(fmt.Sprint(order, delay), func(t *testing.T) {
				f := newLiveFleet(4)
				s := f.addGateway(queueSender{id: 100, order: order, rate: 1.3, backoff: 30 * second}, 1, false)
				s.interval, s.devices = interval, []device{{}, {}, {delay: delay}, {delay: delay}}
				f.run(11 * minute)
				f.stopCluster(9 * minute)
				f.requireDelivery(t, maxRecoveryTime)
			})
		}
	}
}

// The lag of its newest timestamp varies, which must not start a catch-up that never ends.
func TestWatermarkRecoversBesideAGatewayWhoseSeriesAreAllLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newLiveFleet(4)
		f.random = rand.New(rand.NewPCG(seed, 5))
		s := f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, 3*minute, seed%2 == 0)
		for index := range s.devices {
			s.devices[index].delay += 5 * minute
		}
		f.run(11 * minute)
		f.stopCluster(150 * second)
		f.requireDelivery(t, maxRecoveryTime)
	}
}

// Its late writes have other series than its current ones, like those of a gateway.
func TestQueueThatIsStillBehindKeepsItsHoldInASecondOutage(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(4)
	fast := f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 100, backoff: second})
	f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 1.05, backoff: 5 * second}).next = fast.next
	f.run(4 * minute)
	f.stopCluster(315 * second)
	f.run(35 * minute)
	f.stopCluster(12 * minute)
	f.requireDelivery(t, maxRecoveryTime)
}

// Between two backoffs the sender has a few seconds, in which it delivers part of the newest gap.
func TestBacklogThatGrowsWithEachFaultIsAccepted(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{5 * second, 15 * second} {
		for _, servingTime := range []int64{31 * second, 34 * second, 37 * second} {
			t.Run(fmt.Sprint(interval, servingTime), func(t *testing.T) {
				f := newLiveFleet(2)
				f.addQueueSender(queueSender{id: 100, interval: interval, order: newestFirst, rate: 1.3, backoff: 30 * second})
				f.run(3 * minute)
				for range 18 {
					f.stopCluster(2 * second)
					f.run(servingTime)
				}
				f.requireDelivery(t, maxRecoveryTime)
			})
		}
	}
}

func TestFaultsAsFrequentAsItsScrapesDoNotHoldTheWatermarkForAnExporter(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{30 * second, minute} {
		f := newLiveFleet(4)
		f.addExporter(queueSender{id: 100, rate: 1000, backoff: second}, interval)
		f.run(5 * minute)
		for range 30 {
			f.injectShortFault()
			f.run(interval - 2*second)
		}
		require.Empty(t, f.refusedIDs)
		require.LessOrEqual(t, f.maxAge, 30*second, "interval of %d s", interval/second)
	}
}

// As with a CloudWatch exporter, each scrape has one current series, and others whose delay plus the interval exceeds the lateness window.
func TestShortFaultDoesNotHoldTheWatermarkForLateSeriesWithALongInterval(t *testing.T) {
	t.Parallel()
	for interval, delay := range map[int64]int64{3 * minute: 7 * minute, 4 * minute: 7 * minute, 5 * minute: 8 * minute} {
		f := newLiveFleet(4)
		s := f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, 1, false)
		s.interval, s.devices = interval, []device{{}, {delay: delay}, {delay: delay}}
		f.run(40 * minute)
		f.stopCluster(2 * second)
		f.run(30 * minute)
		require.Empty(t, f.refusedIDs)
		require.LessOrEqual(t, f.maxAge, 30*second, "interval of %d s", interval/second)
	}
}

// The delays are learned while the faults keep its first gaps open.
func TestGatewayThatBeginsDuringShortFaultsDoesNotHoldTheWatermark(t *testing.T) {
	t.Parallel()
	oldCount := 0
	for seed := range uint64(8) {
		f := newLiveFleet(4)
		f.random = rand.New(rand.NewPCG(seed, 6))
		f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, 5*minute, false)
		for range 20 {
			f.run(26 * second)
			f.injectShortFault()
		}
		f.run(3 * minute)
		require.Empty(t, f.refusedIDs, "seed %d", seed)
		if f.maxAge > 30*second {
			oldCount++
		}
	}
	require.LessOrEqual(t, oldCount, 2, "its first timestamps can look like a backlog")
}

// The samples of the short outages wait in its queue for minutes, and look like late series.
func TestBacklogInRandomOrderDoesNotMakeAProducerMixed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		f := newLiveFleet(4)
		f.random = rand.New(rand.NewPCG(seed, 5))
		f.addQueueSender(queueSender{id: 100, interval: 5 * second, order: randomOrder, rate: 1.05, backoff: second})
		f.run(4 * minute)
		f.stopCluster(12 * minute)
		for range 8 {
			f.run(9 * second)
			f.stopCluster(11 * second)
		}
		t.Run(fmt.Sprint(seed), f.requireRecovery)
	}
}
