package dataadmin

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

func startSingleNode(t *testing.T) *localcluster.Cluster {
	return harness.StartCluster(t, 1, map[string]any{"partitions": 2})
}

// writeOpenMetrics returns a file with a sample of `load` every interval from start to before end.
func writeOpenMetrics(t *testing.T, start, end, interval int64) string {
	var text strings.Builder
	for timestamp := start; timestamp < end; timestamp += interval {
		fmt.Fprintf(&text, "load{instance=\"a\"} 1 %d\n", timestamp/1000)
	}
	return harness.WriteFile(t, "history.om", text.String()+"# EOF\n")
}

func runImport(t *testing.T, cluster *localcluster.Cluster, arguments ...string) (string, error) {
	return harness.RunCommand(t, cluster, append([]string{"import", "--state-file", filepath.Join(t.TempDir(), "state")}, arguments...)...)
}

func requireImport(t *testing.T, cluster *localcluster.Cluster, arguments ...string) {
	output, err := runImport(t, cluster, arguments...)
	require.NoError(t, err, output)
}

func countLoadSamples(t *testing.T, cluster *localcluster.Cluster, end int64) float64 {
	return harness.Query(t, cluster.URLs()[0], "sum(count_over_time(load[60d]))", end)["{}"]
}

func editFile(t *testing.T, path string, edit func(string) string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(edit(string(content))), 0o600))
}

func TestEachImportIsVisibleInAClusterWithoutSenders(t *testing.T) {
	t.Parallel()
	cluster, directory, start := startSingleNode(t), t.TempDir(), new(fleet).startBeforeNow(3*day).start
	// Both blocks have the newest sample.
	writeBlock(t, directory, start, start+hour)
	writeBlock(t, directory, start, start+hour)
	requireImport(t, cluster, directory)
	require.EqualValues(t, 120, countLoadSamples(t, cluster, start+hour-minute))
	requireImport(t, cluster, writeOpenMetrics(t, start+day, start+day+hour, minute))
	require.EqualValues(t, 180, countLoadSamples(t, cluster, start+day+hour-minute))
}

func TestImportRepeatsFinishedUnitsAfterADeletion(t *testing.T) {
	t.Parallel()
	cluster, directory, start := startSingleNode(t), t.TempDir(), new(fleet).startBeforeNow(day).start
	stateFile := filepath.Join(t.TempDir(), "state")
	writeBlock(t, directory, start, start+6*hour)
	chunkPath := filepath.Join(writeBlock(t, directory, start+6*hour, start+7*hour), "chunks", "000001")
	flipLastBit := func(content string) string {
		return content[:len(content)-1] + string([]byte{content[len(content)-1] ^ 1})
	}
	editFile(t, chunkPath, flipLastBit)
	_, err := harness.RunCommand(t, cluster, "import", directory, "--state-file", stateFile)
	require.Error(t, err)
	require.NoError(t, newAdminClient(t, cluster).DeleteSeries(t.Context(), []string{"load"}, time.Time{}, time.Time{}))

	editFile(t, chunkPath, flipLastBit)
	harness.Import(t, cluster.URLs()[0], fmt.Sprintf("load{instance=\"old0\"} 9 %d\n", start+7*hour-minute))
	output, _ := harness.RunCommand(t, cluster, "import", directory, "--state-file", stateFile)
	require.Contains(t, output, "sample-conflict")
	require.EqualValues(t, 2*420, countLoadSamples(t, cluster, start+7*hour-minute))
	require.NoFileExists(t, stateFile, "the import was not interrupted")
}

func TestDamagedBlockIsReportedOrImportedWhole(t *testing.T) {
	t.Parallel()
	cluster, start := startSingleNode(t), new(fleet).startBeforeNow(day).start
	for _, damage := range []func(block string) error{
		func(block string) error { return os.Remove(filepath.Join(block, "meta.json")) },
		func(block string) error { return os.Truncate(filepath.Join(block, "tombstones"), 8) },
	} {
		directory := t.TempDir()
		writeBlock(t, directory, start, start+hour)
		damaged := writeBlock(t, directory, start+hour, start+2*hour)
		require.NoError(t, damage(damaged))
		output, err := runImport(t, cluster, directory)
		require.Error(t, err)
		require.Contains(t, output, "block "+damaged)
		require.Contains(t, output, "import-source-invalid")
	}
	block := writeBlock(t, t.TempDir(), start, start+5*hour)
	editFile(t, filepath.Join(block, "meta.json"), func(meta string) string { return strings.Replace(meta, fmt.Sprint(start), fmt.Sprint(start+hour), 1) })
	requireImport(t, cluster, block)
	require.EqualValues(t, 600, countLoadSamples(t, cluster, start+5*hour-minute))
}

