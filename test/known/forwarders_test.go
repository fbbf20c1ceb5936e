package known

import (
	"fmt"
	"testing"
	"time"

	"panedb/test/harness"
)

// The rest of senders/09. The last two deltas have no start time, are within 3/4 of an interval, and each reaches another collector.
func TestPairLosesOneOfTwoCloseDeltasWithoutAStartTime(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	for _, export := range []struct {
		ageSeconds int64
		replicas   string
	}{{180, "ab"}, {120, "ab"}, {60, "ab"}, {50, "a"}, {40, "b"}} {
		exportTime := end.UnixNano() - export.ageSeconds*1e9
		for _, replica := range export.replicas {
			sendOTLP(t, nodeURL, fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [{"key": "prometheus_replica", "value": {"stringValue": "%c"}}]},
				"scopeMetrics": [{"metrics": [{"name": "orders", "sum": {"aggregationTemporality": 1, "isMonotonic": true,
				"dataPoints": [{"timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, replica, exportTime))
		}
	}
	expectBug(t, 5, 4, sumOrders(t, nodeURL, end))
}

// The rest of maintenance/10. The stored samples have no sender, like restored ones, so the next one looks like another replica's scrape.
func TestSoleSenderLosesAnIrregularSampleBesideOneWithoutASender(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute).UnixMilli()
	for _, ageSeconds := range []int64{120, 90, 60} {
		harness.Import(t, nodeURL, fmt.Sprintf("load 1 %d\n", end-ageSeconds*1000))
	}
	for _, ageSeconds := range []int64{45, 0} {
		harness.Import(t, nodeURL, fmt.Sprintf("load{prometheus_replica=\"a\"} 1 %d\n", end-ageSeconds*1000))
	}
	expectBug(t, 5, 4, harness.Query(t, nodeURL, "count_over_time(load[5m])", end)["{}"])
}
