package store

import (
	"panedb/internal/store/index"
	"panedb/internal/store/source"
	"panedb/internal/topology"
)

// ListLateChanges returns, ascending by ID, the series of a metric with samples at or before
// from.Watermark that are visible at the epoch to and not at from, or that RetractSamples has removed in between.
// It may add those of a metric
// whose name has the same hash, and an empty name selects all metrics. to may be newer than the
// Reader's epoch. The cost follows the listed series.
func (r *Reader) ListLateChanges(metricName string, from, to topology.Epoch) (_ []LateChange, err error) {
	if to.Number > r.epoch.Number {
		r, err = r.store.OpenReader(to, r.tenant)
		if err != nil {
			return nil, err
		}
		defer r.Close()
	}
	defer r.guardFaults().finish(&err)
	if r.expiredNumber > 0 && from.Number <= r.expiredNumber {
		return nil, ErrEpochUnavailable.Errorf("epoch %d is older than the oldest readable epoch %d", from.Number, r.expiredNumber+1)
	}
	search := source.LateSearch{MinTag: max(from.Number, 1), EndTag: to.Number, Metric: index.HashMetricName(r.tenant, metricName), HasMetric: metricName != ""}
	search.MinTime, search.MaxTime = r.clampRange(r.barrier.cutoff, from.Watermark)
	return r.keepTenantChanges(search.ListChanges(source.Set{Index: r.view, Blocks: r.view.blocks, Heads: r.view.heads, Deletions: r.view.deletions})), nil
}
