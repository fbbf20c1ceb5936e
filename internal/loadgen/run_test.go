package loadgen

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
	"panedb/internal/longtest"
)

// runWithServer calls test under a synthetic clock, with a small fleet aimed at a fake server.
func runWithServer(t *testing.T, test func(t *testing.T, config Config, server *fakeServer)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server, config := newFakeServer(), DefaultConfig()
		config.Transport, config.Targets = server, []string{"http://first.invalid"}
		config.Hosts, config.SeriesPerHost, config.ExporterSeries, config.Panels, config.Alerts = 6, 60, 0, 10, 4
		config.History, config.Warmup, config.Duration, config.WriteConcurrency = 12*time.Minute, 30*time.Second, 90*time.Second, 8
		config.Name = Moraine
		config.Reordered, config.Resent, config.Late = 0.1, 0.1, 0.02
		test(t, config, server)
	})
}

func requireRightAnswers(t *testing.T, config Config) *report.Report {
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.Err(), result.Errors)
	return result
}

func TestSteadyRunIsMeasuredAndChecked(t *testing.T) {
	for _, style := range []string{"per-host", "batched", "mixed"} {
		t.Run(style, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
				config.Sender, config.BulkHistory = style, style == "mixed"
				result := requireRightAnswers(t, config)
				require.Empty(t, result.Errors)
				require.EqualValues(t, 6*(10+4), result.Measured.Counters[report.Queries])
				for _, class := range querymix.Classes {
					require.Positive(t, result.Checks["check."+string(class)+".strict_points"], class)
					require.InDelta(t, 3, result.Measured.Latencies[report.QueryLatency(string(class), false)].Quantile(0.99), 0.1)
				}
				require.InEpsilon(t, 6*60/20.0, float64(result.Measured.Counters[report.Samples])/90, 0.3)
				require.InDelta(t, 4125, result.Measured.Latencies[report.PanePublication].Max, 150)
				require.Positive(t, result.Measured.Latencies[report.LateCorrection].Count)
				require.InDelta(t, 0.5, result.Measured.SumServers().Cores, 0.001)
				require.Equal(t, 1e9, result.Measured.SumServers().AnonymousBytes)
				require.InEpsilon(t, 1000*result.Measured.Seconds, result.Measured.SumServers().DiskBytes, 1e-6)
				require.Positive(t, server.duplicateCount)
				require.Greater(t, server.maxLateness, int64(60_000))
				require.Less(t, server.maxLateness, int64(600_000))
			})
		})
	}
}

func TestBatchesAreFullAndMixHosts(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Sender, config.Hosts, config.Panels, config.Alerts = "batched", 1200, 0, 0
		config.History, config.Warmup, config.Duration = 6*time.Second, 0, time.Second
		requireRightAnswers(t, config)
		require.InDelta(t, batchSamples, server.largestRequest, 15)
	})
}

func TestWrongAnswersAreCaught(t *testing.T) {
	for name, defect := range map[string]struct {
		inject   func(*fakeServer)
		expected string
	}{
		"one scrape in 20 lost": {func(s *fakeServer) {
			s.keepSample = func(set labels.Labels, timestamp int64) bool {
				return set.Get("job") == "loadgen" || timestamp/20_000%20 != 0
			}
		}, ": expected "},
		"late samples lost": {func(s *fakeServer) {
			s.keepSample = func(_ labels.Labels, timestamp int64) bool { return timestamp > s.newest-45_000 }
		}, "is missing"},
		"watermark decreases": {func(s *fakeServer) {
			s.adjustWatermark = func(watermark int64) int64 { return watermark - time.Now().Unix()%2*paneWidth }
		}, "an earlier answer had watermark"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
				defect.inject(server)
				config.Late = 0
				result, err := Run(t.Context(), config)
				require.NoError(t, err)
				require.Error(t, result.Err())
				require.Contains(t, strings.Join(result.Errors, "\n"), defect.expected)
			})
		})
	}
}

