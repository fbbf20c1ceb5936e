package querymix

import "fmt"

// rulesPerObjective makes the burn-rate rules, nine per objective, a third of all rules.
const rulesPerObjective = 27

var burnRateWindows = []string{"5m", "30m", "1h", "2h", "6h", "1d", "3d"}

// listObjectiveNamespaces returns the namespaces that have an availability objective: every third
// one, from the largest.
func (m *Mix) listObjectiveNamespaces() (namespaces []string) {
	for rank := 0; rank < len(m.fleet.Services) && len(namespaces) < max(1, m.config.Alerts/rulesPerObjective); rank += 3 {
		namespaces = append(namespaces, m.fleet.Services[rank])
	}
	return namespaces
}

func (m *Mix) addRecordingRule(name, expression string, labels map[string]string) {
	m.RecordingRules = append(m.RecordingRules, Rule{Record: name, Expr: expression, Labels: labels})
}

// addKubernetesRules adds every recording rule, and the burn-rate alerts.
func (m *Mix) addKubernetesRules() {
	for _, namespace := range m.listObjectiveNamespaces() {
		m.addBurnRateRules(namespace)
	}
	m.addPodRules()
	m.addNodeRules()
}

func (m *Mix) addBurnRateRules(namespace string) {
	const name = "namespace:http_errors:ratio_rate"
	for _, window := range burnRateWindows {
		m.addRecordingRule(name+window, fmt.Sprintf(`sum by (cluster, namespace) (rate(http_requests_total{namespace=%[1]q,code=~"5.."}[%[2]s]))`+
			` / sum by (cluster, namespace) (rate(http_requests_total{namespace=%[1]q}[%[2]s]))`, namespace, window), map[string]string{"objective": namespace + "-availability"})
	}
	formatCondition := func(long, short string, burnRate float64) string {
		return fmt.Sprintf(`(%[1]s%[2]s{namespace=%[4]q} > %[5]g * 0.005 and %[1]s%[3]s{namespace=%[4]q} > %[5]g * 0.005)`, name, long, short, namespace, burnRate)
	}
	if m.config.Alerts > 0 {
		m.Alerts = append(m.Alerts,
			Panel{Class: Alert, Text: m.restrictToMember(formatCondition("1h", "5m", 14.4) + " or " + formatCondition("6h", "30m", 6))},
			Panel{Class: Alert, Text: m.restrictToMember(formatCondition("1d", "2h", 3) + " or " + formatCondition("3d", "6h", 1))})
	}
}

func (m *Mix) addPodRules() {
	const joinNode = ` * on (cluster, namespace, pod) group_left (node) topk by (cluster, namespace, pod) (1, max by (cluster, namespace, pod, node) (kube_pod_info{node!=""}))`
	m.addRecordingRule(containerCPU, `sum by (cluster, namespace, pod, container) (rate(container_cpu_usage_seconds_total{`+cadvisor+`,image!=""}[5m]))`+joinNode, nil)
	m.addRecordingRule(containerMemory, `max by (cluster, namespace, pod, container) (container_memory_working_set_bytes{`+cadvisor+`,image!=""})`+joinNode, nil)
	m.addRecordingRule(podWorkload, `max by (cluster, namespace, pod, workload) (`+
		`label_replace(kube_pod_owner{`+stateMetrics+`,owner_kind="ReplicaSet"}, "replicaset", "$1", "owner_name", "(.+)")`+
		` * on (cluster, namespace, replicaset) group_left (workload) max by (cluster, namespace, replicaset, workload) (`+
		`label_replace(kube_replicaset_owner{`+stateMetrics+`,owner_kind="Deployment"}, "workload", "$1", "owner_name", "(.+)")))`,
		map[string]string{"workload_type": "deployment"})
	for _, resource := range []string{"cpu", "memory"} {
		for _, bound := range []string{"requests", "limits"} {
			name := "active_" + resource + "_" + bound
			m.addRecordingRule("pod_container:"+name+":max", fmt.Sprintf(`max by (cluster, namespace, pod, container, node) (kube_pod_container_resource_%s{%s,resource=%q})`, bound, stateMetrics, resource)+
				` * on (cluster, namespace, pod) group_left () max by (cluster, namespace, pod) (kube_pod_status_phase{phase=~"Running|Pending"} == 1)`, nil)
			m.addRecordingRule("namespace:"+name+":sum", "sum by (cluster, namespace) (pod_container:"+name+":max)", nil)
		}
	}
}

func (m *Mix) addNodeRules() {
	for _, rule := range [][2]string{
		{"instance:node_cpus:count", `count without (cpu, mode) (node_cpu_seconds_total{` + nodeExporter + `,mode="user"})`},
		{"instance:node_cpu_busy:ratio_rate5m", `avg without (cpu) (sum without (mode) (rate(node_cpu_seconds_total{` + nodeExporter + `,mode!~"idle|iowait"}[5m])))`},
		{"cluster:node_cpu_busy:ratio_rate5m", `avg by (cluster) (instance:node_cpu_busy:ratio_rate5m)`},
		{"instance:node_load1_per_cpu:ratio", `node_load1{` + nodeExporter + `} / instance:node_cpus:count`},
		{"instance:node_memory_used:ratio", `1 - (node_memory_MemAvailable_bytes or node_memory_MemFree_bytes + node_memory_Cached_bytes) / node_memory_MemTotal_bytes`},
		{"cluster:node_memory_available_bytes:sum", `sum by (cluster) (node_memory_MemAvailable_bytes{` + nodeExporter + `})`},
		{"instance:node_network_receive_bytes:rate5m", `sum without (device) (rate(node_network_receive_bytes_total{` + nodeExporter + `,device!~"lo|veth.+"}[5m]))`},
		{"instance:node_network_transmit_bytes:rate5m", `sum without (device) (rate(node_network_transmit_bytes_total{` + nodeExporter + `,device!~"lo|veth.+"}[5m]))`},
		{"instance_device:node_disk_busy:ratio_rate5m", `rate(node_disk_io_time_seconds_total{` + nodeExporter + `,device=~"(nvme|sd|vd|dm-).+"}[5m])`},
		{"job:up:avg", `avg without (instance, pod, node) (up)`},
	} {
		m.addRecordingRule(rule[0], rule[1], nil)
	}
	for _, quantile := range []string{"0.5", "0.9", "0.99"} {
		m.addRecordingRule("node:kubelet_pleg_relist_duration_seconds:quantile", `histogram_quantile(`+quantile+
			`, sum by (cluster, instance, le) (rate(kubelet_pleg_relist_duration_seconds_bucket[5m])) * on (cluster, instance) group_left (node) kubelet_node_name)`,
			map[string]string{"quantile": quantile})
	}
}

