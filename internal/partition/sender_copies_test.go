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
			offset += []int64{1, 4_000, 10_000, 10_000}[random.IntN(4)]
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

func TestDeltasBeforeTheFirstSharedOneAreSaved(t *testing.T) {
	p := newPairTest(t)
	for index, senders := range [][]SenderID{{1}, {2}, {1}, {2, 1}, {2}, {1}, {2}, {1}, {2}} {
		for _, sender := range senders {
			p.send(HoldsDeltas, delivery{sender: sender, offset: int64(index) * 10_000})
		}
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 9)
}

func TestDeltasOfIndependentSendersAreElected(t *testing.T) {
	p := newPairTest(t)
	for scrape := range int64(20) {
		p.send(HoldsDeltas, delivery{sender: 1, offset: scrape * 15_000}, delivery{sender: 2, offset: scrape*15_000 + 7_000})
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 21, "one delta is doubled at the start")

	// If the timestamps coincide once, the election resumes too.
	for scrape := range int64(20) {
		p.send(HoldsDeltas, delivery{sender: 1, offset: scrape * 15_000}, delivery{sender: 2, offset: scrape*15_000 + min(scrape, 1)*7_000})
	}
	values, _ = p.finishSeries()
	require.LessOrEqual(t, len(values), 20+(maxSkipCount-minSkipCount)/2)
}

func TestValueThatBothSendersForwardIsSaved(t *testing.T) {
	p := newPairTest(t)
	p.deliverLive(append(listScrapes(1, 60_000, 0, 0, 5), listScrapes(2, 60_000, 0, 0, 5)...), nil)
	p.send(0, delivery{sender: 2, offset: 244_000}, delivery{sender: 1, offset: 244_000})
	values, _ := p.finishSeries()
	require.Equal(t, []int64{0, 60_000, 120_000, 180_000, 240_000, 244_000}, listOffsets(values))
}
