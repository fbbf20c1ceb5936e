package partition

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// sendMergedSample takes the tag 0 for a sample that is no delta.
func (p *pairTest) sendMergedSample(sender SenderID, offset int64, tag DeltaTag, mergeHash uint32) *WriteResult {
	samples, encoder := newSamples(UsesVersion3, testSample{"0", offset, 1}), new(WriteEncoder)
	samples.Senders, samples.Deltas, samples.MergeTags = []SenderID{sender}, []DeltaTag{tag}, []MergeTag{NewMergeTag(mergeHash, 60_000)}
	samples.ReplicaDeltas = topology.ForwardedDeltas
	result, _ := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
	return cmp.Or(result, new(WriteResult))
}

func TestCopyOfAMergedDeltaIsKnownAfterARestart(t *testing.T) {
	p := newVersion6PairTest(t)
	const origin = 0xfffe_fffe
	require.Zero(t, *p.sendMergedSample(1, 0, NewDeltaTag(1, 1000), origin))
	p.advanceWatermark(0)
	p.restart()
	require.Equal(t, 1, p.sendMergedSample(2, 0, NewDeltaTag(2, 1000), origin).Deduplicated)
	require.Zero(t, *p.sendMergedSample(2, 0, NewDeltaTag(3, 1000), origin+1))
	require.Zero(t, *p.sendMergedSample(1, 0, NewDeltaTag(4, 1000), origin))
}

func TestStreamOfASenderSurvivesARestartAndExpires(t *testing.T) {
	p := newVersion6PairTest(t)
	require.Empty(t, p.sendMergedSample(1, 0, 0, 7).Refused)
	p.advanceWatermark(0)
	p.restart()
	require.Equal(t, 1, p.sendMergedSample(1, 1000, 0, 8).Collision.Total)
	require.Empty(t, p.sendMergedSample(2, 1000, 0, 8).Refused)
	require.EqualValues(t, 2*ownershipPageBytes, p.local.set.instrumentMemory.GetUsedBytes())
	p.advanceWatermark(2*topology.LookbackDelta + topology.MaxLateness)
	require.Zero(t, p.local.set.instrumentMemory.GetUsedBytes())
}

// sendStreamSample is sendMergedSample with the rules of topology.ClusterVersion8.
func (p *pairTest) sendStreamSample(sender SenderID, offset int64, hash uint32) *WriteResult {
	samples, encoder := newSamples(UsesVersion3, testSample{"0", offset, 1}), new(WriteEncoder)
	samples.Senders, samples.MergeTags, samples.MergesStreams = []SenderID{sender}, []MergeTag{NewMergeTag(hash, 60_000)}, true
	result, _ := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
	return cmp.Or(result, new(WriteResult))
}

func TestSeriesHasOwnershipsOfABoundedNumberOfSenders(t *testing.T) {
	p := newVersion8PairTest(t)
	for sender := range SenderID(100) {
		require.Empty(t, p.sendStreamSample(1+sender, 0, 7).Refused)
		if sender%30 == 5 {
			p.restart()
		}
	}
	require.EqualValues(t, maxStreamSenders*ownershipPageBytes, p.local.set.instrumentMemory.GetUsedBytes())
	require.Equal(t, 1, p.sendStreamSample(1, 1000, 8).Collision.Total)
}
