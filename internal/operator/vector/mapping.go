package vector

import (
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
)

// Mapping assigns each input row to an output row. Output rows are numbered in
// order of first use. A one-to-one Mapping holds no arrays.
type Mapping struct {
	// OutputCount is the number of output rows.
	OutputCount int
	// The input rows of output o are members[offsets[o]:offsets[o+1]].
	offsets, members []int32
}

// BindMapping maps together the rows whose labels are equal after transform.
func BindMapping(rows Rows, transform Transform) Mapping {
	mapping, _ := bindIndexedMapping(rows, transform)
	return mapping
}

func bindIndexedMapping(rows Rows, transform Transform) (Mapping, *LabelIndex) {
	var hasher Hasher
	var set []labels.Label
	targets := make([]int32, rows.RowCount())
	index := newLabelIndex(len(targets))
	for row := range targets {
		set = transform(rows.ReadLabels(set, row))
		targets[row] = index.Insert(hasher.Hash(set))
	}
	return newMapping(targets, len(index.hashes)), index
}

// newMapping inverts targets, which must number outputs in order of first use.
func newMapping(targets []int32, outputCount int) Mapping {
	if outputCount == len(targets) {
		return Mapping{OutputCount: outputCount}
	}
	offsets, members := make([]int32, outputCount+2), make([]int32, len(targets))
	for _, target := range targets {
		offsets[target+2]++
	}
	for i := 2; i < len(offsets); i++ {
		offsets[i] += offsets[i-1]
	}
	for row, target := range targets {
		members[offsets[target+1]] = int32(row)
		offsets[target+1]++
	}
	return Mapping{OutputCount: outputCount, offsets: offsets[:outputCount+1], members: members}
}

// IsIdentity reports whether output row i is input row i alone, for every i.
func (m *Mapping) IsIdentity() bool { return m.members == nil }

// FirstInput returns the first input row of an output row.
func (m *Mapping) FirstInput(output int) int {
	if m.IsIdentity() {
		return output
	}
	return int(m.members[m.offsets[output]])
}

// Bytes returns the size of the arrays.
func (m *Mapping) Bytes() int { return 4 * (len(m.offsets) + len(m.members)) }

// listInputs returns the input rows of an output row. single is scratch space.
func (m *Mapping) listInputs(output int, single *[1]int32) []int32 {
	if m.IsIdentity() {
		single[0] = int32(output)
		return single[:]
	}
	return m.members[m.offsets[output]:m.offsets[output+1]]
}

// Merge combines the rows that have the same output row. It fails with
// ErrDuplicateLabelSet if two of them have a point at the same step.
func (m *Mapping) Merge(input Points, arena *Arena) (Points, error) {
	var err error
	output := m.overlay(input, arena, func(int, int) bool {
		err = ErrDuplicateLabelSet.Errorf("vector cannot contain metrics with the same labelset")
		return false
	})
	return output, err
}

// overlay gives each output row, at each step, the first point among its input
// rows. For every further point it calls onDuplicate, if that is not nil, and
// stops when that returns false. The result may be input itself.
func (m *Mapping) overlay(input Points, arena *Arena, onDuplicate func(output, step int) bool) Points {
	if m.IsIdentity() {
		return input
	}
	result := Points{arena.Allocate(m.OutputCount * input.StepCount), input.StepCount}
	for output := range m.OutputCount {
		inputs, merged := m.members[m.offsets[output]:m.offsets[output+1]], result.Row(output)
		copy(merged, input.Row(int(inputs[0])))
		for _, row := range inputs[1:] {
			for step, point := range input.Row(int(row)) {
				switch {
				case matrix.IsAbsent(point):
				case matrix.IsAbsent(merged[step]):
					merged[step] = point
				case onDuplicate != nil && !onDuplicate(output, step):
					return result
				}
			}
		}
	}
	return result
}
