package querymix

import (
	"encoding/json"
	"fmt"
	"strings"
)

// Templates lists query templates by class. A template is PromQL with these placeholders:
// $instance, $service, $filter (a fleet-wide matcher), $group (cluster, zone or region), $window,
// $quantile, $k, and $margin (a factor of 0.9 to 1.1 for thresholds).
type Templates map[Class][]string

// ParseTemplates reads one template per line: plain text, or a JSON object with "expr" and
// optionally "kind" ("alert" and "recording" run as alert queries). Blank lines and lines that
// start with # are skipped. A panel's class is host if it uses $instance, else service if it uses
// $service, else fleet.
func ParseTemplates(text string) (Templates, error) {
	templates := Templates{}
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		entry := struct{ Expr, Kind string }{Expr: line}
		if line[0] == '{' && strings.Contains(line, `"expr"`) {
			if err := json.Unmarshal([]byte(line), &entry); err != nil {
				return nil, fmt.Errorf("line %d: %w", index+1, err)
			}
		}
		class := Fleet
		switch {
		case entry.Kind == "alert" || entry.Kind == "recording":
			class = Alert
		case strings.Contains(entry.Expr, "$instance"):
			class = Host
		case strings.Contains(entry.Expr, "$service"):
			class = Service
		}
		templates[class] = append(templates[class], entry.Expr)
	}
	if len(templates) == 0 {
		return nil, fmt.Errorf("no query found in %d bytes", len(text))
	}
	return templates, nil
}

func listBuiltInTemplates(pooledQuantiles bool) Templates {
	templates := Templates{Host: hostTemplates, Service: serviceTemplates, Fleet: fleetTemplates}
	if pooledQuantiles {
		templates[Service] = append([]string{`quantile_over_time_by($quantile, rpc_latency_seconds{service="$service"}[$window], "upstream")`}, serviceTemplates...)
		templates[Fleet] = append([]string{`quantile_over_time_by($quantile, rpc_latency_seconds{$filter}[$window], "$group")`}, fleetTemplates...)
	}
	for i, template := range hostAlertTemplates {
		templates[Alert] = append(templates[Alert], template, serviceAlertTemplates[i%len(serviceAlertTemplates)])
	}
	return templates
}

var hostTemplates = []string{
	`sum by (mode) (rate(node_cpu_seconds_total{instance="$instance"}[$window]))`,
	`100 * (1 - avg(rate(node_cpu_seconds_total{instance="$instance",mode="idle"}[$window])))`,
	`node_load1{instance="$instance"}`,
	`1 - node_memory_MemAvailable_bytes{instance="$instance"} / node_memory_MemTotal_bytes{instance="$instance"}`,
	`1 - node_filesystem_avail_bytes{instance="$instance",fstype!="tmpfs"} / node_filesystem_size_bytes{instance="$instance",fstype!="tmpfs"}`,
	`rate(node_disk_read_bytes_total{instance="$instance"}[$window])`,
	`rate(node_disk_written_bytes_total{instance="$instance",device=~"nvme.*"}[$window])`,
	`irate(node_disk_io_time_seconds_total{instance="$instance"}[$window])`,
	`rate(node_network_receive_bytes_total{instance="$instance"}[$window]) * 8`,
	`rate(node_network_transmit_bytes_total{instance="$instance"}[$window]) * 8`,
	`rate(node_context_switches_total{instance="$instance"}[$window])`,
	`increase(node_netstat_Tcp_RetransSegs{instance="$instance"}[$window])`,
	`sum by (handler) (rate(http_requests_total{instance="$instance"}[$window]))`,
	`sum(rate(http_requests_total{instance="$instance",code=~"5.."}[$window])) / sum(rate(http_requests_total{instance="$instance"}[$window]))`,
	`histogram_quantile($quantile, sum by (le, handler) (rate(http_request_duration_seconds_bucket{instance="$instance"}[$window])))`,
	`topk(5, sum by (handler, code) (rate(http_requests_total{instance="$instance"}[$window])))`,
	`quantile_over_time($quantile, rpc_latency_seconds{instance="$instance"}[$window])`,
	`rate(process_cpu_seconds_total{instance="$instance"}[$window])`,
	`max_over_time(process_resident_memory_bytes{instance="$instance"}[$window])`,
	`avg_over_time(queue_depth{instance="$instance"}[$window])`,
}

