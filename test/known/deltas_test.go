package known

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

// exportPoints repeats an export until it gets 200, and returns the body of that reply.
func exportPoints(t *testing.T, exportURL string, points ...otlptest.Point) (body string) {
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, exportURL, string(otlptest.MarshalRequest(points...)), "Content-Type", "application/x-protobuf")
		require.NoError(t, err)
		if body = reply.Body; reply.Status != http.StatusOK {
			return fmt.Errorf("status %d: %s", reply.Status, reply.Body)
		}
		return nil
	})
	return body
}

func TestEqualDeltasThroughDifferentReplicasCountOnce(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "replica-deltas": "forwarded"}).Nodes[0].URL
	end := time.Now().Truncate(15 * time.Second).Add(-30 * time.Second).UnixMilli()
	for _, name := range []string{"a", "b"} {
		stream := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "service.instance.id": "pod-" + name}, Name: "orders", Kind: otlptest.DeltaSum}
		exportPoints(t, nodeURL+"/otlp/v1/metrics?extra_label=instance=&extra_label=__replica__="+name, stream.NewPoint(end-1000, 1))
	}
	expectBug(t, 2, 1, harness.Query(t, nodeURL, "sum(sum_over_time(orders[1m]))", end)["{}"])
}

// The Collector's statsd receiver sends each client in a request of its own unless it has a batch processor.
func TestEqualDeltasOfTwoClientsInDifferentRequestsCountOnce(t *testing.T) {
	nodeURL, end := startNode(t)
	stream := otlptest.Stream{Scope: otlptest.Scope{Name: "otelcol/statsdreceiver"}, Name: "orders", Kind: otlptest.DeltaSum}
	for range 2 {
		exportPoints(t, nodeURL+"/otlp/v1/metrics", stream.NewPoint(end-1000, 1))
	}
	expectBug(t, 2, 1, harness.Query(t, nodeURL, "sum(sum_over_time(orders[1m]))", end)["{}"])
}

func TestMergedDeltasOfOverAThousandAlignedRequestsAreRefused(t *testing.T) {
	nodeURL, end := startNode(t)
	for pod := range 1003 {
		stream := otlptest.Stream{Resource: otlptest.Attributes{"service.instance.id": fmt.Sprint(pod)}, Name: "orders", Kind: otlptest.DeltaSum}
		exportPoints(t, nodeURL+"/otlp/v1/metrics?extra_label=instance=", stream.NewPoint(end-1000, 1))
	}
	expectBug(t, 1003, 1000, harness.Query(t, nodeURL, "sum(sum_over_time(orders[1m]))", end)["{}"])
}

func TestUnknownDeltaBeforeTheKeptIdentitiesIsTakenForAResend(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 1})
	exportURL, start := cluster.Nodes[0].URL+"/otlp/v1/metrics", time.Now().Truncate(time.Minute).Add(-time.Hour).UnixMilli()
	stream := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop"}, Name: "orders", Kind: otlptest.DeltaSum}
	var points []otlptest.Point
	for index := range int64(17_000) { // A partition keeps 16,384 identities.
		points = append(points, stream.NewPoint(start+10*index, 1))
	}
	require.NotContains(t, exportPoints(t, exportURL, points...), "refused")
	harness.EndRestoredSenderWait(t, cluster, start+20*60_000)
	require.EqualValues(t, len(points), harness.Query(t, cluster.Nodes[0].URL, "sum(sum_over_time(orders[1h]))", start+20*60_000)["{}"])
	unknown := stream.NewPoint(start, 1)
	unknown.Start--
	expectBug(t, true, false, strings.Contains(exportPoints(t, exportURL, unknown), "sample-too-late"))
}
