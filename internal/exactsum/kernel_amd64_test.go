package exactsum

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// runKernels returns the unrounded and the rounded outcome of random operations.
func runKernels(seed uint64) []byte {
	random := rand.New(rand.NewPCG(seed, 5))
	columns := make([][]float64, 1+random.IntN(70))
	var total Vector
	total.Grow(len(columns))
	for _, sign := range []int32{1, 1, -1} {
		for i := range columns {
			if columns[i] = generateTerms(random); random.IntN(20) > 0 {
				columns[i] = columns[i][:0]
				for range random.IntN(5) {
					columns[i] = append(columns[i], math.Exp(3*random.NormFloat64()))
				}
			}
		}
		total.combine(0, buildVector(random, columns), 0, 1, len(columns), sign)
	}
	terms, rows := make([]float64, 4*len(columns)), []int32{3, 0, 1, 3}[random.IntN(4):]
	for i := range terms {
		if terms[i] = random.NormFloat64(); random.IntN(10) == 0 {
			terms[i] = matrix.Absent
		} else if special := generateTerms(random); random.IntN(30) == 0 && len(special) > 0 {
			terms[i] = special[0]
		}
	}
	total.AddRows(0, terms, len(columns), rows)
	var encoder wire.Encoder
	converted := make([]Fixed, len(terms))
	encoder.Bytes = fmt.Append(nil, ChooseScale(terms[:1]).Convert(converted, terms, nil), converted)
	total.Encode(&encoder, 0, total.Len())
	results := make([]float64, total.Len())
	total.Round(results, 0, 1)
	encoder.Float64s(results)
	return encoder.Bytes
}

func TestVectorKernelsEqualPortableKernels(t *testing.T) {
	longtest.Skip(t)
	if !useVectors {
		t.Skip("the CPU has no AVX2")
	}
	hasWideVectors := useWideVectors
	defer func() { useVectors, useWideVectors = true, hasWideVectors }()
	for seed := range uint64(4000) {
		useVectors, useWideVectors = true, hasWideVectors && seed >= 2000
		vectorized := runKernels(seed)
		useVectors = false
		require.Equal(t, runKernels(seed), vectorized, "seed %d", seed)
	}
}
