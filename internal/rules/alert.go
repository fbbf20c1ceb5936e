package rules

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/serieskey"
)

// The states of an alert, as the API and the alertstate label print them.
const (
	stateInactive = "inactive"
	statePending  = "pending"
	stateFiring   = "firing"
)

// The series that hold the state of alerts.
const (
	alertsMetric    = "ALERTS"
	forStateMetric  = "ALERTS_FOR_STATE"
	alertStateLabel = "alertstate"
	// stateMetric is forStateMetric with ruleLabel, which tells rules of one name apart.
	stateMetric = "panedb_alert_active_since_seconds"
	// evaluatedMetric has a sample at a rule's last evaluation whose state is saved.
	evaluatedMetric = "panedb_rule_evaluated"
	ruleLabel       = "panedb_rule"
	// stateRefreshInterval is the longest time, in milliseconds, between an
	// evaluation and the last sample of stateMetric of each active alert.
	stateRefreshInterval = 120_000
)

// alert is one label set of an alert rule. Its times are event times in Unix milliseconds.
type alert struct {
	key    serieskey.Hash
	labels labels.Labels
	// sample is the expression's last result for this alert.
	sample promql.Sample
	state  string
	// series holds the labels of the alert's ALERTS series in its current state.
	series labels.Labels

	activeAt, resolvedAt, keepFiringSince, stateSavedAt int64

	annotations labels.Labels
	// annotatedAt is the sample time of annotations; 0 if there are none yet.
	annotatedAt int64
	// isSent reports that Alertmanager was given the alert as firing.
	isSent bool
	// changeSentAt is the time of the dispatch that sent its last change, in Unix nanoseconds.
	changeSentAt int64
}

// alertRule is the state of one alert rule on its evaluating node.
type alertRule struct {
	// mutex guards all fields and the alerts. Only the evaluator changes rule,
	// evaluatedAt, health, identities and the keys of active, so it reads them without it.
	mutex sync.Mutex
	rule  *rule
	// isRestored is false until the saved state has been read.
	isRestored bool
	// restoredAt is the time of the saved state. The steps through it only supply
	// the values and keep_firing_for timers of the restored alerts, which are not saved.
	restoredAt int64
	// evaluatedAt is the time of the last step that was applied or failed for good.
	evaluatedAt int64
	active      map[serieskey.Hash]*alert
	// identities maps the hash of a result's labels to its active alert.
	identities map[serieskey.Hash]*alert
	// resolved holds the alerts whose end Alertmanager has not been given.
	resolved []*alert
	// sentEnds holds the alerts whose end was sent, for resolvedResendPeriod.
	sentEnds map[serieskey.Hash]*alert
	// resentThrough is evaluatedAt at the last resend.
	resentThrough int64
	health        health
	resendAt      time.Time
	// isStepOld reports a step far behind the clock. It repeats the ALERTS sample of an
	// unchanged alert only as often as the lookback needs, which shortens a catch-up.
	isStepOld bool
	// hasNews reports an alert that is firing and not sent.
	hasNews bool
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
	return &alertRule{rule: definition, resendAt: time.Now().Add(drawFirstResendDelay()), active: map[serieskey.Hash]*alert{}, sentEnds: map[serieskey.Hash]*alert{}}
}

// hashLabels uses *buffer as scratch space.
func hashLabels(set labels.Labels, buffer *[]byte) serieskey.Hash {
	*buffer = set.Bytes(*buffer)
	return serieskey.Sum(*buffer)
}

// observation is one element of the result of a step.
type observation struct {
	// alert is an active alert, or a new inactive one.
	alert     *alert
	sample    promql.Sample
	sourceKey serieskey.Hash
}

// observe matches one step of a result with the alerts. It expands label
// templates only for new series, unless their output can change.
func (r *alertRule) observe(result *matrix.Matrix, step int, templates *expander) ([]observation, error) {
	observations := make([]observation, 0, result.RowCount())
	var unknownIndexes []int
	var unknownSamples []promql.Sample
	var buffer []byte
	stepTime := result.Steps.Time(step)
	for row, set := range result.Labels {
		if !result.HasPoint(row, step) {
			continue
		}
		observed := observation{sample: promql.Sample{Metric: set, T: stepTime, H: result.Histogram(row, step)}, sourceKey: hashLabels(set, &buffer)}
		if observed.sample.H == nil {
			observed.sample.F = result.Row(row)[step]
		}
		if observed.alert = r.identities[observed.sourceKey]; observed.alert == nil {
			unknownIndexes, unknownSamples = append(unknownIndexes, len(observations)), append(unknownSamples, observed.sample)
		}
		observations = append(observations, observed)
	}
	if limit := r.rule.Limit; limit > 0 && len(observations) > limit {
		return nil, errRuleResult.Errorf("exceeded limit of %d with %d alerts", limit, len(observations))
	}
	if len(unknownIndexes) == 0 {
		return observations, nil
	}
	builder := labels.NewBuilder(labels.EmptyLabels())
	for i, added := range templates.expand(r.rule.Name, r.rule.Labels, unknownSamples, stepTime) {
		builder.Reset(unknownSamples[i].Metric)
		added.Range(func(label labels.Label) { builder.Set(label.Name, label.Value) })
		set := builder.Del(model.MetricNameLabel).Set(model.AlertNameLabel, r.rule.Name).Labels()
		key, observed := hashLabels(set, &buffer), &observations[unknownIndexes[i]]
		if observed.alert = r.active[key]; observed.alert == nil {
			observed.alert = &alert{key: key, labels: set, state: stateInactive}
		}
	}
	return observations, checkDistinct(observations)
}

