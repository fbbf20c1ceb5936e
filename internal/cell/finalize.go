package cell

import (
	"slices"

	"panedb/internal/labelset"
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
	result, rows := groups.newMatrix(t.steps, output, t.dictionary.labels.GetView().GetSet, t.dictionary.getRanks)
	for i, row := range rows {
		page, first := t.cells.locate(int(indexes[i]))
		points := result.Row(int(row))
		from, to := findLiveRange(page, first, len(points))
		matrix.FillAbsent(points[:from])
		matrix.FillAbsent(points[to:])
		if !page.finalize(points[from:to], first+from, 1, output) {
			return nil, newDuplicateError(result.GetSet(int(row)))
		}
		if err := finalizeHistograms(result, int(row), page, first, output); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// newMatrix returns a matrix of the distinct, numbered groups, and the row of
// each group. The caller sets every point.
func (g groupList) newMatrix(steps matrix.Steps, output Output, getNumberedSet func(number int32) labelset.Set, getRanks func() labelRanks) (result *matrix.Matrix, rows []int32) {
	if output.IsUnordered {
		rows = listIntegers(0, g.count)
	} else {
		rows = getRanks().listRows(g.numbers)
	}
	result = &matrix.Matrix{Steps: steps, Values: make([]float64, g.count*steps.Count), Numbering: g.numberingID, Numbers: make([]int32, g.count), GetDeferredSet: getNumberedSet}
	for i, row := range rows {
		result.Numbers[row] = g.numbers[i]
	}
	if !output.DefersLabels {
		result = result.ExpandLabels()
	}
	return result, rows
}

func newDuplicateError(set labelset.Set) error {
	return ErrDuplicateLabelSet.Errorf("vector cannot contain metrics with the same labelset: %s", set.GetLabels())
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
	result, rows := uniteRows(parts)
	result.Steps, result.Values = steps, make([]float64, result.RowCount()*steps.Count)
	matrix.FillAbsent(result.Values)
	for i, part := range parts {
		offset := steps.CountThrough(part.Steps.Start - 1)
		for partRow, row := range rows[i] {
			result.CopyRow(int(row), offset, part, partRow)
		}
	}
	if output.DefersLabels {
		return result
	}
	return result.ExpandLabels()
}

// uniteRows returns the distinct rows of parts with deferred labels, and for each part the indexes of its rows in them.
// It reads no label if the parts have one numbering.
func uniteRows(parts []*matrix.Matrix) (result *matrix.Matrix, rows [][]int32) {
	rows = make([][]int32, len(parts))
	numbering := parts[0].Numbering
	if numbering == 0 || slices.ContainsFunc(parts, func(part *matrix.Matrix) bool { return part.Numbering != numbering }) {
		d := NewDictionary()
		d.labels.Share()
		for i, part := range parts {
			rows[i] = d.numberGroups(part.RowCount(), part.GetSet)
		}
		return &matrix.Matrix{Numbers: listIntegers(0, d.CountGroups()), GetDeferredSet: d.labels.GetView().GetSet}, rows
	}
	// origin locates a number in the first part that has it. row is its row in the result, plus one.
	type origin struct{ row, part, partRow int32 }
	var origins []origin
	result = &matrix.Matrix{Numbering: numbering, Numbers: make([]int32, 0, parts[0].RowCount())}
	for i, part := range parts {
		rows[i] = make([]int32, len(part.Numbers))
		for partRow, number := range part.Numbers {
			if origins = ensureLength(origins, int(number)+1); origins[number].row == 0 {
				result.Numbers = append(result.Numbers, number)
				origins[number] = origin{int32(len(result.Numbers)), int32(i), int32(partRow)}
			}
			rows[i][partRow] = origins[number].row - 1
		}
	}
	result.GetDeferredSet = func(number int32) labelset.Set {
		return parts[origins[number].part].GetSet(int(origins[number].partRow))
	}
	return result, rows
}
