package querymix

import "strings"

// Matchers and recorded names that many Kubernetes queries use.
const (
	cadvisor     = `job="kubelet",metrics_path="/metrics/cadvisor"`
	stateMetrics = `job="kube-state-metrics"`
	nodeExporter = `job="node-exporter"`
	inNode       = nodeExporter + `,cluster="$cluster",instance="$instance"`
	inNamespace  = `cluster="$cluster",namespace="$namespace"`
	inPod        = inNamespace + `,pod="$pod"`

	containerCPU    = "node_namespace_pod_container:container_cpu_usage_seconds:rate5m"
	containerMemory = "node_namespace_pod_container:container_memory_working_set_bytes:max"
	podWorkload     = "namespace_workload_pod:kube_pod_owner:info"
	joinWorkload    = ` * on (cluster, namespace, pod) group_left (workload, workload_type) ` + podWorkload
)

func listKubernetesTemplates() Templates {
	templates := Templates{Host: nodeAndPodTemplates, Service: namespaceTemplates, Fleet: clusterTemplates}
	// A quarter of the alerts is fleet-wide: at full size, about as many as kube-prometheus has.
	for i, template := range platformAlertTemplates {
		templates[Alert] = append(templates[Alert], template)
		for j := range 3 {
			templates[Alert] = append(templates[Alert], namespaceAlertTemplates[(3*i+j)%len(namespaceAlertTemplates)])
		}
	}
	return templates
}

// drawKubernetesVariables selects a random pod and its surroundings, so that namespaces and
// clusters are viewed in proportion to their sizes.
func (m *Mix) drawKubernetesVariables() *strings.Replacer {
	pod := m.fleet.DescribePod(m.random.IntN(m.fleet.PodCount()), max(0, m.Time.UnixMilli()))
	filter := `cluster="` + pod.Cluster + `"`
	if m.random.IntN(4) == 0 {
		filter = `cluster=~".*"`
	}
	objectives := m.listObjectiveNamespaces()
	return strings.NewReplacer(
		"$cluster", pod.Cluster, "$namespace", pod.Namespace, "$service", pod.Deployment, "$pod", pod.Name,
		"$node", pod.Node, "$instance", pod.Node, "$filter", filter, "$objective", objectives[m.random.IntN(len(objectives))])
}

// nodeAndPodTemplates show one node or one pod.
var nodeAndPodTemplates = []string{
	`sum by (mode) (rate(node_cpu_seconds_total{` + inNode + `}[$window])) / on () group_left () instance:node_cpus:count{` + inNode + `}`,
	`instance:node_cpu_busy:ratio_rate5m{` + inNode + `} != 0`,
	`instance:node_load1_per_cpu:ratio{` + inNode + `} != 0`,
	`instance:node_memory_used:ratio{` + inNode + `}`,
	`node_memory_MemTotal_bytes{` + inNode + `} - node_memory_MemFree_bytes{` + inNode + `} - node_memory_Cached_bytes{` + inNode + `}`,
	`1 - max by (mountpoint) (node_filesystem_avail_bytes{` + inNode + `,fstype!=""}) / max by (mountpoint) (node_filesystem_size_bytes{` + inNode + `,fstype!=""})`,
	`rate(node_disk_written_bytes_total{` + inNode + `,device=~"(/dev/)?(nvme|sd|vd|dm-).+"}[$window])`,
	`8 * rate(node_network_receive_bytes_total{` + inNode + `,device!="lo"}[$window])`,
	`sum by (pod) (` + containerCPU + `{cluster="$cluster",node=~"$node"})`,
	`sum by (pod) (` + containerMemory + `{cluster="$cluster",node=~"$node",container!=""})`,
	`sum by (pod) (` + containerCPU + `{cluster="$cluster",node=~"$node"}) / sum by (pod) (pod_container:active_cpu_requests:max{cluster="$cluster",node=~"$node"})`,
	`histogram_quantile($quantile, sum by (le, operation_type) (rate(kubelet_runtime_operations_duration_seconds_bucket{job="kubelet",cluster="$cluster",node="$node"}[$window])))`,
	`sum by (container) (` + containerCPU + `{` + inPod + `})`,
	`sum by (container) (container_memory_working_set_bytes{` + cadvisor + `,` + inPod + `,container!="",image!=""})`,
	`sum by (container) (increase(container_cpu_cfs_throttled_periods_total{` + cadvisor + `,` + inPod + `}[$window])) / sum by (container) (increase(container_cpu_cfs_periods_total{` + cadvisor + `,` + inPod + `}[$window]))`,
	`sum by (container) (container_memory_rss{` + cadvisor + `,` + inPod + `,container!=""}) / sum by (container) (pod_container:active_memory_limits:max{` + inPod + `})`,
	`sum(kube_pod_container_resource_requests{` + stateMetrics + `,` + inPod + `,resource="cpu"})`,
	`sum by (pod) (8 * irate(container_network_receive_bytes_total{` + cadvisor + `,` + inPod + `}[$window]))`,
	`sum by (container) (rate(container_fs_reads_total{` + cadvisor + `,` + inPod + `}[$window]) + rate(container_fs_writes_total{` + cadvisor + `,` + inPod + `}[$window]))`,
	`histogram_quantile($quantile, sum by (le, handler) (rate(http_request_duration_seconds_bucket{` + inPod + `}[$window])))`,
}

