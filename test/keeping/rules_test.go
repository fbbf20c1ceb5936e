package keeping

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

func startWithRules(t *testing.T, rules string, settings map[string]any) *localcluster.Cluster {
	settings["partitions"], settings["rules"] = 2, []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: ["+rules+"]}]")}
	return harness.StartCluster(t, 1, settings)
}

func requireCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) string {
	output, err := runCommand(t, cluster, arguments...)
	require.NoError(t, err, output)
	return output
}

func TestRestoreEvaluatesNoRuleOverItsHistory(t *testing.T) {
	t.Parallel()
	source := startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{})
	target := startWithRules(t, "{record: total, expr: sum by (instance) (load)}", map[string]any{})
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load{instance=\"a\"} 1 %d\nload{instance=\"a\"} 1 %d\n", end-2*minute, end))
	expected := harness.Query(t, source.URLs()[0], "count_over_time(total[1h])", end)
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	require.Equal(t, expected, harness.Query(t, target.URLs()[0], "count_over_time(total[1h])", end))
}

func TestRestoreKeepsCorrectedRecordedPoints(t *testing.T) {
	t.Parallel()
	cluster := startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{})
	nodeURL, directory, end := cluster.URLs()[0], t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"a\"} 1 %d\n", end))
	require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, nodeURL, "sum(total)", end))
	requireCommand(t, cluster, "backup", directory)
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"late\"} 10 %d\n", end))
	requireCommand(t, cluster, "restore", directory)
	require.Equal(t, map[string]float64{"{}": 11}, harness.Query(t, nodeURL, "sum(total)", end))
}

// The imported points are off the 15 s grid, so computed points would add to them.
func TestRulesSkipAnImportThatFollowsARestore(t *testing.T) {
	t.Parallel()
	source, target := startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{}), startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{})
	directory, start := t.TempDir(), time.Now().UnixMilli()/minute*minute-hour
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\n", start))
	harness.Query(t, source.URLs()[0], "load", start)
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	seconds := (start+2*minute)/1000 + 7
	requireImport(t, target, harness.WriteFile(t, "gap.om", fmt.Sprintf("load 1 %d\ntotal 1 %d\n# EOF\n", seconds, seconds)))
	require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, target.URLs()[0], "count_over_time(total[1m])", 1000*seconds))
}

// The target's watermark is before the backup's newest step, whose point lacks the target's own series.
func TestRestoreOverridesNoUnstoredStepOfItsTarget(t *testing.T) {
	t.Parallel()
	source, target := startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{}), startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{})
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-hour
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load{instance=\"b\"} 10 %d\n", end))
	harness.Import(t, target.URLs()[0], fmt.Sprintf("load{instance=\"a\"} 1 %d\n", end-4*minute))
	harness.Query(t, source.URLs()[0], "load", end)
	harness.Query(t, target.URLs()[0], "load", end-4*minute)
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	require.Equal(t, map[string]float64{"{}": 11}, harness.Query(t, target.URLs()[0], "sum(total)", end))
}

// runSlowRestore restores a backup, in which load is 1 for 8 steps and 5 at the last, into a cluster with a watermark. A proxy delays
// the requests that isDelayed selects until that cluster has stored those steps. It returns the sum of the recorded points.
func runSlowRestore(t *testing.T, isDelayed func(parameters url.Values) bool) (sum float64, output string, err error) {
	source, target := startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{}), startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{})
	targetURL, directory, end := target.URLs()[0], t.TempDir(), time.Now().UnixMilli()/minute*minute-12*hour
	harness.Import(t, targetURL, fmt.Sprintf("other 1 %d\n", end))
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\nload 5 %d\n", end-2*minute, end))
	require.Equal(t, map[string]float64{"{}": 13}, harness.Query(t, source.URLs()[0], "sum_over_time(total[1h])", end))
	requireCommand(t, source, "backup", directory)
	harness.Query(t, targetURL, "other", end)

	parsedURL, err := url.Parse(targetURL)
	require.NoError(t, err)
	delayed, released := make(chan struct{}), make(chan struct{})
	reportDelay, release := sync.OnceFunc(func() { close(delayed) }), sync.OnceFunc(func() { close(released) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isDelayed(r.URL.Query()) {
			reportDelay()
			<-released
		}
		httputil.NewSingleHostReverseProxy(parsedURL).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	defer release()
	command, exited := newCommand(t, proxy.URL, target.AdminToken, "restore", directory), make(chan struct{})
	go func() {
		defer close(exited)
		text, commandErr := command.CombinedOutput()
		output, err = string(text), commandErr
	}()
	select {
	case <-delayed:
	case <-exited:
		t.Fatalf("no request of the restore was delayed: %v: %s", err, output)
	}
	newest := end
	harness.WaitUntil(t, func() error {
		newest = min(newest+4*minute, end+10*hour)
		harness.Import(t, targetURL, fmt.Sprintf("other 1 %d\n", newest))
		if boundary := harness.Query(t, targetURL, "max(max_over_time(timestamp(panedb_rule_stored)[12h:1m]))", newest)["{}"]; 1000*boundary < float64(end) {
			return fmt.Errorf("the boundary is %.0f s, expected at least %d s", boundary, end/1000)
		}
		return nil
	})
	release()
	<-exited
	return harness.Query(t, targetURL, "sum_over_time(total[1h])", end)["{}"], output, err
}

func TestSlowRestoreKeepsTheNewestRecordedPoints(t *testing.T) {
	t.Parallel()
	sum, output, err := runSlowRestore(t, func(parameters url.Values) bool { return parameters.Get("unstored") == "0" })
	require.NoError(t, err, output)
	require.Equal(t, 13.0, sum)
}

// This is an expected failure: the last step is stored before the sample with the value 5 is restored.
func TestSlowRestoreReportsAPointThatWasStoredFromPartialInputs(t *testing.T) {
	t.Parallel()
	sum, output, err := runSlowRestore(t, func(parameters url.Values) bool { return parameters.Get("progress") == "1" })
	require.Error(t, err, output)
	require.Contains(t, output, "sample-conflict")
	require.Equal(t, 9.0, sum, "the correct sum is 13")
}

func TestDeletionKeepsTheNewestRecordedPoints(t *testing.T) {
	t.Parallel()
	cluster := startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{})
	nodeURL, end := cluster.URLs()[0], time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, nodeURL, fmt.Sprintf("load 1 %d\n", end-minute))
	require.Equal(t, map[string]float64{"{}": 5}, harness.Query(t, nodeURL, "count_over_time(total[1h])", end))
	require.NoError(t, newAdminClient(t, cluster).DeleteSeries(t.Context(), []string{"load"}, time.Time{}, time.Time{}))
	require.Equal(t, map[string]float64{"{}": 5}, harness.Query(t, nodeURL, "count_over_time(total[1h])", end))
}

