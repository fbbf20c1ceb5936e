package api

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/topology"
)

const exportTime = querytest.HistoryStart

func newExportServer(engine Engine) *Server {
	server := newTestServer(engine, Tokens{})
	server.HandleExports(nil, func() []string { return []string{"prometheus_replica"} })
	return server
}

// newReadQuery takes the names and values of equality matchers.
func newReadQuery(pairs ...string) *prompb.Query {
	built := &prompb.Query{EndTimestampMs: exportTime + 3_600_000}
	for index := 0; index < len(pairs); index += 2 {
		built.Matchers = append(built.Matchers, &prompb.LabelMatcher{Name: pairs[index], Value: pairs[index+1]})
	}
	return built
}

func sendRead(t *testing.T, server *Server, responseType prompb.ReadRequest_ResponseType, queries ...*prompb.Query) *httptest.ResponseRecorder {
	body, err := (&prompb.ReadRequest{Queries: queries, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{responseType}}).Marshal()
	require.NoError(t, err)
	return sendRequest(server, httptest.NewRequest(http.MethodPost, "/api/v1/read", bytes.NewReader(snappy.Encode(nil, body))))
}

func readSamples(t *testing.T, server *Server, queries ...*prompb.Query) (response prompb.ReadResponse) {
	reply := sendRead(t, server, prompb.ReadRequest_SAMPLES, queries...)
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
	body, err := snappy.Decode(nil, reply.Body.Bytes())
	require.NoError(t, err)
	require.NoError(t, response.Unmarshal(body))
	return response
}

func sendSelector(server *Server, path, selector string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodGet, path+"?"+url.Values{"match[]": {selector}}.Encode(), nil)
	request.Header.Set("Accept", string(expfmt.NewFormat(expfmt.TypeProtoDelim)))
	return sendRequest(server, request)
}

func TestRemoteReadFindsTheSeriesThatItsClientHasWritten(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	for _, replica := range []string{"", "a", "b"} { // Only a rule can give a series that label.
		cluster.Append(labels.FromStrings("__name__", "load", "path", "caf\ufffd", "prometheus_replica", replica).WithoutEmpty(), exportTime, 1)
	}
	cluster.Publish(exportTime)
	response := readSamples(t, newExportServer(cluster.Engines[0]), newReadQuery("__name__", "load", "prometheus_replica", "a"),
		newReadQuery("__name__", "load", "prometheus_replica", "a|b"), newReadQuery("path", "caf\ufffd"))
	for index, expected := range []int{2, 1, 3} {
		require.Len(t, response.Results[index].Timeseries, expected)
	}
}

func TestRemoteReadOfOnlyAReplicaLabelSelectsNoOtherSeries(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	for _, replica := range []string{"", "a"} {
		cluster.Append(labels.FromStrings("__name__", "load", "prometheus_replica", replica).WithoutEmpty(), exportTime, 1)
	}
	cluster.Publish(exportTime)
	response := readSamples(t, newExportServer(cluster.Engines[0]), newReadQuery("prometheus_replica", "a"), newReadQuery("prometheus_replica", "b", "job", ""))
	require.Len(t, response.Results[0].Timeseries, 1)
	require.Empty(t, response.Results[1].Timeseries)
}

// publishingEngine calls afterOpen after each OpenExport.
type publishingEngine struct {
	Engine
	afterOpen func()
}

func (e publishingEngine) OpenExport(ctx context.Context, request query.ExportRequest) (*query.Export, error) {
	defer e.afterOpen()
	return e.Engine.OpenExport(ctx, request)
}

func TestQueriesOfARemoteReadShareOneEpoch(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	for index := range int64(4) {
		cluster.Append(labels.FromStrings("__name__", "load"), exportTime+index*topology.PaneWidth, 1)
	}
	cluster.Publish(exportTime)
	server := newExportServer(publishingEngine{cluster.Engines[0], func() { cluster.Publish(cluster.Epoch().Watermark + topology.PaneWidth) }})
	for _, result := range readSamples(t, server, newReadQuery("__name__", "load"), newReadQuery("__name__", "load")).Results {
		require.Len(t, result.Timeseries[0].Samples, 1)
	}
}

