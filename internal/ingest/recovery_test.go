package ingest

import (
	"testing"

	"panedb/internal/ingest/otlp/otlptest"

	"github.com/stretchr/testify/require"
)

func TestCachedEntriesAreSavedAgainAfterAForcedRecovery(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	countWriteCommands := func() int64 {
		previousCount := cluster.countCommands()
		cluster.nodes[0].writeDeltas(1, testDelta{name: "m", job: "shop", store: "a"})
		return cluster.countCommands() - previousCount
	}
	uncachedCount, cachedCount := countWriteCommands(), countWriteCommands()
	require.GreaterOrEqual(t, uncachedCount-cachedCount, int64(3), "the metadata, the registration and the delta marker are cached")
	cluster.layout.RecoveryGeneration++
	require.Equal(t, uncachedCount, countWriteCommands())
	require.Equal(t, cachedCount, countWriteCommands())
}

func TestNextDeltaRestoresANameThatAForcedRecoveryHasLost(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	for offset := range int64(2) {
		clear(cluster.documents.values)
		cluster.nodes[0].savePoints(otlptest.Stream{Name: "m", Kind: otlptest.DeltaSum}.NewPoint(testNow+offset, 1))
		require.True(t, cluster.hasDeltaName("m"))
	}
}
