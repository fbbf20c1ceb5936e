package clients

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/config"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/jsonlines"
	"panedb/test/harness"
)

const exportAdminToken = "admin-token-of-the-export-tests"

// startExportCluster returns the URL of a node whose admin token is exportAdminToken.
func startExportCluster(t *testing.T, nodeCount int, options map[string]any) string {
	all := map[string]any{"partitions": 4, "admin-token-file": harness.WriteFile(t, "admin-token", exportAdminToken)}
	maps.Copy(all, options)
	return harness.StartCluster(t, nodeCount, all).Nodes[0].URL
}

func appendLines(lines []byte, series promql.Series) []byte {
	metric, _ := series.Metric.MarshalJSON()
	return jsonlines.AppendSeries(lines, metric, series)
}

// formatHistory returns JSON lines, in label order, with sampleCount samples up to end in each series.
func formatHistory(end int64, hostCount, sampleCount int) string {
	var lines []byte
	for _, name := range []string{"latency", "load"} {
		for host := range hostCount {
			series := promql.Series{Metric: labels.FromStrings("__name__", name, "instance", fmt.Sprintf("10.0.%04d", host), "team", []string{"a", "b"}[host%2])}
			for index := range sampleCount {
				timestamp := end - int64(sampleCount-1-index)*15_000
				if name == "load" {
					series.Floats = append(series.Floats, promql.FPoint{T: timestamp, F: float64(host) + float64(index)/7})
				} else if host == 0 {
					series.Histograms = append(series.Histograms, promql.HPoint{T: timestamp, H: tsdbutil.GenerateTestFloatHistogram(int64(index)).Compact(0)})
				}
			}
			if host == 1 && name == "load" {
				series.Floats[sampleCount-1].F = math.Float64frombits(value.StaleNaN)
			}
			lines = appendLines(lines, series)
		}
	}
	return string(lines)
}

func importLines(t *testing.T, nodeURL, lines string) {
	reply, err := harness.Send("POST", nodeURL+"/api/v1/import", lines, "X-Panedb-Token", exportAdminToken)
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
}

// describeLines returns one text for each series, whatever the division into lines and the layout of histograms.
func describeLines(t *testing.T, lines string) (described []string) {
	var previous labels.Labels
	require.NoError(t, jsonlines.Decode(strings.NewReader(lines), func(int64) error { return nil }, func(series promql.Series) error {
		var text strings.Builder
		for _, point := range series.Floats {
			fmt.Fprintf(&text, " %d:%x", point.T, math.Float64bits(point.F))
		}
		for _, point := range series.Histograms {
			fmt.Fprintf(&text, " %d:%s", point.T, point.H)
		}
		if !labels.Equal(previous, series.Metric) {
			described, previous = append(described, series.Metric.String()), series.Metric
		}
		described[len(described)-1] += text.String()
		return nil
	}))
	return described
}

func getBody(t *testing.T, address string, form url.Values) string {
	reply := harness.SendUntilAvailable(t, "GET", address+"?"+form.Encode(), "")
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	return reply.Body
}

// readRemotely returns, as JSON lines, what Prometheus's client gets for all series.
func readRemotely(t *testing.T, address string, responseType prompb.ReadRequest_ResponseType) string {
	parsed, err := url.Parse(address)
	require.NoError(t, err)
	client, err := remote.NewReadClient(t.Name(), &remote.ClientConfig{
		URL: &config.URL{URL: parsed}, Timeout: model.Duration(harness.Timeout), ChunkedReadLimit: 5e7, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{responseType},
	})
	require.NoError(t, err)
	matchers := []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: "l.+"}}
	set, err := client.Read(t.Context(), &prompb.Query{EndTimestampMs: time.Now().UnixMilli(), Matchers: matchers}, false)
	require.NoError(t, err)
	var lines []byte
	for seen := map[string]bool{}; set.Next(); {
		series, points := promql.Series{Metric: set.At().Labels()}, set.At().Iterator(nil)
		require.False(t, seen[series.Metric.String()], "the client takes a second frame for another series")
		seen[series.Metric.String()] = true
		for kind := points.Next(); kind != chunkenc.ValNone; kind = points.Next() {
			if kind == chunkenc.ValFloat {
				timestamp, number := points.At()
				series.Floats = append(series.Floats, promql.FPoint{T: timestamp, F: number})
			} else {
				timestamp, histogram := points.AtFloatHistogram(nil)
				series.Histograms = append(series.Histograms, promql.HPoint{T: timestamp, H: histogram.Copy()})
			}
		}
		require.NoError(t, points.Err())
		lines = appendLines(lines, series)
	}
	require.NoError(t, set.Err())
	return string(lines)
}

