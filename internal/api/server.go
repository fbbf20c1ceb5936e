// Package api is the HTTP surface of a node: the Prometheus query API, and the
// authorization, error format and request metrics that all endpoints share.
// Other packages supply their endpoints through Handle and HandleData.
package api

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/time/rate"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/query"
	"panedb/internal/querylog"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
)

// Engine answers queries. *query.Engine implements it.
type Engine interface {
	FormatQuery(text string) (string, error)
	NormalizeQuery(text string) (string, error)
	ParseSelectors(parameter string, texts []string) ([][]*labels.Matcher, error)
	Instant(context.Context, query.Request) (*query.Result, error)
	Range(context.Context, query.Request) (*query.Result, error)
	Series(context.Context, query.MetadataRequest) (*query.MetadataResult, error)
	LabelNames(context.Context, query.MetadataRequest) (*query.MetadataResult, error)
	LabelValues(context.Context, string, query.MetadataRequest) (*query.MetadataResult, error)
	OpenExport(context.Context, query.ExportRequest) (*query.Export, error)
}

// Config configures a Server.
type Config struct {
	Tokens Tokens
	// AllowedOrigins, if not nil, matches the web pages that may read.
	AllowedOrigins *regexp.Regexp
	// RefuseWrite answers an unauthorized request to an endpoint of Write,
	// whose protocol has its own error format. If it is nil, WriteError does.
	RefuseWrite func(http.ResponseWriter, *http.Request, error)
	// ReportRefusal, if not nil, is called for a write that gets 503 before its handler, with a token that is valid or has just been replaced.
	ReportRefusal func(*http.Request)
	Budget        *budget.Budget
	// MemoryLimit is --memory-limit, which bounds the number of queries in progress. 0 is no bound.
	MemoryLimit int64
	QueryLog    *querylog.Log
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Server routes client requests. Endpoints may be added while it serves.
type Server struct {
	// CanCountSteps, if set, reports whether all peers support summary.CountSteps. Set it before HandleQueries.
	CanCountSteps func() bool
	// CanProxyTenantTokens, if set, reports whether all peers apply tenantTokenOnlyHeader. Set it before ProxyRequest.
	CanProxyTenantTokens func() bool

	mux            *http.ServeMux
	routesMutex    sync.Mutex
	routes         []Route
	getEngine      func(context.Context) Engine
	tenants        atomic.Pointer[Tenants]
	tokens         Tokens
	allowedOrigins *regexp.Regexp
	memory         *budget.Account
	queries        queryCounter
	queryLog       *querylog.Log
	refuseWrite    func(http.ResponseWriter, *http.Request, error)
	reportRefusal  func(*http.Request)
	logger         *slog.Logger
	logLimiter     rate.Sometimes

	requestDuration *prometheus.HistogramVec
	refusals        *prometheus.CounterVec
}

// NewServer returns a Server with no endpoints.
func NewServer(config Config) *Server {
	factory := promauto.With(config.Registerer)
	s := &Server{
		mux:            http.NewServeMux(),
		refuseWrite:    config.RefuseWrite,
		reportRefusal:  config.ReportRefusal,
		tokens:         config.Tokens,
		allowedOrigins: config.AllowedOrigins,
		queryLog:       config.QueryLog,
		memory:         config.Budget.NewAccount("responses", budget.ClassRead),
		queries:        queryCounter{maxCount: config.MemoryLimit / memoryPerQuery, tenantCounts: map[tenant.ID]int64{}},
		logger:         config.Logger,
		logLimiter:     rate.Sometimes{Interval: time.Second},
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "panedb_http_request_duration_seconds",
			Help:    "Duration of client requests.",
			Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30},
		}, []string{"handler"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "panedb_http_refusals_total",
			Help: "Refused read and admin requests, and unauthorized writes, by error ID.",
		}, []string{"id"}),
	}
	s.queries.hasTenants = func() bool { return s.getTenants() != nil && s.getTenants().HasTenants() }
	return s
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !s.servePreflight(w, r) {
		s.mux.ServeHTTP(w, r)
	}
}

// All replies share these header values. They have no spare capacity, so an append copies them.
var noStore, varyByTenant = []string{"no-store"}, []string{tenant.Header}

