package alerting

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/work"
)

type metrics struct {
	evaluationDelay, heldEvaluationDelay prometheus.Observer
	skippedSteps                         prometheus.Counter
	usedPrefetches, discardedPrefetches  prometheus.Counter
	incomplete                           prometheus.Gauge

	alertWork work.Meter
}

func newMetrics(service *Service) *metrics {
	factory := promauto.With(service.Config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "panedb_rules_assigned", Help: "Rules that this node evaluates."}, func() (count float64) {
		service.visitHealth(func(*ruleset.Rule, ruleeval.Health) { count++ })
		return count
	})
	addRuleGauge := func(name, help string, count func(*alertRule) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (sum float64) {
			for _, state := range *service.alertRules.Load() {
				state.mutex.Lock()
				sum += float64(count(state))
				state.mutex.Unlock()
			}
			return sum
		})
	}
	addRuleGauge("panedb_rules_waiting", "Alert rules of this node that wait for samples or for another rule.", func(state *alertRule) int {
		return min(1, len(state.health.WaitCause)+state.held.count)
	})
	addRuleGauge("panedb_alerts_waiting", "Alerts of this node that wait for their overdue inputs.", func(state *alertRule) int { return state.held.count })
	delays := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "panedb_rule_evaluation_delay_seconds",
		Help:    "Time from the publication of a watermark until an alert rule has applied its step, by whether the step has waited for another rule or for a backlog.",
		Buckets: []float64{0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30, 60, 120, 300, 600},
	}, []string{"waited"})
	prefetches := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_rule_prefetches_total", Help: "Reads of one alert rule that began before their epoch was published, by outcome: used or discarded.",
	}, []string{"outcome"})
	m := &metrics{
		usedPrefetches: prefetches.WithLabelValues("used"), discardedPrefetches: prefetches.WithLabelValues("discarded"),
		evaluationDelay: delays.WithLabelValues("false"), heldEvaluationDelay: delays.WithLabelValues("true"),
		skippedSteps: service.NewCounter("panedb_rule_skipped_steps_total", "Steps of alert rules that were too old to catch up."),
		incomplete: factory.NewGauge(prometheus.GaugeOpts{
			Name: "panedb_rule_evaluation_incomplete", Help: "1 while this node raises " + ruleeval.IncompleteAlertName + ".",
		}),
	}
	reader := service.conditions
	service.RegisterMeters(map[string]*work.Meter{"alerts": &m.alertWork, "row-counts": &reader.CountWork, "late-samples": &reader.ChangeWork, "overdue-inputs": &reader.InputWork})
	return m
}
