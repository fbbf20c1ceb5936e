package ingest

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
)

// It logs, for each mode, the saved values and the final sum of 40 scrapes by the replicas a and b.
func TestCompareSourceElections(t *testing.T) {
	// Each scenario returns the labels of the metric load in a scrape, or "" if the scrape fails, or "-" if the replica is stopped.
	pick := func(isFirst bool, first, second string) string {
		return map[bool]string{true: first, false: second}[isFirst]
	}
	for _, scenario := range []struct {
		name, cluster string
		getLabels     func(isA bool, step int) string
		isBacklogLate bool
	}{
		{"label change", "x", func(isA bool, step int) string {
			return pick(isA || step < 4, `instance="h",v="1"`, `instance="h",v="2"`)
		}, false},
		{"label change, no cluster label", "", func(isA bool, step int) string {
			return pick(isA || step < 4, `instance="h",v="1"`, `instance="h",v="2"`)
		}, false},
		{"two shards", "x", func(isA bool, _ int) string { return pick(isA, `instance="h1"`, `instance="h2"`) }, false},
		{"two servers scrape themselves", "x", func(isA bool, _ int) string { return `instance="localhost",site="` + pick(isA, "1", "2") + `"` }, false},
		{"a cannot reach the target", "x", func(isA bool, step int) string { return pick(isA && step >= 4, "", `instance="h"`) }, false},
		{"a stops", "x", func(isA bool, step int) string { return pick(isA && step >= 20, "-", `instance="h"`) }, false},
		{"a has a gap, and b's backlog follows", "x", func(isA bool, step int) string { return pick(isA && step >= 10 && step < 30, "-", `instance="h"`) }, true},
	} {
		var results []string
		for _, mode := range []partition.SourceMode{partition.NoSources, partition.ByCluster, partition.ByClusterAndProducer, partition.ByProducer} {
			partition.SourceElection = mode
			cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
			for index := range 80 {
				isA, step := index%2 == 0, index/2
				if scenario.isBacklogLate {
					isA, step = index < 40, index%40
				}
				timestamp, set := testNow-600_000+int64(step)*15_000, scenario.getLabels(isA, step)
				if !isA {
					timestamp += 7000
				}
				common := fmt.Sprintf(`cluster=%q,__replica__="%t"`, scenario.cluster, isA)
				text := fmt.Sprintf("load{%s,%s} 1 %d\n", set, common, timestamp)
				if set == "" {
					text = fmt.Sprintf("up{instance=\"h\",%s} 0 %d\n", common, timestamp)
				}
				if set != "-" {
					require.Equal(t, http.StatusNoContent, sendRequest(cluster.nodes[0].service.ServeTextImport, []byte(text)).Code)
				}
			}
			samples := cluster.listSamplesOf("load")
			results = append(results, fmt.Sprintf("%d values, sum %g", len(samples), sumLiveSeries(samples, "load", testNow)))
			cluster.nodes[0].stop()
		}
		t.Logf("%s: %q", scenario.name, results)
	}
	partition.SourceElection = partition.NoSources
}
