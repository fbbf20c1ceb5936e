package query

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// ErrDeltaCounter reports a counter function over OTLP deltas.
var ErrDeltaCounter = errid.Define("delta-is-no-counter", errid.Execution)

// deltaCacheDivisor is as planCacheDivisor.
const deltaCacheDivisor = 256

// maxVerifiedMarkers bounds the markers of one selector whose series are looked up.
const maxVerifiedMarkers = 256

// CopiedSelector selects the samples from MinTime to MaxTime, inclusive.
type CopiedSelector struct {
	Matchers         []*labels.Matcher
	MinTime, MaxTime int64
}

// Copier is an optional interface of Views.
type Copier interface {
	// ListCopiedSelectors returns the samples whose values, with no window function between, give those of the views in read.
	ListCopiedSelectors(read CopiedSelector) []CopiedSelector
}

// checkDeltas refuses a plan that reads as a counter a metric name and job with deltas in its range.
func (e *Engine) checkDeltas(ctx context.Context, plan *compiler.Plan, published topology.Published, steps matrix.Steps) error {
	if len(plan.CounterInputs) == 0 || steps.Count == 0 || published.Watermark == 0 || e.config.HasDeltas == nil || !e.config.HasDeltas() {
		return nil
	}
	names, err := e.listDeltaNames(ctx, published.Epoch)
	if err != nil {
		return err
	}
	for _, input := range plan.CounterInputs {
		start, end := steps.Start, steps.End()
		if input.FixedTime != nil {
			start = min(max(*input.FixedTime, -maxTime), maxTime)
			end = start
		}
		first, last := start-input.Lookback, min(end-input.Offset, published.Watermark)
		sources := []CopiedSelector{{Matchers: input.Matchers, MinTime: first, MaxTime: last}}
		if views, canCopy := e.config.Views.(Copier); canCopy && len(names) > 0 {
			sources = append(sources, views.ListCopiedSelectors(sources[0])...)
		}
		for index, source := range sources {
			if marker, err := e.findDeltaMarker(ctx, published.Epoch, names, source, index > 0); err != nil {
				return err
			} else if !marker.IsEmpty() {
				return ErrDeltaCounter.Errorf("%s would misread metric %.200q of job %.200q, which holds OTLP deltas; use sum_over_time, or exclude that job",
					input.Function, marker.Get(topology.DeltaMarkerNameLabel), marker.Get(topology.DeltaMarkerJobLabel))
			}
		}
	}
	return nil
}

// findDeltaMarker returns empty labels if source selects no deltas. names is the result of listDeltaNames.
// A marker whose series are deleted counts only if isCopied, because recorded points outlive a deletion.
func (e *Engine) findDeltaMarker(ctx context.Context, epoch topology.Epoch, names []string, source CopiedSelector, isCopied bool) (labels.Labels, error) {
	selection := e.selectDeltaMarkers(ctx, source.Matchers, source.MinTime-topology.DeltaMarkerInterval, source.MaxTime)
	matchesName := func(name string) bool {
		return !slices.ContainsFunc(source.Matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(name) })
	}
	if selection.MinTime > selection.MaxTime || !slices.ContainsFunc(names, matchesName) {
		return labels.EmptyLabels(), nil
	}
	selection.Limit = maxVerifiedMarkers + 1
	markers, err := e.config.Summaries.ListSeries(ctx, epoch, selection)
	if err != nil || len(markers) == 0 {
		return labels.EmptyLabels(), err
	}
	if isCopied || len(markers) > maxVerifiedMarkers {
		return markers[0], nil
	}
	selection.MatcherSets, selection.Limit = nil, 1
	for _, marker := range markers {
		selection.MatcherSets = append(selection.MatcherSets, append(topology.SelectMarkedSeries(marker), source.Matchers...))
	}
	series, err := e.config.Summaries.ListSeries(ctx, epoch, selection)
	if err != nil || len(series) == 0 {
		return labels.EmptyLabels(), err
	}
	return topology.NewDeltaMarker(series[0].Get(model.MetricNameLabel), series[0].Get(model.JobLabel)), nil
}

func (e *Engine) selectDeltaMarkers(ctx context.Context, matchers []*labels.Matcher, start, end int64) summary.Selection {
	markerMatchers, _ := topology.SelectDeltaMarkers(matchers)
	return summary.Selection{
		MatcherSets: [][]*labels.Matcher{markerMatchers}, MinTime: start, MaxTime: end,
		MaxBytes: e.config.Limits.MaxMemoryBytes, IsForRules: work.GetOrigin(ctx).IsReserved,
	}
}

// listDeltaNames returns the metric names that have a marker at any time.
func (e *Engine) listDeltaNames(ctx context.Context, epoch topology.Epoch) ([]string, error) {
	if names, isCached := e.deltaNames.Get(epoch); isCached {
		return names, nil
	}
	names, err := e.config.Summaries.ListLabelValues(ctx, epoch, topology.DeltaMarkerNameLabel, e.selectDeltaMarkers(ctx, nil, -maxTime, epoch.Watermark))
	if err != nil {
		return nil, err
	}
	const entryBytes, nameBytes = 256, 16
	size := int64(entryBytes)
	for _, name := range names {
		size += nameBytes + int64(len(name))
	}
	e.deltaNames.Put(epoch, names, size)
	return names, nil
}
