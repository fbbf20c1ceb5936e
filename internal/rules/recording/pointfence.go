package recording

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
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
	pointCount := 0
	for _, series := range points {
		pointCount += len(series.Timestamps)
	}
	samples = slices.Grow(samples, pointCount)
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

// errStoringPaused ends a write of points, which are computed again later.
var errStoringPaused = errors.New("a deletion or a restore has paused the storing of these points")

// getStoreLimit returns the time through which points that are computed at an epoch may be stored.
func (s *Service) getStoreLimit(published topology.Published) int64 {
	if s.restores.getValue().hasUnsettledLease(s.getNow()) {
		return 0
	}
	return s.deletions.getValue().getStoreLimit(s.Config.Tenant, published.Number, s.getNow())
}

// newLimitCheck returns the checkLimit of savePoints. Whatever lowers the limit also fences the writes that have missed it.
func (s *Service) newLimitCheck(computedAt topology.Published, through int64, requests ...*storeRequest) func() error {
	readsRestore := func(request *storeRequest) bool {
		return request.through > request.after && s.readsRunningRestore(request.Recording, request.after)
	}
	return func() error {
		if through > s.getStoreLimit(computedAt) || slices.ContainsFunc(requests, readsRestore) {
			return errStoringPaused
		}
		return nil
	}
}

// savePoints may repeat the writes of an earlier evaluator. Final points are
// deterministic, so the store discards those as duplicates. It fails if it loses points, so that
// they stay computed and are stored later. With isExpiring it saves what it can, so that the name's later points follow.
func (s *Service) savePoints(ctx context.Context, points []summary.Series, isExpiring bool, checkLimit func() error) error {
	var writes errgroup.Group
	writes.SetLimit(ruleeval.MaxConcurrentWrites)
	for len(points) > 0 {
		seriesCount := 0
		for pointCount := 0; pointCount < ruleeval.MaxWritePoints && seriesCount < min(len(points), maxWriteSeries); seriesCount++ {
			pointCount += len(points[seriesCount].Timestamps)
		}
		chunk := points[:seriesCount]
		writes.Go(func() error { return s.savePointChunk(ctx, chunk, isExpiring, checkLimit) })
		points = points[seriesCount:]
	}
	return writes.Wait()
}

func (s *Service) savePointChunk(ctx context.Context, points []summary.Series, isExpiring bool, checkLimit func() error) error {
	buffer := ruleeval.SampleBuffers.Get().(*[]ingest.Sample)
	defer ruleeval.ReleaseSampleBuffer(buffer)
	for {
		fence := s.pointFence.Load()
		if err := checkLimit(); err != nil {
			return err
		}
		clear(*buffer)
		if *buffer = fence.appendWritablePoints((*buffer)[:0], points); len(*buffer) == 0 {
			return nil
		}
		refusal, err := s.AppendWithOptions(ctx, *buffer, ingest.AppendOptions{Recorded: true, BypassSeriesLimits: isExpiring, DeletionCounts: fence.counts})
		if losesPoints(refusal) && !isExpiring {
			return refusal
		} else if !errors.Is(err, ingest.ErrOutdated) {
			return err
		} else if err := s.refreshPointFence(ctx, fence); err != nil {
			return err
		}
	}
}

// losesPoints reports a refusal other than a conflict with a stored sample, or expiry. It
// reads the text, since a refusal for several reasons has the ID of the first.
func losesPoints(err error) bool {
	for reason := batch.Reason(0); err != nil && reason < batch.ReasonCount; reason++ {
		if reason != batch.Conflict && reason != batch.TooLate && strings.Contains("\n"+err.Error(), "\n"+string(reason.ID())+":") {
			return true
		}
	}
	return errors.Is(err, batch.ErrRequestTooLarge)
}