func TestExportsOfManyPagesEqualTheImportedLines(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]struct{ hostCount, sampleCount int }{"many series": {600, 400}, "long series": {3, 70_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodeURL, end := startExportCluster(t, 3, map[string]any{"query-max-memory": "1MiB"}), getPaneEnd()
			lines := formatHistory(end, size.hostCount, size.sampleCount)
			importLines(t, nodeURL, lines)
			expected, form := describeLines(t, lines), url.Values{"match[]": {`{team="a"}`, `{__name__=~"l.+"}`}, "min_watermark": {harness.FormatTime(end)}}
			require.True(t, slices.Equal(expected, describeLines(t, getBody(t, nodeURL+"/api/v1/export", form))))
			for _, responseType := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS, prompb.ReadRequest_SAMPLES} {
				require.True(t, slices.Equal(expected, describeLines(t, readRemotely(t, nodeURL+"/api/v1/read", responseType))), responseType)
			}
			restricted := slices.DeleteFunc(expected, func(series string) bool { return !strings.Contains(series, `team="b"`) })
			form.Set("extra_label", "team=b")
			require.True(t, slices.Equal(restricted, describeLines(t, getBody(t, nodeURL+"/api/v1/export", form))))
			require.True(t, slices.Equal(restricted, describeLines(t, readRemotely(t, nodeURL+"/api/v1/read?extra_label=team=b", prompb.ReadRequest_STREAMED_XOR_CHUNKS))))
		})
	}
}

func TestImportOfOldLinesNeedsTheAdminToken(t *testing.T) {
	t.Parallel()
	nodeURL, end := startExportCluster(t, 1, nil), getPaneEnd()
	format := `{"metric":{"__name__":"x"},"values":[%d],"timestamps":[%d]}`
	require.Equal(t, http.StatusNoContent, harness.SendUntilAvailable(t, "POST", nodeURL+"/api/v1/import?extra_label=a=b", fmt.Sprintf(format, 1, end)).Status)
	require.Equal(t, map[string]float64{`x{a="b"}`: 1}, harness.Query(t, nodeURL, "x", end))
	old := end - time.Hour.Milliseconds()
	reply := harness.SendUntilAvailable(t, "POST", nodeURL+"/api/v1/import", fmt.Sprintf(format, 2, old))
	require.Equal(t, http.StatusBadRequest, reply.Status)
	require.Contains(t, reply.Body, "sample-too-late")
	require.Empty(t, harness.Query(t, nodeURL, "x", old))
	importLines(t, nodeURL, fmt.Sprintf(format, 2, old))
	require.Equal(t, map[string]float64{"x": 2}, harness.Query(t, nodeURL, "x", old))
}

