package ingest

import (
	"context"

	"panedb/internal/partition"
)

// SaveMetadata saves entries for the tenant of ctx, as a write without samples does. They have fitted in the source
// of a backup, where the order of the tenants decided, so the share of all tenants does not apply.
func (s *Service) SaveMetadata(ctx context.Context, entries []partition.MetricMetadata) error {
	request, err := s.startTenantRequest(ctx)
	if err != nil {
		return err
	}
	defer request.release()
	for _, entry := range entries {
		request.batch.AddMetadata(entry.Family, entry.Metadata)
	}
	request.flags = partition.FromArchive
	return request.saveMetadata(ctx)
}
