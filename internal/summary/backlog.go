package summary

import (
	"context"
	"math"
	"sync"
	"time"

	"panedb/internal/work"
)

const (
	// fillDelayPerRead, times the mean number of reads that share a scan, bounds the predicted wait for missing
	// tiles. Unrelated queries are thus refused early enough that the admitted ones finish even if the
	// prediction is far too low, while the panels of a cold start may wait until maxFillDelay, Grafana's timeout.
	fillDelayPerRead, maxFillDelay = 10 * time.Second, 30 * time.Second
	// maxBatchTime bounds the predicted duration of one scan for many reads.
	maxBatchTime = 6 * time.Second
	// A read that shares the window function of a waiting one adds 1/windowSharing of its cost.
	windowSharing = 10
	// Until it is measured, the throughput is 1/assumedSlowdown of the cores.
	assumedSlowdown = 3
)

// flow is the reads of one query shape and cost tier. Flows share the scans of an owner equally.
type flow struct {
	shape uint64
	tier  costTier
}

// sharedScan is equal for reads of similar cost that one evaluation of a window function can serve.
type sharedScan struct {
	family family
	tier   costTier
}

// backlog is the estimated cost of the reads that wait for scans on this owner. The
// nodes' queues see only the scans that run, so they cannot refuse these reads in time.
type backlog struct {
	mutex sync.Mutex
	costs map[flow]time.Duration
	// readCount is the sum of readCounts.
	readCounts map[sharedScan]int
	readCount  int
	// throughput includes the gain of scans that several window functions share.
	throughput work.Throughput
	// congestedAt is when the backlog last exceeded maxBatchTime/2.
	updatedAt, congestedAt time.Time
}

// admission is one read in a backlog.
type admission struct {
	flow  flow
	scan  sharedScan
	order batchOrder
}

// getOrder returns the batchOrder of one scan of the read.
func (a *admission) getOrder(request *fillRequest) batchOrder {
	order := a.order
	order.tier, order.addedCost = request.getTier(), min(order.addedCost, request.cost)
	return order
}

// admit adds a read until the caller calls release, or refuses it if the reads ahead of it will take too long.
func (b *backlog) admit(ctx context.Context, request *fillRequest, coreCount int) (*admission, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.costs == nil {
		b.costs, b.readCounts = map[flow]time.Duration{}, map[sharedScan]int{}
		b.throughput = work.Throughput{ServedCost: time.Duration(coreCount) * maxBatchTime / assumedSlowdown, BusyTime: maxBatchTime}
	}
	b.updateBusyTime()
	own, scan, cost := flow{request.origin.Shape, request.getTier()}, sharedScan{request.family, request.getTier()}, request.cost
	if b.readCounts[scan] > 0 {
		cost /= windowSharing
	}
	timeout := min(fillDelayPerRead*time.Duration(b.readCount+1)/time.Duration(len(b.readCounts)+1), maxFillDelay)
	if deadline, found := ctx.Deadline(); found {
		timeout = min(timeout, max(time.Until(deadline), 0))
	}
	delay := b.predictDelay(b.costs[own] + cost)
	if delay > timeout {
		return nil, work.ErrOverloaded.Errorf("the cluster is too busy to finish the query in time: scans that need %s are ahead of it; retry later", delay.Round(time.Millisecond))
	}
	b.costs[own], b.readCounts[scan], b.readCount = b.costs[own]+cost, b.readCounts[scan]+1, b.readCount+1
	order := batchOrder{tier: own.tier, dueAt: time.Now().Add(delay), addedCost: cost, maxBatchCost: time.Duration(float64(maxBatchTime) * b.throughput.GetCores())}
	return &admission{own, scan, order}, nil
}

// release removes a read, unless a is nil.
func (b *backlog) release(a *admission, isServed bool) {
	if a == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateBusyTime()
	if isServed && b.isBusy() {
		b.throughput.ServedCost += a.order.addedCost
	}
	subtractCount(b.costs, a.flow, a.order.addedCost)
	subtractCount(b.readCounts, a.scan, 1)
	b.readCount--
}

// subtractCount deletes a key whose count reaches 0.
func subtractCount[Key comparable, Count ~int | ~int64](counts map[Key]Count, key Key, count Count) {
	counts[key] -= count
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// isShared reports that the waiting reads are at least twice as many as their scans.
func (b *backlog) isShared() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.readCount >= 2*max(len(b.readCounts), 1)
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
