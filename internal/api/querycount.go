package api

import (
	"context"
	"sync/atomic"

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
	count    atomic.Int64
}

// runCounted calls evaluate, or fails at once with work.ErrOverloaded.
func runCounted[Request, Result any](ctx context.Context, c *queryCounter, request Request, evaluate func(context.Context, Request) (*Result, error)) (*Result, error) {
	defer c.count.Add(-1)
	if count := c.count.Add(1); c.maxCount > 0 && count > c.maxCount {
		return nil, work.ErrOverloaded.Errorf("the node has %d queries in progress, which is one per MiB of --memory-limit; retry later, or raise --memory-limit", c.maxCount)
	}
	return evaluate(ctx, request)
}
