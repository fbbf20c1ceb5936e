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
	return request.batch.Refusals.Err()
}
