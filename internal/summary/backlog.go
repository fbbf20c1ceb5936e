package summary

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"

	"panedb/internal/tenant"
	"panedb/internal/work"
)

const (
	// The reads that share the window function of n waiting ones add 1/(windowSharing*n) of their cost.
	windowSharing = 3
	// A backlog is congested from a predicted congestedDelay until congestionTimeout after that.
	congestedDelay, congestionTimeout = 3 * time.Second, 20 * time.Second
	// Until it is measured, the throughput is 1/assumedSlowdown of the cores.
	assumedSlowdown = 3
)

// delayLimits bounds three predictions: the wait of a read, its flow's part of that, and the duration of one batch.
type delayLimits struct{ total, flow, batch time.Duration }

var (
	// Reads that repeat or share scans, as in a cold start, end their own overload. They may wait until Grafana's timeout.
	sharedLimits = delayLimits{total: 30 * time.Second, flow: 30 * time.Second, batch: 6 * time.Second}
	// Others must finish even though further flows and owners take most of the throughput meanwhile.
	unsharedLimits = delayLimits{total: 10 * time.Second, flow: 2 * time.Second, batch: time.Second}
)

// flow is the reads of one query shape and cost tier. Tenants share the scans of an owner equally, and then their flows.
type flow struct {
	tenant tenant.ID
	shape  uint64
	tier   costTier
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
	// congestedAt is when the backlog last exceeded congestedDelay.
	updatedAt, congestedAt time.Time
	waits                  waitTracker
}

// admission is one read in a backlog.
type admission struct {
	flow  flow
	scan  sharedScan
	order batchOrder
	wait  *list.Element
}

// getOrder returns the batchOrder of one scan of the read.
func (a *admission) getOrder(request *fillRequest) batchOrder {
	order := a.order
	order.tier, order.addedCost = request.getTier(), min(order.addedCost, request.cost)
	order.sharedCost = request.cost - order.addedCost
	return order
}

// admit adds a read until the caller calls release, or refuses it if the reads ahead of it will take too long.
func (b *backlog) admit(ctx context.Context, request *fillRequest, coreCount int) (*admission, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.costs == nil {
		b.costs, b.readCounts = map[flow]time.Duration{}, map[sharedScan]int{}
		b.throughput = work.Throughput{ServedCost: time.Duration(coreCount) * sharedLimits.batch / assumedSlowdown, BusyTime: sharedLimits.batch}
	}
	b.updateBusyTime()
	age, _ := work.GetAge(ctx)
	if err := b.waits.checkWait(waitClass{request.origin.Tenant, request.getTier()}, age); err != nil {
		return nil, err
	}
	own, scan, cost := flow{request.origin.Tenant, request.origin.Shape, request.getTier()}, sharedScan{request.family, request.getTier()}, request.cost
	limits, sharerCount := unsharedLimits, b.readCounts[scan]
	if sharerCount > 0 || request.isRepeated || b.hasSharedScans() {
		limits, cost = sharedLimits, cost/time.Duration(max(windowSharing*sharerCount, 1))
	}
	if deadline, found := ctx.Deadline(); found {
		limits.total = min(limits.total, max(time.Until(deadline), 0))
	}
	delay := b.predictOwnDelay(own.tenant, b.costs[own]+cost)
	if delay > limits.total || b.throughput.PredictDuration(b.costs[own]) > limits.flow {
		return nil, work.ErrOverloaded.Errorf("the cluster is too busy to finish the query in time: scans that need %s are ahead of it; retry later", delay.Round(time.Millisecond))
	}
	b.costs[own], b.readCounts[scan], b.readCount = b.costs[own]+cost, b.readCounts[scan]+1, b.readCount+1
	order := batchOrder{tenant: own.tenant, tier: own.tier, dueAt: time.Now().Add(delay - age), addedCost: cost, maxBatchCost: time.Duration(float64(limits.batch) * b.throughput.GetCores())}
	return &admission{own, scan, order, b.waits.addRead(waitClass{own.tenant, own.tier})}, nil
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
	b.waits.removeRead(waitClass{a.flow.tenant, a.flow.tier}, a.wait)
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
	return b.hasSharedScans()
}

// isOverloadLasting reports that the reads of new queries are being refused for their long waits.
func (b *backlog) isOverloadLasting() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waits.isOverloadLasting()
}

// wasCongested reports that reads have had a long wait recently.
func (b *backlog) wasCongested() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateBusyTime()
	return time.Since(b.congestedAt) < congestionTimeout
}

// The methods below require the mutex.

func (b *backlog) hasSharedScans() bool { return b.readCount >= 2*max(len(b.readCounts), 1) }

// predictDelay returns the time until every flow has been served up to cost.
func (b *backlog) predictDelay(cost time.Duration) time.Duration {
	var total time.Duration
	for _, waiting := range b.costs {
		total += min(waiting, cost)
	}
	return b.throughput.PredictDuration(total)
}

// predictOwnDelay is predictDelay for a flow of a tenant, of which no other tenant is served more meanwhile.
func (b *backlog) predictOwnDelay(id tenant.ID, cost time.Duration) time.Duration {
	var total time.Duration
	otherCosts := map[tenant.ID]time.Duration{}
	for waiting, waitingCost := range b.costs {
		if waiting.tenant == id {
			total += min(waitingCost, cost)
		} else {
			otherCosts[waiting.tenant] += waitingCost
		}
	}
	servedCost := max(total, cost)
	for _, otherCost := range otherCosts {
		total += min(otherCost, servedCost)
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
	if b.predictDelay(math.MaxInt64) > congestedDelay {
		b.congestedAt = now
	}
	b.updatedAt = now
}
