package fleet

import (
	"slices"
	"strings"
)

const (
	podPattern       = replicaSetField + "-" + podSuffixField
	podCgroupPattern = "/kubepods/burstable/pod" + podUIDField
	cadvisorPath     = "/metrics/cadvisor"
	probesPath       = "/metrics/probes"
)

// podContainers lists the containers of every pod. scale is the relative resource use.
var podContainers = []struct {
	name, image, id string
	scale           float64
}{
	{"server", "registry.internal/" + namespaceField + "/" + serviceField + ":v2.41.7", containerIDField, 1},
	{"mesh-proxy", "registry.internal/platform/mesh-proxy:v1.27.3", sidecarIDField, 0.15},
}

func newKubernetesSlotList(job, instance string, pairs ...string) *slotList {
	return &slotList{common: slices.Concat([]string{"cluster", clusterField, "prometheus", "monitoring/k8s", "job", job, "instance", instance}, pairs)}
}

func newKubeletSlotList(path string, pairs ...string) *slotList {
	return newKubernetesSlotList("kubelet", nodeAddressField+":10250",
		append(pairs, "endpoint", "https-metrics", "service", "kubelet", "node", nodeField, "metrics_path", path)...)
}

func newStateSlotList(pairs ...string) *slotList {
	return newKubernetesSlotList("kube-state-metrics", exporterAddressField+":8443", pairs...)
}

// addScrapeMetrics adds the series that Prometheus generates for each scraped URL, and returns l.
func (l *slotList) addScrapeMetrics() *slotList {
	l.addSeries("up", newConstant(1))
	l.addSeries("scrape_duration_seconds", model{kind: latencyKind, level: 0.04, multiplier: 1, divisor: 1e9})
	l.addSeries("scrape_samples_scraped", newInteger(perTargetKind, 900, 0))
	return l
}

// addStates adds one series for each of the space-separated values of the label name. They take the
// models in order, and the remaining ones are 0.
func (l *slotList) addStates(metric, name, values string, models ...model) {
	for index, value := range strings.Fields(values) {
		m := newConstant(0)
		if index < len(models) {
			m = models[index]
		}
		l.addSeries(metric, m, name, value)
	}
}

func listNodeExporterSlots(count int) []slot {
	l := newKubernetesSlotList("node-exporter", nodeField,
		"namespace", "monitoring", "pod", serviceField, "container", "node-exporter", "endpoint", "https", "service", "node-exporter")
	l.addSeries("up", newConstant(1))
	l.addNodeMetrics(32, 6)
	l.addDetailMetrics(6)
	l.addRuntimeMetrics()
	l.addKernelMetrics()
	return l.padSlots(count)
}

func listApplicationSlots() []slot {
	l := newKubernetesSlotList(serviceField, podAddressField+":8080",
		"namespace", namespaceField, "pod", podPattern, "container", "server", "endpoint", "http", "service", serviceField)
	l.addScrapeMetrics().addApplicationMetrics(3, 1)
	l.addRuntimeMetrics()
	return l.slots
}

func listKubeletSlots() []slot {
	l := newKubeletSlotList("/metrics", "namespace", "kube-system").addScrapeMetrics()
	l.addSeries("kubelet_node_name", newConstant(1))
	l.addSeries("kubelet_running_pods", newConstant(podsPerNode))
	l.addSeries("process_cpu_seconds_total", newCounter(0.1).withDivisor(100))
	l.addHistogram("kubelet_pleg_relist_duration_seconds", 1, 0.01, nil)
	l.addHistogram("kubelet_pod_worker_duration_seconds", 0.4, 0.03, nil)
	for _, operation := range strings.Fields("container_status list_containers list_podsandbox exec_sync") {
		l.addSeries("kubelet_runtime_operations_total", newCounter(2), "operation_type", operation)
		l.addSeries("kubelet_runtime_operations_errors_total", newCounter(0.002).withFault(errorFault, 200), "operation_type", operation)
		l.addHistogram("kubelet_runtime_operations_duration_seconds", 2, 0.004, []string{"operation_type", operation})
	}
	l.addStates("rest_client_requests_total", "code", "200 404 500", newCounter(1.5), newCounter(0.01), newCounter(0.001).withFault(errorFault, 200))
	l.addRuntimeMetrics()
	return l.slots
}

