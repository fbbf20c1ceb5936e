package api

import (
	"context"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/querylog"
	"panedb/internal/secretfile"
	"panedb/internal/topology"
)

// fakeEngine returns a fixed result and records the last request.
type fakeEngine struct {
	Engine
	result  query.Result
	request query.Request
}

func (e *fakeEngine) Instant(_ context.Context, request query.Request) (*query.Result, error) {
	e.request = request
	return &e.result, nil
}

func (e *fakeEngine) Range(ctx context.Context, request query.Request) (*query.Result, error) {
	return e.Instant(ctx, request)
}

func (e *fakeEngine) LabelValues(_ context.Context, name string, _ query.MetadataRequest) (*query.MetadataResult, error) {
	return &query.MetadataResult{Values: []string{name}}, nil
}

func newTestServer(engine Engine, tokens Tokens) *Server {
	server := NewServer(Config{Tokens: tokens, QueryLog: querylog.NewLog(0, nil), Logger: slog.New(slog.DiscardHandler)})
	server.HandleQueries(func(context.Context) Engine { return engine })
	return server
}

func sendRequest(server *Server, request *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	server.ServeHTTP(recorder, request)
	return recorder
}

// blockedEngine answers once release is closed.
type blockedEngine struct {
	Engine
	release chan struct{}
}

func (e blockedEngine) LabelNames(context.Context, query.MetadataRequest) (*query.MetadataResult, error) {
	<-e.release
	return &query.MetadataResult{}, nil
}

func (blockedEngine) ParseSelectors(string, []string) ([][]*labels.Matcher, error) { return nil, nil }

func TestMemoryLimitBoundsQueriesInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(Config{MemoryLimit: 3 * memoryPerQuery, QueryLog: querylog.NewLog(0, nil)})
		engine, replies := blockedEngine{release: make(chan struct{})}, make(chan *httptest.ResponseRecorder, 5)
		server.HandleQueries(func(context.Context) Engine { return engine })
		sendQuery := func() { replies <- sendRequest(server, httptest.NewRequest(http.MethodGet, "/api/v1/labels", nil)) }
		for range 5 {
			go sendQuery()
		}
		synctest.Wait()
		refusalCount := len(replies)
		close(engine.release)
		require.Equal(t, 2, refusalCount)
		for range refusalCount {
			refusal := <-replies
			require.Equal(t, http.StatusServiceUnavailable, refusal.Code)
			require.Equal(t, "1", refusal.Header().Get("Retry-After"))
			require.Contains(t, refusal.Body.String(), "--memory-limit")
		}
		synctest.Wait()
		sendQuery()
		for range 4 {
			require.Equal(t, http.StatusOK, (<-replies).Code)
		}
	})
}

func TestQueriesThatWaitForTheWatermarkLeaveCapacityToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(Config{MemoryLimit: 8 * memoryPerQuery, QueryLog: querylog.NewLog(0, nil)})
		engine, statuses := blockedEngine{release: make(chan struct{})}, make(chan int, 12)
		server.HandleQueries(func(context.Context) Engine { return engine })
		sendQueries := func(count int, target string) {
			for range count {
				go func() { statuses <- sendRequest(server, httptest.NewRequest(http.MethodGet, target, nil)).Code }()
			}
			synctest.Wait()
		}
		sendQueries(10, "/api/v1/labels?min_watermark=4000000000")
		refusalCounts := []int{len(statuses)}
		sendQueries(2, "/api/v1/labels")
		refusalCounts = append(refusalCounts, len(statuses))
		close(engine.release)
		require.Equal(t, []int{4, 4}, refusalCounts)
	})
}

func TestResultEncoding(t *testing.T) {
	set := labels.FromStrings("a", "x\"\n<é", "b", "y")
	const metric = `"metric":{"a":"x\"\n\u003cé","b":"y"}`
	oneStep := matrix.Steps{Start: -1500, Interval: 1, Count: 1}
	mixed := matrix.New(matrix.Steps{Start: 1000, Interval: 20, Count: 4}, []labels.Labels{set, labels.EmptyLabels()})
	copy(mixed.Row(0), []float64{0.1, matrix.Absent, math.Copysign(0, -1), math.Inf(1)})
	mixed.SetHistogram(1, 1, &histogram.FloatHistogram{Count: 1, Sum: 2, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{1}})

	for expected, result := range map[string]query.Result{
		`[4,"a"]`:        {Type: parser.ValueTypeString, String: "a", Time: 4000},
		`[-1.500,"NaN"]`: {Type: parser.ValueTypeScalar, Matrix: &matrix.Matrix{Steps: oneStep, Values: []float64{math.NaN()}}},
		`[{` + metric + `,"value":[-1.500,"1e+21"]}]`: {
			Type: parser.ValueTypeVector, Matrix: &matrix.Matrix{Steps: oneStep, Labels: []labels.Labels{set}, Values: []float64{1e21}},
		},
		`[{` + metric + `,"values":[[0.007,"-3"]]}]`: {
			Type: parser.ValueTypeMatrix, Samples: promql.Matrix{{Metric: set, Floats: []promql.FPoint{{T: 7, F: -3}}}},
		},
		`[{` + metric + `,"values":[[1,"0.1"],[1.040,"-0"],[1.060,"+Inf"]]},` +
			`{"metric":{},"histograms":[[1.020,{"count":"1","sum":"2","buckets":[[0,"0.5","1","1"]]}]]}]`: {Type: parser.ValueTypeMatrix, Matrix: mixed},
	} {
		result.Coverage.Published = topology.Published{Epoch: topology.Epoch{Number: 7, Watermark: 15000}, Producers: 3, LaggingProducers: 1}
		result.Infos = []string{"note"}
		response := sendRequest(newTestServer(&fakeEngine{result: result}, Tokens{}), httptest.NewRequest("GET", "/api/v1/query?query=up", nil))
		require.Equal(t, `{"status":"success","data":{"resultType":"`+string(result.Type)+`","result":`+expected+`},"infos":["note"],`+
			`"coverage":{"watermark":15000,"epoch":7,"quantileError":0,"producers":3,"laggingProducers":1}}`, response.Body.String())
		require.Equal(t, "15000", response.Header().Get("X-Panedb-Watermark"))
		require.Equal(t, "7", response.Header().Get("X-Panedb-Epoch"))
		require.Equal(t, "0", response.Header().Get("X-Panedb-Quantile-Error"))
	}
}

func TestPrintedFloatsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		for _, value := range []float64{math.Float64frombits(random.Uint64()), float64(random.Int64() >> random.IntN(64)), random.NormFloat64()} {
			parsed, err := strconv.ParseFloat(string(appendFloat(nil, value)), 64)
			require.NoError(t, err)
			require.True(t, parsed == value || math.IsNaN(value), "value %v", value)
		}
	}
}

func TestEquivalentParameters(t *testing.T) {
	expected := query.Request{Query: "up", Start: 60_500, End: 3_600_000, Step: 90_000}
	for _, form := range []string{
		"query=up&start=60.5&end=3600&step=90",
		"query=up&start=1970-01-01T00:01:00.5Z&end=1970-01-01T02:00:00%2B01:00&step=1m30s",
	} {
		post := httptest.NewRequest("POST", "/api/v1/query_range", strings.NewReader(form))
		post.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		for _, request := range []*http.Request{post, httptest.NewRequest("GET", "/api/v1/query_range?"+form, nil)} {
			engine := &fakeEngine{result: query.Result{Type: parser.ValueTypeMatrix}}
			require.Equal(t, http.StatusOK, sendRequest(newTestServer(engine, Tokens{}), request).Code)
			require.Equal(t, expected, engine.request)
		}
	}
}

func TestInvalidParameterIsNamed(t *testing.T) {
	for target, name := range map[string]string{
		"query_range?query=up&end=1&step=1":         "start",
		"query_range?query=up&start=2&end=1&step=1": "end",
		"query_range?query=up&start=1&end=1&step=0": "step",
		"query?query=up&time=NaN":                   "time",
		"query?query=up&min_watermark=today":        "min_watermark",
		"query?query=up&limit=-1":                   "limit",
		"series":                                    "match[]",
		"labels?match[]=sum(up)":                    "match[]",
	} {
		response := sendRequest(newTestServer(&fakeEngine{}, Tokens{}), httptest.NewRequest("GET", "/api/v1/"+target, nil))
		require.Equal(t, http.StatusBadRequest, response.Code, target)
		require.Contains(t, response.Body.String(), `parameter \"`+name+`\"`)
	}
}

func TestEscapedLabelName(t *testing.T) {
	response := sendRequest(newTestServer(&fakeEngine{}, Tokens{}), httptest.NewRequest("GET", "/api/v1/label/U__http_2e_method/values", nil))
	require.Contains(t, response.Body.String(), `"data":["http.method"]`)
}

func TestTokensGrantOnlyTheirRole(t *testing.T) {
	openToken := func(value string) *secretfile.Secret {
		path := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(path, []byte(value), 0o600))
		secret, err := secretfile.Open(path)
		require.NoError(t, err)
		return secret
	}
	for tokens, expected := range map[Tokens]map[string]string{
		{}: {"": "public read write"},
		{openToken("r"), openToken("w"), openToken("a")}: {"": "public", "x": "public", "r": "public read", "w": "public write", "a": "public read write admin"},
	} {
		server := newTestServer(nil, tokens)
		accesses := []Access{Public, Read, Write, Admin}
		for _, access := range accesses {
			server.HandleData(access, "/"+string(access.role), func(*http.Request) (any, error) { return true, nil })
		}
		for token, expectedRoles := range expected {
			var granted []string
			for _, access := range accesses {
				request := httptest.NewRequest("GET", "/"+string(access.role), nil)
				request.Header.Set("Authorization", "Bearer "+token)
				if sendRequest(server, request).Code == http.StatusOK {
					granted = append(granted, string(access.role))
				}
			}
			require.Equal(t, expectedRoles, strings.Join(granted, " "))
		}
	}
}

type discardResponse struct {
	io.Writer
	header http.Header
}

func (r discardResponse) Header() http.Header { return r.header }
func (r discardResponse) WriteHeader(int)     {}

func BenchmarkWritePanel(b *testing.B) {
	m := matrix.New(matrix.Steps{Start: 1.8e12, Interval: 15_000, Count: 241}, make([]labels.Labels, 10))
	for i := range m.Values {
		m.Values[i] = rand.ExpFloat64()
	}
	for b.Loop() {
		writeResult(b.Context(), discardResponse{io.Discard, http.Header{}}, &query.Result{Type: parser.ValueTypeMatrix, Matrix: m}, nil)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(m.Values)), "ns/point")
}

func (*fakeEngine) FormatQuery(text string) (string, error) {
	return query.NewEngine(query.Config{}).FormatQuery(text)
}

func (*fakeEngine) ParseSelectors(parameter string, texts []string) ([][]*labels.Matcher, error) {
	return query.NewEngine(query.Config{}).ParseSelectors(parameter, texts)
}
