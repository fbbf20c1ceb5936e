package recording

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/errid"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

var (
	// ErrDeletionPending reports a deletion that is not fully applied yet. The caller repeats it.
	ErrDeletionPending  = errid.Define("deletions-pending", errid.Unavailable)
	errDeletionTooLarge = errid.Define("document-too-large", errid.Limit)
)

const deletionTimeout = time.Minute

// Deleter deletes samples in all partitions. *ingest.Service implements it.
type Deleter interface {
	DeleteSeries(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error
	BeginDeletion(ctx context.Context, id uint64, pendingFrom int64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error
	FinishDeletion(ctx context.Context, id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error
	SweepDeletions(ctx context.Context, lastID uint64, keptIDs []uint64) error
}

// DeleteSeries deletes the samples and the recorded points from minTime to maxTime, inclusive, that match any of
// matcherSets. It returns nil once every later query omits them. With isImmediate it waits for no step to be stored.
func (s *Service) DeleteSeries(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64, isImmediate bool) error {
	ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	// A node that cannot confirm the deletion, such as a removed one, refuses it before it has any effect.
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	if err != nil {
		return err
	}
	added := Deletion{Tenant: s.Config.Tenant.GetLabelValue(), MinTime: max(minTime, ruleset.AllTimes.After), MaxTime: min(maxTime, ruleset.AllTimes.Through), Watermark: published.Watermark, IsDue: isImmediate}
	for _, matchers := range matcherSets {
		added.Selectors = append(added.Selectors, ruleset.FormatSelector(matchers))
	}
	slices.Sort(added.Selectors)
	key, state := added.getKey(), s.deletions.getValue()
	reach, err := s.findReach(ctx, published, added)
	if err != nil {
		return err
	}
	added.PendingFrom, added.CommittedAt = reach.minTime, s.getNow()
	isRepeated, canWait := state.findPending(key) != nil || state.hasResult(key, s.getNow()), s.hasVersion3()
	switch {
	case !isRepeated && (!reach.isNear || !canWait && (isImmediate || s.isUnread(ctx, published, added, reach))):
		return s.sendLoggedCommand(ctx, added.Selectors, added.MinTime, added.MaxTime, func() error { return s.deleteDirectly(ctx, reach.matcherSets, minTime, maxTime) })
	case !canWait:
		return ErrDeletionPending.Errorf("nothing is deleted: recording rules can read these samples, and %w; "+
			"finish the upgrade, call a node of the earlier release, or pass an earlier end or immediate=true", ErrUpgradeInProgress)
	}
	if err := s.deletions.updateValue(ctx, func(next *deletionState) error {
		return next.addWithUnreadPart(added, reach.listUnreadSelectors(), published.Number, s.getNow())
	}); err != nil {
		return err
	}
	return s.reportDeletion(ctx, key)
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
	for hasAdvanced := true; hasAdvanced && s.deletions.getValue().findPending(key) != nil; {
		hasAdvanced, err = s.advanceDeletions(ctx)
	}
	pending := s.deletions.getValue().findPending(key)
	if pending == nil {
		return s.deletions.updateValue(ctx, func(next *deletionState) error {
			delete(next.Results, key)
			return nil
		})
	}
	published, epochErr := s.Config.Cluster.ReadEpoch(ctx)
	reach, reachErr := s.findReach(ctx, published, *pending)
	if err = cmp.Or(err, epochErr, reachErr); err != nil {
		return ErrDeletionPending.Errorf("the deletion is committed, but not applied yet; repeat the call: %v", err)
	}
	minWatermark, remedy := reach.getMinWatermark(*pending, published), ""
	if pending.UnconfirmedBy != 0 {
		remedy = "; it also waits for the restore of its backup, so run that again if it was interrupted"
	} else if published.Watermark < minWatermark && minWatermark <= s.getNow() {
		remedy = "; the watermark is behind the clock, so if no sender will continue, POST /api/v1/admin/watermark?time=" + topology.FormatTime(minWatermark)
	}
	return ErrDeletionPending.Errorf("the deletion is committed; the cluster finishes it by itself, but the samples that rules can read, from %s on, stay "+
		"until the points of %.500s through %s are stored, for which the watermark must advance by up to %s%s; "+
		"repeat the call until it gets 204, or pass immediate=true to recompute those points without the samples",
		topology.FormatTime(max(pending.PendingFrom, pending.MinTime, 0)), strings.Join(reach.listAwaitedNames(), ", "), topology.FormatTime(pending.Watermark),
		time.Duration(max(minWatermark-published.Watermark, 0))*time.Millisecond, remedy)
}

func (s *Service) runDeletions(ctx context.Context) {
	s.VisitQuietEpochs(ctx, func(published topology.Published) { s.continueDeletions(ctx, published) })
}

// continueDeletions advances the pending deletions of all tenants on one node. The next epoch repeats it after an error.
func (s *Service) continueDeletions(ctx context.Context, published topology.Published) {
	state := s.deletions.getValue()
	if len(state.Pending) == 0 && !s.needsRepair(state) || s.CountPrecedingNodes() > 0 {
		return
	}
	owners := map[*Service]bool{s: true}
	for _, pending := range state.Pending {
		owners[s.findOwner(pending)] = true
	}
	var group sync.WaitGroup
	for owner := range owners {
		group.Go(func() { owner.continueOwnDeletions(ctx, published, owner == s && s.needsRepair(state)) })
	}
	group.Wait()
}

func (s *Service) continueOwnDeletions(ctx context.Context, published topology.Published, needsRepair bool) {
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	canAdvance := func(pending Deletion) bool {
		if pending.isInTransit() || published.GetSettledTime() < min(pending.Watermark, pending.MaxTime) {
			return pending.isInTransit()
		}
		reach, err := s.findReach(ctx, published, pending)
		return s.becomesStorable(published, pending) || err == nil && pending.UnconfirmedBy == 0 && !reach.hasAwaitedRules()
	}
	for hasAdvanced := needsRepair || slices.ContainsFunc(s.deletions.getValue().listPending(s.Config.Tenant), canAdvance); hasAdvanced; {
		var err error
		if hasAdvanced, err = s.advanceDeletions(ctx); err != nil && s.Context.Err() == nil {
			s.Config.Logger.Warn("A pending deletion did not advance, and is retried", "err", err)
		}
	}
}

func (s *Service) becomesStorable(published topology.Published, pending Deletion) bool {
	return pending.HeldUntil == 0 && pending.Watermark <= min(published.GetSettledTime(), s.getStoreLimit(published))
}

// findOwner returns the Service of the tenant of a deletion.
func (s *Service) findOwner(pending Deletion) *Service {
	if pending.Tenant == s.Config.Tenant.GetLabelValue() {
		return s
	}
	return s.GetTenantService(tenant.FromLabelValue(pending.Tenant))
}

// advanceDeletions takes each pending deletion of the tenant one state further, if it can.
func (s *Service) advanceDeletions(ctx context.Context) (hasAdvanced bool, err error) {
	// No query of an epoch that shows the following commands lacks this state.
	state, published, err := s.deletions.syncValue(ctx)
	if err != nil {
		return false, err
	} else if s.needsRepair(state) {
		err = s.repairDeletions(ctx, published)
		return err == nil, err
	}
	var progress deletionProgress
	var beginErr, finishErr error
	ownDeletions := state.listPending(s.Config.Tenant)
	progress.begun, beginErr = s.beginDeletions(ctx, state.listUnbegun(s.Config.Tenant))
	progress.applied, finishErr = s.finishDeletions(ctx, published, ownDeletions)
	sendErr := cmp.Or(beginErr, finishErr)
	if len(progress.begun)+len(progress.applied) > 0 {
		if published, err = s.Config.Cluster.WaitEpoch(ctx, 0); err != nil {
			return false, err
		}
	}
	for _, pending := range ownDeletions {
		isNew := slices.Contains(progress.begun, pending.ID)
		if isNew && !pending.IsRestored {
			pending.Watermark = published.Watermark
		}
		if pending.IsDue || !pending.HasBegun && !isNew {
			continue
		} else if s.becomesStorable(published, pending) {
			progress.storable = append(progress.storable, pending.ID)
		}
		reach, reachErr := s.findReach(ctx, published, pending)
		if err = cmp.Or(err, reachErr); reachErr == nil && pending.UnconfirmedBy == 0 && (!reach.hasAwaitedRules() || isNew && s.isUnread(ctx, published, pending, reach)) {
			progress.due = append(progress.due, pending.ID)
		}
	}
	if progress.epoch = published.Epoch; len(progress.begun)+len(progress.storable)+len(progress.due)+len(progress.applied) == 0 {
		return false, cmp.Or(sendErr, err)
	}
	updateErr := s.deletions.updateValue(ctx, func(next *deletionState) error {
		next.addProgress(progress, s.getNow())
		return nil
	})
	return updateErr == nil, cmp.Or(updateErr, sendErr, err)
}

// beginDeletions stops at the first error, because partitions must begin deletions in the order of their IDs.
// It reads no samples and no markers, so no error of one tenant's rules stops the deletions of another.
func (s *Service) beginDeletions(ctx context.Context, deletions []Deletion) (begunIDs []uint64, _ error) {
	for _, pending := range deletions {
		owner := s.findOwner(pending)
		matcherSets, err := owner.parseSelectors(pending)
		if err != nil {
			return begunIDs, err
		} else if pending.IsRestored { // The source has removed the earlier samples, so any such sample is a sender's.
			pending.MinTime = max(pending.MinTime, pending.PendingFrom)
		}
		if err := owner.sendLoggedCommand(ctx, pending.Selectors, pending.MinTime, min(pending.MaxTime, pending.PendingFrom-1), func() error {
			return s.Deleter.BeginDeletion(owner.WithTenant(ctx), pending.ID, pending.PendingFrom, matcherSets, pending.MinTime, cmp.Or(pending.NewestTime, pending.MaxTime))
		}); err != nil {
			return begunIDs, err
		}
		begunIDs = append(begunIDs, pending.ID)
	}
	return begunIDs, nil
}

// finishDeletions applies the due ones of the tenant's deletions, up to the first error.
func (s *Service) finishDeletions(ctx context.Context, published topology.Published, deletions []Deletion) (appliedIDs []uint64, _ error) {
	for _, pending := range deletions {
		if !pending.HasBegun || !pending.IsDue {
			continue
		}
		reach, err := s.findReach(ctx, published, pending)
		if err != nil {
			return appliedIDs, err
		} else if err := s.markDeletedPoints(ctx, published, pending, reach); err != nil {
			return appliedIDs, err
		}
		// The selected points through its watermark were stored after it began. Its samples include those of the panes that were open then.
		if err := s.sendLoggedCommand(ctx, pending.Selectors, pending.MinTime, min(pending.MaxTime, pending.Watermark+2*topology.PaneWidth), func() error {
			return s.Deleter.FinishDeletion(s.WithTenant(ctx), pending.ID, reach.pointSelectors, max(pending.MinTime, pending.PendingFrom), min(pending.MaxTime, pending.Watermark))
		}); err != nil {
			return appliedIDs, err
		}
		appliedIDs = append(appliedIDs, pending.ID)
	}
	return appliedIDs, nil
}
