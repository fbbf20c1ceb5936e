package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"panedb/test/faults/history"
)

const (
	burstInterval     = time.Second
	burstRequestCount = 12
	// burstSlotCount is how many of the newest slots a burst draws from.
	burstSlotCount = 8
	// expiredLateness is how far behind the watermark a burst's too late scrapes are, in milliseconds. At a fixed
	// distance from the clock, they would be accepted after an outage, as a backlog that the watermark must wait for.
	expiredLateness = 660_000
)

// runBursts sends groups of concurrent writes to one node, for the hosts of one service, until load ends. The
// node combines those of a partition into one command. Each write mixes new, resent, conflicting and too late
// scrapes, so the replies must differ. Each is retried until requests ends.
func (w *Workload) runBursts(load, requests context.Context) {
	random := rand.New(rand.NewPCG(w.config.Seed, 1<<35))
	for Sleep(load, burstInterval) {
		var writers sync.WaitGroup
		nodeURL, service := w.pickURL(random), random.IntN(history.ServiceCount)
		for range burstRequestCount {
			write, writerRandom := w.drawBurstWrite(service, random), rand.New(rand.NewPCG(random.Uint64(), 0))
			write.URL = nodeURL
			writers.Go(func() { w.sendWrite(requests, write, writerRandom) })
		}
		writers.Wait()
	}
}

func (w *Workload) drawBurstWrite(service int, random *rand.Rand) (write history.Write) {
	if random.IntN(3) == 0 {
		write.Variant = history.Conflicting
	}
	for range 1 + random.IntN(4) {
		newest := time.Now().UnixMilli()
		if random.IntN(8) == 0 {
			newest = w.watermark.Load() - expiredLateness
		}
		slot := max(int((newest-w.layout.Origin)/history.SlotWidth)-random.IntN(burstSlotCount), 0)
		scrape := history.Scrape{Host: service*history.HostsPerService + random.IntN(history.HostsPerService), Slot: slot}
		if !slices.Contains(write.Scrapes, scrape) {
			write.Scrapes = append(write.Scrapes, scrape)
		}
	}
	return write
}
