package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// TestHistoryOfRefreshedPanels refreshes the same panels at every epoch, and
// compares their answers with those of a cluster that maintains nothing.
func TestHistoryOfRefreshedPanels(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const duration, length = 26 * 60_000, 15 * 60_000
		texts := slices.Concat(comparableQueries, panedbQueries)
		summaries := querytest.ListSummaries(texts...)
		rebuilding := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
		maintaining := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 3})
		maintaining.SetMaintained(90, summaries...)
		step := topology.PaneWidth * (1 + random.Int64N(2))

		writes := querytest.GenerateHistory(random, 4, duration)
		for now := querytest.HistoryStart + length; now < querytest.HistoryStart+duration; now += 2000 + random.Int64N(50_000) {
			if random.IntN(10) == 0 {
				maintaining.SetMaintained(50+random.IntN(60), pickCandidates(random, summaries)...)
			}
			maintaining.Replay(writes, now)
			writes = rebuilding.Replay(writes, now)
			maintaining.WaitWarm()
			end := now - now%step
			for _, text := range texts {
				request := query.Request{Query: text, Start: end - length, End: end, Step: step}
				expected, err := rebuilding.Engines[0].Range(t.Context(), request)
				require.NoError(t, err, text)
				actual, err := maintaining.Engines[random.IntN(2)].Range(t.Context(), request)
				require.NoError(t, err, text)
				requireSameData(t, expected, actual, fmt.Sprintf("%s at %d", text, now))
				require.Equal(t, expected.Warnings, actual.Warnings, text)
				require.Equal(t, expected.Infos, actual.Infos, text)
			}
		}
		require.Zero(t, rebuilding.Engines[0].GetGraphSize())
		require.Greater(t, countAnswers(maintaining), len(texts)/2)
	})
}

// longWindowQueries are wide enough for pane closes to use a lookahead.
var longWindowQueries = []string{
	`sum by (service) (rate(requests_total[9m]))`,
	`max by (code) (increase(requests_total[11m] offset 45s))`,
	`sum(rate(errors_total[10m])) / sum(rate(requests_total[10m]))`,
	`rate(errors_total[9m]) / rate(requests_total[9m]) > 0.9`,
}

// TestRefreshedPanelsSurviveDisruptions is TestHistoryOfRefreshedPanels with the
// events that invalidate cached answers, lookaheads and seeds. It compares with
// raw samples, which bypass all three.
func TestRefreshedPanelsSurviveDisruptions(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const duration, length = 36 * 60_000, 14 * 60_000
		texts := slices.Clone(longWindowQueries)
		for all := slices.Concat(comparableQueries, panedbQueries); len(texts) < 12; {
			texts = append(texts, all[random.IntN(len(all))])
		}
		summaries := querytest.ListSummaries(texts...)
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 3})
		cluster.SetMaintained(90, summaries...)
		step := topology.PaneWidth * (1 + random.Int64N(2))
		writes := querytest.GenerateHistory(random, 4, duration)
		oldWrites := slices.Clone(writes)
		var epochs []topology.Epoch
		lookaheadBytes := 0.0
		for now := querytest.HistoryStart + 20*60_000; now < querytest.HistoryStart+duration; now += 3000 + random.Int64N(20_000) {
			disruptCluster(random, cluster, summaries, oldWrites)
			writes = cluster.Replay(writes, now)
			epochs = append(epochs, cluster.Epoch())
			if random.IntN(4) > 0 {
				cluster.WaitWarm()
			}
			for _, text := range texts {
				end := now - now%step - step*int64(max(random.IntN(12)-8, 0))
				request := query.Request{Query: text, Start: end - length, End: end, Step: step}
				if random.IntN(5) == 0 {
					request.At = &topology.Published{Epoch: epochs[max(len(epochs)-2-random.IntN(3), 0)]}
				}
				requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.Engines[random.IntN(2)])
			}
			lookaheadBytes += cluster.SumOperatorGauge("panedb_operator_lookahead_bytes")
		}
		require.Positive(t, lookaheadBytes)
		require.Positive(t, countAnswers(cluster))
		require.Positive(t, cluster.ForwardedQueries.Load())
	})
}

