package partition

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// newVersion6PairTest has applied a barrier of topology.ClusterVersion6, and has no watermark yet.
func newVersion6PairTest(t *testing.T) *pairTest {
	p := newPairTest(t)
	require.Nil(t, applyCommand(p.local, EncodeEpochBarrier(topology.ClusterVersion6, topology.Epoch{Number: 1}, math.MinInt64, newDefaultRequest(0))))
	return p
}

func runAtEachVersion(t *testing.T, run func(t *testing.T, p *pairTest)) {
	t.Run("version 3", func(t *testing.T) { run(t, newPairTest(t)) })
	t.Run("version 6", func(t *testing.T) { run(t, newVersion6PairTest(t)) })
	t.Run("version 8", func(t *testing.T) { run(t, newVersion8PairTest(t)) })
}

// countEvents returns the number of the ascending events in (start, end].
func countEvents(events []int64, start, end int64) int {
	first, _ := slices.BinarySearch(events, start+1)
	last, _ := slices.BinarySearch(events, end+1)
	return last - first
}

// Both replicas see every event, omit the deltas of 0, and deliver in order, each export with its own delay.
func TestHealthyIndependentPairCountsEverySparseEventOnce(t *testing.T) {
	const exportCount = 30
	p := newVersion6PairTest(t)
	p.replicaDeltas = topology.IndependentDeltas
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 12))
		interval := []int64{1_000, 10_000, 15_000, 60_000}[random.IntN(4)]
		phase, hasStartTimes := []int64{0, 100, interval / 2, interval * 4 / 5, interval - 100}[random.IntN(5)], seed%3 != 0
		events := make([]int64, 1+random.IntN(2*exportCount))
		for index := range events {
			events[index] = 3*interval + 1 + random.Int64N((exportCount-4)*interval)
		}
		slices.Sort(events)
		var list []delivery
		for sender := range int64(2) {
			arrivalOffset := int64(0)
			for index := range int64(exportCount) {
				end := (index+1)*interval + sender*phase
				if arrivalOffset = max(arrivalOffset, end+random.Int64N(takeoverDelay)); countEvents(events, end-interval, end) > 0 || index < 2 && !hasStartTimes {
					list = append(list, newDelta(SenderID(1+sender), end-interval, end, arrivalOffset))
					if !hasStartTimes {
						list[len(list)-1].delta = NewDeltaTag(uint64(end), -1)
					}
				}
			}
		}
		p.deliverLive(list, func() {
			if random.IntN(500) == 0 {
				p.restart()
			}
		})
		values, _ := p.finishSeries()
		savedCount := 0
		for _, saved := range values {
			savedCount += countEvents(events, saved.offset-interval, saved.offset)
		}
		require.Equal(t, len(events), savedCount, "seed %d, interval %d, phase %d", seed, interval, phase)
	}
}

// The first sender stalls and then delivers its backlog, or stops for good.
func TestIndependentDeltasNeverOverlapAcrossATakeover(t *testing.T) {
	const exportCount = 16
	p := newVersion6PairTest(t)
	p.replicaDeltas = topology.IndependentDeltas
	for _, interval := range []int64{1_000, 10_000, 60_000} {
		for _, phase := range []int64{0, 100, interval / 6, interval / 2, interval * 5 / 6, interval - 100} {
			for _, stallCount := range []int64{1, 2, 3, 8, exportCount} {
				var list []delivery
				for index := range int64(exportCount) {
					end, arrivalOffset := index*interval, index*interval
					if index >= 3 {
						arrivalOffset = max(end, (3+stallCount)*interval-1)
					}
					if index < 3 || stallCount < exportCount {
						list = append(list, newDelta(1, end-interval, end, arrivalOffset))
					}
					list = append(list, newDelta(2, end+phase-interval, end+phase, end+phase))
				}
				p.deliverLive(list, nil)
				values, _ := p.finishSeries()
				description := fmt.Sprintf("interval %d, phase %d, stallCount %d: %v", interval, phase, stallCount, listOffsets(values))
				for index := 1; index < len(values); index++ {
					require.GreaterOrEqual(t, values[index].offset-values[index-1].offset, interval, description)
				}
				require.GreaterOrEqual(t, len(values), exportCount-1, description)
			}
		}
	}
}

func TestHeldDeltaSurvivesARestartButNoDeletion(t *testing.T) {
	p := newVersion6PairTest(t)
	p.replicaDeltas = topology.IndependentDeltas
	for _, expected := range [][]int64{{10_000, 45_000}, nil} {
		held := newDelta(2, 35_000, 45_000, 0)
		p.send(0, newDelta(1, 0, 10_000, 0), held, held)
		if p.restart(); expected == nil {
			p.deleteSeries(p.seriesNumber)
		} else {
			p.advanceWatermark(75_000)
			p.send(0, held, newDelta(1, 30_000, 40_000, 0))
		}
		values, _ := p.finishSeries()
		require.Equal(t, expected, listOffsets(values))
		require.Zero(t, p.local.pairs.GetHeldBytes())
	}
}

// sendHistograms sends one histogram of 8 KB for each of seriesCount series, as deltas if duration is positive.
func (p *pairTest) sendHistograms(sender SenderID, seriesCount int, offset, duration int64) {
	var list []testSample
	for index := range seriesCount {
		list = append(list, testSample{fmt.Sprint(index), offset, 0})
	}
	samples, encoder := newSamples(UsesVersion3, list...), new(WriteEncoder)
	sample := &histogram.FloatHistogram{Count: 1000, PositiveSpans: []histogram.Span{{Length: 1000}}, PositiveBuckets: slices.Repeat([]float64{1}, 1000)}
	samples.Histograms, samples.Senders = slices.Repeat([]*histogram.FloatHistogram{sample}, seriesCount), slices.Repeat([]SenderID{sender}, seriesCount)
	if duration > 0 {
		samples.Deltas, samples.ReplicaDeltas = slices.Repeat([]DeltaTag{NewDeltaTag(uint64(offset), duration)}, seriesCount), topology.IndependentDeltas
	}
	result, _ := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
	require.Empty(p.t, cmp.Or(result, new(WriteResult)).Refused)
}

func TestHeldHistogramsHaveABound(t *testing.T) {
	const seriesCount = 100
	for _, test := range []struct {
		duration      int64
		offsets       [2][]int64 // of the two senders
		expectedCount int
	}{
		{0, [2][]int64{{0, 60_000}, {110_000, 170_000}}, 4},
		{0, [2][]int64{{0, 60_000, 120_000, 180_000, 240_000}, {110_000, 170_000, 230_000}}, 5},
		{60_000, [2][]int64{{0, 60_000}, {230_000, 290_000}}, 4},
		{60_000, [2][]int64{{0, 60_000, 240_000, 300_000}, {50_000, 110_000, 230_000, 290_000}}, 4},
	} {
		p := newVersion6PairTest(t)
		for _, offset := range slices.Sorted(slices.Values(slices.Concat(test.offsets[:]...))) {
			sender := SenderID(2)
			if slices.Contains(test.offsets[0], offset) {
				sender = 1
			}
			p.sendHistograms(sender, seriesCount, offset, test.duration)
			require.Less(t, p.local.set.heldMemory.GetUsedBytes(), int64(300_000))
		}
		p.advanceWatermark(900_000)
		counts := map[string]int{}
		for _, sample := range readSamples(t, p.local, p.local.LastBarrier()) {
			counts[sample.instance]++
		}
		require.Len(t, counts, seriesCount)
		require.Equal(t, []int{test.expectedCount}, slices.Compact(slices.Sorted(maps.Values(counts))), test)
	}
}
