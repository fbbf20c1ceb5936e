package ingest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// listLiveSeries returns the name and the value of each series that a query at testNow+offset finds, sorted.
func listLiveSeries(samples []Sample, offset int64) (live []string) {
	newest := map[string]Sample{}
	for _, sample := range samples {
		if age := testNow + offset - sample.Timestamp; age >= 0 && age < topology.LookbackDelta {
			newest[sample.Labels.String()] = sample
		}
	}
	for sample := range maps.Values(newest) {
		if !value.IsStaleNaN(sample.Value) {
			live = append(live, fmt.Sprint(sample.Labels.Get("__name__"), "=", sample.Value))
		}
	}
	slices.Sort(live)
	return live
}

func formatAttributes(pairs ...string) string {
	var list []string
	for pair := range slices.Chunk(pairs, 2) {
		list = append(list, fmt.Sprintf(`{"key": %q, "value": {"stringValue": %q}}`, pair[0], pair[1]))
	}
	return `"attributes": [` + strings.Join(list, ",") + "]"
}

// formatScrape returns a ResourceMetrics of the Collector's prometheus receiver. Each of gauges is name=value, or the name of a stale marker.
func formatScrape(offset int64, attributes []string, gauges ...string) string {
	var metrics []string
	for _, gauge := range gauges {
		name, number, hasValue := strings.Cut(gauge, "=")
		field := `"flags": 1`
		if hasValue {
			field = `"asDouble": ` + number
		}
		metrics = append(metrics, fmt.Sprintf(`{"name": %q, "gauge": {"dataPoints": [{%s, "timeUnixNano": "%d", %s}]}}`, name, formatAttributes("team", "a.b"), (testNow+offset)*1e6, field))
	}
	attributes = append([]string{"service.name", "shop", "service.instance.id", "host:80", "server.port", "80", "url.scheme", "http", "k8s.pod.name", "pod"}, attributes...)
	return fmt.Sprintf(`{"resource": {%s}, "scopeMetrics": [{"metrics": [%s]}]}`, formatAttributes(attributes...), strings.Join(metrics, ","))
}

func TestScrapedTargetHasOneSetOfSeriesAtATime(t *testing.T) {
	first, second := []string{"process_pid", "1", "k8s_pod_name", "pod"}, []string{"process_pid", "2"}
	healthy, failing := []string{"target_info=1", "up=1", "workers=3"}, []string{"target_info=1", "up=0"}
	scrapes := []struct {
		attributes, gauges, expected []string
	}{
		{nil, []string{"up=0"}, failing},
		{first, []string{"up=1", "workers=3"}, healthy},
		{first, []string{"up=1", "workers=3"}, healthy},
		{nil, []string{"up=0", "workers"}, failing},
		{nil, []string{"up=0"}, failing},
		{first, []string{"up=1", "workers=3"}, healthy},
		{nil, []string{"up=0", "workers"}, failing},
		{second, []string{"up=1", "workers=3"}, healthy},
		{nil, []string{"up", "workers"}, nil},
	}
	for name, change := range map[string]labelChange{"plain": {}, "extra label": {extraLabels: []string{"site=a"}}, "replica": {extraLabels: []string{"__replica__=a"}}} {
		for _, swapped := range []int{-1, 0, 3, 4} {
			cluster := startCluster(t, clusterOptions{nodeCount: 2, partitionCount: 2})
			var exports []string
			for index, scrape := range scrapes {
				exports = append(exports, formatScrape(int64(index)*15_000, scrape.attributes, scrape.gauges...))
			}
			if swapped >= 0 {
				exports[swapped], exports[swapped+1] = exports[swapped+1], exports[swapped]
			}
			for index, export := range slices.Concat(exports, exports) {
				change.saveExports(cluster.nodes[index%2], export)
			}
			samples := cluster.listSamples()
			for index, scrape := range scrapes {
				require.Equal(t, scrape.expected, listLiveSeries(samples, int64(index)*15_000), "%s, swap at %d, scrape %d", name, swapped, index)
			}
		}
	}
}

func TestScrapesOfOneBatchEndEachOther(t *testing.T) {
	cluster, info := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), []string{"process_pid", "1"}
	gauges, markers := []string{"up=1"}, []string{"up=0"}
	for index := range 2*maxRecentSeries + 5 {
		gauges, markers = append(gauges, fmt.Sprint("m", index, "=1")), append(markers, fmt.Sprint("m", index))
	}
	labelChange{}.saveExports(cluster.nodes[0], formatScrape(0, info, gauges...), formatScrape(1000, nil, markers...), formatScrape(2000, nil, "up=0"), formatScrape(3000, info, "up=1"))
	samples := cluster.listSamples()
	require.Equal(t, []string{"target_info=1", "up=0"}, listLiveSeries(samples, 2000))
	require.Equal(t, []string{"target_info=1", "up=1"}, listLiveSeries(samples, 3000))
}

