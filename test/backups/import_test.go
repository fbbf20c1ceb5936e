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
