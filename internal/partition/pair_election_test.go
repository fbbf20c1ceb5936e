package partition

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/topology"
)

var staleMarker = math.Float64frombits(value.StaleNaN)

// These equal the constants of package pair.
const (
	takeoverDelay        = 6_000
	assumedInterval      = 20_000
	minEvictionThreshold = 2048
)

// delivery is one sample of a sender. Its value is the sender, or a stale marker.
type delivery struct {
	sender        SenderID
	offset        int64
	isMarker      bool
	arrivalOffset int64
	delta         DeltaTag
}

// pairTest sends the samples of one series at a time to a replica.
type pairTest struct {
	t         *testing.T
	directory string
	local     *Replica
	// The series has the instance label and the time origin of its number.
	seriesNumber, watermarkOffset int64
	replicaDeltas                 topology.ReplicaDeltas
	isRestore, mayInterleave      bool
	hasWholeRuns                  bool
}

// pairSpan separates the series of a pairTest in time.
const pairSpan = 48 * 3_600_000

func newPairTest(t *testing.T) *pairTest {
	directory := t.TempDir()
	return &pairTest{t: t, directory: directory, local: openTestReplica(t, directory, nil)}
}

func (p *pairTest) send(flags store.Flags, list ...delivery) {
	result := p.applyWrite(flags, list...)
	require.Zero(p.t, len(result.Refused)+result.Retry.Total)
}

func (p *pairTest) applyWrite(flags store.Flags, list ...delivery) WriteResult {
	var converted []testSample
	var senders []SenderID
	for _, sent := range list {
		sample := testSample{fmt.Sprint(p.seriesNumber), p.seriesNumber*pairSpan + sent.offset, float64(sent.sender)}
		if sent.isMarker {
			sample.value = staleMarker
		}
		converted, senders = append(converted, sample), append(senders, sent.sender)
	}
	samples := newSamples(flags|UsesVersion3, converted...)
	samples.ReplicaDeltas, samples.IsRestore = p.replicaDeltas, p.isRestore && flags&FromArchive != 0
	samples.MayInterleave, samples.HasWholeRuns = p.mayInterleave, p.hasWholeRuns
	if list[0].delta != 0 {
		for _, sent := range list {
			samples.Deltas = append(samples.Deltas, sent.delta)
		}
	}
	if slices.Max(senders) != 0 {
		samples.Senders = senders
	}
	var encoder WriteEncoder
	if result, ok := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult); ok {
		return *result
	}
	return WriteResult{}
}

func (p *pairTest) advanceWatermark(offset int64) {
	p.watermarkOffset = max(p.watermarkOffset, p.seriesNumber*pairSpan+offset)
	applyBarrier(p.t, p.local, p.local.LastBarrier().Number+1, p.watermarkOffset)
}

// deliverLive sends list by arrival, while the watermark follows 6 s behind. It calls afterEach, if set, in between.
func (p *pairTest) deliverLive(list []delivery, afterEach func()) {
	for _, sent := range slices.SortedStableFunc(slices.Values(list), func(a, b delivery) int { return cmp.Compare(a.arrivalOffset, b.arrivalOffset) }) {
		p.advanceWatermark((sent.arrivalOffset - takeoverDelay) / 15_000 * 15_000)
		p.send(0, sent)
		if afterEach != nil {
			afterEach()
		}
	}
}

// finishSeries returns the saved samples of the series, and starts the next one.
func (p *pairTest) finishSeries() (values, markers []delivery) {
	p.advanceWatermark(pairSpan - 3_600_000)
	values, markers = p.readSeries()
	p.seriesNumber++
	return values, markers
}

// readSeries returns the samples of the series at the last barrier.
func (p *pairTest) readSeries() (values, markers []delivery) {
	for _, sample := range readSamples(p.t, p.local, p.local.LastBarrier()) {
		offset := sample.offset - p.seriesNumber*pairSpan
		switch {
		case sample.instance != fmt.Sprint(p.seriesNumber):
		case value.IsStaleNaN(sample.value):
			markers = append(markers, delivery{offset: offset, isMarker: true})
		default:
			values = append(values, delivery{sender: SenderID(sample.value), offset: offset})
		}
	}
	return values, markers
}

