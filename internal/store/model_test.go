package store

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/topology"
)

// testSample is comparable. For a histogram, bits holds its sum.
type testSample struct {
	timestamp   int64
	bits        uint64
	isHistogram bool
}

func newTestHistogram(bits uint64) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		Schema: 2, Count: 5, ZeroCount: 1, ZeroThreshold: 0.001, Sum: math.Float64frombits(bits),
		PositiveSpans: []histogram.Span{{Offset: -1, Length: 2}}, PositiveBuckets: []float64{1, 3},
	}
}

type modelSample struct {
	testSample
	// barrierCount is the number of barriers before the append.
	barrierCount int
	// deletedAt is the number of barriers before the deletion, in modelSeries.deleted.
	deletedAt int
}

type modelSeries struct {
	id        SeriesID
	labels    labels.Labels
	samples   map[int64]modelSample
	deleted   []modelSample
	isRetired bool
}

type modelBarrier struct {
	epoch  topology.Epoch
	cutoff int64
}

// model is the specification of a Store: it keeps every sample with its log position.
type model struct {
	lateness         int64
	series           []*modelSeries // ascending by ID
	nextID           SeriesID
	idByLabels       map[string]SeriesID
	barriers         []modelBarrier
	retirementCutoff int64
	// changes has one element for each imported sample and each deletion.
	changes []uint64
}

func (m *model) createSeries(set labels.Labels) SeriesID {
	id, found := m.idByLabels[set.String()]
	if !found {
		id, m.nextID = m.nextID, m.nextID+1
		m.idByLabels[set.String()] = id
		m.series = append(m.series, &modelSeries{id: id, labels: set, samples: map[int64]modelSample{}})
	}
	return id
}

func (m *model) findSeries(id SeriesID) *modelSeries {
	if index, found := slices.BinarySearchFunc(m.series, id, func(s *modelSeries, id SeriesID) int { return cmp.Compare(s.id, id) }); found {
		return m.series[index]
	}
	return nil
}

// getID returns the ID of m.series[index] or, for a greater index, one that is not yet used.
func (m *model) getID(index int) SeriesID {
	if index < len(m.series) {
		return m.series[index].id
	}
	return m.nextID + SeriesID(index-len(m.series))
}

func (m *model) appendSample(id SeriesID, sample testSample, flags Flags) Outcome {
	last := modelBarrier{topology.Epoch{Watermark: math.MinInt64 / 2}, math.MinInt64}
	if len(m.barriers) > 0 {
		last = m.barriers[len(m.barriers)-1]
	}
	if sample.timestamp < last.cutoff {
		return TooLate
	}
	series := m.findSeries(id)
	if series == nil || series.isRetired {
		return Retry
	}
	if stored, found := series.samples[sample.timestamp]; found {
		if stored.testSample == sample {
			return Duplicate
		}
		return Conflict
	}
	if flags&BypassLateness == 0 && last.epoch.Watermark-sample.timestamp > m.lateness {
		return TooLate
	}
	series.samples[sample.timestamp] = modelSample{testSample: sample, barrierCount: len(m.barriers)}
	if flags&Imported != 0 && sample.timestamp <= last.epoch.Watermark {
		m.addChange()
	}
	return Saved
}

func (m *model) addChange() {
	var tag uint64
	if len(m.barriers) > 0 {
		tag = m.barriers[len(m.barriers)-1].epoch.Number
	}
	m.changes = append(m.changes, tag)
}

func (m *model) getHistoryGeneration(epochNumber uint64) (generation uint64) {
	for _, tag := range m.changes {
		if tag < epochNumber {
			generation = tag + 1
		}
	}
	return generation
}

func (s *modelSeries) matches(matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches(s.labels.Get(matcher.Name)) })
}

func (m *model) deleteSeries(matchers []*labels.Matcher, minTime, maxTime int64) {
	for _, series := range m.series {
		if series.isRetired || !series.matches(matchers) {
			continue
		}
		m.addChange()
		m.deleteSamples(series, minTime, maxTime)
	}
}

