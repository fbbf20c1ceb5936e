package ingest

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/partition"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

func TestAppendCanBypassSeriesLimits(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 2}, func(t *testing.T, _ *testCluster, node *testNode) {
		var samples []Sample
		for index := range 5 {
			samples = append(samples, Sample{Labels: labels.FromStrings("__name__", "ALERTS", "index", strconv.Itoa(index)), Timestamp: testNow, Value: 1})
		}
		require.ErrorContains(t, node.service.Append(t.Context(), samples, AppendOptions{Recorded: true}), "too-many-series")
		require.NoError(t, node.service.Append(t.Context(), samples, AppendOptions{Recorded: true, BypassSeriesLimits: true}))
	})
}

func newJobScrape(job string, count int, offset int64, sample float64) []prompb.TimeSeries {
	list := newJobSeries(job, 0, count)
	for index := range list {
		list[index].Samples[0] = prompb.Sample{Timestamp: testNow + offset, Value: sample}
	}
	return list
}

func TestSeriesThatReturnAfterAStaleMarkerCountTowardTheLimit(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 10}, func(t *testing.T, cluster *testCluster, node *testNode) {
		staleMarker := math.Float64frombits(value.StaleNaN)
		requireReply(t, node.writeSeries(newJobScrape("ended", 8, 0, 1)...), http.StatusNoContent, 8, 0)
		requireReply(t, node.writeSeries(newJobScrape("ended", 8, 1, staleMarker)...), http.StatusNoContent, 8, 0)
		requireReply(t, node.writeSeries(newJobScrape("other", 7, 0, 1)...), http.StatusNoContent, 7, 0)
		cluster.waitUntilApplied()

		resent := append(newJobScrape("ended", 8, 0, 1), newJobScrape("ended", 8, 1, staleMarker)...)
		requireReply(t, node.writeSeries(resent...), http.StatusNoContent, 16, 0)
		requireReply(t, node.writeSeries(append(resent, newJobScrape("ended", 8, 2, 1)...)...), http.StatusBadRequest, 19, 0, "too-many-series: 5 refused")
	})
}

// waitUntilApplied returns once every replica has applied the acknowledged writes.
func (c *testCluster) waitUntilApplied() {
	c.closeEpoch(c.epoch.Watermark)
	for _, node := range c.nodes {
		for _, local := range node.partitions.List() {
			require.NoError(c.t, local.WaitBarrier(c.t.Context(), c.epoch.Number))
		}
	}
}

func TestSeriesOfASlowSenderAreNotRefusedAtTheLimit(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 10}, func(t *testing.T, cluster *testCluster, node *testNode) {
		requireReply(t, node.writeSeries(newJobScrape("slow", 8, 0, 1)...), http.StatusNoContent, 8, 0)
		for minute := range int64(5) {
			cluster.closeEpoch(testNow + minute*60_000)
		}
		cluster.waitUntilApplied()
		requireReply(t, node.writeSeries(newJobScrape("other", 10, 300_000, 1)...), http.StatusNoContent, 10, 0)
		requireReply(t, node.writeSeries(newJobScrape("slow", 8, 300_000, 1)...), http.StatusNoContent, 8, 0)
	})
}

func TestSeriesLimitHoldsOnFollowers(t *testing.T) {
	const limit = 200
	cluster := startCluster(t, clusterOptions{nodeCount: 6, partitionCount: 12, limits: Limits{MaxActiveSeries: limit, Timeout: waitTimeout}})
	for host := range 20 {
		var list []prompb.TimeSeries
		for id := range 70 {
			list = append(list, newSeries(0, 1, "__name__", "m", "id", fmt.Sprint(id), "job", fmt.Sprint(host), "instance", fmt.Sprint(host)))
		}
		require.Contains(t, []int{http.StatusNoContent, http.StatusBadRequest}, cluster.nodes[0].writeSeries(list...).Code)
		cluster.waitUntilApplied()
	}
	maxCount := 0
	for _, node := range cluster.nodes {
		maxCount = max(maxCount, node.partitions.SumStats().ActiveSeries)
	}
	require.Equal(t, limit, maxCount)
}

