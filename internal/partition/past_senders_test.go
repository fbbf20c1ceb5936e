package partition

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition/pair"
	"panedb/internal/store"
	"panedb/internal/topology"
)

const archiveFlags = store.BypassLateness | store.Imported | FromArchive

func (p *pairTest) applyVersionedBarrier(version topology.ClusterVersion, retentionCutoff int64) {
	epoch := topology.Epoch{Number: p.local.LastBarrier().Number + 1, Watermark: startTime + p.watermarkOffset}
	require.Nil(p.t, applyCommand(p.local, EncodeEpochBarrier(version, epoch, retentionCutoff, newDefaultRequest(epoch.Watermark))))
}

func newVersion6Test(t *testing.T) *pairTest {
	p := newPairTest(t)
	p.applyVersionedBarrier(topology.ClusterVersion6, math.MinInt64)
	p.isRestore = true
	return p
}

// endElection moves the watermark until the series has no election.
func (p *pairTest) endElection() {
	p.advanceWatermark(5 * 3_600_000)
	p.advanceWatermark(6 * 3_600_000)
	require.Zero(p.t, p.local.pairs.CountElections())
}

// The archive covers a random range around the live one. It is restored, or imported without a label, and then sent again.
func TestArchiveDoublesNoScrapeOfAnEndedPairAndLeavesNoGap(t *testing.T) {
	const interval = 30_000
	p := newVersion6Test(t)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 41))
		p.isRestore = seed%3 != 0
		live := listScrapes(2, interval, 1+random.Int64N(interval-1), 10, 30)
		archived := listScrapes([]SenderID{0, 0, 1}[seed%3], interval, 0, random.Int64N(15), 25+random.Int64N(15))
		p.advanceWatermark(0)
		p.send(0, live...)
		p.endElection()
		for range 2 {
			if seed%10 == 0 {
				p.restart()
			}
			p.send(archiveFlags, archived...)
		}
		values, _ := p.finishSeries()
		requireGaps(t, values, interval*3/4, interval*7/4, "seed", seed)
		require.Subset(t, listOffsets(values), listOffsets(live))
		for _, sent := range archived {
			isClose := func(saved delivery) bool {
				return max(saved.offset-sent.offset, sent.offset-saved.offset) <= interval*3/4
			}
			require.True(t, slices.ContainsFunc(values, isClose), "seed %d: %v has no counterpart", seed, sent)
		}
	}
}

func TestRestoreBesideAnEndedSeriesSkipsOnlyTheScrapesOfAnotherSender(t *testing.T) {
	const interval = 30_000
	listDeltas := func(sender SenderID) []delivery {
		list := listScrapes(sender, interval, 5_000, 0, 10)
		for index := range list {
			list[index].delta = NewDeltaTag(1, interval)
		}
		return list
	}
	live := listScrapes(2, interval, 5_000, 0, 10)
	for name, test := range map[string]struct {
		live           []delivery
		flags          store.Flags
		replicaDeltas  topology.ReplicaDeltas
		archivedSender SenderID
		expectedCount  int
	}{
		"other sender":       {live: live, archivedSender: 1, expectedCount: 10},
		"several senders":    {live: live, archivedSender: pair.SeveralSenders, expectedCount: 10},
		"imported sender":    {live: live, flags: archiveFlags, expectedCount: 10},
		"same sender":        {live: live, archivedSender: 2, expectedCount: 20},
		"no replica label":   {live: listScrapes(0, interval, 5_000, 0, 10), archivedSender: 1, expectedCount: 20},
		"longer interval":    {live: listScrapes(2, 2*interval, 5_000, 0, 5), expectedCount: 15},
		"independent deltas": {live: listDeltas(2), replicaDeltas: topology.IndependentDeltas, expectedCount: 10},
		"forwarded deltas":   {live: listDeltas(2), replicaDeltas: topology.ForwardedDeltas, expectedCount: 20},
		"undeclared deltas":  {live: listDeltas(2), replicaDeltas: topology.UndeclaredDeltas, expectedCount: 20},
	} {
		t.Run(name, func(t *testing.T) {
			p := newVersion6Test(t)
			p.isRestore, p.replicaDeltas = false, test.replicaDeltas
			p.send(test.flags, test.live...)
			p.endElection()
			p.isRestore = true
			p.send(archiveFlags, listScrapes(test.archivedSender, interval, 0, 0, 10)...)
			values, _ := p.finishSeries()
			require.Len(t, values, test.expectedCount)
		})
	}
}