func TestFailuresAreRetriedOrCountedButNotWrong(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Targets, config.BearerToken = append(config.Targets, "http://dead.invalid"), "secret"
		writeCount := 0
		server.intercept = func(request *http.Request) int {
			assert.Equal(t, "Bearer secret", request.Header.Get("Authorization"))
			switch {
			case request.Host == "dead.invalid":
				return -1
			case request.URL.Path == "/api/v1/write":
				writeCount++
				return map[int]int{0: 503, 7: 503, 8: 500, 20: 400}[writeCount%50]
			case strings.Contains(request.FormValue("query"), "by (instance) (rate(http_requests_total"):
				return 503
			}
			return 0
		}
		result := requireRightAnswers(t, config)
		require.Positive(t, result.Measured.Counters[report.WriteRetries])
		require.Positive(t, result.Load.Counters[report.RefusedRequests])
		require.EqualValues(t, 6, result.Measured.Counters[report.MissedQueries])
		require.Equal(t, 30_000.0, result.Measured.Latencies[report.QueryLatency("alert", false)].Max)
	})
}

func TestUnreadyServerGetsNoRequests(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Targets, config.History = append(config.Targets, "http://restarted.invalid"), time.Minute
		readyAt, requestCounts := time.Now().Add(time.Minute), map[bool]int{}
		server.intercept = func(request *http.Request) int {
			isReady := request.Host != "restarted.invalid" || time.Now().After(readyAt)
			if request.Host == "restarted.invalid" && strings.HasPrefix(request.URL.Path, "/api/") {
				requestCounts[isReady]++
			}
			if !isReady && request.URL.Path != "/metrics" {
				return http.StatusServiceUnavailable
			}
			return 0
		}
		require.Empty(t, requireRightAnswers(t, config).Errors)
		require.Zero(t, requestCounts[false])
		require.Greater(t, requestCounts[true], 100)
	})
}

func TestRestrictedReportCoversOnlyItsRange(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.KeepTimeline, config.History = true, time.Minute
		failureStart := time.Now().Add(time.Minute)
		failureEnd := failureStart.Add(30 * time.Second)
		server.intercept = func(request *http.Request) int {
			arrival := time.Now().Add(-3 * time.Millisecond)
			if strings.HasPrefix(request.URL.Path, "/api/v1/query") && !arrival.Before(failureStart) && arrival.Before(failureEnd) {
				return http.StatusServiceUnavailable
			}
			return 0
		}
		encoded, err := json.Marshal(requireRightAnswers(t, config))
		require.NoError(t, err)
		restrictReport := func(from, until time.Time) (report.Span, error) {
			var decoded report.Report
			require.NoError(t, json.Unmarshal(encoded, &decoded))
			err := decoded.Restrict(from, until)
			return decoded.Measured, err
		}

		failure, err := restrictReport(failureStart, failureEnd)
		require.NoError(t, err)
		require.EqualValues(t, 30, failure.Seconds)
		require.EqualValues(t, 2*(10+4), failure.Counters[report.Queries])
		require.EqualValues(t, 2*(10+4), failure.Counters[report.MissedQueries])
		require.InDelta(t, 0.5, failure.SumServers().Cores, 0.001)
		require.Equal(t, 1e9, failure.SumServers().AnonymousBytes)

		recovery, err := restrictReport(failureEnd, time.Time{})
		require.NoError(t, err)
		require.EqualValues(t, 2*(10+4), recovery.Counters[report.Queries])
		require.Zero(t, recovery.Counters[report.MissedQueries])

		_, err = restrictReport(failureEnd.Add(time.Hour), time.Time{})
		require.ErrorContains(t, err, "has no second of the run")
		require.ErrorContains(t, report.New(report.Workload{}).Restrict(failureStart, failureEnd), "no timeline")
	})
}

