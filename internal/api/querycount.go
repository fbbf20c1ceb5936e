package api

import (
	"context"
	"sync"
	"sync/atomic"

	"panedb/internal/query"
	"panedb/internal/tenant"
	"panedb/internal/work"
)

// memoryPerQuery is the node memory that supports one query in progress. A waiting query holds
// stacks and buffers that no account counts, and a connection that a write may need.
const memoryPerQuery = 1 << 20

// queryCounter bounds the queries that wait or run. One whose answer is being
// sent does not count, so slow readers exclude no query.
type queryCounter struct {
	// maxCount is 0 for no bound.
	maxCount int64
	// waiterCount is the part of count that has a min_watermark.
	count, waiterCount atomic.Int64

	hasTenants func() bool
	mutex      sync.Mutex
	// tenantCounts has the queries of each tenant, or of the first of several, while hasTenants.
	tenantCounts map[tenant.ID]int64
}

// addTenantQueries returns the new count of a tenant.
func (c *queryCounter) addTenantQueries(id tenant.ID, change int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := c.tenantCounts[id] + change
	if c.tenantCounts[id] = count; count == 0 {
		delete(c.tenantCounts, id)
	}
	return count
}

// runCounted calls evaluate, or fails at once with work.ErrOverloaded. Queries with a min_watermark
// can wait until their timeout, so they leave a quarter of the bound to the others.
func runCounted[Request, Result any](ctx context.Context, c *queryCounter, request Request, consistency query.Consistency, evaluate func(context.Context, Request) (*Result, error)) (*Result, error) {
	if consistency.MinWatermark != nil {
		defer c.waiterCount.Add(-1)
		if count, maxCount := c.waiterCount.Add(1), c.maxCount-c.maxCount/4; maxCount > 0 && count > maxCount {
			return nil, work.ErrOverloaded.Errorf("the node has %d queries with min_watermark in progress, which is three per 4 MiB of --memory-limit; retry later, or raise --memory-limit", maxCount)
		}
	}
	defer c.count.Add(-1)
	if count := c.count.Add(1); c.maxCount > 0 && count > c.maxCount {
		return nil, work.ErrOverloaded.Errorf("the node has %d queries in progress, which is one per MiB of --memory-limit; retry later, or raise --memory-limit", c.maxCount)
	}
	if c.maxCount > 0 && c.hasTenants() {
		id := tenant.ListFromContext(ctx)[0]
		defer c.addTenantQueries(id, -1)
		if count := c.addTenantQueries(id, 1); count > c.maxCount-c.count.Load()+1 {
			return nil, work.ErrOverloaded.Errorf("tenant %q has %d queries in progress on the node, and must leave as many to other tenants; retry later, or raise --memory-limit", id, count-1)
		}
	}
	return evaluate(ctx, request)
}
