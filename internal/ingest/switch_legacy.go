package ingest

import (
	"context"
	"slices"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp"
	"panedb/internal/tenant"
)

// applyLabelSwitch changes the labels of OTLP points in an upgraded cluster; see otlp.Request.ApplyLabelSwitch.
func (r *request) applyLabelSwitch(ctx context.Context, parsed *otlp.Request, extraLabels map[string]string) error {
	labelSwitch := &r.service.labelSwitch
	if !r.hasSwitch(labelSwitch) || r.batch.GetTenant() != tenant.Anonymous {
		return nil
	}
	switchTime, err := r.findSwitchTime(ctx, labelSwitch, parsed.GetNewestTimestamp())
	if err != nil {
		return err
	}
	r.cluster = r.service.config.View.Map() // Its version must be at least that of the document.
	return parsed.ApplyLabelSwitch(ctx, switchTime, r.newOTLPRegistry(extraLabels))
}

// saveSuccessors is saveSamples for points that may end their old series. A limit on active series
// counts those until their markers are saved, so the rows are saved again if it has refused some.
func (r *request) saveSuccessors(ctx context.Context, points []otlp.PointRows) error {
	refusals, counts := r.batch.Refusals, r.savedCounts
	err := r.saveSamples(ctx)
	if err != nil || r.batch.Refusals.Counts[batch.TooManySeries] == refusals.Counts[batch.TooManySeries] ||
		!slices.ContainsFunc(points, func(point otlp.PointRows) bool { return point.IsSuccessor }) {
		return err
	}
	r.batch.Refusals, r.savedCounts = refusals, counts
	clear(r.isRowRefused)
	return r.saveSamples(ctx)
}
