package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/serieskey"
	"panedb/internal/store/mapped"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const (
	testStartTime = int64(1_700_000_000_000)
	minute        = int64(60_000)
)

// scanSamples collects a Scan and checks the invariants of Samples.
func scanSamples(reader *Reader, ids []SeriesID, minTime, maxTime int64) (map[SeriesID][]testSample, error) {
	result, timestampsByToken := map[SeriesID][]testSample{}, map[uint64][]int64{}
	var violations []error
	err := reader.Scan(ids, minTime, maxTime, func(index int, samples *Samples) {
		if previous, found := timestampsByToken[samples.Token]; samples.Token == 0 || (found && !slices.Equal(previous, samples.Timestamps)) {
			violations = append(violations, fmt.Errorf("token %d stands for %v and %v", samples.Token, previous, samples.Timestamps))
		}
		timestampsByToken[samples.Token] = slices.Clone(samples.Timestamps)
		if !samples.MayHaveNaN && slices.ContainsFunc(samples.Values, math.IsNaN) {
			violations = append(violations, fmt.Errorf("series %d has a NaN, but MayHaveNaN is false", ids[index]))
		}
		collected := []testSample{}
		for position, timestamp := range samples.Timestamps {
			sample := testSample{timestamp: timestamp, bits: math.Float64bits(samples.Values[position])}
			if samples.Histograms != nil && samples.Histograms[position] != nil {
				sample.bits, sample.isHistogram = math.Float64bits(samples.Histograms[position].Sum), true
				if !samples.Histograms[position].Equals(newTestHistogram(sample.bits)) {
					violations = append(violations, fmt.Errorf("series %d has the unexpected histogram %v", ids[index], samples.Histograms[position]))
				}
			}
			collected = append(collected, sample)
		}
		result[ids[index]] = collected
	})
	return result, errors.Join(append(violations, err)...)
}

// history applies one random sequence of operations to a Store and to the model.
type history struct {
	pendingDeletionModel
	t         *testing.T
	random    *rand.Rand
	directory string
	options   Options
	store     *Store
	model     *model

	now, interval, retention int64
	// hostGenerations holds the churn counter of each host.
	hostGenerations  []int
	epochs           []topology.Epoch
	sent             []sentSample
	hasDeletions     bool
	changesRetention bool
	skipsIDs         bool

	// log holds the writer calls since the durable checkpoint, with their checks.
	log          []func()
	manifest     []byte
	files        []string
	pendingWrite func() ([]byte, []string, error)
	// pendingLength is the length of log at pendingWrite.
	pendingLength int
	selections    []*Selection
}

type sentSample struct {
	id SeriesID
	testSample
}

var testSelectors = [][]*labels.Matcher{
	nil,
	{labels.MustNewMatcher(labels.MatchEqual, "__name__", "metric_1")},
	{labels.MustNewMatcher(labels.MatchEqual, "__name__", "metric_0"), labels.MustNewMatcher(labels.MatchEqual, "instance", "host-1")},
	{labels.MustNewMatcher(labels.MatchRegexp, "__name__", "metric_0|metric_2"), labels.MustNewMatcher(labels.MatchNotEqual, "shard", "1")},
	{labels.MustNewMatcher(labels.MatchEqual, "shard", ""), labels.MustNewMatcher(labels.MatchNotRegexp, "instance", "host-(0|2)")},
	{labels.MustNewMatcher(labels.MatchNotEqual, "shard", ""), labels.MustNewMatcher(labels.MatchRegexp, "pod", ".*[13]")},
	{labels.MustNewMatcher(labels.MatchRegexp, "shard", "|2"), labels.MustNewMatcher(labels.MatchRegexp, "missing", ".*")},
	{labels.MustNewMatcher(labels.MatchEqual, "instance", "host-0"), labels.MustNewMatcher(labels.MatchEqual, "shard", "2"), labels.MustNewMatcher(labels.MatchNotRegexp, "pod", ".*2")},
	{labels.MustNewMatcher(labels.MatchNotRegexp, "shard", "|1")},
	{labels.MustNewMatcher(labels.MatchEqual, "missing", "value")},
}

