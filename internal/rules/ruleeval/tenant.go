package ruleeval

import (
	"context"

	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// QualifyKey returns the key of a tenant's document, or the name of its peer method. Those of other
// tenants than tenant.Anonymous need topology.ClusterVersion5. No tenant's name has a slash.
func QualifyKey(id tenant.ID, key string) string {
	if id == tenant.Anonymous {
		return key
	}
	return "tenant/" + id.String() + "/" + key
}

// WithTenant returns a context whose writes and deletions are those of Config.Tenant.
func (s *Environment) WithTenant(ctx context.Context) context.Context {
	return tenant.NewContext(ctx, s.Config.Tenant)
}

// tenantCluster has the documents of one tenant, and the cluster's topology.DeltaIndex and topology.LostEpochs.
type tenantCluster struct {
	Cluster
	id tenant.ID
}

func (c tenantCluster) GetDocument(key string) (value []byte, changed <-chan struct{}) {
	if key != topology.DeltaNamesDocument && key != topology.DeltaMarkersDocument && key != topology.LostEpochsDocument {
		key = QualifyKey(c.id, key)
	}
	return c.Cluster.GetDocument(key)
}

func (c tenantCluster) PutDocument(ctx context.Context, key string, value []byte) error {
	return c.Cluster.PutDocument(ctx, QualifyKey(c.id, key), value)
}

func (c tenantCluster) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	return c.Cluster.ReplaceDocument(ctx, QualifyKey(c.id, key), previous, value)
}
