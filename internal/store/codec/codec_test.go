package codec

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

type pattern struct {
	name string
	// maxBytesPerSample bounds the size of full frames.
	maxBytesPerSample float64
	next              func(random *rand.Rand, previous float64) float64
}

var patterns = []pattern{
	{"constant", 0.06, func(*rand.Rand, float64) float64 { return 1500 }},
	{"linear", 0.07, func(_ *rand.Rand, previous float64) float64 { return previous + 20 }},
	{"counter", 1.1, func(random *rand.Rand, previous float64) float64 { return previous + float64(1000+random.IntN(256)) }},
	{"counter_with_resets", 1.2, func(random *rand.Rand, previous float64) float64 {
		if random.IntN(200) == 0 {
			return 0
		}
		return previous + float64(1000+random.IntN(256))
	}},
	{"rare_events", 0.15, func(random *rand.Rand, previous float64) float64 { return previous + float64(random.IntN(50)/49*900) }},
	{"cpu_seconds", 1.1, func(random *rand.Rand, previous float64) float64 {
		return (math.Round(previous*100) + float64(random.IntN(256))) / 100
	}},
	{"memory_pages", 1.1, func(random *rand.Rand, _ float64) float64 { return float64((1<<20 + random.IntN(256)) * 4096) }},
	{"random_floats", 7.2, func(random *rand.Rand, _ float64) float64 { return 1 + random.Float64() }},
	{"random_bits", 8.3, func(random *rand.Rand, _ float64) float64 { return math.Float64frombits(random.Uint64()) }},
}

var specialValues = []float64{
	math.Float64frombits(value.StaleNaN), math.NaN(), math.Float64frombits(0xfff8000000000123), math.Inf(1), math.Inf(-1),
	math.Copysign(0, -1), math.MaxFloat64, math.SmallestNonzeroFloat64, math.MaxInt64, math.MinInt64, 1 << 53, -1e-18, 0.1, math.Pi,
}

func generateValues(random *rand.Rand, source pattern, count int) []float64 {
	values, previous := make([]float64, count), float64(random.IntN(1e6))
	for index := range values {
		previous = source.next(random, previous)
		values[index] = previous
	}
	return values
}

// requireSequence decodes each frame whole and up to prefixLength, and returns the data after the sequence.
func requireSequence(t *testing.T, version Version, data []byte, expected []float64, prefixLength int) []byte {
	t.Helper()
	var frame Frame
	for ; len(expected) > 0; expected = expected[frame.Count:] {
		var err error
		data, err = frame.Parse(version, slices.Clip(data), len(expected))
		require.NoError(t, err)
		for _, count := range []int{frame.Count, min(prefixLength, frame.Count)} {
			decoded := make([]float64, count)
			require.NoError(t, frame.DecodeFloats(decoded))
			if !slices.Equal(castToIntegers(expected[:count]), castToIntegers(decoded)) {
				t.Fatalf("%v decoded as %v", expected[:count], decoded)
			}
		}
	}
	return data
}

func checkFloatRoundTrip(t *testing.T, values []float64, prefixLength int) {
	t.Helper()
	require.Empty(t, requireSequence(t, CurrentVersion, new(Encoder).AppendFloats(nil, values), values, prefixLength))
}

func TestVersion1FramesDecode(t *testing.T) {
	data, err := os.ReadFile("testdata/version1.frames")
	require.NoError(t, err)
	for _, expected := range generateSequences(rand.New(rand.NewPCG(21, 22)), 120) {
		data = requireSequence(t, Version1, data, expected, 3)
	}
	require.Empty(t, data)
}

func TestFloatsRoundTripBitForBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		values := generateValues(random, patterns[random.IntN(len(patterns))], 1+random.IntN(1<<random.IntN(10)))
		for range random.IntN(1 << random.IntN(6)) {
			values[random.IntN(len(values))] = specialValues[random.IntN(len(specialValues))]
		}
		checkFloatRoundTrip(t, values, random.IntN(20))
	}
}

func generateFrameIntegers(random *rand.Rand) []int64 {
	values := make([]int64, 1+random.IntN(MaxFrameLength))
	noiseShift, zeroBits := random.IntN(65), random.IntN(1<<random.IntN(7))
	for index := range values {
		values[index] = int64(random.Uint64()) >> noiseShift << zeroBits
		if random.IntN(60) == 0 {
			values[index] = int64(random.Uint64()) << zeroBits
		}
	}
	for range random.IntN(3) {
		for index := 1; index < len(values); index++ {
			values[index] += values[index-1]
		}
	}
	return values
}

func TestIntegersRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 50000 {
		values := generateFrameIntegers(random)
		var frame Frame
		rest, err := frame.Parse(CurrentVersion, new(Encoder).AppendIntegers(nil, values), len(values))
		require.NoError(t, err)
		decoded := make([]int64, frame.Count)
		require.NoError(t, frame.DecodeIntegers(decoded))
		require.Equal(t, values, decoded)
		require.Empty(t, rest)
	}
}

