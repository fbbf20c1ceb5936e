package partition

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/topology"
)

// Logs of release f86673b can hold a lower cutoff after a forced recovery, which that release ignored.
func TestLegacyBarriersDoNotLowerTheCutoff(t *testing.T) {
	for kind, expected := range map[byte][]testSample{
		kindLegacyBarrier: {{"a", 30, 1}},
		kindBarrier2:      {{"a", 5, 1}, {"a", 30, 1}},
	} {
		local, epoch := openTestReplica(t, t.TempDir(), nil), topology.Epoch{Watermark: startTime + 100}
		applyCutoff := func(offset int64) {
			epoch.Number++
			command := EncodeEpochBarrier(topology.ClusterVersion2, epoch, startTime+offset, newDefaultRequest(epoch.Watermark))
			if command[1] = kind; kind == kindLegacyBarrier {
				command = command[:len(command)-1] // It lacks faultEnd.
			}
			require.Nil(t, applyCommand(local, command))
		}
		require.Nil(t, applySamples(local, testSample{"a", 10, 1}, testSample{"a", 30, 1}))
		applyCutoff(20)
		applyCutoff(0)
		applyCommand(local, encodeSamples(local, store.BypassLateness|store.Imported, testSample{"a", 5, 1}))
		applyCutoff(0)
		require.Equal(t, expected, readSamples(t, local, epoch), "command kind %d", kind)
	}
}

func TestCheckpointKeepsClusterVersion6(t *testing.T) {
	for version, expected := range map[topology.ClusterVersion]byte{topology.ClusterVersion5: manifestVersionOfClusterVersion4, topology.ClusterVersion6: manifestVersion} {
		p := newPairTest(t)
		require.Nil(t, applyCommand(p.local, EncodeEpochBarrier(version, topology.Epoch{Number: 1}, math.MinInt64, newDefaultRequest(0))))
		snapshot, err := p.local.Checkpoint()()
		require.NoError(t, err)
		require.Equal(t, expected, snapshot.Manifest[0])
		p.restart()
		require.Equal(t, version == topology.ClusterVersion6, p.local.hasVersion6)
	}
}
