package partition

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/tenant"
)

// Both senders have the timestamps of the exporter, and the first stops.
func TestTakeoverWithIrregularTimestampsLengthensNoLongGap(t *testing.T) {
	p := newPairTest(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 12))
		var list []delivery
		var sent []int64
		for index, offset := 0, int64(0); index < 12; index++ {
			if offset += 12_000; index >= 4 {
				offset += random.Int64N(30_000) - 11_000
			}
			for sender := SenderID(1 + min(index/(4+int(seed%3)), 1)); sender <= 2; sender++ {
				list = append(list, delivery{sender: sender, offset: offset, arrivalOffset: offset + int64(min(index, 1))*random.Int64N(1000)})
			}
			sent = append(sent, offset)
		}
		p.deliverLive(list, func() {
			if random.IntN(100) == 0 {
				p.restart()
			}
		})
		values, _ := p.finishSeries()
		saved := listOffsets(values)
		require.Subset(t, sent, saved)
		require.Equal(t, sent[len(sent)-1], saved[len(saved)-1], "seed %d", seed)
		for index, offset := range saved[1:] {
			if previous := saved[index]; offset-previous > 30_000 {
				require.Equal(t, sent[slices.Index(sent, offset)-1], previous, "seed %d: sent %v, saved %v", seed, sent, saved)
			}
		}
	}
}

func TestHeldHistogramIsSavedUnlessDeleted(t *testing.T) {
	for isDeleted, expected := range map[bool][]int64{false: {0, 15_000, 30_000, 43_000}, true: nil} {
		p := newPairTest(t)
		for _, sent := range append(listScrapes(1, 15_000, 0, 0, 3), listScrapes(2, 15_000, 13_000, 0, 3)...) {
			samples, encoder := newSamples(UsesVersion3, testSample{"0", sent.offset, 0}), new(WriteEncoder)
			samples.Senders, samples.Histograms = []SenderID{sent.sender}, []*histogram.FloatHistogram{{Count: 1, ZeroCount: 1, Sum: float64(sent.offset)}}
			applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples)))
		}
		p.restart()
		require.Positive(t, p.local.set.heldMemory.GetUsedBytes())
		if isDeleted {
			p.deleteSeries(0)
		}
		p.advanceWatermark(60_000)
		require.Zero(t, p.local.set.heldMemory.GetUsedBytes())

		reader, err := p.local.store.OpenReader(p.local.LastBarrier(), tenant.Anonymous)
		require.NoError(t, err)
		var sums []int64
		require.NoError(t, reader.Scan([]store.SeriesID{0}, 0, math.MaxInt64, func(_ int, samples *store.Samples) {
			for _, sample := range samples.Histograms {
				sums = append(sums, int64(sample.Sum))
			}
		}))
		reader.Close()
		require.Equal(t, expected, sums)
	}
}

// The first sender fails some scrapes while the second stalls. The target is up throughout, or ends during the stall.
func TestBacklogOfAStalledSenderRetractsTheMarkersThatItRefutes(t *testing.T) {
	const interval, stallEnd = 15_000, 30
	p := newPairTest(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 13))
		phase, stallStart, failureStart := random.Int64N(interval), random.Int64N(8), 10+random.Int64N(3)
		failureEnd, targetEnd := []int64{14, 17, stallEnd}[random.IntN(3)], []int64{20, stallEnd}[seed%2]
		live := slices.Concat(listScrapes(1, interval, 0, 0, failureStart), newMarker(1, failureStart*interval),
			listScrapes(1, interval, 0, failureEnd, targetEnd), listScrapes(2, interval, phase, 0, stallStart))
		backlog := listScrapes(2, interval, phase, stallStart, targetEnd)
		if targetEnd < stallEnd {
			backlog = append(backlog, newMarker(2, targetEnd*interval+phase)...)
			if failureEnd < targetEnd {
				live = append(live, newMarker(1, targetEnd*interval)...)
			}
		}
		if seed%4 >= 2 {
			random.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
		}
		p.deliverLive(live, nil)
		p.advanceWatermark(stallEnd * interval)
		_, markers := p.readSeries()
		require.Contains(t, listOffsets(markers), failureStart*interval, "seed %d: a stalled sender looks dead", seed)

		for _, sent := range slices.Concat(backlog, live) { // A resend changes nothing.
			if p.send(0, sent); random.IntN(300) == 0 {
				p.restart()
			}
		}
		_, markers = p.finishSeries()
		require.Equal(t, targetEnd < stallEnd, len(markers) > 0, "seed %d: %v", seed, markers)
		for _, marker := range markers {
			require.GreaterOrEqual(t, marker.offset, targetEnd*interval, "seed %d", seed)
		}
	}
}

func TestMarkerOfAnEvictedElectionIsRetracted(t *testing.T) {
	p := newPairTest(t)
	p.deliverLive(slices.Concat(listScrapes(1, 15_000, 0, 0, 8), listScrapes(2, 15_000, 7_000, 0, 4), newMarker(1, 120_000)), nil)
	p.sendShortSeries(minEvictionThreshold, 120_000, true)
	require.Zero(t, p.local.pairs.CountElections())
	p.send(0, listScrapes(2, 15_000, 7_000, 4, 12)...)
	_, markers := p.finishSeries()
	require.Empty(t, markers)
}

func TestPauseThatBothSendersSawKeepsItsMarker(t *testing.T) {
	p := newPairTest(t)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 14))
		var list []delivery
		for index, phase := range []int64{0, random.Int64N(15_000)} {
			sender := SenderID(1 + index)
			list = slices.Concat(list, listScrapes(sender, 15_000, phase, 0, 6), newMarker(sender, 90_000+phase), listScrapes(sender, 15_000, phase, 7, 12), newMarker(sender, 180_000+phase))
		}
		p.deliverLive(list, nil)
		for _, index := range random.Perm(len(list)) {
			p.send(0, list[index])
		}
		_, markers := p.finishSeries()
		require.Subset(t, listOffsets(markers), []int64{90_000, 180_000}, "seed %d", seed)
	}
}

// A series tracks three senders, so each further one replaces another.
func TestManyReplicasSaveOneScrapePerInterval(t *testing.T) {
	const scrapeCount = 40
	p := newVersion6PairTest(t)
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 13))
		interval, senderCount := []int64{15_000, 60_000, 300_000}[seed%3], 4+random.Int64N(5)
		var list []delivery
		for sender := range senderCount {
			list = append(list, listScrapes(SenderID(1+sender), interval, random.Int64N(interval), 0, scrapeCount)...)
		}
		p.deliverLive(list, nil)
		values, _ := p.finishSeries()
		values = slices.DeleteFunc(values, func(saved delivery) bool { return saved.offset < 2*interval })
		require.InDelta(t, scrapeCount-2, len(values), 2, "seed %d, interval %d, %d senders: %v", seed, interval, senderCount, values)
	}
}
