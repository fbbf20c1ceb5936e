package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"panedb/internal/rules"
)

// Rules reports and reloads the cluster's rules. It acts on the tenant of each context.
type Rules interface {
	ListRules(context.Context, rules.Filter) (rules.RuleList, error)
	ListAlerts(context.Context) ([]rules.Alert, error)
	Reload(context.Context) error
}

// HandleRules adds /api/v1/rules, /api/v1/alerts, /-/reload, and /graph for the links in alerts.
func (s *Server) HandleRules(service Rules) {
	s.Handle(Static, "GET /graph", http.HandlerFunc(redirectGraphLink))
	s.HandleData(Read, "GET /api/v1/rules", func(r *http.Request) (any, error) {
		p := parameters{form: r.Form}
		filter := p.getRuleFilter(s.getEngine(r.Context()))
		if p.err != nil {
			return nil, p.err
		}
		return service.ListRules(r.Context(), filter)
	})
	s.HandleData(Read, "GET /api/v1/alerts", func(r *http.Request) (any, error) {
		alerts, err := service.ListAlerts(r.Context())
		return map[string]any{"alerts": alerts}, err
	})
	for _, method := range []string{http.MethodPost, http.MethodPut} {
		s.HandleData(Admin, fmt.Sprintf("%s /-/reload", method), func(r *http.Request) (any, error) {
			return nil, service.Reload(r.Context())
		})
	}
}

func (p *parameters) getRuleFilter(engine Engine) rules.Filter {
	listValues := func(name string) []string { return slices.Concat(p.form[name+"[]"], p.form[name]) } // Mimir takes both forms.
	filter := rules.Filter{
		Type:  strings.ToLower(p.getText("type")),
		Names: listValues("rule_name"), Groups: listValues("rule_group"), Files: listValues("file"), Selectors: p.getSelectors(engine),
	}
	if filter.Type != "" && filter.Type != "alert" && filter.Type != "record" {
		p.fail("type", `"alert" or "record"`)
	}
	filter.GroupLimit, filter.GroupToken = p.getInteger("group_limit", 0), p.getText("group_next_token")
	if filter.GroupLimit <= 0 && (p.getText("group_limit") != "" || filter.GroupToken != "") {
		p.fail("group_limit", "a positive integer")
	}
	if text := p.getText("exclude_alerts"); text != "" {
		var err error
		if filter.ExcludeAlerts, err = strconv.ParseBool(text); err != nil {
			p.fail("exclude_alerts", "true or false")
		}
	}
	return filter
}

// redirectGraphLink opens a link in Prometheus's format on the query page. The
// location is relative, so that it keeps the path prefix of a proxy.
func redirectGraphLink(w http.ResponseWriter, r *http.Request) {
	page := "./"
	if name := r.URL.Query().Get("tenant"); name != "" {
		page += "?tenant=" + url.QueryEscape(name)
	}
	w.Header().Set("Location", page+"#query?"+url.Values{"query": {r.URL.Query().Get("g0.expr")}}.Encode())
	w.WriteHeader(http.StatusFound)
}
