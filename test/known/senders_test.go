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

// Replica a fails one scrape while b stalls. A later marker of b overtakes its backlog, whose value in the pause is deduplicated.
func TestShortPauseStaysIfTheStalledReplicaReordersItsBacklog(t *testing.T) {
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
	sendStaleMarker(t, nodeURL, "a", start+90_000)
	sendScrapes("a", 0, 7, 10)
	sendStaleMarker(t, nodeURL, "b", start+157_000)
	sendScrapes("b", 7_000, 4, 10)
	expectBug(t, 1, 0, len(harness.Query(t, nodeURL, "load", start+93_000)))
}

// sendStaleMarker ends load{instance="h"} for a replica.
func sendStaleMarker(t *testing.T, nodeURL, replica string, timestamp int64) {
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  []prompb.Label{{Name: "__name__", Value: "load"}, {Name: "instance", Value: "h"}, {Name: "prometheus_replica", Value: replica}},
		Samples: []prompb.Sample{{Timestamp: timestamp, Value: math.Float64frombits(value.StaleNaN)}},
	}}}).Marshal()
	require.NoError(t, err)
	reply := harness.SendUntilAvailable(t, http.MethodPost, nodeURL+ingest.RemoteWritePath, string(snappy.Encode(nil, body)))
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
}
