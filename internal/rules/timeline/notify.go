package timeline

import (
	"math"
	"slices"
)

// Notified is what has been sent for an alert whose Phases give other firings, or may be about to change.
type Notified struct {
	// Firings ascends. Each has the times of its last notification.
	Firings []FiringTimes
	// DeferredFrom is the first step whose change is not verified, and DeferredAt the last step at that moment. Both are 0 unless one is.
	DeferredFrom, DeferredAt int64

	// The alert needs roundCount further rounds, of which the present one began at epoch. That is 0 until the first begins.
	epoch      uint64
	roundCount int
}

// Verification defers the notifications of a rule that reads ALERTS. The zero value defers none.
//
// An epoch can have late samples, but not yet the ALERTS that other rules derive from them. The rule's Points are
// written at once, so corrections propagate. Its Changes follow once the alert has kept its phases for RoundCount
// rounds. In a round, all rules that it depends on read an epoch, write their Points, and the rule reads those.
type Verification[L any] struct {
	RoundCount int
	// IsFinalStep ends the deferrals of the alerts that Alertmanager has as firing, so that the ends of
	// a removed rule precede the starts of its replacement. The other alerts stay deferred.
	IsFinalStep bool
	// The rows are those of Epoch, which has all Points that the other rules have derived from VerifiedEpoch.
	Epoch, VerifiedEpoch uint64
	// FindIncompleteTime returns the first step at which the ALERTS that a row reads can still change, or math.MaxInt64.
	FindIncompleteTime func(L) int64
}

// Deferrals describes the alerts whose notifications are deferred.
type Deferrals[L any] struct {
	Count int
	// OldestAt is their least Notified.DeferredAt.
	OldestAt int64
	// Changing holds those with a round to complete. Those rounds began from the epoch OldestEpoch through NewestEpoch.
	Changing                 []ChangingAlert[L]
	OldestEpoch, NewestEpoch uint64
}

// ChangingAlert is an alert whose steps may change again from a time on.
type ChangingAlert[L any] struct {
	Labels L
	From   int64
}

// GetNotifiedStart returns the start of the firing that has been notified without an end, or 0.
func (a *Alert[L]) GetNotifiedStart() int64 {
	if a.Notified != nil {
		return findOpenFiring(a.Notified.Firings).Start
	}
	return a.GetStatus().FiredAt
}

// IsDeferred reports that the alert has a change that is not verified.
func (a *Alert[L]) IsDeferred() bool { return a.Notified != nil && a.Notified.DeferredAt != 0 }

// prepareChange precedes a change of the alert's phases from the step at a time on, which notifyChanges then sends.
func (c *confirmation[L]) prepareChange(time int64) {
	if c.alert.Notified == nil {
		c.alert.Notified = &Notified{Firings: listFirings(c.alert.Phases)}
	}
	if notified := c.alert.Notified; c.alert.IsDeferred() {
		notified.DeferredFrom, notified.epoch = min(notified.DeferredFrom, time), 0
	} else if c.verification.RoundCount > 0 {
		notified.DeferredFrom, notified.DeferredAt = time, c.lastStepTime
	}
}

// notifyTransition precedes the phase in which the alert begins or ceases to fire at the step at a time.
func (c *confirmation[L]) notifyTransition(time int64, times FiringTimes) {
	if c.verification.RoundCount > 0 {
		c.prepareChange(time)
		return
	}
	c.addChange(c.alert.Observation, times, time)
	if notified := c.alert.Notified; notified != nil && times.End == NotEnded {
		notified.Firings = append(notified.Firings, times)
	} else if notified != nil {
		notified.Firings[len(notified.Firings)-1] = times
	}
}

// notifyChanges sends the difference between the alert's Notified and its phases, unless that is deferred.
func (c *confirmation[L]) notifyChanges() {
	alert := c.alert
	if alert.Notified == nil || alert.IsDeferred() && c.continueDeferral() {
		return
	}
	recomputed := listFirings(alert.Phases)
	corrections, sent := listCorrections(alert.Notified.Firings, recomputed, alert.ConfirmedThrough)
	for index, corrected := range corrections {
		seenThrough := corrected.Start
		if corrected.End != NotEnded {
			seenThrough = corrected.End
		}
		c.addChange(alert.findObservation(seenThrough), corrected, int64(index))
	}
	if *alert.Notified = (Notified{Firings: sent}); slices.Equal(sent, recomputed) {
		alert.Notified = nil
	}
}

// continueDeferral reports whether the alert's notifications still wait. None does for longer than its steps can change.
func (c *confirmation[L]) continueDeferral() bool {
	notified, verification, deferrals := c.alert.Notified, c.verification, &c.effects.Deferrals
	switch {
	case verification.RoundCount == 0 || notified.DeferredAt <= c.settledTime:
		return false
	case verification.IsFinalStep && c.alert.GetNotifiedStart() != 0:
		return false
	case notified.epoch == 0:
		notified.epoch, notified.roundCount = verification.Epoch, verification.RoundCount
	case notified.roundCount > 0 && notified.epoch <= verification.VerifiedEpoch:
		notified.epoch, notified.roundCount = verification.Epoch, notified.roundCount-1
	}
	if notified.roundCount > 0 {
		if len(deferrals.Changing) == 0 {
			deferrals.OldestEpoch = math.MaxUint64
		}
		deferrals.Changing = append(deferrals.Changing, ChangingAlert[L]{c.alert.Labels, notified.DeferredFrom})
		deferrals.OldestEpoch, deferrals.NewestEpoch = min(deferrals.OldestEpoch, notified.epoch), max(deferrals.NewestEpoch, notified.epoch)
	} else if !c.dependsOnIncompleteSteps() {
		return false
	}
	if deferrals.Count++; deferrals.Count == 1 || notified.DeferredAt < deferrals.OldestAt {
		deferrals.OldestAt = notified.DeferredAt
	}
	return true
}

// dependsOnIncompleteSteps reports that the alert's phases differ from its notifications at, or just before, a step whose rows can still change.
func (c *confirmation[L]) dependsOnIncompleteSteps() bool {
	alert := c.alert
	incompleteFrom := c.verification.FindIncompleteTime(alert.Labels)
	if alert.changedAfter != unchanged {
		incompleteFrom = min(incompleteFrom, alert.changedAfter+1)
	}
	differsAt := func(time int64) bool {
		isNotified := slices.ContainsFunc(alert.Notified.Firings, FiringTimes{Start: time, End: time + 1}.overlaps)
		return time >= alert.Notified.DeferredFrom && isNotified != (alert.Phases[findPhase(alert.Phases, time)].State == Firing)
	}
	return slices.ContainsFunc(c.listSteps(incompleteFrom-1, alert.ConfirmedThrough), func(step stepState) bool { return differsAt(step.Time) || differsAt(step.Time-1) })
}
