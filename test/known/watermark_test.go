package known

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// After an outage of 15 minutes, one of ten producers sends at 0.8 times the clock's rate.
func TestRareFaultsRenewTheHoldOfASlowMinority(t *testing.T) {
	t.Parallel()
	const second, minute, startClock = int64(1000), int64(60_000), int64(1_800_000_000_000)
	const outageStart, outageEnd, end = 2 * minute, 17 * minute, 77 * minute
	isCurrentAfterAnHour := func(hasFaults bool) bool {
		config := watermark.Config{PaneWidth: topology.PaneWidth, Lateness: topology.MaxLateness}
		machine := watermark.NewMachine(config, watermark.State{}, 0)
		var tracker watermark.Tracker
		var nextScrapes [10]int64
		for now := int64(0); now <= end; now += second {
			if now == outageStart {
				now, machine = outageEnd, watermark.NewMachine(config, machine.State(), outageEnd)
			}
			request := machine.NewRequest(now, startClock+now)
			request.Watermark = machine.Observe(watermark.Observation{
				Now: now, Clock: request.Clock, Progress: tracker.Progress(request, now), Serving: true, HasLostMember: hasFaults && now%(8*minute) == 0,
			}).Watermark
			tracker.ApplyBarrier(uint64(now), request)
			for index := range nextScrapes {
				sentThrough := now
				if index == 0 && now >= outageEnd {
					sentThrough = outageStart + (now-outageEnd)*4/5
				}
				for ; nextScrapes[index] <= sentThrough; nextScrapes[index] += 5 * second {
					timestamp := startClock + nextScrapes[index]
					tracker.Observe(now, []watermark.Write{{Producer: uint64(index), Timestamp: timestamp, Samples: 1, IsRefused: timestamp < request.Watermark-config.Lateness}})
				}
			}
		}
		return startClock+end-machine.State().Watermark <= 30*second
	}
	require.True(t, isCurrentAfterAnHour(false))
	expectBug(t, true, false, isCurrentAfterAnHour(true))
}