func (p *pairTest) restart() {
	snapshot, err := p.local.Checkpoint()()
	require.NoError(p.t, err)
	require.NoError(p.t, p.local.Close())
	p.local = openTestReplica(p.t, p.directory, snapshot.Manifest)
}

// listScrapes returns the scrapes [first, end) of a sender, each of which arrives at once.
func listScrapes(sender SenderID, interval, phase, first, end int64) (list []delivery) {
	for scrape := first; scrape < end; scrape++ {
		list = append(list, delivery{sender: sender, offset: phase + scrape*interval, arrivalOffset: phase + scrape*interval})
	}
	return list
}

func newMarker(sender SenderID, offset int64) []delivery {
	return []delivery{{sender: sender, offset: offset, isMarker: true, arrivalOffset: offset}}
}

func listOffsets(list []delivery) (offsets []int64) {
	for _, sample := range list {
		offsets = append(offsets, sample.offset)
	}
	return offsets
}

func requireGaps(t *testing.T, values []delivery, minGap, maxGap int64, description ...any) {
	t.Helper()
	for index := 1; index < len(values); index++ {
		if gap := values[index].offset - values[index-1].offset; gap < minGap || gap > maxGap {
			require.Failf(t, "gap out of range", "%d ms before sample %d, expected %d to %d: %v %v", gap, index, minGap, maxGap, values, description)
		}
	}
}

// generateFaultySenders returns the samples of senders that scrape with jitter and deliver up to 5 s late. One
// after the other, with time to recover, a sender stops, loses the target, or reloads. At last the target ends.
func generateFaultySenders(random *rand.Rand, senderCount int, interval, scrapeCount int64) (list []delivery) {
	faultStarts, faultEnds := make([]int64, senderCount), make([]int64, senderCount)
	for position, index := range random.Perm(senderCount) {
		faultStarts[index] = 4 + int64(position)*12 + random.Int64N(3)
		faultEnds[index] = faultStarts[index] + random.Int64N(6)
	}
	for index := range senderCount {
		sender, phase, fault := SenderID(index+1), random.Int64N(interval), random.IntN(3)
		var own []delivery
		for _, scrape := range listScrapes(sender, interval, phase, 0, scrapeCount+1) {
			number := scrape.offset / interval
			scrape.offset += random.Int64N(3)
			switch {
			case number == faultStarts[index] && fault == 0:
				own = append(append(own, scrape), newMarker(sender, scrape.offset+1+random.Int64N(interval/2))...)
			case number == scrapeCount || (number == faultStarts[index] && fault == 1):
				own = append(own, newMarker(sender, scrape.offset)...)
			case number < faultStarts[index] || number > faultEnds[index] || fault == 0:
				own = append(own, scrape)
			}
		}
		var arrivalOffset int64
		for _, sent := range own {
			arrivalOffset = max(arrivalOffset, sent.offset+random.Int64N(5_000))
			sent.arrivalOffset = arrivalOffset
			list = append(list, sent)
		}
	}
	return list
}

