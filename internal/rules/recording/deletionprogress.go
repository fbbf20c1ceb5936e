package recording

import (
	"cmp"
	"context"
	"slices"

	"panedb/internal/ingest"
	"panedb/internal/partition/selection"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func (s *Service) runDeletions(ctx context.Context) {
	s.VisitQuietEpochs(ctx, func(published topology.Published) { s.continueDeletions(ctx, published) })
}

// continueDeletions saves this node's failed calls, erases its tiles, and advances the pending deletions on one node. The next epoch repeats it after an error.
func (s *Service) continueDeletions(ctx context.Context, published topology.Published) {
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	if len(s.getFailedCalls().listCalls())+len(s.getFailedReports().listCalls()) > 0 {
		_ = s.updateDeletions(ctx, func(*deletionState) error { return nil })
	}
	for owner, minEpoch := range s.deletions.getValue().TileEpochs {
		s.EraseTiles(tenant.FromLabelValue(owner), minEpoch)
	}
	needsRepair := s.needsRepair(s.deletions.getValue())
	if len(s.deletions.getValue().Pending) == 0 && !needsRepair || s.CountPrecedingNodes() > 0 {
		return
	}
	canAdvance := func(pending Deletion) bool {
		if isReady := pending.IsDirect || pending.isInTransit(); isReady || published.GetSettledTime() < min(pending.Watermark, pending.MaxTime) {
			return isReady
		}
		owner := s.findOwner(pending)
		reach, err := owner.findReach(ctx, published, pending)
		return owner.becomesStorable(published, pending) || err == nil && pending.UnconfirmedBy == 0 && !reach.hasAwaitedRules()
	}
	for hasAdvanced := needsRepair || slices.ContainsFunc(s.deletions.getValue().Pending, canAdvance); hasAdvanced; {
		var err error
		if hasAdvanced, err = s.advanceDeletions(ctx, selectAll); err != nil && s.Context.Err() == nil {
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

func selectAll(Deletion) bool { return true }

// advanceDeletions begins the new deletions of all tenants, and takes those of isSelected one state further, if it can.
func (s *Service) advanceDeletions(ctx context.Context, isSelected func(Deletion) bool) (hasAdvanced bool, err error) {
	// No query of an epoch that shows the following commands lacks this state.
	state, published, err := s.deletions.syncValue(ctx)
	if err != nil {
		return false, err
	} else if s.needsRepair(state) {
		err = s.repairDeletions(ctx, published)
		return err == nil, err
	}
	progress, sendErr := s.sendDeletionCommands(ctx, published, state.Pending, isSelected)
	if len(progress.begun)+len(progress.applied) > 0 {
		if published, err = s.Config.Cluster.WaitEpoch(ctx, 0); err != nil {
			return false, err
		}
	}
	for _, pending := range state.Pending {
		isNew := slices.Contains(progress.begun, pending.ID)
		if isNew && !pending.IsRestored {
			pending.Watermark = published.Watermark
		}
		owner := s.findOwner(pending)
		if pending.IsDue || pending.IsDirect || !isNew && (!pending.HasBegun || !isSelected(pending)) {
			continue
		} else if owner.becomesStorable(published, pending) {
			progress.storable = append(progress.storable, pending.ID)
		}
		reach, reachErr := owner.findReach(ctx, published, pending)
		if isSelected(pending) {
			err = cmp.Or(err, reachErr)
		}
		if reachErr == nil && pending.UnconfirmedBy == 0 && (!reach.hasAwaitedRules() || isNew && owner.isUnread(ctx, published, pending, reach)) {
			progress.due = append(progress.due, pending.ID)
		}
	}
	if progress.epoch = published.Epoch; len(progress.begun)+len(progress.storable)+len(progress.due)+len(progress.applied) == 0 {
		return false, cmp.Or(sendErr, err)
	}
	progress.keepsUnreported, progress.keepsRestored = s.Config.Cluster.Map().ClusterVersion >= topology.ClusterVersion7, s.hasVersion8()
	updateErr := s.deletions.updateValue(ctx, func(next *deletionState) error {
		next.addProgress(progress, s.getNow())
		return nil
	})
	return updateErr == nil, cmp.Or(updateErr, sendErr, err)
}

// sendDeletionCommands begins all deletions that have not begun, and finishes those of isSelected that are due.
// The failure of one of the latter stops no other.
func (s *Service) sendDeletionCommands(ctx context.Context, published topology.Published, deletions []Deletion, isSelected func(Deletion) bool) (progress deletionProgress, err error) {
	added := slices.DeleteFunc(slices.Clone(deletions), func(pending Deletion) bool { return pending.HasBegun })
	if progress.partial, err = s.beginDeletions(ctx, added); err != nil {
		added = nil
	}
	for _, pending := range added {
		if progress.begun = append(progress.begun, pending.ID); pending.IsDirect {
			progress.applied = append(progress.applied, pending.ID)
		}
	}
	for _, pending := range deletions {
		if !pending.HasBegun || !pending.IsDue || !isSelected(pending) {
			continue
		}
		finishErr := s.findOwner(pending).finishDeletion(ctx, published, pending)
		if err = cmp.Or(err, finishErr); finishErr == nil {
			progress.applied = append(progress.applied, pending.ID)
		}
	}
	return progress, err
}

// beginDeletions makes every partition select the samples of deletions, unless it has. It reads nothing from the
// partitions, so that one which is down delays no other.
func (s *Service) beginDeletions(ctx context.Context, deletions []Deletion) (partialIDs []uint64, _ error) {
	if len(deletions) == 0 {
		return nil, nil
	}
	var commands []ingest.TenantDeletion
	logEntries := map[*Service][]Deletion{}
	for _, pending := range deletions {
		owner := s.findOwner(pending)
		reach, _, err := owner.parseSelectors(owner.GetRuleSet(), pending)
		if err != nil {
			return nil, err
		} else if pending.IsRestored { // The source has removed the earlier samples, so any such sample is a sender's.
			pending.MinTime = max(pending.MinTime, pending.PendingFrom)
		}
		command := selection.Deletion{
			ID: pending.ID, CalledAt: pending.CommittedAt, MatcherSets: reach.matcherSets, MinTime: pending.MinTime, MaxTime: cmp.Or(pending.NewestTime, pending.MaxTime),
			PendingFrom: pending.PendingFrom, IsDirect: pending.IsDirect, IsRestored: pending.IsRestored,
		}
		if pending.PendingFrom <= pending.MaxTime {
			command.PointMatcherSets = reach.pointSelectors
		}
		if !pending.HasBegun {
			logEntries[owner] = append(logEntries[owner], newLogEntry(pending, pending.PendingFrom-1))
		} else if !s.hasVersion6() { // After a forced recovery, only their timestamps tell later samples from the selected ones.
			command.MaxTime = min(pending.MaxTime, cmp.Or(pending.NewestTime, pending.CommittedAt, pending.Watermark))
		} else { // The savepoint of that recovery follows the call, however closely.
			command.CalledAt -= selection.MaxClockSkew - 1
		}
		commands = append(commands, ingest.TenantDeletion{Deletion: command, Tenant: owner.Config.Tenant})
	}
	sendCommands := func() (err error) {
		partialIDs, err = s.sendBeginCommands(ctx, commands)
		return err
	}
	for owner, entries := range logEntries {
		sendInner := sendCommands
		sendCommands = func() error { return owner.sendLoggedCommand(ctx, sendInner, entries...) }
	}
	err := sendCommands()
	return partialIDs, err
}

func (s *Service) sendBeginCommands(ctx context.Context, commands []ingest.TenantDeletion) (partialIDs []uint64, _ error) {
	if s.hasVersion6() {
		return s.Deleter.BeginDeletions(ctx, commands)
	}
	for _, command := range commands { // It stops at the first error, because partitions must begin them in the order of their IDs.
		owner := s.findOwner(Deletion{Tenant: command.Tenant.GetLabelValue()})
		if err := s.Deleter.BeginDeletion(owner.WithTenant(ctx), command.ID, command.PendingFrom, command.MatcherSets, command.MinTime, command.MaxTime); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// finishDeletion removes the samples of a deletion of this tenant.
func (s *Service) finishDeletion(ctx context.Context, published topology.Published, pending Deletion) error {
	reach, err := s.findReach(ctx, published, pending)
	if err != nil {
		return err
	} else if err := s.markDeletedPoints(ctx, published, pending, reach); err != nil {
		return err
	} else if err := s.markOpenSeries(ctx, published, reach); err != nil {
		return err
	}
	// The selected points through its watermark were stored after it began. Its samples include those of the panes that were open then.
	return s.sendLoggedCommand(ctx, func() error {
		return s.Deleter.FinishDeletion(s.WithTenant(ctx), pending.ID, reach.pointSelectors, max(pending.MinTime, pending.PendingFrom), min(pending.MaxTime, pending.Watermark))
	}, newLogEntry(pending, pending.Watermark+2*topology.PaneWidth))
}
