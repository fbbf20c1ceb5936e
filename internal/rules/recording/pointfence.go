package recording

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"panedb/internal/ingest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
)

// Points that were computed before a deletion can reach a partition at any time after it. So each
// write of points omits those of the deletions that it knows of, and a partition refuses
// it after any other deletion. The writer then learns of those, and writes the remaining points.

// pointFence describes every deletion through counts, as far as it affects recorded points. It is immutable.
type pointFence struct {
	counts ingest.DeletionCounts
	// deletedRanges holds, by name, the records of the points that were unstored at their deletion.
	deletedRanges map[string][]ruleset.FrozenRange
	// storedTimes holds the boundary of each name. Any other deleted point is at or before it.
	storedTimes map[string]int64
}

// refreshPointFence replaces outdated, unless another write already has.
func (s *Service) refreshPointFence(ctx context.Context, outdated *pointFence) error {
	if err := s.pointFenceRefreshes.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.pointFenceRefreshes.Release(1)
	if s.pointFence.Load() != outdated {
		return nil
	}
	// A deletion reads the boundaries and adds its record before any partition counts it, so the counts are read first.
	next := &pointFence{counts: s.Appender.GetDeletionCounts(), deletedRanges: map[string][]ruleset.FrozenRange{}, storedTimes: map[string]int64{}}
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	set := s.GetRuleSet()
	for _, member := range set.AllRules {
		for _, frozen := range member.Frozen {
			if frozen.DeletedThrough != 0 {
				deleted := ruleset.FrozenRange{FrozenSteps: ruleset.FrozenSteps{DeletedThrough: frozen.DeletedThrough}, MatcherSets: frozen.MatcherSets, MinTime: frozen.MinTime}
				next.deletedRanges[member.Name] = append(next.deletedRanges[member.Name], deleted)
			}
		}
	}
	if err == nil && set.DeletionEpoch > published.Number { // The boundaries of that epoch have replaced the expired records.
		published, err = s.Config.Cluster.WaitPublished(ctx, set.DeletionEpoch-1)
	}
	if err != nil {
		return err
	}
	markers, err := s.readMarkers(ctx, published)
	if err != nil {
		return err
	}
	for name := range markers.boundaries {
		next.storedTimes[name] = markers.getStoredTime(name, math.MaxUint64)
	}
	s.pointFence.Store(next)
	return nil
}

// appendWritablePoints appends to samples the points that are neither deleted nor stored already.
func (f *pointFence) appendWritablePoints(samples []ingest.Sample, points []summary.Series) []ingest.Sample {
	for _, series := range points {
		name := series.Labels.Get(model.MetricNameLabel)
		storedTime, hasBoundary := f.storedTimes[name]
		var deleted []ruleset.FrozenRange
		for _, candidate := range f.deletedRanges[name] {
			if ruleset.MatchesAny(candidate.MatcherSets, series.Labels.Get) {
				deleted = append(deleted, candidate)
			}
		}
		for index, time := range series.Timestamps {
			isDeleted := slices.ContainsFunc(deleted, func(frozen ruleset.FrozenRange) bool { return frozen.HasDeletedTime(time) })
			if !isDeleted && (!hasBoundary || time > storedTime) {
				samples = append(samples, ingest.Sample{Labels: series.Labels, Timestamp: time, Value: series.Values[index], Histogram: ruleeval.GetHistogram(series, index)})
			}
		}
	}
	return samples
}
