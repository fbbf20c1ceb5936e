package lifecycle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator"
	"panedb/internal/localcluster"
	"panedb/internal/node"
	"panedb/test/harness"
)

// The rules must skip both imports, so the first may leave no trace of a sender.
func TestImportsMoveTheWatermarkOfACoordinatorOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: total, expr: sum(load)}]}]")
	cluster := harness.StartClusterOf(t, buildRelease(t, previousRelease), 3, map[string]any{"partitions": 2, "rules": []string{rules}})
	var status coordinator.Status
	harness.GetData(t, cluster.URLs()[0], node.StatusPath, nil, &status)
	follower := status.Nodes[slices.IndexFunc(status.Nodes, func(member coordinator.NodeStatus) bool { return member.ID != status.Coordinator })]
	upgraded := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(member *localcluster.Node) bool { return member.PeerAddress == follower.PeerAddress })]
	restartWith(t, upgraded, harness.Executable)
	harness.WaitReady(t, upgraded)
	for _, age := range []time.Duration{3 * time.Hour, 2 * time.Hour} {
		seconds := time.Now().Add(-age).Truncate(time.Hour).Unix()
		history := harness.WriteFile(t, "history.om", fmt.Sprintf("load 1 %d\nload 1 %d\n# EOF\n", seconds-60, seconds))
		output, err := harness.NewCommand(t, upgraded.URL, cluster.AdminToken, "import", history, "--state-file", history+".state").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, upgraded.URL, `count({__name__=~"load|total"})`, 1000*seconds))
	}
}