func TestUnauthorizedWriteAbortsRun(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		server.intercept = func(*http.Request) int { return http.StatusUnauthorized }
		_, err := Run(t.Context(), config)
		require.ErrorContains(t, err, "status 401")
	})
}

func TestCanceledRunReturnsReport(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, _ *fakeServer) {
		config.Duration, config.History, config.Warmup = 0, time.Minute, 0
		var lines []string
		config.OnProgress = func(interval report.Span) { lines = append(lines, interval.FormatLine()) }
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		result, err := Run(ctx, config)
		require.NoError(t, err)
		require.InDelta(t, 45, result.Measured.Seconds, 1)
		require.Contains(t, lines[len(lines)-2], "servers 0.50 cores, 1.86 GiB resident, 0.93 GiB anonymous")
	})
}

func TestRequestsInFlightAtAnInterruptAreCounted(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Duration, config.History, config.Warmup, config.Sender = 0, time.Minute, 0, "per-host"
		config.QueryTimeout, config.WriteTimeout = time.Hour, time.Hour
		server.hangAt = time.Now().Add(30 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 75*time.Second)
		defer cancel()
		result, err := Run(ctx, config)
		require.NoError(t, err)
		measured := result.Measured
		require.EqualValues(t, 3*(10+4), measured.Counters[report.UnfinishedQueries])
		require.Zero(t, measured.Counters[report.MissedQueries])
		require.InDelta(t, 6*45/20.0, measured.Counters[report.UnfinishedWrites], 4)
		for _, name := range []string{report.QueryLatency("alert", false), report.WriteLatency, report.PanePublication} {
			require.InDelta(t, 38_000, measured.Latencies[name].Max, 8000, name)
		}
	})
}

func TestLostProbeIsCaughtWhileTheWatermarkStalls(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		stalled, probeCount := time.Now().Add(-time.Minute).UnixMilli()/paneWidth*paneWidth, 0
		server.adjustWatermark = func(int64) int64 { return stalled }
		server.keepSample = func(labels.Labels, int64) bool { probeCount++; return probeCount <= 50 }
		e := &environment{config: &config, client: newClient(&config), recorder: newRecorder(nil)}
		e.recorder.beginSpan(PhaseMeasured)
		e.watermark.Store(stalled)
		for range 60 {
			_, err := e.measureCorrection(t.Context(), "probe")
			require.NoError(t, err)
		}
		require.GreaterOrEqual(t, e.recorder.checks[report.WrongAnswers], int64(10))
	})
}

func TestScenarios(t *testing.T) {
	longtest.Skip(t)
	getSampleRatio := func(r *report.Report, phase int) float64 {
		return float64(r.Phases[phase].Counters[report.Samples]) / float64(r.Phases[0].Counters[report.Samples])
	}
	for name, verify := range map[string]func(*testing.T, *report.Report){
		"stall": func(t *testing.T, r *report.Report) {
			require.InDelta(t, 0.4, getSampleRatio(r, 3), 0.2)
			require.InDelta(t, 1, getSampleRatio(r, 4), 0.1)
		},
		"late-burst": func(t *testing.T, r *report.Report) {
			require.InEpsilon(t, 1400, r.Measured.Counters[report.BurstSamples], 0.4)
			require.Less(t, r.Scenario["late_burst.release_to_corrected_seconds"], 1.0)
			require.Len(t, r.Scenario, 5)
		},
		"outage": func(t *testing.T, r *report.Report) {
			require.InDelta(t, 40, r.Measured.Maxima[report.BacklogSeconds], 1)
			require.InDelta(t, 2, getSampleRatio(r, 1)+getSampleRatio(r, 2), 0.1)
			require.Contains(t, r.Scenario, "outage.catch_up_seconds")
		},
		"incident": func(t *testing.T, r *report.Report) {
			firstSeen := int64(0)
			for _, class := range querymix.Classes {
				firstSeen += r.Phases[1].GetHistogram(report.QueryLatency(string(class), true)).Count
			}
			require.EqualValues(t, 8, firstSeen)
			require.Equal(t, map[string]float64{"cold_start.misses": 0, "cold_start.recovery_seconds": 0, "incident.misses": 0, "incident.recovery_seconds": 0}, r.Scenario)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, config Config, _ *fakeServer) {
				config.Scenario, config.PhaseDuration, config.LateSamples, config.Sender = name, 40*time.Second, 1400, "per-host"
				config.Hosts, config.History, config.Reordered, config.Resent, config.Late = 30, time.Minute, 0, 0, 0
				verify(t, requireRightAnswers(t, config))
			})
		})
	}
}