// PANEDB_TEST_SEEDS overrides the number of histories.
func TestRandomHistoriesMatchTheModel(t *testing.T) {
	longtest.Skip(t)
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("PANEDB_TEST_SEEDS"), "24"), 10, 64)
	require.NoError(t, err)
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			newHistory(t, seed).run(900)
		})
		if seed%3 == 2 {
			t.Run(fmt.Sprint("wide_ids_", seed), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed)
				h.skipsIDs, h.hasPendingDeletions, h.options.HasLegacyIDs = true, seed%5 >= 3, true
				h.restart()
				h.run(200)
				h.options.HasLegacyIDs = false
				h.store.EnableWideIDs()
				h.run(600)
				require.Greater(t, h.model.nextID, LegacyEndID)
			})
		}
		if seed%5 >= 2 {
			t.Run(fmt.Sprint("pending_deletions_", seed), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed)
				h.hasPendingDeletions = true
				h.run(900)
			})
		}
	}
}

func newHistory(t *testing.T, seed uint64) *history {
	random := rand.New(rand.NewPCG(seed, 1))
	h := &history{
		t: t, random: random, directory: filepath.Join(t.TempDir(), "store"), now: testStartTime,
		options:          Options{Lateness: 5 * time.Minute, MinHeadBytes: 1 << (10 + random.IntN(8))},
		model:            &model{lateness: 5 * minute, idByLabels: map[string]SeriesID{}, retirementCutoff: math.MinInt64},
		interval:         []int64{2, 15_000, 60_000, 60_000, 300_000, 300_000, 300_000}[seed%7],
		hasDeletions:     seed%5 >= 2,
		changesRetention: seed%3 > 0,
		hostGenerations:  make([]int, 1+random.IntN(4)),
	}
	if seed%4 >= 2 {
		h.retention = max(20*minute, 60*h.interval)
	}
	if seed%2 == 1 {
		h.options.EpochRetention = time.Nanosecond
	}
	if seed%3 != 1 {
		h.options.mappings = mapped.NewCache(0)
	}
	for _, matchers := range testSelectors {
		h.selections = append(h.selections, NewSelection(matchers))
	}
	h.openStore()
	t.Cleanup(func() { require.NoError(t, h.store.Close()) })
	return h
}

func (h *history) run(operationCount int) {
	for range operationCount {
		h.evictFiles()
		switch choice := h.random.IntN(100); {
		case choice < 2 && h.hasDeletions:
			h.deleteSeries()
		case choice < 4:
			h.appendLongSeries()
		case choice < 45:
			h.appendScrape()
		case choice < 60:
			h.appendScattered()
			h.checkHasSample()
			h.checkHasValue()
		case choice < 75:
			h.applyBarrier()
		case choice < 85:
			h.checkRead()
		case choice < 88:
			h.hostGenerations[h.random.IntN(len(h.hostGenerations))] = h.random.IntN(12)
		case choice < 91:
			h.startCheckpoint()
		case choice < 98:
			h.finishCheckpoint()
		case choice < 99:
			h.store.background.Wait()
		default:
			h.restart()
		}
		if h.pendingWrite == nil && h.store.NeedsCheckpoint() {
			h.startCheckpoint()
		}
	}
}

func (h *history) applyAndLog(call func()) {
	h.evictFiles()
	call()
	h.log = append(h.log, call)
}

func (h *history) openStore() {
	var err error
	h.store, err = Open(h.directory, h.manifest, h.options)
	require.NoError(h.t, err)
}

// restart keeps only the files of the durable checkpoint, and replays the log.
func (h *history) restart() {
	require.NoError(h.t, h.store.Close())
	entries, _ := os.ReadDir(h.directory)
	for _, entry := range entries {
		require.Contains(h.t, h.files, entry.Name(), "Close must delete the unlisted files")
	}
	h.pendingWrite = nil
	h.openStore()
	for _, call := range h.log {
		call()
	}
}

// startCheckpoint abandons any pending checkpoint, as a failed write does.
func (h *history) startCheckpoint() {
	h.pendingWrite, h.pendingLength = h.store.Checkpoint(), len(h.log)
}

