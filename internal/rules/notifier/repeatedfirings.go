package notifier

import (
	"context"
	"maps"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
)

// Late samples can lengthen a firing that was too short to page, which is then sent again. Alertmanager keeps the flushed
// group of the short one for a while, and a start that joins that group waits for group_interval instead of group_wait.
// So such a firing lasts for group_interval, unless it is inhibited or silenced when group_wait has passed.

// emptyGroupLifetime is how long, in milliseconds, Alertmanager can keep a group after its last alert was flushed.
const emptyGroupLifetime = 30_000

// canJoinFlushedGroup reports whether a start at startsAt can join the group of a firing that ended before its first flush.
// The start of that firing can have arrived up to the delay of a late start after superseded.startsAt.
func (t groupTiming) canJoinFlushedGroup(superseded firingTimes, startsAt int64) bool {
	age := startsAt - superseded.startsAt
	return superseded.endsAt-superseded.startsAt <= t.maxWait && age >= t.wait && age <= t.maxWait+defaultMaxStartDelay.Milliseconds()+emptyGroupLifetime
}

// repeatedFiring is a late firing with TimeShift.superseded.
type repeatedFiring struct {
	postedFiring
	superseded firingTimes
}

// listRepeatedFirings omits those of checkedStarts, and removes from that the firings that can no longer be extended.
func (s *sender) listRepeatedFirings(now int64) (firings []repeatedFiring) {
	maps.DeleteFunc(s.checkedStarts, func(_ serieskey.Hash, startsAt int64) bool { return now >= startsAt+maxExtendedDuration })
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, outbox := range s.notifier.listOutboxes() {
		var keys []serieskey.Hash
		outbox.mutex.Lock()
		for key, shift := range outbox.log.Shifts {
			if shift.superseded != (firingTimes{}) && now < shift.StartsAt+maxExtendedDuration && s.checkedStarts[key] != shift.StartsAt {
				keys = append(keys, key)
			}
		}
		outbox.mutex.Unlock()
		outbox.visitStates(s, keys, func(key serieskey.Hash, state *Change) {
			if state != nil {
				posted := postedFiring{outbox: outbox, key: key, startsAt: state.shift.StartsAt, isLate: true, labels: state.buildWithExternal(builder, state.External)}
				firings = append(firings, repeatedFiring{posted, state.shift.superseded})
			}
		})
	}
	return firings
}

// extendRepeatedFirings checks each firing once, because an inhibitor that would have prevented its page can have ended at a later check.
func (s *sender) extendRepeatedFirings(ctx context.Context) error {
	now := s.notifier.config.GetClusterTime().UnixMilli()
	firings := s.listRepeatedFirings(now)
	if len(firings) == 0 || s.isFailing.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	root, due := s.readRootRoute(ctx), map[uint64]repeatedFiring{}
	for _, firing := range firings {
		if timing := root.findTiming(firing.labels); timing.interval >= maxExtendedDuration || !timing.canJoinFlushedGroup(firing.superseded, firing.startsAt) {
			s.checkedStarts[firing.key] = firing.startsAt
		} else if now >= firing.startsAt+timing.wait {
			s.checkedStarts[firing.key], due[firing.labels.Hash()] = firing.startsAt, firing
		}
	}
	if len(due) == 0 {
		return nil
	}
	return s.visitAlerts(ctx, "silenced=false&inhibited=false", func(listed *gettableAlert) error {
		if firing, found := due[listed.Labels.Hash()]; found && len(listed.Status.InhibitedBy) == 0 {
			firing.extend(firing.startsAt + root.findTiming(firing.labels).interval + DispatchInterval.Milliseconds())
		}
		return nil
	})
}
