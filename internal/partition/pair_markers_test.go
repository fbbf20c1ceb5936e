package partition

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// advanceAfterOutage is advanceWatermark for a cluster whose outage ended at faultOffset.
func (p *pairTest) advanceAfterOutage(offset, faultOffset int64) {
	p.watermarkOffset = p.seriesNumber*pairSpan + offset
	epoch := topology.Epoch{Number: p.local.LastBarrier().Number + 1, Watermark: startTime + p.watermarkOffset}
	request := newDefaultRequest(epoch.Watermark)
	request.ServingFor = offset - faultOffset
	require.Nil(p.t, applyCommand(p.local, EncodeEpochBarrier(topology.ClusterVersion2, epoch, math.MinInt64, request)))
}

func TestMarkerInABacklogWaitsForTheOtherBacklog(t *testing.T) {
	const outageEnd = 210_000
	pausedBacklog := slices.Concat(listScrapes(1, 15_000, 0, 6, 8), newMarker(1, 120_000), listScrapes(1, 15_000, 0, 11, 14))
	endedBacklog, healthyBacklog := pausedBacklog[:3], listScrapes(2, 15_000, 7_000, 6, 20)
	for name, test := range map[string]struct {
		first, second []delivery
		expected      []int64
	}{
		"one sender pauses":     {pausedBacklog, healthyBacklog, nil},
		"one sender ends":       {endedBacklog, healthyBacklog, nil},
		"marker arrives last":   {slices.Concat(pausedBacklog[:2], pausedBacklog[3:], pausedBacklog[2:3]), healthyBacklog, nil},
		"both pause":            {pausedBacklog, slices.Concat(healthyBacklog[:2], newMarker(2, 127_000), healthyBacklog[5:]), []int64{120_000, 127_000}},
		"other is dead, paused": {pausedBacklog, nil, []int64{120_000}},
		"other is dead, ended":  {endedBacklog, nil, []int64{120_000}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPairTest(t)
			p.deliverLive(append(listScrapes(1, 15_000, 0, 0, 6), listScrapes(2, 15_000, 7_000, 0, 6)...), nil)
			p.send(0, test.first...)
			p.advanceAfterOutage(outageEnd, outageEnd)
			p.restart()
			p.advanceAfterOutage(outageEnd+90_000, outageEnd)
			if test.second != nil {
				p.send(0, test.second...)
			}
			p.advanceAfterOutage(outageEnd+105_000, outageEnd)
			_, earlyMarkers := p.readSeries()
			require.Equal(t, test.expected, listOffsets(earlyMarkers))
			_, markers := p.finishSeries()
			require.Equal(t, test.expected, listOffsets(markers))
		})
	}
}

func TestMarkerWaitsForASenderThatLags(t *testing.T) {
	const lag = 120_000
	p := newPairTest(t)
	for end, expected := range map[int64][]int64{40: nil, 16: {300_000}} {
		lagging := listScrapes(2, 15_000, 7_000, 0, end)
		for index := range lagging {
			lagging[index].arrivalOffset += lag
		}
		p.deliverLive(slices.Concat(lagging, listScrapes(1, 15_000, 0, 0, 20), newMarker(1, 300_000), listScrapes(1, 15_000, 0, 24, 40)), nil)
		_, earlyMarkers := p.readSeries()
		require.Equal(t, expected, listOffsets(earlyMarkers))
		_, markers := p.finishSeries()
		require.Equal(t, expected, listOffsets(markers))
	}
}

func TestRepeatedRefusalsDelayAMarkerOnlyOnce(t *testing.T) {
	p := newPairTest(t)
	p.deliverLive(slices.Concat(listScrapes(1, 15_000, 0, 0, 6), listScrapes(2, 15_000, 7_000, 0, 6), newMarker(1, 90_000)), nil)
	for offset := int64(90_000); offset <= 210_000; offset += 15_000 {
		require.False(t, p.local.pairs.HasEnded(0))
		epoch := topology.Epoch{Number: p.local.LastBarrier().Number + 1, Watermark: startTime + offset}
		request := newDefaultRequest(epoch.Watermark)
		request.FaultEnd = request.Clock
		require.Nil(t, applyCommand(p.local, EncodeEpochBarrier(topology.ClusterVersion2, epoch, math.MinInt64, request)))
	}
	require.True(t, p.local.pairs.HasEnded(0))
}

