package codec

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKernelsEqualTheirPortableVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	generateIntegers := func(count int) []int64 {
		integers, shift := make([]int64, count), random.IntN(64)
		for index := range integers {
			integers[index] = int64(random.Uint64()) >> shift
		}
		return integers
	}
	for range 20000 {
		count := random.IntN(MaxFrameLength + 1)
		// The elements after count must stay unchanged.
		expected := generateIntegers(count + 8)
		actual := slices.Clone(expected)
		values := generateValues(random, patterns[random.IntN(len(patterns))], count+1)
		values[random.IntN(len(values))] = specialValues[random.IntN(len(specialValues))]
		power := powersOfTen[random.IntN(4)]
		exactCount := scaleDecimalsPortable(expected, values[:count], power)
		require.Equal(t, exactCount, scaleDecimals(actual, values[:count], power))
		require.Equal(t, expected[:exactCount], actual[:exactCount])
		require.Equal(t, expected[count:], actual[count:])

		var expectedSummary, actualSummary differenceSummary
		integers := generateIntegers(count + 2)
		computeDifferencesPortable(expected, integers, &expectedSummary)
		computeDifferences(actual, integers, &actualSummary)
		require.Equal(t, expectedSummary, actualSummary)
		require.Equal(t, expected, actual)

		base, width, shift := int64(random.Uint64()), 1+random.UintN(16), random.UintN(48)
		for index := range integers {
			integers[index] = base + random.Int64N(1<<width)<<shift
		}
		size := (len(integers)*int(width) + 7) / 8
		expectedBytes, actualBytes := make([]byte, size+packPadding), make([]byte, size+packPadding)
		packResidualsPortable(expectedBytes, integers, base, shift, width)
		packResiduals(actualBytes, integers, base, shift, width)
		require.Equal(t, expectedBytes[:size], actualBytes[:size])
	}
}
