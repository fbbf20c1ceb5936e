package recording

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const (
	restoresKey = "restores"
	// leaseDuration is how long, in milliseconds, a restore counts as running after its last request. It exceeds the retries of the command.
	leaseDuration   = 600_000
	renewalInterval = 60_000
)

// restoreLeases is the document restoresKey. It holds the unfinished restores, by Restore.ID, and needs topology.ClusterVersion3.
type restoreLeases map[int64]restoreLease

type restoreLease struct {
	RenewedAt  int64 `json:"renewedAt"`
	NewestTime int64 `json:"newestTime"`
	// IsSettled reports that the backup ends before the lookback of every unstored step, so that it holds only
	// the names of readsRunningRestore. No step is stored while any other restore runs.
	IsSettled bool `json:"isSettled,omitempty"`
	// AddedGroups holds the ruleset.HashGroup of each group that the restore gives its tenant. It needs topology.ClusterVersion6.
	AddedGroups []string `json:"addedGroups,omitempty"`
	// Labels is that of Restore.
	Labels ruleeval.RestoredLabels `json:"labels,omitempty"`
	// PrematureNames holds the results of listPrematureNames in all runs.
	PrematureNames []string `json:"prematureNames,omitempty"`
}

func (l restoreLease) isRunning(now int64) bool { return now < l.RenewedAt+leaseDuration }

// hasUnsettledLease reports whether a restore without IsSettled is running.
func (l restoreLeases) hasUnsettledLease(now int64) bool {
	for _, lease := range l {
		if lease.isRunning(now) && !lease.IsSettled {
			return true
		}
	}
	return false
}

// ListRunningRestores returns them by Restore.ID.
func (s *Service) ListRunningRestores() map[int64]ruleeval.RunningRestore {
	restores := map[int64]ruleeval.RunningRestore{}
	for id, lease := range *s.restores.getValue() {
		if lease.isRunning(s.getNow()) {
			restores[id] = ruleeval.RunningRestore{Labels: lease.Labels, NewestTime: lease.NewestTime}
		}
	}
	return restores
}

// readsRunningRestore reports whether a step of a name after a time can read a sample that a restore may have yet to send.
func (s *Service) readsRunningRestore(recorded *ruleset.Recording, after int64) bool {
	for _, restore := range s.ListRunningRestores() {
		if findLastReadingTime(recorded, restore) > after {
			return true
		}
	}
	return false
}

// findLastReadingTime returns the time after which no step of a name can read a sample of restore, or math.MinInt64.
func findLastReadingTime(recorded *ruleset.Recording, restore ruleeval.RunningRestore) int64 {
	readsBackup := func(member *ruleset.Rule) bool { return slices.ContainsFunc(member.Selectors, restore.Labels.CanMatch) }
	if age, isRead := findInputAge(recorded.Rules, readsBackup, map[*ruleset.Rule]int64{}); isRead {
		return restore.NewestTime + age
	}
	return math.MinInt64
}

// Restore describes one run of a restore.
type Restore struct {
	// ID is equal for the runs of one backup.
	ID int64 `json:"id"`
	// HistoryEnd is the time through which the source has evaluated its rules. NewestTime is the backup's newest timestamp.
	HistoryEnd int64 `json:"historyEnd"`
	NewestTime int64 `json:"newestTime"`
	// SkipsHistory is that of the run's ImportPlan.
	SkipsHistory bool        `json:"skipsHistory"`
	Source       BackupState `json:"source"`
	// SourceID identifies the cluster of the backup, or is empty.
	SourceID string `json:"sourceId,omitempty"`
	// Labels describes the series that the run sends. It needs topology.ClusterVersion6.
	Labels ruleeval.RestoredLabels `json:"labels,omitempty"`
}

// Adoption describes the unfinished restore that a cluster has adopted. That may have sent samples of
// the source's deletions after LastDeletionID, so a later run must restore those deletions, even if it is not adopted.
type Adoption struct {
	RestoreID      int64  `json:"restoreId"`
	LastDeletionID uint64 `json:"lastDeletionId"`
}

