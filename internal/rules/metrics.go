package rules

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/work"
)

type metrics struct {
	evaluationDelay, heldEvaluationDelay          prometheus.Observer
	evaluations, evaluationFailures, skippedSteps prometheus.Counter
	refusedWrites                                 prometheus.Counter
	incomplete, reloadSuccessful                  prometheus.Gauge
	notifications, inexactExpansions              *prometheus.CounterVec
	queuedNotifications                           *prometheus.GaugeVec

	alertWork, countWork, deferredWork, producerWork, probeWork, checkWork, storeWork work.Meter
}

func newMetrics(registerer prometheus.Registerer, service *Service) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "panedb_rules_assigned", Help: "Rules that this node evaluates."}, func() (count float64) {
		service.visitHealth(func(*rule, health) { count++ })
		return count
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "panedb_rules_waiting", Help: "Alert rules of this node whose next step waits for samples or for another rule."}, func() (count float64) {
		service.visitHealth(func(_ *rule, current health) {
			if current.waitCause != "" {
				count++
			}
		})
		return count
	})
	delays := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "panedb_rule_evaluation_delay_seconds",
		Help:    "Time from the publication of a watermark until an alert rule has applied its step, by whether the step has waited for samples or for another rule.",
		Buckets: []float64{0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30, 60, 120, 300, 600},
	}, []string{"waited"})
	m := &metrics{
		evaluationDelay: delays.WithLabelValues("false"), heldEvaluationDelay: delays.WithLabelValues("true"),
		evaluations:        newCounter("panedb_rule_evaluations_total", "Evaluations of one rule, over one or more steps."),
		evaluationFailures: newCounter("panedb_rule_evaluation_failures_total", "Evaluations of one rule that failed."),
		skippedSteps:       newCounter("panedb_rule_skipped_steps_total", "Steps of alert rules that were too old to catch up."),
		refusedWrites:      newCounter("panedb_rule_refused_writes_total", "Writes of rule output in which some samples were refused."),
		incomplete: factory.NewGauge(prometheus.GaugeOpts{
			Name: "panedb_rule_evaluation_incomplete", Help: "1 while this node raises " + IncompleteAlertName + ".",
		}),
		reloadSuccessful: factory.NewGauge(prometheus.GaugeOpts{
			Name: "panedb_rule_last_reload_successful", Help: "0 if the last reload on this node failed.",
		}),
		notifications: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "panedb_alert_notifications_total", Help: "Alerts for Alertmanager, by outcome: sent, retried, refused, expired or dropped.",
		}, []string{"alertmanager", "outcome"}),
		inexactExpansions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "panedb_rule_inexact_expansions_total", Help: "Selectors of a recorded name that gathered raw points, because the name differs from its expression at some of their steps.",
		}, []string{"name", "cause"}),
		queuedNotifications: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "panedb_alert_notifications_queued", Help: "Alerts that wait to be sent.",
		}, []string{"alertmanager"}),
	}
	for name, meter := range map[string]*work.Meter{
		"alerts": &m.alertWork, "row-counts": &m.countWork, "deferred-steps": &m.deferredWork,
		"producers": &m.producerWork, "probes": &m.probeWork, "checks": &m.checkWork, "storing": &m.storeWork,
	} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "panedb_rule_cost_seconds_total", Help: "Counted cost, on all nodes, of the queries of this node's rules.", ConstLabels: prometheus.Labels{"work": name},
		}, func() float64 { return meter.GetCounts().GetCost().Seconds() })
	}
	m.reloadSuccessful.Set(1)
	return m
}
