package tenants_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

func TestRelabelingKeepsEveryDeltaAndItsTemporality(t *testing.T) {
	t.Parallel()
	cluster, end := harness.StartCluster(t, 1, map[string]any{
		"runtime-config": harness.WriteFile(t, "runtime.yaml", `overrides: {a: {metric_relabel_configs: [{regex: "__name__|job", action: labelkeep}]}}`),
	}), getRecentPane()
	c := client{t: t, url: cluster.URLs()[0], tenant: "a"}
	var points []otlptest.Point
	for host, value := range []float64{1, 1, 5} {
		stream := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "service.instance.id": fmt.Sprint(host)}, Name: "orders", Kind: otlptest.DeltaSum}
		points = append(points, stream.NewPoint(end-1000, value))
	}
	for _, sent := range [][]otlptest.Point{points[:1], points, points[1:]} { // A resend counts once.
		reply := c.sendUntilAvailable(http.MethodPost, "/otlp/v1/metrics", string(otlptest.MarshalRequest(sent...)), "Content-Type", "application/x-protobuf")
		assert.Equal(t, []any{http.StatusOK, ""}, []any{reply.Status, reply.Body})
	}
	assert.Equal(t, map[string]string{"{job:shop,otel_temporality:delta}": "7"}, c.query("sum_over_time(orders[1m])", end))
	reply := c.sendUntilAvailable(http.MethodGet, "/api/v1/query?"+url.Values{"query": {"rate(orders[1m])"}, "time": {harness.FormatTime(end)}}.Encode(), "")
	require.Contains(t, reply.Body, "delta-is-no-counter")
}

func TestRelabelingKeepsOneSenderOfAPair(t *testing.T) {
	t.Parallel()
	cluster, end := harness.StartCluster(t, 1, map[string]any{
		"runtime-config": harness.WriteFile(t, "runtime.yaml", `overrides: {a: {metric_relabel_configs: [{source_labels: [host], target_label: instance}, {regex: host, action: labeldrop}]}}`),
	}), getRecentPane()
	c := client{t: t, url: cluster.URLs()[0], tenant: "a"}
	for timestamp := end - 7*scrapeInterval; timestamp <= end; timestamp += scrapeInterval {
		for replica := range int64(2) {
			c.importText(fmt.Sprintf("up{host=\"h\",__replica__=\"r%d\"} 1 %d\n", replica, timestamp-2000+1000*replica))
		}
	}
	require.Equal(t, map[string]string{"{instance:h}": "8"}, c.query("count_over_time(up[5m])", end))
}