// listMachineSlots returns the series of cAdvisor that belong to no pod.
func listMachineSlots() []slot {
	l := newKubeletSlotList(cadvisorPath).addScrapeMetrics()
	l.addSeries("machine_cpu_cores", newConstant(32))
	l.addSeries("machine_memory_bytes", newConstant(33_285_996_544))
	for _, id := range strings.Fields("/ /kubepods /kubepods/burstable") {
		l.withLabels(func() { l.addCgroupMetrics(podsPerNode) }, "id", id)
	}
	return l.slots
}

func (l *slotList) addCgroupMetrics(scale float64) {
	l.addSeries("container_cpu_usage_seconds_total", newCounter(0.25*scale).withDivisor(1e6).withTraffic().withFault(cpuFault, 6), "cpu", "total")
	l.addSeries("container_memory_working_set_bytes", newGauge(5e8*scale, 0.05).withMultiplier(pageSize).withFault(memoryFault, 4))
	l.addSeries("container_memory_usage_bytes", newGauge(6e8*scale, 0.05).withMultiplier(pageSize))
	l.addSeries("container_memory_rss", newGauge(4e8*scale, 0.03).withMultiplier(pageSize))
	l.addSeries("container_memory_cache", newInteger(steppedKind, 1e8*scale, 0.02).withMultiplier(pageSize))
	l.addSeries("container_last_seen", model{kind: timeKind, level: 1})
	l.addSeries("container_start_time_seconds", model{kind: podStartKind, level: 1})
	l.addMetrics("container_", "oom_events_total memory_failcnt", newConstant(0))
}

// listContainerSlots returns cAdvisor's series of one pod: its cgroup, its sandbox and its containers.
func listContainerSlots() []slot {
	l := newKubeletSlotList(cadvisorPath, "namespace", namespaceField, "pod", podPattern)
	l.withLabels(func() { l.addCgroupMetrics(1.15) }, "id", podCgroupPattern)
	l.withLabels(func() {
		l.addCgroupMetrics(0.0005)
		for _, prefix := range []string{"container_network_receive_", "container_network_transmit_"} {
			l.addSeries(prefix+"bytes_total", newCounter(2e5).withTraffic(), "interface", "eth0")
			l.addSeries(prefix+"packets_total", newCounter(300).withTraffic(), "interface", "eth0")
			l.addSeries(prefix+"packets_dropped_total", newCounter(0.001).withFault(networkFault, 20_000), "interface", "eth0")
			l.addSeries(prefix+"errors_total", newConstant(0), "interface", "eth0")
		}
	}, "id", podCgroupPattern+"/"+sandboxIDField, "name", sandboxIDField, "image", "registry.internal/platform/pause:3.10")
	for _, c := range podContainers {
		l.withLabels(func() {
			l.addCgroupMetrics(c.scale)
			l.addMetrics("container_cpu_", "user_seconds_total system_seconds_total", newCounter(0.19*c.scale).withDivisor(100).withTraffic())
			l.addSeries("container_cpu_cfs_periods_total", newCounter(7))
			l.addSeries("container_cpu_cfs_throttled_periods_total", newCounter(0.1).withFault(cpuFault, 28))
			l.addMetrics("container_fs_", "writes_bytes_total reads_bytes_total", newCounter(6e4*c.scale).withMultiplier(pageSize), "device", "/dev/nvme0n1")
			l.addMetrics("container_fs_", "writes_total reads_total", newCounter(4*c.scale), "device", "/dev/nvme0n1")
			l.addStates("container_memory_failures_total", "failure_type", "pgfault pgmajfault", newCounter(400*c.scale), newCounter(0.002))
			l.addMetrics("container_", "sockets threads processes", newInteger(steppedKind, 60, 0.2))
			l.addSeries("container_spec_cpu_period", newConstant(100_000))
			l.addSeries("container_memory_swap", newConstant(0))
		}, "id", podCgroupPattern+"/"+c.id, "name", c.id, "image", c.image, "container", c.name)
	}
	return l.slots
}

func listProbeSlots() []slot {
	l := newKubeletSlotList(probesPath, "namespace", namespaceField, "pod", podPattern, "pod_uid", podUIDField, "container", "server")
	for _, probe := range []string{"Liveness", "Readiness"} {
		l.addSeries("prober_probe_total", newCounter(0.1), "probe_type", probe, "result", "successful")
		l.addSeries("prober_probe_total", newCounter(0.0002).withFault(errorFault, 200), "probe_type", probe, "result", "failed")
	}
	return l.slots
}

