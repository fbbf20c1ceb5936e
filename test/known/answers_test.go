package known

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// startNode returns the URL of a single node, and a recent pane end.
func startNode(t *testing.T) (nodeURL string, end int64) {
	t.Parallel()
	return harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0], time.Now().Add(-30 * time.Second).Truncate(15 * time.Second).UnixMilli()
}

func TestPairWithDifferentLabelsCountsTwice(t *testing.T) {
	nodeURL, end := startNode(t)
	harness.Import(t, nodeURL, fmt.Sprintf("up{instance=\"x\",prometheus_replica=\"a\",zone=\"1\"} 1 %d\nup{instance=\"x\",prometheus_replica=\"b\",zone=\"2\"} 1 %[1]d\n", end))
	expectBug(t, 1, 2, harness.Query(t, nodeURL, "sum(up)", end)["{}"])
}

func TestSeveralExtraFiltersRoundASumTwice(t *testing.T) {
	nodeURL, end := startNode(t)
	harness.Import(t, nodeURL, fmt.Sprintf("cost{team=\"shop\"} 0.1 %d\ncost{team=\"shop\"} 0.2 %d\ncost{project=\"cart\"} 0.3 %[2]d\n", end-1000, end))
	const text = "sum(sum_over_time(cost[1m]))"
	require.Equal(t, 0.6, harness.Query(t, nodeURL, text, end)["{}"])
	var data struct{ Result model.Vector }
	harness.GetData(t, nodeURL, "/api/v1/query", url.Values{"query": {text}, "time": {harness.FormatTime(end)}, "extra_filters[]": {`{team="shop"}`, `{project="cart"}`}}, &data)
	expectBug(t, 0.6, 0.6000000000000001, data.Result[0].Value)
}
