package alerting

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/rules/gate"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

// AlertState prints as in the API and the alertstate label.
type AlertState uint8

const (
	StateInactive AlertState = iota
	statePending
	StateFiring
)

func (s AlertState) String() string { return [...]string{"inactive", "pending", "firing"}[s] }

type (
	labelSet    = notifier.LabelSet
	alertLabels = notifier.AlertLabels
)

func newAlertLabels(source labels.Labels, added labelSet) alertLabels {
	buffer := make([]byte, 0, 1024)
	return alertLabels{Source: unique.Make(source), Added: added, SourceHash: hashLabels(source, &buffer).Lo}
}

// alert is one label set of an alert rule. Its times are event times in Unix milliseconds.
type alert struct {
	// key is the hash of the alert's labels.
	key serieskey.Hash
	alertLabels
	// producer is that of source. series labels the alert's last sample of AlertsMetric, or is empty.
	producer gate.ProducerID
	series   labels.Labels
	// value, or histogram, is the expression's last result for this alert, at seenAt.
	value     float64
	histogram *histogram.FloatHistogram
	seenAt    int64

	activeAt, firedAt, keepFiringSince int64
	// appliedAt is the last step that was applied to the alert. It is behind that of
	// the rule while the alert's producer is.
	appliedAt int64
	// resolvedAt is set in the copy that stands for the end of the alert's firing.
	resolvedAt int64
	// savedValue and savedState are those of the alert's last samples.
	savedValue        float64
	state, savedState AlertState
	isOrdered         bool
}

// alertRule is the state of one alert rule on its evaluating node.
type alertRule struct {
	// mutex guards the fields and the alerts. Only the evaluator changes the fields
	// before outbox, so it reads them without it.
	mutex sync.Mutex
	// rule is definition, which the rule set has, or the one of revisions whose steps are being evaluated.
	rule, definition *ruleset.Rule
	revisions        []*ruleset.Rule
	// The revisions with a ReplacedAt through abandonedThrough are not used. failedRevision is
	// the ReplacedAt of the last one whose deferred steps have failed.
	abandonedThrough, failedRevision int64
	// isRestored is false until the saved state has been read.
	isRestored bool
	// table is nil until a state that was restored from series is converted.
	table *savedTable
	// restoredAt is the time of a state that was restored from series. The steps through it only
	// supply the values and keep_firing_for timers of the restored alerts, which the series lack.
	restoredAt int64
	// evaluatedAt is the time of the last step that was applied or has failed permanently. It is below
	// appliedAt only while steps through restoredAt are repeated. The rule has no step at or before startedAt.
	evaluatedAt, appliedAt, startedAt int64
	// heldThrough is the last step that has waited for samples or for another rule.
	heldThrough int64
	// lag says which steps through appliedAt are deferred.
	lag *gate.LagReport
	// deferredAfter, if not 0, is the time after which the previous evaluator may have deferred the steps of any producer.
	deferredAfter int64
	// deliveredThrough is a step up to which the evaluator that saved those series has delivered every change.
	deliveredThrough int64
	// active also holds the alerts that a deferred step has ended, until the next step saves that.
	active map[serieskey.Hash]*alert
	// ordered holds the same alerts. Those with isOrdered ascend by their source.
	ordered []*alert
	// labelBytes is the size of their labels.
	labelBytes int
	// lastSteps holds the appliedAt of the alerts that have left active, for as long as a deferred step can precede it.
	lastSteps map[serieskey.Hash]int64
	// outputs holds, in order, those that may not be written. The writer has been given those before queuedOutputSequence.
	outputs                                  []ruleOutput
	nextOutputSequence, queuedOutputSequence uint64
	markerRepeatedAt                         time.Time
	// rowCount is the size of the last result, admitted or not; -1 before the first.
	rowCount int
	health   ruleeval.Health
	// isHistorySlow restricts the steps of a history load to those that decide the present state.
	isHistorySlow bool
	// isolatedGroup is nil for a rule of the main group.
	isolatedGroup *ruleGroup

	outbox *notifier.Outbox
	// legacyChanges holds the undelivered changes of a state that was restored from series, until it is converted.
	legacyChanges []alert
	// isUnsaved reports changes since the last transaction began. isClaimed reports that one of this evaluator is committed.
	isUnsaved, isClaimed bool
	// The writer has finished the outputs before writtenOutputSequence, and has queuedPoints of the others.
	writtenOutputSequence atomic.Uint64
	queuedPoints          atomic.Int64
	// isKnownEmpty reports that the node has had the rule since before the first watermark, so it has no saved state.
	isKnownEmpty atomic.Bool
	// isRetired is set by the fence.
	isRetired atomic.Bool
}

