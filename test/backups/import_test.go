package backups

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