func TestThanosBlocksKeepTheirExternalLabels(t *testing.T) {
	t.Parallel()
	cluster, directory, start := startSingleNode(t), t.TempDir(), new(fleet).startBeforeNow(day).start
	for _, region := range []string{"east", "west"} {
		editFile(t, filepath.Join(writeBlock(t, directory, start, start+hour), "meta.json"), func(meta string) string {
			return fmt.Sprintf(`{"thanos": {"labels": {"region": %q, "__compactor_shard_id__": "1_of_2"}},`, region) + meta[1:]
		})
	}
	requireImport(t, cluster, directory)
	require.Equal(t, map[string]float64{"{}": 28}, harness.Query(t, cluster.URLs()[0], `sum(load{region=~"east|west", __compactor_shard_id__=""})`, start))
}

// The first step of docs/moving-from-prometheus.md. All samples are still in the write-ahead log.
func TestImportOfADataDirectoryContinuesTheSeriesOfRemoteWrite(t *testing.T) {
	t.Parallel()
	cluster, directory, address := startSingleNode(t), t.TempDir(), harness.FormatAddress(harness.ReservePorts(t))
	scrapeConfig := fmt.Sprintf("global: {scrape_interval: 1s, external_labels: {region: east}}\n"+
		"scrape_configs: [{job_name: self, static_configs: [{targets: [%q]}], metric_relabel_configs: [{action: drop, source_labels: [job]}]}]\n", address)
	runPrometheus := func(config string, wait func()) {
		process := harness.StartProgram(t, "prometheus", "--config.file", harness.WriteFile(t, "prometheus.yml", config),
			"--storage.tsdb.path", directory, "--web.listen-address", address)
		wait()
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		_, _ = process.Process.Wait() // The import shows whether it has stopped cleanly.
	}
	waitForSamples := func(serverURL string) {
		harness.WaitUntil(t, func() error {
			reply, err := harness.Send(http.MethodGet, serverURL+"/api/v1/query?"+url.Values{"query": {"count_over_time(up[1h]) > 2"}}.Encode(), "")
			if err == nil && !strings.Contains(reply.Body, `"job":"self"`) {
				err = fmt.Errorf("too few samples: %s", reply.Body)
			}
			return err
		})
	}
	runPrometheus(scrapeConfig, func() { waitForSamples("http://" + address) })
	historyEnd := time.Now().UnixMilli()
	runPrometheus(scrapeConfig+fmt.Sprintf("remote_write: [{url: %q}]\n", cluster.URLs()[0]+"/api/v1/write"), func() { waitForSamples(cluster.URLs()[0]) })

	requireImport(t, cluster, directory, "--external-label", "region=east")
	require.GreaterOrEqual(t, harness.Query(t, cluster.URLs()[0], `sum(count_over_time(up{region="east"}[1h]))`, historyEnd)["{}"], 3.0)
	require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, cluster.URLs()[0], "count(count_over_time(up[1h]))", time.Now().UnixMilli()))
}

func TestSamplesThatExpireAtOnceAreReported(t *testing.T) {
	t.Parallel()
	start, directory := new(fleet).startBeforeNow(31*day).start, t.TempDir()
	history := writeOpenMetrics(t, start, start+30*day, hour)
	source := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "retention": "60d"})
	requireImport(t, source, history)
	output, err := harness.RunCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	for _, arguments := range [][]string{{"restore", directory}, {"import", history, "--state-file", filepath.Join(t.TempDir(), "state")}} {
		output, err = harness.RunCommand(t, startSingleNode(t), arguments...)
		require.Error(t, err)
		require.Contains(t, output, "have expired; raise --retention")
	}
}

