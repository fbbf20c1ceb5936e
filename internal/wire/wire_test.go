package wire

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRoundTripAndTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		signed, bits := rapid.Int64().Draw(t, "signed"), rapid.Uint64().Draw(t, "bits")
		text := rapid.String().Draw(t, "text")
		set := labels.FromMap(rapid.MapOf(rapid.String(), rapid.String()).Draw(t, "labels"))
		var encoder Encoder
		encoder.Varint(signed)
		encoder.Float64s([]float64{math.Float64frombits(bits)})
		encoder.Texts([]string{text})
		encoder.Labels(set)
		encoder.Matchers([]*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "name", text)})

		decoder := NewDecoder(encoder.Bytes)
		require.Equal(t, signed, decoder.Varint())
		require.Equal(t, bits, math.Float64bits(decoder.Float64()))
		require.Equal(t, []string{text}, decoder.Texts())
		require.True(t, labels.Equal(set, decoder.Labels()))
		require.False(t, decoder.Matchers()[0].Matches(text))
		require.NoError(t, decoder.Finish())

		require.ErrorIs(t, decodeAll(encoder.Bytes[:rapid.IntRange(0, len(encoder.Bytes)-1).Draw(t, "size")]), ErrMalformed)
	})
}

func decodeAll(data []byte) error {
	decoder := NewDecoder(data)
	decoder.Varint()
	decoder.Float64s(make([]float64, 1))
	decoder.Texts()
	decoder.Labels()
	decoder.Matchers()
	return decoder.Finish()
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte("\x01abcdefgh\x01\x01a\x01\x01a\x01b\x01\x02\x01a\x01("))
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := decodeAll(data); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
	})
}
