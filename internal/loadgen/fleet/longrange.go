package fleet

import (
	"fmt"
	"strconv"
)

const (
	// LongRangeSeriesPerHost counts the 100 series of a host and the 50 of each of its pods.
	LongRangeSeriesPerHost = 300

	longRangePodsPerHost = 4
	longRangeJobCount    = 20
	longRangeInterval    = 60_000
	scrapesPerDay        = 24 * millisecondsPerHour / longRangeInterval
)

// newLongRange builds hosts whose series never end, and pods that are each replaced once a day.
func newLongRange(config Config) *Fleet {
	config.Interval = longRangeInterval
	f := &Fleet{Config: config, MachineCount: config.Hosts, Regions: regions, GroupLabels: []string{"instance", "pod", "node", "job", "region"}}
	podCount := config.Hosts * longRangePodsPerHost
	for index := range min(longRangeJobCount, podCount/2) {
		f.addService(formatServiceName(index))
	}
	hostLayout, podLayout := f.addLayout(listLongRangeHostSlots()), f.addLayout(listLongRangePodSlots())
	for host := range config.Hosts {
		f.addLongRangeTarget(hostLayout, host, "")
	}
	for pod := range podCount {
		f.addLongRangeTarget(podLayout, pod%config.Hosts, f.Services[f.PickService((float64(pod)+0.5)/float64(podCount))])
	}
	return f
}

func (f *Fleet) addLongRangeTarget(l *layout, host int, job string) {
	index := len(f.Targets)
	key := Hash(Hash(f.Seed, 3), uint64(index))
	f.Targets = append(f.Targets, Target{
		Index: index, Sender: host, Interval: f.Interval, Phase: int64(Hash(key, 2) % uint64(f.Interval)),
		layout: l, key: key, timestampKey: Hash(key, 3), fault: pickFault(index), traffic: 0.25 + 2*ToUnit(Hash(key, 4)),
		podLifetime: scrapesPerDay, podOffset: int64(Hash(key, 5) % scrapesPerDay), restartPeriod: scrapesPerDay / int64(1+Hash(key, 8)%2),
		identity: identity{key: key, podIndex: uint64(index)}.withFields(
			nodeField, fmt.Sprintf("host-%06d", host), regionField, regions[host%len(regions)],
			serviceField, job, replicaSetField, fmt.Sprintf("%s-%07d", job, index)),
	})
}

func listLongRangeHostSlots() []slot {
	list := &slotList{common: []string{"job", "node", "instance", nodeField + ":9100", "node", nodeField, "region", regionField}}
	list.addSeries("up", newConstant(1))
	for cpu := range 8 {
		for index, mode := range []string{"idle", "user", "system", "iowait", "softirq", "steal"} {
			list.addSeries("node_cpu_seconds_total", newCounter(0.5/float64(1+index*index)).withDivisor(100), "cpu", strconv.Itoa(cpu), "mode", mode)
		}
	}
	list.addMetrics("node_load", "1 5 15", newGauge(4, 0.6).withDivisor(100))
	list.addSeries("node_memory_MemTotal_bytes", newConstant(64<<30))
	list.addMetrics("node_memory_", "MemAvailable_bytes Cached_bytes MemFree_bytes", newGauge(24<<30, 0.1).withMultiplier(4096))
	for index := range 4 {
		number := strconv.Itoa(index)
		list.addSeries("node_filesystem_size_bytes", newConstant(1<<40), "mountpoint", "/data"+number)
		list.addMetrics("node_filesystem_", "avail_bytes files_free", newInteger(steppedKind, 1<<39, 0.05).withMultiplier(4096), "mountpoint", "/data"+number)
		list.addMetrics("node_disk_", "written_bytes_total read_bytes_total", newCounter(2e6).withMultiplier(512), "device", "nvme"+number)
		list.addMetrics("node_disk_", "writes_completed_total reads_completed_total", newCounter(90), "device", "nvme"+number)
		list.addMetrics("node_network_", "receive_bytes_total transmit_bytes_total", newCounter(3e6), "device", "eth"+number)
		list.addMetrics("node_network_", "receive_errs_total transmit_errs_total", newCounter(0.001), "device", "eth"+number)
	}
	return list.slots
}

func listLongRangePodSlots() []slot {
	list := &slotList{common: []string{
		"job", serviceField, "instance", podAddressField + ":8080", "pod", replicaSetField + "-" + podHashField, "node", nodeField, "region", regionField,
	}}
	list.addSeries("up", newConstant(1))
	list.addSeries("app_build_info", newConstant(1), "version", "1.4.2")
	for _, handler := range []string{"/api/items", "/api/orders"} {
		list.withLabels(func() {
			for index, code := range []string{"200", "404", "500"} {
				list.addSeries("http_requests_total", newCounter([]float64{20, 0.4, 0.05}[index]).withTraffic(), "code", code)
			}
			kind := counterKind
			for index, bound := range []string{"0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1.0", "2.5", "5.0", "10.0", "+Inf"} {
				list.addSeries("http_request_duration_seconds_bucket", newInteger(kind, 10/float64(int(1)<<index), 0).withTraffic(), "le", bound)
				kind = bucketKind
			}
			list.addSeries("http_request_duration_seconds_count", model{kind: bucketKind})
			list.addSeries("http_request_duration_seconds_sum", newCounter(0.6).withDivisor(1000).withTraffic())
		}, "handler", handler)
	}
	list.addSeries(NativeHistogramMetric, nativeHistogramModel)
	list.addSeries("process_cpu_seconds_total", newCounter(0.4).withDivisor(100))
	list.addSeries("process_start_time_seconds", model{kind: podStartKind, level: 1})
	list.addMetrics("process_", "virtual_memory_bytes resident_memory_bytes", newGauge(1<<30, 0.2).withMultiplier(4096))
	list.addMetrics("", "go_goroutines process_open_fds queue_depth http_requests_in_flight", newGauge(300, 0.5))
	list.addMetrics("", "pool_connections go_threads", newInteger(steppedKind, 40, 0.2))
	list.addMetrics("cache_", "hits_total misses_total evictions_total", newCounter(30).withTraffic())
	return list.slots
}
