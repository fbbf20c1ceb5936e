package window

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
)

func TestPackingKeepsEveryBit(t *testing.T) {
	random, formats := rand.New(rand.NewPCG(5, 5)), map[uint8]bool{}
	specials := []float64{math.NaN(), matrix.Absent, math.Inf(1), math.Copysign(0, -1), 1e300, math.Pi, 0}
	for range 5000 {
		columnCount, packedCount, addedCount := 1+random.IntN(20), random.IntN(30), random.IntN(5)
		rowCount, noise, divisor := packedCount+addedCount, 1<<(4*random.IntN(9)), packingDivisors[random.IntN(len(packingDivisors))]
		values, slope := make([]float64, rowCount*columnCount), random.IntN(2)*random.IntN(1e6)
		var samples []keptSample
		var columns []float64
		for row := range rowCount {
			samples = append(samples, newKeptSample(0, int32(row*row)))
		}
		for column := range columnCount {
			for row := range rowCount {
				value := float64(1000*column+slope*row*row+random.IntN(noise)) / divisor
				if random.IntN(1000) == 0 {
					value = specials[random.IntN(len(specials))]
				}
				values[row*columnCount+column] = value
				if row < packedCount {
					columns = append(columns, value)
				}
			}
		}
		k, r := packer{memory: &slab{}, isCounter: random.IntN(2) == 0}, run{samples: newSampleList(samples, rowCount, &slab{})}
		r.values = k.packValues(columns, samples[:packedCount], columnCount, packedCount+random.IntN(5))
		formats[r.values.elementBytes] = true
		r.values.addRows(addedCount)
		for row := packedCount; row < rowCount; row++ {
			added, split := values[row*columnCount:][:columnCount], random.IntN(columnCount)
			k.setValues(&r, row, split, added[split:])
			k.setValues(&r, row, 0, added[:split+1])
		}
		for row := range rowCount {
			first := random.IntN(2) * random.IntN(columnCount)
			expected, actual := values[row*columnCount:][first:columnCount], r.getValues(row, first, make([]float64, columnCount-first))
			require.True(t, slices.EqualFunc(expected, actual, hasEqualBits), "row %d: expected %v, actual %v", row, expected, actual)
		}
		if rowCount > 0 && !k.isCounter {
			first, from, inversion, extremes := random.IntN(rowCount), random.IntN(rowCount+1), -random.Int64N(2), make([]float64, columnCount)
			for column := 0; column < columnCount && r.values.findExtremes(extremes, first, from, rowCount-1, inversion); column++ {
				window := []float64{values[first*columnCount+column]}
				for row := from; row < rowCount; row++ {
					window = append(window, values[row*columnCount+column])
				}
				require.Equal(t, math.Float64bits(decodeKey(findLargestKey(window, inversion), inversion)), math.Float64bits(extremes[column]))
			}
		}
	}
	require.Equal(t, map[uint8]bool{0: true, 1: true, 2: true, 4: true, 8: true}, formats)
}

func TestSampleListWidensForLargeOrdinals(t *testing.T) {
	list, expected := newSampleList(nil, 0, &slab{}), []keptSample{}
	for index := range 6 {
		expected = append(expected, newKeptSample(maxNarrowAge-int64(10*index), maxNarrowOrdinal-2+int32(index)))
		list.appendSample(expected[index])
		require.Equal(t, expected, list.appendTo(nil))
		require.Equal(t, index > 2, list.isWide)
		require.Equal(t, index+1, list.countOlder(expected[index].getAge()))
		require.Equal(t, index, list.countOlder(expected[index].getAge()+1))
	}
}