// approximateViews has no view, and takes the metric p99 for one that is recorded from a sketch.
type approximateViews struct{ query.Views }

func (approximateViews) IsView([]*labels.Matcher) bool  { return false }
func (approximateViews) Version() uint64                { return 0 }
func (approximateViews) IsApproximate(text string) bool { return strings.Contains(text, "p99") }

func TestRawReadsStateWhatAQueryStates(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	cluster.Append(labels.FromStrings("__name__", "load", "job", "node"), exportTime, 1)
	cluster.Publish(exportTime)
	config := cluster.NewConfig(0)
	config.Views = approximateViews{}
	config.DescribeCoverage = func(_ context.Context, _ topology.Published, text string, steps matrix.Steps) (warnings, infos []string, err error) {
		if !strings.Contains(text, "load") && !strings.Contains(text, "p99") && steps.End() >= exportTime {
			warnings = []string{"an alert waits"}
		}
		return warnings, nil, nil
	}
	server := newExportServer(query.NewEngine(config))
	for name, expected := range map[string]string{"load": "200 0", "p99": "200 0.01"} {
		for _, reply := range []*httptest.ResponseRecorder{
			sendSelector(server, "/api/v1/export", name), sendSelector(server, "/federate", name),
			sendRead(t, server, prompb.ReadRequest_STREAMED_XOR_CHUNKS, newReadQuery("__name__", name), newReadQuery("__name__", "load")),
		} {
			require.Equal(t, expected, reply.Result().Status[:4]+reply.Result().Header.Get("X-Panedb-Quantile-Error"), name)
		}
	}
	earlier := newReadQuery("__name__", "ALERTS")
	earlier.EndTimestampMs = exportTime - 1
	require.Equal(t, "0.01", sendRead(t, server, prompb.ReadRequest_SAMPLES, earlier, newReadQuery("__name__", "p99")).Header().Get("X-Panedb-Quantile-Error"))
	require.Equal(t, http.StatusUnprocessableEntity, sendSelector(server, "/api/v1/export", "ALERTS").Code)
	require.Equal(t, http.StatusUnprocessableEntity, sendRead(t, server, prompb.ReadRequest_STREAMED_XOR_CHUNKS, newReadQuery("__name__", "ALERTS")).Code)
	require.Equal(t, http.StatusUnprocessableEntity, sendRead(t, server, prompb.ReadRequest_SAMPLES, newReadQuery("alertname", "Down")).Code)
	for _, reply := range []*httptest.ResponseRecorder{
		sendSelector(server, "/api/v1/export", `{job="node"}`), sendSelector(server, "/federate", `{job="node"}`),
		sendSelector(server, "/federate", `{__name__=~"ALERTS|l.+"}`),
		sendRead(t, server, prompb.ReadRequest_STREAMED_XOR_CHUNKS, newReadQuery("job", "node")),
	} {
		require.Equal(t, http.StatusOK, reply.Code)
		require.Contains(t, reply.Body.String(), "load")
		require.Equal(t, "an alert waits", reply.Header().Get("X-Panedb-Warning"))
	}
}

