package recording

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// The senders of a lost cluster can reach its replacement long before the restore begins. A step that is stored
// meanwhile lacks the backup for good, so a cluster that knows of the backup waits, and the restore names the others.

const (
	awaitedBackupKey = "awaited-backup"
	// maxBackupWait, in milliseconds, bounds the wait of a cluster that only shares a target, and so gets no restore.
	maxBackupWait = 3_600_000
)

// awaitedBackup is the document awaitedBackupKey, which all tenants share. It is zero unless the cluster began with a backup in its target.
type awaitedBackup struct {
	AwaitedBackup
	StartedAt int64 `json:"startedAt"`
}

// AwaitedBackup describes the newest backup in the target of a new cluster.
type AwaitedBackup struct {
	NewestTime int64 `json:"newestTime"`
	// Tenants holds the names of those that no restore has finished.
	Tenants []string `json:"tenants,omitempty"`
	// Retention is that of the cluster, in milliseconds.
	Retention int64 `json:"retention"`
}

// AwaitBackup does nothing in a cluster with a watermark. SkipLostAlertSteps must follow it for each tenant with rules.
func (s *Service) AwaitBackup(ctx context.Context, backup AwaitedBackup) error {
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if err != nil || published.Watermark != 0 {
		return err
	}
	return s.awaitedBackup.updateValue(ctx, func(awaited *awaitedBackup) error {
		if awaited.StartedAt == 0 {
			*awaited = awaitedBackup{backup, s.getNow()}
		}
		return nil
	})
}

// SkipLostAlertSteps starts the tenant's present and future alert rules at the time of AwaitBackup, if that was called.
// The earlier steps would read the backlog of its senders without the samples that precede it.
func (s *Service) SkipLostAlertSteps(ctx context.Context) error {
	startedAt := s.awaitedBackup.getValue().StartedAt
	if startedAt == 0 {
		return nil
	}
	return s.start.updateValue(ctx, func(start *ruleset.StartDocument) error {
		start.MinAlertTime = max(start.MinAlertTime, startedAt)
		return nil
	})
}

// SkipImportedAlertSteps precedes a change of the tenant's rules. If it has no alert rule, those that it gets start now,
// unless the watermark has reached importedAt. That is when the cluster began with an import or a restore, or 0.
func (s *Service) SkipImportedAlertSteps(ctx context.Context, importedAt int64) error {
	if importedAt == 0 || len(s.GetRuleSet().AlertsByID) > 0 {
		return nil
	}
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if err != nil || published.Watermark >= importedAt {
		return err
	}
	return s.start.updateValue(ctx, func(start *ruleset.StartDocument) error {
		start.MinAlertTime = max(start.MinAlertTime, s.getNow())
		return nil
	})
}

// awaitsBackup reports whether the steps of a name after a time stay unstored until a restore. They delay no deletion, and outlast no input.
func (s *Service) awaitsBackup(published topology.Published, recorded *ruleset.Recording, after int64) bool {
	awaited := s.awaitedBackup.getValue()
	return s.isWaitingForBackup() && published.Watermark-after < min(awaited.Retention/2, maxRefusalAge) && len(s.deletions.getValue().listPending(s.Config.Tenant)) == 0 &&
		findLastReadingTime(recorded, ruleeval.RunningRestore{NewestTime: awaited.NewestTime}) > after
}

func (s *Service) isWaitingForBackup() bool {
	awaited := s.awaitedBackup.getValue()
	return s.getNow() < awaited.StartedAt+maxBackupWait && slices.Contains(awaited.Tenants, s.Config.Tenant.String())
}

// saveAwaitingPoints precedes a deletion. An immediate one removes the unstored points of its samples. So this saves
// those that only awaitsBackup keeps unstored.
func (s *Service) saveAwaitingPoints(ctx context.Context, isImmediate bool) error {
	if !isImmediate || !s.isWaitingForBackup() || len(s.ListRunningRestores()) > 0 {
		return nil
	}
	published, err := s.Config.Cluster.WaitEpoch(ctx, 0)
	if err != nil || published.Watermark == 0 {
		return err
	}
	return s.storeAdoptedPoints(published, published.GetSettledTime())
}

// endBackupWait follows the last write of a restore.
func (s *Service) endBackupWait(ctx context.Context) error {
	if !slices.Contains(s.awaitedBackup.getValue().Tenants, s.Config.Tenant.String()) {
		return nil
	}
	return s.awaitedBackup.updateValue(ctx, func(awaited *awaitedBackup) error {
		awaited.Tenants = slices.DeleteFunc(awaited.Tenants, func(name string) bool { return name == s.Config.Tenant.String() })
		return nil
	})
}

// savePrematureNames follows saveLease, and precedes the first write of the run.
func (s *Service) savePrematureNames(ctx context.Context, restore Restore) error {
	if len(restore.Source.Names) == 0 {
		return nil
	}
	names, err := s.listPrematureNames(ctx, restore)
	if err != nil || len(names) == 0 {
		return err
	}
	return s.restores.updateValue(ctx, func(leases *restoreLeases) error {
		if lease, found := (*leases)[restore.ID]; found {
			lease.PrematureNames = slices.Compact(slices.Sorted(slices.Values(slices.Concat(lease.PrematureNames, names))))
			(*leases)[restore.ID] = lease
		}
		return nil
	})
}

// listPrematureNames returns the names of the backup's rules that this cluster has continued without it: it has stored
// points whose windows reach the backup, and has neither points nor raw inputs from before the backup's watermark.
func (s *Service) listPrematureNames(ctx context.Context, restore Restore) (names []string, _ error) {
	set := s.GetRuleSet()
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	if err != nil || published.GetSettledTime() <= restore.HistoryEnd || len(set.Recordings) == 0 {
		return nil, err
	}
	olderNames, err := s.Config.Summaries.ListLabelValues(ctx, published.Epoch, model.MetricNameLabel, summary.Selection{Tenant: s.Config.Tenant, MinTime: ruleset.MinTime, MaxTime: restore.HistoryEnd})
	if err != nil {
		return nil, err
	}
	olderNames = slices.DeleteFunc(olderNames, IsRuleMetric)
	slices.Sort(olderNames)
	readsOlderSamples := func(member *ruleset.Rule) bool {
		return slices.ContainsFunc(member.Selectors, ruleeval.RestoredLabels{model.MetricNameLabel: olderNames}.CanMatch)
	}
	for _, name := range set.RecordedNames {
		_, isShared := restore.Source.Names[name]
		_, hasInputs := findInputAge(set.Recordings[name].Rules, readsOlderSamples, map[*ruleset.Rule]int64{})
		lastTime := min(findLastReadingTime(set.Recordings[name], ruleeval.RunningRestore{Labels: restore.Labels, NewestTime: restore.NewestTime}), published.GetSettledTime())
		if !isShared || hasInputs || slices.Contains(olderNames, name) || lastTime <= restore.HistoryEnd {
			continue
		}
		selection := summary.Selection{Tenant: s.Config.Tenant, MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher(name)}}, MinTime: restore.HistoryEnd + 1, MaxTime: lastTime, Limit: 1}
		if stored, err := s.Config.Summaries.ListSeries(ctx, published.Epoch, selection); err != nil {
			return nil, err
		} else if len(stored) > 0 {
			names = append(names, name)
		}
	}
	return names, nil
}
