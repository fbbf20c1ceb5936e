package graph

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	refreshes                          *prometheus.CounterVec
	reusedSteps, evictions, prefetches prometheus.Counter
	advanceDurations                   prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, g *Graph) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(Size) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(g.GetSize())) })
	}
	addGauge("panedb_graph_answers", "Answers that this node maintains.", func(size Size) int64 { return int64(size.AnswerCount) })
	addGauge("panedb_graph_nodes", "Distinct sources and operators of the maintained answers.", func(size Size) int64 { return int64(size.NodeCount) })
	addGauge("panedb_graph_bytes", "Memory of the maintained answers and their nodes.", func(size Size) int64 { return size.Bytes })
	return &metrics{
		refreshes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "panedb_graph_refreshes_total",
			Help: "Evaluations on the graph: of no step, of the unsettled steps, of all steps, or failed.",
		}, []string{"outcome"}),
		reusedSteps: factory.NewCounter(prometheus.CounterOpts{Name: "panedb_query_cached_steps_total", Help: "Steps of queries that a maintained answer supplied."}),
		prefetches:  factory.NewCounter(prometheus.CounterOpts{Name: "panedb_graph_prefetches_total", Help: "Refreshes made shortly before an expected request."}),
		evictions:   factory.NewCounter(prometheus.CounterOpts{Name: "panedb_graph_evictions_total", Help: "Results, or the nodes of answers, that were dropped because the memory limit was reached."}),
		advanceDurations: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "panedb_graph_advance_duration_seconds",
			Help:    "Time to compute the new steps of large answers at a pane close.",
			Buckets: []float64{0.01, 0.05, 0.25, 0.5, 1, 2},
		}),
	}
}

func (m *metrics) countRefresh(run *Refresh, hasSucceeded bool) {
	outcome := "all"
	if !hasSucceeded {
		outcome = "failed"
	} else if run.settledCount == run.request.Steps.Count {
		outcome = "none"
	} else if run.settledCount > 0 {
		outcome = "unsettled"
	}
	m.refreshes.WithLabelValues(outcome).Inc()
}

// Size describes what a Graph holds.
type Size struct {
	AnswerCount, NodeCount int
	Bytes                  int64
}

// GetSize returns the present size.
func (g *Graph) GetSize() Size {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return Size{len(g.answers), len(g.nodes), g.account.GetUsedBytes()}
}
