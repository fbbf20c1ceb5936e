package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"panedb/internal/errid"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
)

var errInvalidTenant = errid.Define("invalid-tenant", errid.Invalid)

// Access is the token that a route requires, and the tenants that it serves. The handler of a
// tenant's route gets those from tenant.FromContext or tenant.ListFromContext. Any other gets none,
// except that one of ClusterRead gets those that a header names, and must then show nothing of others.
type Access struct {
	role            role
	scope           scope
	isConfiguration bool
}

// role names a token of Tokens. The admin token has every role.
type role string

const (
	publicRole role = "public"
	readRole   role = "read"
	writeRole  role = "write"
	adminRole  role = "admin"
)

type scope uint8

const (
	// clusterScope can show or change the state of any tenant.
	clusterScope scope = iota
	// staticScope gives every client the same reply.
	staticScope
	tenantScope
	multiTenantScope
)

// The kinds of route.
var (
	// Public needs no token, and Static any that can read. Neither shows stored data.
	Public, Static = Access{role: publicRole, scope: staticScope}, Access{role: readRole, scope: staticScope}
	// Read, Write and TenantAdmin serve one tenant. MultiRead also serves several, as "a|b".
	Read, MultiRead    = Access{role: readRole, scope: tenantScope}, Access{role: readRole, scope: multiTenantScope}
	Write, TenantAdmin = Access{role: writeRole, scope: tenantScope}, Access{role: adminRole, scope: tenantScope}
	// Configure changes the rules of one tenant, with the token of Write, or the admin token for tenant.Anonymous.
	// ReadConfiguration takes that token or the one of Read, since the tools that change rules read them first.
	Configure         = Access{role: writeRole, scope: tenantScope, isConfiguration: true}
	ReadConfiguration = Access{role: readRole, scope: tenantScope, isConfiguration: true}
	// ClusterRead and Admin concern the whole cluster, so no tenant's token works for them.
	ClusterRead, Admin = Access{role: readRole, scope: clusterScope}, Access{role: adminRole, scope: clusterScope}
)

// IsTenantScoped reports whether the route serves the tenants of its request.
func (a Access) IsTenantScoped() bool { return a.scope >= tenantScope }

// Route is a registered endpoint.
type Route struct {
	Pattern        string `json:"pattern"`
	IsTenantScoped bool   `json:"isTenantScoped"`
}

// ListRoutes returns the endpoints in the order of their registration.
func (s *Server) ListRoutes() []Route {
	s.routesMutex.Lock()
	defer s.routesMutex.Unlock()
	return slices.Clone(s.routes)
}

var (
	anonymousOnly   = []tenant.ID{tenant.Anonymous}
	tenantHeaderKey = http.CanonicalHeaderKey(tenant.Header)
)

// parseTenants returns the tenants that the header of r names, or nil if it is absent or ignored.
func (s *Server) parseTenants(access Access, r *http.Request) ([]tenant.ID, error) {
	values := r.Header[tenantHeaderKey]
	tenants := s.getTenants()
	if len(values) == 0 || !access.IsTenantScoped() && access != ClusterRead || tenants == nil {
		return nil, nil
	}
	if isEnabled, err := tenants.IsEnabled(r.Context()); !isEnabled || err != nil {
		return nil, err
	}
	// A proxy that appends its header must not lose to that of its client.
	if slices.ContainsFunc(values, func(value string) bool { return value != values[0] }) {
		return nil, errInvalidTenant.Errorf("the header %s occurs %d times, with different values", tenant.Header, len(values))
	} else if values[0] == "" {
		return nil, nil
	}
	ids, err := tenant.ParseList(values[0])
	if err != nil {
		return nil, errInvalidTenant.Errorf("the header %s: %w", tenant.Header, err)
	} else if len(ids) > 1 && access.scope == tenantScope {
		return nil, errInvalidTenant.Errorf("the header %s names %d tenants, and %s takes one", tenant.Header, len(ids), r.URL.Path)
	}
	return ids, nil
}

// authorize returns the tenants that r names, if it may use a route for them.
func (s *Server) authorize(access Access, r *http.Request) ([]tenant.ID, error) {
	ids, headerErr := s.parseTenants(access, r)
	if _, kind := errid.From(headerErr); headerErr != nil && kind != errid.Invalid {
		return nil, headerErr
	}
	if access == Configure && headerErr == nil && (ids == nil || ids[0] == tenant.Anonymous) {
		// Its groups join the operator's rule files and page the operator's Alertmanagers, and every sender has its write token.
		if !s.HasAdminToken(r) {
			return nil, errUnauthorized.Errorf("the rule groups of the tenant %s require the admin token (--admin-token-file); name another tenant in %s", tenant.Anonymous, tenant.Header)
		}
		return ids, nil
	}
	tenants := s.getTenants()
	err := s.tokens.authorize(access.role, r, tenants != nil && tenants.HasTokens())
	if access == Configure && err == nil && s.tokens.Write == nil && s.tokens.Read != nil && !s.HasAdminToken(r) {
		// A rule reads series, which open writes must not allow.
		err = errUnauthorized.Errorf("this node has --read-token-file without --write-token-file, so rule groups require the admin token")
	}
	if err == nil || tenants == nil || getToken(r) == "" || access.scope == clusterScope || access.role == adminRole {
		return ids, cmp.Or(err, headerErr)
	} else if headerErr == nil && hasTenantToken(tenants.GetConfig(), access, ids, r) {
		return ids, nil
	} else if ids == nil {
		return nil, err
	}
	// A sender drops its samples after a 401, so old documents must not cause one.
	if err := tenants.Synchronize(r.Context()); err != nil || hasTenantToken(tenants.GetConfig(), access, ids, r) {
		return ids, err
	}
	return nil, err
}

// hasTenantToken reports whether r has a token of the one tenant of ids, or of any tenant for a route of Static.
func hasTenantToken(config *runtimeconfig.Config, access Access, ids []tenant.ID, r *http.Request) bool {
	hash := runtimeconfig.HashToken(getToken(r))
	hasToken := func(overrides *runtimeconfig.Overrides) bool {
		if access.role == writeRole {
			return slices.Contains(overrides.WriteTokens, hash)
		}
		return slices.Contains(overrides.ReadTokens, hash)
	}
	switch {
	case access.scope == staticScope:
		return slices.ContainsFunc(slices.Collect(maps.Values(config.Overrides)), hasToken)
	case ids == nil:
		return hasToken(config.Get(tenant.Anonymous))
	}
	return len(ids) == 1 && hasToken(config.Get(ids[0]))
}
