package querymix

import "slices"

func listMoraineTemplates(config Config) Templates {
	templates := Templates{Host: hostTemplates, Service: serviceTemplates, Fleet: fleetTemplates}
	if config.PooledQuantiles {
		templates[Service] = append([]string{`quantile_over_time_by($quantile, rpc_latency_seconds{service="$service"}[$window], "upstream")`}, serviceTemplates...)
		templates[Fleet] = append([]string{`quantile_over_time_by($quantile, rpc_latency_seconds{$filter}[$window], "$group")`}, fleetTemplates...)
	}
	hostAlerts := hostAlertTemplates
	if config.HasRealClients {
		for class, added := range realClientTemplates {
			templates[class] = slices.Concat(templates[class], added)
		}
		hostAlerts = slices.Concat(hostAlerts, rulerTemplates)
	}
	for i, template := range hostAlerts {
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

// realClientTemplates are the panels that Config.HasRealClients adds.
var realClientTemplates = Templates{
	Host: {
		`sum(rate(http_requests_total{instance="$instance"}[$window] offset 10m))`,
		`max_over_time(sum(rate(node_cpu_seconds_total{instance="$instance",mode!="idle"}[$window]))[10m:1m])`,
		`node_load1{instance="$instance"} / on (instance) count by (instance) (node_cpu_seconds_total{instance="$instance",mode="idle"})`,
	},
	Service: {
		`quantile by (zone) ($quantile, node_load1{service="$service"})`,
		`quantile($quantile, rate(process_cpu_seconds_total{service="$service"}[$window]))`,
		`topk($k, process_resident_memory_bytes{service="$service"})`,
		`sum(rate(http_requests_total{service="$service"}[$window])) / sum(rate(http_requests_total{service="$service"}[$window] offset 10m))`,
		`max_over_time(sum by (code) (rate(http_requests_total{service="$service"}[$window]))[10m:1m])`,
	},
	Fleet: {
		`quantile by ($group) ($quantile, node_load1{$filter})`,
		`quantile by ($group) (0.9, rate(process_cpu_seconds_total{$filter}[$window]))`,
		`topk($k, 1 - avg by (instance) (rate(node_cpu_seconds_total{$filter,mode="idle"}[$window])))`,
		`topk($k, 1 - node_memory_MemAvailable_bytes{$filter} / node_memory_MemTotal_bytes{$filter})`,
		`count by ($group) (node_filesystem_avail_bytes{$filter} / node_filesystem_size_bytes{$filter} < 0.35 * $margin)`,
		`sum by ($group) (rate(http_requests_total{$filter}[$window])) / sum by ($group) (rate(http_requests_total{$filter}[$window] offset 10m))`,
		`max_over_time(sum by ($group) (rate(node_network_transmit_bytes_total{$filter}[$window]))[15m:1m])`,
	},
}

// rulerTemplates are the per-host alerts that Config.HasRealClients adds.
var rulerTemplates = []string{
	`node_filesystem_avail_bytes / node_filesystem_size_bytes < 0.06 * $margin`,
	`node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes < 0.06 * $margin`,
}