func TestCompressedSize(t *testing.T) {
	for _, source := range patterns {
		values := generateValues(rand.New(rand.NewPCG(5, 6)), source, 20*MaxFrameLength)
		size := len(new(Encoder).AppendFloats(nil, values))
		require.LessOrEqual(t, float64(size)/float64(len(values)), source.maxBytesPerSample, source.name)
	}
}

func TestOpaqueFrame(t *testing.T) {
	payload := make([]byte, 300)
	var frame Frame
	rest, err := frame.Parse(CurrentVersion, AppendOpaque(nil, payload), 7)
	require.NoError(t, err)
	require.True(t, frame.IsOpaque)
	require.Equal(t, 7, frame.Count)
	require.Equal(t, payload, frame.Payload)
	require.Empty(t, rest)
	require.ErrorIs(t, frame.DecodeIntegers(make([]int64, 7)), ErrMalformed)
}

// checkArbitraryFrame decodes untrusted data. Whatever decodes must round-trip.
func checkArbitraryFrame(t *testing.T, data []byte) {
	for _, version := range []Version{Version1, CurrentVersion} {
		var frame Frame
		if _, err := frame.Parse(version, slices.Clip(data), 1+len(data)%MaxFrameLength); err == nil && !frame.IsOpaque {
			values := make([]float64, frame.Count)
			require.NoError(t, frame.DecodeFloats(values))
			checkFloatRoundTrip(t, values, 1)
		}
	}
}

func TestMutatedFramesDoNotPanic(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 20000 {
		data := new(Encoder).AppendFloats(nil, generateValues(random, patterns[random.IntN(len(patterns))], 1+random.IntN(40)))
		data[random.IntN(min(len(data), 8))] = byte(random.Uint32())
		checkArbitraryFrame(t, append(data, make([]byte, random.IntN(300))...))
	}
	data, err := os.ReadFile("testdata/version1.frames")
	require.NoError(t, err)
	for start := range len(data) - 12 {
		mutated := slices.Clone(data[start:min(start+300, len(data))])
		mutated[2+random.IntN(10)] = byte(random.Uint32())
		checkArbitraryFrame(t, mutated)
	}
}

func FuzzDecodeFloats(f *testing.F) {
	for _, source := range patterns {
		f.Add(new(Encoder).AppendFloats(nil, append(generateValues(rand.New(rand.NewPCG(9, 10)), source, 40), math.NaN())))
	}
	f.Fuzz(checkArbitraryFrame)
}

func BenchmarkFloats(b *testing.B) {
	const frameCount = 4096
	for _, source := range patterns {
		for _, length := range []int{14, MaxFrameLength} {
			values := generateValues(rand.New(rand.NewPCG(1, 1)), source, length*frameCount)
			encoder, data := new(Encoder), []byte(nil)
			decoder, starts, output := new(BatchDecoder), make([]uint32, frameCount), make([]float64, 16*length)
			encodeAll := func() {
				data = data[:0]
				for start := 0; start < len(values); start += length {
					starts[start/length] = uint32(len(data))
					data = encoder.AppendFloats(data, values[start:start+length])
				}
			}
			decodeAll := func() {
				var positions [16]uint32
				for batch := range slices.Chunk(starts, len(positions)) {
					decoder.SetInput(CurrentVersion, data, positions[:copy(positions[:], batch)], length)
					_, _ = decoder.DecodeFloats(0, length, output, length)
				}
			}
			encodeAll()
			for index, run := range []func(){encodeAll, decodeAll} {
				b.Run(fmt.Sprintf("%s/%s/%d", []string{"encode", "decode"}[index], source.name, length), func(b *testing.B) {
					for b.Loop() {
						run()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(values)), "ns/sample")
					b.ReportMetric(float64(len(data))/float64(len(values)), "B/sample")
				})
			}
		}
	}
}

// generateSequences mixes all patterns, special values and running sums.
func generateSequences(random *rand.Rand, count int) (sequences [][]float64) {
	for range count {
		sequences = append(sequences, generateSequence(random, 1+random.IntN(1<<random.IntN(9))))
	}
	return sequences
}

func generateSequence(random *rand.Rand, length int) []float64 {
	values := generateValues(random, patterns[random.IntN(len(patterns))], length)
	for i := 1; i < length && random.IntN(4) == 0; i++ {
		values[random.IntN(length)] = specialValues[random.IntN(len(specialValues))]
	}
	// The sum of NaNs has a payload that depends on the CPU.
	if random.IntN(4) == 0 && !slices.ContainsFunc(values, func(value float64) bool { return !(math.Abs(value) < 1e300) }) {
		for i := 1; i < length; i++ {
			values[i] += values[i-1]
		}
	}
	return values
}
