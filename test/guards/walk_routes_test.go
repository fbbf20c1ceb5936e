package guards

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/test/harness"
)

// formInputs go to every route. Each returns a form of about size bytes.
var formInputs = map[string]func(size int) string{
	"many selectors": func(size int) string { return repeatToSize(size, "&", `match[]=none{id="%0600d"}`) },
	"long query":     func(size int) string { return "query=" + repeatToSize(size, "+or+", `wide{id=~"%01000d.*"}`) },
	"many filters": func(size int) string {
		return "query=wide&match[]=none&" + repeatToSize(size, "&", `extra_filters[]={id="%0600d"}`)
	},
}

func newRemoteRead(size int) string {
	request := prompb.ReadRequest{}
	for range size / 32 {
		request.Queries = append(request.Queries, &prompb.Query{EndTimestampMs: 1, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "none"}}})
	}
	encoded, _ := request.Marshal() // It cannot fail.
	return string(snappy.Encode(nil, encoded))
}

func newRemoteWrite(size int, timestamp int64) string {
	series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "written"}}}
	for index := range int64(size / 16) {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: timestamp - index%1000})
	}
	encoded, _ := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal() // It cannot fail.
	return string(snappy.Encode(nil, encoded))
}

// bodyInput is a valid body of about size bytes, for a route that takes no form.
type bodyInput struct {
	build  func(size int, now int64) string
	header []string
}

var bodyInputs = map[string]bodyInput{
	"POST /api/v1/read":  {build: func(size int, _ int64) string { return newRemoteRead(size) }},
	"POST /api/v1/write": {newRemoteWrite, []string{"Content-Encoding", "snappy", "Content-Type", "application/x-protobuf"}},
	"POST /api/v1/import/prometheus": {build: func(size int, now int64) string {
		return strings.Repeat(fmt.Sprintf("text 1 %d\n", now), size/20)
	}},
	"POST /api/v1/import": {build: func(size int, now int64) string {
		return strings.Repeat(fmt.Sprintf(`{"metric":{"__name__":"json"},"values":[1],"timestamps":[%d]}`+"\n", now), size/72)
	}},
	"POST /api/v1/otlp/v1/metrics": {func(size int, now int64) string {
		point := fmt.Sprintf(`{"timeUnixNano":"%d000000","asInt":"1"}`, now)
		return `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"otlp","gauge":{"dataPoints":[` + strings.Repeat(point+",", size/len(point)) + point + `]}}]}]}]}`
	}, []string{"Content-Type", "application/json"}},
	"POST " + api.RulerPath + "/{namespace}": {build: func(size int, _ int64) string {
		return "name: posted\ninterval: 1h\nrules:\n" + repeatToSize(size, "\n", "- {alert: A%d, expr: none}")
	}},
}

// fillNode gives every listing many entries: series, label values, metadata, producers, rules and alerts.
func (w *walker) fillNode() {
	const seriesCount, partLength = 10_000, 2000
	for first := 0; first < seriesCount; first += partLength {
		var text strings.Builder
		for index := first; index < first+partLength; index++ {
			fmt.Fprintf(&text, "wide{instance=\"%d\",id=\"%0200d\"} %d %d\n", index, index, index, w.now)
			fmt.Fprintf(&text, "# HELP family%d %0200d\nfamily%[1]d 1 %[3]d\n", index/5, index/5, w.now)
		}
		harness.Import(w, w.url, text.String())
	}
	group := "name: stored\nrules:\n- {alert: Wide, expr: wide < 2000, annotations: {text: '{{ printf \"%01000d\" 1 }}'}}\n" +
		repeatToSize(500_000, "\n", "- {alert: A%[1]d, expr: none, annotations: {text: '%01000[1]d'}}")
	harness.WaitUntil(w, func() error {
		if status := w.sendProbe(probe{method: http.MethodPost, path: api.RulerPath + "/x", body: group}); status != http.StatusAccepted {
			return fmt.Errorf("the rule group has got status %d", status)
		}
		return nil
	})
	harness.Query(w, w.url, "count(wide)", w.now)
	harness.WaitUntil(w, func() error {
		if reply, err := harness.Send(http.MethodGet, w.url+"/api/v1/alerts", ""); err != nil || strings.Count(reply.Body, `"Wide"`) < 2000 {
			return fmt.Errorf("the alerts are %.100s, with the error %s", reply.Body, fmt.Sprint(err))
		}
		return nil
	})
}

var wildcardPattern = regexp.MustCompile(`\{[^}]*\}`)

func (w *walker) walkRoute(pattern string) {
	method, path, _ := strings.Cut(pattern, " ")
	path = strings.NewReplacer("{name}", "id", "{group}", "stored", "{$}", "").Replace(path)
	// A deletion names what the node lacks, so that the later routes keep their large answers.
	isDeletion := method == http.MethodDelete || strings.Contains(path, "delete")
	path = wildcardPattern.ReplaceAllString(path, map[bool]string{false: "x", true: "none"}[isDeletion])
	sizes := []int{15 << 20, 4 << 20, 1_000_000, 250_000, 60_000, 4000}
	if input, found := bodyInputs[pattern]; found {
		require.True(w, w.walkSizes(pattern, append([]int{60 << 20}, sizes...), func(size int) probe {
			return probe{method, path, input.build(size, w.now), input.header}
		}), "%s has admitted no size", pattern)
	}
	if method == http.MethodGet || method == http.MethodDelete {
		sizes = sizes[2:] // net/http bounds the header.
	} else {
		w.walkSizes(pattern+" with a JSON list", sizes[:1], func(size int) probe {
			return probe{method: method, path: path, body: "[" + strings.Repeat("{},", size/3) + "{}]"}
		})
	}
	if _, takesBody := bodyInputs[pattern]; takesBody {
		return
	}
	for name, build := range formInputs {
		w.walkSizes(pattern+" with "+name, sizes, func(size int) probe {
			return newFormProbe(method, path, build(size)+"&timeout=2s&start=0&end=0&step=1")
		})
	}
	if !isDeletion {
		w.walkSizes(pattern+" with a large answer", []int{240, 30, 1}, func(stepCount int) probe {
			return newFormProbe(method, path, url.Values{
				"query": {"wide"}, "match[]": {`{__name__=~".+"}`}, "limit": {"1000000"},
				"start": {harness.FormatTime(w.now)}, "end": {harness.FormatTime(w.now + int64(stepCount))}, "step": {"0.001"},
			}.Encode())
		})
	}
}

// A new route gets the forms without a change here. If it takes a body of its own format, it belongs in bodyInputs.
func TestEveryRouteStaysWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const nodeCount = 4
	for index := range uint32(nodeCount) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			w := startWalker(t)
			reply, err := harness.Send(http.MethodGet, w.url+"/debug/routes", "", api.TokenHeader, w.adminToken)
			require.NoError(t, err)
			var routes api.Response[[]api.Route]
			require.NoError(t, json.Unmarshal([]byte(reply.Body), &routes))
			require.Greater(t, len(routes.Data), 50)
			w.fillNode()
			w.checkMemory("the stored data")
			for _, route := range routes.Data {
				if !strings.Contains(route.Pattern, "/debug/pprof/") && crc32.ChecksumIEEE([]byte(route.Pattern))%nodeCount == index {
					w.walkRoute(route.Pattern)
				}
			}
			w.requireService()
		})
	}
}