func TestRestoreDoublesNoHistogramOfAnEndedPair(t *testing.T) {
	p := newVersion6Test(t)
	sendHistograms := func(flags store.Flags, sender SenderID, phase int64) any {
		var list []testSample
		for scrape := range int64(10) {
			list = append(list, testSample{instance: "0", offset: phase + scrape*30_000})
		}
		samples := newSamples(flags|UsesVersion3, list...)
		samples.Histograms = slices.Repeat([]*histogram.FloatHistogram{{Count: 1, ZeroCount: 1}}, len(list))
		samples.Senders, samples.IsRestore = slices.Repeat([]SenderID{sender}, len(list)), flags != 0
		return applyCommand(p.local, new(WriteEncoder).EncodeNewSeries(&samples))
	}
	require.Nil(t, sendHistograms(0, 2, 5_000))
	p.endElection()
	require.Equal(t, 10, sendHistograms(archiveFlags, 1, 0).(*WriteResult).Deduplicated)
}

// Sender 2 alone fails scrape 8. The second page of the restore starts 16 s after the end of the first, before the live samples.
func TestRestoreBesideAnEndedPairKeepsTheValuesWithoutACounterpart(t *testing.T) {
	p := newVersion6Test(t)
	p.send(0, listAttempts(2, 1_000, 6, 20, 8)...)
	p.endElection()
	firstPage, secondPage := listScrapes(1, 15_000, 7_000, 0, 2), listScrapes(1, 15_000, 0, 2, 20)
	p.send(archiveFlags, firstPage...)
	p.send(archiveFlags, secondPage...)
	var restored []testSample
	for _, sent := range secondPage {
		restored = append(restored, testSample{"0", sent.offset, 1})
	}
	require.Nil(t, applyCommand(p.local, EncodeStateRestore(0, newSamples(0, restored[0]).Keys, [][]byte{encodeTestSpans(restored)})))
	values, markers := p.finishSeries()
	require.Len(t, values, 20)
	require.Subset(t, listOffsets(values), []int64{30_000, 120_000})
	require.Empty(t, markers)
}

func TestPastSendersBeginWithVersion6AndEndWithTheSeries(t *testing.T) {
	for _, isDelta := range []bool{false, true} {
		p := newPairTest(t)
		p.replicaDeltas = topology.ForwardedDeltas
		p.applyVersionedBarrier(topology.ClusterVersion5, math.MinInt64)
		sent := delivery{sender: 2, offset: 30_000}
		if isDelta {
			sent.delta = NewDeltaTag(1, 30_000)
		}
		p.send(0, sent)
		require.True(t, pastSenderSection{p.local}.isEmpty())
		p.applyVersionedBarrier(topology.ClusterVersion6, math.MinInt64)
		p.endElection()
		p.restart()
		require.Equal(t, !isDelta, p.local.HasPastSenders())
		for range 4 {
			p.watermarkOffset += pairSpan
			p.applyVersionedBarrier(topology.ClusterVersion6, startTime+p.watermarkOffset-3_600_000)
		}
		require.False(t, p.local.HasPastSenders())
	}
}

// The archive's stale marker follows the last live value by 5 s.
func TestRestoreBesideAnEndedPairKeepsAStaleMarkerWithoutACounterpart(t *testing.T) {
	for name, test := range map[string]struct {
		liveEnd        []delivery
		expectedOffset int64
	}{
		"no live marker": {nil, 300_000},
		"live marker":    {newMarker(2, 325_000), 325_000},
	} {
		t.Run(name, func(t *testing.T) {
			p := newVersion6Test(t)
			p.send(0, append(listScrapes(2, 30_000, 25_000, 0, 10), test.liveEnd...)...)
			p.advanceWatermark(600_000)
			p.endElection()
			p.send(archiveFlags, append(listScrapes(1, 30_000, 0, 0, 10), newMarker(1, 300_000)...)...)
			values, markers := p.finishSeries()
			require.Len(t, values, 11)
			require.Equal(t, []int64{test.expectedOffset}, listOffsets(markers))
		})
	}
}
