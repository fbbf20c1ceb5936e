package ingest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
	"panedb/internal/serieskey"
)

func requireDeduplicated(t *testing.T, reply *httptest.ResponseRecorder, sampleCount int, expected string) {
	t.Helper()
	requireReply(t, reply, http.StatusNoContent, sampleCount, 0)
	require.Equal(t, expected, reply.Header().Get(deduplicatedHeader))
}

func TestStandbySamplesAreCounted(t *testing.T) {
	runOnEachRoute(t, Limits{}, func(t *testing.T, cluster *testCluster, node *testNode) {
		// Enough series that most are read by the decoder's fast loop.
		sendScrape := func(replica string, offset int64) *httptest.ResponseRecorder {
			var scrape []prompb.TimeSeries
			for host := range 20 {
				scrape = append(scrape,
					newSeries(offset, 1, "__name__", "m", "__replica__", replica, "instance", fmt.Sprint(host)),
					newSeries(offset, 1, "__name__", "n", "prometheus", "k8s", "prometheus_replica", replica, "zone", fmt.Sprint(host)))
			}
			return node.writeSeries(scrape...)
		}
		var expected []string
		sendSavedScrape := func(replica string, offset int64) {
			requireDeduplicated(t, sendScrape(replica, offset), 40, "")
			for host := range 20 {
				expected = append(expected, formatSample(fmt.Sprintf(`{__name__="m", instance="%d"}`, host), offset, 1),
					formatSample(fmt.Sprintf(`{__name__="n", prometheus="k8s", zone="%d"}`, host), offset, 1))
			}
		}
		sendSavedScrape("a", 0)
		requireDeduplicated(t, sendScrape("b", 3_000), 40, "40")
		sendSavedScrape("a", 10_000)

		commandCount := cluster.countCommands()
		requireDeduplicated(t, sendScrape("b", 13_000), 40, "40")
		requireDeduplicated(t, node.writeSeries(newSeries(13_000, 1, "instance", "0", "__replica__", "b", "__name__", "m")), 1, "1")
		requireDeduplicated(t, sendRequest(node.service.ServeTextImport, []byte(`m{instance="0",prometheus_replica="b"} 2`)), 1, "1")
		version2 := marshalMessage(&writev2.Request{
			Symbols:    []string{"", "__name__", "m", "__replica__", "b", "instance", "0"},
			Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 2, 3, 4, 5, 6}, Samples: []writev2.Sample{{Timestamp: testNow}}}},
		})
		requireDeduplicated(t, sendRequest(node.service.ServeRemoteWrite, snappy.Encode(nil, version2), "Content-Type", remoteWrite2ContentType), 1, "1")
		require.Greater(t, cluster.countCommands(), commandCount, "standby samples enter the log")

		sendSavedScrape("b", 33_000)
		requireDeduplicated(t, sendScrape("a", 30_000), 40, "40")
		require.ElementsMatch(t, expected, cluster.readSamples())
	})
}

func TestSendersOfDifferentSeriesAreNoPair(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 4}).nodes[0]
	for offset := range int64(3) {
		for _, site := range []string{"east", "west"} {
			series := newSeries(offset*1000, 1, "__name__", "m", "cluster", site, "instance", "localhost", "prometheus_replica", site+"-0")
			requireDeduplicated(t, node.writeSeries(series), 1, "")
		}
	}
}

func TestInterleavedFirstScrapesElectOneSenderForAHistogram(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 4}).nodes[0]
	newBucket := func(replica, bound string, offset int64) prompb.TimeSeries {
		return newSeries(offset, 1, "__name__", "m_bucket", "__replica__", replica, "instance", "h", "le", bound)
	}
	reply := node.writeSeries(newBucket("a", "1", 0), newBucket("b", "2", 1000), newBucket("a", "2", 0), newBucket("b", "1", 1000))
	requireDeduplicated(t, reply, 4, "2")
	// Both buckets are handed over to b, which closely follows a.
	requireDeduplicated(t, node.writeSeries(newBucket("b", "1", 16_000), newBucket("b", "2", 16_000)), 2, "")
	requireDeduplicated(t, node.writeSeries(newBucket("a", "1", 15_000), newBucket("a", "2", 15_000)), 2, "2")
	requireDeduplicated(t, node.writeSeries(newBucket("a", "1", 30_000), newBucket("a", "2", 30_000)), 2, "2")
	requireDeduplicated(t, node.writeSeries(newBucket("b", "1", 31_000), newBucket("b", "2", 31_000)), 2, "")
}

func TestImportsDropReplicaLabelsAndRulesKeepThem(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 4})
	for name, options := range map[string]AppendOptions{"imported": {Imported: true}, "newest": {}, "recorded": {Recorded: true}} {
		samples := []Sample{{Labels: labels.FromStrings("__name__", name, "prometheus_replica", "a"), Timestamp: testNow, Value: 1}}
		require.NoError(t, cluster.nodes[0].service.Append(t.Context(), samples, options))
	}
	require.Equal(t, []string{`{__name__="imported"} @0 1`, `{__name__="newest"} @0 1`, `{__name__="recorded", prometheus_replica="a"} @0 1`}, cluster.readSamples())
}

func TestExtraLabelsKeepSourcesApart(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 8})
	importText := func(query, text string) *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		cluster.nodes[0].service.ServeTextImport(reply, httptest.NewRequest(http.MethodPost, "/?"+query, strings.NewReader(text)))
		return reply
	}
	requireReply(t, importText("extra_label=instance=a", "m 1\nn 2"), http.StatusNoContent, 2, 0)
	requireReply(t, importText("extra_label=instance%3Db&extra_label=dc=x=y", `m{instance="replaced",z="1"} 3`), http.StatusNoContent, 1, 0)
	for _, query := range []string{"extra_label=instance", "extra_label==a", "extra_label=a=1&extra_label=a=2", "extra_label=a=%zz"} {
		requireReply(t, importText(query, "m 4"), http.StatusBadRequest, 0, 0, "(write-malformed)")
	}
	require.Equal(t, []string{
		`{__name__="m", dc="x=y", instance="b", z="1"} @0 3`, `{__name__="m", instance="a"} @0 1`, `{__name__="n", instance="a"} @0 2`,
	}, cluster.readSamples())
}

