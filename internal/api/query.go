package api

import (
	"net/http"
	"runtime"
	"strings"

	"github.com/prometheus/common/model"

	"panedb/internal/buildinfo"
	"panedb/internal/compiler"
	"panedb/internal/query"
)

// HandleQueries adds the read endpoints of the Prometheus API.
func (s *Server) HandleQueries(engine Engine) {
	endpoints := queryEndpoints{engine}
	for _, method := range []string{"GET", "POST"} {
		s.handleForm(Read, method+" /api/v1/query", endpoints.serveInstant)
		s.handleForm(Read, method+" /api/v1/query_range", endpoints.serveRange)
		s.handleForm(Read, method+" /api/v1/series", endpoints.serveSeries)
		s.handleForm(Read, method+" /api/v1/labels", endpoints.serveLabelNames)
		s.handleForm(Read, method+" /api/v1/label/{name}/values", endpoints.serveLabelValues)
		s.HandleData(Read, method+" /api/v1/format_query", formatQuery)
		// Exemplars are not stored, so every search finds none.
		s.HandleData(Read, method+" /api/v1/query_exemplars", func(*http.Request) (any, error) { return []struct{}{}, nil })
	}
	s.HandleData(Read, "GET /api/v1/status/buildinfo", getBuildInfo)
}

type queryEndpoints struct{ engine Engine }

func (e queryEndpoints) serveInstant(w http.ResponseWriter, r *http.Request) error {
	p := parameters{form: r.Form}
	request := p.getQuery()
	request.Time = p.getTime("time")
	if p.err != nil {
		return p.err
	}
	result, err := e.engine.Instant(r.Context(), request)
	if err == nil {
		writeResult(w, result)
	}
	return err
}

func (e queryEndpoints) serveRange(w http.ResponseWriter, r *http.Request) error {
	p := parameters{form: r.Form}
	request := p.getQuery()
	request.Start, request.End, request.Step = p.requireTime("start"), p.requireTime("end"), p.getDuration("step")
	if request.Step <= 0 {
		p.fail("step", "a duration of at least 1ms")
	}
	if request.End < request.Start {
		p.fail("end", "a time that is not before start")
	}
	if p.err != nil {
		return p.err
	}
	result, err := e.engine.Range(r.Context(), request)
	if err == nil {
		writeResult(w, result)
	}
	return err
}

func (e queryEndpoints) serveSeries(w http.ResponseWriter, r *http.Request) error {
	if len(r.Form["match[]"]) == 0 {
		return ErrInvalidParameter.Errorf(`parameter "match[]" is required`)
	}
	return serveMetadata(w, r, func(request query.MetadataRequest) (*query.MetadataResult, error) {
		return e.engine.Series(r.Context(), request)
	})
}

func (e queryEndpoints) serveLabelNames(w http.ResponseWriter, r *http.Request) error {
	return serveMetadata(w, r, func(request query.MetadataRequest) (*query.MetadataResult, error) {
		return e.engine.LabelNames(r.Context(), request)
	})
}

func (e queryEndpoints) serveLabelValues(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	return serveMetadata(w, r, func(request query.MetadataRequest) (*query.MetadataResult, error) {
		return e.engine.LabelValues(r.Context(), name, request)
	})
}

func serveMetadata(w http.ResponseWriter, r *http.Request, read func(query.MetadataRequest) (*query.MetadataResult, error)) error {
	p := parameters{form: r.Form}
	request := p.getMetadataRequest()
	if p.err != nil {
		return p.err
	}
	result, err := read(request)
	if err == nil {
		writeMetadata(w, result)
	}
	return err
}

func formatQuery(r *http.Request) (any, error) {
	expression, err := compiler.Parser().ParseExpr(r.Form.Get("query"))
	if err != nil {
		return nil, ErrInvalidParameter.Errorf(`invalid parameter "query": %w`, err)
	}
	return expression.Pretty(0), nil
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
