package exactsum

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
)

func TestFixedSumsEqualFloatSums(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	special := []float64{0, math.Copysign(0, -1), matrix.Absent, math.NaN(), math.Inf(1), 5e-324, math.MaxFloat64}
	for range 5000 {
		const groupCount = 3
		width, center, spread := 1+random.IntN(2), random.IntN(2100)-1070, 1+random.IntN(90)
		rows := make([]int32, random.IntN(40))
		terms := make([]float64, len(rows)*width)
		var expected, actual Vector
		expected.Grow(groupCount * width)
		actual.Grow(groupCount * width)
		for i := range terms {
			if terms[i] = math.Ldexp(random.NormFloat64(), center-random.IntN(spread)); random.IntN(30) == 0 {
				terms[i] = special[random.IntN(len(special))]
			}
		}
		for i := range rows {
			rows[i] = random.Int32N(groupCount)
			expected.AddRange(int(rows[i])*width, terms[i*width:][:width])
		}
		scale, converted, sums := ChooseScale(terms[:len(terms)/4]), make([]Fixed, len(terms)), make([]Fixed, groupCount*width)
		for _, i := range scale.Convert(converted, terms, nil) {
			actual.Add(int(rows[int(i)/width])*width+int(i)%width, terms[i])
		}
		MergeScattered(sums, width, rows, converted, width)
		for index, sum := range sums {
			actual.AddFixed(index, sum, scale)
		}
		require.Equal(t, expected.Counts(), actual.Counts())
		actual.Retract(0, &expected, 0, 1, len(sums))
		for index := range sums {
			require.Zero(t, actual.Divide(index, 1), "terms %v", terms)
		}
	}
}

func TestFixedHoldsTheLargestCountOfTheLargestTerm(t *testing.T) {
	for _, term := range []float64{0x1.fffffffffffffp24, -0x1.fffffffffffffp24} {
		scale, power := ChooseScale([]float64{2}), make([]Fixed, 1)
		require.Equal(t, []int32{0}, scale.Convert(power, []float64{2 * term}, nil))
		require.Empty(t, scale.Convert(power, []float64{term}, nil))
		var sum Fixed
		for range 31 {
			sum.Merge(&power[0])
			power[0].Merge(&power[0])
		}
		var v Vector
		v.Grow(1)
		v.AddFixed(0, sum, scale)
		require.Equal(t, []int32{math.MaxInt32}, v.Counts())
		require.Equal(t, term, v.Divide(0, math.MaxInt32))
	}
}