// BeginRestore precedes the first write of a restore. If isAdopted, the cluster computes the unstored points of the
// source itself. The restore then omits those, and calls RestoreDeletion for each of the source's pending deletions.
func (s *Service) BeginRestore(ctx context.Context, restore Restore) (isAdopted bool, err error) {
	if restore.SkipsHistory {
		err = s.updateStart(ctx, func(published topology.Published, start *ruleset.StartDocument) error {
			err := s.moveStart(ctx, published, start, restore.HistoryEnd, 0)
			if start.RestoredThrough = max(start.RestoredThrough, restore.NewestTime); published.Watermark == 0 && s.hasVersion3() {
				isAdopted = len(restore.Source.Definitions) > 0 && start.RecordingSince == restore.HistoryEnd
				if start.AdoptedSourceID = ""; isAdopted {
					start.AdoptedSourceID = restore.SourceID
				}
				if start.Names, start.IsAdopted = nil, isAdopted; isAdopted || len(restore.Source.Definitions) == 0 {
					start.Names = restore.Source.Names
				}
			}
			return err
		})
	}
	if err == nil && isAdopted {
		err = s.AdoptRules(ctx, restore.Source.RecordingRules, restore.HistoryEnd, s.GetClusterTime())
	}
	if err == nil && isAdopted && len(restore.Source.Deletions) > 0 {
		err = s.deletions.updateValue(ctx, func(next *deletionState) error {
			if next.getAdoption(s.Config.Tenant).RestoreID != restore.ID {
				next.setAdoption(s.Config.Tenant, Adoption{RestoreID: restore.ID})
			}
			return nil
		})
	}
	if err == nil {
		err = s.restoreResults(ctx, restore)
	}
	if err == nil && s.hasVersion3() {
		err = s.acquireLease(ctx, restore)
	}
	if err == nil && s.hasVersion3() && !isAdopted {
		err = s.savePrematureNames(ctx, restore)
	}
	return isAdopted, err
}

func (s *Service) acquireLease(ctx context.Context, restore Restore) error {
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	oldestUnstored := published.GetSettledTime()
	for _, recorded := range s.GetRuleSet().Recordings {
		if err == nil && published.Watermark != 0 {
			var boundary int64
			boundary, err = s.getOldestBoundary(ctx, published, recorded)
			oldestUnstored = min(oldestUnstored, boundary)
		}
	}
	if err == nil {
		err = s.raiseImportedTimes(ctx, published, restore.Source.ImportedTimes)
	}
	if err == nil {
		err = s.addRestoredSteps(ctx, restore.Source.Steps)
	}
	if err != nil {
		return err
	}
	return s.saveLease(ctx, restore, restore.NewestTime+topology.LookbackDelta <= oldestUnstored, nil)
}

// AnnounceGroups precedes the addition of groups by a restore. Their rules store no step before it has sent their inputs.
func (s *Service) AnnounceGroups(ctx context.Context, restore Restore, groupHashes []string) error {
	if s.Config.Cluster.Map().ClusterVersion < topology.ClusterVersion6 {
		groupHashes = nil
	}
	return s.saveLease(ctx, restore, false, groupHashes)
}

// DescribeRestoredHistory precedes the addition of groups by a restore, and its first write.
func (s *Service) DescribeRestoredHistory(ctx context.Context, restore Restore) (ruleset.RestoredHistory, error) {
	history := ruleset.RestoredHistory{End: restore.HistoryEnd, HasDeletions: len(restore.Source.Deletions) > 0, Rules: restore.Source.RecordingRules, Names: restore.Source.Names}
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	times := ruleset.TimeRange{After: restore.HistoryEnd - published.GetLateness(), Through: min(restore.HistoryEnd, published.Watermark)}
	if err == nil && len(history.Names) > 0 && restore.HistoryEnd != 0 && times.After < times.Through {
		history.HasLateSamples, err = s.hasClientSamples(ctx, published, s.GetRuleSet(), times)
	}
	if err == nil && history.HasLateSamples {
		history.HasLateSamples, err = s.canKeepInputs(ctx, published, restore.Source.RecordingRules, times.After)
	}
	return history, err
}

