package notifier

import (
	"cmp"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// Alertmanager counts group_wait from startsAt, and notifies only the alerts that are firing when it flushes their group.
// With its true times, a late start would page before the alerts that inhibit it, or have ended before any flush.
// So it is sent as starting now, and stays firing for its true duration, as it would have without the delay.
//
// No change waits for that. An end is sent at once, because Alertmanager lets only a past endsAt shorten
// a firing. The alert is then sent again with a future endsAt, and Alertmanager ends it by itself.

const (
	// StartsAtAnnotation and EndsAtAnnotation hold the true time, in RFC 3339, of a notification that has another startsAt or endsAt.
	StartsAtAnnotation = "panedb_starts_at"
	EndsAtAnnotation   = "panedb_ends_at"
	// FirstStartsAtAnnotation holds the true start of the first of several late firings that Alertmanager has as one.
	FirstStartsAtAnnotation = "panedb_first_starts_at"
	// PausesAnnotation holds the last maxPauses times between those firings, each as "END/START", with spaces between them.
	PausesAnnotation = "panedb_pauses"
	maxPauses        = 16

	// defaultMaxStartDelay leaves 5 s of Alertmanager's default group_wait for the starts of other nodes.
	defaultMaxStartDelay = 25 * time.Second
	// maxLateDuration, in milliseconds, bounds how long a late firing outlasts its end. It is twice the default group_interval.
	maxLateDuration = 600_000
)

// TimeShift says how the times that Alertmanager has for an alert differ from the true ones.
// Its times are on the cluster's clock, in Unix milliseconds. The zero value changes none.
type TimeShift struct {
	// StartsAt is when the start of the last firing was sent, if that was late.
	StartsAt int64
	// FiringUntil is when the last of the alert's ended late firings has had its duration.
	FiringUntil int64
	// HasEnded reports that the last firing has ended.
	HasEnded bool
	// firstTrueStart is that of the first late firing that the last one continues in Alertmanager. It is not saved, and then 0.
	firstTrueStart int64
	// lastTrueEnd is that of the last late firing, and pauses the value of PausesAnnotation. They are not saved either.
	lastTrueEnd int64
	pauses      string
	// superseded is the posted times of Change.superseded for the last firing, if that is late. It is not saved.
	superseded firingTimes
}

// firingTimes is the times of a notification in Unix milliseconds. endsAt is 0 while the alert fires.
type firingTimes struct{ startsAt, endsAt int64 }

// addChange returns the shift that follows s, for a change with trueTimes that is first sent at now.
func (s TimeShift) addChange(trueTimes firingTimes, now, maxStartDelay int64) TimeShift {
	if s.HasEnded {
		s.StartsAt, s.superseded = 0, firingTimes{}
	}
	s.HasEnded = trueTimes.endsAt != 0
	switch {
	case s.HasEnded && s.StartsAt != 0:
		s.FiringUntil, s.lastTrueEnd = max(s.FiringUntil, s.StartsAt+min(trueTimes.endsAt-trueTimes.startsAt, maxLateDuration)), trueTimes.endsAt
	case !s.HasEnded && s.StartsAt == 0 && now-trueTimes.startsAt > maxStartDelay:
		if s.StartsAt = now; s.FiringUntil <= now {
			s.firstTrueStart, s.pauses = trueTimes.startsAt, ""
		} else if s.lastTrueEnd != 0 && s.lastTrueEnd < trueTimes.startsAt {
			pauses := append(strings.Fields(s.pauses), formatTime(s.lastTrueEnd)+"/"+formatTime(trueTimes.startsAt))
			s.pauses = strings.Join(pauses[max(0, len(pauses)-maxPauses):], " ")
		}
	case s.StartsAt == 0 && s.FiringUntil <= now:
		return TimeShift{}
	}
	return s
}

// getPostedTimes returns the times of a change or, unless isChange, of the present state of its alert.
func (s TimeShift) getPostedTimes(trueTimes firingTimes, isChange bool) firingTimes {
	posted := firingTimes{startsAt: cmp.Or(s.StartsAt, trueTimes.startsAt)}
	if trueTimes.endsAt != 0 {
		if posted.endsAt = max(trueTimes.endsAt, posted.startsAt); !isChange {
			posted.endsAt = max(posted.endsAt, s.FiringUntil)
		}
	}
	return posted
}

// addTrueTimes returns annotations with those of trueTimes that differ from posted.
func (s TimeShift) addTrueTimes(annotations labels.Labels, trueTimes, posted firingTimes) labels.Labels {
	if posted == trueTimes {
		return annotations
	}
	texts := annotations.Map() // A labels.Builder would drop the empty ones.
	if posted.startsAt != trueTimes.startsAt {
		texts[StartsAtAnnotation] = formatTime(trueTimes.startsAt)
	}
	if s.firstTrueStart != 0 && s.firstTrueStart < trueTimes.startsAt {
		texts[FirstStartsAtAnnotation] = formatTime(s.firstTrueStart)
		if s.pauses != "" {
			texts[PausesAnnotation] = s.pauses
		}
	}
	if posted.endsAt != trueTimes.endsAt {
		texts[EndsAtAnnotation] = formatTime(trueTimes.endsAt)
	}
	return labels.FromMap(texts)
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339Nano)
}

// recordShift follows the acknowledgment of a change. The first Alertmanager decides its shift for all, so that
// one that returns from a failure does not page for a firing that its peers have finished. It requires the mutex.
func (d *delivery) recordShift(sent *notification) {
	o := d.outbox
	logged := o.log.getChange(sent.nextSequence - 1)
	if !logged.hasShift {
		if logged.hasShift = true; logged.isEnd() == sent.isEnd() { // Otherwise another rule's alert was sent in its place.
			logged.shift = sent.shift
		}
		o.log.Shifts[logged.Key] = logged.shift
	}
	isLastEnd := logged.isEnd() && o.lastSequences[logged.Key] == sent.nextSequence-1
	if isLastEnd && logged.shift.FiringUntil > sent.sentAt {
		o.log.Shifts[logged.Key] = logged.shift
		o.putRecentEnd(*logged) // It may have expired during a catch-up.
		d.markOutdated(logged.Key, true)
	} else if o.log.Shifts[logged.Key] == (TimeShift{}) || isLastEnd && o.log.RecentEnds[logged.Key] == nil {
		delete(o.log.Shifts, logged.Key)
	}
}

// restoreShifts keeps the changes that some Alertmanager has acknowledged from being shifted again for another. Only
// the shift of an alert's last such change is saved, so the earlier ones, which that one supersedes, get their true times.
func (l *Log) restoreShifts() {
	acknowledged, isSuperseded := l.FirstSequence, keySet{}
	for _, cursor := range l.Cursors {
		acknowledged = max(acknowledged, min(cursor, l.GetNextSequence()))
	}
	for ; acknowledged > l.FirstSequence; acknowledged-- {
		logged := l.getChange(acknowledged - 1)
		if logged.hasShift = true; !isSuperseded[logged.Key] {
			logged.shift, isSuperseded[logged.Key] = l.Shifts[logged.Key], true
		}
	}
}