// namespaceTemplates show one namespace or one of its deployments.
var namespaceTemplates = []string{
	`topk($k, sum by (pod) (` + containerCPU + `{` + inNamespace + `}))`,
	`topk($k, sum by (pod) (rate(container_cpu_usage_seconds_total{` + cadvisor + `,` + inNamespace + `,container!=""}[$window])))`,
	`topk($k, sum by (pod) (max by (cluster, namespace, pod, container) (container_memory_working_set_bytes{` + cadvisor + `,` + inNamespace + `,container!="",image!=""})))`,
	`topk($k, sum by (pod) (increase(kube_pod_container_status_restarts_total{` + stateMetrics + `,` + inNamespace + `}[$window])))`,
	`topk($k, sum by (pod) (rate(container_network_transmit_bytes_total{` + inNamespace + `}[$window]) * on (cluster, namespace, pod) group_left () topk by (cluster, namespace, pod) (1, max by (cluster, namespace, pod) (kube_pod_info{host_network="false"}))))`,
	`topk($k, sum by (node) (rate(http_requests_total{` + inNamespace + `}[$window]) * on (cluster, namespace, pod) group_left (node) kube_pod_info{` + inNamespace + `}))`,
	`topk($k, sum by (owner_name) (rate(container_cpu_usage_seconds_total{` + inNamespace + `,container!=""}[$window]) * on (namespace, pod) group_left (owner_name) kube_pod_owner{` + inNamespace + `}))`,
	`topk($k, sum by (workload, workload_type) (` + containerCPU + `{` + inNamespace + `}` + joinWorkload + `{` + inNamespace + `}))`,
	`sum by (pod) (` + containerCPU + `{` + inNamespace + `}` + joinWorkload + `{` + inNamespace + `,workload="$service"})`,
	`sum by (pod) (container_memory_working_set_bytes{` + inNamespace + `,container!="",image!=""}` + joinWorkload + `{` + inNamespace + `,workload="$service"})`,
	`sort_desc(avg by (pod) (8 * rate(container_network_receive_bytes_total{` + cadvisor + `,` + inNamespace + `}[$window])` + joinWorkload + `{` + inNamespace + `,workload=~"$service"}))`,
	`sum(` + containerCPU + `{` + inNamespace + `}) / sum(kube_pod_container_resource_requests{` + stateMetrics + `,` + inNamespace + `,resource="cpu"})`,
	`sum(container_memory_working_set_bytes{` + cadvisor + `,` + inNamespace + `,container!=""}) / sum(namespace:active_memory_limits:sum{` + inNamespace + `})`,
	`quantile by (container) ($quantile, container_memory_working_set_bytes{` + cadvisor + `,` + inNamespace + `,container!=""})`,
	`sum by (phase) (kube_pod_status_phase{` + stateMetrics + `,` + inNamespace + `})`,
	`sum by (code) (rate(http_requests_total{` + inNamespace + `}[$window]))`,
	`sum by (handler) (rate(http_requests_total{` + inNamespace + `,job="$service",code=~"5.."}[$window])) / sum by (handler) (rate(http_requests_total{` + inNamespace + `,job="$service"}[$window]))`,
	`histogram_quantile($quantile, sum by (le) (rate(http_request_duration_seconds_bucket{` + inNamespace + `}[$window])))`,
	`go_goroutines{` + inNamespace + `,service="$service"}`,
	`namespace:http_errors:ratio_rate1h{namespace="$objective"} / 0.005`,
}

