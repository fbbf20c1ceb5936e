package summary

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const refreshPeriod = 15 * time.Second

// simulatedOwner has one core, which runs the admitted scans in order.
type simulatedOwner struct {
	t         *testing.T
	readQueue readQueue
	core      *semaphore.Weighted
	running   sync.WaitGroup
	// editRequest may be nil.
	editRequest func(panel int, request *fillRequest)

	mutex sync.Mutex
	// These are indexed by panel, and describe the requests that have ended since they were reset.
	shedCounts map[int]int
	maxDelays  map[int]time.Duration
}

func newSimulatedOwner(t *testing.T) *simulatedOwner {
	o := &simulatedOwner{t: t, core: semaphore.NewWeighted(1)}
	o.resetOutcomes()
	t.Cleanup(o.running.Wait)
	return o
}

func (o *simulatedOwner) resetOutcomes() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.shedCounts, o.maxDelays = map[int]int{}, map[int]time.Duration{}
}

func (o *simulatedOwner) requestScan(panel int, cost time.Duration) {
	start, fingerprint := time.Now(), compiler.Fingerprint(panel)
	request := &fillRequest{descriptor: &descriptor{fingerprint: fingerprint, family: family{fingerprint: fingerprint}}, cost: cost, isRepeated: true}
	request.usage.PaneWidth, request.usage.Steps = topology.PaneWidth, matrix.Steps{Start: start.UnixMilli(), Interval: topology.PaneWidth, Count: 40}
	if o.editRequest != nil {
		o.editRequest(panel, request)
	}
	o.readQueue.adjustShedding()
	admitted, err := o.readQueue.admit(o.t.Context(), request, 1)
	if err == nil && o.core.Acquire(o.t.Context(), 1) == nil {
		if admitted.isRescan && o.readQueue.isShed(admitted.key) {
			err = errShed
		} else {
			time.Sleep(cost)
		}
		o.core.Release(1)
	}
	o.readQueue.release(admitted, err == nil)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.maxDelays[panel] = max(o.maxDelays[panel], time.Since(start))
	if errors.Is(err, errShed) {
		o.shedCounts[panel]++
	}
}

// refreshPanels requests a scan of each cost in each of periodCount periods. The first has the index firstPanel.
func (o *simulatedOwner) refreshPanels(periodCount, firstPanel int, costs []time.Duration) {
	for range periodCount {
		for i, cost := range costs {
			o.running.Go(func() { o.requestScan(firstPanel+i, cost) })
			time.Sleep(refreshPeriod / time.Duration(len(costs)))
		}
	}
	synctest.Wait()
}

// listCosts returns 300 costs, of which every tenth is largeCost.
func listCosts(largeCost time.Duration) (costs []time.Duration) {
	for panel := range 300 {
		if costs = append(costs, 5*time.Millisecond); panel%10 == 0 {
			costs[panel] = largeCost
		}
	}
	return costs
}

func TestLastingOverloadRefusesOnlyTheMostExpensiveRescans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, costs := newSimulatedOwner(t), listCosts(time.Second) // They need two cores.
		o.refreshPanels(12, 0, costs)
		o.resetOutcomes()
		o.refreshPanels(8, 0, costs)
		require.NotEmpty(t, o.shedCounts)
		servedCount := 0
		for panel, cost := range costs {
			require.Less(t, o.maxDelays[panel], 5*time.Second, "panel %d", panel)
			if cost < time.Second {
				require.Zero(t, o.shedCounts[panel], "panel %d", panel)
			} else {
				servedCount += 8 - o.shedCounts[panel]
			}
		}
		require.Greater(t, servedCount, 8*2)

		o.refreshPanels(8, 0, listCosts(20*time.Millisecond))
		o.resetOutcomes()
		o.refreshPanels(1, 0, listCosts(20*time.Millisecond))
		require.Empty(t, o.shedCounts, "the overload has ended")
	})
}

func TestNothingIsShedWithinTheCapacityOrInAColdStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newSimulatedOwner(t)
		o.refreshPanels(8, 0, listCosts(350*time.Millisecond))
		var rescans sync.WaitGroup
		rescans.Go(func() { o.refreshPanels(8, 0, listCosts(20*time.Millisecond)) })
		for period := range 8 {
			for panel := range 25 {
				o.running.Go(func() { o.requestScan(1000+25*period+panel, time.Second) })
				time.Sleep(refreshPeriod / 25)
			}
		}
		rescans.Wait()
		require.Empty(t, o.shedCounts)
	})
}

func TestOverloadByOneTenantRefusesNoRescanOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const otherPanel = 7
		o, costs := newSimulatedOwner(t), slices.Repeat([]time.Duration{100 * time.Millisecond}, 300) // They need two cores.
		costs[otherPanel] = 300 * time.Millisecond
		o.editRequest = func(panel int, request *fillRequest) {
			if panel == otherPanel {
				request.origin.Tenant = tenant.MustParse("other")
			}
		}
		o.refreshPanels(16, 0, costs)
		o.resetOutcomes()
		o.refreshPanels(8, 0, costs)
		require.NotEmpty(t, o.shedCounts)
		require.Zero(t, o.shedCounts[otherPanel])
	})
}

// One dashboard takes a quarter of the core, in bursts that end within sharedLimits.total.
func TestBurstsOfRescansAreNotShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burstPanelCount, burstPeriodCount = 25, 7
		o := newSimulatedOwner(t)
		for range 6 {
			for panel := range burstPanelCount {
				o.running.Go(func() { o.requestScan(1000+panel, time.Second) })
			}
			o.refreshPanels(burstPeriodCount, 0, slices.Repeat([]time.Duration{time.Millisecond}, 15))
		}
		require.Empty(t, o.shedCounts)
	})
}

// Exports read consecutive hours, which share only their boundary steps.
func TestConsecutiveRangesAreNotRescans(t *testing.T) {
	for _, stride := range []time.Duration{time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			o, requestCounts := newSimulatedOwner(t), make([]int64, 4)
			o.editRequest = func(panel int, request *fillRequest) {
				request.usage.Steps.Start, request.usage.Steps.Count = requestCounts[panel]*stride.Milliseconds(), 241
				requestCounts[panel]++
			}
			for panel := range requestCounts {
				o.running.Go(func() {
					for range 40 {
						o.requestScan(panel, time.Second)
					}
				})
			}
			o.running.Wait()
			require.Empty(t, o.shedCounts, "stride %s", stride)
		})
	}
}