func newAlertRule(definition *ruleset.Rule) *alertRule {
	created := &alertRule{rule: definition, definition: definition, revisions: definition.CompiledRevisions, rowCount: -1}
	created.resetState()
	return created
}

// resetState empties the collections of the rule.
func (r *alertRule) resetState() {
	r.active, r.ordered, r.lastSteps, r.outputs = map[serieskey.Hash]*alert{}, nil, map[serieskey.Hash]int64{}, nil
}

// hashLabels uses *buffer as scratch space. Its results are in saved state, and must never change.
func hashLabels(set labels.Labels, buffer *[]byte) serieskey.Hash {
	*buffer = serieskey.Append((*buffer)[:0], set)
	return serieskey.Sum(*buffer)
}

// observation is one element of the result of a step.
type observation struct {
	// alert is an active alert, or a new inactive one. It is nil until it is identified.
	alert  *alert
	source labels.Labels
	// added is the zero value if the alert has the labels of this row already.
	added     labelSet
	value     float64
	histogram *histogram.FloatHistogram
}

func (o observation) getProducer() gate.ProducerID {
	if o.added == (labelSet{}) {
		return o.alert.producer
	}
	return gate.GetProducerKey(o.source).GetID()
}

func (a *alert) setObservation(observed observation, stepTime int64) {
	if observed.added != (labelSet{}) {
		next := newAlertLabels(observed.source, observed.added)
		a.alertLabels, a.producer, a.isOrdered = next, observed.getProducer(), a.isOrdered && a.Source == next.Source
	}
	a.value, a.histogram, a.seenAt, a.keepFiringSince = observed.value, observed.histogram, stepTime, 0
}

// identifyAlerts sets the alert of each observation that has none, from its expanded labels.
// It fails if those are over maxBytes in all.
func (r *alertRule) identifyAlerts(observations []observation, stepTime int64, templates *expander, maxBytes int64) error {
	var unknown []*observation
	var buffer []byte
	var added labelSet
	var addedBytes int64
	builder := labels.NewBuilder(labels.EmptyLabels())
	for i := range observations {
		observed := &observations[i]
		if observed.alert != nil {
			continue
		}
		expanded := templates.expand(r.rule, r.rule.AlertLabelTemplates, promql.Sample{Metric: observed.source, T: stepTime, F: observed.value, H: observed.histogram})
		if templates.transientErr != nil && r.rule.HasVolatileLabels {
			return templates.transientErr
		}
		if len(unknown) == 0 || !labels.Equal(expanded, added.Value()) {
			added, addedBytes = unique.Make(expanded), addedBytes+int64(expanded.ByteSize())
		}
		if expanded.ByteSize() > maxTemplateBytes {
			return ruleeval.ErrRuleResult.Errorf("the label templates of the alert for %s expand to over %d bytes", observed.source, maxTemplateBytes)
		} else if addedBytes > maxBytes {
			return errAlertLimit.Errorf("the label templates of %d alerts expand to over %d bytes; shorten them, or raise --memory-limit", len(unknown)+1, maxBytes)
		}
		key := hashLabels(notifier.LoadLabels(builder, observed.source, added).Labels(), &buffer)
		observed.added, observed.alert, unknown = added, r.active[key], append(unknown, observed)
		if observed.alert == nil {
			observed.alert = &alert{key: key}
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	return checkDistinct(observations, unknown)
}

// checkDistinct fails if an alert of unknown occurs twice in observations. The others are distinct.
func checkDistinct(observations []observation, unknown []*observation) error {
	first := make(map[serieskey.Hash]*observation, len(unknown))
	for _, observed := range unknown {
		first[observed.alert.key] = observed
	}
	for i := range observations {
		if other := first[observations[i].alert.key]; other != nil && other != &observations[i] {
			set := notifier.LoadLabels(labels.NewBuilder(labels.EmptyLabels()), other.source, other.added).Labels()
			return ruleeval.ErrRuleResult.Errorf("vector contains metrics with the same labelset after applying alert labels: %s", set)
		}
	}
	return nil
}

// newAlertWithLabels returns an inactive alert with no value.
func newAlertWithLabels(set labels.Labels) *alert {
	return &alert{
		key: hashLabels(set, new([]byte)), alertLabels: newAlertLabels(set, unique.Make(labels.EmptyLabels())),
		producer: gate.GetProducerKey(set).GetID(), value: math.NaN(),
	}
}
