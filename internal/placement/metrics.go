package placement

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics describe the plan of one node.
type metrics struct {
	flips            prometheus.Counter
	planDuration     prometheus.Histogram
	summaries, bytes prometheus.Gauge
	cores            *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "panedb_placement_" + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: "panedb_placement_" + name, Help: help})
	}
	return &metrics{
		flips: newCounter("flips_total", "Summaries that entered or left the plan."),
		planDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "panedb_placement_plan_duration_seconds", Help: "Time to compute one plan.", Buckets: []float64{0.01, 0.05, 0.25, 1, 5},
		}),
		summaries: newGauge("maintained_summaries", "Summaries in the plan."),
		bytes:     newGauge("planned_bytes", "Memory of the live tails in the plan."),
		cores: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "panedb_placement_planned_cores", Help: "CPU cores that the plan is expected to use, by kind of work.",
		}, []string{"work"}),
	}
}

func (m *metrics) setTotals(totals Totals) {
	m.summaries.Set(float64(totals.SummaryCount))
	m.bytes.Set(float64(totals.Bytes))
	m.cores.WithLabelValues("upkeep").Set(totals.UpkeepCores)
	m.cores.WithLabelValues("read").Set(totals.ReadCores)
	m.cores.WithLabelValues("rebuild").Set(totals.RebuildCores)
}
