package cardinality

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"

	"panedb/internal/wire"
)

const (
	// maxTableLength bounds each table of a partition. Beyond it the smallest counts are dropped.
	maxTableLength = 10_000
	// maxValueHashes is the number of values of a label that are counted exactly. Above
	// it the standard error is 1/sqrt(maxValueHashes), or 1.6%.
	maxValueHashes = 4096
)

// Entry is one row of a table of a Report.
type Entry struct {
	Name  string `json:"name"`
	Value int64  `json:"value"`
}

type table map[string]int64

func (t table) add(name string, count int64) {
	if len(t) >= 8*maxTableLength {
		kept := t.listTop(4 * maxTableLength)
		clear(t)
		for _, entry := range kept {
			t[entry.Name] = entry.Value
		}
	}
	t[name] += count
}

func (t table) listTop(limit int) []Entry {
	entries := make([]Entry, 0, len(t))
	for name, value := range t {
		entries = append(entries, Entry{name, value})
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(b.Value, a.Value), strings.Compare(a.Name, b.Name)) })
	return entries[:min(limit, len(entries))]
}

// valueSketch counts distinct values by their least hashes (the k-minimum-values estimator).
type valueSketch []uint64

func (s valueSketch) add(hash uint64) valueSketch {
	if len(s) >= 4*maxValueHashes {
		s = s.compact()
	}
	return append(s, hash)
}

func (s valueSketch) compact() valueSketch {
	s = slices.Compact(slices.Sorted(slices.Values(s)))
	return s[:min(len(s), maxValueHashes+1)]
}

func (s valueSketch) estimateCount() int64 {
	s = s.compact()
	if len(s) <= maxValueHashes {
		return int64(len(s))
	}
	return int64(math.Round(maxValueHashes * 0x1p64 / float64(s[maxValueHashes])))
}

// counts describes the series of some partitions. Counts of different partitions merge.
type counts struct {
	seriesCount                         int64
	byMetric, byJob, byPair, labelBytes table
	valuesByName                        map[string]valueSketch
}

func newCounts() *counts {
	return &counts{byMetric: table{}, byJob: table{}, byPair: table{}, labelBytes: table{}, valuesByName: map[string]valueSketch{}}
}

// addLabel does not keep value.
func (c *counts) addLabel(name, value string, seriesCount int) {
	pair := name + "=" + value
	c.byPair.add(pair, int64(seriesCount))
	c.labelBytes.add(name, int64(seriesCount)*int64(len(name)+len(value)))
	c.addValueHash(name, xxh3.HashString(value))
	switch name {
	case model.MetricNameLabel:
		c.byMetric.add(pair[len(name)+1:], int64(seriesCount))
	case model.JobLabel:
		c.byJob.add(pair[len(name)+1:], int64(seriesCount))
	}
}

// addValueHash keeps sketches only for the names that c.labelBytes has kept.
func (c *counts) addValueHash(name string, hash uint64) {
	if len(c.valuesByName) > 16*maxTableLength {
		maps.DeleteFunc(c.valuesByName, func(name string, _ valueSketch) bool { return c.labelBytes[name] == 0 })
	}
	c.valuesByName[name] = c.valuesByName[name].add(hash)
}

// encode appends: seriesCount table*4 (name count hash:u64*)*, where a table is count (name value)*.
func (c *counts) encode(encoder *wire.Encoder) {
	encoder.Varint(c.seriesCount)
	var entries []Entry
	for _, t := range []table{c.byMetric, c.byJob, c.byPair, c.labelBytes} {
		entries = t.listTop(maxTableLength)
		encoder.Count(len(entries))
		for _, entry := range entries {
			encoder.Text(entry.Name)
			encoder.Varint(entry.Value)
		}
	}
	encoder.Count(len(entries))
	for _, label := range entries {
		hashes := c.valuesByName[label.Name].compact()
		encoder.Text(label.Name)
		encoder.Count(len(hashes))
		for _, hash := range hashes {
			encoder.Uint64(hash)
		}
	}
}

// mergeEncoded adds the result of encode.
func (c *counts) mergeEncoded(decoder *wire.Decoder) {
	c.seriesCount += decoder.Varint()
	for _, t := range []table{c.byMetric, c.byJob, c.byPair, c.labelBytes} {
		for range decoder.Count() {
			t.add(decoder.Text(), decoder.Varint())
		}
	}
	for range decoder.Count() {
		name := decoder.Text()
		for range decoder.Count() {
			c.addValueHash(name, decoder.Uint64())
		}
	}
}

// Report is the data of Prometheus's /api/v1/status/tsdb, with one more table, by job.
type Report struct {
	HeadStats struct {
		SeriesCount    int64 `json:"numSeries"`
		LabelPairCount int64 `json:"numLabelPairs"`
		// ChunkCount is always 0. Clients of Prometheus expect the field.
		ChunkCount int64 `json:"chunkCount"`
		MinTime    int64 `json:"minTime"`
		MaxTime    int64 `json:"maxTime"`
	} `json:"headStats"`
	SeriesByMetric []Entry `json:"seriesCountByMetricName"`
	SeriesByJob    []Entry `json:"seriesCountByJob"`
	SeriesByPair   []Entry `json:"seriesCountByLabelValuePair"`
	ValuesByLabel  []Entry `json:"labelValueCountByLabelName"`
	BytesByLabel   []Entry `json:"memoryInBytesByLabelName"`
}

func (c *counts) buildReport(limit int) Report {
	report := Report{SeriesByMetric: c.byMetric.listTop(limit), SeriesByJob: c.byJob.listTop(limit), SeriesByPair: c.byPair.listTop(limit), BytesByLabel: c.labelBytes.listTop(limit)}
	valueCounts := table{}
	for name, hashes := range c.valuesByName {
		valueCounts[name] = hashes.estimateCount()
		report.HeadStats.LabelPairCount += valueCounts[name]
	}
	report.HeadStats.SeriesCount, report.ValuesByLabel = c.seriesCount, valueCounts.listTop(limit)
	return report
}
