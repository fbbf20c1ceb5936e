package query_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

// The answer depends on the range that the storage selects, so the reference is Prometheus's own.
func TestTimestampWithBothModifiersAgreesWithPrometheus(t *testing.T) {
	const end = 1_800_000
	cluster := querytest.NewCluster(t, querytest.Options{})
	database, err := tsdb.Open(t.TempDir(), nil, nil, tsdb.DefaultOptions(), nil)
	require.NoError(t, err)
	defer database.Close()
	appender := database.Appender(t.Context())
	for timestamp := int64(15_000); timestamp <= end; timestamp += 15_000 {
		for instance, lastTime := range map[string]int64{"running": end, "ended": 840_000, "ending": 960_000} {
			if set := labels.FromStrings("__name__", "x", "instance", instance); timestamp <= lastTime {
				cluster.Append(set, timestamp, 1)
				_, err := appender.Append(0, set, timestamp, 1)
				require.NoError(t, err)
			}
		}
	}
	require.NoError(t, appender.Commit())
	cluster.Publish(end)
	for _, format := range []string{`timestamp(%s)`, `sum(timestamp((%s)))`, `timestamp(%s) - x @ 1200`, `max_over_time(timestamp(%s)[2m:1m] offset 1m)`, `timestamp(-%s)`} {
		for _, fixedTime := range []string{"1200", "start()"} {
			for _, offset := range []string{"2m", "5m", "6m", "-30s", "-2m", "-6m"} {
				text := fmt.Sprintf(format, fmt.Sprintf("x @ %s offset %s", fixedTime, offset))
				for _, request := range []query.Request{{Query: text, Time: new(int64(1_230_000))}, {Query: text, Start: 1_200_000, End: 1_500_000, Step: 60_000}} {
					result, err := querytest.Run(t.Context(), cluster.Engines[0], request)
					require.NoError(t, querytest.CompareAnswer(querytest.EvaluateOn(t.Context(), querytest.Prometheus, database, request), result, err, 0), text)
				}
			}
		}
	}
}
