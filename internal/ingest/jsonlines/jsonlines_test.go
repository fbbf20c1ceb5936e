package jsonlines

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/ingest/batch"
)

// decodeAll joins all lines, which must be of one series.
func decodeAll(input io.Reader) (joined promql.Series, err error) {
	err = Decode(input, func(int64) error { return nil }, func(series promql.Series) error {
		joined = promql.Series{Metric: series.Metric, Floats: append(joined.Floats, series.Floats...), Histograms: append(joined.Histograms, series.Histograms...)}
		return nil
	})
	return joined, err
}

func encodeSeries(series promql.Series) []byte {
	metric, _ := series.Metric.MarshalJSON()
	return AppendSeries(nil, metric, series)
}

func listBits(points []promql.FPoint) (bits [][2]uint64) {
	for _, point := range points {
		bits = append(bits, [2]uint64{uint64(point.T), math.Float64bits(point.F)})
	}
	return bits
}

func TestSeriesRoundTrips(t *testing.T) {
	special := []float64{math.Float64frombits(value.StaleNaN), math.Float64frombits(value.NormalNaN), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 1 << 53, -7}
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringN(1, 20, -1)
		expected := promql.Series{Metric: labels.FromMap(rapid.MapOfN(text, text, 1, 5).Draw(t, "labels"))}
		for _, number := range rapid.SliceOfN(rapid.OneOf(rapid.Float64(), rapid.SampledFrom(special)), 1, 50).Draw(t, "values") {
			expected.Floats = append(expected.Floats, promql.FPoint{T: rapid.Int64().Draw(t, "timestamp"), F: number})
		}
		for index := range rapid.Int64Range(0, 3).Draw(t, "histogram count") {
			expected.Histograms = append(expected.Histograms, promql.HPoint{T: index, H: tsdbutil.GenerateTestFloatHistogram(index)})
		}
		actual, err := decodeAll(bytes.NewReader(encodeSeries(expected)))
		require.NoError(t, err)
		require.Equal(t, expected.Metric.Map(), actual.Metric.Map())
		require.Equal(t, listBits(expected.Floats), listBits(actual.Floats))
		require.Equal(t, expected.Histograms, actual.Histograms)
	})
}

func TestLongSeriesIsDividedAmongLines(t *testing.T) {
	expected := promql.Series{
		Metric:     labels.FromStrings("__name__", "x"),
		Floats:     slices.Repeat([]promql.FPoint{{T: 1e12, F: math.Pi}}, 400_000),
		Histograms: slices.Repeat([]promql.HPoint{{T: 1e12, H: tsdbutil.GenerateTestFloatHistogram(1)}}, 80_000),
	}
	actual, err := decodeAll(bytes.NewReader(encodeSeries(expected)))
	require.NoError(t, err)
	require.True(t, slices.Equal(expected.Floats, actual.Floats))
	require.Len(t, actual.Histograms, len(expected.Histograms))
}

func TestInputAsClientsSendIt(t *testing.T) {
	actual, err := decodeAll(strings.NewReader("\ufeff\r\n { \"timestamps\": [1,2,3,4], \"values\": [NaN,+Inf,-Inf,1e+06], \"metric\": {\"b\":\"\\u00e9\",\"empty\":\"\",\"__name__\":\"x\"} }\r\n\r\n"))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"__name__": "x", "b": "é"}, actual.Metric.Map())
	expected := []promql.FPoint{{T: 1, F: math.Float64frombits(value.StaleNaN)}, {T: 2, F: math.Inf(1)}, {T: 3, F: math.Inf(-1)}, {T: 4, F: 1e6}}
	require.Equal(t, listBits(expected), listBits(actual.Floats))
}

