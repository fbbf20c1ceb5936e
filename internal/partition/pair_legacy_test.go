package partition

import (
	"cmp"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/wire"
)

// sendFrom applies a kindLegacyPairWrite of one sender, and returns how many are deduplicated.
func sendFrom(local *Replica, sender SenderID, list ...testSample) int {
	samples := newSamples(0, list...)
	samples.Senders = slices.Repeat([]SenderID{sender}, len(list))
	var encoder WriteEncoder
	command := encoder.Encode(&samples, encoder.FindNewSeries(local, &samples))
	command[1] = kindLegacyPairWrite
	if result, ok := applyCommand(local, command).(*WriteResult); ok {
		return result.Deduplicated
	}
	return 0
}

func encodeLegacyElections(local *Replica) []byte {
	var encoder wire.Encoder
	local.pairs.EncodeBase(&encoder)
	return encoder.Bytes
}

// simulateSenders returns the saved samples of a series that sender i+1 scrapes scrapeCounts[i] times
// from phases[i] on, and delivers with delays of up to 5 s. A sample's value is its sender.
func simulateSenders(t *testing.T, draws *rapid.T, local *Replica, interval int64, phases, scrapeCounts []int64) []testSample {
	type delivery struct {
		testSample
		arrival int64
	}
	epochNumber := local.LastBarrier().Number + 1
	instance := strconv.FormatUint(epochNumber, 10)
	start := int64(epochNumber) * simulatedSpan
	var deliveries []delivery
	for index, phase := range phases {
		var arrival int64
		for scrape := range scrapeCounts[index] {
			offset := start + scrape*interval + phase
			arrival = max(arrival, offset+rapid.Int64Range(0, 5_000).Draw(draws, "delay"))
			deliveries = append(deliveries, delivery{testSample{instance, offset, float64(index + 1)}, arrival})
		}
	}
	slices.SortStableFunc(deliveries, func(a, b delivery) int { return cmp.Compare(a.arrival, b.arrival) })
	for _, delivered := range deliveries {
		sendFrom(local, SenderID(delivered.value), delivered.testSample)
	}
	saved := readSamples(t, local, applyBarrier(t, local, epochNumber, start+simulatedSpan))
	saved = slices.DeleteFunc(saved, func(sample testSample) bool { return sample.instance != instance })
	for index := range saved {
		saved[index].instance, saved[index].offset = "", saved[index].offset-start
	}
	return saved
}

const (
	simulatedScrapeCount = 30
	simulatedSpan        = simulatedScrapeCount * 120_000
)

func drawPair(draws *rapid.T) (interval int64, phases []int64) {
	interval = rapid.SampledFrom([]int64{15_000, 1_000, 5_000, 12_000, 13_000, 30_000, 60_000, 120_000}).Draw(draws, "interval")
	return interval, rapid.SliceOfN(rapid.Int64Range(0, interval-1), 2, 2).Draw(draws, "phases")
}

func TestOneSenderOfAPairIsSavedAtATime(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	rapid.Check(t, func(draws *rapid.T) {
		interval, phases := drawPair(draws)
		saved := simulateSenders(t, draws, local, interval, phases, []int64{rapid.Int64Range(6, 20).Draw(draws, "death"), simulatedScrapeCount})

		require.GreaterOrEqual(draws, saved[len(saved)-1].offset, (simulatedScrapeCount-1)*interval)
		senderChangeCount := 0
		for index := 1; index < len(saved); index++ {
			gap := saved[index].offset - saved[index-1].offset
			require.LessOrEqual(draws, gap, min(2*interval+takeoverDelay, max(2*interval, 30_000)))
			if index > 2 || interval <= assumedInterval { // A longer interval must be learned first.
				require.GreaterOrEqual(draws, gap, interval)
				if saved[index].value != saved[index-1].value {
					senderChangeCount++
				}
			}
		}
		require.LessOrEqual(draws, senderChangeCount, 2, "a handover and a takeover")
	})
}

func TestSeriesOfOneScrapeAreHandedOverTogether(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	rapid.Check(t, func(draws *rapid.T) {
		phase := rapid.Int64Range(1, takeoverDelay).Draw(draws, "phase")
		saved := simulateSenders(t, draws, local, 15_000, []int64{0, phase}, []int64{5, 5})
		require.Equal(draws, []testSample{{"", 45_000 + phase, 2}, {"", 60_000 + phase, 2}}, saved[3:])
	})
}

func TestThreeSendersCauseOneHandover(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	rapid.Check(t, func(draws *rapid.T) {
		saved := simulateSenders(t, draws, local, 15_000, []int64{0, 5_000, 10_000}, slices.Repeat([]int64{simulatedScrapeCount}, 3))
		require.GreaterOrEqual(draws, len(saved), simulatedScrapeCount-1)
		require.Len(draws, slices.CompactFunc(saved, func(a, b testSample) bool { return a.value == b.value }), 2)
	})
}

