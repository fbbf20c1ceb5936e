package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
)

func TestClusterFlagsReachTheNodesUnchanged(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, flags := range [][]string{{}, {
		"--placement=rebuild-all", "--summary-memory=0", "--memory-limit=1.5GiB", "--retention-size=2TB", "--query-max-text-bytes=1001",
		"--retention=1y2d", "--write-timeout=1500ms", "--replace-after=0s", "--partitions=7", "--partition-label=010", "--replica-deltas=forwarded",
		"--external-label=region=eu,us", "--external-label=env=prod", "--log-level=warn", "--log-format=json", "--external-url=https://example.test/a#b",
		"--rules=rules/*.yaml", "--rules=/etc/with space/[a-c].yml", `--rules=a\,b.yaml,c.yaml`,
		"--alertmanager-url=http://user:p%40ss@a.test:9093/prefix", "--alertmanager-url=http://[::1]:9093",
	}} {
		var given, received commandLine
		parsed, err := newParser(&given).Parse(append([]string{"cluster"}, flags...))
		require.NoError(t, err)
		cluster, err := localcluster.Configure(localcluster.Config{Directory: t.TempDir(), NodeCount: 1, BasePort: 9090, Options: getGivenNodeOptions(parsed)})
		require.NoError(t, err)

		// A node may be restarted from another working directory.
		t.Chdir(t.TempDir())
		_, err = newParser(&received).Parse([]string{"serve", "--config", cluster.Nodes[0].ConfigPath()})
		require.NoError(t, err)
		require.Equal(t, given.Cluster.Options, received.Serve.Options)
	}
}