func (h *history) finishCheckpoint() {
	if h.pendingWrite == nil {
		return
	}
	manifest, files, err := h.pendingWrite()
	require.NoError(h.t, err)
	for _, name := range h.files {
		if !slices.Contains(files, name) {
			require.NoError(h.t, os.Remove(filepath.Join(h.directory, name)))
		}
	}
	h.manifest, h.files, h.log, h.pendingWrite = manifest, files, h.log[h.pendingLength:], nil
}

// resolveHost returns the IDs of the series of a host, creating the missing ones.
func (h *history) resolveHost(host int) []SeriesID {
	var sets []labels.Labels
	var hashes []serieskey.Hash
	seriesCount := 12 + 60*(host/3)
	for index := range seriesCount {
		if host%2 == 1 {
			// The series of a metric are consecutive.
			index = index%(seriesCount/3)*3 + index/(seriesCount/3)
		}
		builder := labels.NewBuilder(labels.FromStrings("__name__", fmt.Sprint("metric_", index%3), "instance", fmt.Sprint("host-", host), "job", "test"))
		if index >= 3 {
			builder.Set("shard", fmt.Sprint(index/3))
		}
		if index%4 != 0 {
			builder.Set("pod", fmt.Sprint("pod-", host, "-", h.hostGenerations[host]))
		}
		sets, hashes = append(sets, builder.Labels()), append(hashes, serieskey.Sum(serieskey.Append(nil, builder.Labels())))
	}
	ids := make([]SeriesID, len(sets))
	keys := make([][]byte, len(sets))
	for index, set := range sets {
		keys[index] = serieskey.Append(nil, set)
	}
	h.store.Resolve(hashes, keys, ids)
	for index, set := range sets {
		expected, found := h.model.idByLabels[set.String()]
		if !found {
			expected = NoSeries
		}
		require.Equal(h.t, expected, ids[index])
		if !found && h.skipsIDs && h.random.IntN(6) == 0 {
			h.skipIDs()
		}
		if !found || h.random.IntN(50) == 0 {
			id := h.model.createSeries(set)
			h.applyAndLog(func() { require.Equal(h.t, id, h.store.CreateSeries(serieskey.Append(nil, set))) })
			ids[index] = id
		}
		require.Equal(h.t, h.store.ProducerOf(ids[0]), h.store.ProducerOf(ids[index]))
	}
	return ids
}

func (h *history) generateBits(id SeriesID, timestamp int64) uint64 {
	switch h.random.IntN(40) {
	case 0:
		return value.StaleNaN
	case 1:
		return h.random.Uint64()
	default:
		if id/2%5 < 3 {
			return math.Float64bits(float64(id / 2 % 5))
		}
		return math.Float64bits(float64((timestamp-testStartTime)/100+h.random.Int64N(3)) / 100)
	}
}

func (h *history) appendScrape() {
	h.now += 1 + h.random.Int64N(h.interval)/int64(len(h.hostGenerations))
	timestamp := h.now
	if h.random.IntN(8) == 0 {
		timestamp -= h.random.Int64N(8 * h.interval)
	}
	var batch []sentSample
	for _, id := range h.resolveHost(h.random.IntN(len(h.hostGenerations))) {
		if h.random.IntN(30) != 0 {
			batch = append(batch, sentSample{id, testSample{timestamp, h.generateBits(id, timestamp), id%29 == 7 && h.random.IntN(5) != 0}})
		}
	}
	h.appendSamples(batch, 0)
}

// appendScattered sends resent, conflicting and unrelated samples in one batch.
func (h *history) appendScattered() {
	var batch []sentSample
	for range min(h.random.IntN(30), len(h.sent)) {
		sample := h.sent[len(h.sent)-1-h.random.IntN(min(len(h.sent), 1<<h.random.IntN(16)))]
		switch h.random.IntN(6) {
		case 0:
			sample.bits = h.generateBits(sample.id, sample.timestamp)
		case 1:
			sample.timestamp += h.random.Int64N(5) - 2
		case 2:
			sample.id = h.model.getID(h.random.IntN(len(h.model.series) + 2))
		case 3:
			batch = append(batch, sample)
		}
		batch = append(batch, sample)
	}
	h.appendSamples(batch, []Flags{0, 0, 0, BypassLateness, BypassLateness | Imported}[h.random.IntN(5)])
}

