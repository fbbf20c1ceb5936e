package backups

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// These tests cover the imports and the restores with which a cluster begins, before its first sender.

// importScrapes imports the file of writeScrapeFile.
func (s *site) importScrapes(cluster *localcluster.Cluster, start, end int64, allSeries ...string) {
	path := s.writeScrapeFile(start, end, allSeries...)
	s.requireCommand(cluster, "import", path, "--state-file", path+".state")
}

// writeScrapeFile writes an OpenMetrics file with a sample of each series for each 15 s in [start, end), 7 s off the grid.
func (s *site) writeScrapeFile(start, end int64, allSeries ...string) (path string) {
	var text strings.Builder
	for _, series := range allSeries {
		for timestamp := start + 7000; timestamp < end; timestamp += minute / 4 {
			fmt.Fprintf(&text, "%s 1 %d\n", series, timestamp/1000)
		}
	}
	return harness.WriteFile(s.t, "history.om", text.String()+"# EOF\n")
}

// The import ends before the backup, or after it.
func TestImportDoublesNoAdoptedPoint(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source := s.startCluster(1, options)
	s.writeText(source, "anonymous", formatScrapes("load", s.end-5*minute, s.end+1))
	s.queryTenant(source, "anonymous", "total", s.end)
	s.requireCommand(source, "backup", s3Target)
	for end, expectedCount := range map[int64]float64{s.end - minute: 21, s.end + 5*minute: 40} {
		target := s.startCluster(1, options)
		s.requireCommand(target, "restore", s3Target)
		s.importScrapes(target, s.end-5*minute, end, "total")
		require.Equal(t, map[string]float64{"{}": expectedCount}, harness.Query(t, target.URLs()[0], "count_over_time(total[1h])", max(end-1000, s.end)))
	}
}

func TestRepeatedImportOfARunningServerDoublesNoPoint(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cluster := s.startCluster(1, map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}})
	start := time.Now().UnixMilli()/minute*minute - 10*minute
	s.importScrapes(cluster, start, start+5*minute, "load", "total")
	// The second import reaches past the time of the first.
	end := time.Now().UnixMilli()/(minute/4)*(minute/4) + minute/2
	s.importScrapes(cluster, start, end+minute/4, "load", "total")
	harness.AdvanceWatermark(t, cluster, end)
	s.writeText(cluster, "anonymous", "other 1\n")
	require.Equal(t, map[string]float64{"{}": 8}, harness.Query(t, cluster.URLs()[0], "count_over_time(total[2m])", end))
}

func TestRulesRecordTheSenderThatContinuesASecondImport(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cluster, end := s.startCluster(1, map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}), s.end+minute/2
	s.importScrapes(cluster, s.end-2*hour, s.end-hour, "load", "total")
	s.importScrapes(cluster, s.end-hour, end, "load", "total")
	s.writeText(cluster, "anonymous", formatScrapes("load", end+7000, end+5*minute+minute/4))
	require.Equal(t, map[string]float64{"{}": 20}, harness.Query(t, cluster.URLs()[0], "count_over_time(total[5m])", end+5*minute))
}

// The first restore is killed before it has saved a sample, and a sender then gives the cluster a watermark. The later backup has points where the target's own rule runs.
func TestSuccessorOfAReplacedRestoreMixesNoPointsOfTwoRules(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	newOptions := func(interval, expression string) map[string]any {
		text := fmt.Sprintf("groups: [{name: g, interval: %s, rules: [{record: total, expr: %s}]}]", interval, expression)
		return map[string]any{"partitions": 2, "rules": []string{harness.WriteFile(t, "rules.yaml", text)}}
	}
	source, target, start := s.startCluster(1, newOptions("1m", "sum(load)")), s.startCluster(1, newOptions("15s", "2 * sum(load)")), s.end-30*minute
	s.writeText(source, "anonymous", formatScrapes("load", start-5*minute, start+1))
	s.queryTenant(source, "anonymous", "total", start)
	s.requireCommand(source, "backup", s3Target)
	require.True(t, s.runKilled(target, false, func(name string, isDone bool) bool { return name == "begin" && isDone }, "restore", s3Target))
	s.writeText(target, "anonymous", formatScrapes("load", start, start+minute+1))
	s.queryTenant(target, "anonymous", "load", start)
	for from := start; from < s.end; from += 5 * minute {
		s.writeText(source, "anonymous", formatScrapes("load", from, from+5*minute+1))
		s.queryTenant(source, "anonymous", "load", from+5*minute)
	}
	s.waitUntilStored(source, start+10*minute)
	s.requireCommand(source, "backup", s3Target)
	command := s.newCommand(s.startProxy(target.URLs()[0], func(name string, isDone bool) bool {
		if name == "finish" && !isDone { // It would wait for the sender.
			harness.AdvanceWatermark(t, target, s.end)
		}
		return true
	}), target.AdminToken, "restore", s3Target)
	output, err := command.CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "import-premature")
}