func checkDistinct(observations []observation) error {
	seen := make(map[serieskey.Hash]bool, len(observations))
	for _, observed := range observations {
		if seen[observed.alert.key] {
			return errRuleResult.Errorf("vector contains metrics with the same labelset after applying alert labels: %s", observed.alert.labels)
		}
		seen[observed.alert.key] = true
	}
	return nil
}

// applyStep advances the alerts to stepTime, with Prometheus's transitions, and
// appends the samples that save their state.
func (r *alertRule) applyStep(stepTime int64, observations []observation, samples []ingest.Sample) []ingest.Sample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStepOld = time.Since(time.UnixMilli(stepTime)) > maxWatermarkAge
	clear(r.identities)
	if r.identities == nil && len(observations) > 0 && !isVolatile(r.rule.Labels) {
		r.identities = make(map[serieskey.Hash]*alert, len(observations))
	}
	for _, observed := range observations {
		current := observed.alert
		if current.state == stateInactive {
			current.activeAt, r.active[current.key] = stepTime, current
		}
		if current.sample, current.keepFiringSince = observed.sample, 0; r.identities != nil {
			r.identities[observed.sourceKey] = current
		}
	}
	samples = slices.Grow(samples, len(r.active))
	for _, current := range r.active {
		samples = r.changeState(current, r.getNextState(current, stepTime), stepTime, samples)
	}
	return samples
}

func (r *alertRule) getNextState(current *alert, stepTime int64) string {
	if current.sample.T != stepTime {
		if current.keepFiringSince == 0 {
			current.keepFiringSince = stepTime
		}
		if current.state != stateFiring || stepTime-current.keepFiringSince >= r.rule.KeepFiringFor.Milliseconds() {
			return stateInactive
		}
	}
	return r.rule.getActiveState(current.activeAt, stepTime)
}

func (r *rule) getActiveState(activeAt, stepTime int64) string {
	if stepTime-activeAt >= r.For.Milliseconds() {
		return stateFiring
	}
	return statePending
}

// changeState requires the mutex. state may be the alert's current state.
func (r *alertRule) changeState(current *alert, state string, stepTime int64, samples []ingest.Sample) []ingest.Sample {
	isChanged := state != current.state
	if isChanged {
		if current.state != stateInactive {
			samples = append(samples, ingest.Sample{Labels: current.series, Timestamp: stepTime, Value: matrix.Absent})
		}
		if current.state == stateFiring {
			ended := *current
			ended.resolvedAt, current.isSent = stepTime, false
			r.resolved = append(r.resolved, &ended)
		}
		current.setState(state)
		r.hasNews = r.hasNews || state == stateFiring
	}
	activeSince := matrix.Absent
	if state == stateInactive {
		delete(r.active, current.key)
	} else {
		isRefreshDue := current.stateSavedAt == 0 || stepTime-current.stateSavedAt >= stateRefreshInterval
		if isChanged || isRefreshDue || !r.isStepOld {
			samples = append(samples, ingest.Sample{Labels: current.series, Timestamp: stepTime, Value: 1})
		}
		if !isRefreshDue {
			return samples
		}
		activeSince, current.stateSavedAt = math.Floor(float64(current.activeAt)/1000), stepTime
	}
	builder := labels.NewBuilder(current.labels)
	forState := builder.Set(model.MetricNameLabel, forStateMetric).Labels()
	return append(samples,
		ingest.Sample{Labels: forState, Timestamp: stepTime, Value: activeSince},
		ingest.Sample{Labels: builder.Set(model.MetricNameLabel, stateMetric).Set(ruleLabel, r.rule.id).Labels(), Timestamp: stepTime, Value: activeSince})
}

func (a *alert) setState(state string) {
	if a.state = state; state != stateInactive {
		a.series = labels.NewBuilder(a.labels).Set(model.MetricNameLabel, alertsMetric).Set(alertStateLabel, state).Labels()
	}
}

// resolveAll ends the alerts of a rule that a reload removed.
func (r *alertRule) resolveAll(samples []ingest.Sample, watermark int64) []ingest.Sample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, current := range r.active {
		samples = r.changeState(current, stateInactive, max(watermark, r.evaluatedAt+1), samples)
	}
	return samples
}

// annotate expands the annotations that are missing or out of date, and returns
// copies of the alerts. The caller must not hold the mutex.
func (r *alertRule) annotate(alerts []*alert, templates *expander) []alert {
	r.mutex.Lock()
	definition, evaluatedAt, copies := r.rule, r.evaluatedAt, make([]alert, len(alerts))
	canChange := isVolatile(definition.Annotations)
	var outdatedIndexes []int
	var samples []promql.Sample
	for i, current := range alerts {
		if copies[i] = *current; current.annotatedAt == 0 || canChange && current.annotatedAt < current.sample.T {
			outdatedIndexes, samples = append(outdatedIndexes, i), append(samples, current.sample)
		}
	}
	r.mutex.Unlock()
	expanded := templates.expand(definition.Name, definition.Annotations, samples, evaluatedAt)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i, index := range outdatedIndexes {
		if copies[index].annotations = expanded[i]; r.rule == definition {
			alerts[index].annotations, alerts[index].annotatedAt = expanded[i], samples[i].T
		}
	}
	return copies
}

// replaceRule applies a reloaded definition to the state.
func (r *alertRule) replaceRule(definition *rule) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rule = definition
	for _, current := range r.active {
		current.annotatedAt = 0
	}
}
