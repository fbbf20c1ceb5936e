package notifier

import (
	"time"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
)

// LabelSet is interned, so a host's labels are in memory once however many rules it fires.
type LabelSet = unique.Handle[labels.Labels]

// AlertLabels stands for the labels of an alert, which are built only to write or send them.
type AlertLabels struct {
	// Source labels a row of the expression. Added is the rule's expanded labels and its name.
	Source, Added LabelSet
	// SourceHash tells apart the rows that give one alert, in saved state.
	SourceHash uint64
}

// Load resets builder to the labels of the alert.
func (l AlertLabels) Load(builder *labels.Builder) *labels.Builder {
	return LoadLabels(builder, l.Source.Value(), l.Added)
}

// LoadLabels is AlertLabels.Load for a source that is not interned.
func LoadLabels(builder *labels.Builder, source labels.Labels, added LabelSet) *labels.Builder {
	builder.Reset(source)
	added.Value().Range(func(label labels.Label) { builder.Set(label.Name, label.Value) })
	return builder.Del(model.MetricNameLabel)
}

// GetBytes returns the size of the labels.
func (l AlertLabels) GetBytes() int {
	return int(l.Source.Value().ByteSize() + l.Added.Value().ByteSize())
}

// buildWithExternal returns the labels by which Alertmanager identifies the alert.
func (l AlertLabels) buildWithExternal(builder *labels.Builder, external LabelSet) labels.Labels {
	l.Load(builder)
	external.Value().Range(func(label labels.Label) {
		if builder.Get(label.Name) == "" {
			builder.Set(label.Name, label.Value)
		}
	})
	return builder.Labels()
}

// Alert is one firing of an alert. Its times are those of steps, in Unix milliseconds.
type Alert struct {
	// Key is the hash of the alert's labels, without the external ones.
	Key serieskey.Hash
	AlertLabels
	// Value, or Histogram, is the expression's last result for this alert, at SeenAt.
	Value     float64
	Histogram *histogram.FloatHistogram
	SeenAt    int64
	// ResolvedAt is 0 while the alert fires.
	FiredAt, ResolvedAt int64
}

func (a *Alert) isEnd() bool { return a.ResolvedAt != 0 }

// Change is the start or, with ResolvedAt, the end of a firing.
type Change struct {
	Alert
	// External is the external labels with which Alertmanager knows the alert.
	External LabelSet
	// expiresAt is zero until Dispatch has seen the change.
	expiresAt time.Time
	// hasShift is false until an Alertmanager has acknowledged the change. In a notification, shift is then that of the previous change.
	shift    TimeShift
	hasShift bool
	// superseded is set for a start that precedes the end of the alert's previous firing, and has the steps of that. It is not saved.
	superseded firingTimes
}
