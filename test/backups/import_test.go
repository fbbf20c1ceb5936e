package backups

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/test/harness"
)

// The cluster has stored the older points of the rule, and computes the newer ones.
func TestImportOfAServerWithTheSameRuleDoublesNoPoint(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cluster := s.startCluster(1, map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}})
	start := s.end - 40*minute
	for from := start; from < s.end; from += 5 * minute {
		s.writeText(cluster, "anonymous", formatScrapes("load", from, from+5*minute+1))
		s.queryTenant(cluster, "anonymous", "load", from+5*minute)
	}
	s.waitUntilStored(cluster, start+5*minute)
	var text strings.Builder
	for timestamp := start - 30*minute + 7000; timestamp < s.end; timestamp += minute / 4 {
		fmt.Fprintf(&text, "total 1 %d\n", timestamp/1000)
	}
	path := harness.WriteFile(t, "history.om", text.String()+"# EOF\n")
	for range 2 {
		s.requireCommand(cluster, "import", path, "--state-file", filepath.Join(t.TempDir(), "state"))
		require.Equal(t, map[string]float64{"{}": 281}, harness.Query(t, cluster.URLs()[0], "count_over_time(total[2h])", s.end))
	}
}

// The cluster lacks the job, so the rule records it only once the import has sent its inputs, which follow its points.
func TestImportOfARuleWithItsInputsDoublesNoUnstoredPoint(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cluster := s.startCluster(1, map[string]any{"partitions": 2, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: job:load, expr: sum by (job) (load)}]}]")}})
	s.writeText(cluster, "anonymous", formatScrapes(`load{job="a"}`, s.end-5*minute, s.end+1))
	s.queryTenant(cluster, "anonymous", "load", s.end)
	var text strings.Builder
	for _, name := range []string{"job:load", "load"} {
		for timestamp := s.end - 4*minute + 7000; timestamp < s.end; timestamp += minute / 4 {
			fmt.Fprintf(&text, "%s{job=\"b\"} 1 %d\n", name, timestamp/1000)
		}
	}
	s.requireCommand(cluster, "import", harness.WriteFile(t, "history.om", text.String()+"# EOF\n"), "--state-file", filepath.Join(t.TempDir(), "state"))
	require.Equal(t, map[string]float64{`{job="b"}`: 12}, harness.Query(t, cluster.URLs()[0], `count_over_time(job:load{job="b"}[3m])`, s.end))
}

// The file has no raw input. The requests of JSON lines have it last.
func TestImportOfARecordedNameAndItsReaderDoublesNoUnstoredPoint(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	rules := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: job:load, expr: sum by (job) (load)}, {record: job:double, expr: job:load * 2}]}]")
	cluster := s.startCluster(1, map[string]any{"partitions": 2, "rules": []string{rules}})
	s.writeText(cluster, "anonymous", formatScrapes(`load{job="a"}`, s.end-5*minute, s.end+1))
	s.queryTenant(cluster, "anonymous", "load", s.end)
	var text strings.Builder
	for _, name := range []string{"job:double", "job:load", "load"} {
		var timestamps []string
		for timestamp := s.end - 4*minute + 7000; timestamp < s.end; timestamp += minute / 4 {
			if timestamps = append(timestamps, fmt.Sprint(timestamp)); name != "load" {
				fmt.Fprintf(&text, "%s{job=\"file\"} 1 %d\n", name, timestamp/1000)
			}
		}
		line := fmt.Sprintf(`{"metric":{"__name__":%q,"job":"lines"},"values":[1%s],"timestamps":[%s]}`, name, strings.Repeat(",1", len(timestamps)-1), strings.Join(timestamps, ","))
		s.send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import", line, "anonymous", api.TokenHeader, cluster.AdminToken)
	}
	s.requireCommand(cluster, "import", harness.WriteFile(t, "history.om", text.String()+"# EOF\n"), "--state-file", filepath.Join(t.TempDir(), "state"))
	requireCounts := func() {
		for _, name := range []string{"job:load", "job:double"} {
			expected := map[string]float64{`{job="a"}`: 12, `{job="file"}`: 12, `{job="lines"}`: 12}
			require.Equal(t, expected, harness.Query(t, cluster.URLs()[0], "count_over_time("+name+"[3m])", s.end), name)
		}
	}
	requireCounts()
	s.waitUntilStored(cluster, s.end)
	requireCounts()
}

