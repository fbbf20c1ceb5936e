package faults

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/test/faults/history"
	"panedb/test/harness"
)

// The fault tiles-old restores files that are still right, because no write changes a settled tile.
// A deletion does.
func TestOldTilesDoNotUndoADeletion(t *testing.T) {
	t.Parallel()
	const stepCount, step = 240, history.WitnessWidth
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 16, "placement": "maintain-all"})
	end := time.Now().UnixMilli() / step * step
	start := end - stepCount*step
	var samples strings.Builder
	for timestamp := start; timestamp <= end; timestamp += step {
		for host := range 4 {
			fmt.Fprintf(&samples, "tiled{instance=\"%d\"} %d %d\n", host, 1<<host, timestamp)
		}
	}
	harness.Import(t, cluster.Nodes[0].URL, samples.String())
	requireSum := func(expected model.SampleValue) {
		for _, node := range cluster.Nodes {
			var data struct{ Result model.Matrix }
			harness.GetData(t, node.URL, "/api/v1/query_range", url.Values{
				"query": {"sum(sum_over_time(tiled[15s]))"}, "step": {"15s"},
				"start": {harness.FormatTime(start)}, "end": {harness.FormatTime(end)}, "min_watermark": {harness.FormatTime(end)},
			}, &data)
			require.Len(t, data.Result, 1)
			require.Len(t, data.Result[0].Values, stepCount+1)
			for _, pair := range data.Result[0].Values {
				require.Equal(t, expected, pair.Value, "at %s on %s", pair.Timestamp, node.URL)
			}
		}
	}

	contentsByPath := map[string][]byte{}
	harness.WaitUntil(t, func() error {
		requireSum(0b1111)
		for _, node := range cluster.Nodes {
			paths, _ := filepath.Glob(filepath.Join(node.Directory, "data", "tiles", "*")) // The pattern is valid.
			for _, path := range paths {
				contentsByPath[path], _ = os.ReadFile(path) // A file that was just deleted becomes an empty one.
			}
		}
		if len(contentsByPath) == 0 {
			return errors.New("no node has saved a tile")
		}
		return nil
	})
	deleteURL := cluster.Nodes[0].URL + "/api/v1/admin/tsdb/delete_series?match[]=" + url.QueryEscape(`tiled{instance="2"}`)
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, deleteURL, "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusNoContent {
			return fmt.Errorf("status %d: %s", reply.Status, reply.Body)
		}
		return err
	})
	requireSum(0b1011)

	cluster.Stop()
	for path, content := range contentsByPath {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	requireSum(0b1011)
}
