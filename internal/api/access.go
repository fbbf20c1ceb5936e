package api

import (
	"cmp"
	"context"
	"errors"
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
	// seesFailures passes the 503 of an unconfirmed tenant to the handler, as the result of tenant.ConfirmAccess.
	seesFailures bool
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
	// tenantDeletion is TenantAdmin for a call whose repetition depends on the time of a failed attempt.
	tenantDeletion = Access{role: adminRole, scope: tenantScope, seesFailures: true}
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
// If the node cannot confirm whether it applies, they follow from what the node last knew, and come with that error.
func (s *Server) parseTenants(access Access, r *http.Request) ([]tenant.ID, error) {
	values := r.Header[tenantHeaderKey]
	tenants := s.getTenants()
	if len(values) == 0 || !access.IsTenantScoped() && access != ClusterRead || tenants == nil {
		return nil, nil
	}
	isEnabled, unconfirmedErr := tenants.IsEnabled(r.Context())
	if !isEnabled || unconfirmedErr != nil && !access.seesFailures {
		return nil, unconfirmedErr
	}
	// A proxy that appends its header must not lose to that of its client.
	if slices.ContainsFunc(values, func(value string) bool { return value != values[0] }) {
		return nil, errInvalidTenant.Errorf("the header %s occurs %d times, with different values", tenant.Header, len(values))
	} else if values[0] == "" {
		return nil, unconfirmedErr
	}
	ids, err := tenant.ParseList(values[0])
	if err != nil {
		return nil, errInvalidTenant.Errorf("the header %s: %w", tenant.Header, err)
	} else if len(ids) > 1 && access.scope == tenantScope {
		return nil, errInvalidTenant.Errorf("the header %s names %d tenants, and %s takes one", tenant.Header, len(ids), r.URL.Path)
	}
	return ids, unconfirmedErr
}

// recordIgnoredHeader takes a request that is served as tenant.Anonymous. TenantPath is how a client asks whether the header applies.
func (s *Server) recordIgnoredHeader(r *http.Request) {
	if name, tenants := r.Header.Get(tenant.Header), s.getTenants(); name != "" && name != tenant.Anonymous.String() && tenants != nil && r.URL.Path != TenantPath {
		tenants.RecordIgnoredHeader(r.Context())
	}
}

// authorize returns the tenants that r names, if it may use a route for them. For Write, the handler must also call tenant.ConfirmAccess.
func (s *Server) authorize(access Access, r *http.Request) ([]tenant.ID, error) {
	ids, headerErr := s.parseTenants(access, r)
	if _, kind := errid.From(headerErr); headerErr != nil && kind != errid.Invalid {
		return ids, headerErr
	} else if headerErr != nil {
		return nil, cmp.Or(s.checkClusterTokens(access, r), headerErr)
	}
	isTenantToken, err := s.checkTokens(access, ids, r)
	switch tenants := s.getTenants(); {
	case !access.IsTenantScoped():
		return ids, err
	case isTenantToken && access != Write:
		err = tenants.ConfirmConfig(r.Context())
	case errors.Is(err, errUnauthorized) && s.acceptsTenantTokens(access, ids, r):
		// A sender drops its samples after a 401, so only the current configuration may cause one.
		if err = nil; access == Write {
			err = tenants.PublishChangedFile(r.Context())
		}
		if err == nil {
			err = tenants.RefreshConfig(r.Context())
		}
	default:
		return ids, err
	}
	if err == nil {
		_, err = s.checkTokens(access, ids, r)
	}
	return ids, err
}

// addConfirmation returns the context of r for tenant.ConfirmAccess. config is the runtime configuration before authorize.
func (s *Server) addConfirmation(access Access, ids []tenant.ID, r *http.Request, config *runtimeconfig.Config) context.Context {
	return tenant.WithConfirmation(r.Context(), func() error {
		tenants := s.getTenants()
		err := tenants.ConfirmConfig(r.Context())
		if err == nil && tenants.GetConfig() != config {
			_, err = s.checkTokens(access, ids, r)
		}
		return err
	})
}

// checkTokens decides by the node's copy of the runtime configuration, which may be old.
func (s *Server) checkTokens(access Access, ids []tenant.ID, r *http.Request) (isTenantToken bool, err error) {
	if changesAnonymousRules(access, ids) && !s.HasAdminToken(r) {
		return false, errUnauthorized.Errorf("the rule groups of the tenant %s require the admin token (--admin-token-file); name another tenant in %s", tenant.Anonymous, tenant.Header)
	}
	err = s.checkClusterTokens(access, r)
	if err == nil || !s.acceptsTenantTokens(access, ids, r) {
		return false, err
	}
	switch tenants, hash := s.getTenants(), runtimeconfig.HashToken(getToken(r)); {
	case !hasTenantToken(tenants.GetConfig(), access, ids, hash):
	case !tenants.IsUnlisted(hash):
		return true, nil
	case access == Write:
		return false, errTokenReplaced.Errorf("no node's --runtime-config or token file lists this token any more; restore the file, or give the sender a new token")
	}
	return false, err
}

// changesAnonymousRules needs the admin token: those groups join the operator's rule files and page the operator's Alertmanagers.
func changesAnonymousRules(access Access, ids []tenant.ID) bool {
	return access == Configure && (ids == nil || ids[0] == tenant.Anonymous)
}

func (s *Server) checkClusterTokens(access Access, r *http.Request) error {
	if r.Header.Get(tenantTokenOnlyHeader) != "" {
		return errUnauthorized.Errorf("the node that received the request does not accept its token as the cluster's")
	} else if access == Configure && s.tokens.Write == nil && s.tokens.Read != nil && !s.HasAdminToken(r) {
		// A rule reads series, which open writes must not allow.
		return errUnauthorized.Errorf("this node has --read-token-file without --write-token-file, so rule groups require the admin token")
	}
	tenants := s.getTenants()
	return s.tokens.authorize(access.role, r, tenants != nil && tenants.HasTokens())
}

// CanReadCluster reports whether r may use the routes of ClusterRead.
func (s *Server) CanReadCluster(r *http.Request) bool {
	return s.checkClusterTokens(ClusterRead, r) == nil
}

// HasWriteToken reports whether the node has a write token, and r has that or its tenant's. It waits for nothing.
func (s *Server) HasWriteToken(r *http.Request) bool {
	ids, _ := tenant.ParseList(r.Header.Get(tenant.Header)) // Without a valid header, the tenant is tenant.Anonymous.
	_, err := s.checkTokens(Write, ids, r)
	return s.tokens.Write != nil && err == nil
}

// acceptsTenantTokens reports whether some runtime configuration would allow r.
func (s *Server) acceptsTenantTokens(access Access, ids []tenant.ID, r *http.Request) bool {
	return s.getTenants() != nil && getToken(r) != "" && access.scope != clusterScope && access.role != adminRole && len(ids) <= 1 && !changesAnonymousRules(access, ids)
}

// hasTenantToken reports whether hash is that of a token of the one tenant of ids, or of any tenant for a route of Static.
func hasTenantToken(config *runtimeconfig.Config, access Access, ids []tenant.ID, hash string) bool {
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
	return hasToken(config.Get(ids[0]))
}
