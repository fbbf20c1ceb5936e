package keeping

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// writeBlock writes a Prometheus block with a sample a minute of `load` for two hosts, and one native histogram.
func writeBlock(t *testing.T, directory string, start, end int64) (path string) {
	writer, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), directory, day)
	require.NoError(t, err)
	defer writer.Close()
	appender := writer.Appender(t.Context())
	_, err = appender.AppendHistogram(0, labels.FromStrings("__name__", "latency"), start, tsdbutil.GenerateTestHistogram(0), nil)
	require.NoError(t, err)
	for timestamp := start; timestamp < end; timestamp += minute {
		for _, instance := range []string{"old0", "old1"} {
			_, err := appender.Append(0, labels.FromStrings("__name__", "load", "instance", instance), timestamp, 7)
			require.NoError(t, err)
		}
	}
	require.NoError(t, appender.Commit())
	id, err := writer.Flush(t.Context())
	require.NoError(t, err)
	return filepath.Join(directory, id.String())
}

func newAdminClient(t *testing.T, cluster *localcluster.Cluster) v1.API {
	transport := config.NewAuthorizationCredentialsRoundTripper("Bearer", config.NewInlineSecret(cluster.AdminToken), harness.TenantTransport{})
	client, err := api.NewClient(api.Config{Address: cluster.URLs()[0], RoundTripper: transport})
	require.NoError(t, err)
	return v1.NewAPI(client)
}

func TestImportResumesAndGivesANewClusterItsWatermark(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 1, map[string]any{"partitions": 2}), t.TempDir()
	start, stateFile := new(fleet).startBeforeNow(day).start, filepath.Join(t.TempDir(), "state")
	writeBlock(t, directory, start, start+6*hour)
	chunkPath := filepath.Join(writeBlock(t, directory, start+6*hour, start+7*hour), "chunks", "000001")
	chunks, err := os.ReadFile(chunkPath)
	require.NoError(t, err)
	for _, expected := range []string{"checksum mismatch", "An earlier run had finished 3 of 4 units.\nImported 121 samples"} {
		chunks[len(chunks)-1] ^= 1
		require.NoError(t, os.WriteFile(chunkPath, chunks, 0o600))
		output, _ := runCommand(t, cluster, "import", directory, "--state-file", stateFile)
		require.Contains(t, output, expected)
	}
	require.NoFileExists(t, stateFile)
	require.Equal(t, map[string]float64{"{}": 2 * 420 * 7}, harness.Query(t, cluster.URLs()[0], "sum(sum_over_time(load[1d]))", start+7*hour-minute))
	require.Equal(t, map[string]float64{"{}": 12}, harness.Query(t, cluster.URLs()[0], "histogram_count(latency)", start))
}

func TestImportAndDeletionChangeRepeatedAnswersAtOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 5, "placement": "maintain-all"})
	hosts := (&fleet{hostCount: 4, gaugesPerHost: 2, interval: minute, podLifetime: 10_000 * day}).startBeforeNow(day)
	hosts.write(t, cluster.URLs()[0], 3*hour)
	end, client := hosts.next-hosts.interval, newAdminClient(t, cluster)
	// requireCounts repeats a panel on every node, so that its cells and answers are cached.
	requireCounts := func(oldest, newest int) {
		for range 3 {
			for _, nodeURL := range cluster.URLs() {
				data := string(queryRange(t, nodeURL, "count(load)", end-hour, end, 15_000))
				require.Contains(t, data, fmt.Sprintf(`[[%d,"%d"]`, (end-hour)/1000, oldest))
				require.Contains(t, data, fmt.Sprintf(`[%d,"%d"]]`, end/1000, newest))
			}
		}
	}
	requireCounts(8, 8)
	blocks := writeBlock(t, t.TempDir(), hosts.start, end-30*minute)
	text := harness.WriteFile(t, "load.txt", fmt.Sprintf("load{instance=\"text\",job=\"batch\"} 1 %d\r\n# EOF\r\n", end/1000-60))
	importAll := func() {
		output, err := runCommand(t, cluster, "import", blocks, text, "--state-file", filepath.Join(t.TempDir(), "state"))
		require.NoError(t, err, output)
	}
	importAll()
	requireCounts(10, 9)

	status, err := client.TSDB(t.Context())
	require.NoError(t, err)
	require.Equal(t, 13, status.HeadStats.NumSeries)
	require.Equal(t, []v1.Stat{{Name: "load", Value: 9}, {Name: "uptime_seconds_total", Value: 4}}, status.SeriesCountByMetricName)
	require.Equal(t, v1.Stat{Name: "instance", Value: 5}, status.LabelValueCountByLabelName[0])

	require.NoError(t, client.DeleteSeries(t.Context(), []string{`{instance=~"old.*"}`, `{job="batch"}`}, time.Time{}, time.Time{}))
	requireCounts(8, 8)
	require.NoError(t, client.DeleteSeries(t.Context(), []string{`load{n="1"}`}, time.UnixMilli(end-20*minute), time.UnixMilli(end)))
	require.NoError(t, client.CleanTombstones(t.Context()))
	requireCounts(8, 4)
	var instances []string
	harness.GetData(t, cluster.URLs()[1], "/api/v1/label/instance/values", url.Values{}, &instances)
	require.Equal(t, []string{"h0", "h1", "h2", "h3"}, instances)
	importAll()
	requireCounts(10, 5)
}

func TestDeletionValidatesRequests(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2})
	for _, form := range []url.Values{{}, {"match[]": {`{job=""}`}}, {"match[]": {"up{"}}, {"match[]": {"up"}, "start": {"2"}, "end": {"1"}}} {
		for token, expected := range map[string]int{"wrong": http.StatusUnauthorized, cluster.AdminToken: http.StatusBadRequest} {
			reply, err := harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/admin/tsdb/delete_series?"+form.Encode(), "", "Authorization", "Bearer "+token)
			require.NoError(t, err)
			require.Equal(t, expected, reply.Status, "%v: %s", form, reply.Body)
		}
	}
}

func TestBackupHoldsTheNewestRecordedPoints(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", "groups:\n- name: g\n  interval: 1m\n  rules:\n  - record: fleet:uptime\n    expr: sum(uptime_seconds_total)\n")
	source, target := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": []string{rules}}), harness.StartCluster(t, 1, map[string]any{"partitions": 2})
	hosts, directory := (&fleet{hostCount: 2, interval: minute, podLifetime: day}).startBeforeNow(day), t.TempDir()
	for range 2 {
		hosts.write(t, source.URLs()[0], 6*minute)
		harness.Query(t, source.URLs()[0], "vector(1)", hosts.next-minute)
	}
	end := hosts.next - minute
	expected := harness.Query(t, source.URLs()[0], "sum_over_time(fleet:uptime[4m])", end)
	require.Positive(t, expected["{}"])
	output, err := runCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	output, err = runCommand(t, target, "restore", directory)
	require.NoError(t, err, output)
	require.Equal(t, expected, harness.Query(t, target.URLs()[0], "sum_over_time(fleet:uptime[4m])", end))
}
