package graph

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// rowView gives the labels of the rows of a node that have had a point. Other rows may have none.
type rowView struct {
	rows vector.Rows
	// Within one numbering a row always has the same labels, and a view has all rows of those with a lower revision.
	numbering uint64
	revision  int
}

// lastNumbering is the source of rowView.numbering.
var lastNumbering atomic.Uint64

// table is the result of a node at some steps.
type table struct {
	rowView
	columns []*column
}

// labelIndex numbers label sets in the order of their insertion.
type labelIndex struct {
	vector.LabelIndex
	hasher vector.Hasher
}

func (x *labelIndex) insertLabels(set []labels.Label) int32 { return x.Insert(x.hasher.Hash(set)) }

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

func (m *membership) addRow(row, group int32) {
	m.groups, m.nextRows = padTo(m.groups, int(row)+1, noRow), padTo(m.nextRows, int(row)+1, noRow)
	m.firstRows = padTo(m.firstRows, int(group)+1, noRow)
	m.groups[row], m.nextRows[row], m.firstRows[group] = group, m.firstRows[group], row
}

func (m *membership) iterateGroup(group int32) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		if int(group) < len(m.firstRows) {
			for row := m.firstRows[group]; row != noRow && yield(row); {
				row = m.nextRows[row]
			}
		}
	}
}

// member is a row that has a point.
type member struct {
	row   int32
	point float64
}

// listMembers overwrites buffer with the rows of a group that have a point in input.
func (m *membership) listMembers(buffer []member, group int32, input *column) []member {
	buffer = buffer[:0]
	for row := range m.iterateGroup(group) {
		if point := input.getPoint(row); isPresent(point) {
			buffer = append(buffer, member{row, point})
		}
	}
	return buffer
}

// clearGroup removes the points of the rows of a group.
func (m *membership) clearGroup(group int32, output *columnWriter) {
	if output.base == emptyColumn {
		return
	}
	for row := range m.iterateGroup(group) {
		output.setPoint(row, matrix.Absent)
	}
}

func (m *membership) measureBytes() int64 {
	return 4 * int64(cap(m.groups)+cap(m.nextRows)+cap(m.firstRows))
}

// grouping is the binding of an operator that has one input, and one output row per group.
type grouping struct {
	membership
	output mappedRows
	index  labelIndex
}

func newGrouping(transform vector.Transform) grouping {
	return grouping{output: mappedRows{transform: transform}}
}

func (g *grouping) setInputRows(inputs []vector.Rows) { g.output.input = inputs[0] }

func (g *grouping) bindRow(_ int, row int32, set []labels.Label) error {
	group := g.index.insertLabels(g.output.transform(set))
	g.addRow(row, group)
	g.output.inputRows = padTo(g.output.inputRows, int(group)+1, row)
	return nil
}

func (g *grouping) getRows() vector.Rows { return g.output }

func (g *grouping) getGroupCount() int { return len(g.firstRows) }

func (g *grouping) findGroup(_ int, row int32) int32 { return g.groups[row] }

func (g *grouping) measureBytes() int64 {
	return g.membership.measureBytes() + g.index.MeasureBytes() + 4*int64(cap(g.output.inputRows))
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
	sets, indexes, buffer := make([]labels.Labels, len(rows)), make([]int, len(rows)), make([]labels.Label, 0, labelBufferLength)
	for i, row := range rows {
		buffer = all.ReadLabels(buffer, int(row))
		sets[i], indexes[i] = labels.New(buffer...), i
	}
	matrix.SortByLabels(indexes, sets)
	sorted := make([]labeledRow, len(rows))
	for i, index := range indexes {
		sorted[i] = labeledRow{rows[index], sets[index]}
	}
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

// getRanks returns the position of some rows, those of members among them, in label order. It sorts only new rows.
func (o *labelOrder) getRanks(rows vector.Rows, members []member) []int32 {
	o.ranks = padTo(o.ranks, rows.RowCount(), noRow)
	var added []int32
	for _, member := range members {
		if o.ranks[member.row] == noRow {
			added = append(added, member.row)
		}
	}
	if len(added) == 0 {
		return o.ranks
	}
	merged, rest := make([]int32, 0, rows.RowCount()), o.sortedRows
	for _, next := range sortByLabels(rows, added) {
		count, _ := slices.BinarySearchFunc(rest, next.row, func(a, b int32) int { return o.compareRows(rows, a, b) })
		merged, rest = append(append(merged, rest[:count]...), next.row), rest[count:]
	}
	o.sortedRows = append(merged, rest...)
	for rank, row := range o.sortedRows {
		o.ranks[row] = int32(rank)
	}
	return o.ranks
}
