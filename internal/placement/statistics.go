package placement

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// sampleSize series give the size of a metric within about 2%.
	sampleSize = 4096
	// maxColumnCount bounds the codes of one sample to 2 MiB. Estimates take the rarest labels beyond it for absent.
	maxColumnCount = 256
	// Statistics are renewed after minSampleAge, and then at twice their last age. Those of a
	// metric with more series than that, or that has stopped growing, last for maxSampleAge.
	minSampleAge = 15 * time.Second
	maxSampleAge = 10 * time.Minute
	// A series is sampled if it was active within activeTime of the watermark.
	activeTime = 5 * time.Minute
)

// statistics is a uniform sample of the series of one metric, by column.
type statistics struct {
	rowCount   int
	totalCount float64
	columns    map[string]*column
	sampledAt  time.Time
	lifetime   time.Duration
	// oldestTime is a lower bound of the timestamps of the series.
	oldestTime int64
	// usedLabels is the set of labels by which reads group or filter. It outlives a sample.
	usedLabels *sync.Map
	// byteFactors has, by byteFactorKey, the last ratio of a summary's measured to its estimated bytes.
	byteFactors sync.Map
}

// column is one label of a sample. The value with the code 0 is the empty one.
type column struct {
	values []string
	codes  []uint16
	// labelBytes is the encoded size of the label in all rows.
	labelBytes int
}

func newStatistics(sample summary.SeriesSample) *statistics {
	s := &statistics{rowCount: len(sample.Series), totalCount: sample.TotalCount, oldestTime: sample.OldestTime, columns: map[string]*column{}, lifetime: minSampleAge, usedLabels: &sync.Map{}}
	for _, name := range listFrequentLabels(sample.Series) {
		s.columns[strings.Clone(name)] = &column{values: []string{""}, codes: make([]uint16, s.rowCount)}
	}
	codes := map[labels.Label]uint16{}
	for row, series := range sample.Series {
		series.Range(func(label labels.Label) {
			c := s.columns[label.Name]
			if c == nil {
				return
			}
			if codes[label] == 0 {
				codes[label], c.values = uint16(len(c.values)), append(c.values, strings.Clone(label.Value))
			}
			c.codes[row] = codes[label]
			c.labelBytes += 2 + len(label.Name) + len(label.Value)
		})
	}
	return s
}

// listFrequentLabels returns the names that most of series have, up to maxColumnCount.
func listFrequentLabels(series []labels.Labels) []string {
	counts := map[string]int{}
	for _, set := range series {
		set.Range(func(label labels.Label) { counts[label.Name]++ })
	}
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) })
	return names[:min(len(names), maxColumnCount)]
}

func (s *statistics) getBytes() (bytes int64) {
	for _, c := range s.columns {
		bytes += int64(2 * len(c.codes))
		for _, value := range c.values {
			bytes += int64(16 + len(value))
		}
	}
	return bytes
}

// selectRows returns the rows that satisfy matchers.
func (s *statistics) selectRows(matchers []*labels.Matcher) []int {
	rows := make([]int, s.rowCount)
	for row := range rows {
		rows[row] = row
	}
	for _, matcher := range matchers {
		if compiler.IsCostlyMatcher(matcher) { // An estimate has no deadline. It may be too large.
			continue
		}
		c := cmp.Or(s.columns[matcher.Name], &column{values: []string{""}})
		isMatched := make([]bool, len(c.values))
		for code, value := range c.values {
			isMatched[code] = matcher.Matches(value)
		}
		rows = slices.DeleteFunc(rows, func(row int) bool {
			return c.codes == nil && !isMatched[0] || c.codes != nil && !isMatched[c.codes[row]]
		})
	}
	return rows
}

// estimateSize returns how many series satisfy matchers, how many groups of target
// they form, and the mean size of a group's labels.
func (s *statistics) estimateSize(matchers []*labels.Matcher, target *profile) (seriesCount, groupCount, labelBytes float64) {
	rows, weight := s.selectRows(matchers), s.totalCount/float64(max(s.rowCount, 1))
	keys := make([]uint64, len(rows))
	for name, c := range s.columns {
		if !target.keepsLabel(name) {
			continue
		}
		if !target.hasTrimmedRows() || slices.Contains(target.summary.Grouping, name) {
			labelBytes += float64(c.labelBytes) / float64(s.rowCount)
		}
		factor := xxh3.HashString(name) | 1
		for i, row := range rows {
			keys[i] += factor * uint64(c.codes[row])
		}
	}
	if len(rows) == 0 {
		return weight / 2, 1, labelBytes
	}
	return float64(len(rows)) * weight, estimateDistinctCount(keys, weight), labelBytes
}

