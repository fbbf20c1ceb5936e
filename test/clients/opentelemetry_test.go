package clients

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdk "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/resource"

	"panedb/test/harness"
)

// exportMeasurements records one instrument of each kind and exports them once.
func exportMeasurements(t *testing.T, nodeURL string, options ...otlpmetrichttp.Option) error {
	ctx := t.Context()
	exporter, err := otlpmetrichttp.New(ctx, append(options, otlpmetrichttp.WithEndpointURL(nodeURL+"/api/v1/otlp/v1/metrics"))...)
	require.NoError(t, err)
	provider := sdk.NewMeterProvider(
		sdk.WithReader(sdk.NewPeriodicReader(exporter, sdk.WithInterval(time.Hour))),
		sdk.WithResource(resource.NewSchemaless(
			attribute.String("service.name", "shop"), attribute.String("service.instance.id", "pod-1"), attribute.String("cloud.region", "eu"))),
		sdk.WithView(sdk.NewView(sdk.Instrument{Name: "payload.size"}, sdk.Stream{
			Aggregation: sdk.AggregationBase2ExponentialHistogram{MaxSize: 160, MaxScale: 20},
		})))
	meter := provider.Meter("test")
	requests, err := meter.Int64Counter("http.requests")
	require.NoError(t, err)
	requests.Add(ctx, 3, metric.WithAttributes(attribute.String("http.route", "/cart")))
	temperature, err := meter.Float64Gauge("room.temperature", metric.WithUnit("Cel"))
	require.NoError(t, err)
	temperature.Record(ctx, 21.5)
	duration, err := meter.Float64Histogram("http.duration", metric.WithUnit("s"), metric.WithExplicitBucketBoundaries(0.5, 1))
	require.NoError(t, err)
	size, err := meter.Float64Histogram("payload.size", metric.WithUnit("By"))
	require.NoError(t, err)
	for _, value := range []float64{0.25, 0.75} {
		duration.Record(ctx, value)
		size.Record(ctx, 1000*value)
	}
	return provider.Shutdown(ctx)
}

func TestOpenTelemetrySDKExportsWithPrometheusNames(t *testing.T) {
	t.Parallel()
	options := map[string]any{"partitions": 4, "write-token-file": harness.WriteFile(t, "token", "write-secret")}
	nodeURL := harness.StartCluster(t, 1, options).Nodes[0].URL
	require.ErrorContains(t, exportMeasurements(t, nodeURL), "--write-token-file")

	token := otlpmetrichttp.WithHeaders(map[string]string{"X-Panedb-Token": "write-secret"})
	require.NoError(t, exportMeasurements(t, nodeURL, token, otlpmetrichttp.WithCompression(otlpmetrichttp.GzipCompression)))
	now := time.Now().UnixMilli()
	for expression, expected := range map[string]float64{
		`http_requests_total{job="shop", instance="pod-1", http_route="/cart"}`: 3,
		`room_temperature_celsius`:                                                21.5,
		`http_duration_seconds_bucket{le="0.5"}`:                                  1,
		`http_duration_seconds_count`:                                             2,
		`histogram_sum(payload_size_bytes)`:                                       1000,
		`http_requests_total * on (job, instance) target_info{cloud_region="eu"}`: 3,
	} {
		require.Equal(t, map[string]float64{"{}": expected}, harness.Query(t, nodeURL, "sum("+expression+")", now), expression)
	}
}

func TestOpenTelemetryDeltasAddUpOverTime(t *testing.T) {
	t.Parallel()
	nodeURL := startNode(t)
	for range 3 {
		require.NoError(t, exportMeasurements(t, nodeURL, otlpmetrichttp.WithTemporalitySelector(sdk.DeltaTemporalitySelector)))
		time.Sleep(2 * time.Millisecond) // Timestamps have a resolution of 1 ms.
	}
	now := time.Now().UnixMilli()
	for expression, expected := range map[string]float64{
		`sum_over_time(http_requests_total[1h])`:                    9,
		`sum_over_time(http_duration_seconds_bucket{le="0.5"}[1h])`: 3,
		`histogram_count(sum_over_time(payload_size_bytes[1h]))`:    6,
	} {
		require.Equal(t, map[string]float64{"{}": expected}, harness.Query(t, nodeURL, "sum("+expression+")", now), expression)
	}
	for expression, isRefused := range map[string]bool{
		`sum(rate(http_requests_total[5m]))`:                         true,
		`increase({__name__=~"http_duration.*_bucket"}[1d])`:         true,
		`max_over_time(irate(sum(http_requests_total)[5m:])[1h:1s])`: true,
		`rate(http_requests_total{job="other"}[5m])`:                 false,
		`rate(http_requests_total[5m] offset 10m)`:                   false,
		`rate(http_requests_total[5m] offset 500ms)`:                 true,
		`rate(target_info[5m])`:                                      false,
		`rate(sum_over_time(http_requests_total[1h])[5m:])`:          false,
		`rate(http_requests_total[5m] offset -1h)`:                   false,
	} {
		reply := harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?"+url.Values{"query": {expression}, "min_watermark": {harness.FormatTime(now + 1000)}}.Encode(), "")
		require.Equal(t, isRefused, strings.Contains(reply.Body, "delta-is-no-counter"), "%s: %s", expression, reply.Body)
		require.Equal(t, isRefused, reply.Status != http.StatusOK, "%s: %s", expression, reply.Body)
	}
}
