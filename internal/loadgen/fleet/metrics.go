package fleet

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

const (
	referenceSeriesPerHost = 500
	exporterPartSeries     = 500
	pageSize               = 4096
)

var (
	bucketBounds = []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, math.Inf(1)}
	handlers     = strings.Fields("/api/v1/items /api/v1/items/:id /api/v1/search /api/v1/cart /api/v1/orders " +
		"/api/v1/users/:id /api/v1/login /api/v1/events /static/* /healthz")
	upstreams = strings.Fields("postgres redis kafka auth search object-store")
)

// listHostSlots returns count series of a node exporter and an application. Dimensions such as
// CPUs and handlers scale with count. The metrics that queries read come first, so a count of 60
// or more includes all of them.
func listHostSlots(count int) []slot {
	scale := func(reference int) int { return max(1, reference*count/referenceSeriesPerHost) }
	pod := []string{"pod", serviceField + "-" + podHashField}
	list := newMoraineSlotList("moraine")
	list.addSeries("up", newConstant(1))
	list.withLabels(func() { list.addApplicationMetrics(scale(10), scale(6)) }, pod...)
	list.addNodeMetrics(scale(8), scale(3))
	list.addDetailMetrics(scale(3))
	list.withLabels(list.addRuntimeMetrics, pod...)
	list.addKernelMetrics()
	return list.padSlots(count)
}

// padSlots returns exactly count slots, adding interrupt counters as needed.
func (l *slotList) padSlots(count int) []slot {
	for i := 0; len(l.slots) < count; i++ {
		rate := []float64{250, 12, 0.4, 0}[i/8%4]
		l.addSeries("node_interrupts_total", newCounter(rate), "cpu", strconv.Itoa(i%8), "type", strconv.Itoa(24+i/8))
	}
	return l.slots[:count]
}

// pickName returns names[index], with a numeric suffix once the names are exhausted.
func pickName(names []string, index int) string {
	if index < len(names) {
		return names[index]
	}
	return names[index%len(names)] + strconv.Itoa(index/len(names))
}

func (l *slotList) addApplicationMetrics(handlerCount, upstreamCount int) {
	for i := range handlerCount {
		pairs := []string{"handler", pickName(handlers, i), "method", []string{"GET", "GET", "POST"}[i%3]}
		rate := 60 / float64(i+1)
		for _, status := range []struct {
			code  string
			model model
		}{
			{"200", newCounter(rate * 0.97)}, {"404", newCounter(rate * 0.026)},
			{"500", newCounter(rate*0.003).withFault(errorFault, 120)}, {"503", newCounter(rate * 0.001)},
		} {
			l.addSeries("http_requests_total", status.model.withTraffic(), append(pairs, "code", status.code)...)
		}
		l.addHistogram("http_request_duration_seconds", rate, 0.02*float64(1+i%4), pairs)
	}
	for i := range upstreamCount {
		latency := model{kind: latencyKind, level: 0.004 * float64(1+i%6), multiplier: 1, divisor: 1e9}
		l.addSeries("rpc_latency_seconds", latency.withFault(latencyFault, 60), "upstream", pickName(upstreams, i))
	}
	l.addSeries("http_requests_in_flight", newGauge(24, 0.9).withTraffic())
	l.addSeries("queue_depth", newGauge(120, 0.95).withFault(latencyFault, 40))
	l.addSeries("process_cpu_seconds_total", newCounter(0.8).withDivisor(100))
	l.addSeries("process_resident_memory_bytes", newGauge(9e8, 0.03).withMultiplier(pageSize))
	l.addSeries("go_goroutines", newGauge(400, 0.2))
}

// addHistogram adds 12 buckets, a count and a sum of log-normal observations with the given median.
func (l *slotList) addHistogram(name string, rate, median float64, pairs []string) {
	below := 0.0
	for i, bound := range bucketBounds {
		cumulative := 0.5 * math.Erfc(-math.Log(bound/median)/(1.1*math.Sqrt2))
		m := newCounter(rate * (cumulative - below)).withTraffic()
		if below = cumulative; i > 0 {
			m.kind = bucketKind
		}
		if bound > 1 {
			m = m.withFault(latencyFault, 80)
		}
		l.addSeries(name+"_bucket", m, append(pairs, "le", strconv.FormatFloat(bound, 'g', -1, 64))...)
	}
	l.addSeries(name+"_count", model{kind: bucketKind}, pairs...)
	l.addSeries(name+"_sum", newCounter(rate*median*1.8).withTraffic().withDivisor(0).withFault(latencyFault, 4), pairs...)
}

func pickMountLabels(index int) []string {
	return []string{"device", fmt.Sprintf("/dev/nvme%dn1p1", index), "fstype", "ext4",
		"mountpoint", pickName([]string{"/", "/var/lib/data", "/var/log"}, index)}
}

