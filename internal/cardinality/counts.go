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
	// maxTableLength and maxTableBytes, the size of the names, bound each table of a partition.
	// Beyond them the smallest counts are dropped.
	maxTableLength = 10_000
	maxTableBytes  = 2 << 20
	// maxValueHashes is the number of values of a label that are counted exactly. Above
	// it the standard error is 1/sqrt(maxValueHashes), or 1.6%.
	maxValueHashes = 4096
)

// Entry is one row of a table of a Report.
type Entry struct {
	Name  string `json:"name"`
	Value int64  `json:"value"`
}

type table struct {
	values    map[string]int64
	nameBytes int
}

func newTable() *table { return &table{values: map[string]int64{}} }

// add reports whether it has dropped other names.
func (t *table) add(name string, count int64) (hasDropped bool) {
	hasDropped = len(t.values) >= 8*maxTableLength || t.nameBytes >= 8*maxTableBytes
	if hasDropped {
		kept := t.listTop(4*maxTableLength, 4*maxTableBytes)
		clear(t.values)
		t.nameBytes = 0
		for _, entry := range kept {
			t.add(entry.Name, entry.Value)
		}
	}
	if _, found := t.values[name]; !found {
		t.nameBytes += len(name)
	}
	t.values[name] += count
	return hasDropped
}

// listTop returns the largest counts: at most limit, whose names have at most maxBytes.
func (t *table) listTop(limit, maxBytes int) []Entry {
	entries := make([]Entry, 0, len(t.values))
	for name, value := range t.values {
		entries = append(entries, Entry{name, value})
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(b.Value, a.Value), strings.Compare(a.Name, b.Name)) })
	for index, entry := range entries {
		if maxBytes -= len(entry.Name); index == limit || maxBytes < 0 {
			return entries[:index]
		}
	}
	return entries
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
	byMetric, byJob, byPair, labelBytes *table
	valuesByName                        map[string]valueSketch
}

func newCounts() *counts {
	return &counts{byMetric: newTable(), byJob: newTable(), byPair: newTable(), labelBytes: newTable(), valuesByName: map[string]valueSketch{}}
}

// addLabel does not keep value.
func (c *counts) addLabel(name, value string, seriesCount int) {
	pair := name + "=" + value
	c.byPair.add(pair, int64(seriesCount))
	c.addLabelBytes(name, int64(seriesCount)*int64(len(name)+len(value)))
	c.addValueHash(name, xxh3.HashString(value))
	switch name {
	case model.MetricNameLabel:
		c.byMetric.add(pair[len(name)+1:], int64(seriesCount))
	case model.JobLabel:
		c.byJob.add(pair[len(name)+1:], int64(seriesCount))
	}
}

// addLabelBytes drops the sketches of the names that c.labelBytes drops.
func (c *counts) addLabelBytes(name string, bytes int64) {
	if c.labelBytes.add(name, bytes) {
		maps.DeleteFunc(c.valuesByName, func(name string, _ valueSketch) bool { return c.labelBytes.values[name] == 0 })
	}
}

func (c *counts) addValueHash(name string, hash uint64) {
	c.valuesByName[name] = c.valuesByName[name].add(hash)
}

// encode appends: seriesCount table*4 (name count hash:u64*)*, where a table is count (name value)*.
func (c *counts) encode(encoder *wire.Encoder) {
	encoder.Varint(c.seriesCount)
	var entries []Entry
	for _, t := range []*table{c.byMetric, c.byJob, c.byPair, c.labelBytes} {
		entries = t.listTop(maxTableLength, maxTableBytes)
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
	for _, t := range []*table{c.byMetric, c.byJob, c.byPair} {
		for range decoder.Count() {
			t.add(decoder.Text(), decoder.Varint())
		}
	}
	for range decoder.Count() {
		c.addLabelBytes(decoder.Text(), decoder.Varint())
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
	listTop := func(t *table) []Entry { return t.listTop(limit, math.MaxInt) }
	report := Report{SeriesByMetric: listTop(c.byMetric), SeriesByJob: listTop(c.byJob), SeriesByPair: listTop(c.byPair), BytesByLabel: listTop(c.labelBytes)}
	valueCounts := newTable()
	for name, hashes := range c.valuesByName {
		count := hashes.estimateCount()
		valueCounts.add(name, count)
		report.HeadStats.LabelPairCount += count
	}
	report.HeadStats.SeriesCount, report.ValuesByLabel = c.seriesCount, listTop(valueCounts)
	return report
}
