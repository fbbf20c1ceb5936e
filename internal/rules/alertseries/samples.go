// Package alertseries stores the states of alerts as samples of ALERTS and ALERTS_FOR_STATE, and reads them.
//
// # Contract
//
// A saved sample cannot change, but late samples can disprove a step whose points are written. The right value is
// then saved one millisecond after the last one of that step, once ruleeval.CorrectedMetric marks the step.
// A query that reads a marked step sees, of samples at consecutive milliseconds, the last value at the first time.
package alertseries

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
)

// BuildStateSeries returns the labels of an alert's series of ALERTS.
func BuildStateSeries(alert notifier.AlertLabels, state timeline.State, builder *labels.Builder) labels.Labels {
	return alert.Load(builder).Set(model.MetricNameLabel, ruleset.AlertsMetric).Set(ruleset.AlertStateLabel, state.String()).Labels()
}

// AppendStateSample appends the sample of ALERTS for point.State.
func AppendStateSample(samples []ingest.Sample, point *alertstore.Point, builder *labels.Builder) []ingest.Sample {
	if point.State == timeline.Inactive {
		return samples
	}
	sample := ingest.Sample{Labels: point.Series, Timestamp: point.Time, Value: 1}
	if sample.Labels.IsEmpty() {
		sample.Labels = BuildStateSeries(point.AlertLabels, point.State, builder)
	}
	return append(samples, sample)
}

// AppendOtherSamples appends the stale marker of the previous state, and the sample of ALERTS_FOR_STATE.
func AppendOtherSamples(samples []ingest.Sample, point *alertstore.Point, builder *labels.Builder) []ingest.Sample {
	if point.Transition == (timeline.Transition{}) {
		return samples
	} else if point.Previous != point.State && point.Previous != timeline.Inactive {
		samples = append(samples, ingest.Sample{Labels: BuildStateSeries(point.AlertLabels, point.Previous, builder), Timestamp: point.Time, Value: matrix.Absent})
	}
	series := point.Load(builder).Set(model.MetricNameLabel, ruleset.ForStateMetric).Labels()
	return append(samples, ingest.Sample{Labels: series, Timestamp: point.Time, Value: point.ActiveSince})
}
