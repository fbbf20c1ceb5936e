package known

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/test/harness"
)

func startNode(t *testing.T) (nodeURL string) {
	return harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0]
}

// sendDelta sends a delta of 1 of orders_total. Times are nanoseconds.
func sendDelta(t *testing.T, nodeURL string, start, end int64) {
	body := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "orders", "sum": {
		"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, start, end)
	sendOTLP(t, nodeURL, body)
}

func sendOTLP(t *testing.T, nodeURL, body string) {
	var reply harness.Reply
	harness.WaitUntil(t, func() (err error) {
		if reply, err = harness.Send(http.MethodPost, nodeURL+ingest.OTLPPath, body, "Content-Type", "application/json"); reply.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("the write got 503: %s", reply.Body)
		}
		return err
	})
	require.Equal(t, "{}", reply.Body)
}

func sumOrders(t *testing.T, nodeURL string, end time.Time) float64 {
	return harness.Query(t, nodeURL, "sum(sum_over_time(orders_total[1h]))", end.UnixMilli())["{}"]
}

// sendCounter sends a cumulative value of calls_total.
func sendCounter(t *testing.T, nodeURL, scopeName, scopeVersion string, timestamp time.Time, value int) {
	sendOTLP(t, nodeURL, fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"scope": {"name": %q, "version": %q}, "metrics": [{"name": "calls", "sum": {
		"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [{"timeUnixNano": "%d", "asInt": "%d"}]}}]}]}]}`, scopeName, scopeVersion, timestamp.UnixNano(), value))
}

// The rest of clients/06.
func TestCountersOfScopeVersionsInDifferentRequestsMerge(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	for index, version := range []string{"1", "2", "1", "2"} {
		sendCounter(t, nodeURL, "library", version, end.Add(time.Duration(index-3)*time.Second), 1)
	}
	expectBug(t, 2, 1, harness.Query(t, nodeURL, "sum(calls_total)", end.UnixMilli())["{}"])
}

// The second scope starts a minute after the first, and is never in the same export.
func TestFirstPointOfALaterScopeEntersTheSeriesOfTheFirst(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	sendCounter(t, nodeURL, "first", "", end.Add(-time.Minute), 5)
	for _, age := range []time.Duration{4, 2} {
		sendCounter(t, nodeURL, "second", "", end.Add(-age*time.Second), 1000)
		sendCounter(t, nodeURL, "first", "", end.Add((1-age)*time.Second), 5)
	}
	expectBug(t, 0, 1, harness.Query(t, nodeURL, "sum(resets(calls_total[5m]))", end.UnixMilli())["{}"])
}

// The rest of clients/20: two processes with equal resources write one stream, and one is 8 exports late.
func TestLateOverlappingDeltaOfOneMillisecondCountsOnce(t *testing.T) {
	t.Parallel()
	nodeURL, start := startNode(t), time.Now().Add(-time.Minute).Truncate(time.Second)
	for index := range int64(9) {
		sendDelta(t, nodeURL, start.UnixNano()+index*1e9, start.UnixNano()+(index+1)*1e9)
	}
	sendDelta(t, nodeURL, start.UnixNano()+400_000, start.UnixNano()+1e9+400_000)
	expectBug(t, 10, 9, sumOrders(t, nodeURL, start.Add(10*time.Second)))
}

// The rest of known-rules/07. Release f86673b stored deltas with no marker, exactly as these samples are stored.
func TestRateMisreadsDeltasWithoutAMarker(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute).UnixMilli()
	for age := int64(4); age >= 0; age-- {
		harness.Import(t, nodeURL, fmt.Sprintf("orders_total 30 %d\n", end-15_000*age))
	}
	expectBug(t, 2, 0, harness.Query(t, nodeURL, "rate(orders_total[1m])", end)["{}"])
}

// KB41.
func TestResentTextWithoutATimestampCountsTwice(t *testing.T) {
	t.Parallel()
	nodeURL := startNode(t)
	for range 2 {
		harness.Import(t, nodeURL, "orders_total 1\n")
		time.Sleep(2 * time.Millisecond) // Timestamps have a resolution of 1 ms.
	}
	expectBug(t, 1, 2, sumOrders(t, nodeURL, time.Now()))
}

// Like senders/02. The canary exports the scopes from before and after a renaming, in separate requests.
func TestCanaryThatAlternatesScopesDoublesTheSeriesOfItsJob(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	for index, export := range [][2]string{{"pod", "old"}, {"pod", "new"}, {"canary", "new"}, {"canary", "old"}, {"canary", "new"}, {"pod", "new"}} {
		sendOTLP(t, nodeURL, fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.instance.id", "value": {"stringValue": %q}}]},
			"scopeMetrics": [{"scope": {"name": %q}, "metrics": [{"name": "active", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`,
			export[0], export[1], end.Add(time.Duration(index-5)*time.Minute).UnixNano()))
	}
	expectBug(t, 1, 2, harness.Query(t, nodeURL, `sum(active{instance="pod"})`, end.UnixMilli())["{}"])
}

// The rest of senders/03. The resource gives the second point the label that the first has as an attribute.
func TestGaugesThatDifferOnlyInAResourceLabelMerge(t *testing.T) {
	t.Parallel()
	const attributes = `"attributes": [{"key": "k8s.namespace.name", "value": {"stringValue": "prod"}}]`
	nodeURL, timestamp := startNode(t), time.Now().Add(-time.Minute)
	body := fmt.Sprintf(`{"resourceMetrics": [{"resource": {%s}, "scopeMetrics": [{"metrics": [{"name": "objects", "gauge": {"dataPoints": [
		{%[1]s, "timeUnixNano": "%d", "asInt": "1"}, {"timeUnixNano": "%[2]d", "asInt": "1"}]}}]}]}]}`, attributes, timestamp.UnixNano())
	sendOTLP(t, nodeURL, body)
	expectBug(t, 2, 1, harness.Query(t, nodeURL, "sum(objects)", timestamp.UnixMilli())["{}"])
}
