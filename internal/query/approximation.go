package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// readsRecordedSketch reports whether a query selects points that a rule computes, or has computed, from a sketch.
func (e *Engine) readsRecordedSketch(ctx context.Context, request Request, published topology.Published, steps matrix.Steps) (bool, error) {
	if views, canApproximate := e.config.Views.(Approximator); canApproximate && views.IsApproximate(request.Query) {
		return true, nil
	}
	if request.At != nil || steps.Count == 0 || e.selectSketchMarkers(nil) == nil {
		return false, nil
	}
	plan, err := e.getPlan(request, e.getLevel(request.Query))
	if err != nil {
		return false, err
	}
	for _, input := range plan.Inputs {
		first, last := steps.Start, steps.End()
		if input.HasTime {
			first = min(max(input.Time, -maxTime), maxTime)
			last = first
		}
		read := CopiedSelector{input.Matchers, first - input.MaxAge - request.getLookbackDelta(), last - input.MinAge}
		if hasMarkers, err := e.hasSketchMarkers(ctx, published, read); hasMarkers || err != nil {
			return hasMarkers, err
		}
	}
	return false, nil
}

// selectSketchMarkers returns nil if no name that matchers select has a marker with topology.SketchPointLabel.
func (e *Engine) selectSketchMarkers(matchers []*labels.Matcher) []*labels.Matcher {
	if e.config.GetDeltaIndex == nil {
		return nil
	}
	return e.config.GetDeltaIndex().Names.SelectSketchMarkers(matchers)
}

// hasSketchMarkers reports whether a name that read selects has stored points of a sketch in its range.
func (e *Engine) hasSketchMarkers(ctx context.Context, published topology.Published, read CopiedSelector) (bool, error) {
	matchers, end := e.selectSketchMarkers(read.Matchers), min(read.MaxTime, published.Watermark)
	if matchers == nil || read.MinTime > end {
		return false, nil
	}
	markers, err := e.config.Summaries.ListSeries(ctx, published.Epoch, e.newDeltaSelection(ctx, matchers, max(read.MinTime, -maxTime), end))
	return len(markers) > 0, err
}
