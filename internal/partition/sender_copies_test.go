package partition

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForwardedDeltasAreSavedOnceEach(t *testing.T) {
	p := newPairTest(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 7))
		var list []delivery
		var expected []int64
		offset, delays := int64(0), []int64{random.Int64N(90_000), random.Int64N(90_000)}
		for index := range 30 {
			gap := []int64{1, 4_000, 10_000, 10_000}[random.IntN(4)]
			if index == 15 { // Closer deltas that each reach one sender look like those of independent senders.
				gap = 10_000
			}
			offset += gap
			expected = append(expected, offset)
			// The first sender is down for a while, and then the second.
			for position, isUp := range []bool{index < 10 || index >= 15, index < 20} {
				if isUp {
					list = append(list, delivery{sender: SenderID(1 + position), offset: offset, arrivalOffset: offset + delays[position]})
				}
			}
		}
		slices.SortStableFunc(list, func(a, b delivery) int { return cmp.Compare(a.arrivalOffset, b.arrivalOffset) })
		p.send(HoldsDeltas, list...)
		values, _ := p.finishSeries()
		require.Equal(t, expected, listOffsets(values), "seed %d", seed)
	}
}

func TestDeltasThatReachOneForwarderAreSaved(t *testing.T) {
	p := newPairTest(t)
	for index, senders := range [][]SenderID{{1, 2}, {2, 1}, {1}, {2}, {2}, {1}, {1}, {1}, {2}, {1}, {2}} {
		for _, sender := range senders {
			p.send(HoldsDeltas, delivery{sender: sender, offset: int64(index) * 10_000})
		}
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 11)
}

func TestDeltasOfIndependentSendersAreElected(t *testing.T) {
	const exportCount, interval = 40, 15_000
	p, random := newPairTest(t), rand.New(rand.NewPCG(1, 7))
	for _, lag := range []int64{0, 2 * interval, -2 * interval} {
		for _, phase := range []int64{0, 100, 3_000, 7_500, 14_000} {
			for _, jitter := range []int64{1, 4} {
				for _, sharedCount := range []int64{0, 5} { // of the first exports, which have no phase
					var list []delivery
					for index := range int64(exportCount) {
						first, second := index*interval+random.Int64N(jitter), index*interval+random.Int64N(jitter)
						if index >= sharedCount {
							second += phase
						}
						list = append(list, delivery{sender: 1, offset: first, arrivalOffset: first}, delivery{sender: 2, offset: second, arrivalOffset: second + lag})
					}
					slices.SortStableFunc(list, func(a, b delivery) int { return cmp.Compare(a.arrivalOffset, b.arrivalOffset) })
					p.send(HoldsDeltas, list...)
					values, _ := p.finishSeries()
					require.InDelta(t, exportCount, len(values), 1, "lag %d, phase %d, jitter %d, sharedCount %d", lag, phase, jitter, sharedCount)
				}
			}
		}
	}
}

func TestValueThatBothSendersForwardIsSaved(t *testing.T) {
	p := newPairTest(t)
	p.deliverLive(append(listScrapes(1, 60_000, 0, 0, 5), listScrapes(2, 60_000, 0, 0, 5)...), nil)
	p.send(0, delivery{sender: 2, offset: 244_000}, delivery{sender: 1, offset: 244_000})
	values, _ := p.finishSeries()
	require.Equal(t, []int64{0, 60_000, 120_000, 180_000, 240_000, 244_000}, listOffsets(values))
}
