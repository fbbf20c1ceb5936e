package summary

import (
	"context"
	"math"
	"sync"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/tenant"
	"panedb/internal/work"
)

const (
	// The reads that share the window function of n waiting ones add 1/(windowSharing*n) of their cost.
	windowSharing = 3
	// A readQueue is congested from a predicted congestedDelay until congestionTimeout after that.
	congestedDelay, congestionTimeout = 3 * time.Second, 20 * time.Second
	// Until it is measured, the throughput is 1/assumedSlowdown of the cores.
	assumedSlowdown = 3
	// maxSharedDelay is Grafana's timeout.
	maxSharedDelay = 30 * time.Second
)

// delayLimits bounds three predictions: the wait of a read, its flow's part of that, and the duration of one batch.
type delayLimits struct{ total, flow, batch time.Duration }

var (
	// Reads that repeat or share scans, as in a cold start, end their own overload. They may wait long.
	sharedLimits = delayLimits{total: maxSharedDelay, flow: maxSharedDelay, batch: 6 * time.Second}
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

// readQueue is the estimated cost of the reads that wait for scans on this owner. The
// nodes' queues see only the scans that run, so they cannot refuse these reads in time.
type readQueue struct {
	mutex sync.Mutex
	costs map[flow]time.Duration
	// readCount is the sum of readCounts.
	readCounts map[sharedScan]int
	readCount  int
	// throughput includes the gain of scans that several window functions share.
	throughput work.Throughput
	// congestedAt is when the readQueue last exceeded congestedDelay.
	updatedAt, congestedAt time.Time
	// rescanCost is the part of costs that is from rescans.
	rescanCost time.Duration
	shedder    shedder
}

// admission is one read in a readQueue.
type admission struct {
	flow  flow
	scan  sharedScan
	order batchOrder
	// key and steps are those of the whole read.
	key      Key
	steps    matrix.Steps
	isRescan bool
}

// getOrder returns the batchOrder of one scan of the read.
func (a *admission) getOrder(request *fillRequest) batchOrder {
	order := a.order
	order.tier, order.addedCost = request.getTier(), min(order.addedCost, request.cost)
	order.sharedCost = request.cost - order.addedCost
	return order
}

// admit adds a read until the caller calls release, or refuses it if the reads ahead of it will take too long.
func (q *readQueue) admit(ctx context.Context, request *fillRequest, coreCount int) (*admission, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.costs == nil {
		q.costs, q.readCounts = map[flow]time.Duration{}, map[sharedScan]int{}
		q.throughput = work.Throughput{ServedCost: time.Duration(coreCount) * sharedLimits.batch / assumedSlowdown, BusyTime: sharedLimits.batch}
	}
	q.updateBusyTime()
	age, _ := work.GetAge(ctx)
	// The server's own requests, which have work.MaxAge, do not grow with the panels, and many of those need them.
	isRescan := age < work.MaxAge && q.shedder.recordRequest(request)
	if isRescan && q.shedder.isRefused(request.getKey()) {
		return nil, errShed
	}
	own, scan, cost := flow{request.origin.Tenant, request.origin.Shape, request.getTier()}, sharedScan{request.family, request.getTier()}, request.cost
	limits, sharerCount := unsharedLimits, q.readCounts[scan]
	if sharerCount > 0 || request.isRepeated || q.hasSharedScans() {
		limits, cost = sharedLimits, cost/time.Duration(max(windowSharing*sharerCount, 1))
	}
	if deadline, found := ctx.Deadline(); found {
		limits.total = min(limits.total, max(time.Until(deadline), 0))
	}
	delay := q.predictOwnDelay(own.tenant, q.costs[own]+cost)
	if delay > limits.total || q.throughput.PredictDuration(q.costs[own]) > limits.flow {
		return nil, work.ErrOverloaded.Errorf("the cluster is too busy to finish the query in time: scans that need %s are ahead of it; retry later", delay.Round(time.Millisecond))
	}
	q.costs[own], q.readCounts[scan], q.readCount = q.costs[own]+cost, q.readCounts[scan]+1, q.readCount+1
	if isRescan {
		q.rescanCost += cost
	}
	order := batchOrder{tenant: own.tenant, tier: own.tier, dueAt: time.Now().Add(delay - age), addedCost: cost, maxBatchCost: time.Duration(float64(limits.batch) * q.throughput.GetCores())}
	return &admission{own, scan, order, request.getKey(), request.usage.Steps, isRescan}, nil
}

// release removes a read, unless a is nil.
func (q *readQueue) release(a *admission, isServed bool) {
	if a == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateBusyTime()
	if isServed && q.isBusy() {
		q.throughput.ServedCost += a.order.addedCost
	}
	if a.isRescan {
		q.rescanCost -= a.order.addedCost
	} else if isServed {
		q.shedder.recordScan(a.flow.tenant, a.key, a.steps)
	}
	subtractCount(q.costs, a.flow, a.order.addedCost)
	subtractCount(q.readCounts, a.scan, 1)
	q.readCount--
}

// adjustShedding reports whether isShed may have become true for waiting reads.
func (q *readQueue) adjustShedding() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateBusyTime()
	return q.shedder.adjustShare()
}

// isShed reports whether a rescan with key would be refused.
func (q *readQueue) isShed(key Key) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.shedder.isRefused(key)
}

// subtractCount deletes a key whose count reaches 0.
func subtractCount[Key comparable, Count ~int | ~int64](counts map[Key]Count, key Key, count Count) {
	counts[key] -= count
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// isShared reports that the waiting reads are at least twice as many as their scans.
func (q *readQueue) isShared() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasSharedScans()
}

// wasCongested reports that reads have had a long wait recently.
func (q *readQueue) wasCongested() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateBusyTime()
	return time.Since(q.congestedAt) < congestionTimeout
}

// The methods below require the mutex.

func (q *readQueue) hasSharedScans() bool { return q.readCount >= 2*max(len(q.readCounts), 1) }

// predictDelay returns the time until every flow has been served up to cost.
func (q *readQueue) predictDelay(cost time.Duration) time.Duration {
	var total time.Duration
	for _, waiting := range q.costs {
		total += min(waiting, cost)
	}
	return q.throughput.PredictDuration(total)
}

// predictOwnDelay is predictDelay for a flow of a tenant, of which no other tenant is served more meanwhile.
func (q *readQueue) predictOwnDelay(id tenant.ID, cost time.Duration) time.Duration {
	var total time.Duration
	otherCosts := map[tenant.ID]time.Duration{}
	for waiting, waitingCost := range q.costs {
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
	return q.throughput.PredictDuration(total)
}

// isBusy excludes the short scans of an idle cluster, whose duration is mostly round trips.
func (q *readQueue) isBusy() bool { return q.predictDelay(math.MaxInt64) > 100*time.Millisecond }

func (q *readQueue) updateBusyTime() {
	now := time.Now()
	if q.isBusy() {
		q.throughput.AddBusyTime(now.Sub(q.updatedAt))
	}
	delay := q.predictDelay(math.MaxInt64)
	q.shedder.addTime(now.Sub(q.updatedAt), q.rescanCost > 0 && q.isBusy(), q.rescanCost > 0 && 2*q.throughput.PredictDuration(q.rescanCost) > delay)
	if delay > congestedDelay {
		q.congestedAt = now
	}
	q.updatedAt = now
}