// appendLongSeries sends so many new and stored samples of a few series that they are preloaded.
func (h *history) appendLongSeries() {
	if len(h.sent) == 0 {
		return
	}
	var batch []sentSample
	for range 1 + h.random.IntN(3) {
		origin, start, resendsStored := h.sent[h.random.IntN(len(h.sent))], len(batch), h.random.IntN(2) == 0
		for index := len(h.sent) - 1; index >= 0 && len(batch)-start < minPreloadCount && resendsStored; index-- {
			if h.sent[index].id == origin.id {
				batch = append(batch, h.sent[index])
			}
		}
		for range minPreloadCount + 1 {
			origin.timestamp -= h.random.Int64N(h.interval)
			origin.bits = h.generateBits(origin.id, origin.timestamp)
			batch = append(batch, origin)
		}
	}
	if h.random.IntN(2) == 0 {
		h.random.Shuffle(len(batch), reflect.Swapper(batch))
	}
	h.appendSamples(batch, []Flags{0, BypassLateness | Imported}[h.random.IntN(2)])
}

// checkHasValue calls HasValue often enough for the series of one write that it reads them together.
func (h *history) checkHasValue() {
	if len(h.sent) == 0 {
		return
	}
	var ids []SeriesID
	var timestamps []int64
	for range 8 * minLookupCount {
		sample := h.sent[len(h.sent)-1-h.random.IntN(min(len(h.sent), 1<<h.random.IntN(12)))]
		ids, timestamps = append(ids, sample.id), append(timestamps, sample.timestamp+h.random.Int64N(3)-1)
	}
	width := h.random.Int64N(2) * h.random.Int64N(h.interval)
	listResults := func() (results []bool) {
		for index, id := range ids {
			results = append(results, h.store.HasValue(id, timestamps[index]-width, timestamps[index]+width))
		}
		return results
	}
	expected := listResults()
	h.store.PreloadSamples(ids, timestamps)
	defer h.store.ReleasePreloadedSamples()
	require.Equal(h.t, expected, listResults())
}

func (h *history) checkHasSample() {
	if len(h.sent) == 0 {
		return
	}
	sample := h.sent[len(h.sent)-1-h.random.IntN(min(len(h.sent), 1<<h.random.IntN(16)))]
	minTime, cutoff, expected := sample.timestamp+h.random.Int64N(3)-1, int64(math.MinInt64), false
	maxTime := minTime + h.random.Int64N(2)*h.random.Int64N(4*h.interval)
	if barriers := h.model.barriers; len(barriers) > 0 {
		cutoff = barriers[len(barriers)-1].cutoff
	}
	if series := h.model.findSeries(sample.id); series != nil {
		for timestamp := range series.samples {
			expected = expected || timestamp >= max(minTime, cutoff) && timestamp <= maxTime
		}
	}
	h.applyAndLog(func() { require.Equal(h.t, expected, h.store.HasSample(sample.id, minTime, maxTime)) })
}

func (h *history) deleteSeries() {
	matchers := testSelectors[h.random.IntN(len(testSelectors))]
	minTime := h.now - h.random.Int64N(h.interval<<h.random.IntN(8))
	maxTime := minTime + h.random.Int64N(h.interval<<h.random.IntN(8))
	if h.hasPendingDeletions && h.random.IntN(4) > 0 {
		h.beginOrFinishDeletion(matchers, minTime, maxTime)
		return
	}
	h.model.deleteSeries(matchers, minTime, maxTime)
	h.applyAndLog(func() { h.store.DeleteSeries([][]*labels.Matcher{matchers}, minTime, maxTime) })
}

