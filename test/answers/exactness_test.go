package answers

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/test/harness"
)

// grafana/mimir issue 4048: rules miss the samples of a lagging sender.
func TestLateSenderCorrectsEveryStep(t *testing.T) {
	longtest.Exempt(t)
	runUnderEachPlacement(t, func(t *testing.T, urls []string) {
		const expression = `sum(rate(c[1m]))`
		harness.Import(t, urls[0], harness.FormatCounter(`c{instance="a"}`, 0, 615)+harness.FormatCounter(`c{instance="b"}`, 0, 300))
		require.InDelta(t, 1, harness.QueryScalar(t, urls[1], expression, 600), 1e-12)

		harness.Import(t, urls[2], harness.FormatCounter(`c{instance="b"}`, 315, 615))
		for second := 300; second <= 600; second += 15 {
			require.InDelta(t, 2, harness.QueryScalar(t, urls[second%3], expression, second), 1e-12, "second %d", second)
		}
	})
}

// grafana/mimir issue 2275: cached ranges ignore older samples accepted later.
func TestLateSampleReplacesEarlierAnswerOnce(t *testing.T) {
	runUnderEachPlacement(t, func(t *testing.T, urls []string) {
		const expression, series = `sum(sum_over_time(g[1m]))`, `g{instance="a"}`
		harness.Import(t, urls[0], harness.FormatSample(series, 1, 15)+harness.FormatSample(series, 1, 30)+harness.FormatSample(series, 1, 60)+
			harness.FormatCounter(`c{instance="a"}`, 0, 555))
		harness.QueryScalar(t, urls[1], `sum(c)`, 540)
		require.Equal(t, 3.0, harness.QueryScalar(t, urls[1], expression, 60))
		for _, nodeURL := range urls {
			harness.Import(t, nodeURL, harness.FormatSample(series, 10, 45))
			require.Equal(t, 13.0, harness.QueryScalar(t, urls[1], expression, 60))
		}
	})
}

type rangeAnswer struct {
	Data     struct{ Result model.Matrix }
	Coverage struct{ LaggingProducers int }
}

// queryCoveredSteps returns the steps of a range that the watermark covers now.
func queryCoveredSteps(t *testing.T, nodeURL, expression string, firstSecond, lastSecond int) (answer rangeAnswer) {
	form := url.Values{"query": {expression}, "step": {"15"}, "start": {harness.FormatTime(harness.ToTimestamp(firstSecond))}, "end": {harness.FormatTime(harness.ToTimestamp(lastSecond))}}
	reply := harness.SendUntilAvailable(t, "GET", nodeURL+"/api/v1/query_range?"+form.Encode(), "")
	require.Equal(t, 200, reply.Status, reply.Body)
	require.NoError(t, json.Unmarshal([]byte(reply.Body), &answer))
	return answer
}

// VictoriaMetrics issue 1509: the newest points repeat an older value.
func TestDelayedHostNeverGivesInventedPoint(t *testing.T) {
	runUnderEachPlacement(t, func(t *testing.T, urls []string) {
		const expression = `sum(sum_over_time(g[15s]))`
		// A producer can lag only once two scrapes have shown its interval.
		var text string
		for _, second := range []int{-15, 0} {
			text += harness.FormatSample(`g{instance="a"}`, 5, second) + harness.FormatSample(`g{instance="b"}`, 5, second)
		}
		harness.Import(t, urls[0], text+harness.FormatSample(`g{instance="a"}`, 7, 15))
		var answer rangeAnswer
		harness.WaitUntil(t, func() error {
			if answer = queryCoveredSteps(t, urls[1], expression, 15, 15); len(answer.Data.Result) == 0 {
				return errors.New("the watermark does not cover second 15")
			}
			return nil
		})
		require.EqualValues(t, 7, answer.Data.Result[0].Values[0].Value)
		require.Equal(t, 1, answer.Coverage.LaggingProducers, "an answer without host b must say so")
		harness.Import(t, urls[2], harness.FormatSample(`g{instance="b"}`, 7, 15))
		require.Equal(t, 14.0, harness.QueryScalar(t, urls[1], expression, 15))
	})
}

// VictoriaMetrics issue 4580: the buckets of one scrape land in different flushes.
func TestSplitScrapeGivesWholeHistogram(t *testing.T) {
	t.Parallel()
	for _, placement := range placements {
		t.Run(placement, func(t *testing.T) {
			t.Parallel()
			// Only an attempt that has made every assertion passes the test.
			for isConclusive := false; !isConclusive; {
				isConclusive = true // also if the subtest fails
				t.Run("attempt", func(t *testing.T) { isConclusive = runSplitScrapes(t, startCluster(t, placement)) })
			}
		})
	}
}

// runSplitScrapes reports false if a stall of the machine has made a part of a scrape late. Prometheus sends
// the parts at most batchDeadline apart, and the watermark leaves history that has been idle for idleTimeout.
func runSplitScrapes(t *testing.T, urls []string) (isConclusive bool) {
	const expression = `histogram_quantile(0.99, sum by (le) (rate(h_bucket[1m])))`
	const batchDeadline, idleTimeout = 5 * time.Second, 10 * time.Second
	previousStart, pointCount := time.Now(), 0
	requireWholeHistograms := func(answer rangeAnswer) {
		for _, series := range answer.Data.Result {
			for _, point := range series.Values {
				require.InDelta(t, 0.91, float64(point.Value), 1e-9, "at %v", point.Timestamp)
				pointCount++
			}
		}
	}
	for scrape := range 8 {
		start := time.Now()
		for index, bound := range []string{"+Inf", "0.1", "1"} {
			increase := []int{100, 90, 100}[index]
			series := fmt.Sprintf(`h_bucket{instance="a",le=%q}`, bound)
			harness.Import(t, urls[index], harness.FormatSample(series, float64(increase*(scrape+10)), 15*scrape))
			time.Sleep(700 * time.Millisecond)
			answer := queryCoveredSteps(t, urls[0], expression, 15, 105)
			if time.Since(start) >= batchDeadline || time.Since(previousStart) >= idleTimeout {
				return false
			}
			requireWholeHistograms(answer)
		}
		previousStart = start
	}
	require.Positive(t, pointCount, "the watermark has covered no step while the scrapes were sent")
	require.InDelta(t, 0.91, harness.QueryScalar(t, urls[0], expression, 105), 1e-9)
	answer := queryCoveredSteps(t, urls[0], expression, 15, 105)
	require.Len(t, answer.Data.Result[0].Values, 7)
	requireWholeHistograms(answer)
	return true
}

// prometheus/prometheus issue 2598: a sum depends on the order of its terms.
func TestSumDoesNotDependOnOrder(t *testing.T) {
	runUnderEachPlacement(t, func(t *testing.T, urls []string) {
		terms := []float64{1e16, 1, -1e16}
		expected := map[string]float64{}
		for order, indexes := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			for host, index := range indexes {
				harness.Import(t, urls[host], harness.FormatSample(fmt.Sprintf(`g{instance="h%d",order="%d"}`, host, order), terms[index], 0))
			}
			expected[fmt.Sprintf(`{order="%d"}`, order)] = 1
		}
		for _, nodeURL := range urls {
			require.Equal(t, expected, harness.Query(t, nodeURL, `sum by (order) (g)`, harness.ToTimestamp(0)))
		}
	})
}
