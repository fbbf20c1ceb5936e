package recording

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// historyQuery reads a metric that is never written, so only imports and deletions change its generation.
const historyQuery = "count(panedb_rule_history)"

// historyState describes the imports, deletions and retention that an epoch shows. It is immutable.
type historyState struct {
	epochNumber uint64
	// Stored points from minTime on are equal at all epochs with one generation.
	generation uint64
	minTime    int64
	// Stored points through changedThrough may differ from their rules' expressions.
	changedThrough int64
}

// historyCache holds the state of the newest epoch that was asked for.
type historyCache struct {
	newest atomic.Pointer[historyState]
	reads  *semaphore.Weighted
}

// getHistory reads the state about once per epoch.
func (s *Service) getHistory(ctx context.Context, published topology.Published) (*historyState, error) {
	isValid := func(state *historyState) bool {
		return state.epochNumber >= published.Number && state.generation <= published.Number+1
	}
	if state := s.history.newest.Load(); isValid(state) {
		return state, nil
	}
	if err := s.history.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.history.reads.Release(1)
	previous := s.history.newest.Load()
	if isValid(previous) {
		return previous, nil
	}
	state, err := s.readHistory(ctx, published)
	if err != nil {
		return nil, err
	}
	if previous.generation == state.generation {
		state.changedThrough = previous.changedThrough
	}
	if previous.epochNumber < state.epochNumber {
		s.history.newest.Store(state)
	}
	return state, nil
}

// readHistory presumes that the last import or deletion, if there is any, has just happened.
func (s *Service) readHistory(ctx context.Context, published topology.Published) (*historyState, error) {
	plan, err := compiler.Compile(historyQuery, compiler.Options{Tenant: s.Config.Tenant, PartitionLabel: s.Config.Cluster.Map().PartitionLabel})
	if err != nil {
		return nil, err
	}
	read := summary.Read{Summary: plan.Root.Summary, Output: plan.Root.Output, Steps: matrix.Steps{Start: published.Watermark, Interval: topology.PaneWidth, Count: 1}}
	result := s.Config.Summaries.Read(ctx, published.Epoch, []summary.Read{read}, summary.ReadOptions{})[0]
	// An unknown generation is replaced by that of a rewrite at this epoch, which no epoch with other points can have.
	state := &historyState{epochNumber: published.Number, generation: cmp.Or(result.GetGeneration(published.Epoch), published.Number+1), minTime: result.MinTime}
	if state.generation != 1 {
		state.changedThrough = published.GetSettledTime()
	}
	return state, result.Err
}