// canKeepInputs reports whether the inputs of the steps of rules after a time are at least ruleset.MaxBacklog from their expiry.
func (s *Service) canKeepInputs(ctx context.Context, published topology.Published, rules ruleset.RecordingRules, after int64) (bool, error) {
	set, err := ruleset.NewSet(ruleset.Document{Rules: rules.Definitions, OffsetsSince: rules.OffsetsSince})
	if err != nil {
		return false, err
	}
	stored, err := s.getHistory(ctx, published)
	if err != nil {
		return false, err
	}
	return !slices.ContainsFunc(set.AllRules, func(member *ruleset.Rule) bool {
		return after-member.GetMaxInputAge()-ruleset.MaxBacklog < stored.minTime
	}), nil
}

// ReserveRestore holds the rules for a restore of any samples so far, until its BeginRestore describes them.
func (s *Service) ReserveRestore(ctx context.Context, id int64) error {
	return s.saveLease(ctx, Restore{ID: id, NewestTime: s.getNow()}, false, nil)
}

// FindRestore reads the local copy of a tenant's lease, and returns the groupHashes of its calls of AnnounceGroups.
func (s *Service) FindRestore(owner tenant.ID, id int64) (groupHashes []string, isFound bool) {
	lease, isFound := s.getTenantLeases(owner)[id]
	return lease.AddedGroups, isFound
}

// RevertAdoption removes the rules and the boundaries that BeginRestore has taken from a backup, unless the cluster has a watermark.
func (s *Service) RevertAdoption(ctx context.Context) error {
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	if err != nil || published.Watermark != 0 {
		return err
	} else if s.start.getValue().IsAdopted {
		if err := s.AdoptRules(ctx, ruleset.RecordingRules{}, 0, s.GetClusterTime()); err != nil {
			return err
		}
	}
	return s.updateStart(ctx, func(_ topology.Published, start *ruleset.StartDocument) error {
		start.Names, start.IsAdopted, start.AdoptedSourceID = nil, false, ""
		return nil
	})
}

func (s *Service) saveLease(ctx context.Context, restore Restore, isSettled bool, groupHashes []string) error {
	err := s.restores.updateValue(ctx, func(leases *restoreLeases) error {
		addedGroups := slices.Compact(slices.Sorted(slices.Values(slices.Concat((*leases)[restore.ID].AddedGroups, groupHashes))))
		next := restoreLeases{restore.ID: {s.getNow(), restore.NewestTime, isSettled, addedGroups, restore.Labels, (*leases)[restore.ID].PrematureNames}}
		for id, lease := range *leases {
			if id != restore.ID && s.getNow() < lease.RenewedAt+ruleset.MaxBacklog {
				next[id] = lease
			}
		}
		*leases = next
		return nil
	})
	if err != nil {
		return err
	}
	return s.Appender.FenceWrites(ctx)
}

// RenewRestore precedes each write of a restore.
func (s *Service) RenewRestore(ctx context.Context, id int64) error {
	if len(*s.restores.getValue()) == 0 {
		return nil
	}
	return s.restores.updateValue(ctx, func(leases *restoreLeases) error {
		if lease, found := (*leases)[id]; found && s.getNow() >= lease.RenewedAt+renewalInterval {
			lease.RenewedAt = s.getNow()
			(*leases)[id] = lease
		}
		return nil
	})
}

// FinishRestore follows the last write of a restore.
func (s *Service) FinishRestore(ctx context.Context, id int64) error {
	leases, published, err := s.restores.syncValue(ctx)
	if _, found := (*leases)[id]; err != nil || !found {
		return err
	}
	// A node can learn of the end before it has an epoch with all restored samples.
	err = s.deletions.updateValue(ctx, func(next *deletionState) error {
		next.AppliedEpoch = max(next.AppliedEpoch, published.Number)
		if next.getAdoption(s.Config.Tenant).RestoreID == id {
			next.setAdoption(s.Config.Tenant, Adoption{})
		}
		return nil
	})
	if err == nil {
		err = s.endBackupWait(ctx)
	}
	if err != nil {
		return err
	}
	return s.restores.updateValue(ctx, func(leases *restoreLeases) error {
		delete(*leases, id)
		return nil
	})
}

