package recording

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	// BoundaryMetric has a sample at each time through which the points of a recorded
	// name, its RuleLabel, are stored. The value is an epoch that holds those points:
	// barriers reach partitions at different moments, so an earlier epoch can hold
	// this sample without them.
	BoundaryMetric = "panedb_rule_stored"
	// SizeMetric accompanies BoundaryMetric with the number of series that were stored.
	SizeMetric = "panedb_rule_series"
	// failedMetric has a sample at each stored step that failed, of the recording rule whose points key is its RuleLabel.
	failedMetric = "panedb_rule_failed"
	// checkedMetric has a sample at each settled time through which a recorded name has been searched for
	// samples of clients, before its points were stored. The value is the last time of that search at which
	// the name differs from its rules' expressions, or 0.
	checkedMetric = "panedb_rule_checked"
	// maxMarkerEpochs is the number of epochs for which markers are used while the watermark stands still.
	maxMarkerEpochs = 8
	startCacheBytes = 1 << 20
)

var markerMetrics = []string{checkedMetric, failedMetric, SizeMetric, BoundaryMetric}

// recordingMarkers is the marker series of all recorded names at one epoch. It is
// immutable, and gives valid boundaries for any other epoch too.
type recordingMarkers struct {
	epoch             topology.Epoch
	boundaries, sizes map[string]summary.Series
	// firstCheckedTimes, checkedTimes and irregularTimes hold the first time, the last time and the greatest value of checkedMetric, by name.
	firstCheckedTimes, checkedTimes, irregularTimes map[string]int64
	failedSteps                                     map[string][]int64
	// liveTimes holds the result of Recording.getLiveTime, by name.
	liveTimes map[string]int64
	// start has the markers that a restored backup stands for.
	start ruleset.StartDocument
	// lossCount is the length of the topology.LostEpochs that boundaries reflects.
	lossCount int
}

// getStoredTime returns the time through which an epoch holds the points of a name, or 0.
func (m *recordingMarkers) getStoredTime(name string, epochNumber uint64) int64 {
	series := m.boundaries[name]
	for i, value := range slices.Backward(series.Values) {
		if value <= float64(epochNumber) {
			return series.Timestamps[i]
		}
	}
	if m.start.IsAdopted {
		return m.start.Names[name].Boundary
	}
	return 0
}

// getBacklogStart returns the time through which the unstored steps of a name are skipped. Only a history
// load skips any: queries have returned the other points, however long ago.
func (m *recordingMarkers) getBacklogStart(name string, published topology.Published) int64 {
	start := published.GetSettledTime() - ruleset.MaxBacklog
	if storedAt := m.getStoredTime(name, published.Number); storedAt != 0 && !isHistory(m.start, m.liveTimes[name], storedAt) {
		return min(start, storedAt)
	}
	return start
}

// getLiveTime returns the least boundary of a name whose unstored steps are not those of a history load.
func getLiveTime(start ruleset.StartDocument, r *ruleset.Recording, published topology.Published) int64 {
	first := slices.MinFunc(r.Rules, func(a, b *ruleset.Rule) int { return cmp.Compare(a.LoadedAt, b.LoadedAt) })
	historyEnd := first.GetHistoryEnd()
	if start.IsAdopted { // The rules were loaded into this cluster by the restore.
		historyEnd = max(historyEnd, start.AlertSince-ruleset.HistoryAge.Milliseconds())
	}
	return max(0, historyEnd-published.GetLateness()-maxStoreRange)
}

// isHistory reports whether the steps after boundary may be skipped. The source of a backup has returned those through its watermark.
func isHistory(start ruleset.StartDocument, liveTime, boundary int64) bool {
	return boundary < liveTime && boundary >= start.GetAdoptedWatermark()
}

