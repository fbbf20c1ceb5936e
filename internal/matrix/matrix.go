// Package matrix is the dense form of a PromQL value over a range of steps:
// one row per series, one column per step. An instant vector has one column,
// and a scalar has one row with no labels.
package matrix

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/labelset"
)

// AbsentBits marks a missing point. They are the bits of the stale marker,
// which PromQL never returns and arithmetic never produces.
const AbsentBits = value.StaleNaN

// Absent is the float with AbsentBits. Test for it with IsAbsent.
var Absent = math.Float64frombits(AbsentBits)

// IsAbsent reports whether point is missing.
func IsAbsent(point float64) bool { return math.Float64bits(point) == AbsentBits }

// absentPoints is a source for copies, which store whole vectors.
var absentPoints = slices.Repeat([]float64{Absent}, 256)

// FillAbsent marks every point as missing.
func FillAbsent(points []float64) {
	for len(points) > 0 {
		points = points[copy(points, absentPoints):]
	}
}

// Steps is Count evaluation times, in Unix milliseconds. Interval is positive.
type Steps struct {
	Start    int64
	Interval int64
	Count    int
}

// Time returns the time of the step with the given index.
func (s Steps) Time(index int) int64 { return s.Start + int64(index)*s.Interval }

// End returns the time of the last step.
func (s Steps) End() int64 { return s.Time(s.Count - 1) }

// Slice returns the steps with indexes in [from, to).
func (s Steps) Slice(from, to int) Steps {
	return Steps{Start: s.Time(from), Interval: s.Interval, Count: to - from}
}

// Unite returns the shortest steps that include s and other, which lie on one grid.
func (s Steps) Unite(other Steps) Steps {
	start := min(s.Start, other.Start)
	return Steps{Start: start, Interval: s.Interval, Count: int((max(s.End(), other.End())-start)/s.Interval) + 1}
}

// CountThrough returns the number of steps at or before time.
func (s Steps) CountThrough(time int64) int {
	switch {
	case s.Count == 0 || time < s.Start:
		return 0
	case time >= s.End():
		return s.Count
	}
	return int((time-s.Start)/s.Interval) + 1
}

// FindIndex returns the index of the step at time, if there is one.
func (s Steps) FindIndex(time int64) (index int, found bool) {
	index = s.CountThrough(time) - 1
	return index, index >= 0 && s.Time(index) == time
}

// Matrix holds RowCount rows of Steps.Count points.
type Matrix struct {
	Steps  Steps
	Labels []labels.Labels
	// Values is row-major. It is Absent where the series has no float point.
	Values []float64
	// Histograms is nil, or parallel to Values. Where an element is not nil, it
	// is the point, and the element of Values is Absent.
	Histograms []*histogram.FloatHistogram
	// Unless Numbering is 0, Numbers is parallel to Labels, and rows of all matrices with that Numbering
	// have equal numbers exactly if they have equal labels. Numbers are dense. Derived matrices have neither.
	Numbering uint64
	Numbers   []int32
	// GetDeferredSet, unless it is nil, returns the labels of one of Numbers, whatever the Numbering, and Labels is nil. Only a
	// caller that has asked for it gets such a matrix: most rows of a repeated read need no labels.
	GetDeferredSet func(number int32) labelset.Set
}

// New returns a matrix with the given rows, in which every point is missing.
func New(steps Steps, rows []labels.Labels) *Matrix {
	m := &Matrix{Steps: steps, Labels: rows, Values: make([]float64, len(rows)*steps.Count)}
	FillAbsent(m.Values)
	return m
}

// RowCount returns the number of series.
func (m *Matrix) RowCount() int { return max(len(m.Labels), len(m.Numbers)) }

// GetSet returns the labels of a row, also if they are deferred.
func (m *Matrix) GetSet(row int) labelset.Set {
	if m.GetDeferredSet != nil {
		return m.GetDeferredSet(m.Numbers[row])
	}
	return labelset.FromLabels(m.Labels[row])
}

// ExpandLabels returns a matrix with Labels that shares the points of m. It is m itself, which may be nil, unless its labels are deferred.
func (m *Matrix) ExpandLabels() *Matrix {
	if m == nil || m.GetDeferredSet == nil {
		return m
	}
	expanded := *m
	expanded.Labels, expanded.GetDeferredSet = make([]labels.Labels, len(m.Numbers)), nil
	var expander labelset.Expander
	for row, number := range m.Numbers {
		expanded.Labels[row] = expander.Expand(m.GetDeferredSet(number))
	}
	if m.Numbering == 0 {
		expanded.Numbers = nil
	}
	return &expanded
}