// Two Collectors scrape equal jobs and instances. One target is healthy throughout.
func TestFailedScrapeEndsNoOtherSource(t *testing.T) {
	for name, sources := range map[string]struct{ healthy, beforeFailure, failed, extraLabels []string }{
		"attribute of a processor": {healthy: []string{"site", "a", "pid", "1"}, beforeFailure: []string{"site", "b", "pid", "1"}, failed: []string{"site", "b"}},
		"extra label":              {healthy: []string{"pid", "1"}, beforeFailure: []string{"pid", "1"}, extraLabels: []string{"site=a", "site=b"}},
		"only target_info":         {healthy: []string{"pid", "1"}, beforeFailure: []string{"pid", "2"}},
		"no target_info":           {healthy: []string{"site", "a"}},
	} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		var changes [2]labelChange
		for index, label := range sources.extraLabels {
			changes[index].extraLabels = []string{label}
		}
		for index, gauges := range [][]string{{"up=1", "workers=5"}, {"up=0", "workers"}, {"up=0"}, {"up=0"}} {
			attributes := sources.failed
			if index == 0 {
				attributes = sources.beforeFailure
			}
			changes[0].saveExports(cluster.nodes[0], formatScrape(int64(index)*15_000, sources.healthy, "up=1", "workers=3"))
			changes[1].saveExports(cluster.nodes[0], formatScrape(int64(index)*15_000+7000, attributes, gauges...))
		}
		samples := cluster.listSamples()
		for offset := int64(22_000); offset < 60_000; offset += 4000 {
			require.Subset(t, listLiveSeries(samples, offset), []string{"up=0", "up=1", "workers=3"}, name)
		}
	}
}

func TestHistogramAndSummaryWithoutBoundsEndAllTheirSeries(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 4})
	formatPoints := func(offset int64, attributes, histogram, summary string) string {
		common := fmt.Sprintf(`%s, "timeUnixNano": "%d"`, attributes, (testNow+offset)*1e6)
		return fmt.Sprintf(`{"scopeMetrics": [{"metrics": [{"name": "h", "histogram": {"aggregationTemporality": 2, "dataPoints": [{%s, %s}]}},
			{"name": "s", "summary": {"dataPoints": [{%[1]s, %[3]s}]}}]}]}`, common, histogram, summary)
	}
	const histogram = `"count": 3, "sum": 1, "explicitBounds": [1, 2], "bucketCounts": [1, 1, 1]`
	const summary = `"count": 3, "sum": 1, "quantileValues": [{"quantile": 0.1, "value": 1}, {"quantile": 0.5, "value": 2}, {"quantile": 0.9, "value": 3}]`
	labelChange{}.saveExports(cluster.nodes[0], formatPoints(0, formatAttributes(), histogram, summary), formatPoints(0, formatAttributes("route", "a"), histogram, summary))
	labelChange{}.saveExports(cluster.nodes[0], formatPoints(1000, formatAttributes(), `"flags": 1`, `"flags": 1`))
	samples := cluster.listSamples()
	require.Len(t, listLiveSeries(samples, 0), 20)
	require.Len(t, listLiveSeries(samples, 1000), 10)
}

func TestRemovalOfAFailingTargetEndsNoOtherSource(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	labelChange{}.saveExports(cluster.nodes[0], formatScrape(0, []string{"pid", "1"}, "up=1"))
	labelChange{}.saveExports(cluster.nodes[0], formatScrape(1000, nil, "up=0"))
	labelChange{}.saveExports(cluster.nodes[0], formatScrape(2000, nil, "up"))
	require.Contains(t, listLiveSeries(cluster.listSamples(), 2000), "up=1")
}

func TestRecoveryEndsAFailureThatHadNoStaleMarkers(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	for index, state := range "11001" {
		labelChange{}.saveExports(cluster.nodes[0], formatScrape(int64(index)*15_000, []string{"pid", "1"}[:2*(state-'0')], "up="+string(state)))
	}
	require.Equal(t, []string{"target_info=1", "up=1"}, listLiveSeries(cluster.listSamples(), 60_000))
}

func TestScrapedTargetWithoutItsHashHasOneSetOfSeriesAtATime(t *testing.T) {
	healthy, failing := []string{"target_info=1", "up=1", "workers=3"}, []string{"target_info=1", "up=0"}
	for _, promoted := range [][]string{nil, {"host.name", "h"}} {
		first, second := append([]string{"version", "1"}, promoted...), append([]string{"version", "2"}, promoted...)
		scrapes := []struct{ attributes, gauges, expected []string }{
			{first, healthy[1:], healthy}, {first, healthy[1:], healthy}, {nil, []string{"up=0", "workers"}, failing}, {nil, []string{"up=0"}, failing},
			{first, healthy[1:], healthy}, {first, healthy[1:], healthy}, {second, healthy[1:], healthy}, {second, healthy[1:], healthy},
		}
		for name, change := range listRemovals("otel_resource_hash") {
			cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2})
			for index, scrape := range slices.Concat(scrapes, scrapes) {
				change.saveExports(cluster.nodes[0], formatScrape(int64(index%len(scrapes))*15_000, scrape.attributes, scrape.gauges...))
			}
			samples := cluster.listSamples()
			for index, scrape := range scrapes {
				require.Equal(t, scrape.expected, listLiveSeries(samples, int64(index)*15_000), "%s, %v, scrape %d", name, promoted, index)
			}
		}
	}
}

