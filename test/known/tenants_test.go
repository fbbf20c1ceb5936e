package known

import (
	"fmt"
	"testing"
	"time"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

func TestRelabelingRefusesMostMergedDeltasOfAPair(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{
		"partitions": 2, "replica-deltas": "forwarded",
		"runtime-config": harness.WriteFile(t, "runtime.yaml", "overrides: {anonymous: {metric_relabel_configs: [{regex: instance, action: labeldrop}]}}"),
	}).Nodes[0].URL
	end := time.Now().Truncate(15 * time.Second).Add(-30 * time.Second).UnixMilli()
	var points []otlptest.Point
	for host := range 30 {
		stream := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "service.instance.id": fmt.Sprint(host)}, Name: "orders", Kind: otlptest.DeltaSum}
		points = append(points, stream.NewPoint(end-1000, 1))
	}
	exportPoints(t, nodeURL+"/otlp/v1/metrics?extra_label=__replica__=a", points...)
	expectBug(t, 30, 17, harness.Query(t, nodeURL, "sum(sum_over_time(orders[1m]))", end)["{}"])
}