// getCheckedTime returns the time after which every stored sample of a name is a client's, and has no marker.
func (m *recordingMarkers) getCheckedTime(recorded *ruleset.Recording, published topology.Published) int64 {
	checkedAt := max(m.checkedTimes[recorded.Name], recorded.Since-topology.LookbackDelta, m.getBacklogStart(recorded.Name, published))
	// The first boundary, at since, has no points. Rule sets of version 1 were stored without checkedMetric.
	if storedAt := m.getStoredTime(recorded.Name, math.MaxUint64); storedAt > recorded.Since {
		return max(checkedAt, storedAt)
	}
	return checkedAt
}

// getIrregularTime returns the last checked time at which a name may have a sample of a client.
// A range that was stored before the first search, as by release 0.1.0, may have any.
func (m *recordingMarkers) getIrregularTime(recorded *ruleset.Recording) int64 {
	storedTimes := m.boundaries[recorded.Name].Timestamps
	count, _ := slices.BinarySearch(storedTimes, cmp.Or(m.firstCheckedTimes[recorded.Name], math.MaxInt64))
	if uncheckedAt := ruleeval.GetLastTime(storedTimes[:count]); uncheckedAt > recorded.Since {
		return max(m.irregularTimes[recorded.Name], uncheckedAt)
	}
	return m.irregularTimes[recorded.Name]
}

// isCurrent reports whether queries at an epoch may use m, which may be nil.
func (m *recordingMarkers) isCurrent(published topology.Published) bool {
	return m != nil && m.epoch.Watermark >= published.Watermark && m.epoch.Number+maxMarkerEpochs > published.Number
}

// getMarkers reads the markers once per pane.
func (s *Service) getMarkers(ctx context.Context, published topology.Published) (*recordingMarkers, error) {
	return s.getMarkersSince(ctx, published, 0)
}

// getMarkersSince is getMarkers, but also replaces cached markers of an epoch before minEpoch.
func (s *Service) getMarkersSince(ctx context.Context, published topology.Published, minEpoch uint64) (*recordingMarkers, error) {
	isUsable := func(markers *recordingMarkers) bool {
		return markers.isCurrent(published) && markers.epoch.Number >= min(max(minEpoch, s.deletions.getValue().BoundaryEpoch), published.Number)
	}
	if markers := s.getCachedMarkers(); isUsable(markers) {
		return markers, nil
	}
	if err := s.markerReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.markerReads.Release(1)
	if markers := s.getCachedMarkers(); isUsable(markers) {
		return markers, nil
	}
	return s.readMarkers(ctx, published)
}

func (s *Service) readMarkers(ctx context.Context, published topology.Published) (*recordingMarkers, error) {
	names := rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, markerMetrics)
	set, selection := s.GetRuleSet(), s.NewSelection(published, published.GetSettledTime()-ruleset.MaxBacklog, names)
	var stored []summary.Series
	for {
		older, err := s.Config.Summaries.ReadSamples(ruleeval.WithReservedCapacity(ctx), published.Epoch, selection)
		if err != nil {
			return nil, err
		}
		stored = ruleeval.MergeSeries(older, stored)
		markers := newRecordingMarkers(set, published, stored, s.getLostEpochs())
		keys := markers.listOverdueKeys(set, selection.MinTime)
		if len(keys) == 0 {
			s.markers.Store(markers)
			return markers, nil
		}
		selection.MatcherSets = [][]*labels.Matcher{{names, rewrite.NewSetMatcher(labels.MatchRegexp, ruleeval.RuleLabel, keys)}}
		selection.MinTime, selection.MaxTime = 2*selection.MinTime-published.Watermark, selection.MinTime-1
	}
}

// listOverdueKeys returns the RuleLabel of the markers of the names whose boundary can be before minTime, as after a long outage.
func (m *recordingMarkers) listOverdueKeys(set *ruleset.Set, minTime int64) (keys []string) {
	for name, recorded := range set.Recordings {
		if len(m.boundaries[name].Timestamps) == 0 && cmp.Or(m.getStoredTime(name, 0), max(recorded.Since, m.liveTimes[name])) < minTime {
			keys = append(keys, name)
			for _, member := range recorded.Rules {
				keys = append(keys, member.PointsKey)
			}
		}
	}
	return keys
}

