package senders

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/longtest"
	"panedb/test/harness"
)

func TestOTLPStreamsKeepSeriesOfTheirOwn(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	nodeURL, end := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0], time.Now().Add(-time.Minute).UnixMilli()
	sendPoint := func(stream otlptest.Stream, ageSeconds int64, value float64) {
		harness.Export(t, nodeURL, stream.NewPoint(end-1000*ageSeconds, value))
	}
	// A pod renames its scope, and a canary later alternates between both. One export is resent.
	for _, export := range []struct {
		instance, scope string
		ageSeconds      int64
	}{{"pod", "old", 300}, {"pod", "new", 240}, {"canary", "new", 180}, {"canary", "old", 120}, {"canary", "new", 60}, {"pod", "new", 240}, {"pod", "third", 0}, {"pod", "new", 0}} {
		sendPoint(otlptest.Stream{Name: "active", Resource: otlptest.Attributes{"service.instance.id": export.instance}, Scope: otlptest.Scope{Name: export.scope}}, export.ageSeconds, 1)
	}
	first, second := otlptest.Stream{Name: "calls", Scope: otlptest.Scope{Name: "first"}}, otlptest.Stream{Name: "calls", Scope: otlptest.Scope{Name: "second"}}
	sendPoint(first, 60, 5)
	for index, ageSeconds := range []int64{8, 6, 4, 2} {
		sendPoint(second, ageSeconds, 1000)
		sendPoint(first, ageSeconds-1, 5)
		sendPoint(otlptest.Stream{Name: "versions", Kind: otlptest.CumulativeSum, Scope: otlptest.Scope{Name: "library", Version: fmt.Sprint(index % 2)}}, ageSeconds, 1)
	}
	namespace := otlptest.Attributes{"k8s.namespace.name": "prod"}
	for ageSeconds := int64(75); ageSeconds >= 0; ageSeconds -= 15 {
		for index, attributes := range []otlptest.Attributes{namespace, nil} {
			sendPoint(otlptest.Stream{Name: "objects", Resource: namespace, Attributes: attributes}, ageSeconds, 1)
			for _, replica := range []string{"a", "b"} {
				collector := otlptest.Attributes{"k8s.namespace.name": "prod", "prometheus_replica": replica}
				sendPoint(otlptest.Stream{Name: "updates", Kind: otlptest.DeltaSum, Resource: collector, Attributes: attributes}, ageSeconds, float64(5+2*index))
			}
		}
	}
	for expression, expected := range map[string]float64{
		`sum(active{instance="pod"})`: 2, `sum(count_over_time(active{instance="pod"}[10m]))`: 4, `sum(versions)`: 2,
		`sum(calls) + sum(resets(calls[5m]))`: 1005, `sum(objects)`: 2, `sum(sum_over_time(updates[3m]))`: 72,
		// The limit: the old scope may be a second one whose next export is not due yet.
		`sum(active{instance="pod"} offset 4m)`: 2,
	} {
		require.Equal(t, map[string]float64{"{}": expected}, harness.Query(t, nodeURL, expression, end), expression)
	}
}

// The two collectors of a pair are upgraded a minute apart.
func TestUpgradeOfACollectorContinuesItsSeries(t *testing.T) {
	t.Parallel()
	nodeURL, start := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0], time.Now().Add(-5*time.Minute).UnixMilli()
	for export := range int64(24) {
		replica, version := export%2, "0.100.0"
		if export >= 6+6*replica {
			version = "0.101.0"
		}
		for _, name := range []string{"otelcol/redisreceiver", "github.com/open-telemetry/opentelemetry-collector-contrib/receiver/nginxreceiver"} {
			stream := otlptest.Stream{Name: "connections", Resource: otlptest.Attributes{"prometheus_replica": replica}, Scope: otlptest.Scope{Name: name, Version: version}}
			harness.Export(t, nodeURL, stream.NewPoint(start+10_000*export, 15))
		}
	}
	for _, expression := range []string{`min_over_time(sum(connections)[4m:1s])`, `max_over_time(sum(connections)[4m:1s])`} {
		require.Equal(t, map[string]float64{"{}": 30}, harness.Query(t, nodeURL, expression, start+240_000), expression)
	}
}

func TestRateReadsCumulativeSeriesBesideDeltasOfManyJobs(t *testing.T) {
	t.Parallel()
	nodeURL, end := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0], time.Now().Add(-time.Minute).UnixMilli()
	var points []otlptest.Point
	for job := range 300 {
		points = append(points, otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum, Resource: otlptest.Attributes{"service.name": job}}.NewPoint(end, 1))
	}
	for index := range int64(5) {
		timestamp := end + 15_000*(index-4)
		points = append(points, otlptest.Stream{Name: "orders", Kind: otlptest.CumulativeSum, Resource: otlptest.Attributes{"service.name": 0}}.NewPoint(timestamp, float64(100+30*index)))
		harness.Import(t, nodeURL, fmt.Sprintf("unlabeled 30 %d\nforwarded{otel_temporality=\"delta\"} 30 %[1]d\n", timestamp))
	}
	harness.Export(t, nodeURL, points...)
	require.InDelta(t, 2, harness.Query(t, nodeURL, `sum(rate(orders{otel_temporality=""}[1m]))`, end)["{}"], 1e-9)
	// The limit: release f86673b stored deltas of 30 exactly as it did an idle counter.
	require.Equal(t, map[string]float64{"{}": 0}, harness.Query(t, nodeURL, `rate(unlabeled[1m])`, end))
	for _, expression := range []string{`rate(orders{job="0"}[1m])`, `rate(forwarded[1m])`} {
		form := url.Values{"query": {expression}, "time": {harness.FormatTime(end)}}
		require.Contains(t, harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?"+form.Encode(), "").Body, "delta-is-no-counter")
	}
}

// The limit: a resend has the same bytes as the second measurement, which must be saved.
func TestEachTextLineWithoutATimestampIsANewSample(t *testing.T) {
	t.Parallel()
	nodeURL, start := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0], time.Now().UnixMilli()
	for range 2 {
		harness.Import(t, nodeURL, fmt.Sprintf("orders{has_timestamp=\"no\"} 1\norders{has_timestamp=\"yes\"} 1 %d\n", start))
		time.Sleep(2 * time.Millisecond) // Timestamps have a resolution of 1 ms.
	}
	expected := map[string]float64{`{has_timestamp="no"}`: 2, `{has_timestamp="yes"}`: 1}
	require.Equal(t, expected, harness.Query(t, nodeURL, "count_over_time(orders[1h])", time.Now().UnixMilli()))
}
