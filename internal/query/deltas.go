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

var deltaMarkerMatchers = []*labels.Matcher{
	labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, topology.DeltaMarkerMetric),
	labels.MustNewMatcher(labels.MatchEqual, model.InstanceLabel, topology.DeltaMarkerInstance),
}

// deltaMarkerLabels maps a label of a delta to the label of its marker that has the same value.
var deltaMarkerLabels = map[string]string{model.MetricNameLabel: topology.DeltaMarkerNameLabel, model.JobLabel: topology.DeltaMarkerJobLabel}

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
		for _, source := range sources {
			if marker, err := e.findDeltaMarker(ctx, published.Epoch, names, source); err != nil {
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
func (e *Engine) findDeltaMarker(ctx context.Context, epoch topology.Epoch, names []string, source CopiedSelector) (labels.Labels, error) {
	selection := e.selectDeltaMarkers(ctx, source.MinTime-topology.DeltaMarkerInterval, source.MaxTime)
	matchesName := func(name string) bool {
		return !slices.ContainsFunc(source.Matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(name) })
	}
	if selection.MinTime > selection.MaxTime || !slices.ContainsFunc(names, matchesName) {
		return labels.EmptyLabels(), nil
	}
	for _, matcher := range source.Matchers {
		if name, isMarked := deltaMarkerLabels[matcher.Name]; isMarked {
			renamed := *matcher
			renamed.Name, selection.MatcherSets[0] = name, append(selection.MatcherSets[0], &renamed)
		}
	}
	selection.Limit = 1
	markers, err := e.config.Summaries.ListSeries(ctx, epoch, selection)
	if err != nil || len(markers) == 0 {
		return labels.EmptyLabels(), err
	}
	return markers[0], nil
}

func (e *Engine) selectDeltaMarkers(ctx context.Context, start, end int64) summary.Selection {
	return summary.Selection{
		MatcherSets: [][]*labels.Matcher{slices.Clone(deltaMarkerMatchers)}, MinTime: start, MaxTime: end,
		MaxBytes: e.config.Limits.MaxMemoryBytes, IsForRules: work.GetOrigin(ctx).IsReserved,
	}
}

// listDeltaNames returns the metric names that have a marker at any time.
func (e *Engine) listDeltaNames(ctx context.Context, epoch topology.Epoch) ([]string, error) {
	if names, isCached := e.deltaNames.Get(epoch); isCached {
		return names, nil
	}
	names, err := e.config.Summaries.ListLabelValues(ctx, epoch, topology.DeltaMarkerNameLabel, e.selectDeltaMarkers(ctx, -maxTime, epoch.Watermark))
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
