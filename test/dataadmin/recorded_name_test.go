package dataadmin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Each new name is first queried while no client writes it, so that its partitions have reported that.
func TestClientSampleUnderARecordedNameIsInTheNextAnswerWithoutSearchesBefore(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: r0, expr: sum(load)}, {record: r1, expr: sum(load)}, {record: r2, expr: sum(load)}]}]")
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 6, "rules": []string{rules}})
	history := (&fleet{hostCount: 6, gaugesPerHost: 1, interval: minute, podLifetime: day}).startBeforeNow(12 * hour)
	history.write(t, cluster.URLs()[0], 20*minute)
	end := history.next - minute
	expected := querySum(t, cluster, "load", end)
	countSearches := func() (count float64) {
		for _, nodeURL := range cluster.URLs() {
			count += harness.ReadMetrics(t, nodeURL)[`panedb_peer_requests_total{method="summary.labels"}`]
		}
		return count
	}
	requireSums := func(name string, sum float64) {
		for index := range cluster.Nodes {
			require.InDelta(t, sum, querySum(t, selectNodes(cluster, index, index+1), name, end), 1e-9, "%s on node %d", name, index)
		}
	}
	for index, member := range cluster.Nodes {
		name := fmt.Sprint("r", index)
		harness.WaitUntil(t, func() error {
			previousCount := countSearches()
			requireSums(name, expected)
			if count := countSearches() - previousCount; count > 0 {
				return fmt.Errorf("three epochs had %g searches, expected none", count)
			}
			return nil
		})
		previousCount := countSearches()
		harness.Import(t, member.URL, fmt.Sprintf(`%s{instance="client%d"} 100 %d`, name, index, end-1000))
		requireSums(name, expected+100)
		require.Greater(t, countSearches(), previousCount)
		member.Stop()
		require.NoError(t, member.Start())
		harness.WaitReady(t, cluster)
		requireSums("r0", expected+100)
	}
}
