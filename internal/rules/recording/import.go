package recording

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/ingest"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// SampleRange selects the samples from MinTime to MaxTime, inclusive, that match any of Selectors.
type SampleRange struct {
	Selectors []string `json:"selectors"`
	MinTime   int64    `json:"minTime"`
	MaxTime   int64    `json:"maxTime"`
	// Reason says why a range of ImportPlan.Refused is refused, and for how long.
	Reason string `json:"reason,omitempty"`
	// ExemptSourceID, unless it is empty, is a Restore.SourceID to which that does not apply.
	ExemptSourceID string `json:"exemptSourceId,omitempty"`
}

// ImportPlan orders an import or a restore with the other changes of recorded points. It holds for the whole run.
type ImportPlan struct {
	// SkipsHistory reports that no sender has written yet, so that the run calls SkipHistory.
	SkipsHistory bool `json:"skipsHistory"`
	// The run must not start if it has a sample in Refused.
	Refused []SampleRange `json:"refused"`
	// An import sends the samples in Deferred last, when the unstored steps show which of them the rules record from its other samples.
	Deferred []SampleRange `json:"deferred,omitempty"`
	// Adoption lets another run of an adopted restore continue with its pending deletions.
	Adoption Adoption `json:"adoption,omitzero"`
	// AdoptedWatermark, unless it is 0, is that of the backup whose unstored points the rules compute themselves.
	AdoptedWatermark int64 `json:"adoptedWatermark,omitempty"`
	// HasUnconfirmedDeletions reports a deletion with an UnconfirmedBy.
	HasUnconfirmedDeletions bool `json:"hasUnconfirmedDeletions,omitempty"`
	// UnfinishedIDs holds the Restore.ID of each restore that has begun and not finished.
	UnfinishedIDs []int64 `json:"unfinishedIds,omitempty"`
	// PrematureNames holds, by those IDs, the recorded names of which the cluster had stored points without the backup's samples.
	PrematureNames map[int64][]string `json:"prematureNames,omitempty"`
}

// PlanImport precedes an import or a restore.
func (s *Service) PlanImport(ctx context.Context) (plan ImportPlan, err error) {
	deletions, published, err := s.deletions.syncValue(ctx)
	plan = ImportPlan{SkipsHistory: published.Watermark == 0, Adoption: deletions.getAdoption(s.Config.Tenant), UnfinishedIDs: slices.Sorted(maps.Keys(*s.restores.getValue()))}
	plan.PrematureNames = map[int64][]string{}
	for id, lease := range *s.restores.getValue() {
		plan.PrematureNames[id] = lease.PrematureNames
	}
	plan.AdoptedWatermark = s.start.getValue().GetAdoptedWatermark()
	plan.HasUnconfirmedDeletions = slices.ContainsFunc(deletions.listPending(s.Config.Tenant), func(pending Deletion) bool { return pending.UnconfirmedBy != 0 })
	if err != nil || plan.SkipsHistory {
		return plan, err
	}
	for _, pending := range deletions.listPending(s.Config.Tenant) {
		if !pending.IsRestored {
			plan.Refused = append(plan.Refused, SampleRange{
				Selectors: pending.Selectors, MinTime: max(pending.MinTime, pending.PendingFrom), MaxTime: pending.MaxTime,
				Reason: "a pending deletion could remove it; repeat that deletion until it gets 204",
			})
		}
	}
	set := s.GetRuleSet()
	if len(set.RecordedNames) > 0 {
		selector := ruleset.FormatSelector([]*labels.Matcher{rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, set.RecordedNames)})
		plan.Deferred = []SampleRange{{Selectors: []string{selector}, MinTime: published.GetSettledTime() - maxStoreRange, MaxTime: math.MaxInt64}}
	}
	if set.Start.AlertSince == 0 {
		return plan, nil
	}
	hasSenders, err := s.hasSenderSamples(ctx, published, set)
	plan.SkipsHistory = !hasSenders
	for i := 0; err == nil && hasSenders && i < len(set.RecordedNames); i++ {
		var boundary int64
		name := set.RecordedNames[i]
		if boundary, err = s.getOldestBoundary(ctx, published, set.Recordings[name]); boundary < set.Start.AlertSince {
			plan.Refused = append(plan.Refused, SampleRange{
				[]string{ruleset.FormatSelector([]*labels.Matcher{ruleset.NewNameMatcher(name)})}, max(boundary, set.Start.RecordingSince) + 1, set.Start.AlertSince,
				"the cluster's rules would record those times too; run the command again once they are stored, when the watermark has reached " +
					formatTime(set.Start.AlertSince+published.GetLateness()+storeInterval),
				findExemptSource(set, name),
			})
		}
	}
	return plan, err
}

