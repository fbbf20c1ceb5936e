package query

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/matrix"
	"panedb/internal/panics"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// maxBatchConcurrency bounds the queries of a batch whose final operators run at once.
const maxBatchConcurrency = 4

// BatchQuery is one range query of a batch. Its steps end at or before the watermark.
type BatchQuery struct {
	Query string
	Steps matrix.Steps
	// IsOneOff marks a query that does not repeat at every pane, so nothing is kept for it.
	IsOneOff bool
	// IsRevision marks steps that the caller has evaluated at an earlier epoch.
	IsRevision bool
	// Keys restricts the rows of a revision. The query may then succeed where other rows would fail it.
	Keys *compiler.KeySet
	// These are as in Request.
	ignoresViews, readsAllSteps bool
}

// BatchResult is the outcome of one BatchQuery. The caller must not modify Matrix.
type BatchResult struct {
	Matrix *matrix.Matrix
	Err    error
}

// batchMember is one query of a batch, compiled at its current level.
type batchMember struct {
	*evaluation
	plan   *compiler.Plan
	steps  matrix.Steps
	keys   *compiler.KeySet
	result *BatchResult
}

// RangeBatch evaluates queries that repeat at every pane, such as rules, at one
// epoch. Each query succeeds or fails alone.
func (e *Engine) RangeBatch(ctx context.Context, published topology.Published, queries []BatchQuery) []BatchResult {
	return e.executeBatchSegments(ctx, published, queries)
}

// executeBatch evaluates queries with one read of all their summaries.
func (e *Engine) executeBatch(ctx context.Context, published topology.Published, queries []BatchQuery) []BatchResult {
	var batchErr error
	ctx, finish := e.beginRequest(ctx, Consistency{}, "batch")
	defer finish(&batchErr)
	results, pending := make([]BatchResult, len(queries)), listIndexes(len(queries))
	queries = slices.Clone(queries)
	for len(pending) > 0 {
		members := make([]*batchMember, len(pending))
		for i, index := range pending {
			members[i] = e.compileBatchMember(ctx, published, queries[index], &results[index])
		}
		e.readBatchSummaries(ctx, published, members)
		shareSubtrees(members)
		evaluateBatchMembers(members)
		var repeated []int
		for i, member := range members {
			if member.plan != nil && member.result.Err != nil && e.revisePlan(member.request.Query, member.plan, member.result.Err) {
				repeated = append(repeated, pending[i])
			} else if errors.Is(member.result.Err, graph.ErrNeedsAllSteps) {
				queries[pending[i]].readsAllSteps = true
				repeated = append(repeated, pending[i])
			}
		}
		pending = repeated
	}
	return results
}

func (e *Engine) compileBatchMember(ctx context.Context, published topology.Published, query BatchQuery, result *BatchResult) *batchMember {
	request := Request{Query: query.Query, Start: query.Steps.Start, End: query.Steps.End(), Step: query.Steps.Interval}
	request.At, request.ignoresViews = &published, query.ignoresViews
	request.isBatched, request.readsAllSteps, request.isOneOff = true, query.readsAllSteps, query.IsOneOff
	request.isRevision = query.IsRevision
	plan, err := e.choosePlan(request, e.getLevel(query.Query), published, query.Steps)
	if err == nil {
		err = e.checkDeltas(ctx, plan.Plan, request.getLookbackDelta(), published, query.Steps)
	}
	if err == nil && query.Keys != nil && plan.Keys.Contains(query.Keys.Name) && !plan.ReadsRawSamples() {
		request.keys = query.Keys
	}
	member := &batchMember{keys: query.Keys, evaluation: e.newEvaluation(ctx, request, published), plan: plan.Plan, steps: query.Steps, result: result}
	result.Err = err
	switch {
	case result.Err != nil:
	case member.plan.Type != parser.ValueTypeVector && member.plan.Type != parser.ValueTypeScalar:
		result.Err = ErrInvalidRequest.Errorf("invalid expression type %q, must be Scalar or instant Vector", parser.DocumentedType(member.plan.Type))
	default:
		result.Err = member.listReads(member.plan.Root, query.Steps)
	}
	return member
}

// readBatchSummaries sets the results of every member's reads. Members share equal ones.
func (e *Engine) readBatchSummaries(ctx context.Context, published topology.Published, members []*batchMember) {
	var all readSet
	for _, member := range members {
		for _, read := range member.reads {
			all.addRead(read)
		}
	}
	if len(all.reads) == 0 || published.Watermark == 0 {
		return
	}
	isRecurring := slices.ContainsFunc(members, func(member *batchMember) bool { return !member.request.isOneOff })
	results := e.config.Summaries.Read(ctx, published.Epoch, all.reads, summary.ReadOptions{MaxBytes: e.config.Limits.MaxMemoryBytes, Recurring: isRecurring, IsBatch: true})
	for _, member := range members {
		for _, read := range member.reads {
			member.results = append(member.results, results[all.addRead(read)])
		}
	}
}

func evaluateBatchMembers(members []*batchMember) {
	syncutil.RunParallel(len(members), maxBatchConcurrency, func(i int) {
		defer members[i].releaseMemory()
		if members[i].result.Err == nil {
			members[i].result.Err = panics.Catch(members[i].evaluateResults)
		}
	})
}

// evaluateResults sets the result's Matrix from the results of the member's reads.
func (m *batchMember) evaluateResults() error {
	err := m.checkReads(m.listReadOutcomes())
	switch {
	case err != nil:
	case m.published.Watermark == 0 && m.plan.ReadsSamples:
		m.result.Matrix = matrix.New(m.steps, nil)
	default:
		m.result.Matrix, err = m.evaluate(m.plan.Root, m.steps)
	}
	if err == nil && m.keys != nil {
		m.result.Matrix = m.keys.SelectRows(m.result.Matrix)
	}
	return err
}