// disruptCluster applies at most one random event between two epochs.
func disruptCluster(random *rand.Rand, cluster *querytest.Cluster, summaries []compiler.Summary, writes []querytest.Write) {
	watermark := cluster.Epoch().Watermark
	switch event := random.IntN(20); {
	case watermark == 0:
	case event < 4: // Samples of any age, as recording rules and a restore write them.
		for range 20 {
			if write := writes[random.IntN(len(writes))]; write.Timestamp < watermark {
				cluster.AppendWithFlags(write.Labels, write.Timestamp-1-random.Int64N(5000), write.Value/2, store.BypassLateness)
			}
		}
	case event == 4:
		cluster.Stores[random.IntN(len(cluster.Stores))].SetRetentionCutoff(watermark - 21*60_000 - random.Int64N(5*60_000))
	case event == 5:
		cluster.OpenEpoch(watermark)
	case event == 6: // The new owners start from seeds.
		cluster.RotateOwners()
		cluster.SetMaintained(60+random.IntN(40), summaries...)
	case event == 7:
		cluster.SetMaintained(60+random.IntN(40), slices.Concat(pickCandidates(random, summaries), pickCandidates(random, summaries))...)
	case event == 8:
		cluster.Checkpoint()
	case event == 9:
		write := writes[random.IntN(len(writes))]
		matchers := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", write.Labels.Get("instance"))}}
		for _, partition := range cluster.Stores {
			partition.DeleteSeries(matchers, write.Timestamp-3*60_000, write.Timestamp)
		}
	}
}

// TestConcurrentRefreshesKeepTheirEpochs refreshes panels with shared nodes and different
// ranges while the next epoch is published, and then compares them with raw samples.
func TestConcurrentRefreshesKeepTheirEpochs(t *testing.T) {
	const join = `rate(requests_total[1m]) * on (instance) group_left (zone) max by (instance, zone) (host_info)`
	texts := []string{`quantile(0.9, ` + join + `)`, `topk(3, ` + join + `)`, `sum(load) / scalar(count(load))`, `max_over_time(sum(load)[4m:30s])`}
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const duration, step = 30 * 60_000, topology.PaneWidth
		cluster, summaries := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 3}), querytest.ListSummaries(texts...)
		cluster.SetMaintained(90, summaries...)
		allWrites := querytest.GenerateHistory(random, 8, duration)
		writes := cluster.Replay(slices.Clone(allWrites), querytest.HistoryStart+22*60_000)
		for now := querytest.HistoryStart + 22*60_000; now < querytest.HistoryStart+duration; now += 3000 + random.Int64N(20_000) {
			requests, results := make([]query.Request, 12), make([]*query.Result, 12)
			var group errgroup.Group
			for i := range requests {
				if i == len(requests)/2 {
					disruptCluster(random, cluster, summaries, allWrites)
					writes = cluster.Replay(writes, now)
				}
				end := now - now%step - step*random.Int64N(3)
				requests[i] = query.Request{Query: texts[random.IntN(len(texts))], Start: end - (14+random.Int64N(2))*60_000, End: end, Step: step}
				group.Go(func() (err error) {
					results[i], err = cluster.Engines[i%2].Range(t.Context(), requests[i])
					return err
				})
			}
			require.NoError(t, group.Wait())
			for i, request := range requests {
				request.At = &topology.Published{Epoch: results[i].Coverage.Epoch}
				expected, err := cluster.NewEngineAtLevel(compiler.LevelRaw).Range(t.Context(), request)
				require.NoError(t, err)
				requireSameData(t, expected, results[i], describeRequest(request))
			}
		}
		require.Positive(t, countAnswers(cluster))
	})
}

func TestRefreshedAnswerFollowsOldChanges(t *testing.T) {
	const text, start = `sum(load) + sum(memory)`, querytest.HistoryStart
	const end = start + 30*60_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 1})
	writeSample := func(name, instance string, timestamp int64, flags store.Flags) {
		require.Equal(t, store.Saved, cluster.AppendWithFlags(labels.FromStrings("__name__", name, "instance", instance), timestamp, 1, flags))
	}
	for timestamp := start; timestamp <= end; timestamp += 60_000 {
		writeSample("load", "a", timestamp, 0)
		writeSample("memory", "a", timestamp, 0)
	}
	cluster.SetMaintained(200, querytest.ListSummaries(text)...)
	cluster.Publish(end)
	cluster.WaitWarm()
	checkAnswer := func(expected ...float64) {
		cluster.Publish(end)
		result, err := cluster.Engines[0].Range(t.Context(), query.Request{Query: text, Start: start, End: end, Step: 5 * 60_000})
		require.NoError(t, err)
		require.Equal(t, expected, result.Matrix.Values)
	}
	checkAnswer(2, 2, 2, 2, 2, 2, 2)
	checkAnswer(2, 2, 2, 2, 2, 2, 2)

	writeSample("load", "b", end-topology.MaxLateness, 0)
	checkAnswer(2, 2, 2, 2, 3, 2, 2)

	writeSample("memory", "b", start+5*60_000, store.BypassLateness)
	checkAnswer(2, 3, 2, 2, 3, 2, 2)
	checkAnswer(2, 3, 2, 2, 3, 2, 2)

	cluster.Stores[0].SetRetentionCutoff(start + 1)
	cluster.Publish(end)
	result, err := cluster.Engines[0].Range(t.Context(), query.Request{Query: text, Start: start, End: end, Step: 5 * 60_000})
	require.NoError(t, err)
	require.False(t, result.Matrix.HasPoint(0, 0))
}

