package api

import (
	"context"
	"net/http"
	"strings"
	"time"

	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/work"
)

// AppliedTenantHeader repeats, in a reply, the tenant.Header that was applied. It is absent if that was ignored.
const AppliedTenantHeader = "X-Panedb-Tenant"

// TenantPath serves the usage of the tenant of a request.
const TenantPath = "/api/v1/status/tenant"

// Tenants is the part of tenancy.Service that a Server uses.
type Tenants interface {
	// IsEnabled reports whether tenant.Header applies.
	IsEnabled(context.Context) (bool, error)
	// ConfirmConfig returns once GetConfig is as new as the last reload. RefreshConfig also covers a change without one, and always asks the coordinator.
	ConfirmConfig(context.Context) error
	RefreshConfig(context.Context) error
	// PublishChangedFile returns once GetConfig covers a change of this node's own file.
	PublishChangedFile(context.Context) error
	GetConfig() *runtimeconfig.Config
	HasTokens() bool
	HasTenants() bool
	CheckQuery(ids []tenant.ID, text string) error
	RecordQuery(ids []tenant.ID, cost time.Duration, err error)
}

// SetTenants must precede every endpoint but those of Admin. Without it, every request is of tenant.Anonymous.
func (s *Server) SetTenants(tenants Tenants) { s.tenants.Store(&tenants) }

func (s *Server) getTenants() Tenants {
	if tenants := s.tenants.Load(); tenants != nil {
		return *tenants
	}
	return nil
}

// runQuery calls serve for a read of samples or labels, which the query log lists and its tenants are charged for.
func (s *Server) runQuery(e exchange, serve func(context.Context, queryEndpoints) error) error {
	r, tenants := e.request, s.getTenants()
	endpoints := queryEndpoints{s.getEngine(r.Context()), &s.queries, s.CanCountSteps}
	return s.queryLog.Run(r.Context(), describeRequest(r), r.RemoteAddr, func(ctx context.Context) (err error) {
		if tenants == nil {
			return serve(ctx, endpoints)
		}
		if err = s.CheckQuery(r); err == nil {
			err = serve(ctx, endpoints)
		}
		tenants.RecordQuery(tenant.ListFromContext(ctx), work.GetRecorded(ctx).GetCost(), err)
		return err
	})
}

// CheckQuery returns an error if a tenant of r has blocked its parameter "query".
func (s *Server) CheckQuery(r *http.Request) error {
	if tenants := s.getTenants(); tenants != nil && r.Form.Has("query") {
		return tenants.CheckQuery(tenant.ListFromContext(r.Context()), r.Form.Get("query"))
	}
	return nil
}

// ResolvePath returns the route of a path that may be Mimir's.
func ResolvePath(path string) string {
	switch path {
	case "/api/v1/push":
		return "/api/v1/write"
	case "/otlp/v1/metrics":
		return "/api/v1/otlp/v1/metrics"
	}
	if strings.HasPrefix(path, "/prometheus/") {
		return path[len("/prometheus"):]
	}
	return path
}