func TestNewProducersAreRefusedWhenTheirMemoryIsUsed(t *testing.T) {
	const maxProducers = 50
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{NodeMemoryBytes: maxProducers * seriesPerProducer * seriesBytes}})
	node := cluster.nodes[0]
	scrape, _ := newFleetScrape(maxProducers+10, 0, 1)
	requireReply(t, node.writeSeries(slices.Concat(scrape[1:maxProducers], newJobSeries("j", 0, 1))...), http.StatusNoContent, maxProducers, 0)
	// The first two are new series of tracked producers.
	added := append(append(newJobSeries("j", 1, 1), newSeries(0, 1, "__name__", "n", "instance", "1")), scrape[maxProducers:]...)
	requireReply(t, node.writeSeries(added...), http.StatusBadRequest, 2, 0, "too-many-series: 10 refused", "--memory-limit allows 50 pairs of job and instance")

	for elapsed := int64(0); elapsed <= 2*topology.MaxLateness; elapsed += topology.PaneWidth {
		cluster.closeEpoch(testNow + elapsed)
	}
	require.Zero(t, node.partitions.CountProducers())
}

func TestGrowingJobLeavesProducersToOtherJobs(t *testing.T) {
	const maxProducers = 200
	for _, batchLength := range []int{5, 2 * maxProducers} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{NodeMemoryBytes: maxProducers * seriesPerProducer * seriesBytes}})
		node := cluster.nodes[0]
		// Each series ends at once, so the job's active series do not grow.
		writeHosts := func(job string, first, count int) int {
			var list []prompb.TimeSeries
			for host := first; host < first+count; host++ {
				series := newSeries(0, 1, "__name__", "m", "instance", fmt.Sprint(host), "job", job)
				series.Samples = append(series.Samples, prompb.Sample{Timestamp: testNow + 1, Value: math.Float64frombits(value.StaleNaN)})
				list = append(list, series)
			}
			return node.writeSeries(list...).Code
		}
		for first := 0; first < maxProducers; first += batchLength {
			writeHosts("growing", first, batchLength)
		}
		require.Equal(t, maxProducers-maxProducers/reserveDivisor/2, node.partitions.CountProducers())
		require.Equal(t, http.StatusBadRequest, writeHosts("growing", 2*maxProducers, 1))
		require.Equal(t, http.StatusNoContent, writeHosts("other", 0, 2))
	}
}

func TestPausedSeriesCountTowardTheLimitOfTheirJob(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 20, MaxSeriesPerValue: 10}, func(t *testing.T, cluster *testCluster, node *testNode) {
		newSet := func(index int, offset int64) []prompb.TimeSeries {
			return newJobScrape("batch", 4*(index+1), offset, 1)[4*index:]
		}
		requireReply(t, node.writeSeries(slices.Concat(newSet(0, -300_000), newSet(0, 0), newSet(1, -15_000), newSet(1, 0))...), http.StatusNoContent, 16, 0)
		for minute := range int64(5) {
			cluster.closeEpoch(testNow + minute*60_000)
		}
		cluster.waitUntilApplied()
		requireReply(t, node.writeSeries(newJobScrape("batch", 18, 300_000, 1)[8:]...), http.StatusNoContent, 10, 0)
		requireReply(t, node.writeSeries(newSet(1, 300_000)...), http.StatusBadRequest, 0, 0, "too-many-series: 4 refused")
		requireReply(t, node.writeSeries(newSet(0, 300_000)...), http.StatusNoContent, 4, 0) // Its interval is 5 minutes.
	})
}

func TestPausedSeriesOfManyPartitionsShareTheLimitOfTheirJob(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 16, limits: Limits{MaxActiveSeries: 1000, MaxSeriesPerValue: 60}})
	newSet := func(name string, offset int64) (list []prompb.TimeSeries) {
		for host := range 50 {
			list = append(list, newSeries(offset, 1, "__name__", name, "instance", fmt.Sprint(host), "job", "batch"))
		}
		return list
	}
	node := cluster.nodes[0]
	requireReply(t, node.writeSeries(newSet("first", 0)...), http.StatusNoContent, 50, 0)
	for minute := range int64(5) {
		cluster.closeEpoch(testNow + minute*60_000)
	}
	cluster.waitUntilApplied()
	requireReply(t, node.writeSeries(newSet("second", 300_000)...), http.StatusNoContent, 50, 0)
	requireReply(t, node.writeSeries(newSet("first", 300_000)...), http.StatusBadRequest, 10, 0, "too-many-series: 40 refused")
}

