package recording

import (
	"context"

	"panedb/internal/tenant"
)

// The client of a deletion repeats its call until it gets 204, also in the cluster that a restore has created.
// Unless that has the result, it takes the repetition for a new deletion, which also removes the later samples.

// DeletionResult is an applied deletion that no call has reported yet. Backups hold it as JSON.
type DeletionResult struct {
	Deletion
	AppliedAt int64 `json:"appliedAt"`
}

// listResults returns those of one tenant, without their Tenant.
func (s *deletionState) listResults(id tenant.ID, now int64) (results []DeletionResult) {
	for _, applied := range s.Unreported {
		if key := applied.getKey(); applied.Tenant == id.GetLabelValue() && s.hasResult(key, now) {
			applied.Tenant = ""
			results = append(results, DeletionResult{applied, s.Results[key]})
		}
	}
	return results
}

// addRestoredResult skips a result that has expired, or that this cluster knows or has reported since.
func (s *deletionState) addRestoredResult(result DeletionResult, now int64) {
	key := result.getKey()
	if now >= result.AppliedAt+resultLifetime || s.isCommitted(key, now) || s.ReportTimes[key] >= result.AppliedAt {
		return
	} else if s.Results == nil {
		s.Results = map[string]int64{}
	}
	result.IsRestored = true
	s.Results[key], s.Unreported = min(result.AppliedAt, now), append(s.Unreported, result.Deletion)
	s.setPartialEnd(result.Deletion)
	s.pruneUnreported(now)
}

// restoreResults takes those of the backup, unless this cluster has a watermark. Its own samples can
// then precede the first attempt, and an equal call may be the first for those.
func (s *Service) restoreResults(ctx context.Context, restore Restore) error {
	if len(restore.Source.DeletionResults) == 0 || !restore.SkipsHistory || !s.hasVersion8() {
		return nil
	}
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	if err != nil || published.Watermark != 0 {
		return err
	}
	return s.deletions.updateValue(ctx, func(next *deletionState) error {
		for _, result := range restore.Source.DeletionResults {
			result.Tenant = s.Config.Tenant.GetLabelValue()
			next.addRestoredResult(result, s.getNow())
		}
		return nil
	})
}