func TestEndlessFaultsLoseNoMarker(t *testing.T) {
	p := newPairTest(t)
	for _, resumed := range [][]delivery{nil, listScrapes(1, 15_000, 0, 11, 60)} {
		p.deliverLive(append(listScrapes(1, 15_000, 0, 0, 6), listScrapes(2, 15_000, 7_000, 0, 4)...), nil)
		p.send(0, append(newMarker(1, 90_000), resumed...)...)
		for offset := int64(90_000); offset < 900_000; offset += 15_000 {
			p.advanceAfterOutage(offset, offset)
		}
		_, markers := p.finishSeries()
		require.Equal(t, []int64{90_000}, listOffsets(markers))
	}
}

func TestBacklogOfAStandbyLeavesAnEndedSeriesInactive(t *testing.T) {
	p := newPairTest(t)
	for _, phase := range []int64{1_000, 7_000, 14_000} {
		for sender, offset := range []int64{0, phase} {
			p.send(0, listScrapes(SenderID(1+sender), 15_000, offset, 0, 4)...)
			require.Equal(t, 1, p.local.active.counts.Total)
			p.send(0, newMarker(SenderID(1+sender), 60_000+offset)...)
			require.Zero(t, p.local.active.counts.Total, "phase %d", phase)
		}
		p.finishSeries()
	}
	p.deliverLive(append(listScrapes(1, 15_000, 0, 0, 4), listScrapes(2, 15_000, 7_000, 0, 4)...), nil)
	p.send(0, newMarker(2, 67_000)...)
	require.Equal(t, 1, p.local.active.counts.Total, "the other sender continues")
}

// The scrape of sender 2 fails at 93 s, which also starts ALERTS for that producer. Sender 1 scrapes again after the barrier.
func TestMarkerOfAScrapeThatStartsASeriesWaitsForTheOtherSender(t *testing.T) {
	const markerOffset = 93_000
	p := newPairTest(t)
	p.deliverLive(append(listScrapes(1, 15_000, 0, 0, 7), listScrapes(2, 15_000, 3_000, 0, 6)...), nil)
	p.send(0, newMarker(2, markerOffset)...)
	samples, encoder := newSamples(0, testSample{offset: markerOffset, value: 1}), new(WriteEncoder)
	samples.Keys[0] = serieskey.Append(nil, labels.FromStrings("__name__", "ALERTS", "job", "j", "instance", "0"))
	samples.Hashes[0], samples.Senders = serieskey.Sum(samples.Keys[0]), []SenderID{2}
	require.Nil(t, applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))))
	p.advanceWatermark(105_000)
	p.send(0, listScrapes(1, 15_000, 0, 7, 9)...)
	_, markers := p.finishSeries()
	require.Empty(t, markers)
}

// This is an expected failure: the correct result has a marker in both orders.
func TestMarkerAfterLaterValuesOfItsSenderStandsForOneScrape(t *testing.T) {
	p := newVersion8PairTest(t)
	marker, resumed := newMarker(1, 90_000), listScrapes(1, 15_000, 0, 11, 18)
	other := slices.Concat(listScrapes(2, 15_000, 7_000, 6, 10), newMarker(2, 157_000), listScrapes(2, 15_000, 7_000, 14, 18))
	var markerCounts []int
	for _, backlog := range [][]delivery{slices.Concat(marker, other, resumed), slices.Concat(other, resumed, marker)} {
		p.deliverLive(append(listScrapes(1, 15_000, 0, 0, 6), listScrapes(2, 15_000, 7_000, 0, 6)...), nil)
		p.send(0, backlog...)
		_, markers := p.finishSeries()
		markerCounts = append(markerCounts, len(markers))
	}
	require.Equal(t, []int{1, 0}, markerCounts)
}

// This is an expected failure: the correct result has no marker at either version.
func TestMarkerFromBeforeClusterVersion3IsNotRetracted(t *testing.T) {
	for flags, expectedCount := range map[store.Flags]int{0: 1, UsesVersion3: 0} {
		p := newPairTest(t)
		for _, sent := range slices.Concat(listScrapes(1, 15_000, 0, 0, 3), listScrapes(2, 15_000, 7_000, 0, 3), listScrapes(1, 15_000, 0, 3, 8), newMarker(1, 120_000)) {
			samples := newSamples(flags, testSample{"0", sent.offset, map[bool]float64{false: float64(sent.sender), true: staleMarker}[sent.isMarker]})
			samples.Senders = []SenderID{sent.sender}
			applyCommand(p.local, new(WriteEncoder).EncodeNewSeries(&samples))
		}
		p.advanceWatermark(165_000)
		p.send(0, listScrapes(2, 15_000, 7_000, 3, 12)...)
		_, markers := p.finishSeries()
		require.Len(t, markers, expectedCount, flags)
	}
}
