package alerting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

// A node that returns from a network partition can read the state table before it receives a new epoch.
func TestRestoredRuleIsNotEvaluatedAtAnOlderEpoch(t *testing.T) {
	for _, version := range []topology.ClusterVersion{topology.ClusterVersion2, topology.ClusterVersion3} {
		f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 1}]}]`)
		f.Cluster.Map.ClusterVersion = version
		node := startNode(f)
		node.RunLoads(0, 0, 0)
		outdated := f.GetPublished()
		node.RunLoads(2, 2)
		require.Equal(t, []string{"a from 2"}, node.dispatchChanges())
		node.RunLoads(3, 2)
		node.StopNode()

		node = startNode(f)
		node.EvaluateAndSave(t.Context(), outdated)
		require.Empty(t, node.dispatchChanges(), "version %d", version)
		node.RunLoads(4, 2, 0)
		require.Equal(t, []string{"a from 2 to 5"}, node.dispatchChanges(), "version %d", version)
	}
}
