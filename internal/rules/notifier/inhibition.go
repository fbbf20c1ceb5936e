package notifier

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
	"panedb/internal/syncutil"
)

// Late firings all begin now, so in Alertmanager they overlap alerts that they never overlapped, and those can inhibit them.
// Only Alertmanager knows its inhibit rules, and the alerts of all nodes. So a node with late firings asks it what inhibits
// them. If the true times of both would have let one page, that one stays firing until Alertmanager can page it.
// Any node can have sent such an inhibitor, so a node does so for its prompt firings too: after each start, and while a late one inhibits them.

const (
	// maxExtendedDuration, in milliseconds, bounds such a firing from its posted start. Its inhibitor can last for maxLateDuration.
	maxExtendedDuration = 2 * maxLateDuration
	// listingIdleFactor is the least ratio of idle to busy time of the checks, since a list can be long.
	listingIdleFactor = 9
	// promptCheckDuration, in milliseconds, is how long a start, or the sight of a late inhibitor, makes the checks cover prompt firings.
	promptCheckDuration = 90_000
)

// promptChecks limits the listings for prompt firings, which a healthy cluster has all the time. Its times are in Unix milliseconds.
type promptChecks struct {
	mutex sync.Mutex
	until int64
	// harmlessUntil holds, by fingerprint, the inhibitors that were not late when they were last listed.
	harmlessUntil map[string]int64
}

func (c *promptChecks) extend(now int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.until = max(c.until, now+promptCheckDuration)
}

// prepareCheck reports whether prompt firings are covered, and returns the inhibitors that cannot delay their pages.
func (c *promptChecks) prepareCheck(now int64) (isDue bool, harmless map[string]int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.harmlessUntil, func(_ string, until int64) bool { return until <= now })
	return now < c.until, maps.Clone(c.harmlessUntil)
}

func (c *promptChecks) observeInhibitor(inhibitor *gettableAlert, now int64) {
	if inhibitor.Annotations.Has(StartsAtAnnotation) || inhibitor.Annotations.Has(EndsAtAnnotation) {
		if now < inhibitor.StartsAt.UnixMilli()+maxExtendedDuration {
			c.extend(now)
		}
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.harmlessUntil == nil {
		c.harmlessUntil = map[string]int64{}
	}
	c.harmlessUntil[inhibitor.Fingerprint] = now + ResendInterval.Milliseconds()
}

// postedFiring is the last firing of an alert, which Alertmanager has with the start startsAt.
type postedFiring struct {
	outbox   *Outbox
	key      serieskey.Hash
	startsAt int64
	isLate   bool
	// These are as Alertmanager lists them.
	labels    labels.Labels
	trueTimes firingTimes
}

func (s *sender) runInhibitionChecks(ctx context.Context) {
	for delay := DispatchInterval; syncutil.Sleep(ctx, delay); {
		start := time.Now()
		if err := s.extendInhibitedFirings(ctx); err != nil { // A receiver that is no Alertmanager lists nothing, and inhibits nothing.
			s.notifier.config.Logger.Debug("Listing the inhibited alerts failed", "alertmanager", s.name, "err", err)
		}
		if err := s.extendRepeatedFirings(ctx); err != nil {
			s.notifier.config.Logger.Debug("Listing the active alerts failed", "alertmanager", s.name, "err", err)
		}
		delay = max(DispatchInterval, listingIdleFactor*time.Since(start))
	}
}

// listExtensibleFirings returns those that the Alertmanager has as firing and that can be extended, by the hash of their labels there.
func (s *sender) listExtensibleFirings(now int64, includesPrompt bool) map[uint64]postedFiring {
	keys := map[*Outbox][]serieskey.Hash{}
	for _, outbox := range s.notifier.listOutboxes() {
		keys[outbox] = nil
		outbox.mutex.Lock()
		for key, shift := range outbox.log.Shifts {
			if now < shift.StartsAt+maxExtendedDuration && (!shift.HasEnded || now < shift.FiringUntil) {
				keys[outbox], includesPrompt = append(keys[outbox], key), includesPrompt || shift.HasEnded
			}
		}
		outbox.mutex.Unlock()
	}
	firings, builder := map[uint64]postedFiring{}, labels.NewBuilder(labels.EmptyLabels())
	for outbox, listed := range keys {
		if includesPrompt {
			listed = append(listed, outbox.config.Source.ListFiringKeys()...)
		}
		outbox.visitStates(s, listed, func(key serieskey.Hash, state *Change) {
			if state == nil {
				return
			}
			firing := postedFiring{outbox: outbox, key: key, startsAt: state.shift.StartsAt, isLate: state.shift.StartsAt != 0}
			firings[state.buildWithExternal(builder, state.External).Hash()] = firing
		})
	}
	return firings
}

func (s *sender) extendInhibitedFirings(ctx context.Context) error {
	now := s.notifier.config.GetClusterTime().UnixMilli()
	includesPrompt, harmless := s.promptChecks.prepareCheck(now)
	firings, byInhibitor := s.listExtensibleFirings(now, includesPrompt), map[string][]postedFiring{}
	if len(firings) == 0 || s.isFailing.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := s.visitAlerts(ctx, "active=false", func(listed *gettableAlert) error {
		if firing, found := firings[listed.Labels.Hash()]; found && len(listed.Status.InhibitedBy) > 0 && (firing.isLate || harmless[listed.Status.InhibitedBy[0]] == 0) {
			if firing.labels, firing.trueTimes = listed.Labels, listed.getTrueTimes(); !firing.isLate {
				firing.startsAt = firing.trueTimes.startsAt
			}
			byInhibitor[listed.Status.InhibitedBy[0]] = append(byInhibitor[listed.Status.InhibitedBy[0]], firing)
		}
		return nil
	})
	if len(byInhibitor) == 0 {
		return err
	}
	root := s.readRootRoute(ctx)
	return s.visitAlerts(ctx, "", func(inhibitor *gettableAlert) error {
		if len(byInhibitor[inhibitor.Fingerprint]) > 0 {
			s.promptChecks.observeInhibitor(inhibitor, now)
		}
		for _, firing := range byInhibitor[inhibitor.Fingerprint] {
			timing, inhibitedUntil := root.findTiming(firing.labels), inhibitor.EndsAt.UnixMilli()
			hasInhibitorEnded := inhibitor.getTrueTimes().endsAt != math.MaxInt64
			if !hasInhibitorEnded { // The next check follows it further.
				inhibitedUntil = now + DispatchInterval.Milliseconds()
			}
			hasPaged := inhibitor.StartsAt.UnixMilli() >= timing.getLastInhibitingStart(firing.startsAt)
			if duration := timing.getUninhibitedDuration(firing.trueTimes, inhibitor.listTrueFirings(), now); duration > 0 && !hasPaged && (firing.isLate || hasInhibitorEnded) {
				firing.extend(inhibitedUntil + duration)
			}
		}
		return nil
	})
}

// getTrueTimes returns the end math.MaxInt64 for an alert that is not only outlasting its end.
func (a *gettableAlert) getTrueTimes() firingTimes {
	return firingTimes{parseTime(a.Annotations.Get(StartsAtAnnotation), a.StartsAt.UnixMilli()), parseTime(a.Annotations.Get(EndsAtAnnotation), math.MaxInt64)}
}

// listTrueFirings returns, in order, the firings that the alert stands for.
func (a *gettableAlert) listTrueFirings() (firings []firingTimes) {
	last := a.getTrueTimes()
	last.startsAt = parseTime(a.Annotations.Get(FirstStartsAtAnnotation), last.startsAt)
	for pause := range strings.FieldsSeq(a.Annotations.Get(PausesAnnotation)) {
		end, nextStart, _ := strings.Cut(pause, "/")
		firings, last.startsAt = append(firings, firingTimes{last.startsAt, parseTime(end, last.startsAt)}), parseTime(nextStart, last.startsAt)
	}
	return append(firings, last)
}

func parseTime(text string, fallback int64) int64 {
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		return parsed.UnixMilli()
	}
	return fallback
}

