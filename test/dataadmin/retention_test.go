package dataadmin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// measureStoreFiles returns the size and number of the store's files under directory.
func measureStoreFiles(directory string) (size int64, count int) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if extension := filepath.Ext(path); err == nil && (extension == ".block" || extension == ".index" || extension == ".retired") {
			if info, err := entry.Info(); err == nil {
				size, count = size+info.Size(), count+1
			}
		}
		return nil // A file may be deleted during the walk.
	})
	return size, count
}

func waitForDiskUse(t *testing.T, directory string, maxBytes int64) {
	harness.WaitUntil(t, func() error {
		if size, count := measureStoreFiles(directory); size > maxBytes {
			return fmt.Errorf("the store has %d bytes in %d files, expected at most %d", size, count, maxBytes)
		}
		return nil
	})
}

// PANEDB_TEST_HOSTS enlarges the fleet; -v prints the figures of each half day.
func TestThreeDaysOfChurn(t *testing.T) {
	t.Parallel()
	const retention = 8 * hour
	hostCount, err := strconv.Atoi(cmp.Or(os.Getenv("PANEDB_TEST_HOSTS"), "20"))
	require.NoError(t, err)
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 4, "retention": "8h", "epoch-retention": "2s"})
	node := cluster.Nodes[0]
	hosts := (&fleet{hostCount: hostCount, gaugesPerHost: 49, interval: 2 * minute, podLifetime: 2 * hour}).startBeforeNow(4 * day)
	// A sample takes about 2 bytes, and its share of a series that lives for 60 samples 2 more.
	retainedBytes := 4 * int64(hosts.getSeriesCount()) * retention / hosts.interval
	var firstDay map[string]float64
	for period := range 6 {
		hosts.write(t, node.URL, 12*hour)
		require.Equal(t, map[string]float64{"{}": float64(hostCount)}, harness.Query(t, node.URL, "count(uptime_seconds_total)", hosts.getSettledTime()))
		waitForDiskUse(t, node.DataDirectory(), 3*retainedBytes)
		metrics := harness.ReadMetrics(t, node.URL)
		size, fileCount := measureStoreFiles(node.DataDirectory())
		t.Logf("after %d h: %d bytes in %d files, %.0f indexed series, head %.0f bytes, anonymous memory %.0f bytes, %.0f descriptors", 12*(period+1), size, fileCount,
			metrics["panedb_indexed_series"], metrics["panedb_head_bytes"], metrics["panedb_process_anonymous_memory_bytes"], metrics["process_open_fds"])
		require.InDelta(t, 5*hosts.getSeriesCount(), metrics["panedb_indexed_series"], float64(2*hosts.getSeriesCount()))
		if period == 1 {
			firstDay = metrics
		} else if period > 1 {
			require.LessOrEqual(t, metrics["panedb_process_anonymous_memory_bytes"], 1.5*firstDay["panedb_process_anonymous_memory_bytes"]+64<<20)
			require.LessOrEqual(t, metrics["process_open_fds"], firstDay["process_open_fds"]+32)
		}
	}

	node.Kill()
	require.NoError(t, node.Start())
	harness.WaitReady(t, node)
	// The watermark, and so the cutoff, is within 30 minutes after end.
	end := hosts.getSettledTime()
	oldest := harness.Query(t, node.URL, "min(min_over_time(uptime_seconds_total[3d]))", end)["{}"]
	require.InDelta(t, end+20*minute-retention, hosts.start+1000*int64(oldest), float64(20*minute))
	var pods []string
	harness.GetData(t, node.URL, "/api/v1/label/pod/values", url.Values{}, &pods)
	require.InDelta(t, 6, len(pods), 1)
}

func TestRetentionBySize(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 4, "retention-size": "1MiB", "epoch-retention": "2s"})
	hosts := (&fleet{hostCount: 20, gaugesPerHost: 49, interval: 2 * minute, podLifetime: 1000 * day}).startBeforeNow(4 * day)
	for range 6 {
		hosts.write(t, cluster.URLs()[0], 8*hour)
		harness.Query(t, cluster.URLs()[0], "vector(1)", hosts.getSettledTime())
	}
	for _, node := range cluster.Nodes {
		waitForDiskUse(t, node.DataDirectory(), limit)
	}
	// All partitions keep the same range, without gaps, and it is a good part of the limit.
	counts := harness.Query(t, cluster.URLs()[1], `count_values("samples", count_over_time(uptime_seconds_total[3d]))`, hosts.getSettledTime())
	require.Len(t, counts, 1)
	kept := harness.Query(t, cluster.URLs()[2], "min(count_over_time(uptime_seconds_total[3d]))", hosts.getSettledTime())["{}"]
	require.Greater(t, kept, float64(hour/hosts.interval)/2)
	require.Less(t, kept, float64(day/hosts.interval))
	t.Logf("%.0f samples per series remain", kept)
}

func TestWeekLongRangeQueries(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 4})
	nodeURL := cluster.URLs()[0]
	hosts := (&fleet{hostCount: 8, gaugesPerHost: 9, interval: minute, podLifetime: day}).startBeforeNow(9 * day)
	hosts.write(t, nodeURL, 7*day+2*hour)
	start := hosts.start + hour
	for expression, expected := range map[string]model.SampleValue{
		"sum(rate(uptime_seconds_total[1h]))":                 8,
		`increase(uptime_seconds_total{instance="h3"}[30m])`:  1800,
		"sum(count_over_time(load[1h]))":                      8 * 9 * 60,
		"count(sum by (instance) (max_over_time(load[10m])))": 8,
	} {
		var data struct{ Result model.Matrix }
		require.NoError(t, json.Unmarshal(queryRange(t, nodeURL, expression, start, start+7*day, 10*minute), &data))
		require.Len(t, data.Result, 1, expression)
		require.Len(t, data.Result[0].Values, 7*24*6+1, expression)
		for _, point := range data.Result[0].Values {
			require.InDelta(t, float64(expected), float64(point.Value), 1e-9, "%s at %d", expression, point.Timestamp)
		}
	}
	require.Equal(t, map[string]float64{"{}": 8 * 9 * 7 * 24 * 60}, harness.Query(t, nodeURL, "sum(count_over_time(load[7d]))", start+7*day))
}
