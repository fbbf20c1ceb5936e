package alerting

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

const alertStateLabel = "alertstate"

// convertPoints builds the labels of a point only if they differ from the last ones of its alert. It requires the mutex.
func (r *alertRule) convertPoints(points []timeline.Point[*alertstore.Identity]) []alertstore.Point {
	converted, builder := make([]alertstore.Point, len(points)), labels.NewBuilder(labels.EmptyLabels())
	for i, point := range points {
		row := point.Labels
		converted[i] = alertstore.Point{Key: point.Key, AlertLabels: row.AlertLabels, Time: point.Time, ActiveSince: matrix.Absent, Transition: point.Transition, Written: point.Written}
		if point.State == timeline.Inactive {
			continue
		} else if row.SeriesState != point.State {
			row.Series, row.SeriesState = buildStateSeries(row.AlertLabels, point.State, builder), point.State
		}
		converted[i].Series, converted[i].ActiveSince = row.Series, float64(r.rule.GetReportedTime(point.ActiveAt).Unix())
	}
	return converted
}

func buildStateSeries(alert notifier.AlertLabels, state timeline.State, builder *labels.Builder) labels.Labels {
	return alert.Load(builder).Set(model.MetricNameLabel, ruleset.AlertsMetric).Set(alertStateLabel, state.String()).Labels()
}

// A saved sample cannot change. So where a corrected point differs from the samples of point.Written, it
// has its own correctionDelay milliseconds later, and the lookback of every later time finds those.
const correctionDelay = 1

// appendStateSample appends the sample of AlertsMetric for point.State.
func appendStateSample(samples []ingest.Sample, point *alertstore.Point, builder *labels.Builder) []ingest.Sample {
	if point.State == timeline.Inactive || point.State == point.Written.State {
		return samples
	}
	sample := ingest.Sample{Labels: point.Series, Timestamp: point.Time, Value: 1}
	if sample.Labels.IsEmpty() {
		sample.Labels = buildStateSeries(point.AlertLabels, point.State, builder)
	}
	if point.State == point.Written.Previous {
		sample.Timestamp += correctionDelay
	}
	return append(samples, sample)
}

// appendOtherSamples appends the stale markers of the other states, and the sample of ForStateMetric.
func appendOtherSamples(samples []ingest.Sample, point *alertstore.Point, builder *labels.Builder) []ingest.Sample {
	for _, state := range [...]timeline.State{timeline.Pending, timeline.Firing} {
		time := point.Time
		if state == point.Written.State {
			time += correctionDelay
		}
		if state != point.State && (state == point.Previous || state == point.Written.State) {
			samples = append(samples, ingest.Sample{Labels: buildStateSeries(point.AlertLabels, state, builder), Timestamp: time, Value: matrix.Absent})
		}
	}
	sample := ingest.Sample{Labels: point.Load(builder).Set(model.MetricNameLabel, ruleset.ForStateMetric).Labels(), Timestamp: point.Time, Value: point.ActiveSince}
	if point.Written != (timeline.Transition{}) {
		sample.Timestamp += correctionDelay
	}
	if point.State != point.Written.State || point.Written == (timeline.Transition{}) {
		samples = append(samples, sample)
	}
	return samples
}
