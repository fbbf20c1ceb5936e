package partition

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func newDelta(sender SenderID, start, end, arrivalOffset int64) delivery {
	return delivery{sender: sender, offset: end, arrivalOffset: arrivalOffset, delta: NewDeltaTag(uint64(31*start+end), end-start)}
}

func (p *pairTest) sendByArrival(list []delivery) {
	slices.SortStableFunc(list, func(a, b delivery) int { return cmp.Compare(a.arrivalOffset, b.arrivalOffset) })
	for _, sent := range list {
		p.send(0, sent)
	}
}

func TestForwardedDeltasAreSavedOnceEach(t *testing.T) {
	p := newPairTest(t)
	p.replicaDeltas = topology.ForwardedDeltas
	for run := range uint64(400) {
		seed, hasStartTimes := run/2, run%2 == 0
		random := rand.New(rand.NewPCG(seed, 7))
		var list []delivery
		var expected []int64
		offset, delays := int64(0), []int64{random.Int64N(90_000), random.Int64N(90_000)}
		for index := range 30 {
			start := offset
			offset += []int64{1, 4_000, 10_000, 10_000}[random.IntN(4)]
			expected = append(expected, offset)
			// The first sender is down for a while, and then the second.
			for position, isUp := range []bool{index < 10 || index >= 15, index < 20} {
				if isUp {
					list = append(list, newDelta(SenderID(1+position), start, offset, offset+delays[position]))
					if !hasStartTimes {
						list[len(list)-1].delta = NewDeltaTag(uint64(offset), -1)
					}
				}
			}
		}
		p.sendByArrival(list)
		values, _ := p.finishSeries()
		require.Equal(t, expected, listOffsets(values), "seed %d, hasStartTimes %t", seed, hasStartTimes)
	}
}

func TestDisjointDeltasAreSavedFromAnySenderInAnyOrder(t *testing.T) {
	p := newPairTest(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 8))
		var list []delivery
		var expected []int64
		for offset := int64(0); len(expected) < 30; expected = append(expected, offset) {
			start := offset + []int64{0, 0, 0, 10_000}[random.IntN(4)]
			offset = start + []int64{1, 25, 4_000, 10_000}[random.IntN(4)]
			senderMask := 1 + random.IntN(7)
			for position := range 3 {
				if senderMask>>position&1 != 0 {
					list = append(list, newDelta(SenderID(1+position), start, offset, offset+random.Int64N(60_000)))
				}
			}
		}
		p.sendByArrival(list)
		values, _ := p.finishSeries()
		require.Equal(t, expected, listOffsets(values), "seed %d", seed)
	}
}

func TestOverlapIsFoundAfterARestart(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		p.replicaDeltas = topology.IndependentDeltas
		p.send(0, newDelta(1, 0, 10_000, 0), newDelta(1, 10_000, 20_000, 0))
		p.restart()
		p.send(0, newDelta(2, 1, 9_999, 0))
		p.restart()
		p.send(0, newDelta(2, 20_001, 23_000, 0))
		values, _ := p.finishSeries()
		require.Equal(t, []int64{10_000, 20_000}, listOffsets(values))
	})
}

func TestDeltasThatReachOneForwarderAreSaved(t *testing.T) {
	p := newPairTest(t)
	p.replicaDeltas = topology.ForwardedDeltas
	for index, senders := range [][]SenderID{{1, 2}, {2, 1}, {1}, {2}, {2}, {1}, {1}, {1}, {2}, {1}, {2}} {
		for _, sender := range senders {
			p.send(0, delivery{sender: sender, offset: int64(index) * 10_000, delta: NewDeltaTag(0, -1)})
		}
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 11)
}

