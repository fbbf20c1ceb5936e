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

// CopiedSelector selects the samples from MinTime to MaxTime, inclusive.
type CopiedSelector struct {
	Matchers         []*labels.Matcher
	MinTime, MaxTime int64
}

// Copier is an optional interface of Views.
type Copier interface {
	// ListCopiedSelectors returns the samples whose values, with no window function between, give those of the views in read.
	ListCopiedSelectors(read CopiedSelector) []CopiedSelector
	// ListStoredSeries is Summaries.ListSeries, but evaluates no view.
	ListStoredSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error)
}

// checkDeltas refuses a plan that reads a delta as the value of a counter.
func (e *Engine) checkDeltas(ctx context.Context, plan *compiler.Plan, lookbackDelta int64, published topology.Published, steps matrix.Steps) error {
	if len(plan.CounterInputs) == 0 || steps.Count == 0 || published.Watermark == 0 {
		return nil
	}
	for _, input := range plan.CounterInputs {
		start, end := steps.Start, steps.End()
		if input.FixedTime != nil {
			start = min(max(*input.FixedTime, -maxTime), maxTime)
			end = start
		}
		if input.HasLookbackDelta {
			start -= lookbackDelta - topology.LookbackDelta
		}
		first, last := start-input.Lookback+1, min(end-input.Offset, published.Watermark)
		if err := e.CheckCounterInput(ctx, published.Epoch, input.Function, CopiedSelector{Matchers: input.Matchers, MinTime: first, MaxTime: last}); err != nil {
			return err
		}
	}
	return nil
}

// CheckCounterInput returns ErrDeltaCounter, which names function, if read selects a delta, or a recorded point whose value comes from one.
func (e *Engine) CheckCounterInput(ctx context.Context, epoch topology.Epoch, function string, read CopiedSelector) error {
	if e.config.GetDeltaIndex == nil {
		return nil
	} else if union, isUnion := e.config.Views.(*tenantUnion); isUnion {
		return union.checkCounterInput(ctx, epoch, function, read)
	}
	deltas, sources := e.config.GetDeltaIndex(), []CopiedSelector{read}
	if deltas.IsEmpty() {
		return nil
	} else if views, canCopy := e.config.Views.(Copier); canCopy {
		sources = append(sources, views.ListCopiedSelectors(read)...)
	}
	for index, source := range sources {
		err := e.checkDeltaSeries(ctx, epoch, function, source, deltas.Names)
		if err == nil {
			err = e.checkDeltaPoints(ctx, epoch, function, source, deltas.Names)
		}
		if err == nil && deltas.HasMarkers {
			err = e.checkDeltaMarkers(ctx, epoch, function, source, index > 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDeltaPoints returns ErrDeltaCounter if source selects a stored point that has a marker with topology.DeltaPointLabel.
func (e *Engine) checkDeltaPoints(ctx context.Context, epoch topology.Epoch, function string, source CopiedSelector, names topology.DeltaNames) error {
	matchers := names.SelectDeltaPointMarkers(source.Matchers)
	views, canCopy := e.config.Views.(Copier)
	if matchers == nil || !canCopy || source.MinTime > source.MaxTime {
		return nil
	}
	markers, err := views.ListStoredSeries(ctx, epoch, e.newDeltaSelection(ctx, matchers, source.MinTime, source.MaxTime))
	if err != nil || len(markers) == 0 {
		return err
	}
	markersByHash := make(map[string]labels.Labels, len(markers))
	for _, marker := range markers {
		markersByHash[marker.Get(topology.PointSeriesLabel)] = marker
	}
	listed, err := views.ListStoredSeries(ctx, epoch, e.newDeltaSelection(ctx, source.Matchers, source.MinTime, source.MaxTime))
	for _, series := range listed {
		if marker, isMarked := markersByHash[topology.HashSeries(series)]; isMarked && e.hasMarkedPoint(ctx, epoch, series, marker, source) {
			return ErrDeltaCounter.Errorf("%s would misread %.500s, which a rule has recorded from OTLP deltas; use sum_over_time over those", function, series)
		}
	}
	return err
}

// hasMarkedPoint is false if all marked points of series in the range of source are deleted. It is true after an error.
func (e *Engine) hasMarkedPoint(ctx context.Context, epoch topology.Epoch, series, marker labels.Labels, source CopiedSelector) bool {
	var times [2][]int64
	for index, set := range []labels.Labels{series, marker} {
		var matchers []*labels.Matcher
		set.Range(func(label labels.Label) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
		})
		stored, err := e.config.Summaries.ReadSamples(ctx, epoch, e.newDeltaSelection(ctx, matchers, source.MinTime, source.MaxTime))
		found := slices.IndexFunc(stored, func(other summary.Series) bool { return labels.Equal(other.Labels, set) })
		if err != nil || found < 0 {
			return true
		}
		times[index] = stored[found].Timestamps
	}
	return slices.ContainsFunc(times[1], func(time int64) bool {
		_, isStored := slices.BinarySearch(times[0], time)
		return isStored
	})
}

// checkDeltaSeries returns ErrDeltaCounter if source selects a sample of a series with topology.TemporalityLabel.
func (e *Engine) checkDeltaSeries(ctx context.Context, epoch topology.Epoch, function string, source CopiedSelector, names topology.DeltaNames) error {
	matchers := names.SelectDeltas(source.Matchers)
	if matchers == nil || source.MinTime > source.MaxTime {
		return nil
	}
	listSeries := e.config.Summaries.ListSeries
	if views, canCopy := e.config.Views.(Copier); canCopy {
		// A view such as sum_over_time(deltas[1d]) has their label, but not their values.
		isStored := func(copied CopiedSelector) bool { return !e.namesView(copied.Matchers) }
		if !isStored(source) && !slices.ContainsFunc(views.ListCopiedSelectors(source), isStored) {
			return nil
		}
		listSeries = views.ListStoredSeries
	}
	selection := e.newDeltaSelection(ctx, matchers, source.MinTime, source.MaxTime)
	selection.Limit = 1
	series, err := listSeries(ctx, epoch, selection)
	if err != nil || len(series) == 0 {
		return err
	}
	return ErrDeltaCounter.Errorf("%s would misread the OTLP deltas of %.500s; use sum_over_time, or exclude them with %s=\"\"", function, series[0], topology.TemporalityLabel)
}

// namesView is false for matchers that can also select other metric names.
func (e *Engine) namesView(matchers []*labels.Matcher) bool {
	isName := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual }
	return slices.ContainsFunc(matchers, isName) && e.config.Views.IsView(matchers)
}

func (e *Engine) newDeltaSelection(ctx context.Context, matchers []*labels.Matcher, start, end int64) summary.Selection {
	return summary.Selection{
		Tenant:      e.config.Tenant,
		MatcherSets: [][]*labels.Matcher{matchers}, MinTime: start, MaxTime: end,
		MaxBytes: e.config.Limits.MaxMemoryBytes, IsForRules: work.GetOrigin(ctx).IsReserved,
	}
}
