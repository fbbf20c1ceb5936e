package exactsum

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// generateTerms draws terms from one of several distributions, some of which
// force spills, cancellation, ties, overflow and subnormal results.
func generateTerms(random *rand.Rand) []float64 {
	generators := []func() float64{
		func() float64 { return random.Float64() * 1000 },
		func() float64 { return float64(random.IntN(20) - 10) },
		func() float64 { return math.Ldexp(random.NormFloat64(), random.IntN(200)-100) },
		func() float64 { return math.Ldexp(float64(random.IntN(7)-3), 53*random.IntN(4)) },
		func() float64 { return math.Ldexp(random.Float64()-0.5, random.IntN(2098)-1074) },
		func() float64 { return math.Ldexp(float64(random.IntN(9)-4), -1074+random.IntN(3)*26) },
		func() float64 { return math.MaxFloat64 * float64(random.IntN(5)-2) / 2 },
		func() float64 { return math.Copysign(0, random.NormFloat64()) },
	}
	first, second := generators[random.IntN(len(generators))], generators[random.IntN(len(generators))]
	terms := make([]float64, 1+random.IntN(24))
	for i := range terms {
		switch choice := random.IntN(400); {
		case choice == 0:
			terms[i] = []float64{math.NaN(), math.Inf(1), math.Inf(-1)}[random.IntN(3)]
		case choice < 40 && i > 0:
			terms[i] = -terms[random.IntN(i)]
		case choice < 300:
			terms[i] = first()
		default:
			terms[i] = second()
		}
	}
	return terms
}

// divideWithBig is the reference: the exact sum over divisor, rounded once.
func divideWithBig(terms []float64, divisor int64) float64 {
	sum, nonFinite := new(big.Float).SetPrec(2300), 0.0
	for _, term := range terms {
		if term*0 != 0 {
			nonFinite += term
		} else {
			sum.Add(sum, big.NewFloat(term))
		}
	}
	if math.IsNaN(nonFinite) {
		return math.NaN()
	} else if nonFinite != 0 || sum.Sign() == 0 {
		return nonFinite
	}
	quotient, _ := sum.Rat(nil)
	result, _ := quotient.Quo(quotient, big.NewRat(divisor, 1)).Float64()
	return math.Copysign(result, float64(sum.Sign()))
}

func requireSameBits(t *testing.T, expected, actual float64, terms []float64) {
	t.Helper()
	if math.Float64bits(expected) != math.Float64bits(actual) {
		t.Fatalf("expected %x, got %x for terms %x", expected, actual, terms)
	}
}

func TestSumOfContractExample(t *testing.T) {
	var sum Sum
	sum.AddAll([]float64{1e100, 1e50, 1, -1e100, -1e50})
	require.Equal(t, 1.0, sum.Round())
}

func TestSumEqualsBigArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var sum Sum
	for range 20_000 {
		terms, retracted := generateTerms(random), generateTerms(random)
		sum.Reset()
		for _, term := range retracted {
			sum.Add(term)
		}
		sum.AddAll(terms)
		for _, term := range retracted {
			sum.Retract(term)
		}
		requireSameBits(t, divideWithBig(terms, 1), sum.Round(), terms)
		divisor := 1 + random.Int64N(1<<random.IntN(62))
		requireSameBits(t, divideWithBig(terms, divisor), sum.Mean(divisor), terms)
	}
}

func TestSumOfRowsSkipsAbsentPoints(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		terms := generateTerms(random)
		var values []float64
		var rows []int32
		for _, term := range terms {
			rows = append(rows, int32(len(values)/2), int32(len(values)/2+1))
			values = append(values, matrix.Absent, 1, term, 1)
		}
		var sum Sum
		require.EqualValues(t, len(terms), sum.AddRows(values, 2, rows))
		requireSameBits(t, divideWithBig(terms, 1), sum.Round(), terms)
	}
}

func TestDivideWordsRoundsTies(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 30_000 {
		high := float64(1<<52 + random.Int64N(1<<52))
		low, divisor := float64(random.IntN(33)-16)/8, 1+random.Int64N(12)
		terms := []float64{high, low}
		requireSameBits(t, divideWithBig(terms, divisor), DivideWords(high, low, divisor), terms)
	}
}

func transferVector(t *testing.T, source *Vector) *Vector {
	var encoder wire.Encoder
	source.Encode(&encoder, 0, source.Len())
	decoder, decoded := wire.NewDecoder(encoder.Bytes), &Vector{}
	decoded.Grow(source.Len())
	decoded.Decode(decoder, 0, source.Len())
	require.NoError(t, decoder.Finish())
	return decoded
}

