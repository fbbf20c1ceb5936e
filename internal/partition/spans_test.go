package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition/pair"
	"panedb/internal/store"
)

func encodeTestSpans(list []testSample) []byte {
	var timestamps []int64
	for _, sample := range list {
		timestamps = append(timestamps, startTime+sample.offset)
	}
	return EncodeSpans(pair.NewSpans(timestamps, func(index int) bool { return value.IsStaleNaN(list[index].value) }))
}

// restoreInParts restores the samples of source as two files, the second of which starts at splitIndex, and then their spans.
func (p *pairTest) restoreInParts(source *pairTest, splitIndex int) {
	list := readSamples(p.t, source.local, source.local.LastBarrier())
	for _, part := range [][]testSample{list[:splitIndex], list[splitIndex:]} {
		p.tryRestoreFrom(source, part) // Without a sender in the source, the doubled scrapes are refused.
	}
	for _, part := range [][]testSample{list[:splitIndex], list[splitIndex-pair.MinSpanSamples+1:]} {
		require.Nil(p.t, applyCommand(p.local, EncodeStateRestore(p.replicaDeltas, newSamples(0, testSample{instance: "0"}).Keys, [][]byte{encodeTestSpans(part)})))
	}
}

// Each sender fails some scrapes alone, and both fail scrapes 20 and 21. The restore is an hour later, when the live one has ended or still sends.
func TestLateRestoreKeepsOnlyTheMarkersOfBothSenders(t *testing.T) {
	for seed := range uint64(24) {
		random, source, target := rand.New(rand.NewPCG(seed, 38)), newPairTest(t), newVersion6PairTest(t)
		failures := [2][]int64{{20, 21}, {20, 21}}
		for _, scrape := range []int64{4, 9, 14, 26, 31} {
			for index, side := int64(0), random.IntN(2); index <= random.Int64N(2); index++ {
				failures[side] = append(failures[side], scrape+index)
			}
		}
		phase := 1 + random.Int64N(14_999)
		source.deliverLive(listAttempts(1, 0, 0, 36, failures[0]...), nil)
		source.advanceWatermark([]int64{540_000, 4_200_000}[seed%2])
		target.deliverLive(listAttempts(2, phase, 0, []int64{36, 280}[seed/2%2], failures[1]...), nil)
		target.advanceWatermark([]int64{8_400_000, 4_200_000}[seed/2%2])
		splitIndex := 3 + random.IntN(25)
		for range 2 {
			target.restoreInParts(source, splitIndex)
			target.advanceWatermark(0)
			_, markers := target.readSeries()
			require.Equal(t, []int64{20}, listScrapeIndexes(markers), "seed %d, phase %d, failures %v", seed, phase, failures)
		}
	}
}

func TestSpansRemoveNoMarkerOfASeriesWithOneSender(t *testing.T) {
	source, target := newPairTest(t), newRestoreTarget(t)
	source.deliverLive(append(listAttempts(0, 0, 0, 11, 10), listAttempts(0, -13_000, 11, 20)...), nil)
	source.advanceWatermark(300_000)
	target.send(0, newMarker(0, 50_000)...)
	target.local.pairs.Start()
	target.advanceWatermark(4_200_000)
	target.restoreInParts(source, 11)
	_, markers := target.finishSeries()
	require.Equal(t, []int64{50_000, 150_000}, listOffsets(markers))
}

// listUnevenAttempts returns 40 scrapes of instance with up to 1 s of jitter. The first of consecutive failed ones is a stale marker.
func listUnevenAttempts(random *rand.Rand, instance string, interval, phase, commonFailure int64) (list []testSample) {
	hasFailed := false
	for scrape := range int64(40) {
		sample := testSample{instance, phase + scrape*interval + random.Int64N(500)*2, float64(scrape)}
		fails := scrape == commonFailure || scrape == commonFailure+1 || scrape > 3 && random.IntN(6) == 0
		if fails {
			sample.value = staleMarker
		}
		if !fails || !hasFailed {
			list = append(list, sample)
		}
		hasFailed = fails
	}
	return list
}

// isRefutedBy reports whether the neighbors of marker in the samples of the other sender are both values.
func isRefutedBy(marker testSample, other []testSample) bool {
	index := slices.IndexFunc(other, func(sample testSample) bool { return sample.offset > marker.offset })
	return index > 0 && !value.IsStaleNaN(other[index-1].value) && !value.IsStaleNaN(other[index].value)
}

// The series of one command share tombstones, whose ranges must cover no value of any of them.
func TestSpansOfManySeriesDeleteOnlyRefutedMarkers(t *testing.T) {
	for seed := range uint64(20) {
		random, target := rand.New(rand.NewPCG(seed, 40)), newVersion6PairTest(t)
		var firstSamples []testSample
		var states [][]byte
		sides := map[string][2][]testSample{}
		for index := range 30 {
			instance, interval, commonFailure := fmt.Sprint(index), []int64{10_000, 15_000, 60_000}[index%3], 5+random.Int64N(30)
			// Live timestamps are odd, and archived ones even.
			live := listUnevenAttempts(random, instance, interval, 1+2*random.Int64N(interval/2), commonFailure)
			archived := listUnevenAttempts(random, instance, interval, 2*random.Int64N(interval/2), commonFailure)
			applyCommand(target.local, encodeSamples(target.local, store.BypassLateness, slices.Concat(live, archived)...))
			target.local.pairs.RecordArchivedValue(store.SeriesID(index), 1, startTime)
			sides[instance], firstSamples, states = [2][]testSample{live, archived}, append(firstSamples, archived[0]), append(states, encodeTestSpans(archived))
		}
		target.local.pairs.Start()
		target.advanceWatermark(8_400_000)
		before := readSamples(t, target.local, target.local.LastBarrier())
		require.Nil(t, applyCommand(target.local, EncodeStateRestore(0, newSamples(0, firstSamples...).Keys, states)))
		target.restart()
		target.advanceWatermark(0)
		after := readSamples(t, target.local, target.local.LastBarrier())
		require.Less(t, len(after), len(before), "seed %d", seed)
		isKept := map[testSample]bool{}
		for _, sample := range after {
			isKept[testSample{instance: sample.instance, offset: sample.offset}] = true
		}
		for _, sample := range before {
			isRefuted := value.IsStaleNaN(sample.value) && isRefutedBy(sample, sides[sample.instance][sample.offset%2])
			require.True(t, isRefuted || isKept[testSample{instance: sample.instance, offset: sample.offset}], "seed %d: %+v is deleted", seed, sample)
		}
	}
}