func TestMalformedLineIsNamed(t *testing.T) {
	for line, expected := range map[string]string{
		`up 1`:                                  "invalid JSON",
		`[]`:                                    `"metric"`,
		`{"metric":{"a":1}}`:                    "expected a string",
		`{"metric":{"a":"1","a":"2"}}`:          "is repeated",
		`{"metric":{"a":"1"},"values":[1]}`:     "equal length",
		`{"metric":{"a":"1"},"histograms":[1]}`: "base64",
		`{"metric":{"a":"1"},"values":[1],"timestamps":[1.5]}`:  "Unix milliseconds",
		`{"metric":{"a":"1"},"values":[true],"timestamps":[1]}`: "expected a number",
	} {
		_, err := decodeAll(strings.NewReader("\n" + line))
		require.ErrorIs(t, err, batch.ErrMalformedRequest, line)
		require.ErrorContains(t, err, "line 2: ", line)
		require.ErrorContains(t, err, expected, line)
	}
	_, err := decodeAll(strings.NewReader(strings.Repeat("x", MaxLineBytes+1)))
	require.ErrorIs(t, err, batch.ErrRequestTooLarge)
}

func TestInterruptedInputIsNotMalformed(t *testing.T) {
	expected := errors.New("connection reset")
	_, err := decodeAll(io.MultiReader(strings.NewReader(`{"metric":{"a"`), iotest.ErrReader(expected)))
	require.Equal(t, expected, err)
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"metric":{"a":"1"},"values":[1,null,"NaN"],"timestamps":[1,2,3],"histograms":["GQAAAAAAAPA/"]}`))
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, err := decodeAll(bytes.NewReader(input)); err != nil {
			require.ErrorIs(t, err, batch.ErrMalformedRequest)
		}
	})
}

func TestEscapesOfGoAndJSONAreDecoded(t *testing.T) {
	decodeText := func(quoted string) (labels.Labels, error) {
		series, err := decodeAll(strings.NewReader(`{"metric":{` + quoted + `:` + quoted + `},"values":[1],"timestamps":[1]}`))
		return series.Metric, err
	}
	for quoted, expected := range map[string]string{
		`"\x1b[31m\a\v\x7f"`: "\x1b[31m\a\v\x7f", `"\U000e0067"`: "\U000e0067", `"\ud83d\ude00\/\u00e9"`: "😀/é", `"\\x41\"\x22\x5c"`: `\x41""\`, `"\xc3\xa9\x00"`: "é\x00",
	} {
		actual, err := decodeText(quoted)
		require.NoError(t, err, quoted)
		require.Equal(t, labels.FromStrings(expected, expected), actual)
	}
	for _, quoted := range []string{`"\d"`, `"\u12"`, `"\ud83d"`, `"\ud83dx"`, `"\ude00\ud83d"`, `"\x1"`} {
		_, err := decodeText(quoted)
		require.ErrorIs(t, err, batch.ErrMalformedRequest, quoted)
		require.ErrorContains(t, err, "escape")
	}
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringN(1, 20, -1).Draw(t, "text")
		actual, err := decodeText(strconv.Quote(text))
		require.NoError(t, err)
		require.Equal(t, labels.FromStrings(text, text), actual)
	})
}

func TestLineIsReservedBeforeItIsDecoded(t *testing.T) {
	errFull := errors.New("no memory")
	decode := func(line string) error {
		var reservedBytes int64
		return Decode(strings.NewReader(line), func(bytes int64) error {
			if reservedBytes += bytes; reservedBytes > 4*int64(len(line)) {
				return errFull
			}
			return nil
		}, func(promql.Series) error { return nil })
	}
	nested := strings.Repeat("[", 250) + strings.Repeat("]", 250)
	require.ErrorIs(t, decode("["+strings.Repeat(nested+",", 100)+"0]"), errFull)
	require.ErrorContains(t, decode("["+strings.Repeat(nested+",", 1000)+"0]"), "opening brackets")

	message, err := (&prompb.Histogram{PositiveSpans: make([]prompb.BucketSpan, 100_000)}).Marshal()
	require.NoError(t, err)
	require.ErrorIs(t, decode(`{"metric":{"__name__":"a"},"histograms":["`+base64.StdEncoding.EncodeToString(message)+`"]}`), errFull)
}
