package summary

import (
	"panedb/internal/changelist"
	"panedb/internal/fanout"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

// Validity says which settled steps of one summary may have changed, up to some epoch.
type Validity struct {
	// Without IsKnown, any may have.
	IsKnown bool
	// Changes has the times of steps.
	Changes changelist.List
	// RewriteEpoch is the number of the first epoch that shows all rewrites of any metric.
	RewriteEpoch uint64
	// MinTime is that of the first step that reads no expired sample.
	MinTime int64
}

func getValidity(b fanout.Bounds, d *descriptor) Validity {
	return Validity{true, b.ListChanges(d.summary.Tenant, d.metricNames).ConvertToSteps(d.minSampleAge, d.maxSampleAge), b.RewriteEpoch, b.RetentionCutoff + d.maxSampleAge}
}

// confirms reports whether the steps in a time range, which were settled at the epoch with the number from, are equal at to.
func (v Validity) confirms(from, to uint64, minTime, maxTime int64) bool {
	return from <= to && minTime >= v.MinTime && !v.Changes.HasChange(from, to, minTime, maxTime)
}

func (v Validity) getLastEpoch() uint64 { return max(v.Changes.GetLastEpoch(), v.RewriteEpoch) }

// GetGeneration returns 0, or a number that is equal at two epochs only if no change and no rewrite lies between them.
func (v Validity) GetGeneration(epoch topology.Epoch) uint64 {
	if !v.IsKnown || v.getLastEpoch() > epoch.Number {
		return 0
	}
	return v.getLastEpoch() + 1
}

// newCoarseValidity returns the Validity with only a getLastEpoch.
func newCoarseValidity(lastEpoch uint64, minTime int64) Validity {
	return Validity{true, changelist.List{changelist.NewUnknownChange(lastEpoch)}, lastEpoch, minTime}
}

// addRequest sets the summary and the partitions of request, and appends it.
func addRequest(e *fanout.Evaluation, d *descriptor, request operator.Request, previous topology.Epoch) {
	request.Summary, request.Partitions = d.summary, d.partitions
	e.Requests, e.Previous = append(e.Requests, request), append(e.Previous, previous)
	e.AddMetricNames(d.metricNames)
}
