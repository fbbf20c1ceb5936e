package tilestore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	reads, writes, receivedTiles, evictions, damagedTiles, failedWrites prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, s *Store) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, value *int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return float64(*value)
		})
	}
	addGauge("panedb_tile_store_bytes", "Disk space of the stored tiles.", &s.usedBytes)
	addGauge("panedb_tile_store_limit_bytes", "Disk space that the stored tiles may take.", &s.limitBytes)
	events := factory.NewCounterVec(prometheus.CounterOpts{Name: "panedb_tile_store_events_total", Help: "Stored tiles, by what happened to them."}, []string{"event"})
	return &metrics{
		reads: events.WithLabelValues("read"), writes: events.WithLabelValues("written"), receivedTiles: events.WithLabelValues("received"),
		evictions: events.WithLabelValues("evicted"), damagedTiles: events.WithLabelValues("damaged"), failedWrites: events.WithLabelValues("write-failed"),
	}
}
