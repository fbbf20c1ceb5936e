package summary

import (
	"context"
	"math"
	"sync"
	"time"

	"panedb/internal/work"
)

const (
	// maxFillDelay bounds the predicted wait for missing tiles. Grafana's timeout is 30 s.
	maxFillDelay = 20 * time.Second
	// maxBatchTime bounds the predicted duration of one scan for many reads.
	maxBatchTime = 6 * time.Second
)

// flow is the reads of one query shape and cost tier. Flows share the scans of an owner equally.
type flow struct {
	shape uint64
	tier  costTier
}

// backlog is the estimated cost of the reads that wait for scans on this owner. The
// nodes' queues see only the scans that run, so they cannot refuse these reads in time.
type backlog struct {
	mutex sync.Mutex
	costs map[flow]time.Duration
	// throughput includes the gain of shared scans.
	throughput work.Throughput
	// congestedAt is when the backlog last exceeded maxBatchTime/2.
	updatedAt, congestedAt time.Time
}

// admit adds a read until the caller calls release, or refuses it if the reads ahead of it
// will take too long. The throughput is first assumed to be half of coreCount.
func (b *backlog) admit(ctx context.Context, own flow, cost time.Duration, coreCount int) (_ batchOrder, release func(isServed bool), err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.costs == nil {
		b.costs, b.throughput = map[flow]time.Duration{}, work.Throughput{ServedCost: time.Duration(coreCount) * maxBatchTime, BusyTime: 2 * maxBatchTime}
	}
	b.updateBusyTime()
	delay, timeout := b.predictDelay(b.costs[own]+cost), maxFillDelay
	if deadline, found := ctx.Deadline(); found {
		timeout = min(timeout, max(time.Until(deadline), 0))
	}
	if delay > timeout {
		return batchOrder{}, nil, work.ErrOverloaded.Errorf("the cluster is too busy to finish the query in time: scans that need %s are ahead of it; retry later", delay.Round(time.Millisecond))
	}
	b.costs[own] += cost
	order := batchOrder{tier: own.tier, dueAt: time.Now().Add(delay), addedCost: cost, maxBatchCost: time.Duration(float64(maxBatchTime) * b.throughput.GetCores())}
	return order, func(isServed bool) { b.removeRead(own, cost, isServed) }, nil
}

func (b *backlog) removeRead(own flow, cost time.Duration, isServed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateBusyTime()
	if isServed && b.isBusy() {
		b.throughput.ServedCost += cost
	}
	b.costs[own] -= cost
	if b.costs[own] == 0 {
		delete(b.costs, own)
	}
}

// wasCongested reports that reads have had a long wait recently.
func (b *backlog) wasCongested() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateBusyTime()
	return time.Since(b.congestedAt) < maxFillDelay
}

// The methods below require the mutex.

// predictDelay returns the time until every flow has been served up to cost.
func (b *backlog) predictDelay(cost time.Duration) time.Duration {
	var total time.Duration
	for _, waiting := range b.costs {
		total += min(waiting, cost)
	}
	return b.throughput.PredictDuration(total)
}

// isBusy excludes the short scans of an idle cluster, whose duration is mostly round trips.
func (b *backlog) isBusy() bool { return b.predictDelay(math.MaxInt64) > 100*time.Millisecond }

func (b *backlog) updateBusyTime() {
	now := time.Now()
	if b.isBusy() {
		b.throughput.AddBusyTime(now.Sub(b.updatedAt))
	}
	if b.predictDelay(math.MaxInt64) > maxBatchTime/2 {
		b.congestedAt = now
	}
	b.updatedAt = now
}
