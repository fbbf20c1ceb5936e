package codec

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeBatch returns sequences of one length, and their encoding. Those near the
// ends of data are decoded by the portable code, and most others by the kernel.
func encodeBatch(random *rand.Rand, length int) (sequences [][]float64, data []byte, positions []uint32) {
	for range 1 + random.IntN(12) {
		values := generateValues(random, patterns[random.IntN(len(patterns))], length)
		for i := 1; i < length && random.IntN(4) == 0; i++ {
			values[random.IntN(length)] = specialValues[random.IntN(len(specialValues))]
		}
		if random.IntN(4) == 0 {
			for i := 1; i < length; i++ {
				values[i] += values[i-1]
			}
		}
		sequences, positions = append(sequences, values), append(positions, uint32(len(data)))
		data = new(Encoder).AppendFloats(data, values)
	}
	return sequences, append(data, make([]byte, 128*random.IntN(2))...), positions
}

func TestBatchDecodesEveryRangeBitForBit(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(13, 14)), new(BatchDecoder)
	for range 10000 {
		count := 1 + random.IntN(1<<random.IntN(10))
		sequences, data, positions := encodeBatch(random, count)
		from := random.IntN(count) * random.IntN(2)
		length := 1 + random.IntN(count-from)
		stride := length + random.IntN(3)
		expected := slices.Repeat([]float64{-7}, 8+len(sequences)*stride+8)
		actual := slices.Clone(expected)
		for i, values := range sequences {
			copy(expected[8+i*stride:], values[from:from+length])
		}
		mayHaveNaN, err := decoder.DecodeFloats(data, positions, from, length, actual[8:], stride)
		require.NoError(t, err)
		require.Equal(t, castToIntegers(expected), castToIntegers(actual))
		require.True(t, mayHaveNaN || !slices.ContainsFunc(actual, math.IsNaN))
	}
}

// The kernel sums differences in 32 bits if their magnitudes allow it.
func TestBatchDecodesDifferencesOfEveryMagnitude(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(19, 20)), new(BatchDecoder)
	draw := func(maxBitCount int) float64 {
		return float64(int64(1)<<random.IntN(maxBitCount)-1) * float64(1-2*random.IntN(2))
	}
	for range 50000 {
		expected, actual := make([]float64, MaxFrameLength), make([]float64, MaxFrameLength)
		value, difference, base, noise, order := draw(55), draw(26), draw(26), draw(26), 1+random.IntN(2)
		for i := range expected {
			if order == 1 {
				difference = 0
			}
			expected[i], difference = value, difference+base+noise*float64(min(random.IntN(4), 1))
			value += difference
		}
		data := append(new(Encoder).AppendFloats(make([]byte, 16), expected), make([]byte, 128)...)
		_, err := decoder.DecodeFloats(data, []uint32{16}, 0, len(actual), actual, 0)
		if err != nil || !slices.Equal(castToIntegers(expected), castToIntegers(actual)) {
			t.Fatalf("%v decoded as %v, error %v", expected, actual, err)
		}
	}
}

func TestBatchDecodesIntegers(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(15, 16)), new(BatchDecoder)
	for range 20000 {
		expected := generateFrameIntegers(random)
		data := new(Encoder).AppendIntegers(make([]byte, 16), expected)
		actual := make([]int64, len(expected))
		position, err := decoder.DecodeIntegers(append(data, make([]byte, 128)...), 16, actual)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, len(data), int(position))
	}
}

func TestMutatedBatchesStayWithinTheOutput(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(17, 18)), new(BatchDecoder)
	for range 10000 {
		length := 1 + random.IntN(200)
		_, data, positions := encodeBatch(random, length)
		data[min(int(positions[random.IntN(len(positions))])+random.IntN(8), len(data)-1)] = byte(random.Uint32())
		output := make([]float64, 8+len(positions)*length+8)
		if _, err := decoder.DecodeFloats(data, positions, 0, length, output[8:], length); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
		require.Equal(t, make([]float64, 16), slices.Concat(output[:8], output[len(output)-8:]))
	}
}
