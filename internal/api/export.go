package api

import (
	"context"
	"math"
	"net/http"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/ingest/jsonlines"
	"panedb/internal/query"
)

// exportEndpoints serve raw samples.
type exportEndpoints struct {
	queryEndpoints
	externalLabels   map[string]string
	getReplicaLabels func() []string
	checkSelectors   func(context.Context, [][]*labels.Matcher) error
}

// HandleExports adds remote read, JSON lines and federation, which adds externalLabels for tenant.Anonymous. It follows HandleQueries.
func (s *Server) HandleExports(externalLabels map[string]string, getReplicaLabels func() []string) {
	handleExport := func(pattern string, serve func(exportEndpoints, context.Context, exchange) error) {
		s.handleForm(MultiRead, pattern, func(e exchange) error {
			return s.runQuery(e, func(ctx context.Context, endpoints queryEndpoints) error {
				return serve(exportEndpoints{endpoints, externalLabels, getReplicaLabels, s.checkSelectors}, ctx, e)
			})
		})
	}
	handleExport("POST /api/v1/read", exportEndpoints.serveRemoteRead)
	for _, method := range []string{"GET", "POST"} {
		handleExport(method+" /api/v1/export", exportEndpoints.serveJSONLines)
		handleExport(method+" /federate", exportEndpoints.serveFederation)
	}
}

// warningHeader says what an export, a federation or a remote read lacks.
const warningHeader = "X-Panedb-Warning"

// openExport applies the restriction and the consistency of the form to request. If request.At is set, that is the epoch
// of an earlier export of the response, which has set the headers.
func (x exportEndpoints) openExport(ctx context.Context, e exchange, request query.ExportRequest) (*query.Export, error) {
	p, published := parameters{form: e.request.Form}, request.At
	if request.Consistency = p.getConsistency(); p.err != nil {
		return nil, p.err
	} else if err := x.checkSelectors(ctx, request.Selectors); err != nil {
		return nil, err
	}
	request.At = published
	filter, err := parseRestriction(x.engine, e.request)
	if err == nil {
		request.Selectors, err = filter.Intersect(request.Selectors)
	}
	if err != nil {
		return nil, err
	}
	export, err := runCounted(ctx, x.queries, request, request.Consistency, x.engine.OpenExport)
	if err != nil {
		return nil, err
	} else if published == nil {
		setCoverageHeaders(e.response.Header(), export.Coverage)
	}
	for _, warning := range export.Warnings {
		e.response.Header().Add(warningHeader, warning)
	}
	return export, nil
}

// maxStart is the end of the year 9999, the last of RFC 3339.
const maxStart = 253_402_300_800_000

func (x exportEndpoints) serveJSONLines(ctx context.Context, e exchange) error {
	p := parameters{form: e.request.Form}
	request := query.ExportRequest{Selectors: p.requireSelectors(x.engine), Start: p.getTimeOr("start", math.MinInt64), End: p.getTimeOr("end", math.MaxInt64)}
	if request.End < request.Start {
		p.fail("end", "a time that is not before start")
	}
	if request.Start > maxStart { // VictoriaMetrics's export also takes milliseconds.
		p.fail("start", timeFormats+", not milliseconds")
	}
	if p.getText("format") != "" {
		p.fail("format", "none, since only JSON lines are exported")
	}
	if p.err != nil {
		return p.err
	}
	export, err := x.openExport(ctx, e, request)
	if err != nil {
		return err
	}
	body := bodyStream{exchange: e, contentType: "application/stream+json; charset=utf-8"}
	var metric []byte
	return body.finish(export.VisitSeries(ctx, func(series promql.Series) error {
		metric = appendLabels(metric[:0], series.Metric)
		body.pending = jsonlines.AppendSeries(body.pending, metric, series)
		return body.flushIfFull()
	}))
}

// bodyStream sends a response whose size is unknown.
type bodyStream struct {
	exchange
	contentType string
	pending     []byte
	// reservedBytes is the capacity of pending that is in the exchange's reservation.
	reservedBytes int
	hasStarted    bool
}

func (s *bodyStream) flushIfFull() error {
	if cap(s.pending) > s.reservedBytes {
		if err := s.memory.Grow(int64(cap(s.pending) - s.reservedBytes)); err != nil {
			return err
		}
		s.reservedBytes = cap(s.pending)
	}
	if len(s.pending) < flushBytes {
		return nil
	}
	return s.flush()
}

func (s *bodyStream) flush() error {
	s.response.Header().Set("Content-Type", s.contentType)
	content := s.pending
	s.pending, s.hasStarted = s.pending[:0], true
	return writeBody(s.response, content)
}

// finish completes the response if err is nil. Otherwise it returns err, as an interruptedError once the status has been sent.
func (s *bodyStream) finish(err error) error {
	if err == nil {
		err = s.flush()
	}
	if err != nil && s.hasStarted {
		return interruptedError{err}
	}
	return err
}

// interruptedError is the failure of a response that has begun.
type interruptedError struct{ error }

func (e interruptedError) Unwrap() error { return e.error }

// abortResponse closes the connection, so that the client cannot take a part of the body for the whole.
func (s *Server) abortResponse(r *http.Request, err interruptedError) {
	if r.Context().Err() == nil {
		s.logger.Warn("Aborting a response that has begun", "path", r.URL.Path, "err", err)
	}
	panic(http.ErrAbortHandler)
}