func TestVmctlLoadsPrometheusBlocks(t *testing.T) {
	t.Parallel()
	nodeURL, end, text := startExportCluster(t, 3, nil), getPaneEnd()/1000-3600, ""
	for _, instance := range []string{"a", "b"} {
		for index := range int64(600) {
			text += fmt.Sprintf("temperature{instance=%q} %d.5 %d\n", instance, index, end-60*(599-index))
		}
	}
	blocks := t.TempDir()
	output, err := exec.Command(harness.FindProgram(t, "promtool"), "tsdb", "create-blocks-from", "openmetrics", harness.WriteFile(t, "history.txt", text+"# EOF\n"), blocks).CombinedOutput()
	require.NoError(t, err, "%s", output)
	command := fmt.Sprintf("%s prometheus -s --prom-snapshot %q --vm-addr %s --vm-user admin --vm-password %s --vm-extra-label source=old",
		harness.FindProgram(t, "vmctl"), blocks, nodeURL, exportAdminToken)
	// On a loaded machine vmctl 1.79 can exit before it has sent the end of its queue. It needs a terminal for its progress bar.
	harness.WaitUntil(t, func() error {
		output, err := exec.Command(harness.FindProgram(t, "script"), "--quiet", "--return", "/dev/null", "--command", command).CombinedOutput()
		require.NoError(t, err, "%s", output)
		if !strings.Contains(string(output), "total samples: 1200;") {
			return fmt.Errorf("vmctl has not sent 1200 samples: %s", output)
		}
		return nil
	})
	require.Equal(t, map[string]float64{`{source="old"}`: 600 * 600}, harness.Query(t, nodeURL, "sum by (source) (sum_over_time(temperature[1d]))", end*1000))
}

func TestPrometheusReadsRemotelyAndFederates(t *testing.T) {
	t.Parallel()
	nodeURL, end := startExportCluster(t, 1, map[string]any{"external-label": []string{"region=eu"}}), getPaneEnd()
	importLines(t, nodeURL, formatHistory(end, 3, 8))
	expected := harness.Query(t, nodeURL, "sum(sum_over_time(load[10m]))", end)

	form := url.Values{"match[]": {"load", "latency"}}
	require.Equal(t, fmt.Sprintf("# TYPE load untyped\nload{instance=\"10.0.0000\",team=\"a\",region=\"eu\"} 1 %d\nload{instance=\"10.0.0002\",team=\"a\",region=\"eu\"} 3 %[1]d\n", end),
		getBody(t, nodeURL+"/federate", form))
	reply, err := harness.Send("GET", nodeURL+"/federate?"+form.Encode(), "", "Accept", string(expfmt.NewFormat(expfmt.TypeProtoDelim)))
	require.NoError(t, err)
	var family dto.MetricFamily
	require.NoError(t, expfmt.NewDecoder(strings.NewReader(reply.Body), expfmt.ResponseFormat(reply.Header)).Decode(&family))
	require.Equal(t, tsdbutil.GenerateTestFloatHistogram(7).Count, family.GetMetric()[0].GetHistogram().GetSampleCountFloat())

	configuration := fmt.Sprintf("remote_read:\n- {url: %s/api/v1/read, read_recent: true}\nscrape_configs:\n"+
		"- {job_name: f, scrape_interval: 1s, honor_labels: true, metrics_path: /federate, params: {'match[]': [load]}, static_configs: [{targets: [%q]}]}\n",
		nodeURL, strings.TrimPrefix(nodeURL, "http://"))
	address := harness.FormatAddress(harness.ReservePorts(t))
	harness.StartProgram(t, "prometheus", "--config.file="+harness.WriteFile(t, "prometheus.yml", configuration), "--web.listen-address="+address, "--storage.tsdb.path=data")
	queryPrometheus := func(expression string) (vector model.Vector) {
		harness.WaitUntil(t, func() error {
			if reply, err := harness.Send("GET", "http://"+address+"/-/ready", ""); err != nil || reply.Status != http.StatusOK {
				return fmt.Errorf("the server is not ready: %w", err)
			}
			if runPromtool(t, &vector, "instant", "--time", harness.FormatTime(end), "http://"+address, expression); len(vector) == 0 {
				return fmt.Errorf("%s is empty", expression)
			}
			return nil
		})
		return vector
	}
	require.InDelta(t, expected["{}"], float64(queryPrometheus(`sum(sum_over_time(load{region=""}[10m]))`)[0].Value), 1e-9)
	require.EqualValues(t, 4, queryPrometheus(`sum(load{region="eu"})`)[0].Value)
}

