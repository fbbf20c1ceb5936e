package partition

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/topology"
)

const importFlags = store.BypassLateness | store.Imported | FromArchive

// requireImportResult checks the counts of an import of list: refused as ambiguous, deduplicated and conflicting.
func (p *pairTest) requireImportResult(list []delivery, expected [3]int, description ...any) {
	p.t.Helper()
	result := p.applyWrite(importFlags, list...)
	require.Equal(p.t, expected, [3]int{result.Ambiguous.Total, result.Deduplicated, result.Conflict.Total}, description...)
}

func (p *pairTest) requireValueCount(expected int, description ...any) {
	p.t.Helper()
	values, _ := p.finishSeries()
	require.Len(p.t, values, expected, description...)
}

// fragmentWriterTable creates series whose senders alternate, until the partition forgets who created the others.
func (p *pairTest) fragmentWriterTable() {
	var samples []testSample
	var senders []SenderID
	for index := range 1100 {
		samples, senders = append(samples, testSample{string(rune('一' + index)), p.seriesNumber * pairSpan, 1}), append(senders, SenderID(1+index%2))
	}
	created, encoder := newSamples(importFlags|UsesVersion3, samples...), new(WriteEncoder)
	created.Senders = senders
	require.Nil(p.t, applyCommand(p.local, encoder.Encode(&created, encoder.FindNewSeries(p.local, &created))))
}

func TestImportWithoutASenderIsRefusedBetweenTheScrapesOfAnElectedOne(t *testing.T) {
	p := newVersion6PairTest(t)
	p.deliverLive(listScrapes(1, 30_000, 0, 0, 11), nil)
	p.requireImportResult(listScrapes(0, 30_000, 15_000, 0, 10), [3]int{10, 0, 0})
	p.requireValueCount(11)
}

func TestScrapesOfASecondSourceAreRefusedAtAnyInterval(t *testing.T) {
	p := newVersion6PairTest(t)
	for _, p.isRestore = range []bool{false, true} {
		for _, intervals := range [][2]int64{{15_000, 15_000}, {15_000, 60_000}, {60_000, 15_000}, {10_000, 15_000}} {
			stored, added := listScrapes(0, intervals[0], 0, 0, 1+600_000/intervals[0]), listScrapes(0, intervals[1], 7_000, 0, 600_000/intervals[1])
			p.send(importFlags, stored...)
			p.requireImportResult(added, [3]int{len(added), 0, 0}, "intervals %v", intervals)
			p.requireValueCount(len(stored))
		}
	}
}

func TestWholeRunIsRefusedAroundASampleOfAnotherSource(t *testing.T) {
	listDeliveries := func(seconds []int64) (list []delivery) {
		for _, second := range seconds {
			list = append(list, delivery{offset: 1000 * second})
		}
		return list
	}
	p := newVersion6PairTest(t)
	p.hasWholeRuns = true
	for name, test := range map[string]struct {
		stored, added []int64
		refusedCount  int
	}{
		"two scrapes each":            {[]int64{0, 15}, []int64{7, 22}, 2},
		"irregular":                   {[]int64{0, 3, 50, 61, 200}, []int64{1, 40, 45, 300}, 4},
		"one stored scrape":           {[]int64{20}, []int64{0, 15, 30, 45}, 1},
		"two added scrapes":           {[]int64{0, 15, 30, 45}, []int64{7, 22}, 2},
		"two filled gaps":             {[]int64{0, 15, 45, 60, 75, 90, 105, 135, 150}, []int64{30, 120}, 0},
		"gaps that were filled first": {[]int64{30, 120}, []int64{0, 15, 45, 60, 75, 90, 105, 135, 150}, 0},
		"an irregular predecessor":    {[]int64{500, 515, 530}, []int64{0, 3, 50, 200, 490, 505}, 1},
		"a common sample":             {[]int64{0, 15}, []int64{0, 22}, 0},
		"a filled gap":                {[]int64{0, 100}, []int64{30, 45}, 0},
		"a successor":                 {[]int64{0, 15}, []int64{22, 37}, 0},
		"an overlap of under a gap":   {[]int64{0, 15, 30, 45}, []int64{40, 55, 70, 85}, 0},
		"the same samples once more":  {[]int64{0, 3, 50}, []int64{0, 3, 50}, 0},
	} {
		p.send(importFlags, listDeliveries(test.stored)...)
		p.requireImportResult(listDeliveries(test.added), [3]int{test.refusedCount, 0, 0}, name)
		p.requireValueCount(len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(test.stored, test.added)))))-test.refusedCount, name)
	}
}

func TestInterleavedSamplesOfOneSourceAreSaved(t *testing.T) {
	p, first, second := newVersion6PairTest(t), listScrapes(0, 30_000, 0, 0, 20), listScrapes(0, 30_000, 15_000, 0, 20)
	// A run that has the stored samples too is of their source.
	p.send(importFlags, first...)
	p.send(importFlags, listScrapes(0, 15_000, 0, 0, 40)...)
	p.requireValueCount(40)

	p.send(importFlags, first...)
	p.mayInterleave = true
	p.send(importFlags, second...)
	p.mayInterleave = false
	p.requireValueCount(40)

	// Events have no interval.
	random := rand.New(rand.NewPCG(3, 48))
	for range 50 {
		var halves [2][]delivery
		for offset := int64(0); len(halves[0])+len(halves[1]) < 100; offset += 1 + int64(15_000*random.ExpFloat64()) {
			half := random.IntN(2)
			halves[half] = append(halves[half], delivery{offset: offset})
		}
		p.send(importFlags, halves[0]...)
		p.send(importFlags, halves[1]...)
		p.requireValueCount(100)
	}
}

