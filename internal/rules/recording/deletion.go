package recording

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

var (
	// ErrDeletionPending reports a deletion that is not fully applied yet. The caller repeats it.
	ErrDeletionPending  = errid.Define("deletions-pending", errid.Unavailable)
	errDeletionPartial  = errid.Define("deletion-partial", errid.Execution)
	errDeletionTooLarge = errid.Define("document-too-large", errid.Limit)
)

const deletionTimeout = time.Minute

// Deleter deletes samples in all partitions. *ingest.Service implements it.
type Deleter interface {
	DeleteSeries(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error
	BeginDeletion(ctx context.Context, id uint64, pendingFrom int64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error
	AdmitDeletion(ctx context.Context) error
	BeginDeletions(ctx context.Context, deletions []ingest.TenantDeletion) (partialIDs []uint64, err error)
	ScheduleSavepoints(ctx context.Context) (waitSavepoints func())
	FinishDeletion(ctx context.Context, id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error
	SweepDeletions(ctx context.Context, lastID uint64, keptIDs []uint64) error
}

// DeleteSeries deletes the samples and the recorded points from minTime to maxTime, inclusive, that match any of
// matcherSets. It returns nil once every later query omits them. With isImmediate it waits for no step to be stored.
func (s *Service) DeleteSeries(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64, isImmediate bool) error {
	ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	added := Deletion{Tenant: s.Config.Tenant.GetLabelValue(), MinTime: max(minTime, ruleset.AllTimes.After), MaxTime: min(maxTime, ruleset.AllTimes.Through), IsDue: isImmediate}
	for _, matchers := range matcherSets {
		added.Selectors = append(added.Selectors, ruleset.FormatSelector(matchers))
	}
	slices.Sort(added.Selectors)
	if _, _, err := s.parseSelectors(s.GetRuleSet(), added); err != nil {
		return err
	}
	call := s.startCall(added.getKey())
	defer call.cancel()
	added.CommittedAt = call.startedAt
	if err := tenant.ConfirmAccess(ctx); err != nil {
		return call.recordFailure(err)
	} else if err := s.saveAwaitingPoints(ctx, isImmediate); err != nil {
		return call.recordFailure(err)
	} else if isApplied, err := s.submitDeletion(ctx, added); err != nil {
		return call.recordFailure(err)
	} else if isApplied {
		return nil
	}
	err := s.reportDeletion(ctx, call.key)
	if pending := s.deletions.getValue().findPending(call.key); pending != nil && !pending.HasBegun {
		call.waitSavepoints()
	}
	return err
}

// submitDeletion commits added, or joins an equal deletion. Before topology.ClusterVersion6 it applies a direct one instead.
func (s *Service) submitDeletion(ctx context.Context, added Deletion) (isApplied bool, err error) {
	// A node that cannot confirm the deletion, such as a removed one, refuses it before it has any effect.
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	if err != nil {
		return false, err
	}
	added.Watermark = published.Watermark
	reachCtx, cancel := context.WithTimeout(ctx, deletionTimeout/2)
	defer cancel()
	reach, err := s.findReach(reachCtx, published, added)
	key, hasVersion6, canWait := added.getKey(), s.hasVersion6(), s.hasVersion3()
	if err != nil && !hasVersion6 {
		return false, err
	} else if err != nil { // Without the boundaries, any sample may have a reader.
		reach = deletionReach{minTime: ruleset.MinTime, isNear: true}
	}
	added.PendingFrom = reach.minTime
	switch isRepeated := s.deletions.getValue().isCommitted(key, s.getNow()); {
	case hasVersion6:
		if !isRepeated {
			if err := s.Deleter.AdmitDeletion(ctx); err != nil {
				return false, err
			}
		}
		if added.IsDirect = !reach.isNear; added.IsDirect {
			added.PendingFrom = math.MaxInt64
		}
		added.ErasesTiles = added.IsDue && s.hasVersion8()
	case !isRepeated && (!reach.isNear || !canWait && (added.IsDue || s.isUnread(ctx, published, added, reach))):
		return true, s.sendLoggedCommand(ctx, func() error { return s.deleteDirectly(ctx, reach.matcherSets, added.MinTime, added.MaxTime) }, newLogEntry(added, added.MaxTime))
	case !canWait:
		return false, ErrDeletionPending.Errorf("nothing is deleted: recording rules can read these samples, and %w; "+
			"finish the upgrade, call a node of the earlier release, or pass an earlier end or immediate=true", ErrUpgradeInProgress)
	}
	return false, s.updateDeletions(ctx, func(next *deletionState) error {
		committed := added
		if startedAt, hasFailed := next.findFailedCall(key, s.getNow()); hasFailed {
			committed.CommittedAt = min(committed.CommittedAt, startedAt)
		}
		delete(next.FailedCalls, key)
		return next.addWithUnreadPart(committed, reach.listUnreadSelectors(), published.Number, s.getNow())
	})
}

func (s *Service) deleteDirectly(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	if err := s.Deleter.DeleteSeries(s.WithTenant(ctx), matcherSets, minTime, maxTime); err != nil {
		return err
	} else if _, err := s.Config.Cluster.WaitEpoch(ctx, 0); err != nil {
		return newUnconfirmedError(err)
	}
	return nil
}

// reportDeletion advances a committed deletion, and returns nil if it is applied. An equal call is then a new deletion.
func (s *Service) reportDeletion(ctx context.Context, key string) error {
	var err error
	if s.needsRepair(s.deletions.getValue()) && s.deletions.getValue().hasResult(key, s.getNow()) {
		if _, err := s.advanceDeletions(ctx, func(Deletion) bool { return false }); err != nil {
			return ErrDeletionPending.Errorf("the deletion is committed, but not confirmed since a forced recovery; repeat the call: %v", err)
		}
	}
	for hasAdvanced := true; hasAdvanced && s.deletions.getValue().findPending(key) != nil; {
		hasAdvanced, err = s.advanceDeletions(ctx, func(pending Deletion) bool { // The second case is its unread part.
			return pending.getKey() == key || pending.Tenant == s.Config.Tenant.GetLabelValue() && pending.PendingFrom == math.MaxInt64
		})
	}
	pending := s.deletions.getValue().findPending(key)
	if pending == nil {
		return s.takeResult(ctx, key)
	}
	var published topology.Published
	var reach deletionReach
	if err == nil {
		published, err = s.Config.Cluster.ReadEpoch(ctx)
	}
	if err == nil {
		reach, err = s.findReach(ctx, published, *pending)
	}
	if err != nil {
		return ErrDeletionPending.Errorf("the deletion is committed, but not applied yet; repeat the call: %v", err)
	}
	minWatermark, remedy := reach.getMinWatermark(*pending, published), ""
	if pending.UnconfirmedBy != 0 {
		remedy = "; it also waits, even with immediate=true, for the restore of its backup, so run that again if it was interrupted"
	} else if published.Watermark < minWatermark && minWatermark <= s.getNow() {
		remedy = "; the watermark is behind the clock, so if no sender will continue, POST /api/v1/admin/watermark?time=" + formatTime(minWatermark)
	}
	return ErrDeletionPending.Errorf("the deletion is committed; the cluster finishes it by itself, but the samples that rules can read, from %s on, stay "+
		"until the points of %.500s through %s are stored, for which the watermark must advance by up to %s%s; "+
		"repeat the call until it gets 204, or pass immediate=true to recompute those points without the samples",
		formatTime(max(pending.PendingFrom, pending.MinTime, 0)), strings.Join(reach.listAwaitedNames(), ", "), formatTime(pending.Watermark),
		time.Duration(max(minWatermark-published.Watermark, 0))*time.Millisecond, remedy)
}

// takeResult commits that the applied deletion with key is reported. A partial one stays, so that a client that repeats it deletes no more.
func (s *Service) takeResult(ctx context.Context, key string) error {
	var partialEnd int64
	now := s.getNow()
	err := s.updateDeletions(ctx, func(next *deletionState) error {
		if partialEnd = next.PartialEnds[key]; partialEnd != 0 {
			next.Results[key] = now
		} else if delete(next.Results, key); s.hasVersion6() {
			next.ReportTimes = putNewest(next.ReportTimes, key, now, func(time int64) int64 { return time })
		}
		next.pruneUnreported(now)
		return nil
	})
	switch {
	case partialEnd != 0:
		return errDeletionPartial.Errorf("the deletion has spared recent samples: some partitions were cut off from its first attempt, and have saved too many late "+
			"samples since to tell those from the earlier ones; to delete both, make a new call with end=%.3f", float64(partialEnd)/1000)
	case err != nil && s.hasVersion6():
		s.getFailedReports().putCall(key, now)
		return ErrDeletionPending.Errorf("the deletion is applied, but its result is not confirmed; repeat the call on this node, since another can take it for a new deletion: %v", err)
	}
	return err
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}
