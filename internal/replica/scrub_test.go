package replica

import (
	"os"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func scrubContinuously(config *Config) {
	config.ScrubInterval, config.ScrubBytesPerSecond = time.Millisecond, 1<<30
}

func TestScrubRepairsAFileThatNothingReads(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, path string){
		"flipped bit": func(t *testing.T, path string) { flipByte(t, path, func(data []byte) int { return len(data) - 1 }) },
		"deleted":     func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, scrubContinuously)
			c.createGroup(testGroup, 1, 2, 3)
			commands := append(makeCommands("a", 3, hashChunkBytes), checkpointCommand)
			c.propose(testGroup, commands...)
			c.waitForCheckpoint(testGroup, 1, 2, 3)
			damage(t, c.listFiles(2, "groups/1/state-*/*")[0])
			c.waitUntil("a snapshot is installed", func() bool { return testutil.ToFloat64(c.getHost(2).metrics.snapshotInstalls) > 0 })
			c.stop(2)
			c.start(2)
			c.requireCommands(testGroup, commands, 1, 2, 3)
		})
	}
}

func TestScrubIgnoresFilesThatCheckpointsDelete(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, scrubContinuously)
	c.createGroup(testGroup, 1)
	for _, command := range makeCommands("a", 50, 100_000) {
		c.propose(testGroup, command, checkpointCommand)
	}
	metrics := c.getHost(1).metrics
	c.waitUntil("files are scrubbed", func() bool { return testutil.ToFloat64(metrics.scrubbedBytes) > 50e6 })
	require.Zero(t, testutil.ToFloat64(metrics.corruptions))
}
