package ingest

import (
	"context"

	"panedb/internal/partition"
)

// SaveMetadata saves entries for the tenant of ctx, as a write without samples does.
func (s *Service) SaveMetadata(ctx context.Context, entries []partition.MetricMetadata) error {
	request, err := s.startTenantRequest(ctx)
	if err != nil {
		return err
	}
	defer request.release()
	for _, entry := range entries {
		request.batch.AddMetadata(entry.Family, entry.Metadata)
	}
	if err := request.saveMetadata(ctx); err != nil {
		return err
	}
	// The samples of a restore matter more, and senders repeat their metadata.
	if refusal := request.batch.Refusals.Err(); refusal != nil {
		s.config.Logger.Warn("Restored metric metadata is refused", "tenant", request.batch.GetTenant(), "err", refusal)
	}
	return nil
}
