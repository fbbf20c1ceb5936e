package summary

import (
	"context"
	"sync"
	"time"

	"panedb/internal/work"
)

const (
	// maxFillDelay bounds the predicted wait for missing tiles. Grafana's timeout is 30 s.
	maxFillDelay = 25 * time.Second
	// The throughput is a moving average over throughputTime with a backlog.
	throughputTime = 10 * time.Second
)

// backlog is the estimated cost of the reads that wait for scans on this owner. The
// nodes' queues see only the scans that run, so they cannot refuse these reads in time.
type backlog struct {
	mutex sync.Mutex
	// costs is by cost tier.
	costs map[costTier]time.Duration
	// servedCost was served during busyTime. Their ratio includes the gain of shared scans.
	servedCost, busyTime time.Duration
	updatedAt            time.Time
}

// admit adds a read until the caller calls release, or refuses it if the reads of up to
// its cost will take too long. coreCount is the first estimate of the throughput.
func (b *backlog) admit(ctx context.Context, cost time.Duration, coreCount int) (release func(isServed bool), err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.costs == nil {
		b.costs, b.servedCost, b.busyTime = map[costTier]time.Duration{}, time.Duration(coreCount)*throughputTime, throughputTime
	}
	b.updateBusyTime()
	tier, timeout := getCostTier(cost), maxFillDelay
	if deadline, found := ctx.Deadline(); found {
		timeout = min(timeout, max(time.Until(deadline), 0))
	}
	if delay := b.predictDelay(tier); delay > timeout {
		return nil, work.ErrOverloaded.Errorf("the cluster is too busy to finish the query in time: scans that need %s are ahead of it; retry later", delay.Round(time.Millisecond))
	}
	b.costs[tier] += cost
	return func(isServed bool) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.updateBusyTime()
		if isServed && b.isBusy() {
			b.servedCost += cost
		}
		b.costs[tier] -= cost
	}, nil
}

// isLong reports that optional scans should wait.
func (b *backlog) isLong() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.predictDelay(tierCount) > time.Second
}

// The methods below require the mutex.

func (b *backlog) predictDelay(maxTier costTier) time.Duration {
	var total time.Duration
	for tier, cost := range b.costs {
		if tier <= maxTier {
			total += cost
		}
	}
	return time.Duration(min(float64(total)*float64(b.busyTime)/float64(max(b.servedCost, time.Second)), float64(time.Hour)))
}

// isBusy excludes the short scans of an idle cluster, whose duration is mostly round trips.
func (b *backlog) isBusy() bool { return b.predictDelay(tierCount) > 100*time.Millisecond }

func (b *backlog) updateBusyTime() {
	now := time.Now()
	if b.isBusy() {
		b.busyTime += now.Sub(b.updatedAt)
	}
	b.updatedAt = now
	if b.busyTime > 3*throughputTime {
		b.servedCost, b.busyTime = b.servedCost/2, b.busyTime/2
	}
}