// RemoveEmptyRows modifies m in place, and keeps its numbering.
func (m *Matrix) RemoveEmptyRows() {
	keptCount, stepCount := 0, m.Steps.Count
	for row := range m.RowCount() {
		if m.IsRowEmpty(row) {
			continue
		}
		if keptCount < row {
			moveRow(m.Labels, keptCount, row, 1)
			moveRow(m.Numbers, keptCount, row, 1)
			moveRow(m.Values, keptCount, row, stepCount)
			moveRow(m.Histograms, keptCount, row, stepCount)
		}
		keptCount++
	}
	m.Labels, m.Numbers = m.Labels[:min(keptCount, len(m.Labels))], m.Numbers[:min(keptCount, len(m.Numbers))]
	m.Values, m.Histograms = m.Values[:keptCount*stepCount], m.Histograms[:min(keptCount*stepCount, len(m.Histograms))]
}

func moveRow[T any](elements []T, to, from, rowLength int) {
	if len(elements) > 0 {
		copy(elements[to*rowLength:], elements[from*rowLength:][:rowLength])
	}
}

// MeasureBytes returns the size of the labels and the points. A histogram that consecutive points share counts once.
func (m *Matrix) MeasureBytes() int64 {
	bytes := 8*int64(len(m.Values)+len(m.Histograms)) + 16*int64(len(m.Labels))
	for index, point := range m.Histograms {
		if point != nil && (index == 0 || point != m.Histograms[index-1]) {
			bytes += int64(point.Size())
		}
	}
	for _, set := range m.Labels {
		bytes += int64(set.ByteSize())
	}
	return bytes
}

// Row returns the float points of one series. The result aliases Values.
func (m *Matrix) Row(row int) []float64 {
	return m.Values[row*m.Steps.Count : (row+1)*m.Steps.Count : (row+1)*m.Steps.Count]
}

// AppendRow adds a series with no points and returns its Row.
func (m *Matrix) AppendRow(set labels.Labels) []float64 {
	m.Labels = append(m.Labels, set)
	m.Values = append(m.Values, make([]float64, m.Steps.Count)...)
	if m.Histograms != nil {
		m.Histograms = append(m.Histograms, make([]*histogram.FloatHistogram, m.Steps.Count)...)
	}
	points := m.Row(len(m.Labels) - 1)
	FillAbsent(points)
	return points
}

// Histogram returns the histogram point at row and step, or nil.
func (m *Matrix) Histogram(row, step int) *histogram.FloatHistogram {
	if m.Histograms == nil {
		return nil
	}
	return m.Histograms[row*m.Steps.Count+step]
}

// SetHistogram makes the point at row and step a histogram.
func (m *Matrix) SetHistogram(row, step int, point *histogram.FloatHistogram) {
	if m.Histograms == nil {
		m.Histograms = make([]*histogram.FloatHistogram, len(m.Values))
	}
	m.Histograms[row*m.Steps.Count+step] = point
	m.Values[row*m.Steps.Count+step] = Absent
}

// HasPoint reports whether there is a float or a histogram at row and step.
func (m *Matrix) HasPoint(row, step int) bool {
	return !IsAbsent(m.Values[row*m.Steps.Count+step]) || m.Histogram(row, step) != nil
}

// IsRowEmpty reports whether a series has no point at any step.
func (m *Matrix) IsRowEmpty(row int) bool {
	for step := range m.Steps.Count {
		if m.HasPoint(row, step) {
			return false
		}
	}
	return true
}

// SelectRows returns a new matrix with a copy of the given rows, in that order.
func (m *Matrix) SelectRows(rows []int) *Matrix {
	m = m.ExpandLabels()
	count := m.Steps.Count
	result := &Matrix{Steps: m.Steps, Labels: make([]labels.Labels, len(rows)), Values: make([]float64, 0, len(rows)*count)}
	for i, row := range rows {
		result.Labels[i] = m.Labels[row]
		result.Values = append(result.Values, m.Row(row)...)
		if m.Histograms != nil {
			result.Histograms = append(result.Histograms, m.Histograms[row*count:(row+1)*count]...)
		}
	}
	return result
}