func TestDeduplicatedWriteOfEndedSeriesPassesTheQuota(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 1000, MaxSeriesPerValue: 200}, func(t *testing.T, cluster *testCluster, node *testNode) {
		writeScrape := func(replica string, offset int64, sample float64) {
			list := newJobScrape("shop", 50, offset, sample)
			for index := range list {
				list[index].Labels = append(list[index].Labels, prompb.Label{Name: "prometheus_replica", Value: replica})
			}
			requireReply(t, node.writeSeries(list...), http.StatusNoContent, 50, 0)
			cluster.waitUntilApplied()
		}
		for index, sample := range []float64{1, 1, 1, math.Float64frombits(value.StaleNaN)} {
			writeScrape("a", int64(index)*15_000, sample)
		}
		cluster.closeEpoch(testNow + 60_000)
		writeScrape("b", -3000, 1)
	})
}

func TestPausedSeriesContinueBesideNewOnesOnANearlyFullNode(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 20, MaxSeriesPerValue: 1000}, func(t *testing.T, cluster *testCluster, node *testNode) {
		requireReply(t, node.writeSeries(newJobScrape("batch", 10, 0, 1)...), http.StatusNoContent, 10, 0)
		for minute := range int64(5) {
			cluster.closeEpoch(testNow + minute*60_000)
		}
		cluster.waitUntilApplied()
		requireReply(t, node.writeSeries(newJobScrape("other", 15, 300_000, 1)...), http.StatusNoContent, 15, 0)
		cluster.waitUntilApplied()
		requireReply(t, node.writeSeries(newJobScrape("batch", 11, 300_000, 1)...), http.StatusBadRequest, 10, 0, "too-many-series: 1 refused")
	})
}

func TestClaimOfPausedSeriesIsVerifiedAgainstItsGroup(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxActiveSeries: 5, MaxSeriesPerValue: 10}})
	quota, key := cluster.nodes[0].service.seriesQuota, serieskey.Append(nil, labels.FromStrings("job", "batch"))
	samples := partition.Samples{Hashes: []serieskey.Hash{serieskey.Sum(key)}, Keys: [][]byte{key}}
	claims := []*claim{quota.admitSeries(0, &samples, resolution{countedIndexes: []int{0}, pausedIndexes: []int{0}}, 3).claim}
	require.True(t, claims[0].needsVerification)
	groups := []partition.SeriesGroup{quota.getGroup(key)}
	require.Empty(t, quota.listExceededClaims(claims, groups, claimedCounts{0: {10, 10}}))
	require.Equal(t, claims, quota.listExceededClaims(claims, groups, claimedCounts{0: {11, 11}}))
}

// The leader admits paused series first. One whose sample is refused stays paused.
func TestRefusedSampleOfAPausedSeriesDoesNotBlockNewSeries(t *testing.T) {
	runOnEachRoute(t, Limits{}, func(t *testing.T, cluster *testCluster, node *testNode) {
		resource := otlptest.Attributes{"service.instance.id": "shop"}
		newPoint := func(name string, code any, offset int64) otlptest.Point {
			return otlptest.Stream{Resource: resource, Name: name, Attributes: otlptest.Attributes{"code": code}}.NewPoint(testNow+offset, 1)
		}
		node.savePoints(newPoint("requests", "200", 0), newPoint("uptime", "200", 0))
		for minute := range int64(5) {
			cluster.closeEpoch(testNow + minute*60_000)
		}
		cluster.waitUntilApplied()
		commandCount := cluster.countCommands()
		rejectedCount, message := node.sendPoints(newPoint("errors", 200, 240_000), newPoint("uptime", "200", 240_000), newPoint("requests", 200, 240_000))
		require.Equal(t, 1, rejectedCount)
		require.Regexp(t, `^otlp-collision: 1 refused.*"requests"`, message)
		require.Less(t, cluster.countCommands()-commandCount, int64(10))
		require.Len(t, cluster.listSamples(), 4)
	})
}