func newJobSeries(job string, firstID, count int) (list []prompb.TimeSeries) {
	for index := range count {
		list = append(list, newSeries(0, 1, "__name__", "m", "id", fmt.Sprint(firstID+index), "job", job))
	}
	return list
}

func TestSeriesExplosionIsRefusedOnlyInItsJob(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 15, MaxSeriesPerValue: 10}, func(t *testing.T, cluster *testCluster, node *testNode) {
		nextID := 0
		sendNewSeries := func(job string, count int) *httptest.ResponseRecorder {
			nextID += count
			return node.writeSeries(newJobSeries(job, nextID-count, count)...)
		}
		cluster.closeEpoch(testNow)
		requireReply(t, sendNewSeries("bad", 12), http.StatusBadRequest, 10, 0, `for job="bad", --max-series-per-label-value is 10`)
		requireReply(t, sendNewSeries("bad", 1), http.StatusBadRequest, 0, 0, "too-many-series: 1 refused")
		requireReply(t, sendNewSeries("good", 6), http.StatusBadRequest, 5, 0, "--max-active-series is 15")
		imported := []Sample{{Labels: labels.FromStrings("__name__", "old", "job", "bad"), Timestamp: 1}}
		require.NoError(t, node.service.Append(t.Context(), imported, AppendOptions{Imported: true}))
		for minute := range int64(3) {
			cluster.closeEpoch(testNow + (minute+1)*60_000)
		}
		requireReply(t, sendNewSeries("good", 10), http.StatusNoContent, 10, 0)
	})
}

func TestSeriesExplosionLeavesPartOfTheNodeLimitToOtherJobs(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxActiveSeries: 1000}})
	node := cluster.nodes[0]
	requireReply(t, node.writeSeries(newJobSeries("large", 0, 600)...), http.StatusNoContent, 600, 0)
	requireReply(t, node.writeSeries(newJobSeries("bad", 0, 5000)...), http.StatusBadRequest, 380, 0,
		`job="bad" has recently grown by 380 series, so the last 20 are reserved for other values; --max-active-series is 1000`)
	requireReply(t, node.writeSeries(newJobSeries("new", 0, 15)...), http.StatusNoContent, 15, 0)
}

func TestConcurrentLeadersKeepTheSeriesLimit(t *testing.T) {
	const limit, requestSeriesCount = 20_000, 5_000
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 6, limits: Limits{MaxActiveSeries: limit, Timeout: 2 * time.Minute}})
	replies := make([]*httptest.ResponseRecorder, 12)
	var writers sync.WaitGroup
	for writer := range replies {
		var list []prompb.TimeSeries
		for id := range requestSeriesCount {
			list = append(list, newSeries(0, 1, "__name__", "m", "id", fmt.Sprint(id), "instance", fmt.Sprint(writer)))
		}
		writers.Go(func() { replies[writer] = cluster.nodes[writer%3].writeSeries(list...) })
	}
	writers.Wait()
	writtenCount := 0
	for _, reply := range replies {
		require.Contains(t, []int{http.StatusNoContent, http.StatusBadRequest}, reply.Code, reply.Body.String())
		count, err := strconv.Atoi(reply.Header().Get(samplesWrittenHeader))
		require.NoError(t, err)
		writtenCount += count
	}
	require.Len(t, cluster.readSamples(), writtenCount)
	require.Equal(t, limit-limit/reserveDivisor, writtenCount)
}

func TestLeaderAdmitsOnlyItsPartOfALargeWrite(t *testing.T) {
	quota := newSeriesQuota(Limits{MaxActiveSeries: 1 << 20, MaxSeriesPerValue: 10 * 3 * inFlightDivisor}, partition.NewSet(partition.Config{}))
	var samples partition.Samples
	var indexes []int
	for index := range 200 { // Two samples of each series.
		key := serieskey.Append(nil, labels.FromStrings("id", fmt.Sprint(index/2), "job", "j"))
		samples.Hashes, samples.Keys, indexes = append(samples.Hashes, serieskey.Sum(key)), append(samples.Keys, key), append(indexes, index)
	}
	first := quota.admitSeries(0, &samples, resolution{countedIndexes: indexes}, 3)
	require.Equal(t, indexes[:20], first.admittedIndexes)
	second := quota.admitSeries(0, &samples, resolution{countedIndexes: indexes[20:]}, 3)
	require.Empty(t, second.admittedIndexes)
	require.Empty(t, second.refusedIndexes)
	quota.releaseClaim(first.claim)
	require.Equal(t, indexes, quota.admitSeries(0, &samples, resolution{countedIndexes: indexes}, 1).admittedIndexes)
}

func TestDeletionReachesEveryPartition(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 4})
	var expected []string
	for offset := range int64(3) {
		series, lines := newFleetScrape(20, offset, 1)
		requireReply(t, cluster.nodes[0].writeSeries(series...), http.StatusNoContent, 20, 0)
		if offset == 1 {
			lines = lines[:10]
		}
		expected = append(expected, lines...)
	}
	matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "instance", "1.")}}
	require.NoError(t, cluster.nodes[1].service.DeleteSeries(t.Context(), matcherSets, testNow+1, testNow+1))
	require.ElementsMatch(t, expected, cluster.readSamples())
}
