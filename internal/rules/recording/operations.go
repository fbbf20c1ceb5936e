package recording

import (
	"maps"
	"slices"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
)

// Operations is the unfinished deletions and restores of a cluster. Times are Unix milliseconds.
type Operations struct {
	PendingDeletions []DeletionStatus `json:"pendingDeletions,omitempty"`
	Restores         []RestoreStatus  `json:"restores,omitempty"`
}

// DeletionStatus describes a deletion that waits until the recorded points through Watermark are stored.
type DeletionStatus struct {
	SampleRange
	// Tenant is empty for tenant.Anonymous.
	Tenant    string `json:"tenant,omitempty"`
	Watermark int64  `json:"watermark"`
}

// RestoreStatus describes the restore of a backup whose newest sample is at NewestTime.
type RestoreStatus struct {
	NewestTime int64 `json:"newestTime"`
	// RenewedAt is at most renewalInterval before its last request.
	RenewedAt   int64 `json:"renewedAt"`
	IsAbandoned bool  `json:"isAbandoned"`
}

// ListOperations reads the local copies of the documents, and so needs no quorum.
func (s *Service) ListOperations() Operations { return s.ListTenantOperations(s.Config.Tenant) }

// ListTenantOperations is the ListOperations of any tenant.
func (s *Service) ListTenantOperations(owner tenant.ID) (operations Operations) {
	for _, pending := range s.deletions.getValue().listUnapplied(owner) {
		selected := SampleRange{Selectors: pending.Selectors, MinTime: pending.MinTime, MaxTime: pending.MaxTime}
		operations.PendingDeletions = append(operations.PendingDeletions, DeletionStatus{selected, owner.GetLabelValue(), pending.Watermark})
	}
	leases, now := s.getTenantLeases(owner), s.getNow()
	for _, id := range slices.Sorted(maps.Keys(leases)) {
		if lease := leases[id]; now < lease.RenewedAt+ruleset.MaxBacklog {
			operations.Restores = append(operations.Restores, RestoreStatus{lease.NewestTime, lease.RenewedAt, !lease.isRunning(now)})
		}
	}
	return operations
}

func (s *Service) getTenantLeases(owner tenant.ID) restoreLeases {
	restores := document[restoreLeases]{cluster: s.SharedCluster, key: ruleeval.QualifyKey(owner, restoresKey)}
	return *restores.getValue()
}