func TestRedundantSendersWithFaultsGiveOneSeries(t *testing.T) {
	const scrapeCount = 42
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 1))
		senderCount, interval := 2+int(seed%2), []int64{5_000, 12_000, 13_000, 15_000, 30_000, 60_000, 120_000, 900_000}[random.IntN(8)]
		list, p := generateFaultySenders(random, senderCount, interval, scrapeCount), newPairTest(t)
		p.deliverLive(list, nil)
		values, markers := p.finishSeries()
		description := fmt.Sprintf("seed %d, interval %d", seed, interval)

		// Until the interval is known, each further sender can add a sample.
		learned := values
		if interval > assumedInterval {
			learned = slices.DeleteFunc(slices.Clone(values), func(sample delivery) bool { return sample.offset < interval })
		}
		requireGaps(t, learned, interval*3/4-5, math.MaxInt64, description)
		requireGaps(t, values, 1, max(2*interval, 30_000)+5, description)
		require.GreaterOrEqual(t, values[len(values)-1].offset, (scrapeCount-2)*interval, description)
		if interval < p.local.GetLateness() {
			require.Len(t, markers, 1, description)
			require.GreaterOrEqual(t, markers[0].offset, scrapeCount*interval, description)
		}

		if seed%10 == 0 {
			restarted := newPairTest(t)
			restarted.deliverLive(list, func() {
				if random.IntN(30) == 0 {
					restarted.restart()
				}
			})
			restartedValues, restartedMarkers := restarted.finishSeries()
			require.Equal(t, [][]delivery{values, markers}, [][]delivery{restartedValues, restartedMarkers}, description)
		}
	}
}

func TestSenderWithoutAStandbyLosesNothing(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 3)), newPairTest(t)
	offsets, markerCount := random.Perm(100_000)[:500], 0
	for _, offset := range offsets {
		isMarker := random.IntN(10) == 0
		if isMarker {
			markerCount++
		}
		p.send(0, delivery{sender: 1, offset: int64(offset), isMarker: isMarker})
	}
	values, markers := p.finishSeries()
	require.Equal(t, []int{len(offsets) - markerCount, markerCount}, []int{len(values), len(markers)})
}

func TestBacklogBeforeTheFirstSavedSampleIsSaved(t *testing.T) {
	p := newPairTest(t)
	p.send(0, listScrapes(1, 15_000, 1_000, 20, 32)...)
	p.send(0, listScrapes(2, 15_000, 8_000, 0, 32)...)
	values, _ := p.finishSeries()
	require.EqualValues(t, 8_000, values[0].offset)
	requireGaps(t, values, 15_000, 30_000)
}

func TestTakeoverAfterTheFirstSample(t *testing.T) {
	p := newPairTest(t)
	for phase := int64(0); phase < 15_000; phase += 500 {
		p.deliverLive(append(listScrapes(1, 15_000, 0, 0, 1), listScrapes(2, 15_000, phase, 0, 6)...), nil)
		values, _ := p.finishSeries()
		require.GreaterOrEqual(t, len(values), 5)
		requireGaps(t, values, 15_000, 30_000)
	}
}

// The senders are 5 s apart, so the first hands over to the second, and handoverCooldown starts.
func TestTakeoverOfAThirdSenderLeavesAtMostTwoIntervals(t *testing.T) {
	p := newPairTest(t)
	for firstEnd := int64(4); firstEnd < 9; firstEnd++ {
		p.deliverLive(slices.Concat(listScrapes(1, 15_000, 0, 0, firstEnd), listScrapes(2, 15_000, 5_000, 0, 6), listScrapes(3, 15_000, 10_000, 0, 12)), nil)
		values, _ := p.finishSeries()
		require.EqualValues(t, 175_000, values[len(values)-1].offset)
		requireGaps(t, values, 15_000, 30_000)
	}
}

func TestMarkerOfAStandbyEndsTheSeriesOnceTheElectedSenderIsOverdue(t *testing.T) {
	p := newPairTest(t)
	p.deliverLive(slices.Concat(listScrapes(1, 15_000, 1_000, 0, 10), listScrapes(2, 15_000, 9_000, 0, 9), newMarker(2, 144_000)), nil)
	p.restart()
	p.advanceWatermark(150_000)
	require.Equal(t, 1, p.local.set.SumStats().ActiveSeries)
	p.advanceWatermark(165_000)
	require.Zero(t, p.local.set.SumStats().ActiveSeries)
	_, markers := p.finishSeries()
	require.Equal(t, []int64{136_000 + 15_000*7/8}, listOffsets(markers))
}

