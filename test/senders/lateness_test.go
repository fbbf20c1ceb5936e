package senders

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestWiderLatenessWindowCorrectsOldAnswersOnEveryNode(t *testing.T) {
	t.Parallel()
	urls := harness.StartCluster(t, 3, map[string]any{"partitions": 4, "max-lateness": "1h", "placement": "maintain-all"}).URLs()
	now := time.Now().Truncate(15 * time.Second)
	formatSample := func(instance string, value int, age time.Duration) string {
		return fmt.Sprintf("load{instance=%q} %d %d\n", instance, value, now.Add(-age).UnixMilli())
	}
	requireSum := func(expected float64) {
		for _, nodeURL := range urls {
			require.Equal(t, map[string]float64{"{}": expected}, harness.Query(t, nodeURL, "sum(sum_over_time(load[2h]))", now.UnixMilli()))
			require.Equal(t, map[string]float64{"{}": expected}, harness.Query(t, nodeURL, "sum(load)", now.Add(-40*time.Minute).UnixMilli()))
		}
	}
	harness.Import(t, urls[0], formatSample("a", 1, 40*time.Minute)+formatSample("a", 0, 0))
	requireSum(1)
	harness.Import(t, urls[1], formatSample("b", 10, 41*time.Minute))
	requireSum(11)

	reply := harness.TryImport(t, urls[2], formatSample("c", 100, 61*time.Minute))
	require.Equal(t, http.StatusBadRequest, reply.Status)
	require.Contains(t, reply.Body, "(--max-lateness) is now 1h")
	requireSum(11)
}
