package ingest

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// runOnEachRoute runs test on a single node, and on one that must forward.
func runOnEachRoute(t *testing.T, limits Limits, test func(*testing.T, *testCluster, *testNode)) {
	for name, nodeCount := range map[string]int{"local": 1, "forwarded": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, clusterOptions{nodeCount: nodeCount, partitionCount: 1, limits: limits})
			test(t, cluster, cluster.nodes[nodeCount-1])
		})
	}
}

func TestPartialRefusalSavesTheRest(t *testing.T) {
	runOnEachRoute(t, Limits{MaxLabels: 3, MaxLabelValueBytes: 10}, func(t *testing.T, cluster *testCluster, node *testNode) {
		const old = -3_600_000
		requireReply(t, node.writeSeries(newSeries(old, 1, "__name__", "m")), http.StatusNoContent, 1, 0)
		cluster.closeEpoch(testNow)
		requireReply(t, node.writeSeries(newSeries(old, 1, "__name__", "m")), http.StatusNoContent, 1, 0)

		reply := node.writeSeries(
			newSeries(0, 1, "job", "unnamed"),
			newSeries(0, 1, "__name__", "m", "a", "1", "a", "2"),
			newSeries(0, 1, "__name__", "m", "a", "1", "b", "2", "c", "3"),
			newSeries(0, 1, "__name__", "m", "a", "12345678901"),
			newSeries(old, 2, "__name__", "m"),
			newSeries(-topology.MaxLateness-1, 3, "__name__", "late"),
			newSeries(-topology.MaxLateness, 4, "__name__", "late"),
			newSeries(batch.MaxClockLead, 5, "__name__", "ahead"),
			newSeries(batch.MaxClockLead+1, 6, "__name__", "ahead"),
			prompb.TimeSeries{Labels: newSeries(0, 0, "__name__", "m").Labels, Samples: []prompb.Sample{{Timestamp: math.MinInt64}}},
		)
		requireReply(t, reply, http.StatusBadRequest, 2, 0,
			"sample-too-late: 2 refused",
			`sample-too-far-ahead: 1 refused: more than 10 minutes ahead of the clock; example: {__name__="ahead"} at 1800000600001`,
			`sample-conflict: 1 refused: another value is saved at that timestamp, and it stays; example: {__name__="m"} at 1799996400000`,
			"invalid-labels: 2 refused", "too-many-labels: 1 refused", "--max-labels-per-series is 3",
			"label-too-long: 1 refused", "--max-label-value-length is 10", "saved: 2\n")
		require.Equal(t, []string{`{__name__="ahead"} @600000 5`, `{__name__="late"} @-600000 4`, `{__name__="m"} @-3600000 1`}, cluster.readSamples())
		require.Zero(t, node.service.memory.usedBytes.Load())
	})
}

func TestHistogramsAndSpecialValues(t *testing.T) {
	runOnEachRoute(t, Limits{}, func(t *testing.T, cluster *testCluster, node *testNode) {
		exponential, custom := tsdbutil.GenerateTestHistogram(1), tsdbutil.GenerateTestCustomBucketsFloatHistogram(2)
		series := newSeries(1, math.Float64frombits(value.StaleNaN), "__name__", "m")
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: testNow + 2, Value: math.Float64frombits(0xfff8_0000_dead_beef)})
		series.Histograms = []prompb.Histogram{prompb.FromIntHistogram(testNow+3, exponential), prompb.FromFloatHistogram(testNow+4, custom)}
		for range 2 {
			requireReply(t, node.writeSeries(series), http.StatusNoContent, 2, 2)
		}
		series.Histograms[0].Sum++
		series.Histograms[1].Schema = 99
		requireReply(t, node.writeSeries(series), http.StatusBadRequest, 2, 0, "sample-conflict: 1 refused", "invalid-histogram: 1 refused")
		require.Equal(t, []string{
			`{__name__="m"} @1 0x7ff0000000000002`, `{__name__="m"} @2 0xfff80000deadbeef`,
			formatSample(`{__name__="m"}`, 3, exponential.ToFloat(nil)), formatSample(`{__name__="m"}`, 4, custom),
		}, cluster.readSamples())
	})
}

func TestActiveSeriesLimit(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 10}, func(t *testing.T, cluster *testCluster, node *testNode) {
		var expected []string
		for offset := range int64(2) {
			cluster.transferLeadership(0, cluster.nodes[0]) // The reply names the leader.
			series, lines := newFleetScrape(25, offset, 1)
			requireReply(t, node.writeSeries(series...), http.StatusBadRequest, 10, 0, "too-many-series: 15 refused", "--max-active-series is 10 on node 1")
			expected = append(expected, lines[:10]...)
		}
		require.ElementsMatch(t, expected, cluster.readSamples())
	})
}

func TestBacklogIsAcceptedWithinOneEpoch(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 4})
	cluster.closeEpoch(testNow)
	for block := range int64(10) {
		var backlog []prompb.TimeSeries
		for scrape := range int64(20) {
			series, _ := newFleetScrape(1000, (20*block+scrape)*1000-500_000, 1)
			backlog = append(backlog, series...)
		}
		requireReply(t, cluster.nodes[0].writeSeries(backlog...), http.StatusNoContent, len(backlog), 0)
	}
}

