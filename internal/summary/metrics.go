package summary

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	maintainedReads, partialReads, rebuiltReads   prometheus.Counter
	rebuildCPU, paneCPU, correctionCPU, warmUpCPU prometheus.Counter
	sizingCPU, discardedCPU                       prometheus.Counter
	demotions, repairs                            prometheus.Counter
	rebuildDuration, advanceDuration              prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, o *owner) *metrics {
	factory := promauto.With(registerer)
	reads := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_summary_reads_total", Help: "Summary reads, by the source of their steps.",
	}, []string{"source"})
	cpu := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_summary_cpu_seconds_total", Help: "CPU time on all nodes of the work that this node requested.",
	}, []string{"work"})
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newDuration := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 17)})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "panedb_summary_bytes", Help: "Memory of the summaries that this node maintains.",
	}, o.getReservedBytes)
	for _, state := range []State{StateQueued, StateWarming, StateWarm, StateRetiring, StateDemoted} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "panedb_summaries", Help: "Summaries that this node owns, by state.", ConstLabels: prometheus.Labels{"state": string(state)},
		}, func() float64 { return o.countSummaries(state) })
	}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "panedb_summary_joined_advances_total", Help: "Owners' requests to this node that shared the evaluation of another owner's.",
	}, func() float64 { return float64(o.service.coalescer.joinedCount.Load()) })
	for _, outcome := range []string{"won", "lost"} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "panedb_summary_hedges_total", Help: "Slow calls repeated on other replicas, by whether those were much faster.",
			ConstLabels: prometheus.Labels{"outcome": outcome},
		}, func() float64 {
			won, lost := o.service.peers.countHedges()
			if outcome == "won" {
				return won
			}
			return lost
		})
	}
	return &metrics{
		maintainedReads: reads.WithLabelValues("maintained"),
		partialReads:    reads.WithLabelValues("mixed"),
		rebuiltReads:    reads.WithLabelValues("rebuilt"),
		rebuildCPU:      cpu.WithLabelValues("rebuild"),
		paneCPU:         cpu.WithLabelValues("pane"),
		correctionCPU:   cpu.WithLabelValues("correction"),
		warmUpCPU:       cpu.WithLabelValues("warm_up"),
		sizingCPU:       cpu.WithLabelValues("sizing"),
		discardedCPU:    cpu.WithLabelValues("discarded"),
		demotions:       newCounter("panedb_summary_demotions_total", "Maintained summaries that failed or exceeded the memory budget."),
		repairs:         newCounter("panedb_summary_repairs_total", "Corrections that had to recompute min, max or top-k cells."),
		rebuildDuration: newDuration("panedb_summary_rebuild_duration_seconds", "Duration of rebuilds, admission included."),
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

func (o *owner) getReservedBytes() float64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return float64(o.reservedBytes)
}

func (o *owner) countSummaries(state State) (count float64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, summary := range o.summaries {
		if summary.getReportedState() == state {
			count++
		}
	}
	return count
}
