package keeping

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/backup/repository"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// runCommand runs panedb against the first node of cluster, with the admin token.
func runCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) (string, error) {
	output, err := newCommand(t, cluster.URLs()[0], cluster.AdminToken, arguments...).CombinedOutput()
	return string(output), err
}

func newCommand(t *testing.T, nodeURL, token string, arguments ...string) *exec.Cmd {
	arguments = append(harness.AddTenantFlag(arguments), "--url", nodeURL, "--token-file", harness.WriteFile(t, "token", token))
	command := exec.CommandContext(t.Context(), harness.Executable, arguments...)
	command.Env = append(os.Environ(), "TMPDIR="+filepath.Dir(t.TempDir()))
	return command
}

func writeHistogram(t *testing.T, nodeURL string, timestamp int64) {
	writeHistograms(t, nodeURL, prompb.FromIntHistogram(timestamp, tsdbutil.GenerateTestHistogram(3)))
}

func writeHistograms(t *testing.T, nodeURL string, histograms ...prompb.Histogram) {
	request, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:     []prompb.Label{{Name: "__name__", Value: "latency"}, {Name: "instance", Value: "h0"}},
		Histograms: histograms,
	}}}).Marshal()
	require.NoError(t, err)
	reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/write", string(snappy.Encode(nil, request)),
		"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
}

// readAllSamples returns the raw samples of the day before end.
func readAllSamples(t *testing.T, nodeURL string, end int64) string {
	var data json.RawMessage
	harness.GetData(t, nodeURL, "/api/v1/query", url.Values{
		"query": {`{__name__=~".+"}[1d]`}, "time": {harness.FormatTime(end)}, "min_watermark": {harness.FormatTime(end)},
	}, &data)
	return string(data)
}

func TestBackupRestoresIntoAClusterOfAnotherShape(t *testing.T) {
	t.Parallel()
	source := harness.StartCluster(t, 3, map[string]any{"partitions": 7})
	target := harness.StartCluster(t, 2, map[string]any{"partitions": 3, "replicas": 2})
	sourceURL, directory := source.URLs()[0], filepath.Join(t.TempDir(), "backup")
	hosts := (&fleet{hostCount: 12, gaugesPerHost: 5, interval: minute, podLifetime: 2 * hour}).startBeforeNow(day)
	hosts.write(t, sourceURL, 4*hour)
	harness.Import(t, sourceURL, fmt.Sprintf("no_instance NaN %d\nno_instance -0 %d\n", hosts.next-2, hosts.next-1))
	writeHistogram(t, sourceURL, hosts.next)
	hosts.write(t, sourceURL, hour)
	end := hosts.next - hosts.interval
	harness.Query(t, sourceURL, "vector(1)", end)
	harness.Import(t, sourceURL, fmt.Sprintf("late{instance=\"h1\"} 7 %d\n", end-minute))
	expected := readAllSamples(t, sourceURL, end)
	require.Contains(t, expected, `"histograms"`)

	// Every partition still has a majority, and some lose their leader.
	source.Nodes[2].Kill()
	output, err := runCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	require.Contains(t, output, "Saved 21,604 samples")

	// The second restore finds every sample saved.
	for range 2 {
		output, err = runCommand(t, target, "restore", directory)
		require.NoError(t, err, output)
		require.Contains(t, output, "Restored 21,604 samples")
		require.Equal(t, expected, readAllSamples(t, target.URLs()[1], end))
	}
	// The restored cluster carries on from there.
	hosts.write(t, target.URLs()[0], hour)
	require.Equal(t, map[string]float64{"{}": 12 * 120}, harness.Query(t, target.URLs()[0], "sum(count_over_time(uptime_seconds_total[2h]))", hosts.getSettledTime()))

	files, err := filepath.Glob(filepath.Join(directory, "chunks", "*", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(files[0], 10))
	output, err = runCommand(t, target, "restore", directory)
	require.Error(t, err)
	require.Contains(t, output, filepath.Base(files[0]))
}

func TestRestoreKeepsExistingValuesAndReportsConflicts(t *testing.T) {
	t.Parallel()
	source, target := harness.StartCluster(t, 1, map[string]any{"partitions": 2}), harness.StartCluster(t, 1, map[string]any{"partitions": 2})
	output, err := runCommand(t, source, "backup", t.TempDir())
	require.NoError(t, err, output)
	require.Contains(t, output, "Saved 0 samples")

	timestamp, directory := new(fleet).startBeforeNow(day).start, t.TempDir()
	harness.Import(t, source.URLs()[0], fmt.Sprintf("first 1 %d\nsecond 2 %[1]d\n", timestamp))
	harness.Import(t, target.URLs()[0], fmt.Sprintf("first 9 %d\nnewer 3 %d\n", timestamp, timestamp+hour))
	harness.Query(t, source.URLs()[0], "vector(1)", timestamp)
	harness.Query(t, target.URLs()[0], "vector(1)", timestamp+hour)
	output, err = runCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	output, err = runCommand(t, target, "restore", directory)
	require.Error(t, err)
	require.Contains(t, output, "refused some samples")
	require.Equal(t, map[string]float64{"first": 9, "second": 2}, harness.Query(t, target.URLs()[0], `{__name__=~".+"}`, timestamp))
}

func TestBackupEndpointsValidateRequests(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2})
	for _, request := range [][2]string{
		{http.MethodPost, "epoch"},
		{http.MethodGet, "export?partition=2&epoch=0&first_id=0&min_time=0&max_time=1"},
		{http.MethodGet, "export?partition=1&epoch=0&first_id=0&min_time=0&max_time=3600000"},
		{http.MethodPost, "restore?min_time=0&max_time=1&progress=0"},
	} {
		for token, expected := range map[string]int{"wrong": http.StatusUnauthorized, cluster.AdminToken: http.StatusBadRequest} {
			reply, err := harness.Send(request[0], cluster.URLs()[0]+"/api/v1/admin/backup/"+request[1], "not a page", "Authorization", "Bearer "+token)
			require.NoError(t, err)
			require.Equal(t, expected, reply.Status, "%s: %s", request[1], reply.Body)
		}
	}
}

