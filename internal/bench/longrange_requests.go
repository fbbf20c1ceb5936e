package bench

import (
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/loadgen/fleet"
)

const day = 24 * time.Hour

// listLongRangeRequests gives requests over one metric different windows or groups, so that a first
// load finds no result of an earlier request. Names state the ranges of a history of 30 days; a
// range of 30d is the whole history, of whatever length.
func listLongRangeRequests(f *fleet.Fleet, history time.Duration) []timedRequest {
	const hour, week, minute = time.Hour, 7 * day, time.Minute
	requests := []timedRequest{
		{name: "Fleet p99, 30d", text: `histogram_quantile(0.99, sum by (le) (rate($bucket[1h])))`, length: history, step: hour},
		{name: "p95 by job, 7d", text: `histogram_quantile(0.95, sum by (le, job) (rate($bucket[15m])))`, length: week, step: 15 * minute},
		{name: "p99 of one job, sparse, 30d", text: `histogram_quantile(0.99, sum by (le, handler) (rate($bucket{$job}[5m])))`, length: history, step: 2 * hour},
		{name: "Heatmap of one job, 7d", text: `sum by (le) (increase($bucket{$job}[30m]))`, length: week, step: 30 * minute},
		{name: "Mean latency, 30d", text: `sum by (job) (rate(http_request_duration_seconds_sum[1h])) / sum by (job) (rate(http_request_duration_seconds_count[1h]))`, length: history, step: hour},
		{name: "Rate by job, 30d", text: `sum by (job) (rate(http_requests_total[1h]))`, length: history, step: hour},
		{name: "Rate by code, sparse, 30d", text: `sum by (code) (rate(http_requests_total[5m]))`, length: history, step: hour},
		{name: "Rate by handler, 7d", text: `sum by (handler) (rate(http_requests_total[11m]))`, length: week, step: 10 * minute},
		{name: "Rate by region, 1d", text: `sum by (region) (rate(http_requests_total[4m]))`, length: day, step: minute},
		{name: "Error ratio, 30d", text: `sum by (job) (rate(http_requests_total{code=~"5.."}[2h])) / sum by (job) (rate(http_requests_total[2h]))`, length: history, step: 2 * hour},
		{name: "Daily increase, 30d", text: `sum by (job) (increase(http_requests_total[1d]))`, length: history, step: day},
		{name: "Sliding weekly increase, 30d", text: `sum by (job) (increase(cache_misses_total[7d]))`, length: history, step: 6 * hour},
		{name: "Ratio to the day before, 7d", text: `sum(rate(cache_hits_total[30m])) / sum(rate(cache_hits_total[30m] offset 1d))`, length: week, step: 30 * minute},
		{name: "irate, 30d", text: `sum by (job) (irate(cache_evictions_total[5m]))`, length: history, step: hour},
		{name: "Rate per pod, 30d", text: `rate(process_cpu_seconds_total[1h])`, length: history, step: hour},
		{name: "Rate per pod of one job, 7d", text: `sum by (pod) (rate(http_requests_total{$job}[20m]))`, length: week, step: 20 * minute},
		{name: "topk of pod rates, 30d", text: `topk(10, sum by (pod) (rate(http_requests_total[61m])))`, length: history, step: hour},
		{name: "topk of pod memory, 30d", text: `topk(5, process_resident_memory_bytes)`, length: history, step: hour},
		{name: "quantile over pods, 30d", text: `quantile by (job) (0.9, rate(process_cpu_seconds_total[62m]))`, length: history, step: hour},
		{name: "stddev over pods, 30d", text: `stddev by (job) (go_goroutines)`, length: history, step: hour},
		{name: "Sum of a gauge, 30d", text: `sum by (job) (process_virtual_memory_bytes)`, length: history, step: hour},
		{name: "Count of targets, 30d", text: `count by (job) (up == 1)`, length: history, step: 30 * minute},
		{name: "Join with an info metric, 30d", text: `sum by (job, version) (rate(cache_hits_total[1h]) * on (job, pod) group_left (version) app_build_info)`, length: history, step: hour},
		{name: "max_over_time, 30d", text: `max by (job) (max_over_time(queue_depth[1h]))`, length: history, step: hour},
		{name: "Daily mean, 30d", text: `avg by (job) (avg_over_time(http_requests_in_flight[1d]))`, length: history, step: day},
		{name: "resets, 30d", text: `sum by (job) (resets(process_cpu_seconds_total[6h]))`, length: history, step: hour},
		{name: "changes, 7d", text: `sum by (job) (changes(pool_connections[6h]))`, length: week, step: 15 * minute},
		{name: "CPU by mode, 30d", text: `sum by (mode) (rate(node_cpu_seconds_total[1h]))`, length: history, step: hour},
		{name: "CPU per host, 30d", text: `1 - avg by (instance) (rate(node_cpu_seconds_total{mode="idle"}[2h]))`, length: history, step: 2 * hour},
		{name: "CPU of one host, 30d", text: `sum by (mode) (rate(node_cpu_seconds_total{$host}[30m]))`, length: history, step: 30 * minute},
		{name: "Network of one host, 7d", text: `rate(node_network_receive_bytes_total{$host}[5m]) * 8`, length: week, step: 5 * minute},
		{name: "Memory ratio per host, 30d", text: `1 - node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes`, length: history, step: hour},
		{name: "predict_linear, 7d", text: `predict_linear(node_filesystem_avail_bytes[1d], 86400)`, length: week, step: 15 * minute},
		{name: "deriv, 7d", text: `deriv(node_memory_Cached_bytes[6h])`, length: week, step: 15 * minute},
		{name: "quantile_over_time, 30d", text: `quantile_over_time(0.95, node_load1[1d])`, length: history, step: hour},
		{name: "stddev_over_time, 30d", text: `stddev_over_time(node_load5[1d])`, length: history, step: hour},
		{name: "Instant increase, 30d", text: `sum by (job) (increase(http_requests_total[$history]))`},
		{name: "Instant latency objective, 30d", text: `sum by (job) (increase($bucket{le="0.25"}[$history])) / sum by (job) (increase(http_request_duration_seconds_count[$history]))`},
		{name: "Instant availability, 30d", text: `avg by (job) (avg_over_time(up[$history]))`},
		{name: "Instant topk of peaks, 30d", text: `topk(10, max_over_time(process_resident_memory_bytes[$history]))`},
		{name: "Instant quantile_over_time, 30d", text: `quantile_over_time(0.99, node_load15[$history])`},
		{name: "Instant recent rate", text: `sum by (job) (rate(http_requests_total[6m]))`},
		{name: "Subquery per pod, 30d", text: `max by (job) (max_over_time(rate(process_cpu_seconds_total[5m])[$history:5m]))`},
		{name: "Subquery of a sum, 30d", text: `max_over_time(sum by (job) (rate(cache_hits_total[5m]))[$history:5m])`},
		{name: "Subquery quantile per host, 30d", text: `quantile_over_time(0.95, sum by (instance) (rate(node_network_transmit_bytes_total[5m]))[$history:5m])`},
		{name: "Subquery panel, 7d", text: `max_over_time(sum by (job) (rate(cache_misses_total[10m]))[1d:10m])`, length: week, step: hour},
		{name: "Native p99, 30d", text: `histogram_quantile(0.99, sum by (region) (rate($native[1h])))`, length: history, step: hour},
		{name: "Native p99, sparse, 7d", text: `histogram_quantile(0.99, sum by (job) (rate($native[5m])))`, length: week, step: day},
		{name: "Native p50 of one job, 1d", text: `histogram_quantile(0.5, sum by (job) (rate($native{$job}[4m])))`, length: day, step: minute},
		{name: "Native instant p99, 7d", text: `histogram_quantile(0.99, sum by (node) (increase($native[7d])))`},
		{name: "Raw samples of one host, 30d", text: `node_cpu_seconds_total{$host}[$history]`},
		{name: "Raw samples of one job, 7d", text: `process_open_fds{$job}[7d]`},
		{name: "Label names, 30d", path: "/api/v1/labels", length: history},
		{name: "Metric names, 30d", path: "/api/v1/label/__name__/values", length: history},
		{name: "All pods, 30d", path: "/api/v1/label/pod/values", length: history},
		{name: "Jobs of one metric, 30d", path: "/api/v1/label/job/values", text: `http_requests_total`, length: history},
		{name: "Pods of one job, 30d", path: "/api/v1/label/pod/values", text: `up{$job}`, length: history},
		{name: "Instances of one metric, 30d", path: "/api/v1/label/instance/values", text: `node_cpu_seconds_total`, length: history},
		{name: "Series of one metric and job, 30d", path: seriesPath, text: `http_requests_total{$job}`, length: history},
		{name: "Series of one host, 30d", path: seriesPath, text: `{$host}`, length: history},
	}
	variables := strings.NewReplacer("$bucket", "http_request_duration_seconds_bucket", "$native", fleet.NativeHistogramMetric,
		"$job", `job="`+f.Services[0]+`"`, "$host", `instance="host-000000:9100"`, "$history", model.Duration(history).String())
	for index := range requests {
		requests[index].text = variables.Replace(requests[index].text)
	}
	return requests
}

// rewriteForVictoriaMetrics reads a native histogram from the bucket series into which VictoriaMetrics converts it.
func rewriteForVictoriaMetrics(text string) string {
	if !strings.Contains(text, fleet.NativeHistogramMetric) {
		return text
	}
	return strings.NewReplacer(fleet.NativeHistogramMetric, fleet.NativeHistogramMetric+"_bucket", "sum by (", "sum by (vmrange, ").Replace(text)
}
