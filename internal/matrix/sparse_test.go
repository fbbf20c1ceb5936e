package matrix

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// selectSteps returns the steps with indexes in [from, to), and the rows that have a point there.
func selectSteps(m *Matrix, from, to int) *Matrix {
	result := New(m.Steps.Slice(from, to), nil)
	for row, set := range m.Labels {
		copy(result.AppendRow(set), m.Row(row)[from:to])
	}
	return result.SortRows()
}

func TestExtendRestoresTheSelectedSteps(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		whole := New(Steps{Start: 1000, Interval: 15, Count: 20}, nil)
		for row := range random.IntN(8) {
			points, presentShare := whole.AppendRow(labels.FromStrings("row", fmt.Sprint(row))), math.Pow(random.Float64(), 3)
			for step := range points {
				if random.Float64() < presentShare {
					points[step] = random.Float64()
				}
			}
		}
		from := random.IntN(10)
		tailStart := from + 1 + random.IntN(8)
		sparse := NewSparse(selectSteps(whole, 0, 19), tailStart+random.IntN(2))
		expected := selectSteps(whole, from, 20)
		actual := sparse.Extend(expected.Steps, selectSteps(whole, tailStart, 20))
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual), "seed %d", seed)
	}
}
