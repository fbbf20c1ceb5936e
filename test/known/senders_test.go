package known

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/test/harness"
)

// The rest of storage/02. With no fault of panedb, replica b has sent nothing for over an interval when a's scrape fails.
func TestMarkerHidesTheValuesOfAStalledReplica(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 1}).Nodes[0].URL
	start := time.Now().Add(-5 * time.Minute).UnixMilli()
	sendScrapes := func(replica string, phase, first, end int64) {
		var text string
		for scrape := first; scrape < end; scrape++ {
			text += fmt.Sprintf("load{instance=\"h\",prometheus_replica=%q} 1 %d\n", replica, start+phase+scrape*15_000)
		}
		harness.Import(t, nodeURL, text)
	}
	sendScrapes("a", 0, 0, 6)
	sendScrapes("b", 7_000, 0, 4)
	harness.Query(t, nodeURL, "load", start+120_000)
	sendStaleMarker(t, nodeURL, start+90_000)
	sendScrapes("b", 7_000, 4, 10)
	expectBug(t, 1, 0, len(harness.Query(t, nodeURL, "load", start+93_000)))
}

// sendStaleMarker ends load{instance="h"} for replica a.
func sendStaleMarker(t *testing.T, nodeURL string, timestamp int64) {
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  []prompb.Label{{Name: "__name__", Value: "load"}, {Name: "instance", Value: "h"}, {Name: "prometheus_replica", Value: "a"}},
		Samples: []prompb.Sample{{Timestamp: timestamp, Value: math.Float64frombits(value.StaleNaN)}},
	}}}).Marshal()
	require.NoError(t, err)
	reply := harness.SendUntilAvailable(t, http.MethodPost, nodeURL+ingest.RemoteWritePath, string(snappy.Encode(nil, body)))
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
}

// The rest of agents/02. The first scrape of replica b already has the new label, so only a sends a marker for the old series.
func TestLabelChangeBeforeAReplicasFirstScrapeGivesTwoSeries(t *testing.T) {
	t.Parallel()
	nodeURL, start := startNode(t), time.Now().Add(-time.Minute).UnixMilli()
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"h\",prometheus_replica=\"a\"} 1 %d\n", start))
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"h\",version=\"2\",prometheus_replica=\"b\"} 1 %d\n", start+3_000))
	sendStaleMarker(t, nodeURL, start+15_000)
	expectBug(t, 1, 2, len(harness.Query(t, nodeURL, "load", start+10_000)))
}

// Replica a stops after four samples. The fifth is dropped, because a is not overdue yet, which leaves a gap of 36 s.
func TestTakeoverWithExporterTimestampsLeavesALongerGap(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute).UnixMilli()
	for index, ageSeconds := range []int64{72, 60, 48, 36, 19, 0} {
		for _, replica := range []string{"ab", "b"}[index/4] {
			harness.Import(t, nodeURL, fmt.Sprintf("load{prometheus_replica=\"%c\"} 1 %d\n", replica, end-ageSeconds*1000))
		}
	}
	expectBug(t, 6, 5, harness.Query(t, nodeURL, "count_over_time(load[5m])", end)["{}"])
}

// agents/02. Replica a has seen the new label, and its marker waits for the next scrape of replica b.
func TestLabelChangeBetweenTheScrapesOfAPairGivesTwoSeries(t *testing.T) {
	t.Parallel()
	const interval = 180_000
	nodeURL, change := startNode(t), time.Now().Add(-20*time.Second).UnixMilli()
	for age := int64(2); age >= 0; age-- {
		harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"h\",prometheus_replica=\"a\"} 1 %d\n", change-(age+1)*interval))
		harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"h\",prometheus_replica=\"b\"} 1 %d\n", change-age*interval-3_000))
	}
	sendStaleMarker(t, nodeURL, change)
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"h\",version=\"2\",prometheus_replica=\"a\"} 1 %d\n", change))
	expectBug(t, 1, 2, len(harness.Query(t, nodeURL, "load", change)))
}
