package keeping

import (
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// The source and the target of a backup get the same writes afterwards.
func TestRestoreKeepsTheStateOfSenders(t *testing.T) {
	t.Parallel()
	options, directory := map[string]any{"partitions": 1}, t.TempDir()+"/backup"
	clusters := []*localcluster.Cluster{harness.StartCluster(t, 1, options), harness.StartCluster(t, 3, map[string]any{"partitions": 3})}
	sourceURL, start := clusters[0].URLs()[0], time.Now().Add(-5*time.Minute).UnixMilli()
	delta := otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}.NewPoint(start, 1)
	harness.Export(t, sourceURL, delta, otlptest.Stream{Name: "a.b"}.NewPoint(start, 1))
	sendLoad(t, sourceURL, "a", 1, start, start+15_000)
	sendLoad(t, sourceURL, "a", math.Float64frombits(value.StaleNaN), start+30_000)
	harness.Query(t, sourceURL, "load", start+45_000)
	delta.End++
	for index, command := range []string{"backup", "restore"} {
		nodeURL := clusters[index].URLs()[0]
		requireCommand(t, clusters[index], command, directory)
		body := otlptest.MarshalRequest(delta, otlptest.Stream{Name: "a_b"}.NewPoint(start+1000, 1))
		reply, err := harness.Send(http.MethodPost, nodeURL+ingest.OTLPPath, string(body), "Content-Type", "application/x-protobuf")
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, reply.Status, reply.Body)
		sendLoad(t, nodeURL, "b", 1, start+7_000, start+22_000, start+37_000, start+52_000)
	}
	for expression, expected := range map[string]float64{"sum(sum_over_time(orders[5m]))": 2, "sum(count_over_time(a_b[5m]))": 1, "count(load)": 1} {
		for _, cluster := range clusters {
			require.Equal(t, expected, harness.Query(t, cluster.URLs()[0], expression, start+33_000)["{}"], expression)
		}
	}
}

func TestRestoreAfterItsSendersMergesNoStreamAndKeepsNoRefutedMarker(t *testing.T) {
	t.Parallel()
	source, target := harness.StartCluster(t, 1, map[string]any{"partitions": 1}), harness.StartCluster(t, 1, map[string]any{"partitions": 2})
	sourceURL, targetURL, directory, start := source.URLs()[0], target.URLs()[0], t.TempDir(), time.Now().Add(-5*time.Minute).UnixMilli()
	harness.Export(t, sourceURL, otlptest.Stream{Name: "a.b"}.NewPoint(start, 1))
	sendLoad(t, sourceURL, "a", 1, start, start+15_000)
	sendLoad(t, sourceURL, "a", math.Float64frombits(value.StaleNaN), start+30_000)
	harness.Query(t, sourceURL, "load", start+45_000)
	requireCommand(t, source, "backup", directory)
	harness.Export(t, targetURL, otlptest.Stream{Name: "a_b"}.NewPoint(start+1000, 2))
	sendLoad(t, targetURL, "b", 1, start+43_000, start+58_000)
	for range 2 {
		output, err := runCommand(t, target, "restore", directory)
		require.Error(t, err)
		require.Contains(t, output, "otlp-collision")
		require.Equal(t, 2.0, harness.Query(t, targetURL, "sum(sum_over_time(a_b[5m]))", start+33_000)["{}"])
		require.Equal(t, 1.0, harness.Query(t, targetURL, "count(load)", start+33_000)["{}"])
	}
}

func TestRateOverRecentDeltasIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	source, target, directory, start := startSingleNode(t), startSingleNode(t), t.TempDir(), time.Now().Add(-5*time.Minute).UnixMilli()
	stream := otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}
	harness.Export(t, source.URLs()[0], stream.NewPoint(start, 30), stream.NewPoint(start+minute, 30))
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	require.Equal(t, 60.0, harness.Query(t, target.URLs()[0], "sum(sum_over_time(orders[2m]))", start+minute)["{}"])
	reply := harness.SendUntilAvailable(t, http.MethodGet, target.URLs()[0]+"/api/v1/query?query=rate(orders[2m])&time="+harness.FormatTime(start+minute), "")
	require.Contains(t, reply.Body, "delta-is-no-counter")
}

