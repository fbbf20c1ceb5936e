package query

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// ErrDeltaCounter reports a counter function over OTLP deltas.
var ErrDeltaCounter = errid.Define("delta-is-no-counter", errid.Execution)

// deltaCacheDivisor is as planCacheDivisor.
const deltaCacheDivisor = 256

// deltaKey identifies the markers of an epoch that have a sample from minTime on.
type deltaKey struct {
	epoch   topology.Epoch
	minTime int64
}

var deltaMarkerMatchers = []*labels.Matcher{
	labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, topology.DeltaMarkerMetric),
	labels.MustNewMatcher(labels.MatchEqual, model.InstanceLabel, topology.DeltaMarkerInstance),
}

// checkDeltas refuses a plan that reads as a counter a metric name and job with deltas in or after
// its range. A later delta counts because earlier releases stored deltas without markers.
func (e *Engine) checkDeltas(ctx context.Context, plan *compiler.Plan, published topology.Published, start int64) error {
	if len(plan.CounterInputs) == 0 || published.Watermark == 0 || e.config.HasDeltas == nil || !e.config.HasDeltas() {
		return nil
	}
	for _, input := range plan.CounterInputs {
		minTime := start
		if input.FixedTime != nil {
			minTime = *input.FixedTime
		}
		markers, err := e.listDeltaMarkers(ctx, deltaKey{published.Epoch, topology.GetDeltaMarkerTime(max(minTime, -maxTime) - input.Lookback)})
		if err != nil {
			return err
		}
		for _, marker := range markers {
			name, job := marker.Get(topology.DeltaMarkerNameLabel), marker.Get(topology.DeltaMarkerJobLabel)
			if !slices.ContainsFunc(input.Matchers, func(m *labels.Matcher) bool {
				return m.Name == model.MetricNameLabel && !m.Matches(name) || m.Name == model.JobLabel && !m.Matches(job)
			}) {
				return ErrDeltaCounter.Errorf("%s would misread metric %.200q of job %.200q, which holds OTLP deltas; use sum_over_time, or exclude that job",
					input.Function, name, job)
			}
		}
	}
	return nil
}

func (e *Engine) listDeltaMarkers(ctx context.Context, key deltaKey) ([]labels.Labels, error) {
	if markers, isCached := e.deltaMarkers.Get(key); isCached || key.minTime > key.epoch.Watermark {
		return markers, nil
	}
	markers, err := e.config.Summaries.ListSeries(ctx, key.epoch, summary.Selection{
		MatcherSets: [][]*labels.Matcher{deltaMarkerMatchers}, MinTime: key.minTime, MaxTime: key.epoch.Watermark,
		MaxBytes: e.config.Limits.MaxMemoryBytes, IsForRules: work.GetOrigin(ctx).IsReserved,
	})
	if err != nil {
		return nil, err
	}
	const entryBytes, markerBytes = 256, 16
	size := int64(entryBytes)
	for _, marker := range markers {
		size += markerBytes + int64(marker.ByteSize())
	}
	e.deltaMarkers.Put(key, markers, size)
	return markers, nil
}