func TestDeletionAddsNoRecordedPoint(t *testing.T) {
	t.Parallel()
	cluster := startWithRules(t, "{record: missing, expr: absent(load)}", map[string]any{})
	nodeURL, end := cluster.URLs()[0], time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, nodeURL, fmt.Sprintf("load 1 %d\n", end-minute))
	require.Empty(t, harness.Query(t, nodeURL, "missing", end))
	require.NoError(t, newAdminClient(t, cluster).DeleteSeries(t.Context(), []string{"load"}, time.Time{}, time.Time{}))
	require.Empty(t, harness.Query(t, nodeURL, "missing", end))
}

func TestBackupWarnsOfARuleOverTheMemoryLimit(t *testing.T) {
	t.Parallel()
	source := startWithRules(t, "{record: large, expr: 'quantile_over_time(0.5, load[5m])'}, {record: total, expr: count(small)}", map[string]any{"query-max-memory": "256KiB"})
	target, directory, end := startSingleNode(t), t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	var text strings.Builder
	for host := range 5000 {
		fmt.Fprintf(&text, "load{instance=\"%d\"} 1 %d\n", host, end)
	}
	harness.Import(t, source.URLs()[0], text.String()+fmt.Sprintf("small 1 %d\n", end))
	require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, source.URLs()[0], "sum(total)", end))
	require.Regexp(t, "Warning: .*large: ", requireCommand(t, source, "backup", directory))
	requireCommand(t, target, "restore", directory)
	require.Equal(t, map[string]float64{"{}": 5001}, harness.Query(t, target.URLs()[0], "count(load) + sum(total)", end))
}

func TestRestoreOfAnIdleClusterWithRules(t *testing.T) {
	t.Parallel()
	source, target := startWithRules(t, "{alert: High, expr: load > 0}", map[string]any{}), startSingleNode(t)
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	// The state of the rule is then the only data of the last minutes.
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 0 %d\npanedb_rule_evaluated 1 %d\n", end-3*minute, end))
	harness.Query(t, source.URLs()[0], "load", end)
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, target.URLs()[0], "count(load)", end-3*minute))
}

func TestLateSampleCorrectsAPointThatReadsADeletedSeries(t *testing.T) {
	t.Parallel()
	cluster := startWithRules(t, "{record: total, expr: sum(load)}", map[string]any{})
	nodeURL, end := cluster.URLs()[0], time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"a\"} 1 %d\n", end))
	require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, nodeURL, "sum(total)", end))
	require.NoError(t, newAdminClient(t, cluster).DeleteSeries(t.Context(), []string{"load"}, time.Time{}, time.Time{}))
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"late\"} 10 %d\n", end))
	harness.WaitUntil(t, func() error {
		if sums := harness.Query(t, nodeURL, "sum(load)", end); sums["{}"] != 10 {
			return fmt.Errorf("sum(load) is %v", sums)
		}
		return nil
	})
	require.Equal(t, map[string]float64{"{}": 11}, harness.Query(t, nodeURL, "sum(total)", end))
}