func TestHandoverSampleIsNotSavedWhenResentAfterACheckpoint(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	require.Zero(t, sendFrom(local, 1, testSample{"a", 0, 1}, testSample{"a", 15_000, 1}))
	require.Equal(t, 1, sendFrom(local, 2, testSample{"a", 17_000, math.Float64frombits(value.StaleNaN)}))
	require.Zero(t, sendFrom(local, 1, testSample{"a", 30_000, 1}), "a stale marker causes no handover")
	require.Equal(t, 1, sendFrom(local, 2, testSample{"a", 32_000, 2}))
	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())

	restored := openTestReplica(t, directory, snapshot.Manifest)
	require.Equal(t, encodeLegacyElections(local), encodeLegacyElections(restored))
	require.Equal(t, 1, sendFrom(restored, 1, testSample{"a", 45_000, 1}))
	require.Equal(t, 1, sendFrom(restored, 2, testSample{"a", 32_000, 2}, testSample{"a", 47_000, 2}))
	require.Equal(t, []testSample{{"a", 0, 1}, {"a", 15_000, 1}, {"a", 30_000, 1}, {"a", 47_000, 2}},
		readSamples(t, restored, applyBarrier(t, restored, 1, 60_000)))
}

func TestStandbyFillsConsecutiveGapsOfTheElectedSender(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	require.Zero(t, sendFrom(local, 1, testSample{"a", 0, 1}, testSample{"a", 10_000, 1},
		testSample{"a", 30_000, 1}, testSample{"a", 70_000, 1}, testSample{"a", 110_000, 1}))
	require.Zero(t, sendFrom(local, 2, testSample{"a", 80_000, 2}, testSample{"a", 90_000, 2}, testSample{"a", 100_000, 2}))
	require.Zero(t, sendFrom(local, 2, testSample{"a", 130_000, 2}), "gaps do not delay a takeover")
}

func TestBacklogsOfAPairFillEachOthersGapsInAnyOrder(t *testing.T) {
	const scrapeCount = 45
	local, epochNumber := openTestReplica(t, t.TempDir(), nil), uint64(0)
	rapid.Check(t, func(draws *rapid.T) {
		epochNumber++
		interval := rapid.SampledFrom([]int64{10_000, 12_500}).Draw(draws, "interval") // without and with handovers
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
		saved := readSamples(t, local, applyBarrier(t, local, epochNumber, scrapeCount*12_500))
		saved = slices.DeleteFunc(saved, func(sample testSample) bool { return sample.instance != instance })
		require.GreaterOrEqual(draws, saved[len(saved)-1].offset, (scrapeCount-3)*interval-takeoverDelay)
		for index, sample := range saved[1:] {
			require.Greater(draws, sample.offset-saved[index].offset, interval*3/4)
			require.LessOrEqual(draws, sample.offset-saved[index].offset, 3*interval+takeoverDelay)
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
	require.Equal(t, encodeLegacyElections(local), encodeLegacyElections(restored))
	require.Equal(t, 2, sendFrom(restored, 1, testSample{"a", 0, 1}, testSample{"a", 50_000, 1}, testSample{"a", 60_000, 1}))
	require.Equal(t, 1, sendFrom(restored, 2, testSample{"a", 13_000, 2}, testSample{"a", 43_000, 2}))
	require.Equal(t, []testSample{{"a", 0, 1}, {"a", 10_000, 1}, {"a", 20_000, 1}, {"a", 43_000, 2}, {"a", 53_000, 2}},
		readSamples(t, restored, applyBarrier(t, restored, 2, 60_000)))

	applyBarrier(t, restored, 3, 660_000)
	require.Equal(t, []byte{0, 0}, encodeLegacyElections(restored))
}

// The file is a manifest without that of its store, after sender 1 has sent 4 samples of one series.
func TestVersion2ManifestOpens(t *testing.T) {
	prefix, err := os.ReadFile("testdata/manifest-version-2")
	require.NoError(t, err)
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	sendFrom(local, 1, testSample{"a", 0, 1}, testSample{"a", 10_000, 1}, testSample{"a", 40_000, 1}, testSample{"a", 50_000, 1})
	storeManifest, _, err := local.store.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())
	manifest := wire.Encoder{Bytes: prefix}
	manifest.Blob(storeManifest)

	restored := openTestReplica(t, directory, manifest.Bytes)
	require.Equal(t, encodeLegacyElections(local), encodeLegacyElections(restored))
	var expected, actual wire.Encoder
	local.producers.Encode(&expected)
	restored.producers.Encode(&actual)
	require.Equal(t, expected, actual)
}
