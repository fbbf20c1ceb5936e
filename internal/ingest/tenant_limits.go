package ingest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/tenant"
)

// ErrRateLimited reports a tenant over its ingestion_rate. It is no fault of the cluster, so nothing waits for the retry.
var ErrRateLimited = errid.Define("tenant-rate-limit", errid.Unavailable)

// tenantState is the part of a request that the limits of its tenant need.
type tenantState struct {
	// chargedCount is positive once a part of the request has passed the rate. The others then pass too.
	chargedCount int
	droppedCount int
	// sourceHashes holds the low word of the hash of each row before relabeling. It is empty without metric_relabel_configs.
	sourceHashes []uint64
}

// changeLabels gives the rows of a client's request their final labels.
func (r *request) changeLabels(ctx context.Context, extraLabels map[string]string) error {
	r.batch.SetLabels(extraLabels)
	r.sourceHashes, r.batch.PodHashes = r.sourceHashes[:0], nil
	if tenants := r.service.config.Tenants; tenants != nil {
		if err := tenant.ConfirmAccess(ctx); err != nil {
			return err
		}
		if rules := tenants.GetLimits(r.batch.GetTenant()).RelabelConfigs; len(rules) > 0 {
			r.isEvictable = false
			for index := range r.batch.Rows {
				r.sourceHashes = append(r.sourceHashes, r.batch.Rows[index].Hash.Lo)
			}
			r.droppedCount += r.batch.RelabelRows(rules)
		}
	}
	if r.batch.RenameStateSeries() {
		r.isEvictable = false
	}
	return r.batch.Err()
}

// listSenderLabels returns otlp.Options.SenderLabels.
func (r *request) listSenderLabels() (names []string) {
	if tenants := r.service.config.Tenants; tenants != nil {
		for _, rule := range tenants.GetLimits(r.batch.GetTenant()).RelabelConfigs {
			if r.batch.IsReplicaLabel([]byte(rule.TargetLabel)) {
				for _, name := range rule.SourceLabels {
					names = append(names, string(name))
				}
			}
		}
	}
	return names
}

// applyTenantLimits follows changeLabels, and charges the rows that are not dropped to their tenant's rate.
func (r *request) applyTenantLimits() error {
	tenants, id := r.service.config.Tenants, r.batch.GetTenant()
	if tenants == nil {
		return nil
	}
	if limits := tenants.GetLimits(id); limits.IngestionRate > 0 {
		chargedCount, isAdmitted := tenants.AdmitSamples(id, r.iterateTimestamps, r.chargedCount > 0)
		if !isAdmitted {
			return newRateError(id, limits)
		}
		r.chargedCount += chargedCount
	}
	return nil
}

// iterateTimestamps skips the dropped rows.
func (r *request) iterateTimestamps(yield func(int64) bool) {
	for index := range r.batch.Rows {
		if row := &r.batch.Rows[index]; !row.IsDropped() && !yield(row.Timestamp) {
			return
		}
	}
}

// removeDroppedRows follows orderRows.
func (r *request) removeDroppedRows() {
	if r.droppedCount > 0 || len(r.mergedRows) > 0 {
		r.order = slices.DeleteFunc(r.order, func(index uint32) bool { return r.batch.Rows[index].IsDropped() })
	}
}

// recordTenantWrite follows a client's request. One that the cluster has failed is not charged, or
// the retries during a fault would use up the burst. A client cannot cause that by disconnecting.
func (r *request) recordTenantWrite(ctx context.Context, err error) {
	if tenants := r.service.config.Tenants; tenants != nil {
		if errors.Is(err, ErrRateLimited) {
			tenants.RecordRateRefusal(r.batch.GetTenant())
		}
		if r.chargedCount > 0 {
			tenants.SettleCharge(r.batch.GetTenant(), r.chargedCount, err != nil && getErrorStatus(err) == http.StatusServiceUnavailable && ctx.Err() == nil)
		}
		tenants.RecordWrite(r.batch.GetTenant(), r.savedFloats+r.savedHistograms-r.deduplicatedCount, r.batch.Refusals.GetTotal(), r.droppedCount)
	}
}

// tenantQuota is the max_global_series_per_user of a tenant. The zero value is no limit.
type tenantQuota struct {
	id       tenant.ID
	maxCount int
	// group counts all series of the tenant.
	group partition.SeriesGroup
}

// findTenantQuota takes a stored key.
func (q *seriesQuota) findTenantQuota(key []byte) tenantQuota {
	if q.tenants == nil {
		return tenantQuota{}
	}
	id := tenant.FromLabelValue(tenant.FindLabelValue(key))
	if maxCount := q.tenants.GetLimits(id).MaxSeries; maxCount > 0 {
		return tenantQuota{id, maxCount, partition.GetTenantGroup(id)}
	}
	return tenantQuota{}
}

// countFreeInTenant returns how many series the tenant can add, as far as this node knows without a verification.
func (q *seriesQuota) countFreeInTenant(quota tenantQuota) int {
	return quota.maxCount - q.partitions.CountActiveSeries(quota.group).InGroup - q.tenants.CountRemoteSeries(quota.id)
}

func (t tenantQuota) explainRefusal() string {
	return fmt.Sprintf("max_global_series_per_user of tenant %q is %d (--runtime-config), as counted", t.id, t.maxCount)
}

// isExceeded takes the counts of all partitions for the sorted groups.
func (t tenantQuota) isExceeded(groups []partition.SeriesGroup, counts claimedCounts) bool {
	index, _ := slices.BinarySearch(groups, t.group)
	total := 0
	for _, row := range counts {
		total += row[index]
	}
	return total > t.maxCount
}
