package tenancy

import (
	"maps"
	"time"

	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// rateRefusal is a tenant's sum of RateLimitedSamples and RateLimitedWrites in the whole cluster, and when that last increased.
type rateRefusal struct {
	count       int64
	increasedAt time.Time
}

// listRateLimited returns the tenants whose senders may be in backoff after a 503 for their rate. Only exchangeUsage calls it.
func (s *Service) listRateLimited(now time.Time) map[tenant.ID]bool {
	snapshot, limited := s.usage.snapshot.Load(), map[tenant.ID]bool{}
	if snapshot == nil {
		return limited
	}
	if s.rateRefusals == nil {
		s.rateRefusals = map[tenant.ID]rateRefusal{}
	}
	maps.DeleteFunc(s.rateRefusals, func(id tenant.ID, _ rateRefusal) bool { _, isListed := snapshot.totals[id]; return !isListed })
	for id, total := range snapshot.totals {
		last, isKnown := s.rateRefusals[id]
		count := total.RateLimitedSamples + total.RateLimitedWrites // Earlier releases report only the samples.
		if isKnown && count > last.count {                          // The count decreases when a node restarts.
			last.increasedAt = now
		}
		s.rateRefusals[id] = rateRefusal{count, last.increasedAt}
		if now.Sub(last.increasedAt) < topology.RetryTimeout*time.Millisecond && s.GetLimits(id).IngestionRate > 0 {
			limited[id] = true
		}
	}
	return limited
}

// markRateLimited tells the local replicas for which tenants the watermark must not wait.
func (s *Service) markRateLimited(published topology.Published) {
	exemptThrough := s.updateFaultBacklog(published).through
	if exemptThrough <= published.GetSettledTime() {
		exemptThrough = 0
	}
	s.config.Partitions.MarkRateLimited(s.listRateLimited(time.Now()), exemptThrough)
}

// hasOtherWriter reports whether a tenant other than id has written, as of the last exchange of usage.
func (s *Service) hasOtherWriter(id tenant.ID) bool {
	if snapshot := s.usage.snapshot.Load(); snapshot != nil {
		for other, total := range snapshot.totals {
			if other != id && total.Samples > 0 {
				return true
			}
		}
	}
	return false
}
