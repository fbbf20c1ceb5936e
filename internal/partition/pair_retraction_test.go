package partition

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

// listAttempts returns the scrapes [first, end) of a sender. The first of consecutive failures gives a stale marker.
func listAttempts(sender SenderID, phase, first, end int64, failures ...int64) (list []delivery) {
	for scrape := first; scrape < end; scrape++ {
		if !slices.Contains(failures, scrape) {
			list = append(list, listScrapes(sender, 15_000, phase, scrape, scrape+1)...)
		} else if !slices.Contains(failures, scrape-1) {
			list = append(list, newMarker(sender, phase+scrape*15_000)...)
		}
	}
	return list
}

// Sender 2 stalls. Each sender fails single scrapes of its own, and both fail scrapes 20 and 28.
func TestOnlyPausesOfBothSendersSurviveABacklogInAnyOrder(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			p, random := newPairTest(t), rand.New(rand.NewPCG(seed, 15))
			phase := 1 + random.Int64N(14_999)
			live := append(listAttempts(1, 0, 0, 29, 10, 14, 20, 28), listAttempts(2, phase, 0, 5)...)
			backlog := listAttempts(2, phase, 5, 29, 8, 17, 20, 28)
			p.deliverLive(live, nil)
			p.advanceWatermark(450_000)
			if seed%10 < 2 {
				p.sendShortSeries(minEvictionThreshold, 450_000, true)
				require.Zero(t, p.local.pairs.CountElections())
			}
			if seed%2 == 1 {
				random.Shuffle(len(backlog), reflect.Swapper(backlog))
			}
			for _, list := range [][]delivery{backlog, live, backlog} {
				for _, sent := range list {
					if p.send(0, sent); random.IntN(100) == 0 {
						p.restart()
					} else if random.IntN(4) == 0 {
						p.advanceWatermark(450_000)
					}
				}
				p.advanceWatermark(450_000)
				_, markers := p.readSeries()
				var scrapes []int64
				for _, marker := range markers {
					scrapes = append(scrapes, marker.offset/15_000)
				}
				require.Equal(t, []int64{20, 28}, slices.Compact(scrapes), "phase %d", phase)
			}
			p.finishSeries()
			require.Zero(t, p.local.set.heldMemory.GetUsedBytes())
		})
	}
}

func TestValueThatEndsALongPauseRetractsNoMarker(t *testing.T) {
	for _, lastFailure := range []int64{12, 80} {
		p := newPairTest(t)
		resumed := listAttempts(2, 7_000, lastFailure, lastFailure+3)
		p.deliverLive(slices.Concat(listAttempts(1, 0, 0, lastFailure+3, lastFailure), listAttempts(2, 7_000, 0, 5, 4), resumed), nil)
		p.send(0, resumed...)
		p.advanceWatermark((lastFailure + 3) * 15_000)
		_, markers := p.finishSeries()
		require.Equal(t, []int64{lastFailure * 15_000}, listOffsets(markers))
	}
}

func TestBacklogDuringAPendingDeletionRetractsAMarkerAndSurvives(t *testing.T) {
	p, matcherSets := newPairTest(t), [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "0")}}
	p.deliverLive(append(listAttempts(1, 0, 0, 9, 8), listAttempts(2, 7_000, 0, 4)...), nil)
	require.Nil(t, applyCommand(p.local, EncodeDeletionBegin(1, startTime, matcherSets, startTime, startTime+300_000)))
	p.send(0, listAttempts(2, 7_000, 4, 10)...)
	p.advanceWatermark(150_000)
	values, markers := p.readSeries()
	require.Len(t, values, 10)
	require.Empty(t, markers)

	p.restart()
	require.Nil(t, applyCommand(p.local, EncodeDeletionFinish(1, nil, 0, 0)))
	values, markers = p.finishSeries()
	require.Equal(t, []int64{127_000, 142_000}, listOffsets(values))
	require.Empty(t, markers)
}

func TestOneBarrierRetractsTheMarkersOfAllTargets(t *testing.T) {
	const targetCount = 500
	p, random := newPairTest(t), rand.New(rand.NewPCG(0, 16))
	phases := random.Perm(15_000)
	sendScrapes := func(sender SenderID, first, end int64, failures ...int64) {
		for _, sent := range listAttempts(sender, 0, first, end, failures...) {
			list := make([]testSample, targetCount)
			for target := range list {
				list[target] = testSample{fmt.Sprint(target), sent.offset + int64(phases[int(sender)*targetCount+target]), 1}
				if sent.isMarker {
					list[target].value = staleMarker
				}
			}
			samples, encoder := newSamples(UsesVersion3, list...), new(WriteEncoder)
			samples.Senders = slices.Repeat([]SenderID{sender}, targetCount)
			applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples)))
			if sender == 1 {
				p.advanceWatermark(sent.offset + 15_000)
			}
		}
	}
	sendScrapes(2, 0, 1)
	sendScrapes(1, 0, 16, 9, 12)
	isMarker := func(sample testSample) bool { return value.IsStaleNaN(sample.value) }
	before := readSamples(t, p.local, p.local.LastBarrier())
	expected := slices.DeleteFunc(slices.Clone(before), isMarker)
	require.Len(t, before, len(expected)+2*targetCount)

	sendScrapes(2, 1, 16)
	p.advanceWatermark(240_000)
	isStored := map[testSample]bool{}
	for _, sample := range readSamples(t, p.local, p.local.LastBarrier()) {
		require.False(t, isMarker(sample), "%v", sample)
		isStored[sample] = true
	}
	for _, sample := range expected {
		require.True(t, isStored[sample], "%v", sample)
	}
}
