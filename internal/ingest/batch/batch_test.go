package batch_test

import (
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/batch/batchtest"
	"panedb/internal/serieskey"
)

func TestValidateKey(t *testing.T) {
	limits := batch.LabelLimits{MaxLabels: 3, MaxLabelNameBytes: 8, MaxLabelValueBytes: 6}
	for _, test := range []struct {
		pairs          []string
		expectedReason batch.Reason
		expectedError  string
	}{
		{pairs: []string{"__name__", "a.b", "größe", "123456", "z", "é"}},
		{[]string{}, batch.InvalidLabels, "no __name__"},
		{[]string{"job", "a"}, batch.InvalidLabels, "no __name__"},
		{[]string{"", "a", "__name__", "m"}, batch.InvalidLabels, "name is empty"},
		{[]string{"__name__", "m", "a", "1", "a", "1"}, batch.InvalidLabels, `"a" occurs twice`},
		{[]string{"__name__", "m", "a", "\xff"}, batch.InvalidLabels, "not valid UTF-8"},
		{[]string{"__name__", "m", "\xff", "1"}, batch.InvalidLabels, "not valid UTF-8"},
		{[]string{"__name__", "m", "a", "1", "b", "1", "c", "1"}, batch.TooManyLabels, "4 labels, and --max-labels-per-series is 3"},
		{[]string{"__name__", "m", "abcdefghi", "1"}, batch.LabelTooLong, "9 bytes, and --max-label-name-length is 8"},
		{[]string{"__name__", "1234567"}, batch.LabelTooLong, "7 bytes, and --max-label-value-length is 6"},
	} {
		var key []byte
		for index := 0; index < len(test.pairs); index += 2 {
			key = serieskey.AppendLabel(key, test.pairs[index], test.pairs[index+1])
		}
		reason, err := limits.ValidateKey(key)
		if test.expectedError == "" {
			require.NoError(t, err)
			continue
		}
		require.ErrorContains(t, err, test.expectedError)
		require.Equal(t, test.expectedReason, reason)
	}
}

func TestRefusalTextIsBoundedAndQuoted(t *testing.T) {
	output := batchtest.NewBatch(nil)
	series := output.BindLabels(labels.FromStrings("__name__", "m", "a\nb", "line\nbreak\xff", "long", strings.Repeat("é", 1<<16)))
	output.AddFloat(&series, batchtest.Now+batch.MaxClockLead, 1)
	for offset := range int64(10_000) {
		output.AddFloat(&series, batchtest.Now+batch.MaxClockLead+1+offset, 1)
	}
	require.Len(t, output.Rows, 1)
	err := output.Refusals.Err()
	require.ErrorIs(t, err, batch.TooFarAhead.ID())
	require.Contains(t, err.Error(), `sample-too-far-ahead: 10000 refused`)
	require.Contains(t, err.Error(), `a\nb="line\nbreak\xff"`)
	require.Contains(t, err.Error(), "at 1800000600001")
	require.NotContains(t, err.Error(), "\n")
	require.Less(t, len(err.Error()), 1200)
}

func TestAddHistogramNormalizes(t *testing.T) {
	output := batchtest.NewBatch(nil)
	series := output.BindLabels(labels.FromStrings("__name__", "m"))
	spans := []histogram.Span{{Offset: 1, Length: 2}}
	output.AddHistogram(&series, 1, &histogram.FloatHistogram{Schema: 9, Count: 3, PositiveSpans: spans, PositiveBuckets: []float64{1, 2}})
	output.AddHistogram(&series, 2, &histogram.FloatHistogram{Count: 3, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{3}})
	output.AddHistogram(&series, 3, &histogram.FloatHistogram{Schema: 77})
	// OTLP marks a histogram stale through its count as well as its sum.
	output.AddHistogram(&series, 4, &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN), Count: 9e18})

	require.Len(t, output.Rows, 2)
	require.Equal(t, 2, output.Refusals.Counts[batch.InvalidHistogram])
	reduced, stale := output.GetHistogram(&output.Rows[0]), output.GetHistogram(&output.Rows[1])
	require.EqualValues(t, 8, reduced.Schema)
	require.Equal(t, []float64{3}, reduced.PositiveBuckets)
	require.True(t, value.IsStaleNaN(stale.Sum))
	require.Zero(t, stale.Count)
}
