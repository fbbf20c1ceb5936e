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
		selection := e.selectDeltaMarkers(ctx, start-input.Lookback-topology.DeltaMarkerInterval, min(end-input.Offset, published.Watermark))
		matchesName := func(name string) bool {
			return !slices.ContainsFunc(input.Matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(name) })
		}
		if selection.MinTime > selection.MaxTime || !slices.ContainsFunc(names, matchesName) {
			continue
		}
		for _, matcher := range input.Matchers {
			if name, isMarked := deltaMarkerLabels[matcher.Name]; isMarked {
				renamed := *matcher
				renamed.Name, selection.MatcherSets[0] = name, append(selection.MatcherSets[0], &renamed)
			}
		}
		selection.Limit = 1
		markers, err := e.config.Summaries.ListSeries(ctx, published.Epoch, selection)
		if err != nil {
			return err
		}
		if len(markers) > 0 {
			return ErrDeltaCounter.Errorf("%s would misread metric %.200q of job %.200q, which holds OTLP deltas; use sum_over_time, or exclude that job",
				input.Function, markers[0].Get(topology.DeltaMarkerNameLabel), markers[0].Get(topology.DeltaMarkerJobLabel))
		}
	}
	return nil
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
