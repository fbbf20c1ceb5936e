package loadgen

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/report"
	"panedb/internal/longtest"
)

func TestPausedSendersReturnInOrder(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Scenario, config.PhaseDuration, config.PauseDuration = "pause", 80*time.Second, 80*time.Second
		config.Hosts, config.History, config.Reordered, config.Resent, config.Late = 60, 0, 0, 0, 0
		const deferral = 20 * time.Second
		acceptFrom := time.Now().Add(config.Warmup + config.PhaseDuration + config.PauseDuration + deferral)
		server.deferSample = func(series labels.Labels, timestamp int64) bool {
			return series.Get("job") != "loadgen" && time.Now().UnixMilli()-timestamp > 50_000 && time.Now().Before(acceptFrom)
		}
		newest := map[uint64]int64{}
		server.keepSample = func(series labels.Labels, timestamp int64) bool {
			assert.True(t, series.Get("job") == "loadgen" || timestamp >= newest[series.Hash()], series)
			newest[series.Hash()] = timestamp
			return true
		}
		result := requireRightAnswers(t, config)
		require.InDelta(t, 0.5, float64(result.Phases[1].Counters[report.Samples])/float64(result.Phases[0].Counters[report.Samples]), 0.15)
		require.InDelta(t, (deferral + maxBackoff/2).Seconds(), result.Scenario["pause.catch_up_seconds"], maxBackoff.Seconds()/2)
		require.Less(t, result.Measured.Latencies[report.WriteLatency].Max, 10.0, "the other senders do not wait")
	})
}

func TestPauseReportsABacklogThatNeverEnds(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Scenario, config.History, config.Reordered, config.Late = "pause", 0, 0, 0
		server.deferSample = func(series labels.Labels, timestamp int64) bool {
			return series.Get("job") != "loadgen" && time.Now().UnixMilli()-timestamp > 50_000
		}
		results := requireRightAnswers(t, config).Scenario
		require.NotContains(t, results, "pause.catch_up_seconds")
		require.Greater(t, results["pause.final_backlog_seconds"], catchUpTimeout.Seconds())
	})
}

func TestOverloadIsReportedApart(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Scenario, config.PhaseDuration, config.ExpensiveRate, config.History = "overload", 30*time.Second, 2, time.Minute
		texts := map[string]bool{}
		server.intercept = func(request *http.Request) int {
			if request.URL.Path != "/api/v1/query_range" || !strings.Contains(request.FormValue("query"), "instance!~") {
				return 0
			}
			texts[request.FormValue("query")] = true
			return min(len(texts)%3, 1) * http.StatusServiceUnavailable
		}
		measured := requireRightAnswers(t, config).Measured
		require.Len(t, texts, 60)
		require.EqualValues(t, 20, measured.Latencies[report.ExpensiveAnswered].Count)
		require.EqualValues(t, 40, measured.Latencies[report.ExpensiveRefused].Count)
		require.EqualValues(t, 6*(10+4), measured.Counters[report.Queries])
		require.Zero(t, measured.Counters[report.MissedQueries])
	})
}

func TestColdStartIncludesTheWarmup(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Name, config.History = MoraineRealClients, 0
		answerFrom := time.Now().Add(config.Refresh)
		server.intercept = func(request *http.Request) int {
			if strings.HasPrefix(request.URL.Path, "/api/v1/query") && time.Now().Before(answerFrom) {
				return http.StatusServiceUnavailable
			}
			return 0
		}
		result := requireRightAnswers(t, config)
		require.Zero(t, result.Measured.Counters[report.MissedQueries])
		require.EqualValues(t, 10+4, result.Scenario["cold_start.misses"])
		require.InDelta(t, 13, result.Scenario["cold_start.recovery_seconds"], 2)
	})
}

func TestSlowRequestsDelayTheRecovery(t *testing.T) {
	tracker, start := newLevelTracker(), time.Unix(1000, 0)
	for index := range 1000 { // Ten per second, so a window may hold three slow ones.
		tracker.observe(start.Add(time.Duration(index)*100*time.Millisecond), "class", index < 403)
	}
	require.Equal(t, map[string]float64{"e.misses": 0, "e.recovery_seconds": 40}, tracker.measureRecovery("e", start, time.Unix(1100, 0)))
	require.Equal(t, map[string]float64{"e.misses": 0, "e.not_recovered_after_seconds": 69}, tracker.measureRecovery("e", start, time.Unix(1069, 0)))
}

func TestKubernetesRequiresItsRecordingRules(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, _ *fakeServer) {
		config.Name, config.History = Kubernetes, 0
		_, err := Run(t.Context(), config)
		require.ErrorIs(t, err, errMissingRule)
	})
}

func TestKubernetesShardsSendEveryScrapeOnce(t *testing.T) {
	longtest.Skip(t)
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Name, config.Hosts, config.PodChurn, config.QueriesFile = Kubernetes, 36, 10, "testdata/kubernetes-queries.txt"
		config.StartTime, config.History, config.Warmup, config.Resent = Timestamp(time.Now().UnixMilli()), 4*time.Minute, 0, 0
		config.BulkHistory, config.BulkSpan = true, 100*time.Second
		var shards sync.WaitGroup
		reports := make([]*report.Report, 2)
		for index := range reports {
			shardConfig := config
			shardConfig.Shard = Shard{index, len(reports)}
			shards.Go(func() {
				var err error
				reports[index], err = Run(t.Context(), shardConfig)
				assert.NoError(t, err)
			})
		}
		shards.Wait()
		merged, err := report.Merge(reports)
		require.NoError(t, err)
		require.Empty(t, merged.Errors)
		require.Zero(t, server.duplicateCount)
		require.Positive(t, merged.Checks["check.fleet.strict_points"])
		require.Positive(t, merged.Checks["check.service.strict_points"])
	})
}

func TestShapesAreTimedAndChecked(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, _ *fakeServer) {
		result, err := TimeShapes(t.Context(), config, "testdata/shapes.jsonl")
		require.NoError(t, err)
		require.Empty(t, result.Errors)
		for _, shape := range result.Shapes {
			require.Equal(t, []int64{1, 6}, []int64{shape.First.Count, shape.Repeated.Count})
		}
		require.Positive(t, result.Checks["check.host.strict_points"])
		require.Contains(t, result.FormatText(), "Shapes: 3, of which 3 have a repeated p50 within 25ms, 1 are empty and 0 failed")
	})
}
