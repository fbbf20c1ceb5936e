package histogramframe

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/stretchr/testify/require"

	"panedb/internal/store/codec"
)

// generateSamples returns a counter histogram that changes its layout or type about every changePeriod samples,
// and the values of each sample in the order of Run.Values.
func generateSamples(random *rand.Rand, count, changePeriod int) (values []float64, histograms [][]byte, rows [][]float64) {
	h := &histogram.FloatHistogram{Schema: 3, PositiveSpans: []histogram.Span{{Offset: -20, Length: 40}}, PositiveBuckets: make([]float64, 40)}
	for range count {
		switch random.IntN(7 * changePeriod) {
		case 0:
			special := []float64{1.5, math.Float64frombits(value.StaleNaN)}[random.IntN(2)]
			values, histograms, rows = append(values, special), append(histograms, nil), append(rows, []float64{special})
			continue
		case 1:
			h.NegativeSpans, h.NegativeBuckets = append(h.NegativeSpans, histogram.Span{Offset: random.Int32N(5) - 2, Length: 2}), append(h.NegativeBuckets, 0, random.Float64())
		case 2:
			h.PositiveSpans[0].Offset += random.Int32N(1 << random.IntN(8))
		case 3:
			h.CounterResetHint = histogram.CounterResetHint(random.IntN(4))
		case 4:
			h.Schema, h.CustomValues = histogram.CustomBucketsSchema, []float64{1, random.Float64()}
		case 5:
			h.ZeroThreshold, h.ZeroCount = random.Float64(), math.Float64frombits(random.Uint64())
		case 6:
			h.Sum, h.PositiveSpans[0].Length = math.Copysign(0, -1), random.Uint32N(80)
		}
		for range 60 {
			h.PositiveBuckets[random.IntN(20)+random.IntN(20)]++
			h.Count, h.Sum = h.Count+1, h.Sum+random.Float64()
		}
		var buffer encoding.Encbuf
		record.EncodeFloatHistogram(&buffer, h)
		values, histograms = append(values, 0), append(histograms, buffer.Get())
		rows = append(rows, slices.Concat([]float64{h.Count, h.Sum, h.ZeroCount}, h.PositiveBuckets, h.NegativeBuckets))
	}
	return values, histograms, rows
}

func countSamples(runs []Run) (count int) {
	for _, run := range runs {
		count += run.Count
	}
	return count
}

func TestFramesAndRunsKeepEveryBit(t *testing.T) {
	random, countByTag := rand.New(rand.NewPCG(1, 2)), map[byte]int{}
	for range 500 {
		values, histograms, rows := generateSamples(random, 1+random.IntN(codec.MaxFrameLength), 1<<random.IntN(8))
		frame := Append([]byte{7}, values, histograms)[1:]
		countByTag[frame[0]]++
		var ranges []codec.Range
		var indexes []int
		for from := random.IntN(len(values)); from < len(values); from += random.IntN(30) {
			ranges = append(ranges, codec.Range{From: from, To: min(from+1+random.IntN(60), len(values))})
			for ; from < ranges[len(ranges)-1].To; from++ {
				indexes = append(indexes, from)
			}
		}
		decodedValues, decoded := make([]float64, len(indexes)), make([][]byte, len(indexes))
		require.NoError(t, Decode(frame, ranges, decodedValues, decoded))
		for position, index := range indexes {
			require.Equal(t, histograms[index], decoded[position])
			require.Equal(t, math.Float64bits(values[index]), math.Float64bits(decodedValues[position]))
		}
		var splitter Splitter
		if HasColumns(frame) { // The selected samples follow all samples, as columns.
			_, err := splitter.AddFrame(frame, ranges, len(values))
			require.NoError(t, err)
			for _, index := range indexes {
				values, histograms, rows = append(values, 0), append(histograms, nil), append(rows, rows[index])
			}
		}
		expectedFirsts := slices.Concat(histograms[:len(histograms)-countSamples(splitter.decoded)], decoded)
		runs, err := splitter.SplitSamples(values, histograms)
		require.NoError(t, err)
		for _, run := range runs {
			require.Len(t, run.Values, run.Count*len(rows[0]))
			for index, actual := range run.Values {
				if expected := rows[index%run.Count][index/run.Count]; math.Float64bits(expected) != math.Float64bits(actual) {
					t.Fatalf("value %d of a run is %v, expected %v", index, actual, expected)
				}
			}
			require.Equal(t, eraseFloats(t, expectedFirsts[0]), eraseFloats(t, run.First))
			rows, expectedFirsts = rows[run.Count:], expectedFirsts[run.Count:]
		}
		require.Empty(t, rows)
	}
	require.Len(t, countByTag, 2)
	require.Greater(t, countByTag[columnsTag], 300)
}

func eraseFloats(t *testing.T, encoded []byte) []byte {
	if encoded == nil {
		return nil
	}
	parsed, err := parseLayout(encoded, floatSize, len(encoded), nil)
	require.NoError(t, err)
	return parsed.buildTemplate()
}

func FuzzDecode(f *testing.F) {
	values, histograms, _ := generateSamples(rand.New(rand.NewPCG(1, 2)), 6, 2)
	f.Add(Append(nil, values, histograms)[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		values, histograms := make([]float64, 4), make([][]byte, 4)
		if Decode(append([]byte{columnsTag}, data...), []codec.Range{{From: 1, To: 5}}, values, histograms) == nil {
			_, err := new(Splitter).SplitSamples(values, histograms)
			require.NoError(t, err)
			_, err = new(Splitter).AddFrame(append([]byte{columnsTag}, data...), []codec.Range{{From: 1, To: 5}}, 0)
			require.NoError(t, err)
		}
	})
}

func BenchmarkFrame(b *testing.B) {
	values, histograms, _ := generateSamples(rand.New(rand.NewPCG(1, 2)), codec.MaxFrameLength, 1<<20)
	for name, appendFrame := range map[string]func([]byte, []float64, [][]byte) []byte{"columns": Append, "zstd": AppendCompressed} {
		frame := appendFrame(nil, values, histograms)
		b.Run("encode/"+name, func(b *testing.B) {
			for b.Loop() {
				frame = appendFrame(frame[:0], values, histograms)
			}
			b.ReportMetric(float64(len(frame))/float64(len(values)), "B/sample")
		})
		b.Run("decode/"+name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, Decode(frame, []codec.Range{{To: len(values)}}, values, histograms))
			}
		})
	}
	b.Run("split", func(b *testing.B) {
		for splitter := new(Splitter); b.Loop(); {
			splitter.Reset()
			_, _ = splitter.SplitSamples(values, histograms)
		}
	})
}