func TestDeltasOfIndependentSendersAreElected(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		const exportCount, interval = 40, 15_000
		random := rand.New(rand.NewPCG(1, 7))
		p.replicaDeltas = topology.IndependentDeltas
		for _, lag := range []int64{0, 2 * interval, -2 * interval} {
			for _, phase := range []int64{0, 100, 3_000, 7_500, 14_000} {
				for _, jitter := range []int64{1, 4} {
					for _, sharedCount := range []int64{0, 5} { // of the first exports, which have no phase
						var list []delivery
						starts := [2]int64{-interval, -interval}
						if sharedCount == 0 {
							starts[1] += phase
						}
						for index := range int64(exportCount) {
							first, second := index*interval+random.Int64N(jitter), index*interval+random.Int64N(jitter)
							if index >= sharedCount {
								second += phase
							}
							list = append(list, newDelta(1, starts[0], first, first), newDelta(2, starts[1], second, second+lag))
							starts = [2]int64{first, second}
						}
						for _, hasIntervals := range []bool{true, false} {
							for index := 0; !hasIntervals && index < len(list); index++ {
								list[index].delta = NewDeltaTag(uint64(list[index].offset), -1)
							}
							p.sendByArrival(list)
							values, _ := p.finishSeries()
							require.InDelta(t, exportCount, len(values), 1, "lag %d, phase %d, jitter %d, sharedCount %d, hasIntervals %t", lag, phase, jitter, sharedCount, hasIntervals)
						}
					}
				}
			}
		}
	})
}

func TestValueThatBothSendersForwardIsSaved(t *testing.T) {
	p := newPairTest(t)
	p.replicaDeltas = topology.ForwardedDeltas
	p.deliverLive(append(listScrapes(1, 60_000, 0, 0, 5), listScrapes(2, 60_000, 0, 0, 5)...), nil)
	p.send(0, delivery{sender: 2, offset: 244_000}, delivery{sender: 1, offset: 244_000})
	values, _ := p.finishSeries()
	require.Equal(t, []int64{0, 60_000, 120_000, 180_000, 240_000, 244_000}, listOffsets(values))
}

func TestReorderedBacklogOfIndependentSendersIsElected(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		const exportCount, currentCount, interval = 30, 10, 10_000
		p.replicaDeltas = topology.IndependentDeltas
		for _, duration := range []int64{interval, -1} {
			var list []delivery
			for index := range int64(exportCount) {
				for sender := range int64(2) {
					sent := delivery{sender: SenderID(1 + sender), offset: index*interval + sender, arrivalOffset: index}
					if index == exportCount-1 {
						sent.offset -= sender
					}
					if index >= currentCount {
						sent.arrivalOffset = 100*(1+sender) - index
					}
					sent.delta = NewDeltaTag(uint64(sent.offset), duration)
					list = append(list, sent)
				}
			}
			p.sendByArrival(list)
			values, _ := p.finishSeries()
			require.Len(t, values, exportCount, "duration %d", duration)
		}
	})
}

func TestSparseDeltasOfALaggingIndependentSenderAreElected(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		const deltaCount = 20
		p.replicaDeltas = topology.IndependentDeltas
		for _, lag := range []int64{50_000, 500_000} {
			for _, phase := range []int64{-3_000, -1, 1, 3_000} {
				var list []delivery
				for index := range int64(deltaCount) {
					end := index * 30_000
					list = append(list, newDelta(1, end-10_000, end, end), newDelta(2, end-10_000+phase, end+phase, end+lag))
				}
				p.sendByArrival(list)
				values, _ := p.finishSeries()
				require.Len(t, values, deltaCount, "lag %d, phase %d", lag, phase)
			}
		}
	})
}

func TestShuffledDeltasOfAlignedIndependentSendersAreElected(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		const exportCount, interval = 40, 10_000
		p.replicaDeltas = topology.IndependentDeltas
		for seed := range uint64(120) {
			random := rand.New(rand.NewPCG(seed, 9))
			maxDelay, hasIntervals := []int64{1, 25_000, 400_000}[seed%3], seed%2 == 0
			var list []delivery
			for sender := range SenderID(2) {
				for index, start := int64(0), int64(-interval); index < exportCount; index++ {
					end := index*interval + random.Int64N(3)
					sent := newDelta(1+sender, start, end, end+random.Int64N(maxDelay))
					if !hasIntervals {
						sent.delta = NewDeltaTag(uint64(end), -1)
					}
					list, start = append(list, sent), end
				}
			}
			p.sendByArrival(list)
			values, _ := p.finishSeries()
			require.LessOrEqual(t, len(values), exportCount, "seed %d", seed)
			if hasIntervals { // Without them, a shuffle hides the interval, and the gaps of a backlog apply.
				require.Len(t, values, exportCount, "seed %d", seed)
			}
		}
	})
}

