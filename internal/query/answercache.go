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
)

// answerKey is equal for the refreshes of one panel.
type answerKey struct {
	text                 string
	step, offset, length int64
}

// cachedAnswer is an answer that had no annotations, before any limit.
type cachedAnswer struct {
	points *matrix.Matrix
	epoch  topology.Epoch
}

// cacheUse is the part of the cache in one evaluation. It is zero if there is none.
type cacheUse struct {
	key answerKey
	// prefix, if not nil, is the answer at the first steps. The results of the
	// summaries have only the other steps.
	prefix *matrix.Matrix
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

// readSummariesWithCache is readSummaries, without the steps that the cache can supply.
func (v *evaluation) readSummariesWithCache(plan *compiler.Plan, steps matrix.Steps) (use cacheUse) {
	epoch := v.published.Epoch
	if steps.Count < 2 || steps.Start > topology.GetSettledTime(epoch.Watermark) || len(v.reads) == 0 || plan.DependsOnSteps || !isPointwise(plan.Root) {
		v.readSummaries()
		return use
	}
	use.key = answerKey{plan.Text, steps.Interval, steps.Start % steps.Interval, v.request.End - v.request.Start}
	var cached summary.CachedSteps
	previous, found := v.engine.answers.Get(use.key)
	if found && previous.epoch.Number <= epoch.Number && previous.points.Steps.Start <= steps.Start {
		end := min(topology.GetSettledTime(previous.epoch.Watermark), previous.points.Steps.End())
		cached = summary.CachedSteps{Count: min(steps.CountThrough(end), steps.Count-1), Epoch: previous.epoch.Number}
	}
	switch confirmedCount := v.readUncachedSteps(steps, cached); confirmedCount {
	case 0:
	case len(v.reads):
		first := previous.points.Steps.CountThrough(steps.Start - 1)
		use.prefix = previous.points.SelectSteps(first, first+cached.Count)
		v.engine.metrics.cachedSteps.Add(float64(cached.Count))
	default:
		v.readUncachedSteps(steps, summary.CachedSteps{})
	}
	return use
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

// evaluateWithCache is evaluate for the root of a plan.
func (v *evaluation) evaluateWithCache(root *compiler.Node, steps matrix.Steps, use cacheUse) (*matrix.Matrix, error) {
	evaluatedSteps := steps
	if use.prefix != nil {
		evaluatedSteps = steps.Slice(use.prefix.Steps.Count, steps.Count)
	}
	points, err := v.evaluate(root, evaluatedSteps)
	if err != nil || use.key == (answerKey{}) {
		return points, err
	}
	if use.prefix != nil {
		points = matrix.Concatenate(steps, []*matrix.Matrix{use.prefix, points})
	}
	isRebuilt := slices.ContainsFunc(v.results, func(result summary.Result) bool { return result.RebuiltSteps > 0 })
	size := 8*cap(points.Values) + len(use.key.text) + planBaseBytes
	for _, set := range points.Labels {
		size += 16 + int(set.ByteSize())
	}
	if !isRebuilt && len(v.annotations) == 0 && points.Histograms == nil && size <= maxCachedAnswerBytes {
		v.engine.answers.Put(use.key, &cachedAnswer{points, v.published.Epoch}, size)
	}
	return points, nil
}
