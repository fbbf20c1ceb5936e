package recording

import (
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

// lastRewriteKey is the key of the lastRewrite document, which needs topology.ClusterVersion6.
const lastRewriteKey = "last-rewrite"

// lastRewrite is the first historyState that any node has read of the newest generation. Without it, a node that
// starts would presume a recent change, and gather the raw points of every recorded name for about 10 minutes.
type lastRewrite struct {
	Generation     uint64 `json:"generation"`
	ChangedThrough int64  `json:"changedThrough"`
}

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
	shared document[lastRewrite]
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
	switch shared := s.history.shared.getValue(); state.generation {
	case 0: // The generation is unknown.
	case shared.Generation:
		state.changedThrough = shared.ChangedThrough
	case previous.generation:
		state.changedThrough = previous.changedThrough
	}
	if previous.epochNumber < state.epochNumber {
		s.history.newest.Store(state)
	}
	return state, nil
}

// shareHistory reads the state, and writes the lastRewrite of a new generation. After an error, the next call does.
func (s *Service) shareHistory(ctx context.Context, published topology.Published) {
	state, err := s.getHistory(ctx, published)
	if err != nil || state.generation <= max(s.history.shared.getValue().Generation, 1) || s.Config.Cluster.Map().ClusterVersion < topology.ClusterVersion6 {
		return
	}
	_ = s.history.shared.updateValue(ctx, func(shared *lastRewrite) error {
		if shared.Generation < state.generation {
			*shared = lastRewrite{state.generation, state.changedThrough}
		}
		return nil
	})
}

// readHistory presumes that the last import or deletion, if there is any, has just happened.
func (s *Service) readHistory(ctx context.Context, published topology.Published) (*historyState, error) {
	plan, err := compiler.Compile(historyQuery, compiler.Options{Tenant: s.Config.Tenant, PartitionLabel: s.Config.Cluster.Map().PartitionLabel})
	if err != nil {
		return nil, err
	}
	read := summary.Read{Summary: plan.Root.Summary, Output: plan.Root.Output, Steps: matrix.Steps{Start: published.Watermark, Interval: topology.PaneWidth, Count: 1}}
	result := s.Config.Summaries.Read(ctx, published.Epoch, []summary.Read{read}, summary.ReadOptions{})[0]
	state := &historyState{epochNumber: published.Number, generation: result.GetGeneration(published.Epoch), minTime: result.MinTime}
	if state.generation != 1 {
		state.changedThrough = published.GetSettledTime()
	}
	return state, result.Err
}
