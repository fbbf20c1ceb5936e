package guards

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/test/harness"
)

const minute, day = int64(60_000), int64(24 * 3600_000)

// startSmallNode returns a node of 1 GiB with the default limits, which holds the series of listSeries.
func startSmallNode(t *testing.T, listSeries func(now int64) []backup.Series) (nodeURL string, now int64) {
	cluster, now := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "memory-limit": "1GiB", "retention": "40d"}), getPaneEnd()-minute
	nodeURL = cluster.Nodes[0].URL
	harness.Import(t, nodeURL, fmt.Sprintf("up 1 %d\n", now))
	uploader, err := backup.NewUploader(t.Context(), api.Client{URL: nodeURL, Token: cluster.AdminToken, HTTP: http.DefaultClient}, new(backup.Progress))
	require.NoError(t, err)
	_, err = uploader.Upload(t.Context(), backup.UnknownCoverage, func(visit func(backup.Series) error) error {
		for _, series := range listSeries(now) {
			if err := visit(series); err != nil {
				return err
			}
		}
		return nil
	})
	require.NoError(t, err)
	harness.Query(t, nodeURL, "up", now)
	return nodeURL, now
}

// newCounter returns sampleCount samples up to end, a minute apart, that grow by 1 a second.
func newCounter(end int64, sampleCount int, labelPairs ...string) backup.Series {
	series := backup.Series{Labels: labels.FromStrings(labelPairs...)}
	for index := range sampleCount {
		series.Timestamps, series.Values = append(series.Timestamps, end-int64(sampleCount-1-index)*minute), append(series.Values, float64(60*index))
	}
	return series
}

// queryRange returns the points of the only row. It does not retry.
func queryRange(t *testing.T, nodeURL string, form url.Values, start, end, step int64) (points []float64) {
	maps.Copy(form, url.Values{"start": {harness.FormatTime(start)}, "end": {harness.FormatTime(end)}, "step": {harness.FormatTime(step)}})
	reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/query_range", form.Encode(), "Content-Type", "application/x-www-form-urlencoded")
	var answer struct{ Data struct{ Result model.Matrix } }
	if assert.NoError(t, err) && assert.Equal(t, http.StatusOK, reply.Status, "%.300s", reply.Body) &&
		assert.NoError(t, json.Unmarshal([]byte(reply.Body), &answer)) && assert.Len(t, answer.Data.Result, 1) {
		for _, point := range answer.Data.Result[0].Values {
			points = append(points, float64(point.Value))
		}
	}
	return points
}

func TestSubqueryOverAMonthOfPodsFitsASmallNode(t *testing.T) {
	t.Parallel()
	nodeURL, now := startSmallNode(t, func(now int64) (all []backup.Series) {
		for pod := range int64(30 * 400) {
			all = append(all, newCounter(now-pod/400*day, 15, "__name__", "requests_total", "job", "api", "instance", fmt.Sprint(pod)))
		}
		return all
	})
	for _, aggregation := range []string{"max by (job) (%s)", "count(%s) / 12000"} {
		form := url.Values{"query": {fmt.Sprintf(aggregation, "max_over_time(rate(requests_total[5m])[30d:5m])")}}
		require.InDeltaSlice(t, []float64{1}, queryRange(t, nodeURL, form, now, now, minute), 1e-12)
	}
}

func TestDailyStepsOverAWeekFitASmallNode(t *testing.T) {
	t.Parallel()
	const sampleCount, bucketCount = 6*1440 + 1, 20
	nodeURL, now := startSmallNode(t, func(now int64) (all []backup.Series) {
		counter := newCounter(now, sampleCount)
		histograms := slices.Repeat([]*histogram.FloatHistogram{{
			Count: bucketCount, PositiveSpans: []histogram.Span{{Length: bucketCount}}, PositiveBuckets: slices.Repeat([]float64{1}, bucketCount),
		}}, sampleCount)
		for index := range 550 {
			if counter.Labels = labels.FromStrings("__name__", "requests_total", "instance", fmt.Sprint(index)); index >= 500 {
				counter.Labels, counter.Histograms = labels.FromStrings("__name__", "latency", "instance", fmt.Sprint(index)), histograms
			}
			all = append(all, counter)
		}
		return all
	})
	days := []float64{0, 1, 2, 3, 4, 5, 6}
	for _, c := range []struct {
		form     url.Values
		expected []float64
	}{
		{url.Values{"query": {"histogram_count(sum(latency))"}}, slices.Repeat([]float64{50 * bucketCount}, 7)},
		{url.Values{"query": {"avg(requests_total smoothed) / 86400"}}, days},
		{url.Values{"query": {"avg(requests_total) / 86400"}, "lookback_delta": {"10m"}}, days},
	} {
		assert.Equal(t, c.expected, queryRange(t, nodeURL, c.form, now-6*day, now, day), c.form)
	}
}

func TestPanelsThatListEveryHostFitASmallNode(t *testing.T) {
	t.Parallel()
	var hosts []string
	nodeURL, now := startSmallNode(t, func(now int64) (all []backup.Series) {
		for index := range 60_000 {
			hosts = append(hosts, fmt.Sprintf("host-%05d.example.com:9100", index))
			all = append(all, newCounter(now, 2, "__name__", "requests_total", "instance", hosts[index]))
		}
		return all
	})
	for hostCount, panelCount := range map[int]int{3000: 24, len(hosts): 4} {
		selector := fmt.Sprintf("requests_total{instance=~%q}", "("+strings.ReplaceAll(strings.Join(hosts[:hostCount], "|"), ".", `\.`)+")")
		for range 2 {
			var panels sync.WaitGroup
			for panel := range panelCount {
				panels.Go(func() {
					form := url.Values{"query": {fmt.Sprintf("sum(irate(%s[%dm])) + count(%[1]s)", selector, 2+panel)}}
					assert.Equal(t, []float64{float64(2 * hostCount)}, queryRange(t, nodeURL, form, now-10*minute, now, minute))
				})
			}
			panels.Wait()
		}
	}
}

// The query fits a line to 100,000 points at each of 100,000 steps, for 8 rows. Its sums are compensated, so no step can reuse them.
func TestQueryThatCannotFinishIsRefusedBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 1}).URLs()[0]
	harness.Import(t, nodeURL, "up 1\n")
	harness.Query(t, nodeURL, "vector(1)", 1_000_000_000)
	rows := "vector(time() % 977)"
	for index := range 7 {
		rows += fmt.Sprintf(` or label_replace(vector(time() %% 977), "row", "%d", "", "")`, index)
	}
	form := url.Values{"query": {"deriv((" + rows + ")[100000s:1s])"}, "start": {"200000"}, "end": {"300000"}, "step": {"1"}, "timeout": {"5s"}}
	reply, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/query_range?"+form.Encode(), "")
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	require.NotEmpty(t, reply.Header.Get("Retry-After"))
	require.Contains(t, reply.Body, "cannot finish in time")
}
