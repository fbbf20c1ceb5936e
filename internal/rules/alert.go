package rules

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/zeebo/xxh3"

	"panedb/internal/matrix"
	"panedb/internal/serieskey"
)

// alertState prints as in the API and the alertstate label.
type alertState uint8

const (
	stateInactive alertState = iota
	statePending
	stateFiring
)

func (s alertState) String() string { return [...]string{"inactive", "pending", "firing"}[s] }

// labelSet is interned, so a host's labels are in memory once however many rules it fires.
type labelSet = unique.Handle[labels.Labels]

// alertLabels stands for the labels of an alert, which are built only to write or send them.
type alertLabels struct {
	// source labels a row of the expression. added is the rule's expanded labels and its name.
	source, added labelSet
}

// load resets builder to the labels of the alert.
func (l alertLabels) load(builder *labels.Builder) *labels.Builder {
	builder.Reset(l.source.Value())
	l.added.Value().Range(func(label labels.Label) { builder.Set(label.Name, label.Value) })
	return builder.Del(model.MetricNameLabel)
}

// alert is one label set of an alert rule. Its times are event times in Unix milliseconds.
type alert struct {
	// key is the hash of the alert's labels.
	key serieskey.Hash
	alertLabels
	// value, or histogram, is the expression's last result for this alert, at seenAt.
	value     float64
	histogram *histogram.FloatHistogram
	seenAt    int64

	activeAt, keepFiringSince int64
	// resolvedAt is set in the copy that stands for the end of the alert's firing.
	resolvedAt int64
	state      alertState
}

func (a *alert) getSample() promql.Sample {
	return promql.Sample{Metric: a.source.Value(), T: a.seenAt, F: a.value, H: a.histogram}
}

// alertRule is the state of one alert rule on its evaluating node.
type alertRule struct {
	// mutex guards the fields and the alerts. Only the evaluator changes the fields
	// before changes, so it reads them without it.
	mutex sync.Mutex
	rule  *rule
	// isRestored is false until the saved state has been read.
	isRestored bool
	// restoredAt is the time of the saved state. The steps through it only supply
	// the values and keep_firing_for timers of the restored alerts, which are not saved.
	restoredAt int64
	// evaluatedAt is the time of the last step that was applied or failed for good.
	evaluatedAt int64
	// deliveredThrough is a step up to which every change has left the senders' queues.
	deliveredThrough int64
	// refreshedAt is the step that last saved the start time of every alert; 0 if it must be saved.
	refreshedAt int64
	active      map[serieskey.Hash]*alert
	// bySource holds the active alerts that a step has observed, unless label templates are volatile.
	bySource map[labelSet]*alert
	// rowCount is the size of the last result, admitted or not; -1 before the first.
	rowCount int
	health   health

	// changes holds the starts and ends of firing that no sender has been given, in order.
	changes []alert
	// recentEnds holds the ends that were given to the senders, for resolvedResendPeriod.
	recentEnds map[serieskey.Hash]*alert
	// resentThrough is evaluatedAt at the last resend.
	resentThrough int64
	resendAt      time.Time
	// queuedChangeCount is the number of changes in the senders' queues.
	queuedChangeCount atomic.Int64
}

// health is the outcome of a rule's last evaluation.
type health struct {
	finishedAt time.Time
	duration   time.Duration
	err        error
	// failingSince is the end of the first of the consecutive failed evaluations.
	failingSince time.Time
}

func (h *health) update(start time.Time, err error) {
	if h.finishedAt = time.Now(); h.err == nil {
		h.failingSince = h.finishedAt
	}
	h.duration, h.err = h.finishedAt.Sub(start), err
}

func newAlertRule(definition *rule) *alertRule {
	return &alertRule{
		rule: definition, resendAt: time.Now().Add(drawFirstResendDelay()), rowCount: -1,
		active: map[serieskey.Hash]*alert{}, bySource: map[labelSet]*alert{}, recentEnds: map[serieskey.Hash]*alert{},
	}
}

// hashLabels uses *buffer as scratch space.
func hashLabels(set labels.Labels, buffer *[]byte) serieskey.Hash {
	*buffer = set.Bytes(*buffer)
	return serieskey.Sum(*buffer)
}

// internedMatrix is a result with the interned labels of its rows. Rules share it.
type internedMatrix struct {
	*matrix.Matrix
	sources []labelSet
}

func internRows(result *matrix.Matrix) internedMatrix {
	sources := make([]labelSet, result.RowCount())
	for row, set := range result.Labels {
		sources[row] = unique.Make(set)
	}
	return internedMatrix{result, sources}
}

// observation is one element of the result of a step.
type observation struct {
	// alert is an active alert, or a new inactive one. It is nil until it is identified.
	alert *alert
	// added is the zero value if bySource had the alert.
	alertLabels
	value     float64
	histogram *histogram.FloatHistogram
}

func (a *alert) setObservation(observed observation, stepTime int64) {
	if observed.added != (labelSet{}) {
		a.alertLabels = observed.alertLabels
	}
	a.value, a.histogram, a.seenAt, a.keepFiringSince = observed.value, observed.histogram, stepTime, 0
}

// listObservations returns the points of one step that pass the rule's own threshold.
func (r *alertRule) listObservations(result internedMatrix, step int) []observation {
	observations := make([]observation, 0, min(len(result.sources), len(r.active)+16))
	for row, source := range result.sources {
		observed := observation{alertLabels: alertLabels{source: source}, histogram: result.Histogram(row, step)}
		if observed.histogram == nil {
			observed.value = result.Row(row)[step]
		}
		if result.HasPoint(row, step) && (r.rule.bound == nil || r.rule.bound.Passes(observed.value)) {
			observed.alert = r.bySource[source]
			observations = append(observations, observed)
		}
	}
	return observations
}