func (m *model) deleteSamples(series *modelSeries, minTime, maxTime int64) {
	for timestamp, sample := range series.samples {
		if timestamp >= minTime && timestamp <= maxTime {
			sample.deletedAt = len(m.barriers)
			series.deleted = append(series.deleted, sample)
			delete(series.samples, timestamp)
		}
	}
}

// findBarrier returns the index of the barrier that ends epoch, and the bounds of its cutoff.
func (m *model) findBarrier(epoch topology.Epoch) (index int, minCutoff, maxCutoff int64) {
	index = slices.IndexFunc(m.barriers, func(b modelBarrier) bool { return b.epoch.Number >= epoch.Number })
	minCutoff = math.MinInt64
	for _, b := range m.barriers[:index+1] {
		if b.epoch.Number <= epoch.Number {
			minCutoff = b.cutoff
		}
	}
	return index, minCutoff, m.barriers[index].cutoff
}

func (m *model) applyBarrier(epoch topology.Epoch, cutoff int64) {
	if count := len(m.barriers); count > 0 && cutoff < m.barriers[count-1].cutoff {
		if len(m.series) > 0 {
			m.addChange()
		}
		for _, series := range m.series {
			m.deleteSamples(series, math.MinInt64, m.barriers[count-1].cutoff-1)
		}
		m.retirementCutoff = cutoff
	}
	m.barriers = append(m.barriers, modelBarrier{epoch, cutoff})
	if m.retirementCutoff == math.MinInt64 {
		m.retirementCutoff = cutoff
	}
	if cutoff-m.retirementCutoff < max((epoch.Watermark-cutoff)/8, minRetirementInterval) {
		return
	}
	m.retirementCutoff = cutoff
	for _, series := range m.series {
		if !series.isRetired && !slices.ContainsFunc(slices.Collect(maps.Keys(series.samples)), func(timestamp int64) bool { return timestamp >= cutoff }) {
			series.isRetired = true
			delete(m.idByLabels, series.labels.String())
		}
	}
}

// readSamples returns the samples of the matching series that epoch may show in the range.
func (m *model) readSamples(epoch topology.Epoch, matchers []*labels.Matcher, minTime, maxTime int64) map[SeriesID][]testSample {
	barrierIndex, minCutoff, _ := m.findBarrier(epoch)
	minTime, maxTime = max(minTime, minCutoff), min(maxTime, epoch.Watermark)
	result := map[SeriesID][]testSample{}
	for _, series := range m.series {
		if !series.matches(matchers) {
			continue
		}
		id := series.id
		for timestamp, sample := range series.samples {
			if sample.barrierCount <= barrierIndex && timestamp >= minTime && timestamp <= maxTime {
				result[id] = append(result[id], sample.testSample)
			}
		}
		for _, sample := range series.deleted {
			if sample.barrierCount <= barrierIndex && sample.deletedAt > barrierIndex && sample.timestamp >= minTime && sample.timestamp <= maxTime {
				result[id] = append(result[id], sample.testSample)
			}
		}
		slices.SortFunc(result[id], func(a, b testSample) int { return cmp.Compare(a.timestamp, b.timestamp) })
	}
	return result
}

func (m *model) listLateChanges(from, to topology.Epoch) (changes []LateChange) {
	_, _, cutoff := m.findBarrier(to)
	before, after := m.readSamples(from, nil, math.MinInt64, math.MaxInt64), m.readSamples(to, nil, cutoff, from.Watermark)
	for _, id := range slices.Sorted(maps.Keys(after)) {
		added := slices.DeleteFunc(after[id], func(sample testSample) bool { return slices.Contains(before[id], sample) })
		if len(added) > 0 {
			changes = append(changes, LateChange{ID: id, MinTime: added[0].timestamp, MaxTime: added[len(added)-1].timestamp})
		}
	}
	return changes
}