func TestImportOfAPairReportsNoExpiry(t *testing.T) {
	t.Parallel()
	cluster, start := startSingleNode(t), new(fleet).startBeforeNow(day).start
	requireImport(t, cluster, writeOpenMetrics(t, start, start+hour, minute), "--external-label", "prometheus_replica=a")
	// The oldest sample is deduplicated.
	requireImport(t, cluster, writeOpenMetrics(t, start-5000, start+hour-minute, minute), "--external-label", "prometheus_replica=b")
	require.EqualValues(t, 60, countLoadSamples(t, cluster, start+hour-minute))
}

func TestImportOfAPairGivesANewClusterItsWatermark(t *testing.T) {
	t.Parallel()
	cluster, start := startSingleNode(t), new(fleet).startBeforeNow(day).start
	var paths []string
	// The newest sample is deduplicated.
	for offset, replica := range []string{"a", "b"} {
		var text strings.Builder
		for timestamp := start; timestamp < start+hour; timestamp += minute {
			fmt.Fprintf(&text, "load{prometheus_replica=%q} 1 %d\n", replica, timestamp/1000+5*int64(offset))
		}
		paths = append(paths, harness.WriteFile(t, replica+".om", text.String()+"# EOF\n"))
	}
	requireImport(t, cluster, paths...)
	require.EqualValues(t, 60, countLoadSamples(t, cluster, start+hour-minute))
}

// The instance of the newest sample exceeds --max-label-value-length.
func TestImportWithARefusedNewestSampleIsVisible(t *testing.T) {
	t.Parallel()
	cluster, startSeconds := startSingleNode(t), time.Now().Add(-time.Hour).Unix()
	text := fmt.Sprintf("load{instance=\"a\"} 1 %d\nload{instance=%q} 1 %d\n# EOF\n", startSeconds, strings.Repeat("x", 20_000), startSeconds+60)
	output, err := runImport(t, cluster, harness.WriteFile(t, "history.om", text))
	require.Error(t, err)
	require.Contains(t, output, "label-too-long")
	var vector struct{ Result []any }
	harness.GetData(t, cluster.URLs()[0], "/api/v1/query", url.Values{"query": {"load"}, "time": {fmt.Sprint(startSeconds)}}, &vector)
	require.Len(t, vector.Result, 1)
}

func TestSecondTenantIsNotImportedIntoTheSeriesOfTheFirst(t *testing.T) {
	t.Parallel()
	cluster, start := startSingleNode(t), new(fleet).startBeforeNow(day).start
	var blocks []string
	for tenant := range int64(2) {
		blocks = append(blocks, writeBlock(t, t.TempDir(), start+7000*tenant, start+hour))
		editFile(t, filepath.Join(blocks[tenant], "meta.json"), func(text string) string {
			return fmt.Sprintf(`{"thanos": {"labels": {"__org_id__": "%d"}},`, tenant) + text[1:]
		})
	}
	for range 2 {
		requireImport(t, cluster, blocks[0], "--tenant", "anonymous")
	}
	expected := querySum(t, cluster, "count_over_time(load[1d])", start+hour-minute)
	output, err := runImport(t, cluster, blocks[1], "--tenant", "anonymous")
	require.Error(t, err)
	require.Contains(t, output, "import-sources-merge")
	requireImport(t, cluster, blocks[1], "--tenant", "anonymous", "--external-label", "tenant=1")

	// Without --tenant, each block keeps its own.
	requireImport(t, cluster, blocks...)
	require.Equal(t, expected, querySum(t, cluster, `count_over_time(load{tenant=""}[1d])`, start+hour-minute))
	second := querySum(t, cluster, `count_over_time(load{tenant="1"}[1d])`, start+hour-minute)
	for name, count := range map[string]float64{"0": expected, "1": second} {
		reply, err := harness.Send(http.MethodGet, cluster.URLs()[0]+"/api/v1/query?query=sum(count_over_time(load[1d]))&time="+harness.FormatTime(start+hour-minute), "", "X-Scope-OrgID", name)
		require.NoError(t, err)
		require.Contains(t, reply.Body, fmt.Sprintf(`,"%g"]`, count), name)
	}
}