// findExemptSource returns the adopted source, whose points are those of the cluster's rules, unless another rule has taken an adopted name over at the adoption or later.
func findExemptSource(set *ruleset.Set, name string) string {
	if _, isRestored := set.Start.Names[name]; isRestored && slices.ContainsFunc(set.Recordings[name].Rules, func(member *ruleset.Rule) bool {
		return member.Since >= set.Start.RecordingSince-max(member.QueryOffset.Milliseconds(), 0)
	}) {
		return ""
	}
	return set.Start.AdoptedSourceID
}

// hasSenderSamples reports whether the cluster knows a producer, or any sample after the imported history is not the output of a rule.
func (s *Service) hasSenderSamples(ctx context.Context, published topology.Published, set *ruleset.Set) (bool, error) {
	historyEnd := max(set.Start.RecordingSince, set.Start.RestoredThrough)
	if published.Producers > 0 || historyEnd >= published.Watermark {
		return published.Producers > 0, nil
	}
	return s.hasClientSamples(ctx, published, set, ruleset.TimeRange{After: historyEnd, Through: published.Watermark})
}

// hasClientSamples reports whether any sample at times is not the output of a rule.
func (s *Service) hasClientSamples(ctx context.Context, published topology.Published, set *ruleset.Set, times ruleset.TimeRange) (bool, error) {
	names, err := s.Config.Summaries.ListLabelValues(ctx, published.Epoch, model.MetricNameLabel, summary.Selection{Tenant: s.Config.Tenant, MinTime: times.After + 1, MaxTime: times.Through})
	return slices.ContainsFunc(names, func(name string) bool {
		return set.Recordings[name] == nil && !IsRuleMetric(name)
	}), err
}

// ErrRestoreRunning is a result of SkipHistory. The points of a restored backup must be stored before the start of the rules moves, and that takes all its samples.
var ErrRestoreRunning = errors.New("a backup with recording rules is being restored; run the import again once that restore has finished, or has been silent for 10 minutes")

// SkipHistory precedes each write of imported samples, the newest of which is at newestTime. historyEnd is the time through
// which their source has evaluated its rules, or 0 while that is unknown. A historyEnd that is ahead of the clock counts as now.
func (s *Service) SkipHistory(ctx context.Context, historyEnd, newestTime int64) error {
	return s.updateStart(ctx, func(published topology.Published, start *ruleset.StartDocument) error {
		if len(start.Names) > 0 && len(s.ListRunningRestores()) > 0 {
			return ErrRestoreRunning
		}
		if published.Watermark != 0 || historyEnd == 0 {
			return s.moveStart(ctx, published, start, historyEnd, newestTime)
		}
		// Several imports can end before the first watermark, in any order.
		importedThrough := max(start.ImportedThrough, historyEnd)
		err := s.moveStart(ctx, published, start, importedThrough, newestTime)
		start.ImportedThrough = importedThrough
		return err
	})
}

// SkipOtherHistory follows the SkipHistory of another tenant. The watermark, which all share, will pass through that history.
// restoredEnd is the Restore.HistoryEnd, or 0 in an import. The backup can have this tenant too, whose rules then continue there.
func (s *Service) SkipOtherHistory(ctx context.Context, restoredEnd int64) error {
	return s.updateStart(ctx, func(published topology.Published, start *ruleset.StartDocument) error {
		if published.Watermark != 0 || start.AlertSince != 0 {
			return nil
		}
		return s.moveStart(ctx, published, start, restoredEnd, 0)
	})
}