// buildVector adds columns[i] to element i, through a randomly chosen method.
func buildVector(random *rand.Rand, columns [][]float64) *Vector {
	vector := &Vector{}
	vector.Grow(len(columns))
	rows := make([]int32, len(columns))
	for depth := range 24 {
		terms := make([]float64, len(columns))
		for i, column := range columns {
			if rows[i], terms[i] = int32(i), matrix.Absent; depth < len(column) {
				terms[i] = column[depth]
			}
		}
		if random.IntN(2) == 0 {
			vector.AddRange(0, terms)
		} else {
			vector.AddScattered(0, 1, rows, terms)
		}
	}
	return vector
}

func TestVectorMergesAndRetractsExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 600 {
		length := 1 + random.IntN(40)
		var parts [3][][]float64
		total := &Vector{}
		total.Grow(length)
		for part := range parts {
			for range length {
				terms := generateTerms(random)
				parts[part] = append(parts[part], terms[:len(terms)*min(random.IntN(8), 1)])
			}
			total.Merge(0, transferVector(t, buildVector(random, parts[part])), 0, 1, length)
		}
		total.Retract(0, buildVector(random, parts[1]), 0, 1, length)
		sums, means := make([]float64, length), make([]float64, length)
		total.Round(sums, 0, 1)
		transferVector(t, total).Mean(means, 0, 1)
		for i := range length {
			terms := slices.Concat(parts[0][i], parts[2][i])
			expectedSum, expectedMean := matrix.Absent, matrix.Absent
			if len(terms) > 0 {
				expectedSum, expectedMean = divideWithBig(terms, 1), divideWithBig(terms, int64(len(terms)))
			}
			requireSameBits(t, expectedSum, sums[i], terms)
			requireSameBits(t, expectedMean, means[i], terms)
		}
	}
}

func TestVectorReleasesSpills(t *testing.T) {
	var total, part Vector
	total.Grow(2)
	part.Grow(2)
	part.AddRange(0, []float64{math.NaN(), math.Inf(1)})
	total.AddRange(0, []float64{1, 2})
	total.Merge(0, &part, 0, 1, 2)
	require.Empty(t, total.freeSpills)
	total.Retract(0, &part, 0, 1, 1)
	total.Clear(1, 2)
	require.Len(t, total.freeSpills, 2)
	require.Equal(t, []float64{1, 0}, total.high)
}

func TestWideSurvivesRepeatedDoubling(t *testing.T) {
	var accumulator wide
	accumulator.add(0x1.fffffffffffffp-900, 1)
	for range 200 {
		twin := accumulator
		twin.digits = slices.Clone(twin.digits)
		accumulator.merge(&twin, 1)
	}
	require.Equal(t, 0x1.fffffffffffffp-700, accumulator.divide(1))
}

func FuzzVectorDecode(f *testing.F) {
	f.Add([]byte{6, 0, 0, 0, 68, 2, 1, 1})
	f.Fuzz(func(_ *testing.T, data []byte) {
		var vector, total Vector
		vector.Grow(2)
		total.Grow(2)
		vector.Decode(wire.NewDecoder(data), 0, 2)
		total.Retract(0, &vector, 0, 1, 2)
		total.Mean(make([]float64, 2), 0, 1)
	})
}

func generateRates(count int) []float64 {
	random := rand.New(rand.NewPCG(4, 4))
	terms := make([]float64, count)
	for i := range terms {
		terms[i] = math.Exp(3 * random.NormFloat64())
	}
	return terms
}

func BenchmarkVector(b *testing.B) {
	const length = 241
	terms, rows := generateRates(length), make([]int32, length)
	for i := range rows {
		rows[i] = int32(i / 3)
	}
	var source, target Vector
	source.Grow(length)
	target.Grow(length)
	source.AddRange(0, terms)
	results := make([]float64, length)
	for _, operation := range []struct {
		name string
		run  func()
	}{
		{"AddRange", func() { target.AddRange(0, terms) }},
		{"AddScattered", func() { target.AddScattered(0, 1, rows, terms) }},
		{"Merge", func() { target.Merge(0, &source, 0, 1, length) }},
		{"Round", func() { target.Round(results, 0, 1) }},
		{"Mean", func() { target.Mean(results, 0, 1) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if i%4096 == 0 {
					target.Clear(0, length)
					for range 7 {
						target.AddRange(0, terms)
					}
				}
				operation.run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/length, "ns/element")
		})
	}
}

func TestAddRowsSurvivesAnIntermediateOverflow(t *testing.T) {
	var v Vector
	v.Grow(9)
	terms := slices.Concat(slices.Repeat([]float64{math.MaxFloat64}, 9), slices.Repeat([]float64{-math.MaxFloat64}, 9))
	v.AddRows(0, terms, 9, []int32{0, 0})
	v.AddRows(0, terms, 9, []int32{1})
	results := make([]float64, 9)
	v.Round(results, 0, 1)
	require.Equal(t, terms[:9], results)
}
