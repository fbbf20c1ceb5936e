package partition

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

func TestCheckpointKeepsLongFaultsAndCatchUps(t *testing.T) {
	for _, version := range []topology.ClusterVersion{topology.ClusterVersion2, topology.ClusterVersion3, topology.ClusterVersion4} {
		directory := t.TempDir()
		local := openTestReplica(t, directory, nil)
		for _, offset := range []int64{-120_000, -60_000, 0} {
			require.Nil(t, applySamples(local, testSample{"a", offset, 1}))
		}
		for index, clock := range []int64{startTime, startTime + 2_000, startTime + 200_000} {
			request := newDefaultRequest(clock)
			request.LiveWatermark = startTime
			require.Nil(t, applyCommand(local, EncodeEpochBarrier(version, topology.Epoch{Number: uint64(index + 1), Watermark: startTime}, math.MinInt64, request)))
		}
		snapshot, err := local.Checkpoint()()
		require.NoError(t, err)
		require.NoError(t, local.Close())
		var expected, actual wire.Encoder
		local.producers.EncodeLongFaults(&expected)
		decoder := wire.NewDecoder(expected.Bytes)
		require.Equal(t, startTime+200_000, decoder.Varint(), "the end of the outage")
		require.Equal(t, 1, decoder.Count(), "the delayed producers")
		restored := openTestReplica(t, directory, snapshot.Manifest)
		restored.producers.EncodeLongFaults(&actual)
		require.Equal(t, version == topology.ClusterVersion4, restored.hasVersion4, "earlier releases refuse sectionCatchUps")
		if restored.hasVersion4 {
			local.producers.EncodeCatchUps(&expected)
			restored.producers.EncodeCatchUps(&actual)
		}
		require.Equal(t, expected.Bytes, actual.Bytes)
	}
}

func TestCheckpointKeepsCadencesFromVersion7(t *testing.T) {
	for version, isKept := range map[topology.ClusterVersion]bool{topology.ClusterVersion6: false, topology.ClusterVersion7: true} {
		directory := t.TempDir()
		local := openTestReplica(t, directory, nil)
		for index := range int64(20) {
			offset := index * 10_000
			request := newDefaultRequest(startTime + offset)
			request.LiveWatermark = request.Watermark
			require.Nil(t, applyCommand(local, EncodeEpochBarrier(version, topology.Epoch{Number: uint64(index + 1), Watermark: request.Watermark}, math.MinInt64, request)))
			require.Nil(t, applySamples(local, testSample{"a", offset, 1}, testSample{"b", offset - 45_000, 1}))
		}
		var saved, restored wire.Encoder
		local.producers.EncodeCadences(&saved)
		snapshot, err := local.Checkpoint()()
		require.NoError(t, err)
		require.NoError(t, local.Close())
		reopened := openTestReplica(t, directory, snapshot.Manifest)
		reopened.producers.EncodeCadences(&restored)
		require.Equal(t, isKept, bytes.Equal(saved.Bytes, restored.Bytes), "version %d", version)
		require.Equal(t, isKept, reopened.hasVersion7)
	}
}

func TestCheckpointKeepsWriteAgesFromVersion8(t *testing.T) {
	for version, isKept := range map[topology.ClusterVersion]bool{topology.ClusterVersion7: false, topology.ClusterVersion8: true} {
		directory := t.TempDir()
		local := openTestReplica(t, directory, nil)
		for index := range int64(20) {
			offset := index * 10_000
			request := newDefaultRequest(startTime + offset)
			request.LiveWatermark = request.Watermark
			require.Nil(t, applyCommand(local, EncodeEpochBarrier(version, topology.Epoch{Number: uint64(index + 1), Watermark: request.Watermark}, math.MinInt64, request)))
			require.Nil(t, applySamples(local, testSample{"a", offset, 1}, testSample{"b", offset - 45_000, 1}))
		}
		var saved, restored wire.Encoder
		local.producers.EncodeWriteAges(&saved)
		snapshot, err := local.Checkpoint()()
		require.NoError(t, err)
		require.NoError(t, local.Close())
		reopened := openTestReplica(t, directory, snapshot.Manifest)
		reopened.producers.EncodeWriteAges(&restored)
		require.Equal(t, isKept, bytes.Equal(saved.Bytes, restored.Bytes), "version %d", version)
		require.Equal(t, isKept, reopened.hasVersion8)
	}
}

func TestCheckpointKeepsUsualDelaysFromVersion6(t *testing.T) {
	for version, expectedCount := range map[topology.ClusterVersion]int{topology.ClusterVersion5: 0, topology.ClusterVersion6: 1} {
		directory := t.TempDir()
		local := openTestReplica(t, directory, nil)
		for index := range int64(20) {
			offset := index * 10_000
			request := newDefaultRequest(startTime + offset)
			request.LiveWatermark = request.Watermark
			require.Nil(t, applyCommand(local, EncodeEpochBarrier(version, topology.Epoch{Number: uint64(index + 1), Watermark: request.Watermark}, math.MinInt64, request)))
			require.Nil(t, applySamples(local, testSample{"a", offset, 1}, testSample{"a", offset - 45_000, 1}))
		}
		snapshot, err := local.Checkpoint()()
		require.NoError(t, err)
		require.NoError(t, local.Close())
		var restored wire.Encoder
		openTestReplica(t, directory, snapshot.Manifest).producers.EncodeUsualDelays(&restored)
		require.Equal(t, expectedCount, wire.NewDecoder(restored.Bytes).Count(), "version %d", version)
	}
}
