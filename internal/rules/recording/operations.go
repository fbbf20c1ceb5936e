package recording

import (
	"maps"
	"slices"

	"panedb/internal/rules/ruleset"
)

// Operations is the unfinished deletions and restores of a cluster. Times are Unix milliseconds.
type Operations struct {
	PendingDeletions []DeletionStatus `json:"pendingDeletions,omitempty"`
	Restores         []RestoreStatus  `json:"restores,omitempty"`
}

// DeletionStatus describes a deletion that waits until the recorded points through Watermark are stored.
type DeletionStatus struct {
	SampleRange
	Watermark int64 `json:"watermark"`
}

// RestoreStatus describes the restore of a backup whose newest sample is at NewestTime.
type RestoreStatus struct {
	NewestTime int64 `json:"newestTime"`
	// RenewedAt is at most renewalInterval before its last request.
	RenewedAt   int64 `json:"renewedAt"`
	IsAbandoned bool  `json:"isAbandoned"`
}

// ListOperations reads the local copies of the documents, and so needs no quorum.
func (s *Service) ListOperations() (operations Operations) {
	for _, pending := range s.deletions.getValue().Pending {
		selected := SampleRange{Selectors: pending.Selectors, MinTime: pending.MinTime, MaxTime: pending.MaxTime}
		operations.PendingDeletions = append(operations.PendingDeletions, DeletionStatus{selected, pending.Watermark})
	}
	leases, now := *s.restores.getValue(), s.getNow()
	for _, id := range slices.Sorted(maps.Keys(leases)) {
		if lease := leases[id]; now < lease.RenewedAt+ruleset.MaxBacklog {
			operations.Restores = append(operations.Restores, RestoreStatus{lease.NewestTime, lease.RenewedAt, !lease.isRunning(now)})
		}
	}
	return operations
}
