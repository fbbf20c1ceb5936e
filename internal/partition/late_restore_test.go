package partition

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// sendStream writes the minutes [first, end) of an OTLP stream, whose values are its fingerprint.
func (p *pairTest) sendStream(fingerprint uint64, first, end int64, hasDeltas bool) (list []testSample, collisionCount int) {
	var deltas []DeltaTag
	for minute := first; minute < end; minute++ {
		list = append(list, testSample{"0", minute*60_000 + int64(fingerprint), float64(fingerprint)})
		if hasDeltas {
			deltas = append(deltas, NewDeltaTag(fingerprint, 60_000))
		}
	}
	samples := newSamples(UsesVersion3, list...)
	samples.Instruments, samples.Deltas = slices.Repeat([]uint64{fingerprint}, len(list)), deltas
	if result, isRefused := applyCommand(p.local, new(WriteEncoder).EncodeNewSeries(&samples)).(*WriteResult); isRefused {
		collisionCount = result.Collision.Total
	}
	return list, collisionCount
}

func TestRestoredStreamCollidesLikeALiveOne(t *testing.T) {
	for seed := range uint64(20) {
		random, hasDeltas := rand.New(rand.NewPCG(seed, 36)), seed%2 == 0
		source, target, reference := newPairTest(t), newRestoreTarget(t), newPairTest(t)
		liveFirst, restoredFirst := random.Int64N(15), random.Int64N(10)
		liveEnd, restoredEnd := liveFirst+1+random.Int64N(3), restoredFirst+1+random.Int64N(20)
		target.sendStream(1, liveFirst, liveEnd, hasDeltas)
		reference.sendStream(1, liveFirst, liveEnd, hasDeltas)
		saved, _ := source.sendStream(2, restoredFirst, restoredEnd, hasDeltas)
		_, expectedCount := reference.sendStream(2, restoredFirst, restoredEnd, hasDeltas)
		for range 2 {
			require.Equal(t, expectedCount, target.tryRestoreFrom(source, saved).Collision.Total, "seed %d", seed)
		}
		ownerSource := newPairTest(t)
		saved, _ = ownerSource.sendStream(1, liveFirst, liveEnd, hasDeltas)
		target.restoreFrom(ownerSource, saved)

		var results [2][]testSample
		for index, p := range []*pairTest{reference, target} {
			p.sendStream(3, 0, 30, hasDeltas)
			p.advanceWatermark(30 * 60_000)
			results[index] = readSamples(t, p.local, p.local.LastBarrier())
		}
		require.Equal(t, results[0], results[1], "seed %d", seed)
	}
}

func TestRestoredOwnershipExpiresWithTheCollidingOne(t *testing.T) {
	source, target := newPairTest(t), newRestoreTarget(t)
	saved, _ := source.sendStream(2, 0, 3, false)
	target.sendStream(1, 0, 60, false)
	target.advanceWatermark(60 * 60_000)
	require.Equal(t, len(saved), target.tryRestoreFrom(source, saved).Collision.Total)
	target.advanceWatermark(120 * 60_000)
	require.Zero(t, target.local.set.instrumentMemory.GetUsedBytes())
}

// Sender 1 alone fails scrapes 10, 14 and 15, and both fail scrape 20. In the last scrape, one or both fail.
func TestRestoreKeepsOnlyTheMarkersThatNoEarlierBacklogRefutes(t *testing.T) {
	for seed := range int64(20) {
		source, target := newPairTest(t), newRestoreTarget(t)
		phase, sharedFailures := 1+rand.New(rand.NewPCG(uint64(seed), 37)).Int64N(14_999), []int64{20, 24}[:1+seed%2]
		source.deliverLive(listAttempts(1, 0, 0, 25, 10, 14, 15, 20, 24), nil)
		source.advanceWatermark(375_000)
		live := listAttempts(2, phase, 0, 29, sharedFailures...)
		if seed%4 < 2 {
			live = append(live, listAttempts(1, 0, 25, 29)...)
		}
		target.deliverLive(live, nil)
		for range 2 {
			require.Empty(t, target.tryRestoreFrom(source, readSamples(t, source.local, source.local.LastBarrier())).Refused)
			target.advanceWatermark(450_000)
			_, markers := target.readSeries()
			require.Equal(t, sharedFailures, listScrapeIndexes(markers), "seed %d, phase %d", seed, phase)
		}
	}
}

func TestSenderThatStartsLaterRefutesNoRestoredMarker(t *testing.T) {
	source, target := newPairTest(t), newRestoreTarget(t)
	source.deliverLive(listAttempts(1, 0, 0, 15, 10, 14), nil)
	source.advanceWatermark(225_000)
	target.deliverLive(listAttempts(2, 7_000, 20, 25), nil)
	target.restoreFrom(source, readSamples(t, source.local, source.local.LastBarrier()))
	_, markers := target.finishSeries()
	require.Equal(t, []int64{150_000, 210_000}, listOffsets(markers))
}

// The samples of the two senders do not overlap, so the deduplication of imports removes no marker.
func TestMarkerIsRefutedFromEitherSideOfARestore(t *testing.T) {
	lists := [2][]delivery{listAttempts(1, 0, 0, 11, 10), listAttempts(2, 13_000, 10, 15)}
	for sourceIndex := range lists {
		source, target := newPairTest(t), newRestoreTarget(t)
		source.deliverLive(lists[sourceIndex], nil)
		source.advanceWatermark(240_000)
		target.deliverLive(lists[1-sourceIndex], nil)
		target.restoreFrom(source, readSamples(t, source.local, source.local.LastBarrier()))
		values, markers := target.finishSeries()
		require.Len(t, values, 15)
		require.Empty(t, markers)
	}
}

// Sender 2 alone fails scrape 8, and both fail scrape 20. The restored values around scrape 8 may all be deduplicated.
func TestRestoredValuesRefuteTheMarkersOfALiveSender(t *testing.T) {
	for phase := int64(1_000); phase < 15_000; phase += 2_000 {
		source, target := newPairTest(t), newRestoreTarget(t)
		source.deliverLive(listAttempts(1, 0, 0, 25, 20), nil)
		source.advanceWatermark(375_000)
		target.deliverLive(listAttempts(2, phase, 0, 25, 8, 20), nil)
		target.local.hasVersion4 = true
		require.Empty(t, target.tryRestoreFrom(source, readSamples(t, source.local, source.local.LastBarrier())).Refused)
		_, markers := target.finishSeries()
		require.Equal(t, []int64{20}, listScrapeIndexes(markers), "phase %d", phase)
	}
}

func listScrapeIndexes(list []delivery) (indexes []int64) {
	for _, sent := range list {
		indexes = append(indexes, sent.offset/15_000)
	}
	return slices.Compact(indexes)
}
