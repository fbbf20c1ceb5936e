package partition

import (
	"cmp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/store"
)

// sendFrom applies samples of one sender as a leader would, and returns how many are deduplicated.
func sendFrom(local *Replica, sender SenderID, list ...testSample) int {
	samples := newSamples(0, list...)
	samples.Senders = slices.Repeat([]SenderID{sender}, len(list))
	var encoder WriteEncoder
	newSeriesIndexes := encoder.FindNewSeries(local, &samples)
	if encoder.AreAllStandby(local, &samples) {
		return len(list)
	}
	if result, ok := local.Apply(1, encoder.Encode(&samples, newSeriesIndexes)).(*WriteResult); ok {
		return result.Deduplicated
	}
	return 0
}

func TestOneSenderOfAPairIsSavedAtATime(t *testing.T) {
	type delivery struct {
		sender             SenderID
		timestamp, arrival int64
	}
	rapid.Check(t, func(t *rapid.T) {
		interval := rapid.SampledFrom([]int64{1_000, 5_000, 15_000, 30_000, 60_000, 120_000}).Draw(t, "interval")
		const scrapeCount = 60
		var deliveries []delivery
		for index, lastScrape := range []int64{rapid.Int64Range(10, 40).Draw(t, "death"), scrapeCount} {
			phase, arrival := rapid.Int64Range(0, interval-1).Draw(t, "phase"), int64(0)
			for scrape := range lastScrape {
				timestamp := scrape*interval + phase
				arrival = max(arrival, timestamp+rapid.Int64Range(0, 5_000).Draw(t, "delay"))
				deliveries = append(deliveries, delivery{SenderID(index + 1), timestamp, arrival})
			}
		}
		slices.SortStableFunc(deliveries, func(a, b delivery) int { return cmp.Compare(a.arrival, b.arrival) })
		series := newElection(deliveries[0].sender, deliveries[0].timestamp)
		var saved []delivery
		for _, d := range deliveries {
			isNear := func(other delivery) bool {
				return max(other.timestamp-d.timestamp, d.timestamp-other.timestamp) <= series.getMinSpacing()
			}
			outcome := series.classifySample(d.sender, d.timestamp)
			if outcome == store.Saved || (outcome == contested && !slices.ContainsFunc(saved, isNear)) {
				series.recordSample(d.sender, d.timestamp)
				saved = append(saved, d)
			}
		}

		require.GreaterOrEqual(t, saved[len(saved)-1].timestamp, (scrapeCount-1)*interval)
		takeoverCount := 0
		for index := 1; index < len(saved); index++ {
			gap := saved[index].timestamp - saved[index-1].timestamp
			require.LessOrEqual(t, gap, 2*interval+takeoverDelay)
			if index > 2 || interval <= assumedInterval { // A longer interval must be learned first.
				require.GreaterOrEqual(t, gap, interval)
				if saved[index].sender != saved[index-1].sender {
					takeoverCount++
				}
			}
		}
		require.LessOrEqual(t, takeoverCount, 1)
	})
}

func TestBacklogsOfAPairFillEachOthersGapsInAnyOrder(t *testing.T) {
	const interval, scrapeCount = 10_000, 50
	local, epochNumber := openTestReplica(t, t.TempDir(), nil), uint64(0)
	rapid.Check(t, func(draws *rapid.T) {
		epochNumber++
		instance := strconv.FormatUint(epochNumber, 10)
		sendFrom(local, 1, testSample{instance, -2 * interval, 1}, testSample{instance, -interval, 1})
		// Each sender was down for a while. A sample's value is its sender.
		var backlog []testSample
		phase, firstDownStart := rapid.Int64Range(0, interval-1).Draw(draws, "phase"), rapid.Int64Range(0, 10).Draw(draws, "downStart")
		for scrape := range int64(scrapeCount) {
			if scrape < firstDownStart || scrape > 20 {
				backlog = append(backlog, testSample{instance, scrape * interval, 1})
			}
			if scrape < 30 || scrape > 40 {
				backlog = append(backlog, testSample{instance, scrape*interval + phase, 2})
			}
		}
		if rapid.Bool().Draw(draws, "isShuffled") {
			backlog = rapid.Permutation(backlog).Draw(draws, "order")
		} else {
			slices.SortStableFunc(backlog, func(a, b testSample) int { return cmp.Compare(a.value, b.value) })
		}
		for _, sample := range backlog {
			sendFrom(local, SenderID(sample.value), sample)
		}
		saved := readSamples(t, local, applyBarrier(t, local, epochNumber, scrapeCount*interval))
		saved = slices.DeleteFunc(saved, func(sample testSample) bool { return sample.instance != instance })
		require.Greater(draws, saved[len(saved)-1].offset, int64((scrapeCount-2)*interval))
		for index, sample := range saved[1:] {
			require.Greater(draws, sample.offset-saved[index].offset, int64(interval*3/4))
			require.LessOrEqual(draws, sample.offset-saved[index].offset, int64(3*interval+takeoverDelay))
		}
	})
}

func TestElectionsSurviveACheckpoint(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	require.Zero(t, sendFrom(local, 1, testSample{"a", 10_000, 1}, testSample{"a", 20_000, 1}))
	require.Equal(t, 2, sendFrom(local, 2, testSample{"a", 23_000, 2}, testSample{"a", 33_000, 2}, testSample{"a", 53_000, 2}))
	applyBarrier(t, local, 1, 0)
	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())

	restored := openTestReplica(t, directory, snapshot.Manifest)
	require.Equal(t, local.elections.pages, restored.elections.pages)
	require.Equal(t, local.elections.preferred, restored.elections.preferred)
	require.Equal(t, 2, sendFrom(restored, 1, testSample{"a", 0, 1}, testSample{"a", 50_000, 1}, testSample{"a", 60_000, 1}))
	require.Equal(t, 1, sendFrom(restored, 2, testSample{"a", 13_000, 2}, testSample{"a", 43_000, 2}))
	require.Equal(t, []testSample{{"a", 0, 1}, {"a", 10_000, 1}, {"a", 20_000, 1}, {"a", 43_000, 2}, {"a", 53_000, 2}},
		readSamples(t, restored, applyBarrier(t, restored, 2, 60_000)))

	applyBarrier(t, restored, 3, 660_000)
	require.Equal(t, []*electionPage{nil}, restored.elections.pages)
	require.Empty(t, restored.elections.preferred)
}