func TestPairWithPhasesBeyondTheLatenessWindowIsDeduplicated(t *testing.T) {
	const interval = 1_800_000
	p := newPairTest(t)
	for _, isEvicted := range []bool{false, true} {
		p.deliverLive(listScrapes(1, interval, 0, 0, 1), nil)
		if isEvicted {
			for offset := int64(120_000); offset <= 300_000; offset += 60_000 {
				p.advanceWatermark(offset)
			}
			p.sendShortSeries(minEvictionThreshold, 300_000, true)
			require.Zero(t, p.local.pairs.CountElections())
		}
		p.deliverLive(append(listScrapes(1, interval, 0, 1, 8), listScrapes(2, interval, 840_000, 0, 8)...), nil)
		values, _ := p.finishSeries()
		requireGaps(t, values[2:], interval, interval)
	}
}

func TestChangeOfTheIntervalIsLearned(t *testing.T) {
	p := newPairTest(t)
	for _, intervals := range [][2]int64{{15_000, 60_000}, {60_000, 15_000}} {
		const changeTime = 600_000
		var list []delivery
		for sender := range int64(2) {
			before, after := intervals[0], intervals[1]
			list = slices.Concat(list, listScrapes(SenderID(1+sender), before, sender*before/2, 0, changeTime/before),
				listScrapes(SenderID(1+sender), after, changeTime+sender*after/2, 0, 40))
		}
		p.deliverLive(list, nil)
		values, _ := p.finishSeries()
		values = slices.DeleteFunc(values, func(sample delivery) bool { return sample.offset < changeTime+2*intervals[1] })
		require.GreaterOrEqual(t, len(values), 37)
		requireGaps(t, values, intervals[1], intervals[1])
	}
}

func TestElectionsOfThePreviousReleaseContinue(t *testing.T) {
	p := newPairTest(t)
	for scrape := range int64(4) {
		require.Zero(t, sendFrom(p.local, 1, testSample{"0", scrape * 60_000, 1}))
	}
	p.send(0, listScrapes(2, 60_000, 30_000, 0, 4)...)
	require.Zero(t, sendFrom(p.local, 1, testSample{"0", 240_000, 1}), "a node that does not know the cluster version yet")
	p.send(0, listScrapes(2, 60_000, 30_000, 4, 6)...)
	values, _ := p.finishSeries()
	require.Equal(t, []int64{0, 60_000, 120_000, 180_000, 240_000, 330_000}, listOffsets(values))
}

func TestImportsDoNotDoubleTheScrapesOfAPair(t *testing.T) {
	const imported = store.BypassLateness | store.Imported | FromArchive
	p := newPairTest(t)
	for _, page := range []int64{2, 0, 1} {
		p.send(imported, listScrapes(1, 15_000, 0, 20*page, 20*page+20)...)
	}
	p.send(imported, listScrapes(2, 15_000, 13_000, 40, 80)...)
	p.send(imported, listScrapes(2, 15_000, 13_000, 0, 40)...)
	values, _ := p.finishSeries()
	require.Len(t, values, 81)
	requireGaps(t, values, 13_000, 15_000)

	// Short series, and recorded points at equal times.
	for _, phase := range []int64{7_000, 0} {
		for count := int64(1); count <= 3; count++ {
			p.send(imported, listScrapes(1, 15_000, 0, 0, count)...)
			p.send(imported, listScrapes(2, 15_000, phase, 0, count)...)
			values, _ = p.finishSeries()
			require.Len(t, values, int(count))
		}
	}

	// The second sender counts even if the first created the series, and has written it since.
	p.send(imported, listScrapes(1, 15_000, 0, 0, 20)...)
	p.send(0, listScrapes(2, 15_000, 7_500, 22, 40)...)
	p.send(imported, listScrapes(1, 15_000, 0, 20, 40)...)
	values, _ = p.finishSeries()
	require.Len(t, values, 40)

	// A restore has no senders.
	p.send(0, listScrapes(1, 15_000, 0, 10, 30)...)
	p.send(imported, listScrapes(0, 15_000, 7_000, 0, 30)...)
	p.send(FromArchive, listScrapes(0, 15_000, 7_000, 28, 29)...)
	values, _ = p.finishSeries()
	require.Len(t, values, 29)
	requireGaps(t, values, 15_000, 30_000)

	// The irregular samples of one sender all stay, as do those of a series without senders.
	irregular := []delivery{{sender: 1, offset: 0}, {sender: 1, offset: 60_000}, {sender: 1, offset: 60_001}, {sender: 1, offset: 120_000}}
	p.send(imported, irregular[2:]...)
	p.send(imported, irregular[:2]...)
	values, _ = p.finishSeries()
	require.Equal(t, irregular, values)
	p.send(imported, listScrapes(0, 15_000, 0, 0, 10)...)
	p.send(imported, listScrapes(0, 15_000, 1_000, 0, 10)...)
	values, _ = p.finishSeries()
	require.Len(t, values, 20)
}

