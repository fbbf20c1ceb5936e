package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"panedb/internal/buildinfo"
)

// newRegistry returns a registry with the metrics of the process.
func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name:        "panedb_build_info",
		Help:        "Always 1. The label names the release.",
		ConstLabels: prometheus.Labels{"version": buildinfo.Version},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "panedb_process_anonymous_memory_bytes",
		Help: "Resident memory without the mapped files, which the kernel can evict.",
	}, readAnonymousMemory)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "panedb_process_disk_written_bytes_total",
		Help: "Bytes that the process has caused to be written to storage, or 0 if the kernel does not count them.",
	}, readDiskWrites)
	return registry
}

func readDiskWrites() float64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	counters, _ := process.IO() // They are 0 after an error.
	return float64(counters.WriteBytes)
}

func readAnonymousMemory() float64 {
	process, err := procfs.Self()
	if err != nil {
		return math.NaN()
	}
	status, err := process.NewStatus()
	if err != nil {
		return math.NaN()
	}
	return float64(status.RssAnon)
}
