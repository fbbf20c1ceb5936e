package query

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A refreshed panel differs from its last answer only in the lateness window. The
// engine keeps that answer, and evaluates only the later steps if the owners of
// all its summaries confirm that the earlier cells are unchanged. So the cache
// changes cost, never an answer (journal/answer-cache.md).
const (
	answerCacheBytes     = 128 << 20
	maxCachedAnswerBytes = 1 << 20
	// maxScannedPoints bounds the points, absent ones included, of an answer that may be cached.
	maxScannedPoints = 2 << 20
	maxCachedRepairs = 4096
)

// answerKey is equal for the refreshes of one panel.
type answerKey struct {
	text                 string
	step, offset, length int64
}

// cachedAnswer is the settled steps of an answer, before any limit.
type cachedAnswer struct {
	points *matrix.Sparse
	epoch  uint64
	// repairs are the causes of its only annotation, if it had one. Among hundreds of
	// histograms, one is often not monotonic at some step.
	repairs []bucketRepair
}

// cacheUse is the part of the cache in one evaluation. It is zero if there is none.
type cacheUse struct {
	key answerKey
	// cached describes the first steps, which need not be evaluated if the owners confirm them.
	cached summary.CachedSteps
	// prefix covers those steps. It is nil if the node that forwarded the query has them.
	prefix *cachedAnswer
}

// pointwiseFunctions lists common functions whose result at a step depends only
// on their inputs at that step.
var pointwiseFunctions = []string{"histogram_quantile", "abs", "ceil", "floor", "round", "clamp", "clamp_min", "clamp_max", "scalar", "vector"}

// isPointwise reports whether each step of node depends only on that step of its summaries.
func isPointwise(node *compiler.Node) bool {
	if node.Kind != compiler.KindOperator {
		return node.Kind == compiler.KindSummary || node.Kind == compiler.KindNumber
	}
	switch expression := node.Expression.(type) {
	case *parser.Call:
		if !slices.Contains(pointwiseFunctions, expression.Func.Name) {
			return false
		}
	case *parser.AggregateExpr:
		if expression.Op.IsExperimentalAggregator() {
			return false
		}
	}
	return !slices.ContainsFunc(node.Inputs, func(input *compiler.Node) bool { return !isPointwise(input) })
}

// findCachedSteps returns what the cache, or that of the forwarding node, may supply.
func (v *evaluation) findCachedSteps(plan *compiler.Plan, steps matrix.Steps) (use cacheUse) {
	epoch := v.published.Epoch
	if steps.Count < 2 || steps.Start > topology.GetSettledTime(epoch.Watermark) || len(v.reads) == 0 || plan.DependsOnSteps || !isPointwise(plan.Root) {
		return use
	}
	if cached := v.request.cached; cached.Count > 0 && cached.Count < steps.Count {
		return cacheUse{cached: cached}
	}
	use.key = answerKey{plan.Text, steps.Interval, steps.Start % steps.Interval, v.request.End - v.request.Start}
	if previous, _ := v.engine.answers.Get(use.key); previous != nil && previous.epoch <= epoch.Number && previous.points.Steps.Start <= steps.Start {
		use.cached = summary.CachedSteps{Count: min(steps.CountThrough(previous.points.Steps.End()), steps.Count-1), Epoch: previous.epoch}
		use.prefix = previous
	}
	return use
}

// readSummariesWithCache is readSummaries, without the cached steps if every owner
// confirms them. It returns the steps of the results.
func (v *evaluation) readSummariesWithCache(steps matrix.Steps, cached summary.CachedSteps) matrix.Steps {
	if cached.Count == 0 {
		v.readSummaries()
		return steps
	}
	switch confirmedCount := v.readUncachedSteps(steps, cached); confirmedCount {
	case 0:
	case len(v.reads):
		v.engine.metrics.cachedSteps.Add(float64(cached.Count))
		return steps.Slice(cached.Count, steps.Count)
	default:
		v.readUncachedSteps(steps, summary.CachedSteps{})
	}
	return steps
}

// readUncachedSteps sets v.results, and returns how many of them lack the cached steps.
func (v *evaluation) readUncachedSteps(steps matrix.Steps, cached summary.CachedSteps) (confirmedCount int) {
	for i := range v.reads {
		v.reads[i].Cached = cached
	}
	v.readSummaries()
	for _, result := range v.results {
		if result.Err == nil && result.Matrix.Steps.Count < steps.Count {
			confirmedCount++
		}
	}
	return confirmedCount
}

// completeLocalAnswer adds the cached steps that points lacks, with their annotation,
// and caches the result.
func (v *evaluation) completeLocalAnswer(root *compiler.Node, points *matrix.Matrix, steps matrix.Steps, use cacheUse) *matrix.Matrix {
	if use.key == (answerKey{}) {
		return points
	}
	calls := listQuantileCalls(root)
	if points.Steps.Count < steps.Count {
		for _, repair := range use.prefix.repairs {
			if repair.time >= steps.Start && repair.time < points.Steps.Start {
				v.addRepair(calls[0], repair)
			}
		}
		points = use.prefix.points.Extend(steps, points)
	}
	// No owner would confirm a rebuilt step.
	isRebuilt := slices.ContainsFunc(v.results, func(result summary.Result) bool { return result.RebuiltSteps > 0 })
	hasOnlyRepairs := len(v.annotations) == 1 && len(calls) == 1 && len(v.repairs) > 0 && len(v.repairs) <= maxCachedRepairs
	if !isRebuilt && (len(v.annotations) == 0 || hasOnlyRepairs) {
		v.cacheAnswer(use.key, points)
	}
	return points
}

// completeForwardedAnswer is completeLocalAnswer for the reply of an owner.
func (v *evaluation) completeForwardedAnswer(points *matrix.Matrix, steps matrix.Steps, use cacheUse, hasAnnotations bool) *matrix.Matrix {
	if use.prefix != nil && points.Steps.Count < steps.Count {
		points = use.prefix.points.Extend(steps, points)
	}
	switch {
	case use.key == (answerKey{}):
	case hasAnnotations: // From now on the owner's own cache serves the query.
		v.engine.answers.Put(use.key, nil, len(use.key.text)+planBaseBytes)
	default:
		v.cacheAnswer(use.key, points)
	}
	return points
}

func (v *evaluation) cacheAnswer(key answerKey, points *matrix.Matrix) {
	if points.Histograms != nil || len(points.Values) > maxScannedPoints {
		return
	}
	const repairBytes = 32
	settled := matrix.NewSparse(points, points.Steps.CountThrough(topology.GetSettledTime(v.published.Watermark)))
	if size := settled.MeasureBytes() + repairBytes*cap(v.repairs) + len(key.text) + planBaseBytes; size <= maxCachedAnswerBytes {
		v.engine.answers.Put(key, &cachedAnswer{settled, v.published.Number, v.repairs}, size)
	}
}

// listQuantileCalls returns the calls of histogram_quantile in the tree of node.
func listQuantileCalls(node *compiler.Node) (calls []*compiler.Node) {
	if call, isCall := node.Expression.(*parser.Call); isCall && node.Kind == compiler.KindOperator && call.Func.Name == "histogram_quantile" {
		calls = append(calls, node)
	}
	for _, input := range node.Inputs {
		calls = append(calls, listQuantileCalls(input)...)
	}
	return calls
}
