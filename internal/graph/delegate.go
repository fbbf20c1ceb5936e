package graph

import (
	"panedb/internal/matrix"
	"panedb/internal/summary"
)

// An answer whose data the nodes cannot handle, such as native histograms, still keeps its
// settled steps. It delegates the others to the ordinary evaluator.

// GetDelegatedSteps reports whether the caller must evaluate the returned steps itself,
// and then call FinishDelegated instead of Finish.
func (r *Refresh) GetDelegatedSteps() (steps matrix.Steps, isDelegated bool) {
	return r.request.Steps.Slice(r.settledCount, r.request.Steps.Count), r.isDelegated
}

// FinishDelegated returns all points of the request, given those of the delegated steps.
// hasAnnotations reports that their evaluation added any.
func (r *Refresh) FinishDelegated(points *matrix.Matrix, hasAnnotations bool, results []summary.Result) (*matrix.Matrix, error) {
	var cause error
	for _, read := range r.reads {
		if !read.acceptStamp(results, r.request.Epoch.Number) {
			cause = errUnsupported
		}
	}
	next, err := r.beginVersion()
	if err != nil {
		return nil, err
	}
	if r.settledCount > 0 {
		steps := r.request.Steps
		points, err = r.concatenateParts(steps, r.previous.points.SelectSteps(steps.Slice(0, r.settledCount)), points)
		if err != nil {
			return nil, err
		}
	}
	next.points = points
	if hasAnnotations || points.Histograms != nil || points.Steps.Count == 1 {
		next = &version{epoch: next.epoch, points: emptyVersion.points}
	}
	r.graph.finishRefresh(r, r.getStoredVersion(next), cause, true)
	return points, nil
}