func TestOnlyRecordedSamplesBypassTheLatenessWindow(t *testing.T) {
	runOnEachRoute(t, Limits{}, func(t *testing.T, cluster *testCluster, node *testNode) {
		cluster.closeEpoch(testNow)
		recorded := []Sample{{Labels: labels.FromStrings("__name__", "recorded"), Timestamp: testNow - 3_600_000, Value: 3}}
		require.NoError(t, node.service.Append(t.Context(), recorded, AppendOptions{Recorded: true}))
		recorded[0].Timestamp++
		require.ErrorIs(t, node.service.Append(t.Context(), recorded, AppendOptions{}), batch.TooLate.ID())
		require.Equal(t, []string{`{__name__="recorded"} @-3600000 3`}, cluster.readSamples())
	})
}

// Writers on all nodes send overlapping samples, with labels and samples in any
// order. Each (series, timestamp) has one value, so every request must succeed.
func TestConcurrentRandomWritesMatchAModel(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 8})
	var mutex sync.Mutex
	expected := map[string]bool{}
	var writers sync.WaitGroup
	for seed := range uint64(9) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 20 {
				list, lines := drawRequest(random)
				reply := cluster.nodes[seed%3].writeSeries(list...)
				assert.Equal(t, http.StatusNoContent, reply.Code, reply.Body.String())
				assert.Equal(t, fmt.Sprint(len(lines)), reply.Header().Get(samplesWrittenHeader))
				mutex.Lock()
				for _, line := range lines {
					expected[line] = true
				}
				mutex.Unlock()
			}
		})
	}
	writers.Wait()
	require.Equal(t, slices.Sorted(maps.Keys(expected)), cluster.readSamples())
}

func drawRequest(random *rand.Rand) (list []prompb.TimeSeries, lines []string) {
	for range random.IntN(200) {
		metric, host := random.IntN(20), random.IntN(30)
		pairs := []string{"__name__", fmt.Sprint("m", metric), "le", fmt.Sprint(metric % 3), "zone", fmt.Sprint(host)}
		if host > 5 {
			pairs = append(pairs, "instance", fmt.Sprint(host))
		}
		set := labels.FromStrings(pairs...)
		series := prompb.TimeSeries{Labels: prompb.FromLabels(set, nil)}
		if random.IntN(2) == 0 {
			series.Labels = append(series.Labels, prompb.Label{Name: "instance"})
			random.Shuffle(len(series.Labels), func(i, j int) { series.Labels[i], series.Labels[j] = series.Labels[j], series.Labels[i] })
		}
		for range random.IntN(4) {
			offset := random.Int64N(50) * 1000
			value := float64(offset) + float64(host*20+metric)/7
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: testNow + offset, Value: value})
			lines = append(lines, formatSample(set.String(), offset, value))
		}
		list = append(list, series)
	}
	return list, lines
}

func TestLargeRequestIsSavedInSegments(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 4})
	var list []prompb.TimeSeries
	var expected []string
	for _, value := range []float64{1, 2} {
		for offset := int64(40); offset > 0; offset-- {
			series, lines := newFleetScrape(1000, offset, value)
			list = append(list, series...)
			if value == 1 {
				expected = append(expected, lines...)
			}
		}
	}
	require.Greater(t, len(list), 2*maxSegmentRows)
	requireReply(t, cluster.nodes[0].writeSeries(list...), http.StatusBadRequest, 40_000, 0, "sample-conflict: 40000 refused")
	slices.Sort(expected)
	require.Equal(t, expected, cluster.readSamples())
}

func TestKeysEnterTheLogOnce(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	for offset := range int64(2) {
		series, _ := newFleetScrape(1000, offset, 1)
		node.enqueuedBytes.Store(0)
		requireReply(t, node.writeSeries(series...), http.StatusNoContent, 1000, 0)
	}
	require.Less(t, node.enqueuedBytes.Load(), int64(2600))
}

func TestFloodOfRefusalsKeepsLogAndReplyBounded(t *testing.T) {
	var log bytes.Buffer
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 4, logger: slog.New(slog.NewTextHandler(&log, nil))})
	cluster.closeEpoch(testNow)
	var expected []string
	for offset := range int64(20) {
		recent, lines := newFleetScrape(1000, offset-300_000, 1)
		tooLate, _ := newFleetScrape(1000, offset-1_200_000, 1)
		reply := cluster.nodes[0].writeSeries(append(recent, tooLate...)...)
		requireReply(t, reply, http.StatusBadRequest, 1000, 0, "sample-too-late: 1000 refused")
		require.Less(t, reply.Body.Len(), 300)
		expected = append(expected, lines...)
	}
	require.LessOrEqual(t, strings.Count(log.String(), "\n"), 2)
	slices.Sort(expected)
	require.Equal(t, expected, cluster.readSamples())
}
