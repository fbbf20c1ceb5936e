package cardinality

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

func TestPartitionsMergeWithinBounds(t *testing.T) {
	total := newCounts()
	for partition := range 3 {
		local := newCounts()
		local.seriesCount = 100_000
		local.addLabel("job", "api", 100_000)
		for index := range 100_000 {
			local.addLabel("user", fmt.Sprint(50_000*partition+index), 1)
			local.addLabel("__name__", fmt.Sprint("metric_", min(index, 2)), 1)
		}
		var encoder wire.Encoder
		local.encode(&encoder)
		require.Less(t, len(encoder.Bytes), 256<<10)
		decoder := wire.NewDecoder(encoder.Bytes)
		total.mergeEncoded(decoder)
		require.NoError(t, decoder.Finish())
	}
	report := total.buildReport(2)
	require.EqualValues(t, 300_000, report.HeadStats.SeriesCount)
	require.Equal(t, []Entry{{"metric_2", 299_994}, {"metric_0", 3}}, report.SeriesByMetric)
	require.Equal(t, []Entry{{"api", 300_000}}, report.SeriesByJob)
	require.Equal(t, []Entry{{"job=api", 300_000}, {"__name__=metric_2", 299_994}}, report.SeriesByPair)
	require.InEpsilon(t, 200_000, report.ValuesByLabel[0].Value, 0.05)
	require.Equal(t, Entry{"__name__", 3}, report.ValuesByLabel[1])
}

func TestLongLabelsStayWithinBounds(t *testing.T) {
	local := newCounts()
	local.addLabel("job", "api", 100)
	for index := range 20_000 {
		text := fmt.Sprintf("%04000d", index)
		local.addLabel("text", text, 1)
		local.addLabel(text, "a", 1)
	}
	var encoder wire.Encoder
	local.encode(&encoder)
	require.Less(t, len(local.valuesByName), 5000)
	require.Less(t, len(encoder.Bytes), 8<<20)
	require.Equal(t, []Entry{{"job=api", 100}}, local.buildReport(1).SeriesByPair)
}
