package matrix

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Sparse holds only the float points that are present. The result of a top-k
// query can have a hundred times more that are absent.
type Sparse struct {
	Steps  Steps
	labels []labels.Labels
	// runs are in the order of rows, and then of steps.
	runs   []run
	values []float64
}

// run is count consecutive points of one row. The first is values[offset].
type run struct{ row, step, count, offset int32 }

// NewSparse copies the first stepCount steps of m, which has its rows in label
// order, no histograms, and fewer than 2^31 points.
func NewSparse(m *Matrix, stepCount int) *Sparse {
	s := &Sparse{Steps: m.Steps.Slice(0, stepCount), labels: m.Labels, runs: make([]run, 0, m.RowCount())}
	pointCount := 0
	for row := range m.Labels {
		points := m.Row(row)[:stepCount]
		for step := 0; step < len(points); step++ {
			first := step
			for step < len(points) && !IsAbsent(points[step]) {
				step++
			}
			if step > first {
				s.runs = append(s.runs, run{int32(row), int32(first), int32(step - first), int32(pointCount)})
				pointCount += step - first
			}
		}
	}
	s.values = make([]float64, 0, pointCount)
	for _, r := range s.runs {
		s.values = append(s.values, m.Row(int(r.row))[r.step:][:r.count]...)
	}
	return s
}

// MeasureBytes returns the approximate size of s.
func (s *Sparse) MeasureBytes() int {
	size := 8*cap(s.values) + 16*cap(s.runs)
	for _, set := range s.labels {
		size += 16 + int(set.ByteSize())
	}
	return size
}

// Extend returns the matrix over steps that ends with tail, and has the points of s
// before it. s must cover those steps. The rows of tail and of the result are in
// label order, and none is empty.
func (s *Sparse) Extend(steps Steps, tail *Matrix) *Matrix {
	tailStart := steps.Count - tail.Steps.Count
	from := int32(s.Steps.CountThrough(steps.Start - 1))
	to := from + int32(tailStart)
	// The runs are clipped to [from, to), and get the indexes of the result.
	runs, rows := make([]run, 0, len(s.runs)), make([]labels.Labels, 0, len(s.labels))
	tailRows, previousRow := make([]int, 0, tail.RowCount()), int32(-1)
	for _, r := range s.runs {
		first, end := max(r.step, from), min(r.step+r.count, to)
		if first >= end {
			continue
		}
		if r.row != previousRow {
			set := s.labels[r.row]
			for len(tailRows) < tail.RowCount() && labels.Compare(tail.Labels[len(tailRows)], set) < 0 {
				rows, tailRows = append(rows, tail.Labels[len(tailRows)]), append(tailRows, len(rows))
			}
			if len(tailRows) < tail.RowCount() && labels.Equal(tail.Labels[len(tailRows)], set) {
				tailRows = append(tailRows, len(rows))
			}
			rows, previousRow = append(rows, set), r.row
		}
		runs = append(runs, run{int32(len(rows) - 1), first - from, end - first, r.offset + first - r.step})
	}
	for _, set := range tail.Labels[len(tailRows):] {
		rows, tailRows = append(rows, set), append(tailRows, len(rows))
	}
	result := New(steps, slices.Clip(rows))
	for _, r := range runs {
		copy(result.Row(int(r.row))[r.step:], s.values[r.offset:][:r.count])
	}
	for tailRow, row := range tailRows {
		result.copyRow(row, tailStart, tail, tailRow)
	}
	return result
}