// SortRows returns the non-empty rows in label order. The result is m itself
// if m is already in that form.
func (m *Matrix) SortRows() *Matrix {
	m = m.ExpandLabels()
	rows := make([]int, 0, m.RowCount())
	for row := range m.Labels {
		if !m.IsRowEmpty(row) {
			rows = append(rows, row)
		}
	}
	compare := func(a, b int) int { return labels.Compare(m.Labels[a], m.Labels[b]) }
	if len(rows) == m.RowCount() && slices.IsSortedFunc(rows, compare) {
		return m
	}
	SortByLabels(rows, m.Labels)
	return m.SelectRows(rows)
}

// Concatenate joins matrices over disjoint parts of steps, each with its rows in
// label order. A single part is returned as it is.
func Concatenate(steps Steps, parts []*Matrix) *Matrix {
	if len(parts) == 1 {
		return parts[0]
	}
	result := New(steps, UniteRows(parts))
	for _, part := range parts {
		offset, row := steps.CountThrough(part.Steps.Start-1), 0
		for partRow, set := range part.Labels {
			for !labels.Equal(result.Labels[row], set) {
				row++
			}
			result.CopyRow(row, offset, part, partRow)
		}
	}
	return result
}

// ExceedsBytes reports whether joining parts, with rows in any order, would allocate over maxBytes
// of points. That can be far more than the parts have, since each row gets every step.
func ExceedsBytes(steps Steps, parts []*Matrix, maxBytes int64) bool {
	maxRowCount, totalRowCount := maxBytes/8/int64(max(steps.Count, 1)), 0
	for _, part := range parts {
		totalRowCount += part.RowCount()
	}
	if len(parts) < 2 || int64(totalRowCount) <= maxRowCount {
		return false
	}
	rows := map[labels.Labels]bool{}
	for _, part := range parts {
		for _, row := range part.ExpandLabels().Labels {
			rows[row] = true
			if int64(len(rows)) > maxRowCount {
				return true
			}
		}
	}
	return false
}

// UniteRows returns the labels of the concatenation of parts.
func UniteRows(parts []*Matrix) (rows []labels.Labels) {
	for _, part := range parts {
		rows = uniteSorted(rows, part.Labels)
	}
	return slices.Clip(rows)
}

// uniteSorted returns the union of two sorted lists. It may be one of them.
func uniteSorted(first, second []labels.Labels) []labels.Labels {
	if len(first) == 0 || slices.EqualFunc(first, second, labels.Equal) {
		return second
	}
	united := make([]labels.Labels, 0, max(len(first), len(second)))
	for len(first) > 0 && len(second) > 0 {
		switch {
		case labels.Equal(first[0], second[0]):
			united, first, second = append(united, second[0]), first[1:], second[1:]
		case labels.Compare(first[0], second[0]) < 0:
			united, first = append(united, first[0]), first[1:]
		default:
			united, second = append(united, second[0]), second[1:]
		}
	}
	return append(append(united, first...), second...)
}

// SelectSteps returns the points at steps, which are a contiguous part of m.Steps,
// without the rows that have none there. m has no histograms and no empty row.
func (m *Matrix) SelectSteps(steps Steps) *Matrix {
	if steps == m.Steps {
		return m
	}
	from := m.Steps.CountThrough(steps.Start - 1)
	result := &Matrix{Steps: steps, Labels: make([]labels.Labels, 0, m.RowCount()), Values: make([]float64, 0, m.RowCount()*steps.Count)}
	for row, set := range m.Labels {
		if points := m.Row(row)[from:][:steps.Count]; slices.ContainsFunc(points, func(point float64) bool { return !IsAbsent(point) }) {
			result.Labels, result.Values = append(result.Labels, set), append(result.Values, points...)
		}
	}
	return result
}

// CopyRow copies a row of source to a row of m, from the step with index offset on.
func (m *Matrix) CopyRow(row, offset int, source *Matrix, sourceRow int) {
	copy(m.Row(row)[offset:], source.Row(sourceRow))
	for step := 0; source.Histograms != nil && step < source.Steps.Count; step++ {
		if point := source.Histogram(sourceRow, step); point != nil {
			m.SetHistogram(row, offset+step, point)
		}
	}
}
