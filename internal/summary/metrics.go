package summary

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	maintainedReads, partialReads, rebuiltReads     prometheus.Counter
	rebuildCost, fillCost, paneCost, correctionCost prometheus.Counter
	demotions, repairs                              prometheus.Counter
	rebuildDuration, advanceDuration                prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, s *Service) *metrics {
	factory := promauto.With(registerer)
	reads := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_summary_reads_total", Help: "Summary reads, by the source of their steps.",
	}, []string{"source"})
	cpu := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_summary_cpu_seconds_total", Help: "Cost of the counted work, on all nodes, that this node requested.",
	}, []string{"work"})
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newDuration := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 17)})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "panedb_summary_bytes", Help: "Memory of the tiles on this node.",
	}, func() float64 {
		return float64(s.owner.liveAccount.GetUsedBytes() + s.owner.cacheAccount.GetUsedBytes())
	})
	for _, state := range []State{StateCached, StateWarming, StateWarm, StateInUse, StateDemoted} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "panedb_summaries", Help: "Summaries that this node owns, by state.", ConstLabels: prometheus.Labels{"state": string(state)},
		}, func() float64 { return s.owner.countEntries(state) })
	}
	return &metrics{
		maintainedReads: reads.WithLabelValues("maintained"),
		partialReads:    reads.WithLabelValues("mixed"),
		rebuiltReads:    reads.WithLabelValues("rebuilt"),
		rebuildCost:     cpu.WithLabelValues("rebuild"),
		fillCost:        cpu.WithLabelValues("fill"),
		paneCost:        cpu.WithLabelValues("pane"),
		correctionCost:  cpu.WithLabelValues("correction"),
		demotions:       newCounter("panedb_summary_demotions_total", "Maintained summaries that failed or exceeded the memory budget."),
		repairs:         newCounter("panedb_summary_repairs_total", "Advances of a summary that recomputed cells instead of correcting them."),
		rebuildDuration: newDuration("panedb_summary_rebuild_duration_seconds", "Duration of rebuilds and of scans for missing tiles, admission included."),
		advanceDuration: newDuration("panedb_summary_advance_duration_seconds", "Duration of this owner's advances to an epoch."),
	}
}

func (m *metrics) countRead(stepCount, rebuiltSteps int) {
	switch rebuiltSteps {
	case stepCount:
		m.rebuiltReads.Inc()
	case 0:
		m.maintainedReads.Inc()
	default:
		m.partialReads.Inc()
	}
}

func (o *owner) countEntries(state State) (count float64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, e := range o.entries {
		if o.getState(e) == state {
			count++
		}
	}
	return count
}