func TestEmptyIntervalAmongDisjointDeltasIsSaved(t *testing.T) {
	p := newPairTest(t)
	p.replicaDeltas = topology.ForwardedDeltas
	empty := delivery{sender: 2, offset: 20_000, delta: NewDeltaTag(0, -1)}
	p.send(0, newDelta(1, 0, 10_000, 0), newDelta(1, 10_000, 20_000, 0), empty, empty, newDelta(2, 20_000, 21_000, 0))
	values, _ := p.finishSeries()
	require.Equal(t, []int64{10_000, 20_000, 20_001, 21_000}, listOffsets(values))
}

func TestReorderedDeltaThatBothSendersForwardIsSaved(t *testing.T) {
	p := newPairTest(t)
	p.replicaDeltas = topology.ForwardedDeltas
	for _, duration := range []int64{10_000, -1} {
		for index, end := range []int64{0, 10_000, 20_000, 30_000, 40_000, 50_000, 29_000} {
			for position := range 2 {
				p.send(0, delivery{sender: SenderID(1 + (index+position)%2), offset: end, delta: NewDeltaTag(uint64(end), duration)})
			}
		}
		values, _ := p.finishSeries()
		require.Equal(t, []int64{0, 10_000, 20_000, 29_000, 30_000, 40_000, 50_000}, listOffsets(values), "duration %d", duration)
	}
}

func TestEmptyDeltaDoesNotDoubleIndependentSenders(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		const exportCount, interval = 24, 10_000
		p.replicaDeltas = topology.IndependentDeltas
		for _, lag := range []int64{0, exportCount * interval} {
			var list []delivery
			for index := range int64(exportCount) {
				end := index * interval
				list = append(list, newDelta(1, end-interval, end, end), newDelta(2, end-7_000, end+3_000, end+3_000+lag))
				if index%4 == 0 {
					list = append(list, delivery{sender: 1, offset: end, arrivalOffset: end, delta: NewDeltaTag(uint64(end), -1)})
				}
			}
			p.sendByArrival(list)
			values, _ := p.finishSeries()
			values = slices.DeleteFunc(values, func(saved delivery) bool { return saved.offset%interval == 1 })
			require.InDelta(t, exportCount, len(values), 1, "lag %d", lag)
		}
	})
}

func TestDeltaAfterItsEmptySuccessorIsSaved(t *testing.T) {
	p := newPairTest(t)
	p.replicaDeltas = topology.ForwardedDeltas
	empty, next := delivery{sender: 1, offset: 20_000, delta: NewDeltaTag(0, -1)}, newDelta(1, 20_000, 30_000, 0)
	late := newDelta(2, 10_000, 20_000, 0)
	for _, order := range [][]delivery{{empty, late, next}, {empty, next, late}} {
		for _, sent := range append([]delivery{newDelta(1, 0, 10_000, 0)}, order...) {
			p.send(0, sent)
		}
		values, _ := p.finishSeries()
		require.Equal(t, []int64{10_000, 20_000, 20_001, 30_000}, listOffsets(values))
	}
}

// Both senders forward all deltas of two processes. Two of those end at 40 s, and the senders have them in different orders.
func TestForwardersLoseNoReorderedDeltaAfterACollision(t *testing.T) {
	const interval, collisionOffset = 10_000, 40_000
	p := newPairTest(t)
	p.replicaDeltas = topology.ForwardedDeltas
	sendDeltas := func(sender SenderID, spans ...[2]int64) {
		for _, span := range spans {
			p.send(0, newDelta(sender, span[0], span[1], 0))
		}
	}
	var expected []int64
	for end, secondStart := int64(2*interval), int64(3_000); end <= 12*interval; end += interval {
		first, second := [2]int64{end - interval, end}, [2]int64{secondStart, end - 7_000}
		expected, secondStart = append(expected, second[1], end), second[1]
		if end == collisionOffset {
			flush := [2]int64{second[1], end}
			sendDeltas(1, first, second, flush)
			sendDeltas(2, second, flush, first)
			secondStart = end
			continue
		}
		sender := SenderID(1 + end/interval%2)
		for _, span := range [][2]int64{first, second} {
			sendDeltas(sender, span)
			sendDeltas(3-sender, span)
		}
	}
	values, _ := p.finishSeries()
	require.Subset(t, listOffsets(values), expected)
}
