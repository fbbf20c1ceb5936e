package query

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A subquery is a final operator, whose points the graph maintains, unless they would span a long time or
// have not fit in memory. Most of such a matrix is usually absent, since series come and go. Partitions then
// evaluate the subquery, shard by shard (journal/local-subqueries.md). If they cannot, and its points do not
// fit, it is evaluated in slices of time, of which only the present points are kept.

// maxGatheredSpan, in milliseconds, covers a panel of a day over a subquery of a day.
const maxGatheredSpan = 49 * 3600_000

// choosePlan is getPlan, with subqueries pushed down if that suits steps.
func (e *Engine) choosePlan(request Request, level compiler.Level, published topology.Published, steps matrix.Steps) (preparedPlan, error) {
	plan, err := e.getPlan(request, level)
	if err != nil || !e.canPushSubqueries(plan.Plan) {
		return plan, err
	}
	span, err := (&evaluation{engine: e, request: request, published: published}).checkSubquerySteps(plan.Root, steps)
	// A rule adds one step at a time, for which a pushed subquery would read its whole window.
	request.pushesSubqueries = span > maxGatheredSpan && !request.isBatched || e.recallLevel(request.Query).pushesSubqueries
	if err != nil || !request.pushesSubqueries {
		return plan, err
	}
	return e.getPlan(request, level)
}

func (e *Engine) canPushSubqueries(plan *compiler.Plan) bool {
	return plan.HasSubqueries && plan.Level < compiler.LevelRaw && (e.config.GetClusterVersion == nil || e.config.GetClusterVersion() >= topology.ClusterVersion4)
}

// revisePlan reports whether text should run again after plan has given err. It remembers the change for choosePlan.
func (e *Engine) revisePlan(text string, plan *compiler.Plan, err error) bool {
	revised := e.recallLevel(text)
	switch level := getRequiredLevel(err); {
	case level > plan.Level:
		revised.level = level
	case isMemoryError(err) && !plan.PushesSubqueries && !revised.pushesSubqueries && e.canPushSubqueries(plan):
		revised.pushesSubqueries = true
	default:
		return false
	}
	e.metrics.levelChanges.Inc()
	revised.expiry = e.config.Now().Add(levelLifetime)
	e.levels.Put(newTenantKey(e, text), revised, int64(len(text)))
	// A full cache may not keep the entry.
	return revised.level > plan.Level || e.recallLevel(text).pushesSubqueries
}

func hasSubquery(node *compiler.Node) bool {
	return node.Kind == compiler.KindSubquery || slices.ContainsFunc(node.Inputs, hasSubquery)
}

// shouldSliceSubqueries reports whether the subqueries of root span so much more than steps that dividing steps would save little.
func (v *evaluation) shouldSliceSubqueries(root *compiler.Node, steps matrix.Steps) bool {
	if !v.maySliceSubqueries || v.slicesSubqueries {
		return false
	}
	span, err := v.checkSubquerySteps(root, steps)
	return err == nil && span >= minDividedSpan && span > 2*(steps.End()-steps.Start)
}

// collectSubqueryPoints returns the points of input at steps, in label order. Its memory follows the points that are present.
func (v *evaluation) collectSubqueryPoints(input *compiler.Node, steps matrix.Steps) ([]summary.Series, error) {
	// Each slice has reads of its own, and the graph keeps none of them.
	inner := &evaluation{engine: v.engine, ctx: v.ctx, request: v.request, published: v.published, memory: v.memory, storedMemory: v.storedMemory, maySliceSubqueries: true}
	inner.request.isOneOff = true
	var samples []summary.Series
	indexes := map[labels.Labels]int{}
	err := inner.evaluateEachSlice(input, steps, (steps.Count+sliceDivisor-1)/sliceDivisor, func(part *matrix.Matrix) error {
		var bytes int64
		for row, set := range part.Labels {
			index, found := indexes[set]
			if !found {
				index, samples = len(samples), append(samples, summary.Series{Labels: set})
				indexes[set] = index
			} else {
				bytes -= measureSeries(samples[index])
			}
			appendPoints(&samples[index], part, row)
			bytes += measureSeries(samples[index])
		}
		return v.reserveMemory(bytes)
	})
	if err != nil {
		return nil, err
	}
	v.annotations.Merge(inner.annotations)
	slices.SortFunc(samples, func(a, b summary.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return samples, nil
}

// measureSeries includes the copy that the fallback may need.
func measureSeries(series summary.Series) int64 {
	return int64(series.MeasureBytes()) + pointBytes*int64(len(series.Timestamps))
}

// appendPoints appends the points of a row of source, which follow the samples of series.
func appendPoints(series *summary.Series, source *matrix.Matrix, row int) {
	for step, point := range source.Row(row) {
		histogramPoint := source.Histogram(row, step)
		if !isPoint(point, histogramPoint) {
			continue
		}
		if histogramPoint != nil || series.Histograms != nil {
			missingCount := len(series.Values) - len(series.Histograms)
			series.Histograms = append(append(series.Histograms, make([]*histogram.FloatHistogram, missingCount)...), histogramPoint)
		}
		series.Timestamps, series.Values = append(series.Timestamps, source.Steps.Time(step)), append(series.Values, point)
	}
}
