package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/query/restrict"
)

var restrictionParameters = []string{"extra_label", "extra_filters[]", "extra_filters"}

// restrictablePaths lists the endpoints that apply restrictionParameters, or that return nothing about series.
var restrictablePaths = []string{
	"/api/v1/query", "/api/v1/query_range", "/api/v1/series", "/api/v1/labels", "/api/v1/label/{name}/values", "/api/v1/metadata",
	"/api/v1/export", "/api/v1/read", "/federate", "/api/v1/format_query", "/api/v1/query_exemplars", "/api/v1/status/buildinfo",
}

// checkRestrictable refuses a request whose endpoint would ignore its restriction.
func checkRestrictable(r *http.Request) error {
	index := slices.IndexFunc(restrictionParameters, r.Form.Has)
	if _, path, _ := strings.Cut(r.Pattern, " "); index >= 0 && !slices.Contains(restrictablePaths, path) {
		return ErrInvalidParameter.Errorf("invalid parameter %q: it cannot restrict %s; send the request without it", restrictionParameters[index], path)
	}
	return nil
}

// parseRestriction returns the series that a request may read. Those of its URL and of its body
// both apply, so a client cannot widen what a proxy has added to the URL.
func parseRestriction(engine Engine, r *http.Request) (restrict.Filter, error) {
	if !slices.ContainsFunc(restrictionParameters, r.Form.Has) {
		return nil, nil
	}
	var required []*labels.Matcher
	for _, pair := range r.Form["extra_label"] {
		name, value, hasValue := strings.Cut(pair, "=")
		if name == "" || !hasValue {
			return nil, ErrInvalidParameter.Errorf(`invalid parameter "extra_label": got %.100q, expected name=value`, pair)
		}
		required = append(required, labels.MustNewMatcher(labels.MatchEqual, name, value))
	}
	filter := restrict.Filter{required}
	for _, form := range []url.Values{r.URL.Query(), r.PostForm} {
		selectors, err := engine.ParseSelectors("extra_filters[]", slices.Concat(form["extra_filters[]"], form["extra_filters"]))
		if err == nil {
			filter, err = filter.Intersect(restrict.NewFilter(selectors))
		}
		if err != nil {
			return nil, err
		}
	}
	return filter, nil
}
