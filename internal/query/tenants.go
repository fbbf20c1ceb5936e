package query

import (
	"context"

	"panedb/internal/matrix"
	"panedb/internal/query/restrict"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// TenantSources replaces the fields of Config that depend on the rules of a tenant.
type TenantSources struct {
	Summaries        Summaries
	Views            Views
	DescribeCoverage func(ctx context.Context, published topology.Published, text string, steps matrix.Steps) (warnings, infos []string, err error)
}

// ForTenant returns an Engine that reads the series of id. It holds no state of its own: it shares
// the graph, the caches and the memory limits of e, whose keys all have the tenant.
func (e *Engine) ForTenant(id tenant.ID) *Engine {
	if id == e.root.config.Tenant {
		return e.root
	}
	sources := TenantSources{Summaries: e.root.config.Summaries}
	if e.config.GetTenantSources != nil {
		sources = e.config.GetTenantSources(id)
	}
	return e.root.withSources(id, sources)
}

// ForContext returns the Engine of the tenants of ctx. With none, its reads fail.
func (e *Engine) ForContext(ctx context.Context) *Engine {
	ids := tenant.ListFromContext(ctx)
	if len(ids) <= 1 {
		return e.ForTenant(tenant.FromContext(ctx))
	}
	return e.newUnionEngine(ids, nil)
}

// newUnionEngine returns an Engine that reads those series of the tenants ids that filter admits.
func (e *Engine) newUnionEngine(ids []tenant.ID, filter restrict.Filter) *Engine {
	union := &tenantUnion{ids: ids, filter: filter}
	for _, id := range ids {
		union.members = append(union.members, e.ForTenant(id))
	}
	// The zero tenant makes any read fail that bypasses the union.
	merged := e.root.withSources(tenant.ID{}, TenantSources{Summaries: unionSummaries{e.root.config.Summaries, union}, Views: union, DescribeCoverage: union.describeCoverage})
	merged.config.Forwarder = nil
	return merged
}

func (e *Engine) withSources(id tenant.ID, sources TenantSources) *Engine {
	derived := *e
	derived.config.Tenant, derived.config.Summaries = id, sources.Summaries
	derived.config.Views, derived.config.DescribeCoverage = sources.Views, sources.DescribeCoverage
	return &derived
}

// listTenants returns at least one tenant.
func (e *Engine) listTenants() []tenant.ID {
	if union, isUnion := e.config.Views.(*tenantUnion); isUnion {
		return union.ids
	}
	return []tenant.ID{e.config.Tenant}
}

// withTenant charges the jobs of ctx to the tenant of e, or to the first of several.
func (e *Engine) withTenant(ctx context.Context) context.Context {
	id := e.listTenants()[0]
	if id == tenant.Anonymous {
		return ctx
	}
	origin := work.GetOrigin(ctx)
	origin.Tenant = id
	return work.WithOrigin(ctx, origin)
}

// tenantKey is the key of a cache whose values depend on the tenant's series.
type tenantKey[Key comparable] struct {
	tenant tenant.ID
	key    Key
}

func newTenantKey[Key comparable](e *Engine, key Key) tenantKey[Key] {
	return tenantKey[Key]{e.config.Tenant, key}
}
