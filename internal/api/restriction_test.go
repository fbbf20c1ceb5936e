package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/assert"

	"panedb/internal/query/querytest"
)

func TestRestrictionIsAppliedOrRefused(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	for team, value := range map[string]float64{"a": 1, "b": 10, "c": 100} {
		cluster.Append(labels.FromStrings("__name__", "load", "team", team), querytest.HistoryStart, value)
		cluster.Append(labels.FromStrings("__name__", team+"_total", "team", team, "of_"+team, "1"), querytest.HistoryStart, value)
	}
	cluster.Publish(querytest.HistoryStart)
	server := newTestServer(cluster.Engines[0], Tokens{})
	server.HandleRules(nil)
	server.HandleMetricMetadata(func(context.Context, string) (map[string][]metadata.Metadata, error) {
		return map[string][]metadata.Metadata{"a": nil, "b": nil, "load": nil}, nil
	})
	for _, test := range []struct{ target, body, expected string }{
		{`query?query=sum(load)`, ``, `"111"]`},
		{`query?query=sum(load)&extra_label=team=a`, ``, `"1"]`},
		{`query?query=sum(load)&extra_filters={team!="a"}`, ``, `"110"]`},
		{`query?extra_filters[]={team="a"}&extra_filters[]={team="c"}`, `query=sum(load)`, `"101"]`},
		{`query?extra_filters[]={team="a"}`, `query=sum(load)&extra_filters[]={team=~"a|b"}&extra_filters={}`, `"1"]`},
		{`query?extra_label=team=a`, `query=sum(load)&extra_label=team=b`, `"result":[]`},
		{`series?match[]=load&extra_label=team=b`, ``, `"data":[{"__name__":"load","team":"b"}]`},
		{`labels?extra_label=team=b`, ``, `"data":["__name__","of_b","team"]`},
		{`label/team/values?extra_filters[]={team!="b"}`, ``, `"data":["a","c"]`},
		{`label/team/values?extra_filters[]={}`, ``, `"data":["a","b","c"]`},
		{`label/team/values?extra_filters[]={team="a"}&extra_filters[]={of_b="1"}`, ``, `"data":["a","b"]`},
		{`metadata?extra_label=team=a`, ``, `"data":{"a":null,"load":null}`},
		{`status/buildinfo?extra_label=team=a`, ``, `"success"`},
		{`rules?extra_label=team=a`, ``, `cannot restrict /api/v1/rules`},
		{`query?query=load&extra_label=team`, ``, `expected name=value`},
		{`labels?extra_filters[]=`, ``, `invalid parameter \"extra_filters[]\"`},
	} {
		request := httptest.NewRequest(http.MethodGet, "/api/v1/"+test.target, strings.NewReader(test.body))
		if test.body != "" {
			request.Method = http.MethodPost
			request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		}
		assert.Contains(t, sendRequest(server, request).Body.String(), test.expected, test.target)
	}
}

func TestUnionOfFiltersGivesTheBytesOfTheAdmittedSeries(t *testing.T) {
	newServer := func(hasOtherSeries bool) *Server {
		cluster := querytest.NewCluster(t, querytest.Options{})
		cluster.Append(labels.FromStrings("__name__", "cost", "team", "shop"), querytest.HistoryStart-1000, 0.1)
		cluster.Append(labels.FromStrings("__name__", "cost", "team", "shop"), querytest.HistoryStart, 0.2)
		cluster.Append(labels.FromStrings("__name__", "cost", "project", "cart"), querytest.HistoryStart, 0.3)
		cluster.Append(labels.FromStrings("__name__", "budget", "team", "shop"), querytest.HistoryStart, 5)
		if hasOtherSeries {
			cluster.Append(labels.FromStrings("__name__", "cost", "team", "search"), querytest.HistoryStart, 100)
		}
		cluster.Publish(querytest.HistoryStart)
		return newTestServer(cluster.Engines[0], Tokens{})
	}
	admitted, all := newServer(false), newServer(true)
	for text, expected := range map[string]string{
		`sum(sum_over_time(cost[1m]))`: `"0.6"`, `sum((sum_over_time((cost[1m])))) + count(cost)`: `"2.6"`,
		`cost[1m]`: `"0.3"`, `{team=~".+"}`: `"5"`, `quantile_over_time_by(1, cost[1m])`: `"0.`,
	} {
		parameters := url.Values{"query": {text}}
		plain := sendRequest(admitted, httptest.NewRequest(http.MethodGet, "/api/v1/query?"+parameters.Encode(), nil)).Body.String()
		parameters["extra_filters[]"] = []string{`{team="shop"}`, `{project="cart"}`, `budget`}
		restricted := sendRequest(all, httptest.NewRequest(http.MethodGet, "/api/v1/query?"+parameters.Encode(), nil)).Body.String()
		assert.Contains(t, plain, expected, text)
		assert.Equal(t, plain, restricted, text)
	}
}
