// Package inputs describes the series that alert conditions read: which have received late
// samples since an epoch, and which lack samples that should have arrived.
//
// # Contract
//
// A request is answered for one partition at a time, and the replies of any division of the
// partitions merge to the same total. A Tracker keeps state between epochs, which saves only time.
package inputs

import (
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// Reader reads one partition.
type Reader struct {
	*store.Reader
	// ListLateChanges replaces the method. Its result may be shared, and must not be modified.
	ListLateChanges func(metricName string, from, to topology.Epoch) ([]store.LateChange, error)
}

// listChangesFrom returns the late changes that reach minTime.
func (r Reader) listChangesFrom(minTime int64, metricName string, from, to topology.Epoch) ([]store.LateChange, error) {
	changes, err := r.ListLateChanges(metricName, from, to)
	if isOlder := func(change store.LateChange) bool { return change.MaxTime < minTime }; slices.ContainsFunc(changes, isOlder) {
		changes = slices.DeleteFunc(slices.Clone(changes), isOlder)
	}
	return changes, err
}

// TimeRange is an inclusive range of Unix milliseconds.
type TimeRange struct{ MinTime, MaxTime int64 }

// EmptyRange is the neutral element of TimeRange.Unite.
var EmptyRange = TimeRange{math.MaxInt64, math.MinInt64}

// IsEmpty reports whether r has no time.
func (r TimeRange) IsEmpty() bool { return r.MinTime > r.MaxTime }

// Contains reports whether r has a time.
func (r TimeRange) Contains(time int64) bool { return r.MinTime <= time && time <= r.MaxTime }

// Unite returns the shortest range that includes r and other.
func (r TimeRange) Unite(other TimeRange) TimeRange {
	return TimeRange{min(r.MinTime, other.MinTime), max(r.MaxTime, other.MaxTime)}
}

// Intersect returns the times of both ranges, or EmptyRange.
func (r TimeRange) Intersect(other TimeRange) TimeRange {
	if common := (TimeRange{max(r.MinTime, other.MinTime), min(r.MaxTime, other.MaxTime)}); !common.IsEmpty() {
		return common
	}
	return EmptyRange
}

// SelectSteps returns the steps within r.
func (r TimeRange) SelectSteps(steps matrix.Steps) matrix.Steps {
	if r.IsEmpty() {
		return steps.Slice(0, 0)
	}
	return steps.Slice(steps.CountThrough(r.MinTime-1), steps.CountThrough(r.MaxTime))
}

// Overlaps reports whether r and other share a time.
func (r TimeRange) Overlaps(other TimeRange) bool { return !r.Intersect(other).IsEmpty() }

// Projection selects the labels by which series are reported. The zero value selects none.
type Projection struct {
	// Names is sorted.
	Names []string
	IsAll bool
}

func (p Projection) equal(other Projection) bool {
	return p.IsAll == other.IsAll && slices.Equal(p.Names, other.Names)
}

// Apply returns the selected labels of series.
func (p Projection) Apply(series labels.Labels) labels.Labels {
	if p.IsAll {
		return series
	}
	return series.MatchLabels(true, p.Names...)
}

// batchSeriesCount is the number of series whose labels are read together.
const batchSeriesCount = 4096

var labelTables = sync.Pool{New: func() any { return new(store.LabelTable) }}

// visitSeries calls visit with the selected labels of each series.
func (p Projection) visitSeries(reader Reader, ids []store.SeriesID, visit func(position int, projected labels.Labels)) {
	if p.IsAll || len(ids) == 0 {
		for position, id := range ids {
			visit(position, reader.Labels(id))
		}
		return
	}
	table := labelTables.Get().(*store.LabelTable)
	defer labelTables.Put(table)
	defer table.Clear()
	builder, columns, position := labels.NewScratchBuilder(len(p.Names)), make([]store.LabelColumn, len(p.Names)), 0
	for batch := range slices.Chunk(ids, batchSeriesCount) {
		table.Load(reader.Reader, batch)
		for i, name := range p.Names {
			table.ReadColumn(&columns[i], name)
		}
		// The series of a few namespaces alternate, so this caches labels by a hash of the indexes of their values.
		var cache [256]struct {
			labels     labels.Labels
			rowPlusOne int
		}
		for row := range batch {
			var hash uint32
			for i := range columns {
				hash = 31*hash + uint32(columns[i].Indexes[row])
			}
			entry := &cache[hash%uint32(len(cache))]
			if entry.rowPlusOne == 0 || !hasEqualIndexes(columns, row, entry.rowPlusOne-1) {
				entry.labels, entry.rowPlusOne = p.buildLabels(&builder, columns, row), row+1
			}
			visit(position, entry.labels)
			position++
		}
	}
}

func hasEqualIndexes(columns []store.LabelColumn, row, otherRow int) bool {
	for i := range columns {
		if columns[i].Indexes[row] != columns[i].Indexes[otherRow] {
			return false
		}
	}
	return true
}

func (p Projection) buildLabels(builder *labels.ScratchBuilder, columns []store.LabelColumn, row int) labels.Labels {
	builder.Reset()
	for i := range columns {
		if value := columns[i].Values[columns[i].Indexes[row]]; value != "" {
			builder.Add(p.Names[i], value)
		}
	}
	return builder.Labels()
}
