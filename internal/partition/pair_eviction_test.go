package partition

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// sendShortSeries sends one value for each of count new series, and then a stale marker if hasMarker.
func (p *pairTest) sendShortSeries(count int, offset int64, hasMarker bool) {
	var list []testSample
	for index := range count {
		instance := fmt.Sprint("short", int(p.local.store.GetNextSeriesID())+index)
		list = append(list, testSample{instance, p.seriesNumber*pairSpan + offset, 1})
		if hasMarker {
			list = append(list, testSample{instance, p.seriesNumber*pairSpan + offset + 1, staleMarker})
		}
	}
	samples := newSamples(0, list...)
	samples.Senders = slices.Repeat([]SenderID{9}, len(list))
	var encoder WriteEncoder
	require.Nil(p.t, applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))))
}

func TestElectionsOfShortLivedSeriesAreBounded(t *testing.T) {
	const countPerPane = 500
	for hasMarker, limit := range map[bool]int{true: minEvictionThreshold, false: countPerPane * 18} {
		p := newPairTest(t)
		for offset := int64(0); offset < p.local.GetLateness(); offset += 15_000 {
			p.sendShortSeries(countPerPane, offset, hasMarker)
			require.LessOrEqual(t, p.local.pairs.CountElections(), limit)
			p.advanceWatermark(offset)
		}
		p.finishSeries()
		require.Zero(t, p.local.pairs.CountElections())
	}
}

func TestElectionOfALateBacklogIsNotEvicted(t *testing.T) {
	p := newPairTest(t)
	p.advanceWatermark(480_000)
	for scrape := range int64(10) {
		p.send(0, listScrapes(1, 15_000, 0, scrape, scrape+1)...)
		p.send(0, listScrapes(2, 15_000, 7_000, scrape, scrape+1)...)
		p.sendShortSeries(minEvictionThreshold, 0, true)
		require.Equal(t, 1, p.local.pairs.CountElections())
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 10)
}

func TestEvictedPairLosesNoScrapeOfItsBacklog(t *testing.T) {
	p := newPairTest(t)
	p.deliverLive(append(listScrapes(1, 15_000, 0, 0, 5), listScrapes(2, 15_000, 7_000, 0, 5)...), nil)
	for offset := int64(120_000); offset <= 300_000; offset += 60_000 {
		p.advanceWatermark(offset)
	}
	p.sendShortSeries(minEvictionThreshold, 300_000, true)
	require.Zero(t, p.local.pairs.CountElections())
	p.deliverLive(append(listScrapes(1, 15_000, 0, 5, 10), listScrapes(2, 15_000, 7_000, 5, 10)...), nil)
	values, _ := p.finishSeries()
	require.Len(t, values, 10)
	requireGaps(t, values, 15_000, 15_000)
}

func TestEvictedElectionIsRestored(t *testing.T) {
	first := append(listScrapes(1, 15_000, 0, 0, 10), newMarker(1, 150_000)...)
	second := append(listScrapes(2, 15_000, 7_000, 0, 10), newMarker(2, 157_000)...)
	irregular := []delivery{{sender: 1, offset: 30_001}}
	for name, test := range map[string]struct {
		before, after []delivery
		valueCount    int
	}{
		"late standby":           {first, second, 10},
		"resend of a standby":    {slices.Concat(first, second), second, 10},
		"late value of a sender": {first, irregular, 11},
		"return of both":         {slices.Concat(first, second), append(listScrapes(1, 15_000, 0, 12, 22), listScrapes(2, 15_000, 7_000, 12, 22)...), 20},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPairTest(t)
			p.deliverLive(test.before, nil)
			p.sendShortSeries(minEvictionThreshold, 150_000, true)
			require.Zero(t, p.local.pairs.CountElections())
			p.restart()
			p.deliverLive(test.after, nil)
			values, markers := p.finishSeries()
			require.Len(t, values, test.valueCount)
			require.Equal(t, []int64{150_000}, listOffsets(markers))
		})
	}
}

func TestRetiredSeriesGetsNoElection(t *testing.T) {
	p := newPairTest(t)
	p.send(0, delivery{sender: 1})
	samples := newSamples(0, testSample{"0", 2 * pairSpan, 1})
	samples.Senders = []SenderID{1}
	var encoder WriteEncoder
	delayed := encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))
	for number := range uint64(3) {
		epoch := topology.Epoch{Number: 1 + number, Watermark: startTime + int64(number)*pairSpan}
		applyCommand(p.local, EncodeEpochBarrier(topology.ClusterVersion2, epoch, epoch.Watermark-3_600_000, newDefaultRequest(epoch.Watermark)))
	}
	require.Equal(t, 1, applyCommand(p.local, delayed).(*WriteResult).Retry.Total)
	require.Zero(t, p.local.pairs.CountElections())
	require.Equal(t, []byte{0, 0}, encodeLegacyElections(p.local), "no preferred sender")
}