func TestRefreshedAnswerKeepsItsMonotonicityInfo(t *testing.T) {
	const text, start = `histogram_quantile(0.5, sum by (le) (latency_bucket))`, querytest.HistoryStart
	const minute, end = 60_000, start + 45*60_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 1})
	for timestamp := start; timestamp <= end; timestamp += minute {
		lowerCount := map[int64]float64{2: 12, 9: 13, 25: 11}[(timestamp-start)/minute]
		cluster.Append(labels.FromStrings("__name__", "latency_bucket", "instance", "a", "le", "1"), timestamp, max(lowerCount, 5))
		cluster.Append(labels.FromStrings("__name__", "latency_bucket", "instance", "a", "le", "+Inf"), timestamp, 10)
	}
	cluster.SetMaintained(200, querytest.ListSummaries(text)...)
	for now := start + 20*minute; now <= end; now += 2 * minute {
		cluster.Publish(now)
		cluster.WaitWarm()
		request := query.Request{Query: text, Start: now - 16*minute, End: now, Step: minute}
		expected, err := cluster.NewEngineAtLevel(compiler.LevelRaw).Range(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, now <= start+41*minute, len(expected.Infos) == 1)
		for _, engine := range cluster.Engines {
			actual, err := engine.Range(t.Context(), request)
			require.NoError(t, err)
			requireSameData(t, expected, actual, text)
			require.Equal(t, expected.Infos, actual.Infos)
		}
	}
}

func countAnswers(cluster *querytest.Cluster) (count int) {
	for _, engine := range cluster.Engines {
		count += engine.GetGraphSize().AnswerCount
	}
	return count
}

func TestAnswerOverNativeHistogramsIsKeptOncePerCluster(t *testing.T) {
	const text, start, minute = `histogram_quantile(0.5, sum(rate(latency_total[3m])))`, querytest.HistoryStart, 60_000
	cluster := querytest.NewCluster(t, querytest.Options{PartitionCount: 2})
	for index := range int64(50) {
		low, high := float64(index), float64(index*index)
		cluster.AppendHistogram(newLabels("latency_total", "a"), start+index*minute, &histogram.FloatHistogram{
			Count: low + high, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{low, high},
		})
	}
	cluster.SetMaintained(200, querytest.ListSummaries(text)[0])
	for refresh := range int64(6) {
		now := start + (40+refresh)*minute
		cluster.Publish(now)
		cluster.WaitWarm()
		cluster.MaintainedSteps.Store(0)
		request := query.Request{Query: text, Start: now - 30*minute, End: now, Step: minute}
		requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.Engines[refresh%3])
	}
	require.EqualValues(t, 12, cluster.MaintainedSteps.Load())
	require.Equal(t, 1, countAnswers(cluster))
}

// TestRefreshedPanelsFollowRetention moves the cutoff through the windows of all steps.
func TestRefreshedPanelsFollowRetention(t *testing.T) {
	texts := []string{`sum(count_over_time(load[1h]))`, `sum(sum_over_time(load[12m]))`, `topk(2, count_over_time(load[12m]))`}
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const duration, retention, step = 36 * 60_000, 25 * 60_000, topology.PaneWidth
		cluster, summaries := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 3}), querytest.ListSummaries(texts...)
		writes := querytest.GenerateHistory(random, 3, duration)
		for now := querytest.HistoryStart + 28*60_000; now < querytest.HistoryStart+duration; now += random.Int64N(10_000) {
			if random.IntN(4) == 0 {
				cluster.SetMaintained(42+50*random.IntN(2), pickCandidates(random, summaries)...)
			}
			end := now - now%step
			for _, partition := range cluster.Stores {
				partition.SetRetentionCutoff(end - retention)
			}
			writes = cluster.Replay(writes, now)
			for _, text := range texts {
				for _, request := range []query.Request{{Query: text, Start: end - 20*60_000, End: end, Step: step}, {Query: text}} {
					requireSameAnswer(t, request, cluster.NewEngineAtLevel(compiler.LevelRaw), cluster.Engines[random.IntN(2)])
				}
			}
		}
	})
}

func TestMaintainedAnswerCountsItsLongSelector(t *testing.T) {
	h, panel := newStoredHistory(t, rand.New(rand.NewPCG(1, 1))), storedPanels[3]
	panel.text = strings.Replace(panel.text, "requests_total", `requests_total{instance!~"`+strings.Repeat("host-0000001|", 10_000)+`x"}`, 1)
	for range 3 {
		h.scrape(1)
		h.checkPanel(panel)
	}
	require.Greater(t, h.Engines[0].GetGraphSize().Bytes+h.Engines[1].GetGraphSize().Bytes, int64(len(panel.text)))
}