func newRecordingMarkers(set *ruleset.Set, published topology.Published, stored []summary.Series, lost topology.LostEpochs) *recordingMarkers {
	markers := &recordingMarkers{
		epoch: published.Epoch, boundaries: map[string]summary.Series{}, sizes: map[string]summary.Series{}, failedSteps: map[string][]int64{},
		firstCheckedTimes: map[string]int64{}, checkedTimes: map[string]int64{}, irregularTimes: map[string]int64{}, liveTimes: map[string]int64{}, start: set.Start, lossCount: len(lost),
	}
	for name, recorded := range set.Recordings {
		markers.liveTimes[name], markers.irregularTimes[name] = getLiveTime(set.Start, recorded, published), set.Start.Names[name].IrregularTime
		maps.Copy(markers.failedSteps, set.Start.Names[name].FailedSteps)
	}
	for _, series := range stored {
		switch key := series.Labels.Get(ruleeval.RuleLabel); series.Labels.Get(model.MetricNameLabel) {
		case BoundaryMetric:
			markers.boundaries[key] = omitLostBoundaries(series, lost)
		case SizeMetric:
			markers.sizes[key] = series
		case failedMetric:
			markers.failedSteps[key] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(markers.failedSteps[key], series.Timestamps))))
		case checkedMetric:
			markers.firstCheckedTimes[key], markers.checkedTimes[key] = series.Timestamps[0], ruleeval.GetLastTime(series.Timestamps)
			for _, value := range series.Values {
				markers.irregularTimes[key] = max(markers.irregularTimes[key], int64(value))
			}
		}
	}
	return markers
}

// GetBoundary returns the time after which the points of a rule are not stored in an epoch.
func (s *Service) GetBoundary(ctx context.Context, published topology.Published, definition *ruleset.Rule) (int64, error) {
	markers, err := s.getMarkers(ctx, published)
	if err != nil {
		return 0, err
	}
	boundary := max(markers.getStoredTime(definition.Name, published.Number), definition.Since)
	if boundary == 0 {
		return s.findStartTime(ctx, published, definition)
	}
	return max(boundary, markers.getBacklogStart(definition.Name, published)), nil
}

type startKey struct {
	source string
	epoch  uint64
}

// findStartTime returns the Since of a rule that was loaded before the first watermark:
// InitialHistory before the first sample that it reads, or before the watermark.
func (s *Service) findStartTime(ctx context.Context, published topology.Published, definition *ruleset.Rule) (int64, error) {
	steps := ruleeval.ListLookbackSteps(published.GetSettledTime()-ruleset.MaxBacklog, published.Watermark)
	start := published.Watermark
	var tasks []*ruleeval.Task
	for _, source := range slices.Sorted(maps.Keys(definition.Sources)) {
		text := "group(last_over_time(" + source + "[5m]))"
		if cached, found := s.startCache.Get(startKey{text, published.Number}); found {
			start = min(start, cached)
		} else {
			tasks = append(tasks, &ruleeval.Task{Text: text, Steps: steps, IsOneOff: true})
		}
	}
	ruleeval.RunTasks(ruleeval.WithScope(ctx, ruleeval.Scope{IgnoresRules: true}), s.Engine, published, tasks...)
	var err error
	for _, evaluated := range tasks {
		first := published.Watermark
		evaluated.VisitPoints(func(_ *matrix.Matrix, _ int, time int64, _ float64) { first = min(first, time) })
		start, err = min(start, first), cmp.Or(err, evaluated.GetError())
		if err == nil {
			s.startCache.Put(startKey{evaluated.Text, published.Number}, first, int64(len(evaluated.Text)))
		}
	}
	return start - ruleset.InitialHistory, err
}
