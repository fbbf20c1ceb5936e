package partition

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
)

// These are expected failures. Each fails once its bug is fixed.

// Only an election knows which replica has saved a live sample, and both evaluate their rules at equal times.
func TestImportBesideAnEndedPairReportsNoConflictWithItsOwnSample(t *testing.T) {
	p, own := newVersion8PairTest(t), listScrapes(1, 15_000, 0, 0, 20)
	p.deliverLive(slices.Concat(own, listScrapes(2, 15_000, 7_000, 0, 20)), nil)
	p.advanceWatermark(2 * 3_600_000)
	require.Equal(t, [2]int{0, 1}, p.importOtherValue(1, own[10].offset), "the correct counts are 1 and 0")
}

// The time range of a sender has no gaps, so the stored scrape can be an irregular one of replica 2.
func TestImportedReplicasOverlapByOneScrapeWithinTheRangeOfBoth(t *testing.T) {
	p := newVersion8PairTest(t)
	p.send(importFlags, listScrapes(1, 15_000, 0, 10, 20)...)
	p.send(importFlags, slices.Concat(listScrapes(2, 15_000, 2_000, 0, 9), listScrapes(2, 15_000, 2_000, 40, 50))...)
	p.send(importFlags, listScrapes(2, 15_000, 2_000, 19, 40)...)
	p.requireValueCount(50, "the correct count is 49")
}

// The backup is from before topology.ClusterVersion5, so its samples have no fingerprint.
func TestRestoredStreamWithoutAFingerprintMergesWithACollidingOne(t *testing.T) {
	target := &streamTest{t, newVersion6PairTest(t).local}
	target.sendSamples(0, 1, listStream("0", 1, 1, 10))
	target.sendSamples(FromArchive|store.Imported|store.BypassLateness, 0, listStream("0", 2, 4, 6))
	require.Len(t, target.advanceWatermark(20, math.MinInt64), 11, "the correct count is 9")
}

// The source has as many shapes as it keeps, so it forgets the instrument of the expired stream.
func TestRestoredStreamBeyondTheKeptShapesMergesWithACollidingOne(t *testing.T) {
	for shapeCount, expectedCount := range map[int]int{0: 9, maxPastOwnerships: 11} {
		source, target := &streamTest{t, newPairTest(t).local}, &streamTest{t, newPairTest(t).local}
		for shape := range shapeCount {
			source.local.instruments.history.addOwnership(uint64(shape), ownership{1, startTime, startTime})
		}
		source.sendSamples(0, 2, listStream("0", 2, 4, 6))
		target.sendSamples(0, 1, listStream("0", 1, 1, 10))
		saved := source.advanceWatermark(100, math.MinInt64)
		target.advanceWatermark(100, math.MinInt64)
		target.restoreFrom(source, saved)
		require.Len(t, target.advanceWatermark(110, math.MinInt64), expectedCount, "the correct count is 9 with %d shapes", shapeCount)
	}
}
