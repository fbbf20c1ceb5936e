package senders

import (
	"fmt"
	"net/http"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/test/harness"
)

// export is a delta of 1 that each of replicas sends. Its times are ages, and a start of 0 means none. The replica "-" has no label.
type export struct {
	replicas   string
	start, end time.Duration
}

// sendExports returns the sum of the saved deltas, and the number of ambiguous ones.
func sendExports(t *testing.T, nodeURL string, exports []export) (sum float64, ambiguousCount int) {
	now := time.Now().Add(-time.Minute).Truncate(time.Second)
	for _, sent := range exports {
		start := now.Add(-sent.start).UnixNano()
		if sent.start == 0 {
			start = 0
		}
		for _, name := range sent.replicas {
			attributes := fmt.Sprintf(`{"key": "service.name", "value": {"stringValue": %q}}`, path.Base(t.Name()))
			if name != '-' {
				attributes += fmt.Sprintf(`, {"key": "prometheus_replica", "value": {"stringValue": "%c"}}`, name)
			}
			body := fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [%s]}, "scopeMetrics": [{"metrics": [{"name": "orders", "sum": {"aggregationTemporality": 1,
				"isMonotonic": true, "dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, attributes, start, now.Add(-sent.end).UnixNano())
			var reply harness.Reply
			harness.WaitUntil(t, func() (err error) {
				if reply, err = harness.Send(http.MethodPost, nodeURL+ingest.OTLPPath, body, "Content-Type", "application/json"); reply.Status == http.StatusServiceUnavailable {
					return fmt.Errorf("the write got 503: %s", reply.Body)
				}
				return err
			})
			if reply.Body != "{}" {
				require.Contains(t, reply.Body, "replica-delta-ambiguous")
				require.Contains(t, reply.Body, "--replica-deltas")
				ambiguousCount++
			}
		}
	}
	return harness.Query(t, nodeURL, fmt.Sprintf("sum(sum_over_time(orders_total{job=%q}[1h]))", path.Base(t.Name())), now.UnixMilli()+1000)["{}"], ambiguousCount
}

func TestEachDeltaOfAPairCountsOnce(t *testing.T) {
	t.Parallel()
	const second, millisecond = time.Second, time.Millisecond
	// Two processes write one stream, and one is 8 exports late.
	listOverlapping := func(replicas string) (exports []export) {
		for age := 9 * second; age > 0; age -= second {
			exports = append(exports, export{replicas, age + second, age})
		}
		return append(exports, export{replicas, 10*second - 400*time.Microsecond, 9*second - 400*time.Microsecond})
	}
	// Only the lagging collector has the second delta, and a short one follows it.
	var lagging []export
	ages := []time.Duration{120, 110, 100, 99, 90, 80, 70, 60, 50, 40, 30, 20, 10, 0}
	for position, name := range []string{"a", "b"} {
		for index := range len(ages) - 1 {
			if index != 1-position {
				lagging = append(lagging, export{name, ages[index] * second, ages[index+1] * second})
			}
		}
	}
	// Each replica computes five deltas, and only the third differs. That of b arrives last.
	reordered := []export{{"ab", 0, 40 * second}, {"ab", 0, 30 * second}, {"a", 0, 20 * second}, {"ab", 0, 10 * second}, {"ab", 0, 0}, {"b", 0, 19_500 * millisecond}}
	type testCase struct {
		name           string
		exports        []export
		sum            float64
		ambiguousCount int
	}
	for mode, tests := range map[string][]testCase{
		"forwarded": {
			{"overlapping", listOverlapping("ab"), 10, 0},
			{"close", []export{{"ab", 0, 180 * second}, {"ab", 0, 120 * second}, {"ab", 0, 60 * second}, {"a", 0, 50 * second}, {"b", 0, 40 * second}}, 5, 0},
			{"within_jitter", []export{
				{"ab", 0, 50 * second}, {"ba", 0, 40 * second}, {"ab", 0, 30 * second}, {"ba", 0, 20 * second}, {"ab", 0, 10 * second}, {"ba", 0, 0}, {"ab", 0, 20_005 * millisecond},
			}, 7, 0},
			{"lagging", lagging, 13, 0},
			{"reordered", reordered, 6, 0},
		},
		"independent": {{"reordered", reordered, 5, 0}, {"overlapping", listOverlapping("ab"), 10, 0}},
		"undeclared": {
			{"no_replica_label", listOverlapping("-"), 10, 0},
			{"overlapping", listOverlapping("ab"), 10, 0},
			{"lagging", lagging, 13, 0},
			{"reordered", reordered, 5, 1},
		},
	} {
		nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "replica-deltas": mode}).URLs()[0]
		for _, test := range tests {
			t.Run(mode+"_"+test.name, func(t *testing.T) {
				sum, ambiguousCount := sendExports(t, nodeURL, test.exports)
				require.Equal(t, test.sum, sum)
				require.Equal(t, test.ambiguousCount, ambiguousCount)
			})
		}
	}
}
