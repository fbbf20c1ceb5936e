package notifier

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
	"panedb/internal/syncutil"
)

// Late firings all begin now, so in Alertmanager they overlap alerts that they never overlapped, and those can inhibit them.
// Only Alertmanager knows its inhibit rules, and the alerts of all nodes. So a node with late firings asks it what inhibits
// them. If the true times of both would have let one page, that one stays firing until Alertmanager can page it.

const (
	// maxExtendedDuration, in milliseconds, bounds such a firing from its posted start. Its inhibitor can last for maxLateDuration.
	maxExtendedDuration = 2 * maxLateDuration
	// listingIdleFactor is the least ratio of idle to busy time of the checks, since a list can be long.
	listingIdleFactor = 9
)

// lateFiring is the last firing of an alert, whose start was sent late, at startsAt.
type lateFiring struct {
	outbox    *Outbox
	key       serieskey.Hash
	startsAt  int64
	trueTimes firingTimes
}

func (s *sender) runInhibitionChecks(ctx context.Context) {
	for delay := DispatchInterval; syncutil.Sleep(ctx, delay); {
		start := time.Now()
		if err := s.extendInhibitedFirings(ctx); err != nil { // A receiver that is no Alertmanager lists nothing, and inhibits nothing.
			s.notifier.config.Logger.Debug("Listing the inhibited alerts failed", "alertmanager", s.name, "err", err)
		}
		delay = max(DispatchInterval, listingIdleFactor*time.Since(start))
	}
}

// listLateFirings returns those that the Alertmanager has as firing and that can be extended, by the hash of their labels there.
func (s *sender) listLateFirings(now int64) map[uint64]lateFiring {
	firings, builder := map[uint64]lateFiring{}, labels.NewBuilder(labels.EmptyLabels())
	for _, outbox := range s.notifier.listOutboxes() {
		var keys []serieskey.Hash
		outbox.mutex.Lock()
		for key, shift := range outbox.log.Shifts {
			if now < shift.StartsAt+maxExtendedDuration && (!shift.HasEnded || now < shift.FiringUntil) {
				keys = append(keys, key)
			}
		}
		outbox.mutex.Unlock()
		outbox.visitStates(s, keys, func(key serieskey.Hash, state *Change) {
			if state != nil {
				firings[state.buildWithExternal(builder, state.External).Hash()] = lateFiring{outbox: outbox, key: key, startsAt: state.shift.StartsAt}
			}
		})
	}
	return firings
}

func (s *sender) extendInhibitedFirings(ctx context.Context) error {
	now := s.notifier.config.GetClusterTime().UnixMilli()
	firings, byInhibitor := s.listLateFirings(now), map[string][]lateFiring{}
	if len(firings) == 0 || s.isFailing.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := s.visitAlerts(ctx, "active=false", func(listed *gettableAlert) error {
		if firing, found := firings[listed.Labels.Hash()]; found && len(listed.Status.InhibitedBy) > 0 {
			firing.trueTimes = listed.getTrueTimes()
			byInhibitor[listed.Status.InhibitedBy[0]] = append(byInhibitor[listed.Status.InhibitedBy[0]], firing)
		}
		return nil
	})
	if len(byInhibitor) == 0 {
		return err
	}
	timing := s.readGroupTiming(ctx)
	return s.visitAlerts(ctx, "", func(inhibitor *gettableAlert) error {
		for _, firing := range byInhibitor[inhibitor.Fingerprint] {
			inhibitorTimes, inhibitedUntil := inhibitor.getTrueTimes(), inhibitor.EndsAt.UnixMilli()
			inhibitorTimes.startsAt = inhibitor.parseTime(FirstStartsAtAnnotation, inhibitorTimes.startsAt)
			if inhibitorTimes.endsAt == math.MaxInt64 { // The next check follows it further.
				inhibitedUntil = now + DispatchInterval.Milliseconds()
			}
			hasPaged := inhibitor.StartsAt.UnixMilli() >= timing.getLastInhibitingStart(firing.startsAt)
			if duration := timing.getUninhibitedDuration(firing.trueTimes, inhibitorTimes); duration > 0 && !hasPaged {
				firing.extend(inhibitedUntil + duration)
			}
		}
		return nil
	})
}

// getTrueTimes returns the end math.MaxInt64 for an alert that is not only outlasting its end.
func (a *gettableAlert) getTrueTimes() firingTimes {
	return firingTimes{a.parseTime(StartsAtAnnotation, a.StartsAt.UnixMilli()), a.parseTime(EndsAtAnnotation, math.MaxInt64)}
}

func (a *gettableAlert) parseTime(annotation string, fallback int64) int64 {
	if parsed, err := time.Parse(time.RFC3339, a.Annotations.Get(annotation)); err == nil {
		return parsed.UnixMilli()
	}
	return fallback
}

// getLastInhibitingStart returns the time before which an inhibitor can precede the first flush of a firing, on any route.
// The start of an inhibitor that is within the delay of a prompt start can do so too.
func (t groupTiming) getLastInhibitingStart(startsAt int64) int64 {
	return startsAt + max(t.maxWait, defaultMaxStartDelay.Milliseconds())
}

// getUninhibitedDuration returns how long a late firing must outlast its inhibitor to page as it would have with the true times, or 0.
func (t groupTiming) getUninhibitedDuration(firing, inhibitor firingTimes) int64 {
	firstFlush := firing.startsAt + t.wait
	isInhibitedFirst := inhibitor.startsAt < min(firing.endsAt, t.getLastInhibitingStart(firing.startsAt)) && inhibitor.endsAt > firstFlush
	// Its group has had the first flush, so it needs to last until the next.
	flushDelay, hasEnded := t.interval+DispatchInterval.Milliseconds(), firing.endsAt != math.MaxInt64
	switch {
	case firing.endsAt < firstFlush, isInhibitedFirst && !hasEnded:
		return 0
	case !hasEnded:
		return flushDelay
	case !isInhibitedFirst:
		return max(flushDelay, min(firing.endsAt-firing.startsAt, maxLateDuration))
	}
	return max(0, firing.endsAt-inhibitor.endsAt)
}

// extend keeps the alert firing in all Alertmanagers until a time, unless it has started again.
func (f lateFiring) extend(until int64) {
	o := f.outbox
	o.mutex.Lock()
	shift, until := o.log.Shifts[f.key], min(until, f.startsAt+maxExtendedDuration)
	var outdated []*delivery
	if shift.StartsAt == f.startsAt && shift.FiringUntil < until {
		shift.FiringUntil = until
		if o.log.Shifts[f.key], o.isUnsaved = shift, true; shift.HasEnded {
			outdated = slices.Collect(maps.Values(o.deliveries))
		}
	}
	for _, pending := range outdated {
		pending.markOutdated(f.key, true)
	}
	o.mutex.Unlock()
	for _, pending := range outdated {
		pending.sender.enqueue(pending)
	}
}