func TestRawReadWaitsForTheNewestStepOfAlerts(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	cluster.Publish(exportTime)
	config, unwrittenCount := cluster.NewConfig(0), 0
	config.DescribeCoverage = func(context.Context, topology.Published, string, matrix.Steps) (warnings, infos []string, err error) {
		if unwrittenCount == 0 {
			return nil, nil, nil
		} else if unwrittenCount--; unwrittenCount == 0 {
			cluster.Append(labels.FromStrings("__name__", "ALERTS", "job", "node"), exportTime, 1)
			cluster.Publish(exportTime)
		}
		return nil, []string{"a step is not written yet"}, nil
	}
	server := newExportServer(query.NewEngine(config))
	unwrittenCount = 3
	require.Equal(t, "a step is not written yet", sendSelector(server, "/api/v1/export", `{job="node"}`).Header().Get("X-Panedb-Warning"))
	reply := sendSelector(server, "/api/v1/export", "ALERTS")
	require.Contains(t, reply.Body.String(), "ALERTS")
	require.Empty(t, reply.Header().Get("X-Panedb-Warning"))
}

func TestFederationOmitsHistogramsThatFailAScrape(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	for name, count := range map[string]float64{"growth": 1, "shrinkage": -1} {
		cluster.AppendHistogram(labels.FromStrings("__name__", name), exportTime, &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Count: count, ZeroCount: count})
	}
	cluster.Publish(exportTime)
	reply := sendSelector(newExportServer(cluster.Engines[0]), "/federate", `{__name__=~".+"}`)
	require.Contains(t, reply.Body.String(), "growth")
	require.NotContains(t, reply.Body.String(), "shrinkage")
	require.Contains(t, reply.Header().Get("X-Panedb-Warning"), "shrinkage")
}

func TestTextFederationSendsCustomBucketsAsClassicOnes(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	cluster.AppendHistogram(labels.FromStrings("__name__", "latency"), exportTime, &histogram.FloatHistogram{
		Schema: histogram.CustomBucketsSchema, CustomValues: []float64{1, 2}, Count: 6, Sum: 9,
		PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []float64{1, 2, 3},
	})
	cluster.Publish(exportTime)
	body := sendRequest(newExportServer(cluster.Engines[0]), httptest.NewRequest(http.MethodGet, "/federate?match[]=latency", nil)).Body.String()
	for _, line := range []string{`_bucket{instance="",le="1"} 1 `, `_bucket{instance="",le="2"} 3 `, `_bucket{instance="",le="+Inf"} 6 `, `_sum{instance=""} 9 `, `_count{instance=""} 6 `} {
		require.Contains(t, body, "latency"+line)
	}
}

func TestExportRefusesAStartInMilliseconds(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	cluster.Publish(exportTime)
	for query, expected := range map[string]int{
		"start=1799548410000&end=1799548420000": http.StatusBadRequest,
		"start=1799548410&end=99999999999999":   http.StatusOK,
	} {
		reply := sendRequest(newExportServer(cluster.Engines[0]), httptest.NewRequest(http.MethodGet, "/api/v1/export?match[]=up&"+query, nil))
		require.Equal(t, expected, reply.Code, query)
	}
}

// Prometheus's client takes each frame for another series.
func TestRemoteReadSendsASeriesInOneFrame(t *testing.T) {
	const sampleCount, bucketCount = 540, 10_000
	cluster, random := querytest.NewCluster(t, querytest.Options{NodeCount: 1}), rand.New(rand.NewPCG(1, 2))
	for index := range int64(sampleCount) {
		sample := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Schema: 8, PositiveSpans: []histogram.Span{{Length: bucketCount}}}
		for range bucketCount {
			sample.PositiveBuckets = append(sample.PositiveBuckets, random.ExpFloat64())
		}
		cluster.AppendHistogram(labels.FromStrings("__name__", "latency"), exportTime-sampleCount+index, sample)
	}
	cluster.Publish(exportTime)
	body := sendRead(t, newExportServer(cluster.Engines[0]), prompb.ReadRequest_STREAMED_XOR_CHUNKS, newReadQuery("__name__", "latency")).Body
	require.Greater(t, body.Len(), 33<<20)
	frames := remote.NewChunkedReader(body, 5e7, nil)
	_, err := frames.Next()
	require.NoError(t, err)
	_, err = frames.Next()
	require.ErrorIs(t, err, io.EOF)
}
