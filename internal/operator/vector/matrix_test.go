package vector

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
)

// Packages operator and query compare these operators with Prometheus's engine.

var absent = matrix.Absent

// newMatrix returns two steps of the series that rows gives by label text.
func newMatrix(t *testing.T, rows map[string][2]float64) *matrix.Matrix {
	result := matrix.New(matrix.Steps{Interval: 1000, Count: 2}, nil)
	for text, points := range rows {
		set, err := parser.NewParser(parser.Options{}).ParseMetric(text)
		require.NoError(t, err)
		copy(result.AppendRow(set), points[:])
	}
	return result
}

func formatMatrix(m *matrix.Matrix, err error) string {
	if err != nil {
		return err.Error()
	}
	m = m.SortRows()
	var text strings.Builder
	for row, set := range m.Labels {
		text.WriteString(set.String())
		for _, point := range m.Row(row) {
			if matrix.IsAbsent(point) {
				text.WriteString(" _")
			} else {
				fmt.Fprint(&text, " ", point)
			}
		}
		text.WriteString(";")
	}
	return text.String()
}

func TestBinary(t *testing.T) {
	operands := map[string]*matrix.Matrix{
		"m": newMatrix(t, map[string][2]float64{`m{i="a",c="1"}`: {1, 2}, `m{i="a",c="2"}`: {3, absent}, `m{i="b",c="1"}`: {5, 6}}),
		// The version of a changes between the steps.
		"version": newMatrix(t, map[string][2]float64{`version{i="a",v="old"}`: {2, absent}, `version{i="a",v="new"}`: {absent, 4}}),
		"none":    newMatrix(t, nil),
	}
	for text, expected := range map[string]string{
		`m * on (i) group_left (v) version`: `{c="1", i="a", v="new"} _ 8;{c="1", i="a", v="old"} 2 _;{c="2", i="a", v="old"} 6 _;`,
		`version - on (i) group_right () m`: `{c="1", i="a"} 1 2;{c="2", i="a"} -1 _;`,
		`version > on (i) group_right () m`: `{__name__="m", c="1", i="a"} 2 4;`,
		`m unless on (i) version`:           `{__name__="m", c="1", i="b"} 5 6;`,
		`version and ignoring (v, c) m`:     `{__name__="version", i="a", v="new"} _ 4;{__name__="version", i="a", v="old"} 2 _;`,
		`version or on () m`:                `{__name__="version", i="a", v="new"} _ 4;{__name__="version", i="a", v="old"} 2 _;`,
		`none / on (i) m`:                   ``,
		`m < on (i) version`:                `multiple matches for labels: many-to-one matching must be explicit (group_left/group_right) (duplicate-match)`,
		`version / on (i) m`: `found duplicate series for the match group {i="a"} on the right hand-side of the operation: ` +
			`[{__name__="m", c="1", i="a"}, {__name__="m", c="2", i="a"}];many-to-many matching not allowed: matching labels must be unique on one side (duplicate-match)`,
	} {
		tree, err := parser.NewParser(parser.Options{}).ParseExpr(text)
		require.NoError(t, err)
		e := tree.(*parser.BinaryExpr)
		require.Equal(t, expected, formatMatrix(Binary(e.Op, e.VectorMatching, e.ReturnBool, operands[e.LHS.String()], operands[e.RHS.String()])), text)
	}
}

func TestDroppedNamesMergeUnlessTheyOverlap(t *testing.T) {
	require.Equal(t, `{} -1 -2;`, formatMatrix(Negate(newMatrix(t, map[string][2]float64{`a`: {1, absent}, `b`: {absent, 2}}))))
	_, err := Negate(newMatrix(t, map[string][2]float64{`a`: {1, 1}, `b`: {absent, 2}}))
	require.ErrorIs(t, err, ErrDuplicateLabelSet)
}

func TestSignChangeNeverRemovesANaN(t *testing.T) {
	negativeMarker := math.Float64frombits(matrix.AbsentBits | 1<<63)
	require.Equal(t, `{} NaN _;`, formatMatrix(Call("abs", newMatrix(t, map[string][2]float64{`a`: {negativeMarker, absent}}))))
}

func TestAggregateIsExactWithAnyStepCount(t *testing.T) {
	for _, stepCount := range []int{1, minVectorStepCount} {
		input := matrix.New(matrix.Steps{Interval: 1, Count: stepCount}, nil)
		for i, value := range []float64{1e100, 1e50, 1, absent, -1e100, -1e50} {
			copy(input.AppendRow(labels.FromStrings("i", fmt.Sprint(i))), slices.Repeat([]float64{value}, stepCount))
		}
		for op, expected := range map[parser.ItemType]float64{parser.SUM: 1, parser.AVG: 0.2, parser.COUNT: 5, parser.GROUP: 1, parser.MIN: -1e100, parser.MAX: 1e100} {
			result, err := Aggregate(op, nil, false, input)
			require.NoError(t, err)
			require.Equal(t, slices.Repeat([]float64{expected}, stepCount), result.Values, op.String())
		}
	}
}
