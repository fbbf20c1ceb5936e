package query

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/matrix"
)

// selectRanked is topk and bottomk, with one k per step, over rows in label
// order. The rows of a single step are ordered by group, and then by rank.
func selectRanked(aggregation *parser.AggregateExpr, ks []float64, input *matrix.Matrix) (*matrix.Matrix, error) {
	switch lowest, highest := slices.Min(ks), slices.Max(ks); {
	case math.IsNaN(highest):
		return nil, ErrEvaluation.Errorf("Parameter value is NaN")
	case highest < 1:
		return matrix.New(input.Steps, nil), nil
	case lowest <= math.MinInt64:
		return nil, ErrEvaluation.Errorf("Scalar value %v underflows int64", lowest)
	case highest >= math.MaxInt64:
		return nil, ErrEvaluation.Errorf("Scalar value %v overflows int64", highest)
	}
	groupLabels, members := groupRows(aggregation, input)
	descending := aggregation.Op == parser.TOPK
	if input.Steps.Count == 1 {
		return input.SelectRows(rankRows(groupLabels, members, input.Values, int(ks[0]), descending)), nil
	}
	if input.Histograms == nil && isWithinRanks(input, members, ks) {
		return input, nil
	}
	result := matrix.New(input.Steps, input.Labels)
	for from, to := 0, 0; from < len(ks); from = to {
		k := int(ks[from])
		for to < len(ks) && int(ks[to]) == k {
			to++
		}
		if k < 1 {
			continue
		}
		spec := cell.Spec{Merge: cell.BottomK, K: min(k, max(1, input.RowCount()))}
		if descending {
			spec.Merge = cell.TopK
		}
		if err := copyRanked(result, input, members, spec, from, to); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// isWithinRanks reports whether no group has more than k points at any step, as
// in the rows of a top-k summary.
func isWithinRanks(input *matrix.Matrix, members [][]int, ks []float64) bool {
	counts := make([]float64, len(ks))
	for _, rows := range members {
		clear(counts)
		for _, row := range rows {
			for step, point := range input.Row(row) {
				if matrix.IsAbsent(point) {
					continue
				}
				counts[step]++
				if counts[step] > ks[step] {
					return false
				}
			}
		}
	}
	return true
}

// rankRows returns the k best rows of each group, given one value per row.
func rankRows(groupLabels []labels.Labels, members [][]int, values []float64, k int, descending bool) []int {
	groups := listIndexes(len(members))
	slices.SortFunc(groups, func(a, b int) int { return labels.Compare(groupLabels[a], groupLabels[b]) })
	var ranked []int
	for _, group := range groups {
		rows := slices.DeleteFunc(members[group], func(row int) bool { return matrix.IsAbsent(values[row]) })
		slices.SortStableFunc(rows, func(a, b int) int { return compareRanks(values[a], values[b], descending) })
		ranked = append(ranked, rows[:min(k, len(rows))]...)
	}
	return ranked
}

// copyRanked copies the selected points of the steps in [from, to) to result.
func copyRanked(result, input *matrix.Matrix, members [][]int, spec cell.Spec, from, to int) error {
	table := cell.NewTable(spec, input.Steps.Slice(from, to))
	for _, rows := range members {
		group := table.AppendGroups(input.Labels[rows[0]]) // Any labels that are unique will do.
		for _, row := range rows {
			table.AddRankedRange(group, 0, input.Row(row)[from:to], func() labels.Labels { return input.Labels[row] })
		}
	}
	selected, err := table.Finalize(cell.Output{})
	if err != nil {
		return err
	}
	for selectedRow, set := range selected.Labels {
		row, _ := slices.BinarySearchFunc(input.Labels, set, labels.Compare)
		copy(result.Row(row)[from:to], selected.Row(selectedRow))
	}
	return nil
}
