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
		forwardDelta(t, nodeURL, export.replicas, 0, end.UnixMilli()-export.ageSeconds*1000)
	}
	expectBug(t, 5, 4, sumOrders(t, nodeURL, end))
}

// forwardDelta sends a delta of 1 from each of replicas. startMs and endMs are Unix milliseconds; a startMs of 0 means none.
func forwardDelta(t *testing.T, nodeURL, replicas string, startMs, endMs int64) {
	for _, replica := range replicas {
		sendOTLP(t, nodeURL, fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [{"key": "prometheus_replica", "value": {"stringValue": "%c"}}]},
			"scopeMetrics": [{"metrics": [{"name": "orders", "sum": {"aggregationTemporality": 1, "isMonotonic": true,
			"dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, replica, startMs*1e6, endMs*1e6))
	}
}

// The rest of deltas/03. The last delta has no start time, arrives out of order, and is 5 ms before a saved one.
func TestPairLosesAReorderedDeltaWithinJitterOfAnother(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	for index, ageMs := range []int64{50_000, 40_000, 30_000, 20_000, 10_000, 0, 20_005} {
		forwardDelta(t, nodeURL, []string{"ab", "ba"}[index%2], 0, end.UnixMilli()-ageMs)
	}
	expectBug(t, 7, 6, sumOrders(t, nodeURL, end))
}

// deltas/07. Only the lagging collector has the second delta, and the record of the short third one is gone by then.
func TestPairLosesADeltaBehindEightNewerOnes(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	ages := []int64{120, 110, 100, 99, 90, 80, 70, 60, 50, 40, 30, 20, 10, 0}
	for position, replica := range []string{"a", "b"} {
		for index := range len(ages) - 1 {
			if index != 1-position {
				forwardDelta(t, nodeURL, replica, end.UnixMilli()-ages[index]*1000, end.UnixMilli()-ages[index+1]*1000)
			}
		}
	}
	expectBug(t, 13, 12, sumOrders(t, nodeURL, end))
}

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

// copies/02. Each replica computes five deltas without a start time, and only the third differs, by 500 ms. That of b arrives last.
func TestReorderedDeltaOfAnIndependentReplicaCountsTwice(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	for index, replicas := range []string{"ab", "ab", "a", "ab", "ab"} {
		forwardDelta(t, nodeURL, replicas, 0, end.UnixMilli()-int64(4-index)*10_000)
	}
	forwardDelta(t, nodeURL, "b", 0, end.UnixMilli()-19_500)
	expectBug(t, 5, 6, sumOrders(t, nodeURL, end))
}