func TestRestoreDoublesNoScrapeOfAnExpiredElection(t *testing.T) {
	p := newVersion6PairTest(t)
	p.isRestore = true
	for sender, expected := range map[SenderID][3]int{0: {20, 0, 0}, 1: {0, 20, 0}} {
		p.deliverLive(listScrapes(2, 15_000, 0, 0, 21), nil)
		p.advanceWatermark(2 * 3_600_000)
		require.Zero(t, p.local.pairs.CountElections())
		p.restart()
		p.requireImportResult(listScrapes(sender, 15_000, 7_000, 0, 20), expected, "sender %d", sender)
		p.requireValueCount(21)
	}
}

func TestImportOfAnOldSeriesDeduplicatesOnlyAnotherSender(t *testing.T) {
	for _, test := range []struct {
		sender   SenderID
		count    int64
		phase    int64
		expected [3]int
	}{{1, 20, 15_000, [3]int{20, 0, 0}}, {2, 20, 15_000, [3]int{0, 20, 0}}, {2, 2, 7_000, [3]int{0, 2, 0}}, {2, 1, 7_000, [3]int{0, 1, 0}}, {2, 20, 0, [3]int{0, 20, 0}}} {
		p := newVersion6PairTest(t)
		p.send(importFlags, listScrapes(1, 30_000, 0, 0, test.count)...)
		p.fragmentWriterTable()
		p.restart()
		p.requireImportResult(listScrapes(test.sender, 30_000, test.phase, 0, test.count), test.expected, "%+v", test)
		p.requireValueCount(int(test.count))
	}
}

func TestImportOfAPairReportsConflictsWithItsOwnSamples(t *testing.T) {
	p, own := newVersion6PairTest(t), listScrapes(1, 15_000, 0, 0, 20)
	p.send(importFlags, own...)
	p.send(importFlags, listScrapes(2, 15_000, 7_000, 0, 30)...)
	var changed []testSample
	for _, scrape := range own {
		changed = append(changed, testSample{"0", scrape.offset, 5})
	}
	samples, encoder := newSamples(importFlags|UsesVersion3, changed...), new(WriteEncoder)
	samples.Senders = slices.Repeat([]SenderID{1}, len(own))
	result := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
	require.Equal(t, len(own), result.Conflict.Total)
}

func TestOneWriteWithBothReplicasIsDeduplicated(t *testing.T) {
	p := newVersion6PairTest(t)
	p.requireImportResult(append(listScrapes(1, 15_000, 4_000, 0, 3), listScrapes(2, 15_000, 0, 0, 3)...), [3]int{0, 3, 0})
	p.requireValueCount(3)
}

func TestUpgradeKeepsTheSendersOfEarlierImports(t *testing.T) {
	p := newPairTest(t)
	p.send(importFlags, listScrapes(1, 15_000, 0, 0, 20)...)
	require.Nil(t, applyCommand(p.local, EncodeEpochBarrier(topology.ClusterVersion6, topology.Epoch{Number: 1}, math.MinInt64, newDefaultRequest(0))))
	p.requireImportResult(listScrapes(2, 15_000, 7_000, 0, 20), [3]int{0, 20, 0})
	p.requireValueCount(20)
}

// importOtherValue returns the counts of conflicting and of deduplicated samples.
func (p *pairTest) importOtherValue(sender SenderID, offset int64) [2]int {
	samples, encoder := newSamples(importFlags|UsesVersion3, testSample{"0", offset, 5}), new(WriteEncoder)
	samples.Senders = []SenderID{sender}
	result := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
	return [2]int{result.Conflict.Total, result.Deduplicated}
}

// Replica 1 is elected until it stops. Both evaluate their rules at equal times, so a value of the other is no conflict.
func TestImportBesideALivePairReportsAConflictWithItsOwnSample(t *testing.T) {
	p, own, standby := newVersion8PairTest(t), listScrapes(1, 15_000, 0, 0, 20), listScrapes(2, 15_000, 7_000, 0, 30)
	p.deliverLive(slices.Concat(own, standby[:20]), nil)
	require.Equal(t, [2]int{1, 0}, p.importOtherValue(1, own[10].offset))
	require.Equal(t, [2]int{0, 1}, p.importOtherValue(2, own[10].offset))
	p.deliverLive(standby[20:], nil)
	require.Equal(t, [2]int{0, 1}, p.importOtherValue(2, own[10].offset))
	require.Equal(t, [2]int{1, 0}, p.importOtherValue(2, standby[28].offset))
}

func TestReplicasThatOverlapByOneScrapeAreImportedOnce(t *testing.T) {
	earlier, later := listScrapes(1, 15_000, 0, 0, 20), listScrapes(2, 15_000, 2_000, 19, 40)
	// A replay of an earlier log saves what its release did.
	for p, expectedCount := range map[*pairTest]int{newVersion6PairTest(t): 41, newVersion8PairTest(t): 40} {
		for _, order := range [][2][]delivery{{earlier, later}, {later, earlier}} {
			for range 2 {
				p.send(importFlags, order[0]...)
				p.send(importFlags, order[1]...)
			}
			p.requireValueCount(expectedCount)
		}
	}

	// A close scrape of the same replica stays, also beside another one.
	p := newVersion8PairTest(t)
	p.send(importFlags, earlier...)
	p.send(importFlags, listScrapes(2, 15_000, 2_000, 0, 20)...)
	p.send(importFlags, listScrapes(1, 15_000, 2_000, 19, 40)...)
	p.requireValueCount(41)
}
