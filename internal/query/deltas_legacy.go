package query

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/topology"
)

// The deltas that have the labels of release 0.4.0 are known only by topology.DeltaMarkerMetric.

// deltaCacheDivisor is as planCacheDivisor.
const deltaCacheDivisor = 256

// markersPerLookup bounds the matcher sets of one request for series.
const markersPerLookup = 256

// checkDeltaMarkers is checkDeltaSeries for a metric name and job with a marker.
func (e *Engine) checkDeltaMarkers(ctx context.Context, epoch topology.Epoch, function string, source CopiedSelector, isCopied bool) error {
	marker, err := e.findDeltaMarker(ctx, epoch, source, isCopied)
	if err != nil || marker.IsEmpty() {
		return err
	}
	return ErrDeltaCounter.Errorf("%s would misread metric %.200q of job %.200q, which holds OTLP deltas according to the series %s; use sum_over_time, or exclude that job",
		function, marker.Get(topology.DeltaMarkerNameLabel), marker.Get(topology.DeltaMarkerJobLabel), topology.DeltaMarkerMetric)
}

// findDeltaMarker returns empty labels if source selects no deltas.
// A marker whose series are deleted counts only if isCopied, because recorded points outlive a deletion.
func (e *Engine) findDeltaMarker(ctx context.Context, epoch topology.Epoch, source CopiedSelector, isCopied bool) (labels.Labels, error) {
	names, err := e.listDeltaNames(ctx, epoch)
	selection := e.newDeltaSelection(ctx, topology.SelectDeltaMarkers(source.Matchers), source.MinTime-topology.DeltaMarkerInterval, source.MaxTime)
	matchesName := func(name string) bool {
		return !slices.ContainsFunc(source.Matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(name) })
	}
	if err != nil || selection.MinTime > selection.MaxTime || !slices.ContainsFunc(names, matchesName) {
		return labels.EmptyLabels(), err
	}
	markers, err := e.config.Summaries.ListSeries(ctx, epoch, selection)
	if err != nil || len(markers) == 0 {
		return labels.EmptyLabels(), err
	}
	if isCopied {
		return markers[0], nil
	}
	for chunk := range slices.Chunk(markers, markersPerLookup) {
		selection.MatcherSets, selection.Limit = nil, 1
		for _, marker := range chunk {
			selection.MatcherSets = append(selection.MatcherSets, append(topology.SelectMarkedSeries(marker), source.Matchers...))
		}
		if series, err := e.config.Summaries.ListSeries(ctx, epoch, selection); err != nil {
			return labels.EmptyLabels(), err
		} else if len(series) > 0 {
			return topology.NewDeltaMarker(series[0].Get(model.MetricNameLabel), series[0].Get(model.JobLabel)), nil
		}
	}
	return labels.EmptyLabels(), nil
}

// listDeltaNames returns the metric names that have a marker at any time.
func (e *Engine) listDeltaNames(ctx context.Context, epoch topology.Epoch) ([]string, error) {
	if names, isCached := e.deltaNames.Get(newTenantKey(e, epoch)); isCached {
		return names, nil
	}
	names, err := e.config.Summaries.ListLabelValues(ctx, epoch, topology.DeltaMarkerNameLabel, e.newDeltaSelection(ctx, topology.SelectDeltaMarkers(nil), -maxTime, epoch.Watermark))
	if err != nil {
		return nil, err
	}
	const entryBytes, nameBytes = 256, 16
	size := int64(entryBytes)
	for _, name := range names {
		size += nameBytes + int64(len(name))
	}
	e.deltaNames.Put(newTenantKey(e, epoch), names, size)
	return names, nil
}
