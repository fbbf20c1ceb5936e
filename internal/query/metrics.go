package query

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/errid"
)

type metrics struct {
	durations                                                           *prometheus.HistogramVec
	errors                                                              *prometheus.CounterVec
	compilations, levelChanges, fallbacks, forwarded, repeats, restarts prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "panedb_query_duration_seconds",
			Help:    "Time to answer or refuse a query, without encoding.",
			Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30},
		}, []string{"kind"}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "panedb_query_errors_total",
			Help: "Queries that got an error, by error ID.",
		}, []string{"id"}),
		compilations: newCounter("panedb_query_compilations_total", "Queries that missed the plan cache."),
		levelChanges: newCounter("panedb_query_level_changes_total", "Queries compiled again with less pushed down to the partitions."),
		fallbacks:    newCounter("panedb_query_fallback_operators_total", "Operators evaluated by Prometheus's engine."),
		forwarded:    newCounter("panedb_query_forwarded_total", "Queries evaluated on the node that maintains their summaries."),
		restarts:     newCounter("panedb_query_restarts_total", "Queries that started again at a newer epoch, after waiting for their inputs."),
		repeats:      newCounter("panedb_query_discarded_evaluations_total", "Evaluations that began at an epoch that the epoch read did not confirm."),
	}
}

func (m *metrics) observeRequest(kind string, duration time.Duration, err error) {
	m.durations.WithLabelValues(kind).Observe(duration.Seconds())
	if err != nil {
		id, _ := errid.From(err)
		m.errors.WithLabelValues(string(id)).Inc()
	}
}
