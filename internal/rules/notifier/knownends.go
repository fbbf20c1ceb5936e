package notifier

import (
	"context"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
	"panedb/internal/syncutil"
)

// A resent end makes Alertmanager create and flush the alert's group, which then stays for up to 30 s. A start that joins
// that group waits for group_interval instead of group_wait, and a shorter firing never pages. So shortly before
// a resend, the node finds the ends that Alertmanager does not need: it has not restarted, and does not list their alerts.

// maxFilteredNames keeps the URL of a listing short.
const maxFilteredNames = 64

// plainNames needs no escape in a matcher of any version of Alertmanager.
var plainNames = regexp.MustCompile(`^[\w:|-]+$`)

// sentEnd is an end that the Alertmanager has acknowledged, and that is in the past.
type sentEnd struct {
	outbox  *Outbox
	key     serieskey.Hash
	labels  labels.Labels
	firedAt int64
}

func (s *sender) runEndChecks(ctx context.Context) {
	for syncutil.Sleep(ctx, DispatchInterval) {
		if err := s.markKnownEnds(ctx); err != nil { // They are all resent.
			s.notifier.config.Logger.Debug("Listing the alerts that have ended failed", "alertmanager", s.name, "err", err)
		}
	}
}

// listEndsBeforeResend returns those of the outboxes whose next resend can precede the next check.
func (s *sender) listEndsBeforeResend() (ends []sentEnd) {
	now, builder := s.notifier.config.GetClusterTime().UnixMilli(), labels.NewBuilder(labels.EmptyLabels())
	for _, outbox := range s.notifier.listOutboxes() {
		if !outbox.isResendDue(s.notifier.config.GetClock().Add(2 * DispatchInterval)) {
			continue
		}
		outbox.mutex.Lock()
		keys := slices.Collect(maps.Keys(outbox.log.RecentEnds))
		if pending := outbox.deliveries[s]; pending != nil {
			keys = slices.DeleteFunc(keys, func(key serieskey.Hash) bool { return pending.knownEnds[key] })
		}
		outbox.mutex.Unlock()
		outbox.visitStates(s, keys, func(key serieskey.Hash, state *Change) {
			if state != nil && state.isEnd() && state.shift.FiringUntil < now {
				ends = append(ends, sentEnd{outbox, key, state.buildWithExternal(builder, state.External), state.FiredAt})
			}
		})
	}
	return ends
}

// markKnownEnds sets delivery.knownEnds.
func (s *sender) markKnownEnds(ctx context.Context) error {
	ends := s.listEndsBeforeResend()
	if len(ends) == 0 || s.isFailing.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, DispatchInterval)
	defer cancel()
	status, err := s.readStatus(ctx)
	// The whole firing is the margin for Alertmanager's clock.
	ends = slices.DeleteFunc(ends, func(end sentEnd) bool {
		return status.StartedAt.IsZero() || status.StartedAt.After(time.UnixMilli(end.firedAt))
	})
	if err != nil || len(ends) == 0 {
		return err
	}
	names, isListed, query := map[string]bool{}, map[uint64]bool{}, url.Values{}
	for _, end := range ends {
		names[end.labels.Get(model.AlertNameLabel)] = true
	}
	if pattern := strings.Join(slices.Sorted(maps.Keys(names)), "|"); len(names) <= maxFilteredNames && plainNames.MatchString(pattern) {
		query.Set("filter", model.AlertNameLabel+`=~"`+pattern+`"`)
	}
	err = s.visitAlerts(ctx, query.Encode(), func(listed *gettableAlert) error {
		isListed[listed.Labels.Hash()] = true
		return nil
	})
	if err != nil {
		return err
	}
	for _, end := range ends {
		end.outbox.mutex.Lock()
		if pending := end.outbox.deliveries[s]; pending != nil && !isListed[end.labels.Hash()] {
			pending.knownEnds[end.key] = true
		}
		end.outbox.mutex.Unlock()
	}
	return nil
}
