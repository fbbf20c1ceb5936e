package keeping

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/topology"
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
	source := startWithRules(t, "{alert: Never, expr: vector(0) > 0}", map[string]any{})
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 0 %d\n", end-3*minute))
	harness.Query(t, source.URLs()[0], "load", end-3*minute)
	// A marker of the rule is then the only data of the last minutes. A batch of steps has one only at its last.
	harness.WaitUntil(t, func() error {
		paneEnd := time.Now().UnixMilli() / topology.PaneWidth * topology.PaneWidth
		harness.AdvanceWatermark(t, source, paneEnd)
		if markers := harness.Query(t, source.URLs()[0], "count_over_time(panedb_rule_evaluated[1m])", paneEnd); len(markers) == 0 {
			return fmt.Errorf("the rule has no marker in the minute before %d", paneEnd)
		}
		return nil
	})
	requireCommand(t, source, "backup", directory)
	for _, partitionCount := range []int{2, 3} { // The source's count restores files, and another restores samples.
		target := harness.StartCluster(t, 1, map[string]any{"partitions": partitionCount})
		requireCommand(t, target, "restore", directory)
		require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, target.URLs()[0], "count(load)", end-3*minute))
	}
}