func TestShardsCheckEachOthersSamplesAndMerge(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.StartTime, config.Duration, config.Resent = Timestamp(time.Now().UnixMilli()+1000), 2*time.Minute, 0
		reports := []*report.Report{{}, {}}
		var shards sync.WaitGroup
		for index := range reports {
			shardConfig := config
			shardConfig.Shard = Shard{index, len(reports)}
			shards.Go(func() {
				result, err := Run(t.Context(), shardConfig)
				assert.NoError(t, err)
				encoded, err := json.Marshal(result)
				assert.NoError(t, err)
				assert.NoError(t, json.Unmarshal(encoded, reports[index]))
			})
		}
		shards.Wait()
		merged, err := report.Merge(reports)
		require.NoError(t, err)
		require.Empty(t, merged.Errors)
		require.Zero(t, server.duplicateCount)
		require.Len(t, server.byName["up"], config.Hosts)
		require.EqualValues(t, 8*(10+4), merged.Measured.Counters[report.Queries])
		require.Positive(t, merged.Checks["check.fleet.strict_points"])
		require.InDelta(t, 0.5, merged.Measured.SumServers().Cores, 0.001)
		require.Contains(t, merged.FormatText(), "2 of 2 shards")

		_, err = report.Merge([]*report.Report{reports[0], merged})
		require.ErrorContains(t, err, "repeats")
	})
}

func TestInvalidConfigNamesTheFlag(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"--target":       func(c *Config) { c.Targets = []string{"first.invalid:9090"} },
		"--start-time":   func(c *Config) { c.Shard = Shard{0, 2} },
		"--shard 2/2":    func(c *Config) { c.Shard = Shard{2, 2} },
		"--late-samples": func(c *Config) { c.Scenario, c.LateSamples = "late-burst", 20_000_000 },
		"--queries-file": func(c *Config) { c.QueriesFile = t.TempDir() },
		"host count 0":   func(c *Config) { c.Hosts = 0 },
	} {
		config := DefaultConfig()
		config.Transport, config.Targets = newFakeServer(), []string{"http://first.invalid"}
		change(&config)
		_, err := Run(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
}

func TestDeferredBurstDoesNotDelayOtherSenders(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, server *fakeServer) {
		config.Scenario, config.PhaseDuration, config.LateSamples, config.Sender = "late-burst", 40*time.Second, 1400, "per-host"
		config.Hosts, config.History, config.Reordered, config.Resent, config.Late = 30, 0, 0, 0, 0
		const deferral = 2 * liveLead * time.Millisecond
		acceptFrom := time.Now().Add(config.Warmup + 2*config.PhaseDuration + burstAge*time.Millisecond + deferral)
		server.deferSample = func(series labels.Labels, timestamp int64) bool {
			return series.Get("job") != "loadgen" && time.Now().UnixMilli()-timestamp > burstAge/2 && time.Now().Before(acceptFrom)
		}
		result := requireRightAnswers(t, config)
		require.InDelta(t, deferral.Seconds(), result.Scenario["late_burst.release_to_last_acknowledgement_seconds"], 2*maxBackoff.Seconds())
		require.Less(t, result.Measured.Maxima[report.BacklogSeconds], 1.0)
	})
}