func (h *history) appendSamples(batch []sentSample, flags Flags) {
	h.sent = append(h.sent, batch...)
	var sentIDs []SeriesID
	var sentTimestamps []int64
	for _, sample := range batch {
		sentIDs, sentTimestamps = append(sentIDs, sample.id), append(sentTimestamps, sample.timestamp)
	}
	h.applyAndLog(func() { h.store.PreloadSamples(sentIDs, sentTimestamps) })
	defer h.applyAndLog(func() { h.store.ReleasePreloadedSamples() })
	var timestamps []int64
	var ids []SeriesID
	var values []float64
	expected := []Outcome{}
	for _, sample := range batch {
		if sample.isHistogram {
			outcome := h.model.appendSample(sample.id, sample.testSample, flags)
			h.applyAndLog(func() {
				require.Equal(h.t, outcome, h.store.AppendHistogram(sample.id, sample.timestamp, newTestHistogram(sample.bits), flags))
			})
		}
	}
	for _, sample := range batch {
		if !sample.isHistogram {
			timestamps, ids, values = append(timestamps, sample.timestamp), append(ids, sample.id), append(values, math.Float64frombits(sample.bits))
			expected = append(expected, h.model.appendSample(sample.id, sample.testSample, flags))
		}
	}
	h.applyAndLog(func() {
		outcomes := make([]Outcome, len(ids))
		if len(ids) > 0 && slices.Min(timestamps) == slices.Max(timestamps) {
			h.store.Append(timestamps[0], ids, values, outcomes, flags)
		} else {
			h.store.AppendBatch(timestamps, ids, values, outcomes, flags)
		}
		require.Equal(h.t, expected, outcomes)
	})
}

// applyBarrier opens one or two epochs. Only the last of them reaches the log.
func (h *history) applyBarrier() {
	epoch := topology.Epoch{Watermark: testStartTime}
	if len(h.epochs) > 0 {
		epoch = h.epochs[len(h.epochs)-1]
	}
	for range 1 + h.random.IntN(6)/5 {
		epoch = topology.Epoch{Number: epoch.Number + 1, Watermark: max(epoch.Watermark, h.now-h.random.Int64N(2*h.interval))}
		h.epochs = append(h.epochs, epoch)
	}
	cutoff := int64(math.MinInt64)
	if h.retention > 0 {
		if h.changesRetention && h.random.IntN(12) == 0 {
			h.retention = max(20*minute, h.interval<<h.random.IntN(8))
		}
		cutoff = epoch.Watermark - h.retention
	}
	h.model.applyBarrier(epoch, cutoff)
	h.applyAndLog(func() {
		h.store.LowerRetentionCutoff(cutoff)
		h.store.SetRetentionCutoff(cutoff)
		h.store.ApplyBarrier(epoch)
		h.store.ApplyBarrier(topology.Epoch{Number: epoch.Number, Watermark: math.MaxInt64})
		require.Equal(h.t, epoch, h.store.LastBarrier())
	})
}

func (h *history) checkRead() {
	if len(h.epochs) == 0 {
		return
	}
	age := h.random.IntN(min(len(h.epochs), 1<<h.random.IntN(7)))
	epoch := h.epochs[len(h.epochs)-1-age]
	reader, err := h.store.OpenReader(epoch, tenant.Anonymous)
	if h.options.EpochRetention != 0 && age > 0 && errors.Is(err, ErrEpochUnavailable) {
		return
	}
	require.NoError(h.t, err)
	defer reader.Close()
	// What follows the opening of a reader must not change what it reads.
	h.appendScattered()
	h.finishCheckpoint()

	minTime, maxTime := int64(math.MinInt64), int64(math.MaxInt64)
	if h.random.IntN(4) != 0 && len(h.sent) > 0 {
		maxTime = h.sent[len(h.sent)-1-h.random.IntN(min(len(h.sent), 1<<h.random.IntN(14)))].timestamp
		minTime = maxTime - h.random.Int64N(h.interval<<h.random.IntN(8))*int64(min(h.random.IntN(8), 1))
	}
	selector := h.random.IntN(len(testSelectors))
	h.checkSelector(reader, selector, minTime, maxTime)

	from := h.epochs[max(len(h.epochs)-1-age-h.random.IntN(4), 0)]
	generation := h.model.getHistoryGeneration(epoch.Number)
	require.Equal(h.t, generation, reader.HistoryGeneration())
	hasChanged := generation > from.Number
	h.evictFiles()
	changes, err := reader.ListLateChanges("", from, epoch)
	if !hasChanged && (h.options.EpochRetention == 0 || !errors.Is(err, ErrEpochUnavailable)) {
		require.NoError(h.t, err)
		require.Equal(h.t, h.model.listLateChanges(from, epoch), changes)
		h.checkMetricChanges(reader, from, changes)
	}
}

