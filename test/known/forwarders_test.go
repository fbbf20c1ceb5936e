package known

import (
	"fmt"
	"testing"
	"time"

	"panedb/test/harness"
)

// maintenance/10. The stored scrapes have no sender, like restored ones, so the backlog of the other replica is not compared with them.
func TestBacklogOfAPairDoublesScrapesWithoutASender(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute).UnixMilli()
	for _, ageSeconds := range []int64{120, 90, 60} {
		harness.Import(t, nodeURL, fmt.Sprintf("load 1 %d\n", end-ageSeconds*1000))
	}
	for _, ageSeconds := range []int64{115, 85, 55} {
		harness.Import(t, nodeURL, fmt.Sprintf("load{prometheus_replica=\"b\"} 1 %d\n", end-ageSeconds*1000))
	}
	expectBug(t, 3, 6, harness.Query(t, nodeURL, "count_over_time(load[5m])", end)["{}"])
}
