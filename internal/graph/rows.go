package graph

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// table is the result of a node at some steps.
type table struct {
	rows vector.Rows
	// Within one numbering rows are only appended, so a row always has the same labels.
	numbering uint64
	columns   []*column
}

// lastNumbering is the source of table.numbering.
var lastNumbering atomic.Uint64

// mappedRows computes the labels of each row from those of an input row. Only sources
// and answers store labels.
type mappedRows struct {
	input     vector.Rows
	inputRows []int32
	transform vector.Transform
}

func (m mappedRows) RowCount() int { return len(m.inputRows) }

func (m mappedRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return m.transform(m.input.ReadLabels(buffer, int(m.inputRows[row])))
}

// labelBufferLength leaves room for the labels of both sides of a join.
const labelBufferLength = 48

const noRow = -1

// membership assigns rows to groups, and lists the rows of a group.
type membership struct {
	// groups and nextRows are indexed by row, and firstRows by group.
	groups, nextRows, firstRows []int32
}

// appendRow puts the next row in a group.
func (m *membership) appendRow(group int32) {
	for len(m.firstRows) <= int(group) {
		m.firstRows = append(m.firstRows, noRow)
	}
	m.nextRows = append(m.nextRows, m.firstRows[group])
	m.firstRows[group] = int32(len(m.groups))
	m.groups = append(m.groups, group)
}

// bindRows groups the rows that are new to m by their transformed labels.
func (m *membership) bindRows(rows vector.Rows, transform vector.Transform, index *vector.LabelIndex) {
	if len(m.groups) == rows.RowCount() {
		return
	}
	var hasher vector.Hasher
	set := make([]labels.Label, 0, labelBufferLength)
	for row, rowCount := len(m.groups), rows.RowCount(); row < rowCount; row++ {
		set = transform(rows.ReadLabels(set, row))
		m.appendRow(index.Insert(hasher.Hash(set)))
	}
}

func (m *membership) getFirstRow(group int32) int32 {
	if int(group) < len(m.firstRows) {
		return m.firstRows[group]
	}
	return noRow
}

// member is a row that has a point.
type member struct {
	row   int32
	point float64
}

// listMembers overwrites buffer with the rows of a group that have a point in input.
func (m *membership) listMembers(buffer []member, group int32, input *column) []member {
	buffer = buffer[:0]
	for row := m.getFirstRow(group); row != noRow; row = m.nextRows[row] {
		if point := input.getPoint(row); isPresent(point) {
			buffer = append(buffer, member{row, point})
		}
	}
	return buffer
}

// clearGroup removes the points of the rows of a group.
func (m *membership) clearGroup(group int32, output *columnWriter) {
	for row := m.getFirstRow(group); row != noRow && output.base != emptyColumn; row = m.nextRows[row] {
		output.setPoint(row, matrix.Absent)
	}
}

func (m *membership) measureBytes() int64 {
	return 4 * int64(cap(m.groups)+cap(m.nextRows)+cap(m.firstRows))
}

func isPresent(point float64) bool { return !matrix.IsAbsent(point) }

// grouping is the binding of an operator that has one input, and one output row per group.
type grouping struct {
	membership
	output mappedRows
	index  vector.LabelIndex
	// members is scratch space.
	members []member
}

func newGrouping(transform vector.Transform) grouping {
	return grouping{output: mappedRows{transform: transform}}
}

func (g *grouping) bindInputs(inputs []vector.Rows) error {
	boundCount := len(g.groups)
	g.output.input = inputs[0]
	g.bindRows(inputs[0], g.output.transform, &g.index)
	for row := boundCount; row < len(g.groups); row++ {
		if int(g.groups[row]) == len(g.output.inputRows) {
			g.output.inputRows = append(g.output.inputRows, int32(row))
		}
	}
	return nil
}

func (g *grouping) getRows() vector.Rows { return g.output }

func (g *grouping) getGroupCount() int { return len(g.firstRows) }

func (g *grouping) findGroup(_ int, row int32) int32 { return g.groups[row] }

func (g *grouping) measureBytes() int64 {
	return g.membership.measureBytes() + g.index.MeasureBytes() + 4*int64(cap(g.output.inputRows)) + 16*int64(cap(g.members))
}

// labeledRow is a row and its labels.
type labeledRow struct {
	row    int32
	labels labels.Labels
}

// sortByLabels returns some rows with their labels, in label order.
func sortByLabels(all vector.Rows, rows []int32) []labeledRow {
	if len(rows) == 0 {
		return nil
	}
	sorted, set := make([]labeledRow, len(rows)), make([]labels.Label, 0, labelBufferLength)
	stored, isStored := all.(vector.StoredRows)
	for i, row := range rows {
		if isStored {
			sorted[i] = labeledRow{row, stored[row]}
		} else {
			set = all.ReadLabels(set, int(row))
			sorted[i] = labeledRow{row, labels.New(set...)}
		}
	}
	slices.SortFunc(sorted, func(a, b labeledRow) int { return labels.Compare(a.labels, b.labels) })
	return sorted
}

// labelOrder compares rows by their labels.
type labelOrder struct {
	// sortedRows and ranks are inverse permutations of the rows that getRanks has seen.
	sortedRows, ranks []int32
	left, right       []labels.Label
}

func (o *labelOrder) compareRows(rows vector.Rows, a, b int32) int {
	o.left, o.right = rows.ReadLabels(o.left, int(a)), rows.ReadLabels(o.right, int(b))
	return slices.CompareFunc(o.left, o.right, func(a, b labels.Label) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Value, b.Value))
	})
}

// getRanks returns the position of each row in label order. It sorts only new rows.
func (o *labelOrder) getRanks(rows vector.Rows) []int32 {
	var added []int32
	for row := len(o.ranks); row < rows.RowCount(); row++ {
		added = append(added, int32(row))
	}
	if len(added) == 0 {
		return o.ranks
	}
	merged, rest := make([]int32, 0, rows.RowCount()), o.sortedRows
	for _, next := range sortByLabels(rows, added) {
		count, _ := slices.BinarySearchFunc(rest, next.row, func(a, b int32) int { return o.compareRows(rows, a, b) })
		merged, rest = append(append(merged, rest[:count]...), next.row), rest[count:]
	}
	o.sortedRows, o.ranks = append(merged, rest...), append(o.ranks, added...)
	for rank, row := range o.sortedRows {
		o.ranks[row] = int32(rank)
	}
	return o.ranks
}
