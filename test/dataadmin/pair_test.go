package dataadmin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Each series has a scrape every 10 s from one replica in the source, and from a replica in the target.
func TestRestoreAndTheBacklogOfAnotherReplicaDoubleNoScrape(t *testing.T) {
	t.Parallel()
	options := map[string]any{"partitions": 2}
	source, target := harness.StartCluster(t, 1, options), harness.StartCluster(t, 3, options)
	start := time.Now().Add(-6 * time.Minute).UnixMilli()
	sendScrapes := func(nodeURL, name, replicaName string, first, last int64) {
		var text string
		for seconds := first; seconds <= last; seconds += 10 {
			text += fmt.Sprintf("%s{instance=%[1]q,prometheus_replica=%q} 1 %d\n", name, replicaName, start+1000*seconds)
		}
		harness.Import(t, nodeURL, strings.ReplaceAll(text, `,prometheus_replica=""`, ""))
	}
	sourceURL, targetURL := source.URLs()[0], target.URLs()[0]
	for _, name := range []string{"after", "around", "same"} {
		sendScrapes(sourceURL, name, "a", 0, 190)
	}
	sendScrapes(sourceURL, "unlabeled", "", 0, 190)
	sendScrapes(sourceURL, "before", "a", 85, 195)
	sendScrapes(targetURL, "around", "b", 53, 93)
	sendScrapes(targetURL, "before", "b", 3, 83)
	harness.Query(t, sourceURL, "after", start+200_000)
	directory := t.TempDir() + "/backup"
	output, err := harness.RunCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	output, err = harness.RunCommand(t, target, "restore", directory)
	require.NoError(t, err, output)

	sendScrapes(targetURL, "after", "b", 3, 243)
	sendScrapes(targetURL, "around", "b", 103, 243)
	sendScrapes(targetURL, "same", "a", 3, 243)
	sendScrapes(targetURL, "unlabeled", "b", 3, 243)
	// A change of replica can cost a scrape. One sender loses no sample, and one without a replica label may be the same sender.
	for name, expected := range map[string]float64{"after": 25, "around": 24, "before": 20, "same": 45, "unlabeled": 45} {
		require.Equal(t, expected, harness.Query(t, targetURL, "sum(count_over_time("+name+"[10m]))", start+250_000)["{}"], name)
	}
}