// BeginTenantHistory precedes the PlanImport of an import, in a cluster that began with an import or a restore. A tenant that had no rules then has
// no start. It gets one now if it has no samples, and no sender has made the watermark current, so that its rules skip its history too.
func (s *Service) BeginTenantHistory(ctx context.Context) error {
	canBegin := func(published topology.Published) bool {
		return s.start.getValue().AlertSince == 0 && published.Producers == 0 && published.Watermark != 0 && published.Watermark < s.getNow()-ruleset.InitialHistory
	}
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if err != nil || !canBegin(published) {
		return err
	} else if published, err = s.Config.Cluster.SyncDocuments(ctx); err != nil || !canBegin(published) {
		return err
	} else if hasSamples, err := s.hasClientSamples(ctx, published, s.GetRuleSet(), ruleset.TimeRange{After: ruleset.MinTime, Through: published.Watermark}); err != nil || hasSamples {
		return err
	}
	return s.start.updateValue(ctx, func(start *ruleset.StartDocument) error {
		if start.AlertSince == 0 {
			start.RecordingSince, start.AlertSince = published.Watermark-ruleset.InitialHistory, s.getNow()
		}
		return nil
	})
}

// updateStart does nothing in a cluster that did not begin with an import or a restore.
func (s *Service) updateStart(ctx context.Context, change func(topology.Published, *ruleset.StartDocument) error) error {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if err != nil || published.Watermark != 0 && s.start.getValue().AlertSince == 0 {
		return err
	}
	return s.start.updateValue(ctx, func(start *ruleset.StartDocument) error { return change(published, start) })
}

// moveStart, in a cluster without a watermark, starts the alert rules now, and the recording rules after historyEnd or as if
// they were loaded now. A later import moves that start past its own samples, as far as those precede the first import.
func (s *Service) moveStart(ctx context.Context, published topology.Published, start *ruleset.StartDocument, historyEnd, newestTime int64) error {
	if now := s.getNow(); published.Watermark == 0 {
		if start.AlertSince == 0 || historyEnd != 0 && historyEnd != start.RecordingSince {
			*start = ruleset.StartDocument{RecordingSince: min(cmp.Or(historyEnd, now-ruleset.InitialHistory), now), AlertSince: now}
		}
		return nil
	}
	// The alignment bounds the number of changes, each of which makes every node compile the rules. A wider one would skip the steps of a sender that continues the import.
	since := min(cmp.Or(historyEnd, cell.AlignDown(newestTime-1, topology.PaneWidth)+topology.PaneWidth), start.AlertSince)
	if since <= start.RecordingSince || historyEnd == 0 && newestTime <= start.RecordingSince {
		return nil
	}
	if err := s.storeAdoptedPoints(published, start.GetAdoptedWatermark()); err != nil {
		return err
	}
	start.RecordingSince, start.Names, start.IsAdopted, start.AdoptedSourceID = since, nil, false, ""
	return nil
}

// storeAdoptedPoints keeps the points of a restored backup when the start of the rules moves past them.
// It outlives its request, since a retry would begin again.
func (s *Service) storeAdoptedPoints(published topology.Published, through int64) error {
	err := s.visitPointsThrough(s.Context, published, through, func(points []summary.Series) error {
		return s.savePoints(s.Context, points, true, func() error { return nil })
	})
	if through == 0 || err != nil && !errors.Is(err, ErrPointsOmitted) { // No query has returned those.
		return err
	}
	// OmitRecordedSamples compares the next samples with the published epoch.
	if published, err = s.Config.Cluster.WaitEpoch(s.Context, 0); err == nil {
		_, err = s.Config.Cluster.WaitPublished(s.Context, published.Number-1)
	}
	return err
}

// MarkImportedSamples precedes the write of samples. No search would find those under a
// recorded name at times that are checked already, and so they would count as the rules' own.
func (s *Service) MarkImportedSamples(ctx context.Context, samples []ingest.Sample) error {
	set := s.GetRuleSet()
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if err != nil || published.Watermark == 0 || len(set.Recordings) == 0 {
		return err
	}
	markers, err := s.getMarkers(ctx, published)
	var added []ingest.Sample
	for _, sample := range samples {
		name := sample.Labels.Get(model.MetricNameLabel)
		if err != nil || set.Recordings[name] == nil {
			continue
		}
		boundary := markers.getStoredTime(name, math.MaxUint64)
		isNew := len(added) == 0 || added[len(added)-1].Labels.Get(ruleeval.RuleLabel) != name
		if isNew && sample.Timestamp > boundary-topology.LookbackDelta && sample.Timestamp <= boundary && markers.irregularTimes[name] < boundary {
			added = append(added, ruleeval.NewMarker(checkedMetric, name, boundary-1, float64(boundary))) // No search ends off the pane grid.
		}
	}
	return cmp.Or(err, s.SaveSamples(ctx, added))
}