// estimateDistinctCount returns the number of distinct keys in a population that is weight times the
// sample. It is Chao and Lin's estimator, which counts only the keys that occur once or twice,
// so that a few large groups do not hide many small ones.
func estimateDistinctCount(sample []uint64, weight float64) float64 {
	frequencies := make(map[uint64]int)
	for _, key := range sample {
		frequencies[key]++
	}
	var keyCounts [4]float64
	for _, frequency := range frequencies {
		keyCounts[min(frequency, 3)]++
	}
	singles, pairs := keyCounts[1], keyCounts[2]
	if weight <= 1 || singles == 0 {
		return float64(len(frequencies))
	}
	// With no pair, a few singles among frequent keys would each stand for weight keys.
	pairs += keyCounts[3] / float64(len(frequencies))
	return float64(len(frequencies)) + singles*singles/(2*pairs+singles/(weight-1))
}

// population is the matchers that select the series of one sample: a metric, or the
// part of it that a selector pins.
type population struct {
	key      string
	tenant   tenant.ID
	matchers []*labels.Matcher
}

func findPopulation(tenantID tenant.ID, matchers []*labels.Matcher, partitionLabel string) population {
	_, isPinned := compiler.FindPinnedValues(matchers, partitionLabel)
	if compiler.FindMetricName(matchers) != "" {
		matchers = slices.DeleteFunc(slices.Clone(matchers), func(matcher *labels.Matcher) bool {
			return matcher.Name != model.MetricNameLabel && (!isPinned || matcher.Name != partitionLabel)
		})
	}
	return population{tenantID.QualifyName(fmt.Sprint(matchers)), tenantID, matchers}
}

func (s *statistics) isCurrent() bool { return time.Since(s.sampledAt) < s.lifetime }

// canPriceScan spares a read the wait for a new sample of a large metric. It distrusts an
// empty sample, since a recorded metric gains all its series at once.
func (s *statistics) canPriceScan() bool {
	switch s.rowCount {
	case 0:
		return time.Since(s.sampledAt) < tickInterval
	case sampleSize:
		return time.Since(s.sampledAt) < 2*maxSampleAge
	}
	return s.isCurrent()
}

// loadStatistics samples the populations of a read that have no usable statistics. After a failure the earlier ones stay.
func (e *estimator) loadStatistics(ctx context.Context, epoch topology.Epoch, read summary.Usage, isUsable func(*statistics) bool) {
	for _, p := range e.getProfile(read.Summary).populations {
		old, found := e.statistics.Get(p.key)
		if found && isUsable(old) {
			continue
		}
		_, _, _ = e.samplings.Do(p.key, func() (any, error) {
			sample, err := e.samplePopulation(ctx, epoch, p, epoch.Watermark)
			if err == nil && len(sample.Series) == 0 && read.Steps.Start < epoch.Watermark {
				sample, err = e.samplePopulation(ctx, epoch, p, read.Steps.Start)
			}
			if err != nil {
				return nil, err
			}
			s := newStatistics(sample)
			s.sampledAt = time.Now()
			if found {
				s.lifetime, s.usedLabels = min(2*old.lifetime, maxSampleAge), old.usedLabels
			}
			if s.rowCount == sampleSize || found && s.rowCount > 0 && s.rowCount <= old.rowCount+old.rowCount/8 {
				s.lifetime = maxSampleAge
			}
			e.statistics.Put(p.key, s, s.getBytes()+int64(len(p.key)))
			return nil, nil
		})
	}
}

// samplePopulation samples the series that are active at any step from minTime on.
func (e *estimator) samplePopulation(ctx context.Context, epoch topology.Epoch, p population, minTime int64) (summary.SeriesSample, error) {
	// With the origin of its read, a sample would wait behind all scans of that shape. Reserved
	// work also goes to the leaders, whose connections are open.
	return e.summaries.SampleSeries(work.WithOrigin(ctx, work.Origin{IsReserved: true}), epoch, summary.Selection{
		Tenant:      p.tenant,
		MatcherSets: [][]*labels.Matcher{p.matchers}, MinTime: minTime - activeTime.Milliseconds(), MaxTime: epoch.Watermark, Limit: sampleSize,
	})
}
