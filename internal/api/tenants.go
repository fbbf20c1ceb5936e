package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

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
	// IsEnabled reports whether tenant.Header applies. With an error, that is what the node last knew.
	IsEnabled(context.Context) (bool, error)
	// RecordIgnoredHeader follows the authorization of a request whose tenant.Header does not apply.
	RecordIgnoredHeader(context.Context)
	// ConfirmConfig returns once GetConfig is as new as the last reload. RefreshConfig also covers a change without one, and always asks the coordinator.
	ConfirmConfig(context.Context) error
	RefreshConfig(context.Context) error
	// PublishChangedFile returns once GetConfig covers a change of this node's own file.
	PublishChangedFile(context.Context) error
	GetConfig() *runtimeconfig.Config
	HasTokens() bool
	// IsUnlisted reports whether the hash of a token of GetConfig is in no node's files any more.
	IsUnlisted(hash string) bool
	HasTenants() bool
	CheckQuery(ids []tenant.ID, text string, getCanonical func() string) error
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
	if !r.Form.Has("query") {
		return nil
	}
	return s.checkText(r.Context(), r.Form.Get("query"))
}

func (s *Server) checkText(ctx context.Context, text string) error {
	tenants := s.getTenants()
	if tenants == nil {
		return nil
	}
	return tenants.CheckQuery(tenant.ListFromContext(ctx), text, sync.OnceValue(func() string {
		canonical, _ := s.getEngine(ctx).NormalizeQuery(text) // An invalid query fails by itself, and one that is too large to print is compared as sent.
		return canonical
	}))
}

// checkSelectors is CheckQuery for the selectors of an export, each with its metric name inside and outside the braces.
func (s *Server) checkSelectors(ctx context.Context, selectors [][]*labels.Matcher) error {
	for _, matchers := range selectors {
		selector := parser.VectorSelector{LabelMatchers: matchers}
		err := s.checkText(ctx, selector.String())
		if index := slices.IndexFunc(matchers, isMetricName); index >= 0 && err == nil {
			selector.Name = matchers[index].Value
			err = s.checkText(ctx, selector.String())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isMetricName(matcher *labels.Matcher) bool {
	return matcher.Name == model.MetricNameLabel && matcher.Type == labels.MatchEqual
}

// ResolvePath returns the route of a path that may be Mimir's.
func ResolvePath(path string) string {
	if strings.HasPrefix(path, "/prometheus/") {
		path = path[len("/prometheus"):]
	}
	switch path {
	case "/api/v1/push":
		return "/api/v1/write"
	case "/otlp/v1/metrics":
		return "/api/v1/otlp/v1/metrics"
	}
	return path
}
