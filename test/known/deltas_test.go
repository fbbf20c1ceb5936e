package known

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/test/harness"
)

// The rest of agents/01. A marker stands for a metric name and a job, so it also refuses the cumulative series of that job.
func TestRateOverACumulativeSeriesIsRefusedBesideDeltasOfItsJob(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	harness.Import(t, nodeURL, fmt.Sprintf("orders_total{instance=\"cumulative\"} 30 %d\norders_total{instance=\"cumulative\"} 60 %d\n", end.UnixMilli()-15_000, end.UnixMilli()))
	forwardDelta(t, nodeURL, "a", 0, end.UnixMilli())
	harness.Query(t, nodeURL, "vector(1)", end.UnixMilli())
	form := url.Values{"query": {`rate(orders_total{instance="cumulative"}[1m])`}, "time": {harness.FormatTime(end.UnixMilli())}}
	reply := harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?"+form.Encode(), "")
	expectBug(t, http.StatusOK, http.StatusUnprocessableEntity, reply.Status)
}

// The series of over 256 markers are not looked up, so markers refuse a selector that matches no series of their jobs.
func TestRateIsRefusedBeyond256DeltaMarkers(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute).UnixMilli()
	harness.Import(t, nodeURL, fmt.Sprintf("orders_total{job=\"shop\",instance=\"cumulative\"} 30 %d\n", end))
	sendDeltas := func(firstJob, endJob int) {
		var points []string
		for job := firstJob; job < endJob; job++ {
			points = append(points, fmt.Sprintf(`{"attributes": [{"key": "job", "value": {"stringValue": "%d"}}], "timeUnixNano": "%d", "asInt": "1"}`, job, end*1e6))
		}
		sendOTLP(t, nodeURL, `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "orders", "sum": {
			"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [`+strings.Join(points, ",")+`]}}]}]}]}`)
		harness.WaitUntil(t, func() error {
			if markerCount := harness.Query(t, nodeURL, "count("+topology.DeltaMarkerMetric+")", end)["{}"]; markerCount != float64(endJob) {
				return fmt.Errorf("got %v markers, expected %d", markerCount, endJob)
			}
			return nil
		})
	}
	form := url.Values{"query": {`rate(orders_total{instance="cumulative"}[1m])`}, "time": {harness.FormatTime(end)}}
	queryURL := nodeURL + "/api/v1/query?" + form.Encode()
	sendDeltas(0, 256)
	require.Equal(t, http.StatusOK, harness.SendUntilAvailable(t, http.MethodGet, queryURL, "").Status)
	sendDeltas(256, 257)
	expectBug(t, http.StatusOK, http.StatusUnprocessableEntity, harness.SendUntilAvailable(t, http.MethodGet, queryURL, "").Status)
}
