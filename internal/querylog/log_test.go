package querylog

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/work"
)

func TestTopQueriesOutliveManyCheapOnesAndThenExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := NewLog(0, nil)
		runQuery := func(text string, seriesCount int64) {
			require.NoError(t, log.Run(t.Context(), text, "client", func(ctx context.Context) error {
				work.Record(ctx, work.Counts{work.SeriesBound: seriesCount})
				return nil
			}))
		}
		runQuery("expensive", 1000)
		time.Sleep(periodDuration)
		runQuery("expensive", 500)
		for index := range 3 * maxTotalCount {
			runQuery(strconv.Itoa(index), 1)
		}
		require.LessOrEqual(t, len(log.totals), maxTotalCount)
		first := log.buildReport(1, "").Top[0]
		require.Equal(t, "expensive", first.Query)
		require.Equal(t, 2, first.RequestCount)
		require.EqualValues(t, 1500, first.Work["seriesBound"])

		time.Sleep(2 * periodDuration)
		require.Empty(t, log.buildReport(1, "").Top)
	})
}

func TestCanceledQueryFailsAndIsLoggedAsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		log := NewLog(time.Second, slog.New(slog.NewTextHandler(&output, nil)))
		result := make(chan error)
		go func() {
			result <- log.Run(t.Context(), "up", "client", func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		time.Sleep(3 * time.Second)
		active := log.buildReport(1, "").Active
		require.Len(t, active, 1)
		require.Equal(t, 3.0, active[0].Seconds)
		require.True(t, log.cancelQuery(active[0].ID))
		require.ErrorIs(t, <-result, ErrCanceled)
		require.False(t, log.cancelQuery(active[0].ID))
		require.Contains(t, output.String(), `msg="Slow query" query=up client=client duration=3s`)
		require.Equal(t, 1, log.buildReport(1, "").Top[0].FailureCount)
		require.Equal(t, 3.0, log.buildReport(1, "").Slow[0].Seconds)
	})
}