// checkMetricChanges compares the changes of each metric with its part of allChanges.
func (h *history) checkMetricChanges(reader *Reader, from topology.Epoch, allChanges []LateChange) {
	expectedByName := map[string][]LateChange{"unused_metric": nil}
	for _, change := range allChanges {
		name := reader.Labels(change.ID).Get("__name__")
		expectedByName[name] = append(expectedByName[name], change)
	}
	delete(expectedByName, "")
	for name, expected := range expectedByName {
		h.evictFiles()
		changes, err := reader.ListLateChanges(name, from, reader.Epoch())
		require.NoError(h.t, err)
		require.Equal(h.t, expected, changes)
	}
}

func (h *history) checkSelector(reader *Reader, selector int, minTime, maxTime int64) {
	matchers := testSelectors[selector]
	expected := h.model.readSamples(reader.Epoch(), matchers, minTime, maxTime)
	h.evictFiles()
	ids := reader.Select(matchers, minTime, maxTime)
	h.evictFiles()
	reader.UpdateSelection(h.selections[selector], minTime, maxTime)
	h.evictFiles()
	h.checkMatchSeries(reader, matchers)
	h.checkMatchLabelValues(reader, ids)
	_, _, maxCutoff := h.model.findBarrier(reader.Epoch())
	if slices.ContainsFunc(slices.Collect(maps.Values(expected)), func(samples []testSample) bool { return samples[0].timestamp < maxCutoff }) {
		_, err := scanSamples(reader, ids, minTime, maxTime)
		require.ErrorIs(h.t, err, ErrEpochUnavailable, "the result depends on the cutoff of a skipped barrier")
		return
	}
	for _, scanned := range [][]SeriesID{ids, h.selections[selector].Runs.Expand()} {
		require.True(h.t, slices.IsSorted(scanned))
		if scanned = slices.Clone(scanned); h.random.IntN(3) == 0 {
			scanned = append(scanned, NoSeries, h.model.nextID)
			h.random.Shuffle(len(scanned), reflect.Swapper(scanned))
		}
		h.evictFiles()
		actual, err := scanSamples(reader, scanned, minTime, maxTime)
		require.NoError(h.t, err)
		if !maps.EqualFunc(expected, actual, slices.Equal) {
			require.Equal(h.t, expected, actual)
		}
	}

	h.evictFiles()
	exact, err := reader.SelectExact(matchers, minTime, maxTime)
	require.NoError(h.t, err)
	require.Equal(h.t, slices.AppendSeq([]SeriesID{}, slices.Values(slices.Sorted(maps.Keys(expected)))), exact)
	names, pods := map[string]bool{}, map[string]bool{}
	var table LabelTable
	var column LabelColumn
	h.evictFiles()
	table.Load(reader, exact)
	h.evictFiles()
	table.ReadColumn(&column, "pod")
	h.evictFiles()
	rows, ends := table.ReadRows(nil, []int32{0})
	for position, id := range exact {
		h.evictFiles()
		set := h.model.findSeries(id).labels
		require.Equal(h.t, set, reader.Labels(id))
		require.Equal(h.t, set.Get("pod"), reader.LabelValue(id, "pod"))
		require.Equal(h.t, set.Get("pod"), column.Values[column.Indexes[position]])
		require.Equal(h.t, set, labels.New(rows[ends[position]:ends[position+1]]...))
		set.Range(func(label labels.Label) { names[label.Name] = true })
		pods[set.Get("pod")] = true
	}
	delete(pods, "")
	h.evictFiles()
	actualNames, err := reader.LabelNames(matchers, minTime, maxTime, map[string]bool{})
	require.NoError(h.t, err)
	require.Equal(h.t, slices.Sorted(maps.Keys(names)), actualNames)
	h.evictFiles()
	actualPods, err := reader.LabelValues("pod", matchers, minTime, maxTime, map[string]bool{})
	require.NoError(h.t, err)
	require.Equal(h.t, slices.Sorted(maps.Keys(pods)), actualPods)
}
