package known

import (
	"fmt"
	"testing"
	"time"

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