func TestImportsOfOneSenderLoseNothing(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		const imported, pageLength = store.BypassLateness | store.Imported | FromArchive, 20
		random := rand.New(rand.NewPCG(1, 4))
		for _, jitter := range []int64{1, 15_000} {
			// A restore has sender 0.
			for _, sender := range []SenderID{1, 0} {
				history := listScrapes(sender, 30_000, 0, 0, 50*pageLength)
				var inOrder, late []delivery
				for index, scrape := range history {
					scrape.offset += random.Int64N(jitter)
					if index%25 == 10 {
						late = append(late, scrape)
					} else {
						inOrder = append(inOrder, scrape)
					}
				}
				live := listScrapes(1, 30_000, 0, 2_000, 2_006)
				p.deliverLive(live, nil)
				for page := range slices.Chunk(inOrder, pageLength) {
					p.send(imported, page...)
				}
				p.send(imported, late...)
				values, _ := p.finishSeries()
				require.Equal(t, len(history)+len(live), len(values), "jitter %d, sender %d", jitter, sender)
			}
		}

		// Without an election, only the stored samples show the interval.
		p.send(imported, slices.DeleteFunc(listScrapes(1, 15_000, 0, 0, 240), func(scrape delivery) bool { return scrape.offset%300_000 == 150_000 })...)
		p.send(imported, listScrapes(1, 300_000, 150_000, 0, 12)...)
		values, _ := p.finishSeries()
		require.Equal(t, 240, len(values))

		// Files that alternate scrape by scrape have the timestamps of a pair.
		p.send(imported, listScrapes(1, 30_000, 0, 0, 120)...)
		p.restart()
		p.send(imported, listScrapes(1, 30_000, 15_000, 0, 120)...)
		values, _ = p.finishSeries()
		require.Equal(t, 240, len(values))
	})
}

func TestMarkerInABacklogIsSavedOnlyWhereTheSeriesPaused(t *testing.T) {
	p := newPairTest(t)
	for resumedScrape, expected := range map[int64][]int64{28: {142_000}, 10: nil} {
		p.deliverLive(append(listScrapes(1, 15_000, 0, 0, 5), listScrapes(2, 15_000, 7_000, 0, 4)...), nil)
		p.send(0, listScrapes(1, 15_000, 0, resumedScrape, 31)...)
		p.send(0, slices.Concat(listScrapes(2, 15_000, 7_000, 4, 9), newMarker(2, 142_000), listScrapes(2, 15_000, 7_000, 21, 30))...)
		_, markers := p.finishSeries()
		require.Equal(t, expected, listOffsets(markers))
	}
}

// This is an expected failure: the correct result has only the samples of the first sender.
func TestPairWithALongIntervalSavesItsFirstScrapeTwice(t *testing.T) {
	p := newVersion8PairTest(t)
	p.deliverLive(append(listScrapes(1, 60_000, 0, 0, 3), listScrapes(2, 60_000, 30_000, 0, 3)...), nil)
	values, _ := p.finishSeries()
	require.Equal(t, []int64{0, 30_000}, listOffsets(values[:2]))
	require.Len(t, values, 4)
}
