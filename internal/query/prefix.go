package query

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/matrix"
	"panedb/internal/panics"
	"panedb/internal/topology"
)

// A panel over a recorded name reads stored points for its first steps, the prefix, and the
// rule's expression for the others. Steps move into the prefix without changing their
// values. So the prefix is evaluated once, and becomes the start of the expression's answer.

// prefix describes the first steps of a request, which its own text need not be right for.
type prefix struct {
	// query is the client's text. It gives the first stepCount steps.
	query     string
	stepCount int
	// exactFrom is the time from which both texts have the same result.
	exactFrom int64
}

// getVariant separates the answers that begin with different prefixes.
func (p prefix) getVariant() uint64 {
	if p.stepCount == 0 {
		return 0
	}
	return xxh3.HashStringSeed(p.query, uint64(p.exactFrom))
}

// executeWithPrefix is executeSegments, and makes several segments one maintained answer.
func (e *Engine) executeWithPrefix(ctx context.Context, request Request, published topology.Published, steps matrix.Steps) (*Result, error) {
	if request.span == 0 || request.At != nil || request.getLookbackDelta() != topology.LookbackDelta {
		return e.executeSegments(ctx, request, published, steps)
	}
	segments, err := e.listSegments(ctx, published, request.Query, steps)
	if err != nil {
		return nil, err
	}
	if last := segments[len(segments)-1]; hasFinalPrefix(segments, published) && e.canConfirmPrefix(last.Text, request.Query) {
		expanded := request
		expanded.Query, expanded.ignoresViews, expanded.prefix = last.Text, true, prefix{request.Query, steps.Count - last.Steps.Count, last.ExactFrom}
		result, err := e.executeText(ctx, expanded, published, steps)
		if !last.needsOriginal(request.Query, err) {
			return result, err
		}
	}
	return e.executeSegments(ctx, request, published, steps)
}

// hasFinalPrefix reports whether segments have a prefix whose steps before Segment.ExactFrom are stored and
// outside the lateness window. They read other metrics than the expansion, whose validity omits those late samples.
func hasFinalPrefix(segments []Segment, published topology.Published) bool {
	last := segments[len(segments)-1]
	isUnstored := func(segment Segment) bool { return segment.UsesViews }
	return len(segments) > 1 && !slices.ContainsFunc(segments, isUnstored) && last.ExactFrom-1 <= published.GetSettledTime()
}

// canConfirmPrefix reports whether expansion reads every partition that original does. The
// validity of its summaries then has each import or deletion that affects the prefix.
func (e *Engine) canConfirmPrefix(expansion, original string) bool {
	expandedPlan, err := e.getPlan(Request{Query: expansion, ignoresViews: true}, e.getLevel(expansion))
	if err != nil || expandedPlan.getPinnedValues() == nil {
		return err == nil
	}
	originalPlan, err := e.getPlan(Request{Query: original, ignoresViews: true}, e.getLevel(original))
	if err != nil || originalPlan.getPinnedValues() == nil {
		return false
	}
	for value := range originalPlan.getPinnedValues() {
		if !expandedPlan.getPinnedValues()[value] {
			return false
		}
	}
	return true
}

// findPinnedValues returns the values of partitionLabel that plan reads, or nil if it may read any.
func findPinnedValues(plan *compiler.Plan, partitionLabel string) map[string]bool {
	if plan.ReadsRawSamples() {
		return nil
	}
	found := map[string]bool{}
	for _, needed := range plan.ListSummaries() {
		values, isPinned := needed.PinnedValues(partitionLabel)
		if !isPinned {
			return nil
		}
		for _, value := range values {
			found[value] = true
		}
	}
	return found
}

// evaluateWithPrefix is evaluatePlan for a request that has a prefix.
func (v *evaluation) evaluateWithPrefix(plan *compiler.Plan, steps matrix.Steps) (*Result, error) {
	root := plan.Root
	if root.IsCallOf("sort") || root.IsCallOf("sort_desc") { // They change nothing in a range query.
		root = root.Inputs[0]
	}
	points, err := v.refreshWithPrefix(plan.Root, root, steps)
	if !errors.Is(err, graph.ErrNeedsAllSteps) {
		result := v.newResult(plan, steps)
		result.Matrix = points
		return v.finishResult(result, err)
	}
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	var head *Result
	var group errgroup.Group
	request := v.request
	group.Go(func() error {
		return panics.Catch(func() (err error) {
			head, err = v.engine.executeSegments(ctx, request.getPrefixRequest(), v.published, steps.Slice(0, request.prefix.stepCount))
			return err
		})
	})
	tail, err := v.evaluatePlan(plan, steps.Slice(request.prefix.stepCount, steps.Count))
	if err != nil {
		cancel()
	}
	if err := cmp.Or(err, group.Wait()); err != nil {
		return nil, err
	}
	result, err := v.engine.concatenateResults(steps, []*Result{head, tail})
	if err == nil {
		v.engine.graph.PrependSteps(v.newGraphRequest(root, tail.Matrix.Steps), head.Matrix)
	}
	return result, err
}

func (r Request) getPrefixRequest() Request {
	return Request{Consistency: Consistency{mayRestart: r.mayRestart}, Query: r.prefix.query, Start: r.Start, End: r.End, Step: r.Step, span: r.span, isPrefix: true}
}

// refreshWithPrefix fails with graph.ErrNeedsAllSteps unless the answer of maintained, which
// is root or its input, holds the prefix.
func (v *evaluation) refreshWithPrefix(root, maintained *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	return runIsolated(v, func() (*matrix.Matrix, error) {
		if !graph.IsSupported(maintained) || v.listReads(root, steps) != nil {
			return nil, graph.ErrNeedsAllSteps
		}
		part := v.subtrees[maintained]
		if part == nil || part.refresh == nil || part.refresh.LacksPrefix() {
			return nil, graph.ErrNeedsAllSteps
		}
		if err := v.readSummaries(); err != nil {
			return nil, err
		}
		return v.evaluate(root, steps)
	})
}