// clusterTemplates show one cluster or all of them.
var clusterTemplates = []string{
	`cluster:node_cpu_busy:ratio_rate5m{$filter}`,
	`avg_over_time(cluster:node_cpu_busy:ratio_rate5m{$filter}[$window])`,
	`sum by (cluster) (namespace:active_cpu_requests:sum{$filter}) / sum by (cluster) (kube_node_status_allocatable{` + stateMetrics + `,$filter,resource="cpu"})`,
	`sum by (cluster) (namespace:active_memory_requests:sum{$filter}) / sum by (cluster) (kube_node_status_allocatable{` + stateMetrics + `,$filter,resource="memory"})`,
	`1 - sum by (cluster) (cluster:node_memory_available_bytes:sum{$filter}) / sum by (cluster) (node_memory_MemTotal_bytes{` + nodeExporter + `,$filter})`,
	`topk($k, sum by (namespace) (` + containerCPU + `{$filter}))`,
	`topk($k, sum by (namespace) (` + containerCPU + `{$filter}) / sum by (namespace) (namespace:active_cpu_limits:sum{$filter}))`,
	`topk($k, sum by (namespace) (container_memory_rss{` + cadvisor + `,$filter,container!=""}))`,
	`topk($k, count by (namespace) (max by (namespace, workload) (` + podWorkload + `{$filter})))`,
	`topk($k, sum by (namespace) (rate(container_network_receive_bytes_total{` + cadvisor + `,$filter,namespace=~".+"}[$window]) * on (cluster, namespace, pod) group_left () topk by (cluster, namespace, pod) (1, max by (cluster, namespace, pod) (kube_pod_info{host_network="false"}))))`,
	`topk($k, sum by (namespace) (rate(container_fs_writes_bytes_total{` + cadvisor + `,$filter,container!="",device=~"(/dev/)?(nvme|sd|vd|dm-).+"}[$window])))`,
	`topk($k, sum by (namespace, pod) (rate(container_cpu_usage_seconds_total{` + cadvisor + `,$filter,container!=""}[$window])))`,
	`topk($k, sum by (namespace, pod) (` + containerMemory + `{$filter}))`,
	`topk($k, instance:node_cpu_busy:ratio_rate5m{$filter})`,
	`quantile by (cluster) ($quantile, instance:node_memory_used:ratio{$filter})`,
	`quantile by (cluster) (0.9, container_memory_working_set_bytes{` + cadvisor + `,$filter,container="server"})`,
	`sum by (phase) (kube_pod_status_phase{` + stateMetrics + `,$filter})`,
	`sum by (cluster) (instance:node_network_receive_bytes:rate5m{$filter} + instance:node_network_transmit_bytes:rate5m{$filter})`,
	`histogram_quantile($quantile, sum by (cluster, le) (rate(kubelet_pod_worker_duration_seconds_bucket{job="kubelet",metrics_path="/metrics",$filter}[$window])))`,
	`sum by (cluster) (rate(http_requests_total{$filter,code=~"5.."}[$window])) / sum by (cluster) (rate(http_requests_total{$filter}[$window]))`,
}