// RestoreDeletion makes a deletion of an adopted backup pending, for the samples that are restored so far.
func (s *Service) RestoreDeletion(ctx context.Context, restored Deletion) error {
	state, published, err := s.deletions.syncValue(ctx)
	if err != nil {
		return err
	} else if _, err := compiler.Parser().ParseMetricSelectors(restored.Selectors); err != nil || !s.GetRuleSet().Start.IsAdopted && state.getAdoption(s.Config.Tenant).RestoreID == 0 {
		return cmp.Or(err, errors.New("the cluster has adopted no backup"))
	}
	restored.Tenant, restored.HasBegun, restored.IsRestored, restored.HeldUntil = s.Config.Tenant.GetLabelValue(), false, true, 0
	restored.CommittedAt, restored.IsDue, restored.ErasesTiles = s.getNow(), false, false
	err = s.deletions.updateValue(ctx, func(next *deletionState) error {
		adoption := next.getAdoption(s.Config.Tenant)
		if adoption.RestoreID != 0 && restored.ID <= adoption.LastDeletionID {
			return nil
		}
		next.setAdoption(s.Config.Tenant, Adoption{adoption.RestoreID, restored.ID})
		return next.appendRestored(restored, published.Number) // An equal one has begun before these samples arrived.
	})
	for err == nil && slices.ContainsFunc(s.deletions.getValue().listPending(s.Config.Tenant), func(pending Deletion) bool { return !pending.HasBegun }) {
		_, err = s.advanceDeletions(ctx, func(Deletion) bool { return false })
	}
	return err
}

// ConfirmDeletion lets a restored deletion finish. The senders' samples that it has selected must have been written again.
func (s *Service) ConfirmDeletion(ctx context.Context, id uint64) error {
	if _, _, err := s.deletions.syncValue(ctx); err != nil {
		return err
	}
	return s.deletions.updateValue(ctx, func(next *deletionState) error {
		for index := range next.Pending {
			if next.Pending[index].ID == id {
				next.Pending[index].UnconfirmedBy = 0
			}
		}
		return nil
	})
}

// RefreshBoundaries makes NewComputedFilter see the boundaries of a new epoch. Cached markers can be a pane old.
func (s *Service) RefreshBoundaries(ctx context.Context) error {
	published, err := s.Config.Cluster.WaitEpoch(ctx, 0)
	if err == nil && published.Watermark != 0 && len(s.GetRuleSet().Recordings) > 0 {
		_, err = s.readMarkers(ctx, published)
	}
	return err
}

// NewComputedFilter returns a function that reports whether the rules have yet to store the step of a series at a time.
// It is false for a stale marker at the first step of a rule, which has no earlier step to compute that from.
func (s *Service) NewComputedFilter(ctx context.Context, series labels.Labels) (isComputed func(time int64, isStaleMarker bool) bool, err error) {
	ranges := map[*ruleset.Rule]ruleset.TimeRange{}
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if recorded := s.GetRuleSet().Recordings[series.Get(model.MetricNameLabel)]; err == nil && recorded != nil {
		for _, member := range recorded.Rules {
			unstored := ruleset.TimeRange{After: member.Since, Through: cmp.Or(member.Recorded.EndTime, ruleset.AllTimes.Through)}
			if published.Watermark != 0 {
				if unstored.After, err = s.GetBoundary(ctx, published, member); err != nil {
					return nil, err
				}
			}
			if unstored.After != 0 && member.HasRecorded(series) {
				ranges[member] = unstored
			}
		}
	}
	return func(time int64, isStaleMarker bool) bool {
		for member, unstored := range ranges {
			isFirstMarker := isStaleMarker && time <= member.Since+member.StepInterval
			if time > unstored.After && time <= unstored.Through && !isFirstMarker && !isFrozen(member, series, time) {
				return true
			}
		}
		return false
	}, err
}
