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
		values := generateSequence(random, length)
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
		decoder.SetInput(CurrentVersion, data, positions, count)
		mayHaveNaN, err := decoder.DecodeFloats(from, from+length, actual[8:], stride)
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
		expected := make([]float64, MaxFrameLength)
		value, difference, base, noise, order := draw(55), draw(26), draw(26), draw(26), 1+random.IntN(2)
		for i := range expected {
			if order == 1 {
				difference = 0
			}
			expected[i], difference = value, difference+base+noise*float64(min(random.IntN(4), 1))
			value += difference
		}
		requireKernelRoundTrip(t, decoder, expected)
	}
}

func requireKernelRoundTrip(t *testing.T, decoder *BatchDecoder, expected []float64) {
	data, actual := new(Encoder).AppendFloats(make([]byte, 16), expected), make([]float64, len(expected))
	decoder.SetInput(CurrentVersion, append(data, make([]byte, 128)...), []uint32{16}, len(expected))
	_, err := decoder.DecodeFloats(0, len(actual), actual, 0)
	if err != nil || !slices.Equal(castToIntegers(expected), castToIntegers(actual)) {
		t.Fatalf("%v decoded as %v, error %v", expected, actual, err)
	}
}

// The kernel multiplies by a reciprocal and corrects the product.
func TestBatchDividesExactlyAtEveryScale(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(23, 24)), new(BatchDecoder)
	for range 50000 {
		expected, power := make([]float64, MaxFrameLength), powersOfTen[random.IntN(len(powersOfTen))]
		first, spread := random.Int64()>>(15+random.IntN(48)), int64(1)<<random.IntN(49)
		for i := range expected {
			expected[i] = float64(first-random.Int64N(spread)) / power
		}
		requireKernelRoundTrip(t, decoder, expected)
	}
}

func TestBatchDecodesIntegers(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(15, 16)), new(BatchDecoder)
	for range 20000 {
		expected := generateFrameIntegers(random)
		data := new(Encoder).AppendIntegers(make([]byte, 16), expected)
		actual := make([]int64, len(expected))
		positions := []uint32{16}
		decoder.SetInput(CurrentVersion, append(data, make([]byte, 128)...), positions, len(expected))
		require.NoError(t, decoder.DecodeIntegers(actual))
		require.Equal(t, expected, actual)
		require.Equal(t, len(data), int(positions[0]))
	}
}

func TestMutatedBatchesStayWithinTheOutput(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(17, 18)), new(BatchDecoder)
	for range 10000 {
		length := 1 + random.IntN(200)
		_, data, positions := encodeBatch(random, length)
		data[min(int(positions[random.IntN(len(positions))])+random.IntN(8), len(data)-1)] = byte(random.Uint32())
		output := make([]float64, 8+len(positions)*length+8)
		decoder.SetInput(CurrentVersion, data, positions, length)
		if _, err := decoder.DecodeFloats(0, length, output[8:], length); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
		require.Equal(t, make([]float64, 16), slices.Concat(output[:8], output[len(output)-8:]))
	}
}
