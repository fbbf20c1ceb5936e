package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/buildinfo"
	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/work"
)

// HandleQueries adds the read endpoints of the Prometheus API. It precedes HandleRules and HandleDeletion, whose selectors
// an engine parses. getEngine returns that of the tenants of a request's context.
func (s *Server) HandleQueries(getEngine func(context.Context) Engine) {
	s.getEngine = getEngine
	handleQuery := func(pattern string, serve func(queryEndpoints, context.Context, exchange) error) {
		s.handleForm(MultiRead, pattern, func(e exchange) error {
			return s.runQuery(e, func(ctx context.Context, endpoints queryEndpoints) error { return serve(endpoints, ctx, e) })
		})
	}
	for _, method := range []string{"GET", "POST"} {
		handleQuery(method+" /api/v1/query", queryEndpoints.serveInstant)
		handleQuery(method+" /api/v1/query_range", queryEndpoints.serveRange)
		handleQuery(method+" /api/v1/series", queryEndpoints.serveSeries)
		handleQuery(method+" /api/v1/labels", queryEndpoints.serveLabelNames)
		handleQuery(method+" /api/v1/label/{name}/values", queryEndpoints.serveLabelValues)
		s.HandleData(Static, method+" /api/v1/format_query", func(r *http.Request) (any, error) { return getEngine(r.Context()).FormatQuery(r.Form.Get("query")) })
		// Exemplars are not stored, so every search finds none.
		s.HandleData(Static, method+" /api/v1/query_exemplars", func(*http.Request) (any, error) { return []struct{}{}, nil })
	}
	s.HandleData(Static, "GET /api/v1/status/buildinfo", getBuildInfo)
}

type queryEndpoints struct {
	engine        Engine
	queries       *queryCounter
	canCountSteps func() bool
}

func (q queryEndpoints) serveInstant(ctx context.Context, e exchange) error {
	p := parameters{form: e.request.Form}
	request := p.getQuery()
	request.Time = p.getTime("time")
	if p.err != nil {
		return p.err
	}
	return q.serveResult(ctx, e, request, q.engine.Instant)
}

func (q queryEndpoints) serveRange(ctx context.Context, e exchange) error {
	p := parameters{form: e.request.Form}
	request := p.getQuery()
	request.Start, request.End, request.Step = p.requireTime("start"), p.requireTime("end"), p.getDuration("step").Milliseconds()
	if request.Step <= 0 {
		p.fail("step", "a duration of at least 1ms")
	}
	if request.End < request.Start {
		p.fail("end", "a time that is not before start")
	}
	if p.err != nil {
		return p.err
	}
	return q.serveResult(ctx, e, request, q.engine.Range)
}

func (q queryEndpoints) serveResult(ctx context.Context, e exchange, request query.Request, evaluate func(context.Context, query.Request) (*query.Result, error)) error {
	var err error
	if request.Filter, err = parseRestriction(q.engine, e.request); err != nil {
		return err
	}
	start := time.Now()
	var result *query.Result
	var stepSources *summary.StepSources
	runQuery := func(ctx context.Context) {
		result, err = runCounted(ctx, q.queries, request, request.Consistency, evaluate)
	}
	level := e.request.Form.Get("stats")
	if level == "all" && q.canCountSteps != nil && q.canCountSteps() {
		sources := summary.CountSteps(ctx, runQuery)
		stepSources = &sources
	} else {
		runQuery(ctx)
	}
	if err == nil {
		err = e.reserveAnswer(measureResult(result))
	}
	if err != nil {
		return err
	}
	var stats []byte
	if level != "" {
		counts := work.GetRecorded(ctx)
		encoded, _ := json.Marshal(counts.ToMap()) // Marshaling integers cannot fail.
		e.response.Header().Set("X-Panedb-Work", string(encoded))
		if level == "all" {
			const format = `{"timings":{"evalTotalTime":%[1]g,"execTotalTime":%[1]g},"samples":{"totalQueryableSamples":%d},"work":%s,"workSeconds":%s,"steps":%s}`
			encodedSeconds, _ := json.Marshal(counts.GetSecondsByKind())
			encodedSteps, _ := json.Marshal(stepSources)
			stats = fmt.Appendf(nil, format, time.Since(start).Seconds(), counts[work.SamplesDecoded], encoded, encodedSeconds, encodedSteps)
		}
	}
	writeResult(ctx, e.response, result, stats)
	return nil
}

func (q queryEndpoints) serveSeries(ctx context.Context, e exchange) error {
	if !e.request.Form.Has("match[]") {
		return ErrInvalidParameter.Errorf(`parameter "match[]" is required`)
	}
	return q.serveMetadata(ctx, e, q.engine.Series)
}

func (q queryEndpoints) serveLabelNames(ctx context.Context, e exchange) error {
	return q.serveMetadata(ctx, e, q.engine.LabelNames)
}

func (q queryEndpoints) serveLabelValues(ctx context.Context, e exchange) error {
	name := e.request.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	return q.serveMetadata(ctx, e, func(ctx context.Context, request query.MetadataRequest) (*query.MetadataResult, error) {
		return q.engine.LabelValues(ctx, name, request)
	})
}

func (q queryEndpoints) serveMetadata(ctx context.Context, e exchange, read func(context.Context, query.MetadataRequest) (*query.MetadataResult, error)) error {
	p := parameters{form: e.request.Form}
	request := p.getMetadataRequest()
	request.Selectors = p.getSelectors(q.engine)
	if p.err != nil {
		return p.err
	}
	filter, err := parseRestriction(q.engine, e.request)
	if err == nil {
		request.Selectors, err = filter.Intersect(request.Selectors)
	}
	if err != nil {
		return err
	}
	result, err := runCounted(ctx, q.queries, request, request.Consistency, read)
	if err == nil {
		err = e.reserveAnswer(measureMetadata(result))
	}
	if err == nil {
		writeMetadata(ctx, e.response, result)
	}
	return err
}

// describeRequest returns the text under which the query log lists a request.
func describeRequest(r *http.Request) string {
	if r.Form.Has("query") {
		return r.Form.Get("query")
	}
	return strings.Join(append([]string{r.URL.Path}, r.Form["match[]"]...), " ")
}

// getBuildInfo reports the Prometheus version as `version`, because Grafana
// chooses its API calls by that field.
func getBuildInfo(*http.Request) (any, error) {
	return map[string]string{
		"application":   "panedb",
		"panedbVersion": buildinfo.Version,
		"version":       buildinfo.PrometheusVersion,
		"goVersion":     runtime.Version(),
	}, nil
}
