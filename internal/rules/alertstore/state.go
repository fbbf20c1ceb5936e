package alertstore

import (
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/ingest"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// Identity is the labels of one row and its alert.
type Identity struct {
	notifier.AlertLabels
	// Series, unless it is empty, labels the alert's samples of ALERTS in SeriesState. It is not saved.
	Series      labels.Labels
	SeriesState timeline.State
	// Index is the position of the row in the last whole result that had it. It is not saved.
	Index int
}

// The types of package timeline, for alerts with an Identity.
type (
	Row   = timeline.Row[*Identity]
	Alert = timeline.Alert[*Identity]
)

func (i *Identity) String() string {
	return i.Load(labels.NewBuilder(labels.EmptyLabels())).Labels().String()
}

// HashLabels uses *buffer as scratch space. Its results are in saved state, and must never change.
func HashLabels(set labels.Labels, buffer *[]byte) serieskey.Hash {
	*buffer = serieskey.Append((*buffer)[:0], set)
	return xxh3.Hash128(*buffer)
}

// NewRow returns the row with the labels source, whose alert also has those of added.
func NewRow(source labels.Labels, added notifier.LabelSet, builder *labels.Builder, buffer *[]byte) Row {
	row := Row{Key: HashLabels(notifier.LoadLabels(builder, source, added).Labels(), buffer), Source: HashLabels(source, buffer)}
	row.Labels = &Identity{AlertLabels: notifier.AlertLabels{Source: unique.Make(source), Added: added, SourceHash: row.Source.Lo}}
	return row
}

// NewRowOfAlert is NewRow for an alert whose source is unknown.
func NewRowOfAlert(set labels.Labels) Row {
	return NewRow(set, unique.Make(labels.EmptyLabels()), labels.NewBuilder(set), new([]byte))
}

// Header is the part of a rule's state that belongs to no alert. Its times are in Unix milliseconds.
type Header struct {
	// EvaluatedAt is the time of the last step. SettledAt and StartedAt are those of the rule's Timeline.
	EvaluatedAt, SettledAt, StartedAt int64
	// The Runs of the alerts are the rows of the steps through ReadThrough as of ReadEpoch, except at FailedTimes.
	ReadThrough   int64
	ReadEpoch     topology.Epoch
	FailedTimes   []int64
	Progress      waiting.Progress
	IsHistorySlow bool
	// FinishedAt, Duration and Error describe the last evaluation.
	FinishedAt time.Time
	Duration   time.Duration
	Error      string
}

// Point is the state of one alert at one step, which becomes samples of ALERTS and ALERTS_FOR_STATE.
type Point struct {
	Key serieskey.Hash
	notifier.AlertLabels
	// Series, unless it is empty, labels the sample of ALERTS for State. It is not saved.
	Series labels.Labels
	Time   int64
	// ActiveSince is the value of ALERTS_FOR_STATE.
	ActiveSince float64
	timeline.Transition
}

// Output is samples of one rule that may not be written yet. Its Markers are written after all
// earlier Points of the rule, so a marker proves that the rule's series are complete through its time.
type Output struct {
	Sequence uint64
	Points   []Point
	Markers  []ingest.Sample
}

// Annotation is the last output of a template that calls query, for one firing. Time is that of its evaluation.
type Annotation struct {
	Key            serieskey.Hash
	FiredAt, Time  int64
	Template, Text string
}

// State is the whole saved state of one rule.
type State struct {
	Header
	// FinalStepTimes holds the steps at which a removal of the rule has ended its alerts. It is saved from topology.ClusterVersion6 on.
	FinalStepTimes []int64
	// MinClusterVersion is one that the cluster has reached, as the format of the decoded records proves. It is not saved.
	MinClusterVersion topology.ClusterVersion

	Alerts      []*Alert
	Log         *notifier.Log
	Outputs     []Output
	Annotations []Annotation
	// HasProducerLabels is that of the rule. It is not saved.
	HasProducerLabels bool
}