var serviceTemplates = []string{
	`sum(rate(http_requests_total{service="$service"}[$window]))`,
	`sum by (code) (rate(http_requests_total{service="$service"}[$window]))`,
	`sum by (handler) (rate(http_requests_total{service="$service"}[$window]))`,
	`sum by (zone) (increase(http_requests_total{service="$service",code=~"5.."}[$window]))`,
	`sum(rate(http_requests_total{service="$service",code=~"5.."}[$window])) / sum(rate(http_requests_total{service="$service"}[$window]))`,
	`sum by (handler) (rate(http_requests_total{service="$service",code!="200"}[$window])) / sum by (handler) (rate(http_requests_total{service="$service"}[$window]))`,
	`histogram_quantile($quantile, sum by (le) (rate(http_request_duration_seconds_bucket{service="$service"}[$window])))`,
	`histogram_quantile($quantile, sum by (le, handler) (rate(http_request_duration_seconds_bucket{service="$service"}[$window])))`,
	`sum(rate(http_request_duration_seconds_sum{service="$service"}[$window])) / sum(rate(http_request_duration_seconds_count{service="$service"}[$window]))`,
	`topk(5, sum by (instance) (rate(process_cpu_seconds_total{service="$service"}[$window])))`,
	`topk(5, sum by (handler) (rate(http_requests_total{service="$service",code=~"5.."}[$window])))`,
	`sum by (mode) (rate(node_cpu_seconds_total{service="$service",mode!="idle"}[$window]))`,
	`sum by (cluster) (rate(process_cpu_seconds_total{service="$service"}[$window]))`,
	`sum by (region) (process_resident_memory_bytes{service="$service"})`,
	`avg by (zone) (node_load1{service="$service"})`,
	`sum(rate(node_network_transmit_bytes_total{service="$service"}[$window])) * 8`,
	`max by (upstream) (max_over_time(rpc_latency_seconds{service="$service"}[$window]))`,
	`sum(sum_over_time(queue_depth{service="$service"}[$window])) / sum(count_over_time(queue_depth{service="$service"}[$window]))`,
	`sum by (zone) (http_requests_in_flight{service="$service"})`,
	`count by (region) (up{service="$service"} == 1)`,
}

var fleetTemplates = []string{
	`sum by ($group) (rate(http_requests_total{$filter}[$window]))`,
	`sum by (code) (rate(http_requests_total{$filter}[$window]))`,
	`sum by ($group) (rate(http_requests_total{$filter,code=~"5.."}[$window])) / sum by ($group) (rate(http_requests_total{$filter}[$window]))`,
	`topk($k, sum by (service) (rate(http_requests_total{$filter}[$window])))`,
	`topk($k, sum by (service) (rate(http_requests_total{$filter,code=~"5.."}[$window])) / sum by (service) (rate(http_requests_total{$filter}[$window])))`,
	`histogram_quantile($quantile, sum by (le, $group) (rate(http_request_duration_seconds_bucket{$filter}[$window])))`,
	`topk($k, histogram_quantile(0.99, sum by (le, service) (rate(http_request_duration_seconds_bucket{$filter}[$window]))))`,
	`sum by (mode) (rate(node_cpu_seconds_total{$filter}[$window]))`,
	`1 - avg by ($group) (rate(node_cpu_seconds_total{$filter,mode="idle"}[$window]))`,
	`topk($k, sum by (instance) (rate(node_netstat_Tcp_RetransSegs{$filter}[$window])))`,
	`topk($k, sum by (service) (rate(process_cpu_seconds_total{$filter}[$window])))`,
	`1 - sum by ($group) (node_memory_MemAvailable_bytes{$filter}) / sum by ($group) (node_memory_MemTotal_bytes{$filter})`,
	`sum by ($group) (rate(node_network_receive_bytes_total{$filter}[$window])) * 8`,
	`sum by ($group) (rate(node_disk_written_bytes_total{$filter}[$window]))`,
	`sum by ($group) (increase(node_network_receive_errs_total{$filter}[$window]))`,
	`max by ($group) (max_over_time(node_load1{$filter}[$window]))`,
	`sum by ($group) (sum_over_time(queue_depth{$filter}[$window]))`,
	`min by ($group) (node_filesystem_avail_bytes{$filter})`,
	`count by ($group) (up{$filter} == 1)`,
	`sum by (phase) (kube_pod_status_phase{$filter})`,
}

// hostAlertTemplates have thresholds that only degraded hosts cross.
var hostAlertTemplates = []string{
	`sum by (instance) (rate(http_requests_total{code=~"5.."}[$window])) / sum by (instance) (rate(http_requests_total[$window])) > 0.05 * $margin`,
	`1 - avg by (instance) (rate(node_cpu_seconds_total{mode="idle"}[$window])) > 0.85 * $margin`,
	`avg_over_time(node_memory_MemAvailable_bytes[$window]) / node_memory_MemTotal_bytes < 0.1 * $margin`,
	`avg_over_time(node_load1[$window]) > 10 * $margin`,
	`rate(node_network_receive_errs_total[$window]) > 2 * $margin`,
	`min_over_time(node_filesystem_avail_bytes{fstype!="tmpfs"}[$window]) / node_filesystem_size_bytes < 0.1 * $margin`,
	`rate(node_disk_io_time_seconds_total[$window]) > 0.5 * $margin`,
	`max by (instance) (avg_over_time(queue_depth[$window])) > 1000 * $margin`,
	`increase(node_netstat_Tcp_RetransSegs[$window]) > 6000 * $margin`,
	`min by (instance) (avg_over_time(rpc_latency_seconds[$window])) > 0.06 * $margin`,
}

var serviceAlertTemplates = []string{
	`sum by (service) (rate(http_requests_total{service="$service",code=~"5.."}[$window])) / sum by (service) (rate(http_requests_total{service="$service"}[$window])) > 0.008 * $margin`,
	`histogram_quantile(0.99, sum by (le, service) (rate(http_request_duration_seconds_bucket{service="$service"}[$window]))) > 0.9 * $margin`,
}
