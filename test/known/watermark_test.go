package known

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/test/harness"
)

const (
	second         = int64(1000)
	minute         = 60 * second
	startClock     = int64(1_800_000_000_000)
	scrapeInterval = 5 * second
)

var machineConfig = watermark.Config{PaneWidth: topology.PaneWidth, Lateness: topology.MaxLateness}

// simulatedPartition runs a Tracker and a Machine with one round and one barrier each second.
type simulatedPartition struct {
	tracker      watermark.Tracker
	machine      *watermark.Machine
	now          int64 // since startClock
	clockError   int64
	lostMemberAt int64
	refusals     watermark.Refusals
	// arrivals holds the writes by the time at which their senders have them.
	arrivals     map[int64][]watermark.Write
	deliveredTo  int64
	refusedCount int
}

func newSimulatedPartition() *simulatedPartition {
	return &simulatedPartition{machine: watermark.NewMachine(machineConfig, watermark.State{}, 0), arrivals: map[int64][]watermark.Write{}}
}

func (p *simulatedPartition) addScrape(producer uint64, scrapedAt, sentAt int64) {
	p.arrivals[sentAt] = append(p.arrivals[sentAt], watermark.Write{Producer: producer, Timestamp: startClock + scrapedAt, Samples: 1})
}

func (p *simulatedPartition) addScrapes(producer uint64, start, end int64) {
	for scrapedAt := start; scrapedAt < end; scrapedAt += scrapeInterval {
		p.addScrape(producer, scrapedAt, scrapedAt)
	}
}

func (p *simulatedPartition) runUntil(end int64) {
	for ; p.now < end; p.now += second {
		request := p.machine.NewRequest(p.now, startClock+p.now+p.clockError)
		observation := watermark.Observation{Now: p.now, Clock: request.Clock, Progress: p.tracker.Progress(request, p.now), Serving: true}
		observation.HasLostMember, observation.Refusals = p.now == p.lostMemberAt, p.refusals
		request.Watermark = p.machine.Observe(observation).Watermark
		p.tracker.ApplyBarrier(uint64(p.now), request)
		for ; p.deliveredTo <= p.now; p.deliveredTo += second {
			for _, write := range p.arrivals[p.deliveredTo] {
				if write.IsRefused = write.Timestamp < request.Watermark-topology.MaxLateness; write.IsRefused {
					p.refusedCount++
				}
				p.tracker.Observe(p.now, []watermark.Write{write})
			}
		}
	}
}

func (p *simulatedPartition) simulateOutage(start, end int64) {
	p.runUntil(start)
	p.now, p.machine = end, watermark.NewMachine(machineConfig, p.machine.State(), end)
}

func (p *simulatedPartition) isCurrentAt(now int64) bool {
	p.runUntil(now)
	return startClock+now-p.machine.State().Watermark <= 30*second
}

// The rest of KB14: a backlog at 0.4 times the clock's rate.
func TestSlowBacklogInRandomOrderIsRefused(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, minute)
	for position, index := range rand.New(rand.NewPCG(1, 1)).Perm(int(12 * minute / scrapeInterval)) {
		p.addScrape(1, minute+int64(index)*scrapeInterval, 13*minute+int64(position)*12*second)
	}
	p.addScrapes(1, 13*minute, 60*minute)
	p.simulateOutage(minute, 13*minute)
	p.runUntil(60 * minute)
	expectBug(t, false, true, p.refusedCount > 0)
}

// The rest of KB14: the only URL of the second sender is a node that is down for 12 minutes.
func TestBacklogOfASenderToADeadNodeIsRefused(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 15*minute)
	p.addScrapes(2, 0, minute)
	p.addScrape(2, minute, 13*minute)
	p.lostMemberAt = minute
	p.runUntil(15 * minute)
	expectBug(t, 0, 1, p.refusedCount)
}

// Producer 2 starts during the outage. Its current scrapes arrive at once, and its backlog newest first at the clock's rate.
func TestBacklogOfASeriesThatBeganDuringAnOutageIsRefused(t *testing.T) {
	countRefusals := func(hasEarlierScrapes bool) int {
		p := newSimulatedPartition()
		p.addScrapes(1, 0, minute)
		if hasEarlierScrapes {
			p.addScrapes(2, 0, minute)
		}
		for age := scrapeInterval; age <= 12*minute; age += scrapeInterval {
			p.addScrape(1, 13*minute-age, 13*minute)
			p.addScrape(2, 13*minute-age, 13*minute+age)
		}
		p.addScrapes(1, 13*minute, 30*minute)
		p.addScrapes(2, 13*minute, 30*minute)
		p.simulateOutage(minute, 13*minute)
		p.runUntil(30 * minute)
		return p.refusedCount
	}
	require.Zero(t, countRefusals(true))
	expectBug(t, false, true, countRefusals(false) > 0)
}

// The rest of KB18.
func TestShortOutageHoldsTheWatermarkForAReturnedProducer(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, 20*minute)
	p.addScrapes(2, 0, minute)
	p.addScrapes(2, 10*minute+30*second, 20*minute)
	p.simulateOutage(11*minute, 12*minute)
	expectBug(t, true, false, p.isCurrentAt(13*minute))
}

// The rest of KB19: 30% of the scrapes are up to 12 minutes late, and senders need only 100 s to return.
func TestLateScrapesProlongARecovery(t *testing.T) {
	p, random := newSimulatedPartition(), rand.New(rand.NewPCG(1, 1))
	for producer := range uint64(60) {
		for scrapedAt := int64(0); scrapedAt < 30*minute; scrapedAt += scrapeInterval {
			sentAt := scrapedAt
			if random.IntN(100) < 30 {
				sentAt += random.Int64N(720) * second
			}
			p.addScrape(producer, scrapedAt, sentAt)
		}
	}
	p.simulateOutage(2*minute, 22*minute)
	expectBug(t, true, false, p.isCurrentAt(22*minute+110*second))
}

// The rest of KB24: the clock is an hour fast at a restart, and is corrected before the sender returns.
func TestFastClockAtARestartMovesTheWatermarkIntoTheFuture(t *testing.T) {
	p := newSimulatedPartition()
	p.addScrapes(1, 0, minute)
	p.addScrapes(1, 6*minute, 7*minute)
	p.simulateOutage(minute, 2*minute)
	p.clockError = 60 * minute
	p.runUntil(5 * minute)
	p.clockError = 0
	p.runUntil(7 * minute)
	expectBug(t, 0, 12, p.refusedCount)
}

// The rest of KB15 and known-core/09.
func TestLateSenderOfHistoryIsRefused(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Hour).UnixMilli()
	formatHistory := func(instance string) string {
		return fmt.Sprintf("history{instance=%q} 1 %d\nhistory{instance=%[1]q} 1 %[3]d\n", instance, end-60*minute, end)
	}
	harness.Import(t, nodeURL, formatHistory("first"))
	harness.Query(t, nodeURL, "history", end)
	expectBug(t, http.StatusNoContent, http.StatusBadRequest, harness.TryImport(t, nodeURL, formatHistory("second")).Status)
}
