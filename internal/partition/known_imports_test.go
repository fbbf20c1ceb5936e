package partition

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
)

// These are expected failures. Each fails once its bug is fixed.

// Nothing records which replica has saved a live sample, and both evaluate their rules at equal times.
func TestImportBesideALivePairReportsNoConflictWithItsOwnSample(t *testing.T) {
	p, own := newVersion6PairTest(t), listScrapes(1, 15_000, 0, 0, 20)
	p.deliverLive(slices.Concat(own, listScrapes(2, 15_000, 7_000, 0, 20)), nil)
	samples, encoder := newSamples(importFlags|UsesVersion3, testSample{"0", own[10].offset, 5}), new(WriteEncoder)
	samples.Senders = []SenderID{1}
	result := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
	require.Equal(t, [2]int{0, 1}, [2]int{result.Conflict.Total, result.Deduplicated}, "the correct counts are 1 and 0")
}

// One close sample can also be an irregular scrape of the same replica.
func TestImportedReplicasOverlapByOneScrape(t *testing.T) {
	p := newVersion6PairTest(t)
	p.send(importFlags, listScrapes(1, 15_000, 0, 0, 20)...)
	p.send(importFlags, listScrapes(2, 15_000, 2_000, 19, 40)...)
	p.requireValueCount(41, "the correct count is 40")
}

// The backup is from before topology.ClusterVersion5, so its samples have no fingerprint.
func TestRestoredStreamWithoutAFingerprintMergesWithACollidingOne(t *testing.T) {
	target := &streamTest{t, newVersion6PairTest(t).local}
	target.sendSamples(0, 1, listStream("0", 1, 1, 10))
	target.sendSamples(FromArchive|store.Imported|store.BypassLateness, 0, listStream("0", 2, 4, 6))
	require.Len(t, target.advanceWatermark(20, math.MinInt64), 11, "the correct count is 9")
}
