package backfill

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/backup"
)

func TestLogWithOutOfOrderSamplesRevivesNoDeletedOnes(t *testing.T) {
	const minute, blockEnd = 60_000, 120 * 60_000
	directory, options := t.TempDir(), tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = blockEnd
	database, err := tsdb.Open(directory, nil, nil, options, nil)
	require.NoError(t, err)
	database.DisableCompactions()
	appendSample := func(name string, timestamp int64) {
		appender := database.Appender(t.Context())
		_, err := appender.Append(0, labels.FromStrings("__name__", name), timestamp, 1)
		require.NoError(t, err)
		require.NoError(t, appender.Commit())
	}
	for timestamp := int64(0); timestamp < blockEnd+30*minute; timestamp += minute {
		appendSample("kept", timestamp)
		appendSample("deleted", timestamp)
	}
	// The samples of the block stay in the log.
	require.NoError(t, database.CompactHead(tsdb.NewRangeHead(database.Head(), 0, blockEnd-1)))
	appendSample("kept", blockEnd-1)
	require.NoError(t, database.Delete(t.Context(), 0, math.MaxInt64, labels.MustNewMatcher(labels.MatchEqual, "__name__", "deleted")))
	require.NoError(t, database.Close())

	counts := map[string]int{}
	blocks, err := listBlocks(directory)
	require.NoError(t, err)
	require.NoError(t, readWAL(directory, blocks, func(series backup.Series) error {
		for _, timestamp := range series.Timestamps {
			if name := series.Labels.Get("__name__"); name == "deleted" || timestamp >= blockEnd-1 {
				counts[name]++
			}
		}
		return nil
	}))
	require.Equal(t, map[string]int{"kept": 31}, counts)
}

func TestBlockOfStaleSeriesHidesNoSampleOfTheLog(t *testing.T) {
	directory, options := t.TempDir(), tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = 1
	database, err := tsdb.Open(directory, nil, nil, options, nil)
	require.NoError(t, err)
	database.DisableCompactions()
	appender := database.Appender(t.Context())
	for timestamp, endedValue := range []float64{1, 1, math.Float64frombits(value.StaleNaN)} {
		for name, sampleValue := range map[string]float64{"running": 1, "ended": endedValue} {
			_, err := appender.Append(0, labels.FromStrings("__name__", name), int64(timestamp), sampleValue)
			require.NoError(t, err)
		}
	}
	require.NoError(t, appender.Commit())
	require.NoError(t, database.CompactStaleHead())
	require.NoError(t, database.Close())

	units, err := listBlockUnits(t.Context(), directory, nil)
	require.NoError(t, err)
	samples := map[string]bool{}
	visit := func(series backup.Series) error {
		for _, timestamp := range series.Timestamps {
			samples[fmt.Sprint(series.Labels, timestamp)] = true
		}
		return nil
	}
	for _, unit := range units {
		require.NoError(t, unit.read(visit))
	}
	require.Len(t, samples, 6)
	require.ErrorContains(t, readWAL(directory, nil, visit), "have changed", "the block was written after the listing")
}

func TestLogKeepsTheOutOfOrderSamplesThatFollowTheirDeletion(t *testing.T) {
	directory, options := t.TempDir(), tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = 1000
	openDatabase := func() *tsdb.DB {
		database, err := tsdb.Open(directory, nil, nil, options, nil)
		require.NoError(t, err)
		return database
	}
	database := openDatabase()
	appendSamples := func(sampleValue int64, timestamps ...int64) {
		for _, timestamp := range timestamps {
			appender := database.Appender(t.Context())
			_, floatErr := appender.Append(0, labels.FromStrings("__name__", "load"), timestamp, float64(sampleValue))
			_, histogramErr := appender.AppendHistogram(0, labels.FromStrings("__name__", "latency"), timestamp, tsdbutil.GenerateTestHistogram(sampleValue), nil)
			require.NoError(t, errors.Join(floatErr, histogramErr, appender.Commit()))
		}
	}
	appendSamples(1, 100, 300, 150)
	require.NoError(t, database.Delete(t.Context(), 0, 250, allSeries))
	require.NoError(t, database.Close())
	database = openDatabase()
	appendSamples(2, 200, 100, 220, 280)
	require.NoError(t, database.Delete(t.Context(), 210, 230, allSeries))
	require.NoError(t, database.Close())

	samples := map[string]map[int64]float64{"load": {}, "latency": {}}
	require.NoError(t, readWAL(directory, nil, func(series backup.Series) error {
		for index, timestamp := range series.Timestamps {
			if samples[series.Labels.Get("__name__")][timestamp] = series.Values[index]; series.Histograms != nil {
				samples["latency"][timestamp] = series.Histograms[index].ZeroCount - 2
			}
		}
		return nil
	}))
	expected := map[int64]float64{100: 2, 200: 2, 280: 2, 300: 1}
	require.Equal(t, map[string]map[int64]float64{"load": expected, "latency": expected}, samples)
}

// The second deletion is only in the tombstones of the blocks, and the write-ahead log still has the first, and the later sample.
func TestLogRevivesNoLaterWriteThatWasDeletedFromItsBlock(t *testing.T) {
	const blockEnd = 120 * 60_000
	directory, options := t.TempDir(), tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = blockEnd
	database, err := tsdb.Open(directory, nil, nil, options, nil)
	require.NoError(t, err)
	database.DisableCompactions()
	appendSamples := func(name string, timestamps ...int64) {
		for _, timestamp := range timestamps {
			appender := database.Appender(t.Context())
			_, err := appender.Append(0, labels.FromStrings("__name__", name), timestamp, 1)
			require.NoError(t, errors.Join(err, appender.Commit()))
		}
	}
	secret := labels.MustNewMatcher(labels.MatchEqual, "__name__", "secret")
	appendSamples("secret", 100, 300)
	require.NoError(t, database.Delete(t.Context(), 0, 250, secret))
	appendSamples("secret", 200)
	appendSamples("kept", blockEnd)
	require.NoError(t, errors.Join(database.CompactHead(tsdb.NewRangeHead(database.Head(), 0, blockEnd-1)), database.CompactOOOHead(t.Context())))
	require.NoError(t, errors.Join(database.Delete(t.Context(), 0, blockEnd-1, secret), database.Close()))

	units, err := listBlockUnits(t.Context(), directory, nil)
	require.NoError(t, err)
	var names []string
	require.NoError(t, readUnits(t.Context(), units, new(backup.Progress), func(_ source, series backup.Series) error {
		names = append(names, series.Labels.Get("__name__"))
		return nil
	}))
	require.Equal(t, []string{"kept"}, names)
}