// Handle serves an http.ServeMux pattern to the clients that have access.
func (s *Server) Handle(access Access, pattern string, handler http.Handler) {
	// A web page must not be able to change a node on the viewer's loopback. Reads
	// are exempt, because a proxy in front of them may forward its own Origin.
	if access.role == writeRole || access.role == adminRole {
		handler = http.NewCrossOriginProtection().Handler(handler)
	}
	s.routesMutex.Lock()
	s.routes = append(s.routes, Route{pattern, access.IsTenantScoped()})
	s.routesMutex.Unlock()
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		start := time.Now()
		if access != Static {
			// The reply depends on the time, the token and the tenant, none of which is in the key of a cache.
			w.Header()["Cache-Control"], w.Header()["Vary"] = noStore, varyByTenant
		}
		if access.role == readRole {
			s.allowOrigin(w, r)
		}
		var config *runtimeconfig.Config
		if service := s.getTenants(); service != nil && (access.role == writeRole || access == TenantAdmin) {
			config = service.GetConfig()
		}
		tenants, err := s.authorize(access, r)
		if access == ReadConfiguration && errors.Is(err, errUnauthorized) {
			tenants, err = s.authorize(Configure, r)
		} else if failure := err; access.seesFailures && isUnavailable(failure) && s.HasAdminToken(r) {
			r, err = r.WithContext(tenant.WithConfirmation(r.Context(), func() error { return failure })), nil
		}
		if err != nil {
			// TokenHeader overrides basic authentication, and a browser would hide the response behind its login dialog.
			if r.Header.Get(TokenHeader) == "" && (errors.Is(err, errUnauthorized) || errors.Is(err, errTokenReplaced)) {
				w.Header().Set("WWW-Authenticate", `Basic realm="panedb"`)
			}
			if access == Write && s.reportRefusal != nil && s.isFault(r, err) {
				s.reportRefusal(r)
			}
			if access == Write && s.refuseWrite != nil {
				id, _ := errid.From(err)
				s.refusals.WithLabelValues(string(id)).Inc()
				s.refuseWrite(w, r, err)
			} else {
				s.WriteError(w, err)
			}
			return
		}
		if config != nil {
			r = r.WithContext(s.addConfirmation(access, tenants, r, config))
		}
		if tenants != nil {
			w.Header().Set(AppliedTenantHeader, tenant.FormatList(tenants))
		} else if access.IsTenantScoped() {
			tenants = anonymousOnly
			s.recordIgnoredHeader(r)
		}
		if tenants != nil {
			r = r.WithContext(tenant.NewContext(r.Context(), tenants...))
		}
		handler.ServeHTTP(w, r)
		s.requestDuration.WithLabelValues(pattern).Observe(time.Since(start).Seconds())
	})
}

// isFault reports whether err, from authorize, delays the write of a known sender.
func (s *Server) isFault(r *http.Request, err error) bool {
	if errors.Is(err, errTokenReplaced) {
		return s.tokens.Write != nil && s.tokens.Write.HasChangedWithin(tokenChangePeriod)
	}
	return isUnavailable(err) && s.checkClusterTokens(Write, r) == nil
}

func isUnavailable(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Unavailable
}

// HandleData serves the result of getData as the `data` of a Prometheus API
// response. The request's form is parsed before the call.
func (s *Server) HandleData(access Access, pattern string, getData func(*http.Request) (any, error)) {
	s.handleBody(access, pattern, func(e exchange) ([]byte, error) { return e.marshalData(getData) })
}

// handleBody serves the JSON that getBody returns.
func (s *Server) handleBody(access Access, pattern string, getBody func(exchange) ([]byte, error)) {
	s.handleForm(access, pattern, func(e exchange) error {
		body, err := getBody(e)
		if err == nil {
			writeJSON(e.response, http.StatusOK, body)
		}
		return err
	})
}

// marshalData returns the response that holds the result of getData, and reserves its memory.
func (e exchange) marshalData(getData func(*http.Request) (any, error)) ([]byte, error) {
	data, err := getData(e.request)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(Response[any]{Status: "success", Data: data})
	if err != nil {
		return nil, err
	}
	return body, e.memory.Grow(int64(len(body)))
}

// handleForm parses the form, calls serve, and writes the error that it returns.
func (s *Server) handleForm(access Access, pattern string, serve func(exchange) error) {
	s.Handle(access, pattern, compressResponses(func(w http.ResponseWriter, r *http.Request) {
		e := exchange{w, r, s.memory.NewReservation()}
		defer e.memory.Close()
		err := e.parseForm()
		if err == nil {
			err = checkRestrictable(r)
		}
		if err == nil {
			err = serve(e)
		}
		if interrupted, hasStarted := errors.AsType[interruptedError](err); hasStarted {
			s.abortResponse(r, interrupted)
		} else if err != nil {
			s.WriteError(w, err)
		}
	}))
}

// Response is the envelope of the Prometheus API.
type Response[Data any] struct {
	Status    string `json:"status"`
	Data      Data   `json:"data,omitempty"`
	ErrorType string `json:"errorType,omitempty"`
	ErrorID   string `json:"errorId,omitempty"`
	Error     string `json:"error,omitempty"`
}

const statusClientClosedRequest = 499

var errorFormats = map[errid.Kind]struct {
	status    int
	errorType string
}{
	errid.Internal:    {http.StatusInternalServerError, "internal"},
	errid.Invalid:     {http.StatusBadRequest, "bad_data"},
	errid.Execution:   {http.StatusUnprocessableEntity, "execution"},
	errid.Limit:       {http.StatusUnprocessableEntity, "execution"},
	errid.Unavailable: {http.StatusServiceUnavailable, "unavailable"},
	errid.Unsupported: {http.StatusUnsupportedMediaType, "bad_data"},
	errid.Timeout:     {http.StatusServiceUnavailable, "timeout"},
	errid.Canceled:    {statusClientClosedRequest, "canceled"},
	errid.Denied:      {http.StatusUnauthorized, "unauthorized"},
	errid.NotFound:    {http.StatusNotFound, "not_found"},
}

// WriteError sends err in the Prometheus API's error format.
func (s *Server) WriteError(w http.ResponseWriter, err error) {
	id, kind := errid.From(err)
	s.refusals.WithLabelValues(string(id)).Inc()
	switch kind {
	case errid.Internal:
		s.logLimiter.Do(func() { s.logger.Error("A request failed", "err", err) })
	case errid.Unavailable:
		w.Header().Set("Retry-After", "1")
	}
	format := errorFormats[kind]
	// Marshaling strings cannot fail.
	body, _ := json.Marshal(Response[any]{Status: "error", ErrorType: format.errorType, ErrorID: string(id), Error: err.Error()})
	writeJSON(w, format.status, body)
}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = writeBody(w, body)
}