func (l *slotList) addNodeMetrics(cpuCount, deviceCount int) {
	for cpu := range cpuCount {
		for i, mode := range strings.Fields("idle iowait irq nice softirq steal system user") {
			m := newCounter([]float64{0.62, 0.01, 0, 0.0004, 0.008, 0.002, 0.07, 0.29}[i]).withDivisor(100)
			switch mode {
			case "idle":
				m = m.withFault(cpuFault, 0.04)
			case "user":
				m = m.withFault(cpuFault, 2.9)
			}
			l.addSeries("node_cpu_seconds_total", m, "cpu", strconv.Itoa(cpu), "mode", mode)
		}
	}
	l.addSeries("node_load1", newGauge(2.6, 0.6).withDivisor(100).withFault(cpuFault, 9))
	l.addSeries("node_memory_MemTotal_bytes", newConstant(33_285_996_544))
	l.addSeries("node_memory_MemAvailable_bytes", newGauge(1.6e10, 0.04).withMultiplier(pageSize).withFault(memoryFault, 0.05))
	l.addSeries("node_context_switches_total", newCounter(21_000))
	l.addSeries("node_netstat_Tcp_RetransSegs", newCounter(0.7).withFault(networkFault, 200))
	for i := range deviceCount {
		disk, link := fmt.Sprintf("nvme%dn1", i), fmt.Sprintf("eth%d", i)
		l.addSeries("node_filesystem_size_bytes", newConstant(527_295_578_112), pickMountLabels(i)...)
		l.addSeries("node_filesystem_avail_bytes", newGauge(2.6e11, 0.0002).withMultiplier(pageSize).withFault(diskFault, 0.04), pickMountLabels(i)...)
		l.addSeries("node_disk_read_bytes_total", newCounter(4e5).withMultiplier(pageSize), "device", disk)
		l.addSeries("node_disk_written_bytes_total", newCounter(3e6).withMultiplier(512), "device", disk)
		l.addSeries("node_disk_io_time_seconds_total", newCounter(0.08).withDivisor(1000).withFault(diskFault, 9), "device", disk)
		l.addSeries("node_network_receive_bytes_total", newCounter(4e6/float64(1+9*i)).withTraffic(), "device", link)
		l.addSeries("node_network_transmit_bytes_total", newCounter(7e6/float64(1+9*i)).withTraffic(), "device", link)
		l.addSeries("node_network_receive_errs_total", newCounter(0.0005).withFault(networkFault, 40_000), "device", link)
	}
}

func (l *slotList) addDetailMetrics(deviceCount int) {
	for i := range deviceCount {
		disk, link := fmt.Sprintf("nvme%dn1", i), fmt.Sprintf("eth%d", i)
		l.addSeries("node_filesystem_files", newConstant(32_768_000), pickMountLabels(i)...)
		l.addSeries("node_filesystem_files_free", newInteger(steppedKind, 2e7, 0.0001), pickMountLabels(i)...)
		l.addMetrics("node_filesystem_", "readonly device_error", newConstant(0), pickMountLabels(i)...)
		l.addMetrics("node_disk_", "writes_completed_total writes_merged_total reads_completed_total", newCounter(140), "device", disk)
		l.addMetrics("node_disk_", "write_time_seconds_total read_time_seconds_total", newCounter(0.1).withDivisor(1000), "device", disk)
		l.addSeries("node_disk_io_now", newGauge(1.5, 1), "device", disk)
		l.addMetrics("node_network_", "transmit_packets_total receive_packets_total", newCounter(6000).withTraffic(), "device", link)
		l.addMetrics("node_network_", "transmit_errs_total transmit_drop_total receive_fifo_total", newConstant(0), "device", link)
		l.addSeries("node_network_receive_drop_total", newCounter(0.01), "device", link)
		l.addSeries("node_network_mtu_bytes", newConstant(9001), "device", link)
		l.addSeries("node_network_up", newConstant(1), "device", link)
	}
}

func (l *slotList) addRuntimeMetrics() {
	l.addMetrics("go_memstats_", "heap_inuse_bytes heap_idle_bytes stack_inuse_bytes", newGauge(6e8, 0.3).withMultiplier(8192))
	l.addMetrics("go_memstats_", "heap_alloc_bytes next_gc_bytes", newGauge(5e8, 0.4).withMultiplier(8))
	l.addSeries("go_memstats_alloc_bytes_total", newCounter(4e7).withMultiplier(8))
	l.addMetrics("go_memstats_", "mallocs_total frees_total", newCounter(4e5))
	for i, quantile := range []string{"0", "0.25", "0.5", "0.75", "1"} {
		l.addSeries("go_gc_duration_seconds", newInteger(steppedKind, 4e-5*float64(1+i*i), 0.2).withDivisor(1e9), "quantile", quantile)
	}
	l.addSeries("go_threads", newInteger(perTargetKind, 24, 0))
	l.addSeries("go_info", newConstant(1), "version", "go1.25.4")
	l.addSeries("process_open_fds", newGauge(310, 0.1))
	l.addSeries("process_max_fds", newConstant(1_048_576))
}

