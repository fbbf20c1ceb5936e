package guards

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/jsonlines"
	"panedb/test/harness"
)

// exchangeLongSeries reads one series whose chunks exceed a frame of remote read.
func exchangeLongSeries(n limitedNode) {
	const sampleCount, bucketCount, clientCount = 20_000, 250, 16
	random, series := rand.New(rand.NewPCG(1, 2)), promql.Series{Metric: labels.FromStrings("__name__", "latency")}
	for index := range int64(sampleCount) {
		sample := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Schema: 8, PositiveSpans: []histogram.Span{{Length: bucketCount}}}
		for range bucketCount {
			sample.PositiveBuckets = append(sample.PositiveBuckets, random.Float64())
			sample.Count += sample.PositiveBuckets[len(sample.PositiveBuckets)-1]
		}
		series.Histograms = append(series.Histograms, promql.HPoint{T: n.now - (sampleCount-index)*1000, H: sample})
	}
	lines := string(jsonlines.AppendSeries(nil, []byte(`{"__name__":"latency"}`), series))
	requireStatus := func(status int, path, body string) (reply harness.Reply) {
		harness.WaitUntil(n, func() (err error) {
			if reply, err = harness.Send(http.MethodPost, n.url+path, body, "X-Panedb-Token", n.adminToken); err == nil && reply.Status != status {
				err = fmt.Errorf("%s: status %d: %.500s", path, reply.Status, reply.Body)
			}
			return err
		})
		return reply
	}
	n.sendConcurrently(4, 4, "/api/v1/import", func(int) string { return lines }, "X-Panedb-Token", n.adminToken)
	requireStatus(http.StatusNoContent, "/api/v1/import", lines)
	harness.Query(n, n.url, "count(latency)", n.now-1000)

	request, err := (&prompb.ReadRequest{
		Queries:               []*prompb.Query{{EndTimestampMs: n.now - 1000, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "latency"}}}},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
	}).Marshal()
	require.NoError(n, err)
	for path, body := range map[string]string{"/api/v1/read": string(snappy.Encode(nil, request)), "/api/v1/export?match[]=latency": ""} {
		n.sendConcurrently(clientCount, clientCount, path, func(int) string { return body })
		reply := requireStatus(http.StatusOK, path, body)
		require.Greater(n, len(reply.Body), sampleCount*bucketCount*6)
		require.True(n, body != "" || strings.HasSuffix(reply.Body, lines[len(lines)-1000:]))
	}
}

func TestExchangeOfALongSeriesStaysWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 4, "memory-limit": *memoryLimitMiB << 20})
	getPeakBytes := watchMemory(t, cluster.Nodes[0])
	exchangeLongSeries(limitedNode{t, cluster.URLs()[0], cluster.AdminToken, getPaneEnd() - 30_000})
	t.Logf("peak anonymous memory: %d MiB", getPeakBytes()>>20)
	require.LessOrEqual(t, getPeakBytes(), uint64(*memoryLimitMiB<<20))
}

func TestFederationWithManySelectorsIsAnswered(t *testing.T) {
	t.Parallel()
	const seriesCount, metricCount = 40_000, 200
	cluster := harness.StartCluster(t, 2, map[string]any{"partitions": 4, "replicas": 1, "memory-limit": 512 << 20})
	nodeURL, now, form := cluster.Nodes[0].URL, getPaneEnd()-30_000, url.Values{}
	for first := 0; first < seriesCount; first += 10_000 {
		var text strings.Builder
		for index := first; index < first+10_000; index++ {
			fmt.Fprintf(&text, "container_%d{instance=\"host-%d\",id=\"%0128d\"} 1 %d\n", index%metricCount, index%97, index, now)
		}
		harness.Import(t, nodeURL, text.String())
	}
	harness.Query(t, nodeURL, "count(container_0)", now)
	for index := range metricCount - 1 {
		form.Add("match[]", fmt.Sprint("container_", index))
	}
	// This selector has the label values of series that it does not select.
	form.Add("match[]", fmt.Sprintf(`container_%d{instance="host-0"}`, metricCount-1))
	expectedCount := 0
	for index := range seriesCount {
		if index%metricCount < metricCount-1 || index%97 == 0 {
			expectedCount++
		}
	}
	reply := harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/federate?"+form.Encode(), "")
	require.Equal(t, http.StatusOK, reply.Status, "%.500s", reply.Body)
	require.Equal(t, expectedCount, strings.Count(reply.Body, `instance="host-`))
}
