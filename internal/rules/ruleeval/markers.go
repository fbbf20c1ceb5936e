package ruleeval

import (
	"context"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// DeliveredMetric has a sample at a rule's evaluation once Alertmanager has its changes.
const DeliveredMetric = "panedb_rule_delivered"

const (
	// EvaluatedMetric has a sample at each step through which a rule awaits no input, once its samples of AlertsMetric are saved. Its value
	// is 0 if the rule's state is in the StateTable. At cluster version 1 it is the number of steps,
	// through that one, whose changes Alertmanager may not have.
	EvaluatedMetric = "panedb_rule_evaluated"
	// HeldMetric has a sample at each pane at which an alert with silent inputs lacks earlier steps. Its value is the time of the first, and then 0.
	HeldMetric = "panedb_rule_held"
	// CorrectedMetric has a sample at each step whose samples of AlertsMetric may have corrections, as package alertseries describes.
	CorrectedMetric = "panedb_rule_corrected"
	// DeferredMetric accompanies a sample of EvaluatedMetric if a node of release 0.4.0 has deferred
	// some steps of the rule. Its value is the age, in milliseconds, of the last time that is complete for all sending producers.
	DeferredMetric = "panedb_rule_deferred"
	RuleLabel      = "panedb_rule"
)

func NewMarker(metric, key string, time int64, value float64) ingest.Sample {
	return ingest.Sample{Labels: labels.FromStrings(model.MetricNameLabel, metric, RuleLabel, key), Timestamp: time, Value: value}
}

// NewSelection selects stored samples from a time on.
func (s *Environment) NewSelection(published topology.Published, from int64, matchers ...*labels.Matcher) summary.Selection {
	return summary.Selection{Tenant: s.Config.Tenant, MatcherSets: [][]*labels.Matcher{matchers}, MinTime: from, MaxTime: published.Watermark, IsForRules: true}
}

func (s *Environment) ReadSeries(ctx context.Context, published topology.Published, from int64, matchers ...*labels.Matcher) ([]summary.Series, error) {
	return s.Config.Summaries.ReadSamples(ctx, published.Epoch, s.NewSelection(published, from, matchers...))
}
