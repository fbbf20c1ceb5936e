package pair

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// Package partition tests the Tracker through its commands. These tests need its internals.

func listScrapes(sender SenderID, interval, phase, first, end int64) (list []Sample) {
	for scrape := first; scrape < end; scrape++ {
		list = append(list, Sample{Sender: sender, Timestamp: phase + scrape*interval})
	}
	return list
}

// It uses an election without a store, so that it can try many orders.
func TestShuffledBacklogsOfAPairFillEachOthersGaps(t *testing.T) {
	const scrapeCount = 45
	for seed := range uint64(30_000) {
		random := rand.New(rand.NewPCG(seed, 2))
		interval := []int64{5_000, 10_000, 12_500, 15_000, 60_000}[seed%5]
		phase := random.Int64N(interval)
		// Each sender was down for a while.
		backlog := slices.Concat(listScrapes(1, interval, 0, 0, random.Int64N(11)), listScrapes(1, interval, 0, 21, scrapeCount),
			listScrapes(2, interval, phase, 0, 30), listScrapes(2, interval, phase, 41, scrapeCount))
		if seed%7 != 0 {
			random.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
		}
		var series election
		var saved []Sample
		hasValue := func(minTime, maxTime int64) bool {
			return slices.ContainsFunc(saved, func(sample Sample) bool { return sample.Timestamp >= minTime && sample.Timestamp <= maxTime })
		}
		for _, sent := range append(listScrapes(1, interval, 0, -2, 0), backlog...) {
			if series.electValue(series.findSender(sent.Sender), sent.Timestamp, -1, false, true, hasValue) {
				saved = append(saved, sent)
			}
		}
		slices.SortFunc(saved, func(a, b Sample) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		for index, sample := range saved[1:] {
			if gap := sample.Timestamp - saved[index].Timestamp; gap < interval*3/4 || gap > 3*interval+takeoverDelay {
				require.Failf(t, "gap out of range", "seed %d: %d ms before %d, at an interval of %d", seed, gap, sample.Timestamp, interval)
			}
		}
		require.GreaterOrEqual(t, saved[len(saved)-1].Timestamp, (scrapeCount-3)*interval-takeoverDelay, "seed %d", seed)
	}
}

func TestWriterRunsMergeAndAreBounded(t *testing.T) {
	const seriesCount = 4 * maxWriterRuns
	table := writerTable{{0, seriesCount, seriesWriters{sender: 1}}}
	for _, id := range rand.New(rand.NewPCG(1, 6)).Perm(maxWriterRuns / 2) {
		table.observeSender(store.SeriesID(id), 2, false)
	}
	require.Equal(t, writerTable{{0, maxWriterRuns / 2, seriesWriters{sender: SeveralSenders}}, {maxWriterRuns / 2, seriesCount, seriesWriters{sender: 1}}}, table)
	for id := store.SeriesID(0); id < seriesCount; id += 2 {
		table.observeSender(id, 2, false)
	}
	require.Len(t, table, maxWriterRuns)
}

const startTime = 1_800_000_000_000

func newTestTracker(t *testing.T) *Tracker {
	samples, err := store.Open(t.TempDir(), nil, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, samples.Close()) })
	return &Tracker{Store: samples, HasVersion3: true}
}

func advanceWatermark(tracker *Tracker, offset int64) {
	tracker.PrepareBarrier(watermark.Request{Clock: startTime + offset, Watermark: startTime + offset, Lateness: topology.MaxLateness, ServingFor: math.MaxInt64})
	tracker.ApplyBarrier(startTime+offset, topology.MaxLateness)
}

