package clients

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/rules"
	"panedb/test/harness"
)

// callAsGrafana sends a form as the data source does, and returns the response's `data`.
func callAsGrafana(t *testing.T, method, address string, form url.Values) string {
	t.Helper()
	body := form.Encode()
	if method == http.MethodGet {
		address, body = address+"?"+body, ""
	}
	reply := harness.SendUntilAvailable(t, method, address, body, "Content-Type", "application/x-www-form-urlencoded", "Origin", "http://grafana.test:3000")
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	require.Equal(t, "application/json", reply.Header.Get("Content-Type"))
	var response struct {
		Status string
		Data   json.RawMessage
	}
	require.NoError(t, json.Unmarshal([]byte(reply.Body), &response))
	require.Equal(t, "success", response.Status)
	return string(response.Data)
}

func requireHealthy(t *testing.T, nodeURL string, expectedTime int) {
	require.JSONEq(t, fmt.Sprintf(`{"resultType":"scalar","result":[%d,"2"]}`, expectedTime),
		callAsGrafana(t, http.MethodPost, nodeURL+"/api/v1/query", url.Values{"query": {"1+1"}, "time": {"4"}}))
}

func TestGrafanaAddsEmptyCluster(t *testing.T) {
	t.Parallel()
	nodeURL := startNode(t)
	requireHealthy(t, nodeURL, 0) // A time past the watermark is evaluated at the watermark.
	// An empty list must not be null.
	for path, expected := range map[string]string{
		"labels": `[]`, "label/__name__/values": `[]`, "series": `[]`, "metadata": `{}`, "rules": `{"groups":[]}`, "alerts": `{"alerts":[]}`,
	} {
		require.JSONEq(t, expected, callAsGrafana(t, http.MethodGet, nodeURL+"/api/v1/"+path, url.Values{"match[]": {"up"}}), path)
	}
	// With `features`, Grafana assumes Mimir and its ruler API.
	buildInfo := callAsGrafana(t, http.MethodGet, nodeURL+"/api/v1/status/buildinfo", nil)
	require.Contains(t, buildInfo, `"version":"3.`)
	require.NotContains(t, buildInfo, "features")
}

func TestEveryCallOfGrafanaDataSource(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	ruleFile := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Never, expr: hits_total < 0, for: 5m}]}]")
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 4, "rules": ruleFile})
	end := harness.GetPaneEnd() / 60_000 * 60
	text := "# HELP hits_total Hits.\n# TYPE hits_total counter\n"
	for step := range int64(13) {
		for index, instance := range []string{"a", "b"} {
			text += fmt.Sprintf("hits_total{instance=%q,\"k8s.pod\"=\"p\"} %d %d\n", instance, 15*step*int64(index+1), (end-180+15*step)*1000)
		}
	}
	harness.Import(t, cluster.Nodes[0].URL, text)
	harness.Query(t, cluster.Nodes[0].URL, "hits_total", end*1000)
	apiURL := cluster.Nodes[1].URL + "/api/v1/"
	requireHealthy(t, cluster.Nodes[1].URL, 4)

	timeRange := fmt.Sprintf("start=%d&end=%d", end-60, end)
	const both = "GET POST"
	for _, call := range []struct{ methods, path, form, expected string }{
		{both, "query_range", timeRange + "&step=30&query=sum(irate(hits_total[1m0s]))",
			`{"resultType":"matrix","result":[{"metric":{},"values":[[END-60,"3"],[END-30,"3"],[END,"3"]]}]}`},
		// Neither a 20 s step nor an instant time is on the pane grid.
		{both, "query_range", timeRange + `&step=20&query=hits_total{instance=~"(a|c)"} * 1`,
			`{"resultType":"matrix","result":[{"metric":{"instance":"a","k8s.pod":"p"},"values":[[END-60,"120"],[END-40,"135"],[END-20,"150"],[END,"180"]]}]}`},
		{both, "query", fmt.Sprintf("time=%d.123&query=sum(hits_total)", end-1), `{"resultType":"vector","result":[{"metric":{},"value":[END-1.123,"495"]}]}`},
		{both, "series", timeRange + `&limit=40000&match[]={instance="b"}`, `[{"__name__":"hits_total","instance":"b","k8s.pod":"p"}]`},
		{both, "labels", timeRange + "&limit=40000&match[]=hits_total", `["__name__","instance","k8s.pod"]`},
		{"GET", "label/instance/values", timeRange + `&match[]={__name__=~"hits.*"}`, `["a","b"]`},
		{"GET", "label/instance/values", timeRange + "&limit=1", `["a"]`},
		{"GET", "label/U__k8s_2e_pod/values", timeRange, `["p"]`},
		{"GET", "label/__name__/values", timeRange + `&match[]={instance="a"}`, `["hits_total"]`},
		{"GET", "metadata", "limit=40000", `{"hits_total":[{"type":"counter","help":"Hits.","unit":""}]}`},
		{both, "query_exemplars", timeRange + "&query=hits_total", `[]`},
	} {
		form, err := url.ParseQuery(call.form)
		require.NoError(t, err)
		var replacements []string
		for _, offset := range []int64{60, 40, 30, 20, 1} {
			replacements = append(replacements, fmt.Sprint("END-", offset), strconv.FormatInt(end-offset, 10))
		}
		expected := strings.NewReplacer(append(replacements, "END", strconv.FormatInt(end, 10))...).Replace(call.expected)
		for method := range strings.FieldsSeq(call.methods) {
			require.JSONEq(t, expected, callAsGrafana(t, method, apiURL+call.path, form), "%s %s?%s", method, call.path, call.form)
		}
	}

	var ruleList struct{ Groups []rules.GroupStatus }
	harness.WaitUntil(t, func() error {
		require.NoError(t, json.Unmarshal([]byte(callAsGrafana(t, http.MethodGet, apiURL+"rules", nil)), &ruleList))
		if len(ruleList.Groups) == 0 {
			return fmt.Errorf("%srules lists no group", apiURL)
		}
		return nil
	})
	require.Equal(t, "hits_total < 0", ruleList.Groups[0].Rules[0].Query)

	// Grafana shows the body of a 400 as the panel's error.
	reply := harness.SendUntilAvailable(t, http.MethodGet, apiURL+"query?query=sum(", "")
	require.Equal(t, http.StatusBadRequest, reply.Status)
	require.Contains(t, reply.Body, `"errorType":"bad_data"`)
}