func TestPagesOfRuleGroupsStatsAndOrigins(t *testing.T) {
	t.Parallel()
	rules := "groups:\n"
	for _, name := range []string{"a", "b", "c"} {
		rules += fmt.Sprintf("- {name: %s, rules: [{record: %[1]s, expr: sum(x)}]}\n", name)
	}
	nodeURL, end := startExportCluster(t, 1, map[string]any{"rules": []string{harness.WriteFile(t, "rules.yaml", rules)}, "cors-origin": `https://.+\.example`}), getPaneEnd()
	var pages []string
	for form := (url.Values{"group_limit": {"2"}}); len(pages) == 0 || form.Get("group_next_token") != ""; {
		var page struct {
			Groups         []struct{ Name string }
			GroupNextToken string
		}
		harness.GetData(t, nodeURL, "/api/v1/rules", form, &page)
		pages = append(pages, fmt.Sprint(page.Groups))
		form.Set("group_next_token", page.GroupNextToken)
	}
	require.Equal(t, []string{"[{a} {b}]", "[{c}]"}, pages)
	require.Equal(t, http.StatusBadRequest, harness.SendUntilAvailable(t, "GET", nodeURL+"/api/v1/rules?group_limit=1&group_next_token=x", "").Status)

	harness.Import(t, nodeURL, fmt.Sprintf("y 1 %d\n", end))
	var data struct {
		Stats struct {
			Samples struct{ TotalQueryableSamples int }
		}
	}
	harness.GetData(t, nodeURL, "/api/v1/query", url.Values{"query": {"sum(y)"}, "stats": {"all"}, "min_watermark": {harness.FormatTime(end)}}, &data)
	require.Positive(t, data.Stats.Samples.TotalQueryableSamples)

	for _, request := range []struct{ method, path, origin, expected string }{
		{"GET", "/api/v1/labels", "https://a.example", "https://a.example"},
		{"OPTIONS", "/api/v1/query", "https://a.example", "https://a.example"},
		{"GET", "/api/v1/labels", "https://a.example.org", ""},
		{"POST", "/api/v1/import", "https://a.example", ""},
	} {
		reply, err := harness.Send(request.method, nodeURL+request.path, "", "Origin", request.origin)
		require.NoError(t, err)
		require.Equal(t, request.expected, reply.Header.Get("Access-Control-Allow-Origin"), request)
	}
}

func TestAdminImportKeepsTheMarkOfDeltas(t *testing.T) {
	t.Parallel()
	nodeURL, end := startExportCluster(t, 1, nil), getPaneEnd()
	line := fmt.Sprintf(`{"metric":{"__name__":"orders","otel_temporality":"delta"},"values":[1],"timestamps":[%d]}`, end)
	reply, err := harness.Send("POST", nodeURL+"/api/v1/import?extra_label=otel_temporality=", line, "X-Panedb-Token", exportAdminToken)
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	require.Equal(t, map[string]float64{`{otel_temporality="delta"}`: 1}, harness.Query(t, nodeURL, "sum_over_time(orders[1m])", end))
}

func TestAdminImportRefusesDamagedGzip(t *testing.T) {
	t.Parallel()
	nodeURL := startExportCluster(t, 1, nil)
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, formatHistory(getPaneEnd(), 3, 8))
	require.NoError(t, errors.Join(err, writer.Close()))
	whole := compressed.String()
	for _, body := range []string{whole[:len(whole)/2], whole[:len(whole)-4] + "size"} {
		reply, err := harness.Send("POST", nodeURL+"/api/v1/import", body, "X-Panedb-Token", exportAdminToken, "Content-Encoding", "gzip")
		require.NoError(t, err)
		require.Equal(t, http.StatusBadRequest, reply.Status, reply.Body)
		require.Contains(t, reply.Body, "write-malformed")
	}
}
