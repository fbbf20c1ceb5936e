package pointzip

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	generalgzip "github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"
)

// newAnswer prints rows of 241 steps, of which a share is present.
func newAnswer(rowCount int, presentShare float64, getValue func(random *rand.Rand, row int) float64) (text []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for row := range rowCount {
		text = fmt.Appendf(text, `{"metric":{"instance":"host-%06d.example.internal:9100","job":"node"},"values":[`, 37*row)
		for step := range 241 {
			if random.Float64() < presentShare {
				text = fmt.Appendf(text, `[%d,"%s"],`, 1_800_000_000+15*step, strconv.FormatFloat(getValue(random, row), 'f', -1, 64))
			}
		}
		text = append(text[:len(text)-1], "]},"...)
	}
	return text
}

var answers = map[string][]byte{
	"rates":    newAnswer(40, 1, func(random *rand.Rand, row int) float64 { return float64(10*row+1) * (1 + random.Float64()/5) }),
	"one row":  newAnswer(1, 1, func(random *rand.Rand, _ int) float64 { return random.ExpFloat64() }),
	"top-k":    newAnswer(400, 0.025, func(random *rand.Rand, _ int) float64 { return random.ExpFloat64() }),
	"integers": newAnswer(40, 1, func(random *rand.Rand, row int) float64 { return float64(100*row + random.IntN(50)) }),
	"constant": newAnswer(40, 1, func(_ *rand.Rand, row int) float64 { return float64(row) / 7 }),
}

// requireRoundTrip encodes text in parts of partSize, and decodes it with the standard library.
func requireRoundTrip(t *testing.T, encoder *Encoder, text []byte, partSize int) (size int) {
	t.Helper()
	var encoded []byte
	for part := range slices.Chunk(text, partSize) {
		encoded = encoder.Append(encoded, part, false)
	}
	encoded = encoder.Append(encoded, nil, true)
	reader, err := gzip.NewReader(bytes.NewReader(encoded))
	require.NoError(t, err)
	decoded, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text, decoded))
	return len(encoded)
}

func TestAnswersShrink(t *testing.T) {
	var encoder Encoder
	for name, maxPercent := range map[string]int{"rates": 31, "one row": 50, "top-k": 30, "integers": 27, "constant": 15} {
		size := requireRoundTrip(t, &encoder, answers[name], len(answers[name]))
		require.LessOrEqual(t, 100*size, maxPercent*len(answers[name]), name)
	}
}

// TestAnyTextRoundTrips mixes all byte values, numbers, and copies of every length and distance.
func TestAnyTextRoundTrips(t *testing.T) {
	var encoder Encoder
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var text []byte
		for size := random.IntN(1 << random.IntN(19)); len(text) < size; {
			kind, distance := random.IntN(3), 1+random.IntN(1<<random.IntN(17))
			for range random.IntN(1 << random.IntN(10)) {
				switch {
				case kind == 0 && distance <= len(text):
					text = append(text, text[len(text)-distance])
				case kind == 1 && random.IntN(20) > 0:
					text = append(text, "0123456789./"[random.IntN(12)])
				default:
					text = append(text, byte(random.Uint32()))
				}
			}
		}
		requireRoundTrip(t, &encoder, text, 1+random.IntN(2*len(text)+1))
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(answers["one row"][:400], uint16(300))
	f.Fuzz(func(t *testing.T, text []byte, partSize uint16) {
		requireRoundTrip(t, new(Encoder), text, 1+int(partSize))
	})
}

func BenchmarkAppend(b *testing.B) {
	var encoder Encoder
	var output bytes.Buffer
	general, _ := generalgzip.NewWriterLevel(&output, generalgzip.BestSpeed)
	for name, text := range answers {
		for encoderName, encode := range map[string]func(){
			"own":     func() { output.Write(encoder.Append(output.AvailableBuffer(), text, true)) },
			"level 1": func() { general.Reset(&output); _, _ = general.Write(text); general.Close() },
		} {
			b.Run(name+"/"+encoderName, func(b *testing.B) {
				output.Grow(3 * len(text))
				for b.SetBytes(int64(len(text))); b.Loop(); {
					output.Reset()
					encode()
				}
				b.ReportMetric(float64(output.Len())/float64(bytes.Count(text, []byte(`"]`))), "bytes/point")
			})
		}
	}
}