func (l *slotList) addKernelMetrics() {
	l.addSeries("node_load5", newGauge(2.6, 0.25).withDivisor(100))
	l.addSeries("node_load15", newGauge(2.6, 0.1).withDivisor(100))
	l.addSeries("node_time_seconds", model{kind: timeKind, level: 1})
	l.addSeries("node_boot_time_seconds", newInteger(perTargetKind, 1.2e9, 0))
	l.addSeries("node_uname_info", newConstant(1), "machine", "x86_64", "release", "6.12.48-cloud-amd64", "sysname", "Linux")
	l.addSeries("scrape_duration_seconds", model{kind: latencyKind, level: 0.04, multiplier: 1, divisor: 1e9})
	l.addMetrics("node_memory_", "Cached_bytes MemFree_bytes AnonPages_bytes Slab_bytes Buffers_bytes PageTables_bytes Dirty_bytes",
		newGauge(1.1e10, 0.02).withMultiplier(pageSize))
	l.addMetrics("node_memory_", "Active_bytes Inactive_bytes Mapped_bytes Shmem_bytes", newInteger(steppedKind, 9e9, 0.01).withMultiplier(pageSize))
	l.addMetrics("node_memory_", "SwapTotal_bytes SwapFree_bytes SwapCached_bytes HugePages_Total HugePages_Free Bounce_bytes", newConstant(0))
	l.addMetrics("node_netstat_", "Tcp_OutSegs Tcp_InSegs Udp_InDatagrams Udp_OutDatagrams Tcp_PassiveOpens Tcp_ActiveOpens Tcp_OutRsts Icmp_InMsgs", newCounter(7000))
	l.addMetrics("node_netstat_", "Tcp_InErrs Udp_InErrors Udp_RcvbufErrors TcpExt_ListenDrops TcpExt_ListenOverflows TcpExt_SyncookiesSent", newConstant(0))
	l.addMetrics("node_sockstat_", "TCP_tw sockets_used TCP_alloc TCP_inuse TCP_mem UDP_inuse", newGauge(2400, 0.2))
	l.addMetrics("node_vmstat_", "pgfault pgpgout pgpgin", newCounter(9000))
	l.addMetrics("node_pressure_", "cpu_waiting_seconds_total io_waiting_seconds_total io_stalled_seconds_total memory_waiting_seconds_total", newCounter(0.03).withDivisor(1e6))
	l.addMetrics("node_timex_", "maxerror_seconds estimated_error_seconds offset_seconds", newGauge(0.002, 0.8).withDivisor(1e9))
	l.addMetrics("node_", "nf_conntrack_entries filefd_allocated", newGauge(14_000, 0.15))
	for _, collector := range strings.Fields("cpu diskstats filesystem loadavg meminfo netdev netstat pressure sockstat vmstat") {
		l.addSeries("node_scrape_collector_success", newConstant(1), "collector", collector)
		l.addSeries("node_scrape_collector_duration_seconds", model{kind: latencyKind, level: 0.0006, multiplier: 1, divisor: 1e9}, "collector", collector)
	}
}

// listExporterSlots returns the series of one namespace of a cluster state exporter: 50 pods of
// 10 series each.
func listExporterSlots() []slot {
	list := newMoraineSlotList("kube-state-metrics")
	for pod := 0; len(list.slots) < exporterPartSeries; pod++ {
		list.withLabels(func() {
			for i, phase := range []string{"Running", "Pending", "Failed", "Succeeded"} {
				list.addSeries("kube_pod_status_phase", newConstant(float64(1-min(i, 1))), "phase", phase)
			}
			list.addSeries("kube_pod_created", newInteger(perTargetKind, 1.2e9, 0))
			list.addSeries("kube_pod_container_status_restarts_total", newCounter(0.0002), "container", "main")
			list.addSeries("kube_pod_container_resource_requests", newInteger(perTargetKind, 1, 0).withDivisor(10), "container", "main", "resource", "cpu")
			list.addSeries("kube_pod_container_resource_requests", newInteger(perTargetKind, 2e9, 0).withMultiplier(1<<28), "container", "main", "resource", "memory")
			list.addSeries("container_cpu_usage_seconds_total", newCounter(0.3).withDivisor(1e6), "container", "main")
			list.addSeries("container_memory_working_set_bytes", newGauge(7e8, 0.05).withMultiplier(pageSize), "container", "main")
		}, "namespace", namespaceField, "pod", fmt.Sprintf("%s-%s-%05x", serviceField, podHashField, Hash(0, uint64(pod))>>44))
	}
	return list.slots
}
