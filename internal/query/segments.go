package query

import (
	"context"
	"slices"
	"time"

	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// Segment is a query that has the same result as another at some of that one's steps.
type Segment struct {
	Text  string
	Steps matrix.Steps
	// UsesViews is false if all selectors of Text read stored samples.
	UsesViews bool
	// ExactFrom, if not 0, is the time from which Text equals the query. It may be before Steps.
	ExactFrom int64
}

// Rewriter is an optional interface of Views. It replaces selectors of views by
// ordinary PromQL, which can be pushed down and maintained.
type Rewriter interface {
	// Rewrite returns segments that cover steps in order, or nil to run text as it is.
	// If a segment with another text fails, text decides the outcome of its steps.
	Rewrite(ctx context.Context, published topology.Published, text string, steps matrix.Steps) ([]Segment, error)
}

// listSegments returns at least one segment.
func (e *Engine) listSegments(ctx context.Context, published topology.Published, text string, steps matrix.Steps) (segments []Segment, err error) {
	defer recordStage(ctx, stageRewrite, time.Now())
	if rewriter, canRewrite := e.config.Views.(Rewriter); canRewrite && !e.isExperimental(text) {
		segments, err = rewriter.Rewrite(ctx, published, text, steps)
	}
	if err == nil && len(segments) == 0 {
		segments = []Segment{{Text: text, Steps: steps, UsesViews: true}}
	}
	return segments, err
}

// isExperimental is true for a text that does not compile by itself, too.
func (e *Engine) isExperimental(text string) bool {
	if !e.config.Limits.AllowsExperiments {
		return false
	}
	plan, err := e.getPlan(Request{Query: text}, e.getLevel(text))
	return err != nil || plan.IsExperimental
}

// needsOriginal reports whether the error of a segment may be caused by its rewrite.
func (s Segment) needsOriginal(original string, err error) bool {
	if err == nil || s.Text == original {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Execution || kind == errid.Invalid || kind == errid.Limit
}

// executeSegments is executeText for a query that may select views.
func (e *Engine) executeSegments(ctx context.Context, request Request, published topology.Published, steps matrix.Steps) (*Result, error) {
	if request.isForwarded || request.getLookbackDelta() != topology.LookbackDelta {
		return e.executeText(ctx, request, published, steps)
	}
	segments, err := e.listSegments(ctx, published, request.Query, steps)
	if err != nil {
		return nil, err
	}
	results := make([]*Result, len(segments))
	for i, segment := range segments {
		rewritten := request
		rewritten.Query, rewritten.ignoresViews = segment.Text, !segment.UsesViews
		if i > 0 {
			rewritten.Start = segment.Steps.Start
		}
		if i < len(segments)-1 {
			rewritten.End = segment.Steps.End()
		}
		results[i], err = e.executeText(ctx, rewritten, published, segment.Steps)
		if segment.needsOriginal(request.Query, err) {
			rewritten.Query, rewritten.ignoresViews = request.Query, false
			results[i], err = e.executeText(ctx, rewritten, published, segment.Steps)
		}
		if err != nil {
			return nil, err
		}
	}
	return e.concatenateResults(steps, results)
}

func (e *Engine) concatenateParts(steps matrix.Steps, parts []*matrix.Matrix) (*matrix.Matrix, error) {
	if matrix.ExceedsBytes(steps, parts, e.config.Limits.MaxMemoryBytes) {
		return nil, e.config.Limits.newMemoryError()
	}
	return matrix.Concatenate(steps, parts), nil
}

func (e *Engine) concatenateResults(steps matrix.Steps, results []*Result) (*Result, error) {
	if len(results) == 1 {
		return results[0], nil
	}
	joined, parts := Result{Type: results[0].Type, Time: results[0].Time, Coverage: results[0].Coverage}, make([]*matrix.Matrix, len(results))
	for i, result := range results {
		parts[i], joined.Coverage.QuantileError = result.Matrix, max(joined.Coverage.QuantileError, result.Coverage.QuantileError)
		joined.Warnings, joined.Infos = append(joined.Warnings, result.Warnings...), append(joined.Infos, result.Infos...)
	}
	slices.Sort(joined.Warnings)
	slices.Sort(joined.Infos)
	points, err := e.concatenateParts(steps, parts)
	if err != nil {
		return nil, err
	}
	joined.Matrix, joined.Warnings, joined.Infos = points, slices.Compact(joined.Warnings), slices.Compact(joined.Infos)
	return &joined, nil
}

// executeBatchSegments is executeBatch for queries that may select views.
func (e *Engine) executeBatchSegments(ctx context.Context, published topology.Published, queries []BatchQuery) []BatchResult {
	results := make([]BatchResult, len(queries))
	var rewritten []BatchQuery
	var parents []int
	for i, original := range queries {
		var segments []Segment
		segments, results[i].Err = e.listSegments(ctx, published, original.Query, original.Steps)
		for _, segment := range segments {
			original.Query, original.Steps, original.ignoresViews = segment.Text, segment.Steps, !segment.UsesViews
			rewritten, parents = append(rewritten, original), append(parents, i)
		}
	}
	outcomes := e.executeBatch(ctx, published, rewritten)
	var repeated []BatchQuery
	var repeatedIndexes []int
	for i, segment := range rewritten {
		if original := queries[parents[i]]; (Segment{Text: segment.Query}).needsOriginal(original.Query, outcomes[i].Err) {
			original.Steps = segment.Steps
			repeated, repeatedIndexes = append(repeated, original), append(repeatedIndexes, i)
		}
	}
	if len(repeated) > 0 {
		for i, outcome := range e.executeBatch(ctx, published, repeated) {
			outcomes[repeatedIndexes[i]] = outcome
		}
	}
	parts := make([][]*matrix.Matrix, len(queries))
	for i, outcome := range outcomes {
		parts[parents[i]] = append(parts[parents[i]], outcome.Matrix)
		if outcome.Err != nil {
			results[parents[i]].Err = outcome.Err
		}
	}
	for i, original := range queries {
		if results[i].Err == nil {
			results[i].Matrix, results[i].Err = e.concatenateParts(original.Steps, parts[i])
		}
	}
	return results
}