// This is an expected failure. The import rewrites the bound like promtool and Prometheus 3, and a text write keeps it.
func TestImportAndTextWriteGiveATypedBucketTwoSeries(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cluster := s.startCluster(1, map[string]any{"partitions": 2})
	const typeLine = "# TYPE latency histogram\n"
	history := fmt.Sprintf("%slatency_bucket{le=\"1\"} 1 %d\nlatency_bucket{le=\"1\"} 1 %d\n# EOF\n", typeLine, s.end/1000-30, s.end/1000-15)
	s.requireCommand(cluster, "import", harness.WriteFile(t, "history.om", history), "--state-file", filepath.Join(t.TempDir(), "state"))
	s.writeText(cluster, "anonymous", typeLine+formatScrapes(`latency_bucket{le="1"}`, s.end-minute/4, s.end+1))
	require.Equal(t, map[string]float64{`{le="1.0"}`: 2, `{le="1"}`: 2}, harness.Query(t, cluster.URLs()[0], "count_over_time(latency_bucket[1h])", s.end), "the correct result is one series of 3")
}

// The import fills the time after the backup from a Prometheus with the same rule, which also has the time before.
func TestImportAfterARestoreDoublesNoRestoredPoint(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	options := map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source, backupEnd := s.startCluster(1, options), s.end-30*minute
	s.writeText(source, "anonymous", formatScrapes("load", backupEnd-5*minute, backupEnd+1))
	s.queryTenant(source, "anonymous", "total", backupEnd)
	s.requireCommand(source, "backup", directory)
	target := s.startCluster(1, options)
	s.writeText(target, "anonymous", formatScrapes("other", s.end-minute, s.end+1))
	s.queryTenant(target, "anonymous", "other", s.end)
	s.requireCommand(target, "restore", directory)
	var text strings.Builder
	for timestamp := backupEnd - 5*minute + 7000; timestamp < backupEnd+10*minute; timestamp += minute / 4 {
		fmt.Fprintf(&text, "total 1 %d\n", timestamp/1000)
	}
	s.requireCommand(target, "import", harness.WriteFile(t, "history.om", text.String()+"# EOF\n"), "--state-file", filepath.Join(t.TempDir(), "state"))
	require.Equal(t, map[string]float64{"{}": 20}, harness.Query(t, target.URLs()[0], "count_over_time(total[5m])", backupEnd))
	require.Equal(t, map[string]float64{"{}": 20}, harness.Query(t, target.URLs()[0], "count_over_time(total[5m])", backupEnd+10*minute))
}

func TestImportOverTheSizeLimitIsReported(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var text strings.Builder
	random := rand.New(rand.NewPCG(1, 2))
	for series := range 1000 {
		for timestamp := s.end - 200*minute; timestamp <= s.end; timestamp += minute {
			fmt.Fprintf(&text, "load{n=\"%d\"} %d %d\n", series, random.Uint64()>>24, timestamp/1000)
		}
	}
	path := harness.WriteFile(t, "history.om", text.String()+"# EOF\n")
	small := s.startCluster(1, map[string]any{"partitions": 1, "retention-size": "512KiB"})
	require.Regexp(t, "--retention-size.*restore-samples-refused", s.requireFailure(small, "import", path, "--state-file", path+".state"))
	s.requireCommand(s.startCluster(3, map[string]any{"partitions": 1, "retention-size": "10GiB"}), "import", path, "--state-file", path+".state")
}

func TestImportDuringARestoreDropsNoRecordedPoint(t *testing.T) {
	t.Parallel()
	s, rules := newSite(t), []string{writeTotalRule(t)}
	source := s.startCluster(1, map[string]any{"partitions": 2, "rules": rules})
	s.writeText(source, "anonymous", formatScrapes("load", s.end-5*minute, s.end+1))
	expected := s.queryTenant(source, "anonymous", "total[10m]", s.end)
	s.requireCommand(source, "backup", s3Target)
	path := harness.WriteFile(t, "gap.om", fmt.Sprintf("other 1 %d\n# EOF\n", (s.end+hour)/1000))
	for partitionCount, step := range map[int]string{2: "write", 3: "restore"} {
		target := s.startCluster(1, map[string]any{"partitions": partitionCount, "rules": rules})
		var importOutput string
		output, err := s.runPaused(target, step, func() { importOutput, _ = s.runCommand(target, "import", path, "--state-file", path+".state") }, "restore", s3Target)
		require.NoError(t, err, output)
		require.Equal(t, expected, s.queryTenant(target, "anonymous", "total[10m]", s.end))
		require.Contains(t, importOutput, "import-premature")
		s.requireCommand(target, "import", path, "--state-file", path+".state")
		require.Equal(t, expected, s.queryTenant(target, "anonymous", "total[10m]", s.end))
	}
}