// identifyAlerts sets the alert of each observation that has none, from its expanded labels.
func (r *alertRule) identifyAlerts(observations []observation, stepTime int64, templates *expander) error {
	var unknown []*observation
	var samples []promql.Sample
	for i := range observations {
		if observed := &observations[i]; observed.alert == nil {
			unknown = append(unknown, observed)
			samples = append(samples, promql.Sample{Metric: observed.source.Value(), T: stepTime, F: observed.value, H: observed.histogram})
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	var buffer []byte
	var added labelSet
	builder, expanded := labels.NewBuilder(labels.EmptyLabels()), templates.expand(r.rule.Name, r.rule.alertLabelTemplates, samples, stepTime)
	for i, observed := range unknown {
		if i == 0 || !labels.Equal(expanded[i], expanded[i-1]) {
			added = unique.Make(expanded[i])
		}
		observed.added = added
		key := hashLabels(observed.load(builder).Labels(), &buffer)
		if observed.alert = r.active[key]; observed.alert == nil {
			observed.alert = &alert{key: key}
		}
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
			set := other.load(labels.NewBuilder(labels.EmptyLabels())).Labels()
			return errRuleResult.Errorf("vector contains metrics with the same labelset after applying alert labels: %s", set)
		}
	}
	return nil
}

// applyStep advances the alerts to stepTime, with Prometheus's transitions, and
// appends the points that save their state.
func (r *alertRule) applyStep(stepTime int64, observations []observation, points []statePoint) []statePoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, observed := range observations {
		current := observed.alert
		if current.state == stateInactive {
			current.activeAt, r.active[current.key] = stepTime, current
		}
		if observed.added != (labelSet{}) && !r.rule.hasVolatileLabels {
			delete(r.bySource, current.source)
			r.bySource[observed.source] = current
		}
		current.setObservation(observed, stepTime)
	}
	// A step far behind the clock repeats the ALERTS sample of an unchanged alert only as
	// often as the lookback needs, which shortens a catch-up.
	isRefresh := r.takeRefresh(stepTime)
	savesUnchanged := isRefresh || time.Since(time.UnixMilli(stepTime)) <= maxWatermarkAge
	if savesUnchanged {
		points = slices.Grow(points, len(r.active))
	}
	for _, current := range r.active {
		previous := current.state
		if r.changeState(current, r.getNextState(current, stepTime), stepTime); savesUnchanged || current.state != previous {
			points = append(points, newStatePoint(current, previous, stepTime, isRefresh))
		}
	}
	return points
}

// takeRefresh reports whether stepTime must save the start time of every alert. Rules
// that start together refresh at different steps.
func (r *alertRule) takeRefresh(stepTime int64) bool {
	switch {
	case r.refreshedAt == 0:
		r.refreshedAt = stepTime - int64(xxh3.HashString(r.rule.id)%stateRefreshInterval)
	case stepTime-r.refreshedAt >= stateRefreshInterval:
		r.refreshedAt = stepTime
	default:
		return false
	}
	return true
}

func (r *alertRule) getNextState(current *alert, stepTime int64) alertState {
	if current.seenAt != stepTime {
		if current.keepFiringSince == 0 {
			current.keepFiringSince = stepTime
		}
		if current.state != stateFiring || stepTime-current.keepFiringSince >= r.rule.KeepFiringFor.Milliseconds() {
			return stateInactive
		}
	}
	return r.rule.getActiveState(current.activeAt, stepTime)
}

func (r *rule) getActiveState(activeAt, stepTime int64) alertState {
	if stepTime-activeAt >= r.For.Milliseconds() {
		return stateFiring
	}
	return statePending
}

// changeState requires the mutex. state may be the alert's current state.
func (r *alertRule) changeState(current *alert, state alertState, stepTime int64) {
	previous := current.state
	if current.state = state; state != previous && state == stateFiring {
		r.changes = append(r.changes, *current)
	} else if state != previous && previous == stateFiring {
		r.changes = append(r.changes, current.endAt(stepTime))
	}
	if state == stateInactive {
		delete(r.active, current.key)
		if r.bySource[current.source] == current {
			delete(r.bySource, current.source)
		}
	}
}

func (a alert) endAt(stepTime int64) alert {
	a.resolvedAt = stepTime
	return a
}

// resolveAll ends the alerts of a rule that a reload removed.
func (r *alertRule) resolveAll(watermark int64) (points []statePoint) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stepTime := max(watermark, r.evaluatedAt+1)
	for _, current := range r.active {
		previous := current.state
		r.changeState(current, stateInactive, stepTime)
		points = append(points, newStatePoint(current, previous, stepTime, false))
	}
	return points
}

// replaceRule applies a reloaded definition to the state.
func (r *alertRule) replaceRule(definition *rule) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if definition.query != r.rule.query {
		r.rowCount = -1
	}
	r.rule = definition
}

// newAlertWithLabels returns an inactive alert with no value.
func newAlertWithLabels(set labels.Labels) *alert {
	return &alert{key: hashLabels(set, new([]byte)), alertLabels: alertLabels{unique.Make(set), unique.Make(labels.EmptyLabels())}, value: math.NaN()}
}