func TestLiveSeriesRetainNoOtherElections(t *testing.T) {
	const seriesCount, liveStep = 3 * electionPageLength, 50
	random, tracker := rand.New(rand.NewPCG(1, 5)), newTestTracker(t)
	sendSamples := func(step int, offset int64) {
		for _, index := range random.Perm(seriesCount) {
			if index%step == 0 {
				require.Equal(t, Saved, tracker.Elect(&Sample{Series: store.SeriesID(index), Sender: 1, Timestamp: startTime + offset}, func() {}))
			}
		}
	}
	countElections := func() (count int) {
		for id := range store.SeriesID(2 * seriesCount) {
			if tracker.findSeries(id) != nil {
				count++
			}
		}
		require.Equal(t, count, tracker.CountElections())
		return count
	}
	tracker.Start()
	sendSamples(1, -60_000)
	sendSamples(1, 0)
	advanceWatermark(tracker, 15_000)
	require.Equal(t, seriesCount, countElections())
	require.Equal(t, electionPageLength, cap(tracker.pages.Find(1).series))
	for offset := int64(60_000); offset <= topology.MaxLateness+120_000; offset += 60_000 {
		sendSamples(liveStep, offset)
		advanceWatermark(tracker, offset)
	}
	require.Equal(t, seriesCount/liveStep+1, countElections())
	var encoder wire.Encoder
	tracker.Encode(&encoder)
	tracker = newTestTracker(t)
	tracker.Decode(wire.NewDecoder(encoder.Bytes))
	require.Equal(t, seriesCount/liveStep+1, countElections())
}

func TestExpiryLeavesNoState(t *testing.T) {
	tracker := newTestTracker(t)
	tracker.ElectLegacy(&Sample{Sender: 1, Timestamp: startTime}, false)
	advanceWatermark(tracker, 660_000)
	require.Zero(t, tracker.legacyPages.CountPages())
	require.Empty(t, tracker.preferred)

	tracker.Start()
	for id := range store.SeriesID(minEvictionThreshold + 1) {
		tracker.Elect(&Sample{Series: id, Sender: 1, Timestamp: startTime + 660_000, IsMarker: id%2 == 0}, func() {})
	}
	tracker.EvictIdleElections()
	require.Equal(t, minEvictionThreshold/2, tracker.CountElections())
	advanceWatermark(tracker, 2*unknownIntervalTimeout)
	require.Zero(t, tracker.pages.CountPages())
	require.Empty(t, tracker.preferred)
}

func TestLegacyElectionLearnsALongerInterval(t *testing.T) {
	tracker := newTestTracker(t)
	countSaved := func(samples ...Sample) (count int) {
		for _, sample := range samples {
			if tracker.ElectLegacy(&sample, false) == Saved {
				count++
			}
		}
		return count
	}
	require.Equal(t, 2, countSaved(listScrapes(1, 15_000, 0, -2, 0)...))
	for scrape := range int64(200) {
		savedCount := countSaved(Sample{Sender: 1, Timestamp: scrape * 60_000}, Sample{Sender: 2, Timestamp: scrape*60_000 + 30_000})
		if scrape >= 2 {
			require.Equal(t, 1, savedCount, "scrape %d", scrape)
		}
	}
	require.EqualValues(t, 60_000, tracker.legacyPages.Find(0).series[0].minInterval)
}

func TestConsecutiveLegacyTakeoversDeduplicateOneFurtherSample(t *testing.T) {
	for doublesInterval, expectedCount := range map[bool]int{false: 2, true: 16} {
		tracker := newTestTracker(t)
		for index, timestamp := range []int64{-10_000, 0, 30_000, 70_000, 130_000, 400_000} {
			require.Equal(t, Saved, tracker.ElectLegacy(&Sample{Sender: SenderID(2 - max(index, 1)%2), Timestamp: timestamp}, doublesInterval))
		}
		deduplicatedCount := 0
		for timestamp := int64(410_000); timestamp < 600_000; timestamp += 10_000 {
			if tracker.legacyPages.Find(0).series[0].classifySample(2, timestamp) == Deduplicated {
				deduplicatedCount++
			}
		}
		require.Equal(t, expectedCount, deduplicatedCount, "doublesInterval %t", doublesInterval)
	}
}
