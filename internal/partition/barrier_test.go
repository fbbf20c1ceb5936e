package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/topology"
)

// Logs of the previous release can hold a lower cutoff after a forced recovery, which that release ignored.
func TestOnlyBarriersOfClusterVersion2LowerTheCutoff(t *testing.T) {
	for version, expected := range map[topology.ClusterVersion][]testSample{
		1:                        {{"a", 30, 1}},
		topology.ClusterVersion2: {{"a", 5, 1}, {"a", 30, 1}},
	} {
		local, epoch := openTestReplica(t, t.TempDir(), nil), topology.Epoch{Watermark: startTime + 100}
		applyCutoff := func(offset int64) {
			epoch.Number++
			require.Nil(t, applyCommand(local, EncodeEpochBarrier(version, epoch, startTime+offset, newDefaultRequest(epoch.Watermark))))
		}
		require.Nil(t, applySamples(local, testSample{"a", 10, 1}, testSample{"a", 30, 1}))
		applyCutoff(20)
		applyCutoff(0)
		applyCommand(local, encodeSamples(local, store.BypassLateness|store.Imported, testSample{"a", 5, 1}))
		applyCutoff(0)
		require.Equal(t, expected, readSamples(t, local, epoch), "cluster version %d", version)
	}
}
