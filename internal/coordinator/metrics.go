package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/coordinator/metadata"
)

type metrics struct {
	publishSeconds  prometheus.Histogram
	droppedMessages prometheus.Counter
	indexReads      prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, s *Service) *metrics {
	if registerer != nil {
		registerer.MustRegister(prometheus.CollectorFunc(s.config.Transport.CollectMetrics))
	}
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("panedb_epoch", "Number of the newest published epoch known to this node.",
		func() float64 { return float64(s.published.Get().Number) })
	addGauge("panedb_watermark_timestamp_seconds", "Watermark of the newest published epoch known to this node.",
		func() float64 { return float64(s.published.Get().Watermark) / 1000 })
	addGauge("panedb_producers", "Producers with a sample in the lateness window.",
		func() float64 { return float64(s.published.Get().Producers) })
	addGauge("panedb_lagging_producers", "Producers that are behind the watermark.",
		func() float64 { return float64(s.published.Get().LaggingProducers) })
	addGauge("panedb_unreachable_nodes", "Members that do not answer the coordinator.", func() (count float64) {
		for _, node := range s.getCatalog().Nodes {
			if !node.Alive && node.State != metadata.Lost {
				count++
			}
		}
		return count
	})
	addGauge("panedb_unspread_groups", "Raft groups of which one zone holds more replicas than its share.",
		func() float64 { return float64(countUnspreadGroups(s.getCatalog())) })
	addGauge("panedb_is_coordinator", "1 if this node leads the metadata group.", func() float64 {
		if s.IsCoordinator() {
			return 1
		}
		return 0
	})
	return &metrics{
		publishSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "panedb_epoch_publish_seconds", Help: "Time from opening an epoch to proposing its publication, on the coordinator.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 12),
		}),
		indexReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "panedb_epoch_slow_reads_total", Help: "Epoch reads that no quorum confirmed in one round trip, and that used a Raft ReadIndex.",
		}),
		droppedMessages: factory.NewCounter(prometheus.CounterOpts{
			Name: "panedb_coordinator_dropped_reports_total", Help: "Node reports that were malformed or found the queue full.",
		}),
	}
}
