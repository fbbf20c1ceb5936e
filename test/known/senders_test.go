package known

import (
	"errors"
	"math"
	"net/http"
	"net/url"
	"os/exec"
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
func TestRestoreForgetsTheStateOfSenders(t *testing.T) {
	t.Parallel()
	options, directory := map[string]any{"partitions": 1}, t.TempDir()+"/backup"
	clusters := []*localcluster.Cluster{harness.StartCluster(t, 1, options), harness.StartCluster(t, 1, options)}
	sourceURL, start := clusters[0].URLs()[0], time.Now().Add(-5*time.Minute).UnixMilli()
	delta := otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}.NewPoint(start, 1)
	harness.Export(t, sourceURL, delta, otlptest.Stream{Name: "a.b"}.NewPoint(start, 1))
	sendLoad(t, sourceURL, "a", 1, start, start+15_000)
	sendLoad(t, sourceURL, "a", math.Float64frombits(value.StaleNaN), start+30_000)
	harness.Query(t, sourceURL, "load", start+45_000)
	delta.End++
	for index, command := range []string{"backup", "restore"} {
		nodeURL, tokenPath := clusters[index].URLs()[0], harness.WriteFile(t, "token", clusters[index].AdminToken)
		output, err := exec.CommandContext(t.Context(), harness.Executable, command, "--url", nodeURL, "--token-file", tokenPath, directory).CombinedOutput()
		require.NoError(t, err, string(output))
		body := otlptest.MarshalRequest(delta, otlptest.Stream{Name: "a_b"}.NewPoint(start+1000, 1))
		reply, err := harness.Send(http.MethodPost, nodeURL+ingest.OTLPPath, string(body), "Content-Type", "application/x-protobuf")
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, reply.Status, reply.Body)
		sendLoad(t, nodeURL, "b", 1, start+7_000, start+22_000, start+37_000, start+52_000)
	}
	for expression, values := range map[string]struct{ correct, known float64 }{
		"sum(sum_over_time(orders[5m]))": {2, 1}, "sum(count_over_time(a_b[5m]))": {1, 2}, "count(load)": {1, 0},
	} {
		require.Equal(t, values.correct, harness.Query(t, sourceURL, expression, start+33_000)["{}"], expression)
		expectBug(t, values.correct, values.known, harness.Query(t, clusters[1].URLs()[0], expression, start+33_000)["{}"])
	}
}

func TestRateMisreadsARecordedSumOfDeletedDeltas(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", `groups: [{name: a, interval: 15s, rules: [{record: total, expr: sum(orders)}]}]`)
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 1, "rules": []string{rules}})
	nodeURL, start := cluster.URLs()[0], time.Now().Add(-time.Hour).UnixMilli()
	for minute := range int64(60) {
		if harness.Export(t, nodeURL, otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}.NewPoint(start+minute*60_000, 30)); minute == 0 {
			harness.Query(t, nodeURL, "orders", start-15_000)
		}
	}
	getRateStatus := func() int {
		form := url.Values{"query": {"rate(total[2m])"}, "time": {harness.FormatTime(start + 600_000)}, "min_watermark": {harness.FormatTime(start + 3_000_000)}}
		return harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?"+form.Encode(), "").Status
	}
	require.Equal(t, http.StatusUnprocessableEntity, getRateStatus())
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/admin/tsdb/delete_series?match[]=orders&end="+harness.FormatTime(start+900_000), "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusNoContent {
			return errors.New(reply.Body)
		}
		return err
	})
	require.Len(t, harness.Query(t, nodeURL, "total", start+600_000), 1)
	expectBug(t, http.StatusUnprocessableEntity, http.StatusOK, getRateStatus())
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
