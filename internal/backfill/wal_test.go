package backfill

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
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
	require.NoError(t, readWAL(directory, blockEnd, func(series backup.Series) error {
		for _, timestamp := range series.Timestamps {
			if name := series.Labels.Get("__name__"); name == "deleted" || timestamp >= blockEnd-1 {
				counts[name]++
			}
		}
		return nil
	}))
	require.Equal(t, map[string]int{"kept": 31}, counts)
}