func listPodStateSlots() []slot {
	l := newStateSlotList("namespace", namespaceField, "pod", podPattern, "uid", podUIDField)
	one, running, pending, created := newConstant(1), model{kind: runningKind, level: 1}, model{kind: pendingKind, level: 1}, model{kind: podStartKind, level: 1}
	l.addSeries("kube_pod_info", one, "node", nodeField, "host_ip", nodeAddressField, "pod_ip", podAddressField,
		"host_network", "false", "created_by_kind", "ReplicaSet", "created_by_name", replicaSetField)
	l.addSeries("kube_pod_owner", one, "owner_kind", "ReplicaSet", "owner_name", replicaSetField, "owner_is_controller", "true")
	l.addSeries("kube_pod_labels", one, "label_app_kubernetes_io_name", serviceField)
	l.addSeries("kube_pod_ips", one, "ip", podAddressField, "ip_family", "4")
	l.addSeries("kube_pod_restart_policy", one, "type", "Always")
	l.addMetrics("kube_pod_", "created start_time status_scheduled_time", created)
	l.addStates("kube_pod_status_phase", "phase", "Running Pending Failed Succeeded Unknown", running, pending)
	l.addStates("kube_pod_status_ready", "condition", "true false unknown", running, pending)
	l.addStates("kube_pod_status_scheduled", "condition", "true false unknown", one)
	l.addStates("kube_pod_status_qos_class", "qos_class", "Burstable BestEffort Guaranteed", one)
	l.addStates("kube_pod_status_reason", "reason", "Evicted NodeAffinity NodeLost Shutdown UnexpectedAdmissionError")
	for _, c := range podContainers {
		l.withLabels(func() {
			l.addSeries("kube_pod_container_info", one, "image", c.image, "container_id", "containerd://"+c.id)
			l.addSeries("kube_pod_container_state_started", created)
			l.addMetrics("kube_pod_container_status_", "ready running", running)
			l.addSeries("kube_pod_container_status_waiting", pending)
			l.addSeries("kube_pod_container_status_terminated", newConstant(0))
			l.addSeries("kube_pod_container_status_restarts_total", model{kind: restartCountKind, level: 1})
			for index, name := range []string{"kube_pod_container_resource_requests", "kube_pod_container_resource_limits"} {
				scale := c.scale * float64(1+index)
				l.addSeries(name, newInteger(perTargetKind, scale, 0).withDivisor(20), "node", nodeField, "resource", "cpu", "unit", "core")
				l.addSeries(name, newInteger(perTargetKind, 1e9*scale, 0).withMultiplier(1<<25), "node", nodeField, "resource", "memory", "unit", "byte")
			}
		}, "container", c.name)
	}
	return l.slots
}

func listNodeStateSlots() []slot {
	l, one := newStateSlotList("node", nodeField), newConstant(1)
	l.addSeries("kube_node_info", one, "internal_ip", nodeAddressField, "kubelet_version", "v1.34.2", "kernel_version", "6.12.48-cloud-amd64")
	l.addSeries("kube_node_spec_unschedulable", newConstant(0))
	for _, name := range []string{"kube_node_status_allocatable", "kube_node_status_capacity"} {
		l.addStates(name, "resource", "cpu memory pods", newConstant(32), newConstant(33_285_996_544), newConstant(110))
	}
	l.withLabels(func() { l.addStates("kube_node_status_condition", "status", "true false unknown", one) }, "condition", "Ready")
	for _, condition := range strings.Fields("MemoryPressure DiskPressure PIDPressure") {
		l.withLabels(func() { l.addStates("kube_node_status_condition", "status", "false true unknown", one) }, "condition", condition)
	}
	return l.slots
}

func listDeploymentStateSlots() []slot {
	l := newStateSlotList("namespace", namespaceField)
	replicas := model{kind: replicaCountKind, level: 1}
	l.addMetrics("kube_deployment_", "spec_replicas status_replicas status_replicas_available status_replicas_updated", replicas, "deployment", serviceField)
	l.addMetrics("kube_deployment_", "status_replicas_unavailable spec_paused", newConstant(0), "deployment", serviceField)
	l.addMetrics("kube_replicaset_", "spec_replicas status_replicas status_ready_replicas", replicas, "replicaset", replicaSetField)
	l.addSeries("kube_replicaset_owner", newConstant(1), "replicaset", replicaSetField, "owner_kind", "Deployment", "owner_name", serviceField)
	return l.slots
}
