package dataadmin

import (
	"errors"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

func TestRateOverARecordedSumOfDeltasIsRefusedWithoutTheDeltasOrTheRule(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", `groups: [{name: a, interval: 15s, rules: [{record: total, expr: sum(orders)}]}]`)
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 1, "rules": []string{rules}})
	nodeURL, start := cluster.URLs()[0], time.Now().Add(-time.Hour).UnixMilli()
	for minute := range int64(60) {
		if harness.Export(t, nodeURL, otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}.NewPoint(start+minute*60_000, 30)); minute == 0 {
			harness.Query(t, nodeURL, "orders", start-15_000)
		}
	}
	getRateStatus := func(nodeURL string, offset int64) int {
		form := url.Values{"query": {"rate(total[2m])"}, "time": {harness.FormatTime(start + offset)}, "min_watermark": {harness.FormatTime(start + 3_300_000)}}
		return harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?"+form.Encode(), "").Status
	}
	require.Equal(t, http.StatusUnprocessableEntity, getRateStatus(nodeURL, 600_000))
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/admin/tsdb/delete_series?match[]=orders&end="+harness.FormatTime(start+900_000), "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusNoContent {
			return errors.New(reply.Body)
		}
		return err
	})
	require.Len(t, harness.Query(t, nodeURL, "total", start+600_000), 1)
	require.Equal(t, http.StatusUnprocessableEntity, getRateStatus(nodeURL, 600_000))

	// The target is not empty, so it adopts no rule, and stores the points that the source has not.
	target, directory := startSingleNode(t), t.TempDir()
	harness.Import(t, target.URLs()[0], "other 1")
	harness.Query(t, target.URLs()[0], "other", start)
	harness.RequireCommand(t, cluster, "backup", directory)
	harness.RequireCommand(t, target, "restore", directory)
	for _, offset := range []int64{600_000, 3_300_000} {
		require.Equal(t, http.StatusUnprocessableEntity, getRateStatus(target.URLs()[0], offset), "offset %d", offset)
	}
}
