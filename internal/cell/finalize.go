package cell

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
)

// Finalize rounds the cells. The rows of the result are non-empty and in label order,
// unless output.IsUnordered. For TopK and BottomK they are the member series, not the groups.
func (t *Table) Finalize(output Output) (*matrix.Matrix, error) {
	if _, isRanked := t.cells.pages[0].(*rankStorage); isRanked {
		rows := NewTable(Spec{Merge: Rows}, t.steps)
		for _, page := range t.cells.pages {
			page.(*rankStorage).copyMembers(rows)
		}
		return rows.Finalize(output)
	}
	numberingID := t.numberingID
	if t.dictionary == nil {
		t, numberingID = NewDictionary().convertTable(t), 0
	}
	groups, indexes := t.listOccupiedGroups()
	groups.numberingID = numberingID
	result, rows := groups.newMatrix(t.steps, output, t.dictionary.getRanks)
	for i, row := range rows {
		page, first := t.cells.locate(int(indexes[i]))
		if !page.finalize(result.Row(int(row)), first, 1, output) {
			return nil, newDuplicateError(result.Labels[row])
		}
		if err := finalizeHistograms(result, int(row), page, first, output); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// newMatrix returns a matrix of the distinct, numbered groups, and the row of
// each group. The caller sets every point.
func (g groupList) newMatrix(steps matrix.Steps, output Output, getRanks func() labelRanks) (result *matrix.Matrix, rows []int32) {
	if output.IsUnordered {
		rows = listIntegers(0, g.count)
	} else {
		rows = getRanks().listRows(g.numbers)
	}
	result = &matrix.Matrix{Steps: steps, Labels: make([]labels.Labels, g.count), Values: make([]float64, g.count*steps.Count)}
	for i, row := range rows {
		result.Labels[row] = g.getLabels(i)
	}
	if g.numberingID != 0 {
		result.Numbering, result.Numbers = g.numberingID, make([]int32, g.count)
		for i, row := range rows {
			result.Numbers[row] = g.numbers[i]
		}
	}
	return result, rows
}

func newDuplicateError(set labels.Labels) error {
	return ErrDuplicateLabelSet.Errorf("vector cannot contain metrics with the same labelset: %s", set)
}

// listIntegers returns the integers in [from, to).
func listIntegers(from, to int) []int32 {
	integers := make([]int32, to-from)
	for i := range integers {
		integers[i] = int32(from + i)
	}
	return integers
}

// Concatenate is matrix.Concatenate for parts that were finalized with output.
func Concatenate(steps matrix.Steps, parts []*matrix.Matrix, output Output) *matrix.Matrix {
	if len(parts) < 2 || !output.IsUnordered {
		return matrix.Concatenate(steps, parts)
	}
	numbering := parts[0].Numbering
	if numbering == 0 || slices.ContainsFunc(parts, func(part *matrix.Matrix) bool { return part.Numbering != numbering || part.Histograms != nil }) {
		sorted := make([]*matrix.Matrix, len(parts))
		for i, part := range parts {
			sorted[i] = part.SortRows()
		}
		return matrix.Concatenate(steps, sorted)
	}
	// rows has the row of each number, plus one.
	var rows []int32
	numbers, sets := make([]int32, 0, parts[0].RowCount()), make([]labels.Labels, 0, parts[0].RowCount())
	for _, part := range parts {
		for row, number := range part.Numbers {
			rows = ensureLength(rows, int(number)+1)
			if rows[number] == 0 {
				numbers, sets = append(numbers, number), append(sets, part.Labels[row])
				rows[number] = int32(len(numbers))
			}
		}
	}
	result := matrix.New(steps, sets)
	result.Numbering, result.Numbers = numbering, numbers
	for _, part := range parts {
		offset := steps.CountThrough(part.Steps.Start - 1)
		for row, number := range part.Numbers {
			copy(result.Row(int(rows[number]) - 1)[offset:], part.Row(row))
		}
	}
	return result
}