// sendLoad writes the series load for a replica.
func sendLoad(t *testing.T, nodeURL, replica string, sample float64, timestamps ...int64) {
	series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "load"}, {Name: "prometheus_replica", Value: replica}}}
	for _, timestamp := range timestamps {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: timestamp, Value: sample})
	}
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal()
	require.NoError(t, err)
	reply := harness.SendUntilAvailable(t, http.MethodPost, nodeURL+ingest.RemoteWritePath, string(snappy.Encode(nil, body)))
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
}

// The watermark passes the lateness window of both streams before the backup and the restore.
func TestRestoreMergesNoStreamsWhoseOwnershipsHaveExpired(t *testing.T) {
	t.Parallel()
	source, target, directory, end := startSingleNode(t), startSingleNode(t), t.TempDir(), time.Now().Add(-time.Minute).UnixMilli()
	for index, cluster := range []*localcluster.Cluster{source, target} {
		harness.Export(t, cluster.URLs()[0], otlptest.Stream{Name: []string{"a.b", "a_b"}[index]}.NewPoint(end-1_800_000+1000*int64(index), 1))
		for timestamp := end - 1_740_000; timestamp <= end; timestamp += minute {
			harness.Export(t, cluster.URLs()[0], otlptest.Stream{Name: "load"}.NewPoint(timestamp, 1))
		}
		harness.Query(t, cluster.URLs()[0], "load", end)
	}
	requireCommand(t, source, "backup", directory)
	output, err := runCommand(t, target, "restore", directory)
	require.Error(t, err)
	require.Contains(t, output, "otlp-collision")
	require.Equal(t, 1.0, harness.Query(t, target.URLs()[0], "sum(count_over_time(a_b[1h]))", end)["{}"])
}

func TestRestoreAfterTheLatenessWindowKeepsOnlyTheMarkersOfBothReplicas(t *testing.T) {
	t.Parallel()
	source, target := startSingleNode(t), harness.StartCluster(t, 1, map[string]any{"partitions": 3, "placement": "maintain-all"})
	directory, start := t.TempDir(), time.Now().Add(-3*time.Hour).UnixMilli()
	const interval = 30_000
	sendScrapes := func(nodeURL, replica string, offset, firstScrape, endScrape int64, failedScrapes ...int64) {
		for scrape := firstScrape; scrape < endScrape; scrape++ {
			sample := 1.0
			if slices.Contains(failedScrapes, scrape) {
				sample = math.Float64frombits(value.StaleNaN)
			}
			sendLoad(t, nodeURL, replica, sample, start+offset+scrape*interval)
		}
	}
	sendScrapes(source.URLs()[0], "a", 0, 0, 140, 40, 130)
	harness.Query(t, source.URLs()[0], "load", start+139*interval)
	requireCommand(t, source, "backup", directory)
	sendScrapes(target.URLs()[0], "b", 5000, 30, 200, 119, 130)
	harness.Query(t, target.URLs()[0], "load", start+199*interval)
	countMissingSteps := func() float64 {
		return harness.Query(t, target.URLs()[0], "sum(sum_over_time((absent(load) or vector(0))[50m:15s]))", start+135*interval)["{}"]
	}
	for range 3 {
		require.Equal(t, 4.0, countMissingSteps())
	}
	requireCommand(t, target, "restore", directory)
	require.Equal(t, 2.0, countMissingSteps())
	for scrape, expectedCount := range map[int64]int{40: 1, 119: 1, 130: 0} {
		require.Len(t, harness.Query(t, target.URLs()[0], "load", start+scrape*interval+20_000), expectedCount, "scrape %d", scrape)
	}
}
