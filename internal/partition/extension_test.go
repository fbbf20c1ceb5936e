package partition

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

func TestOnlyExemptProducersUseTheExtension(t *testing.T) {
	const extensionLength = 300_000
	directory, epoch := t.TempDir(), topology.Epoch{}
	local := openTestReplica(t, directory, nil)
	applyExtension := func(offset int64, extension watermark.Extension) {
		epoch = topology.Epoch{Number: epoch.Number + 1, Watermark: startTime + offset}
		request := newDefaultRequest(epoch.Watermark)
		request.LiveWatermark, request.Lateness, request.Extension = startTime, topology.MaxLateness+extension.Length, extension
		require.Nil(t, applyCommand(local, local.set.EncodeEpochBarrier(testPartition, topology.ClusterVersion2, epoch, math.MinInt64, request)))
	}
	isAccepted := func(instance string, offset int64) bool {
		result, isRefused := applyCommand(local, encodeSamples(local, store.CreatesNoEmptySeries, testSample{instance, offset, 1})).(*WriteResult)
		if isRefused {
			require.NotZero(t, result.TooLate)
			require.Equal(t, topology.MaxLateness, result.Lateness, "the window that the reply names")
		}
		return !isRefused
	}
	require.Nil(t, applySamples(local, testSample{"current", -120_000, 1}, testSample{"delayed", -120_000, 1}))
	for offset := int64(0); offset <= 795_000; offset += 15_000 {
		require.Nil(t, applySamples(local, testSample{"current", offset, 1}, testSample{"delayed", offset / 15, 1}))
		applyExtension(offset, watermark.Extension{Length: min(offset, extensionLength)})
	}

	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())
	local = openTestReplica(t, directory, snapshot.Manifest)
	require.True(t, isAccepted("delayed", 100_001))
	require.False(t, isAccepted("delayed", -105_001), "before the extension")
	require.False(t, isAccepted("current", 100_001))
	require.True(t, isAccepted("current", 90_000), "already saved")
	require.True(t, isAccepted("new", 100_001))
	samples, encoder := newSamples(store.CreatesNoEmptySeries, testSample{"current", 100_001, 1}), WriteEncoder{}
	samples.Keys[0] = serieskey.Append(nil, labels.FromStrings("__name__", "other", "job", "j", "instance", "current"))
	samples.Hashes[0] = serieskey.Sum(samples.Keys[0])
	require.NotNil(t, applyCommand(local, encoder.Encode(&samples, encoder.FindNewSeries(local, &samples))))
	require.Len(t, encoder.FindNewSeries(local, &samples), 1, "a refused sample creates no series")

	applyExtension(795_000, watermark.Extension{Length: extensionLength, IsUnrestricted: true})
	require.True(t, isAccepted("current", 100_001))
	applyExtension(795_000, watermark.Extension{})
	require.False(t, isAccepted("delayed", 100_002))
}
