package alerting

import (
	"cmp"
	"errors"
	"slices"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/timeline"
)

// errSlowCorrection ends a correction that delays other rules. The rule repeats it in a group of its own.
var errSlowCorrection = errors.New("the correction is too slow for a shared group")

// application puts the rows of one ruleRead into the rule's timeline.
type application struct {
	*groupRun
	state     *alertRule
	templates *expander
	// correctionErr is why rows that late samples have revealed were left out.
	correctionErr error
	// yieldAt is the time after which a rule that expands its labels at every step leaves its other unread steps to the next batch.
	yieldAt    time.Time
	hasYielded bool

	// These are scratch space.
	observations []observation
	builder      *labels.Builder
	buffer       []byte
}

// identifiedRow is a row of a patch, and its alert if the timeline had that before.
type identifiedRow struct {
	alertstore.Row
	alert *alertstore.Alert
}

// observation is one element of the result of a step.
type observation struct {
	*identifiedRow
	timeline.Sample
}

// applySegments returns a transient error. The next read then repeats what was applied of that segment.
func (a *application) applySegments(reads []segmentRead) (err error) {
	for _, read := range reads {
		read.err = cmp.Or(read.rows.Err, read.overdue.Err)
		err = cmp.Or(err, read.err)
	}
	for i := 0; err == nil && i < len(reads); i++ {
		read, through := &reads[i], reads[i].readThrough
		a.keepStepsBeforeDeletion(read)
		read.keepDeletedRows(read.deleted, a.state.timeline.ListAlerts())
		for _, patch := range read.rows.Patches {
			count, err := a.applyPatch(read.segment, patch)
			if errors.Is(err, errSlowCorrection) {
				return err
			} else if read.err = err; err != nil {
				if a.state.rule.HasVolatileLabels && a.templates.ctx.Err() != nil {
					// A correction is applied at once, and this one outlasts a batch. Unread steps are applied in parts.
					read.readThrough = min(read.readThrough, patch.Steps.Start-1)
				}
				return err
			}
			if through = max(through, patch.Steps.Time(count-1)); count < patch.Steps.Count {
				break
			}
		}
		read.readThrough, read.epoch, read.certainRows = through, a.published.Epoch, read.certain
		if read.certainty = a.conditions.GetCertainty(read.definition); read.certainErr != nil {
			read.certainty = condition.NoCertainty
		}
		read.isPrerequisite = a.state.rule.Until == 0 && a.conditions.IsPrerequisite(read.definition)
		moment := a.moment
		moment.RestoredAt = a.state.minEpoch.Watermark
		read.inputs = a.tracker.Update(slices.Concat(read.overdue.Inputs, read.overdue.FixedInputs), moment, a.state.progress)
	}
	return err
}

// applyPatch returns the number of steps that it has applied.
func (a *application) applyPatch(target *segment, patch condition.Patch) (count int, err error) {
	state := a.state
	a.removeRows(target, patch)
	var rows []identifiedRow
	if patch.Err == nil {
		rows, a.observations = a.findAlerts(patch), make([]observation, 0, patch.Rows.RowCount())
	}
	for ; count < patch.Steps.Count; count++ {
		time, stepErr := patch.Steps.Time(count), patch.Err
		if last := state.timeline.GetLastStepTime(); time > last && last > state.evaluatedAt && !a.admitted.hasLabelMemory() {
			break // The ends of the earlier steps come first. The next batch has the rest.
		} else if state.rule.HasVolatileLabels && time-patch.Steps.Interval > target.readThrough && a.GetClock().After(a.yieldAt) {
			a.hasYielded = true
			break
		} else if state.rule.HasVolatileLabels && time <= target.readThrough && a.canIsolateRules && a.GetClock().After(a.yieldAt) {
			return count, errSlowCorrection
		}
		if a.observations = a.observations[:0]; stepErr == nil && state.rule.HasVolatileLabels && a.isSingleBackgroundRule() {
			a.runUnlocked(func() { stepErr = a.identifyRows(patch, count, rows) })
		} else if stepErr == nil {
			stepErr = a.identifyRows(patch, count, rows)
		}
		if ruleeval.IsTransient(stepErr) {
			return count, stepErr
		} else if stepErr == nil && target.hasKeptRows(time) && len(state.timeline.ListFailedTimes(time-1, time)) == 0 {
			a.observations = slices.DeleteFunc(a.observations, func(row observation) bool { return a.isObservationIgnored(target, time, row) })
			a.correctStep(time, nil)
		} else if patch.Scope == nil {
			a.replaceStep(target.newStep(time), stepErr)
		} else {
			a.correctStep(time, stepErr)
		}
	}
	return count, nil
}

