package api

import (
	"net/http"
	"slices"

	"panedb/internal/errid"
	"panedb/internal/tenant"
)

var errInvalidTenant = errid.Define("invalid-tenant", errid.Invalid)

// Access is the token that a route requires, and the tenants that it serves. The handler of a
// tenant's route gets those from tenant.FromContext or tenant.ListFromContext. Any other gets none.
type Access struct {
	role  role
	scope scope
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
	Public, Static = Access{publicRole, staticScope}, Access{readRole, staticScope}
	// Read, Write and TenantAdmin serve one tenant. MultiRead also serves several, as "a|b".
	Read, MultiRead    = Access{readRole, tenantScope}, Access{readRole, multiTenantScope}
	Write, TenantAdmin = Access{writeRole, tenantScope}, Access{adminRole, tenantScope}
	// ClusterRead and Admin concern the whole cluster, so no tenant's token works for them.
	ClusterRead, Admin = Access{readRole, clusterScope}, Access{adminRole, clusterScope}
)

// IsTenantScoped reports whether the route serves the tenants of its request.
func (a Access) IsTenantScoped() bool { return a.scope >= tenantScope }

// Route is a registered endpoint.
type Route struct {
	Pattern string
	Access  Access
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
	if len(values) == 0 || !access.IsTenantScoped() || s.tenants == nil {
		return nil, nil
	}
	if isEnabled, err := s.tenants.IsEnabled(r.Context()); !isEnabled || err != nil {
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
	} else if len(ids) > 1 && access.scope != multiTenantScope {
		return nil, errInvalidTenant.Errorf("the header %s names %d tenants, and %s takes one", tenant.Header, len(ids), r.URL.Path)
	}
	return ids, nil
}

// authorize returns the tenants for which r may use a route.
func (s *Server) authorize(access Access, r *http.Request) ([]tenant.ID, error) {
	if err := s.tokens.authorize(access.role, r); err != nil || !access.IsTenantScoped() {
		return nil, err
	}
	ids, err := s.parseTenants(access, r)
	if ids == nil && err == nil {
		return anonymousOnly, nil
	}
	return ids, err
}