func TestRestoreKeepsTheLabelsOfRecordedSeries(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", `groups: [{name: g, rules: [
  {record: copy, expr: sum(load), labels: {prometheus_replica: a}}, {record: copy, expr: sum(load) * 2, labels: {prometheus_replica: b}},
  {record: copy, expr: 'label_join(load * 4, "joined", "", "path", "path")'}]}]`)
	source, target := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": []string{rules}}), startSingleNode(t)
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load{path=%q} 1 %d\n", strings.Repeat("p", 9000), end-2*minute))
	require.Equal(t, map[string]float64{"{}": 7}, harness.Query(t, source.URLs()[0], "sum(copy)", end))
	output, err := runCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	output, err = runCommand(t, target, "restore", directory)
	require.NoError(t, err, output)
	require.Equal(t, map[string]float64{"{}": 7}, harness.Query(t, target.URLs()[0], "sum(copy)", end))
}

func TestRestoreUnderOtherLabelLimitsKeepsRecordedReplicaLabels(t *testing.T) {
	t.Parallel()
	source := startWithRules(t, "{record: copy, expr: load, labels: {prometheus_replica: a}}, {record: copy, expr: load * 2, labels: {prometheus_replica: b}}", map[string]any{})
	target := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "max-label-value-length": 8192})
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\n", end-2*minute))
	require.Equal(t, map[string]float64{"{}": 3}, harness.Query(t, source.URLs()[0], "sum(copy)", end))
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	require.Equal(t, map[string]float64{"{}": 3}, harness.Query(t, target.URLs()[0], "sum(copy)", end))
}

func TestBackupOfAnEarlierReleaseKeepsItsReplicaLabels(t *testing.T) {
	t.Parallel()
	target, directory, end := startSingleNode(t), t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	source := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "replica-label": []string{""}})
	harness.Import(t, source.URLs()[0], fmt.Sprintf("old{prometheus_replica=\"a\"} 1 %d\n", end))
	labeled := harness.Query(t, source.URLs()[0], "sum by (prometheus_replica) (old)", end)
	requireCommand(t, source, "backup", directory)
	changeBackup(t, directory, func(manifest *repository.Manifest) { manifest.LabelSettings = 0 })

	requireCommand(t, target, "restore", directory)
	require.Equal(t, labeled, harness.Query(t, target.URLs()[0], "sum by (prometheus_replica) (old)", end))
}

// An hour of the series exceeds the memory of a query, in the source and in the target.
func TestBackupOfASeriesOfWideHistograms(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes 144 MB of histograms")
	}
	t.Parallel()
	const bucketCount, sampleCount, requestLength = 5000, 3600, 40
	settings := map[string]any{"partitions": 2, "memory-limit": "256MiB"}
	source, target := harness.StartCluster(t, 1, settings), harness.StartCluster(t, 1, settings)
	sample := &histogram.Histogram{Schema: 8, Count: bucketCount, Sum: 1, PositiveSpans: []histogram.Span{{Length: bucketCount}}, PositiveBuckets: make([]int64, bucketCount)}
	sample.PositiveBuckets[0] = 1
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	var histograms []prompb.Histogram
	for index := range int64(sampleCount) {
		histograms = append(histograms, prompb.FromIntHistogram(end-hour+1000*(index+1), sample))
	}
	for request := range slices.Chunk(histograms, requestLength) {
		writeHistograms(t, source.URLs()[0], request...)
	}
	harness.Query(t, source.URLs()[0], "vector(1)", end)
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	for last := end; last > end-hour; last -= 2 * minute {
		require.Equal(t, map[string]float64{"{}": 120}, harness.Query(t, target.URLs()[0], "sum(count_over_time(latency[2m]))", last))
	}
}