// removeRows removes the rows that patch replaces.
func (a *application) removeRows(target *segment, patch condition.Patch) {
	a.state.mutex.Lock()
	defer a.state.mutex.Unlock()
	for first, end := 0, 0; first < patch.Steps.Count; first = end {
		time := patch.Steps.Time(first)
		if end = patch.Steps.Count; len(target.keptRows) > 0 {
			end = first + 1
		}
		a.state.timeline.RemoveRows(time, patch.Steps.Time(end-1), func(row *alertstore.Identity) bool {
			return (patch.Scope == nil || patch.Scope.Contains(row.Source.Value())) && target.getDeletionEffect(time, row.Source.Value()) == condition.NoEffect
		})
	}
}

// replaceStep makes observations, or err, the whole result of a step that has no rows.
func (a *application) replaceStep(step timeline.Step, err error) {
	state, rowCount := a.state, len(a.observations)
	if tooMany, isTooMany := errors.AsType[*condition.TooManyRowsError](err); isTooMany {
		rowCount, err = tooMany.Count, a.admitted.newLimitError(state, tooMany.Count, step.Time)
	} else if err == nil {
		err = a.admitted.reserveAlerts(state, rowCount, step.Time)
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.timeline.AddStep(step); step.Time == state.timeline.GetLastStepTime() {
		state.rowCount = rowCount
	}
	if state.timeline.ResetSteps(step.Time, step.Time, err); err != nil {
		return
	}
	if err = a.admitted.reserveLabels(state, a.observations); err != nil {
		state.timeline.RestrictStep(step.Time, err)
	}
	a.addRows(step.Time, err == nil)
}

// correctStep adds observations to the other rows of a step.
func (a *application) correctStep(time int64, err error) {
	a.state.mutex.Lock()
	defer a.state.mutex.Unlock()
	if err != nil {
		a.state.timeline.ResetSteps(time, time, err)
		return
	}
	if err = a.admitted.reserveAlerts(a.state, a.state.timeline.CountRows(time)+len(a.observations), time); err == nil {
		err = a.admitted.reserveLabels(a.state, a.observations)
	}
	a.addRows(time, err == nil)
	a.correctionErr = cmp.Or(a.correctionErr, err)
}

// addRows requires the rule's mutex.
func (a *application) addRows(time int64, admitsNewAlerts bool) {
	for _, observed := range a.observations {
		if observed.alert != nil {
			a.state.timeline.AddAlertRow(observed.alert, time, observed.Row, observed.Sample)
		} else if isKnown := a.state.timeline.GetAlert(observed.Key) != nil; !isKnown && time <= a.state.forgottenThrough {
			a.reportForgottenAlerts(time)
		} else if admitsNewAlerts || isKnown {
			a.state.timeline.AddRow(time, observed.Row, observed.Sample)
		}
	}
}

// reportForgottenAlerts follows a row of a step at which no alert can start any more, because trimEndedAlerts has run since.
func (a *application) reportForgottenAlerts(time int64) {
	if a.correctionErr == nil {
		a.correctionErr = errAlertLimit.Errorf("late samples can start an alert at %s, which is not notified: the rule has forgotten its ended alerts, "+
			"because this node had over %d of them; raise --memory-limit", formatTime(time), 2*a.alertBudget)
	}
}

// findAlerts identifies the rows of patch that the timeline knows.
func (a *application) findAlerts(patch condition.Patch) []identifiedRow {
	rows, previous := make([]identifiedRow, patch.Rows.RowCount()), a.state.lastAlerts
	if a.state.rule.HasVolatileLabels {
		return rows
	} else if patch.Scope == nil {
		a.state.lastAlerts = make([]*alertstore.Alert, len(rows))
	}
	expectedIndex := 0
	for index, source := range patch.Rows.Labels {
		var alert *alertstore.Alert
		if expectedIndex < len(previous) {
			alert = previous[expectedIndex]
		}
		if alert == nil || alert.IsForgotten() || !labels.Equal(alert.Labels.Source.Value(), source) {
			alert = a.state.timeline.FindAlert(alertstore.HashLabels(source, &a.buffer))
		}
		if alert == nil {
			continue
		}
		if rows[index], expectedIndex = (identifiedRow{alert.Row, alert}), alert.Labels.Index+1; patch.Scope == nil {
			a.state.lastAlerts[index], alert.Labels.Index = alert, index
		}
	}
	return rows
}

// identifyRows sets observations to the points of one step of patch. rows caches the identity of each of its rows.
func (a *application) identifyRows(patch condition.Patch, step int, rows []identifiedRow) (err error) {
	var added notifier.LabelSet
	remainingBytes := a.Config.MemoryLimit / labelMemoryDivisor
	a.templates.startStep()
	for index, source := range patch.Rows.Labels {
		if !patch.Rows.HasPoint(index, step) {
			continue
		}
		sample := timeline.Sample{Histogram: patch.Rows.Histogram(index, step)}
		if sample.Histogram == nil {
			sample.Value = patch.Rows.Row(index)[step]
		}
		if rows[index].Labels == nil || a.state.rule.HasVolatileLabels {
			point := promql.Sample{Metric: source, T: patch.Steps.Time(step), F: sample.Value, H: sample.Histogram}
			if added, err = a.expandLabels(point, added, &remainingBytes); err != nil {
				return err
			}
			rows[index].Row = alertstore.NewRow(source, added, a.builder, &a.buffer)
		}
		a.observations = append(a.observations, observation{&rows[index], sample})
	}
	return nil
}

// expandLabels returns the labels that the rule adds to a point. Unless they equal previous, they count against *remainingBytes.
func (a *application) expandLabels(point promql.Sample, previous notifier.LabelSet, remainingBytes *int64) (notifier.LabelSet, error) {
	rule := a.state.rule
	expanded := a.templates.expand(rule, rule.AlertLabelTemplates, point)
	switch {
	case errors.Is(a.templates.abortErr, errRuleOperations):
		return previous, ruleeval.ErrRuleResult.Errorf("%w", a.templates.abortErr)
	case a.templates.abortErr != nil:
		return previous, a.templates.abortErr
	case a.templates.transientErr != nil && rule.HasVolatileLabels:
		return previous, a.templates.transientErr
	case previous != (notifier.LabelSet{}) && labels.Equal(expanded, previous.Value()):
		return previous, nil
	case expanded.ByteSize() > maxTemplateBytes:
		return previous, ruleeval.ErrRuleResult.Errorf("the label templates of the alert for %s expand to over %d bytes", point.Metric, maxTemplateBytes)
	case int64(expanded.ByteSize()) > *remainingBytes:
		return previous, errAlertLimit.Errorf("the label templates of %d alerts expand to over %d bytes; shorten them, or raise --memory-limit",
			len(a.observations)+1, a.Config.MemoryLimit/labelMemoryDivisor)
	}
	*remainingBytes -= int64(expanded.ByteSize())
	return unique.Make(expanded), nil
}
