package api

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func appendFloatWithStrconv(buffer []byte, value float64) []byte {
	format := byte('f')
	if magnitude := math.Abs(value); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
		format = 'e'
	}
	return strconv.AppendFloat(buffer, value, format, -1, 64)
}

func checkFloatText(t *testing.T, value float64) {
	var actualBuffer, expectedBuffer [64]byte
	actual, expected := appendFloat(actualBuffer[:1], value), appendFloatWithStrconv(expectedBuffer[:1], value)
	if string(actual) != string(expected) {
		t.Fatalf("bits %#x print as %q, expected %q", math.Float64bits(value), actual[1:], expected[1:])
	}
}

func TestFloatTextEqualsStrconv(t *testing.T) {
	checkNeighbors := func(value float64) {
		for _, neighbor := range []float64{value, -value, math.Nextafter(value, 0), math.Nextafter(value, math.Inf(1))} {
			checkFloatText(t, neighbor)
		}
	}
	for _, value := range []float64{0, math.NaN(), math.Inf(1), math.MaxFloat64, math.SmallestNonzeroFloat64} {
		checkNeighbors(value)
	}
	for exponent := -80; exponent <= 80; exponent++ {
		checkNeighbors(math.Ldexp(1, exponent))
		checkNeighbors(math.Pow10(exponent))
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 300_000 {
		checkFloatText(t, math.Float64frombits(random.Uint64()))
		checkNeighbors(math.Ldexp(1+random.Float64(), random.IntN(80)-24))
		// Few decimal digits give trailing zeros, and few binary digits give ties.
		short := float64(random.Uint64() >> (11 + random.IntN(53)))
		checkNeighbors(short / math.Pow10(random.IntN(23)))
		checkNeighbors(math.Ldexp(short, -random.IntN(60)))
	}
}

func FuzzFloatText(f *testing.F) {
	f.Add(0.1)
	f.Fuzz(checkFloatText)
}

func BenchmarkAppendFloat(b *testing.B) {
	random, values := rand.New(rand.NewPCG(1, 2)), make([]float64, 1<<16)
	for i := range values {
		values[i] = math.Exp(3 * random.NormFloat64())
	}
	for name, appendValue := range map[string]func([]byte, float64) []byte{"own": appendFloat, "strconv": appendFloatWithStrconv} {
		b.Run(name, func(b *testing.B) {
			buffer := make([]byte, 0, 64)
			for i := 0; b.Loop(); i++ {
				appendValue(buffer, values[i%len(values)])
			}
		})
	}
}