// getLastInhibitingStart returns the posted start before which an inhibitor can have preceded the first flush
// of a firing, on any of its routes. That of a prompt inhibitor can precede its arrival by up to the delay of a late start.
func (t groupTiming) getLastInhibitingStart(startsAt int64) int64 {
	return startsAt + max(t.maxWait, defaultMaxStartDelay.Milliseconds())
}

// getUninhibitedDuration returns how long a firing must outlast its inhibitor to page as it would have with the true times, or 0.
func (t groupTiming) getUninhibitedDuration(firing firingTimes, inhibitors []firingTimes, now int64) int64 {
	firstFlush := firing.startsAt + t.wait
	index := slices.IndexFunc(inhibitors, func(inhibitor firingTimes) bool {
		return inhibitor.startsAt < min(firing.endsAt, firing.startsAt+max(t.maxWait, 1)) && inhibitor.endsAt > firstFlush
	})
	// Its group has had the first flush, so it needs to last until the next.
	flushDelay, endsAt := t.interval+DispatchInterval.Milliseconds(), min(firing.endsAt, now)
	switch {
	case endsAt < firstFlush:
		return 0
	case index < 0 && firing.endsAt == math.MaxInt64:
		return flushDelay
	case index < 0:
		return max(flushDelay, min(endsAt-firing.startsAt, maxLateDuration))
	}
	inhibitedUntil := inhibitors[index].endsAt
	for _, next := range inhibitors[index+1:] {
		if min(next.startsAt, endsAt)-inhibitedUntil >= t.interval { // That pause has had a flush.
			return flushDelay
		} else if next.startsAt < endsAt {
			inhibitedUntil = next.endsAt
		}
	}
	return max(0, endsAt-inhibitedUntil)
}

// extend keeps the alert firing in all Alertmanagers until a time, unless it has started again.
func (f postedFiring) extend(until int64) {
	o := f.outbox
	o.mutex.Lock()
	shift, until := o.log.Shifts[f.key], min(until, f.startsAt+maxExtendedDuration)
	var outdated []*delivery
	if _, hasChanged := o.lastSequences[f.key]; !f.isLate && shift.StartsAt == 0 && !hasChanged && o.log.RecentEnds[f.key] == nil {
		shift.StartsAt, shift.HasEnded = f.startsAt, false // Its end is then sent like that of a late firing.
	}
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
