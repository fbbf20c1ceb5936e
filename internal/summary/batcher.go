package summary

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"time"

	"panedb/internal/fanout"
	"panedb/internal/syncutil"
	"panedb/internal/tenant"
)

// costTier groups costs within a factor of 16, so that no work waits for far slower work.
type costTier int

const (
	// Work from heavyTier on costs over 64 ms, far more than its fan-out.
	heavyTier costTier = 2
	tierCount costTier = 5
)

// extraTenantScanCount tenants can each start one scan of a tier beyond its limit, so that they do not wait for another's.
const extraTenantScanCount = 4

func getCostTier(cost time.Duration) costTier {
	return min(costTier(bits.Len64(uint64(cost/(4*time.Millisecond)))+3)/4, tierCount-1)
}

// batchOrder places a request in a batcher.
type batchOrder struct {
	// tenant is that of work.Origin. A batch has one.
	tenant tenant.ID
	tier   costTier
	// Requests run by ascending dueAt, and then in the order of their arrival.
	dueAt time.Time
	// addedCost is what the request adds to a batch. One that it starts takes up to maxBatchCost.
	addedCost, maxBatchCost time.Duration
	// sharedCost is the rest of its cost, which other requests are expected to share.
	sharedCost time.Duration
	// If maxWait is set, a request that no batch has taken by then runs alone.
	maxWait time.Duration
}

// batchable is a request of a batcher.
type batchable[Request any] interface {
	// canJoin reports whether the request gains from running in the batch of first, whose requests have that cost so far if they share nothing.
	canJoin(first Request, batchCost time.Duration) bool
}

// batcher starts a few batches of each tier at a time: each has the first waiting request of the tier,
// and all that can join it. A request to an idle tier runs at once, and batches grow with the load.
type batcher[Request batchable[Request]] struct {
	tasks *syncutil.TaskGroup
	// run may call allowNext once it leaves cores idle. The next batch of the tier then overlaps its end.
	run func(ctx context.Context, requests []Request, allowNext func())
	// getConcurrency, unless it is nil, returns how many batches of a tier may scan at once. The default is 1.
	getConcurrency func() int

	mutex   sync.Mutex
	waiting []*batchMember[Request]
	// scanning has the first member of each running batch that has not called allowNext.
	scanning     [tierCount][]*batchMember[Request]
	runnerCounts [tierCount]int
}

type batchMember[Request any] struct {
	batchOrder
	request Request
	done    chan struct{}
}

// submit returns once run has handled request. If ctx ends first, a batch that has started goes on.
func (b *batcher[Request]) submit(ctx context.Context, request Request, order batchOrder) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	member, tier := &batchMember[Request]{order, request, make(chan struct{})}, order.tier
	b.mutex.Lock()
	b.waiting = slices.Insert(b.waiting, sort.Search(len(b.waiting), func(i int) bool { return b.waiting[i].dueAt.After(order.dueAt) }), member)
	b.startRunner(tier)
	b.mutex.Unlock()
	var timeout <-chan time.Time
	if order.maxWait > 0 {
		timeout = time.After(order.maxWait)
	}
	for {
		select {
		case <-member.done:
			return nil
		case <-b.tasks.GetContext().Done():
			return fanout.ErrClosed
		case <-ctx.Done():
			b.removeMember(member)
			return ctx.Err()
		case <-timeout:
			if b.removeMember(member) {
				b.run(ctx, []Request{request}, func() {})
				return nil
			}
		}
	}
}

// removeMember reports whether member was still waiting.
func (b *batcher[Request]) removeMember(member *batchMember[Request]) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := len(b.waiting)
	b.waiting = slices.DeleteFunc(b.waiting, func(other *batchMember[Request]) bool { return other == member })
	return len(b.waiting) < count
}

// releaseWaiting ends the wait of the requests for which serve reports true.
func (b *batcher[Request]) releaseWaiting(serve func(Request) bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waiting = slices.DeleteFunc(b.waiting, func(member *batchMember[Request]) bool {
		isServed := serve(member.request)
		if isServed {
			close(member.done)
		}
		return isServed
	})
}

func (b *batcher[Request]) runBatches(ctx context.Context, tier costTier) {
	for members := b.takeBatch(tier); len(members) > 0; members = b.takeBatch(tier) {
		requests := make([]Request, len(members))
		for i, member := range members {
			requests[i] = member.request
		}
		allowNext := sync.OnceFunc(func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.scanning[tier] = slices.DeleteFunc(b.scanning[tier], func(first *batchMember[Request]) bool { return first == members[0] })
			b.startRunner(tier)
		})
		b.run(ctx, requests, allowNext)
		for _, member := range members {
			close(member.done)
		}
		allowNext()
	}
}

// startRunner calls runBatches on a new goroutine, if the tier can start a batch. It requires the mutex.
func (b *batcher[Request]) startRunner(tier costTier) {
	index, limit := b.findFirst(tier), b.getScanLimit()
	if index >= 0 && b.waitsForOtherTenants(b.waiting[index]) {
		limit += extraTenantScanCount
	}
	if index >= 0 && b.runnerCounts[tier] <= limit {
		b.runnerCounts[tier]++
		b.tasks.Start(func(ctx context.Context) { b.runBatches(ctx, tier) })
	}
}

func (b *batcher[Request]) getScanLimit() int {
	if b.getConcurrency == nil {
		return 1
	}
	return b.getConcurrency()
}

// findFirst returns the index of the request that can start a batch of the tier now, or -1. The requests
// that could have joined a scan wait for its end, so that they share the next. It requires the mutex.
func (b *batcher[Request]) findFirst(tier costTier) int {
	excessCount := len(b.scanning[tier]) - b.getScanLimit()
	if excessCount >= extraTenantScanCount {
		return -1
	}
	return slices.IndexFunc(b.waiting, func(member *batchMember[Request]) bool {
		sharesScan := func(first *batchMember[Request]) bool { return member.request.canJoin(first.request, math.MaxInt64) }
		return member.tier == tier && (excessCount < 0 || b.waitsForOtherTenants(member)) && !slices.ContainsFunc(b.scanning[tier], sharesScan)
	})
}

// waitsForOtherTenants reports that the tier of member has scans, and none of its tenant. It requires the mutex.
func (b *batcher[Request]) waitsForOtherTenants(member *batchMember[Request]) bool {
	scanning := b.scanning[member.tier]
	return len(scanning) > 0 && !slices.ContainsFunc(scanning, func(first *batchMember[Request]) bool { return first.tenant == member.tenant })
}

// takeBatch returns nothing, which ends the runner, if the tier can start no batch.
func (b *batcher[Request]) takeBatch(tier costTier) (members []*batchMember[Request]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := b.findFirst(tier)
	if index < 0 {
		b.runnerCounts[tier]--
		return nil
	}
	first, all := b.waiting[index], b.waiting
	b.scanning[tier] = append(b.scanning[tier], first)
	members, b.waiting = append(members, first), nil
	batchCost, sharedCost := first.addedCost, first.sharedCost
	for _, member := range slices.Delete(all, index, index+1) {
		if batchCost <= first.maxBatchCost && member.tenant == first.tenant && member.request.canJoin(first.request, batchCost+sharedCost) {
			members, batchCost, sharedCost = append(members, member), batchCost+member.addedCost, sharedCost+member.sharedCost
		} else {
			b.waiting = append(b.waiting, member)
		}
	}
	b.startRunner(tier)
	return members
}