// platformAlertTemplates cover every cluster.
var platformAlertTemplates = []string{
	`sum by (cluster, namespace, pod, container) (increase(container_cpu_cfs_throttled_periods_total{` + cadvisor + `}[$window])) / sum by (cluster, namespace, pod, container) (increase(container_cpu_cfs_periods_total{` + cadvisor + `}[$window])) > 0.25 * $margin`,
	`node_filesystem_avail_bytes{` + nodeExporter + `} / node_filesystem_size_bytes{` + nodeExporter + `} < 0.05 * $margin and node_filesystem_readonly{` + nodeExporter + `} == 0`,
	`instance:node_cpu_busy:ratio_rate5m > 0.85 * $margin`,
	`kube_deployment_status_replicas_available{` + stateMetrics + `} < $margin * 0.9 * kube_deployment_spec_replicas{` + stateMetrics + `} and changes(kube_deployment_status_replicas_updated{` + stateMetrics + `}[$window]) == 0`,
	`max by (cluster, namespace, pod) (min_over_time(kube_pod_status_phase{` + stateMetrics + `,phase=~"Failed|Unknown"}[$window])) * on (cluster, namespace, pod) group_left (owner_kind) topk by (cluster, namespace, pod) (1, max by (cluster, namespace, pod, owner_kind) (kube_pod_owner{owner_kind!="Job"})) > 0`,
	`node_filesystem_avail_bytes{` + nodeExporter + `} / node_filesystem_size_bytes{` + nodeExporter + `} < 0.15 * $margin and predict_linear(node_filesystem_avail_bytes{` + nodeExporter + `}[6h], 86400) < 0`,
	`instance:node_memory_used:ratio > 0.88 * $margin`,
	`rate(node_network_receive_errs_total{` + nodeExporter + `}[$window]) / rate(node_network_receive_packets_total{` + nodeExporter + `}[$window]) > 0.005 * $margin`,
	`increase(kube_pod_container_status_restarts_total{` + stateMetrics + `}[$window]) > 4 * $margin`,
	`node:kubelet_pleg_relist_duration_seconds:quantile{quantile="0.99"} > 5 * $margin`,
	`instance_device:node_disk_busy:ratio_rate5m > 0.6 * $margin`,
	`sum by (cluster, node) (changes(kube_node_status_condition{` + stateMetrics + `,condition="Ready",status="true"}[$window])) > 2 * $margin`,
	`job:up:avg < 0.85 * $margin`,
	`sum by (cluster, instance) (rate(rest_client_requests_total{code=~"5.."}[$window])) / sum by (cluster, instance) (rate(rest_client_requests_total[$window])) > 0.05 * $margin`,
	`max by (cluster, node) (kubelet_running_pods) / on (cluster, node) max by (cluster, node) (kube_node_status_capacity{resource="pods"}) > 0.9 * $margin`,
	`abs(avg_over_time(node_timex_offset_seconds{` + nodeExporter + `}[$window])) > 0.05 * $margin and deriv(node_timex_offset_seconds{` + nodeExporter + `}[5m]) >= 0`,
	`sum by (cluster) (namespace:active_cpu_requests:sum) > $margin * (sum by (cluster) (kube_node_status_allocatable{resource="cpu"}) - max by (cluster) (kube_node_status_allocatable{resource="cpu"}))`,
}

// namespaceAlertTemplates are the alerts that teams write for their own namespace.
var namespaceAlertTemplates = []string{
	`sum by (cluster, service) (rate(http_requests_total{namespace="$namespace",code=~"5.."}[$window])) / sum by (cluster, service) (rate(http_requests_total{namespace="$namespace"}[$window])) > 0.05 * $margin`,
	`histogram_quantile(0.99, sum by (cluster, le) (rate(http_request_duration_seconds_bucket{namespace="$namespace",job="$service"}[$window]))) > 0.9 * $margin`,
	`max by (cluster, pod, container) (container_memory_working_set_bytes{` + inNamespace + `,container!=""}) / on (cluster, pod, container) kube_pod_container_resource_limits{` + inNamespace + `,resource="memory"} > 0.9 * $margin`,
	`sum by (pod) (rate(prober_probe_total{` + inNamespace + `,pod=~"$service-.*",result="failed"}[$window])) > 0.03 * $margin`,
	`avg by (cluster) (avg_over_time(up{namespace="$namespace",job="$service"}[$window])) < 0.7 * $margin`,
	`avg by (workload) (rate(container_network_receive_packets_dropped_total{` + inNamespace + `}[$window])` + joinWorkload + `{` + inNamespace + `}) > 2 * $margin`,
	`avg_over_time(queue_depth{namespace="$namespace",job="$service"}[$window]) > 1000 * $margin`,
}