func TestTargetsWithoutTheirHashEndNoOtherHost(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("otel_resource_hash")["removal"]
	for round := range int64(3) {
		change.saveExports(cluster.nodes[0], formatScrape(round*15_000, []string{"host.name", "a"}, "up=1"))
		change.saveExports(cluster.nodes[0], formatScrape(round*15_000+1000, nil, "up=0"))
		change.saveExports(cluster.nodes[0], formatScrape(round*15_000+2000, []string{"host.name", "b"}, "up=1"))
	}
	require.Equal(t, []string{"target_info=1", "target_info=1", "target_info=1", "up=0", "up=1", "up=1"}, listLiveSeries(cluster.listSamples(), 33_000))
}

func TestAgentsWithOneInstanceAreNotComparedInPairs(t *testing.T) {
	const agentCount = 400
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for round := range int64(3) {
		var exports []string
		for agent := range int64(agentCount) {
			attributes, gauges := []string{"host.id", fmt.Sprint(agent), "pid", "1"}, []string{"up=1", "workers=3"}
			if round == 2 && agent == 7 {
				attributes, gauges = attributes[:2], []string{"up=0", "workers"}
			}
			exports = append(exports, formatScrape(round*15_000+agent, attributes, gauges...))
		}
		labelChange{}.saveExports(cluster.nodes[0], exports...)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100<<20))
	require.Len(t, listLiveSeries(cluster.listSamples(), 40_000), 3*agentCount-1)
}

// The retries of a Collector arrive in any order.
func TestScrapesInAnyOrderLeaveOneSetOfSeriesAtATime(t *testing.T) {
	const scrapeCount = 9
	for seed := range uint64(60) {
		random, cluster := rand.New(rand.NewPCG(seed, 8)), startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		var exports []string
		var expected [][]string
		for index, wasUp := int64(0), false; index < scrapeCount; index++ {
			isUp, attributes, gauges := random.IntN(2) == 0, []string{"pid", "1"}, []string{"up=1", "workers=3"}
			if !isUp {
				attributes, gauges = nil, []string{"up=0"}
			}
			if expected = append(expected, append([]string{"target_info=1"}, gauges...)); wasUp && !isUp {
				gauges = append(gauges, "workers")
			}
			exports, wasUp = append(exports, formatScrape(index*15_000, attributes, gauges...)), isUp
		}
		order := random.Perm(scrapeCount)
		for _, index := range order {
			labelChange{}.saveExports(cluster.nodes[0], exports[index])
		}
		samples := cluster.listSamples()
		for index := range expected {
			assert.Equal(t, expected[index], listLiveSeries(samples, int64(index)*15_000), "seed %d, scrape %d of %v in the order %v", seed, index, expected, order)
		}
		cluster.nodes[0].stop()
	}
}

// This is an expected failure: the correct result has one up.
func TestTargetThatFailsForOneReplicaHasBothValuesOfUp(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	for round, gauges := range [][]string{{"up=1", "workers=3"}, {"up=0", "workers"}, {"up=0"}, {"up=0"}} {
		attributes := []string{"pid", "1"}
		labelChange{extraLabels: []string{"__replica__=a"}}.saveExports(cluster.nodes[0], formatScrape(int64(round)*15_000, attributes, "up=1", "workers=3"))
		labelChange{extraLabels: []string{"__replica__=b"}}.saveExports(cluster.nodes[0], formatScrape(int64(round)*15_000+7000, attributes[:2-2*min(round, 1)], gauges...))
	}
	require.Subset(t, listLiveSeries(cluster.listSamples(), 53_000), []string{"up=0", "up=1"})
}

// The label team of their points tells the two apart, and target_info lacks it.
func TestTargetsOfOneInstanceKeepBothTheirInfos(t *testing.T) {
	for _, phase := range []int64{0, 4000} {
		cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("otel_resource_hash")["removal"]
		for round := range int64(4) {
			change.saveExports(cluster.nodes[0], formatScrape(round*15_000, []string{"version", "1"}, "up=1"))
			change.saveExports(cluster.nodes[0], strings.ReplaceAll(formatScrape(round*15_000+phase, nil, "up=1"), "a.b", "proxy"))
		}
		samples := cluster.listSamples()
		for offset := phase; offset < 60_000; offset += 3000 {
			require.Equal(t, []string{"target_info=1", "target_info=1", "up=1", "up=1"}, listLiveSeries(samples, offset))
		}
	}
}
