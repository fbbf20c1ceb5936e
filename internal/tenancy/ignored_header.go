package tenancy

import (
	"context"

	"panedb/internal/topology"
)

// RecordIgnoredHeader saves that a client names a tenant, and is served as tenant.Anonymous.
func (s *Service) RecordIgnoredHeader(ctx context.Context) {
	if s.config.Cluster.Map().ClusterVersion >= topology.ClusterVersion8 && !s.HasClientsWithIgnoredHeader() {
		ctx, cancel := context.WithTimeout(ctx, leaseRenewalAge)
		defer cancel()
		_ = s.config.Cluster.PutDocument(ctx, topology.TenantHeaderIgnoredDocument, []byte{1}) // The client's next request tries again.
	}
}

// HasClientsWithIgnoredHeader reports whether the cluster ignores tenant.Header, and has had a RecordIgnoredHeader.
func (s *Service) HasClientsWithIgnoredHeader() bool {
	document, _ := s.config.Cluster.GetDocument(topology.TenantHeaderIgnoredDocument)
	return document != nil && !s.getState().isEnabled
}
