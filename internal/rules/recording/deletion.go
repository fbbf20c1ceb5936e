package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/gate"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// An unstored point exists only as its rule's expression. So a deletion retains the samples that such points read.
// Where it cannot, the points that it can change are stored before it, and frozen. Late samples no longer correct those, and still correct all others.
// Steps that lack the samples of a producer that is behind are not stored, because alert rules wait for their correction.

// maxListedDeletions bounds the deleted series of one selector by which the unaffected points are told apart.
const maxListedDeletions = 100_000

// maxDeletionPasses bounds how often a deletion follows the watermark.
const maxDeletionPasses = 4

// maxRetryWait is how long a deletion waits for the retries after a fault, rather than being refused. Proxies usually allow a minute.
const maxRetryWait = 45 * time.Second

// deletion is the state of one call of KeepRecordedPoints.
type deletion struct {
	*Service
	published topology.Published
	set       *ruleset.Set
	deleted   summary.Selection
	// deletedNames holds the metric names of the deleted series that are stored.
	deletedNames []string
	// pairs holds the labels of the deleted series that an unstored step reads.
	pairs ruleset.PairSet
	// seriesIndexes numbers the first of those series, by their hash.
	seriesIndexes map[uint64]int
	producers     *gate.Gate
	// readers holds, by name, the rules with such a step.
	readers map[string][]*ruleset.Rule
	// canRetain is false if all readers must be frozen. frozenReaders holds those for which no samples are retained.
	canRetain     bool
	frozenReaders map[string][]*ruleset.Rule
	// retained becomes DeletionRecord.Inputs, and retainedTimes the RetainedThrough of its rules.
	retained      []summary.Series
	retainedTimes map[string]int64
	// frozen becomes DeletionRecord.Rules.
	frozen map[string]ruleset.FrozenSteps
}

// protectedMetrics are the markers of the recording rules, and those of the alert rules that they wait for.
var protectedMetrics = slices.Concat(markerMetrics, []string{ruleeval.EvaluatedMetric, ruleeval.DeferredMetric, ruleeval.DeliveredMetric})

// ExcludeMarkers returns the selectors of a deletion without protectedMetrics. Without those, stored steps
// would be computed again, deleted points would return, and the next deletion would store no point that reads ALERTS.
func (s *Service) ExcludeMarkers(matcherSets [][]*labels.Matcher) [][]*labels.Matcher {
	set, restricted := s.GetRuleSet(), slices.Clone(matcherSets)
	for i, matchers := range matcherSets {
		canSelect := func(name string) bool {
			return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
				return m.Name != ruleeval.RuleLabel && !m.Matches(ruleeval.NewMarker(name, "", 0, 0).Labels.Get(m.Name))
			})
		}
		if len(set.Recordings) > 0 && slices.ContainsFunc(protectedMetrics, canSelect) {
			restricted[i] = append(slices.Clone(matchers), rewrite.NewSetMatcher(labels.MatchNotRegexp, model.MetricNameLabel, protectedMetrics))
		}
	}
	return restricted
}

// KeepRecordedPoints precedes the deletion of the samples from minTime to maxTime, inclusive, that match any of MatcherSets.
func (s *Service) KeepRecordedPoints(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	if len(s.GetRuleSet().Recordings) == 0 {
		return nil
	}
	err := s.keepRecordedPoints(ctx, matcherSets, minTime, maxTime, true)
	if errors.Is(err, errRetentionFull) {
		return s.keepRecordedPoints(ctx, matcherSets, minTime, maxTime, false)
	}
	return err
}

func (s *Service) keepRecordedPoints(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64, canRetain bool) error {
	d := &deletion{Service: s, canRetain: canRetain, pairs: ruleset.PairSet{Masks: map[uint32]uint64{}}, seriesIndexes: map[uint64]int{}, frozen: map[string]ruleset.FrozenSteps{}, readers: map[string][]*ruleset.Rule{}}
	var keptThrough int64
	// Steps can close during a pass. The next pass has only those, and so is shorter.
	for pass := range maxDeletionPasses {
		var published topology.Published
		err := runWithTimeout(ctx, func(ctx context.Context) (err error) {
			published, err = s.Config.Cluster.SyncDocuments(ctx)
			return err
		})
		if err != nil {
			return err
		} else if published.Watermark == 0 {
			return nil
		} else if published.Watermark == keptThrough {
			break
		}
		d.published, d.producers = published, gate.New(s.Environment, s.producerReports, nil, func() []*ruleset.Rule { return nil })
		d.deleted = summary.Selection{MatcherSets: matcherSets, MinTime: max(minTime, ruleset.AllTimes.After), MaxTime: min(maxTime, published.Watermark)}
		d.set = s.GetRuleSet() // It has the frozen steps of every deletion that published shows.
		// Partitions report their producers only for the newest epochs. findCompleteTime repeats the call after an error.
		_ = runWithTimeout(ctx, func(ctx context.Context) error { return d.producers.Update(ctx, published, nil) })
		if keptThrough == 0 { // It repeats after a wait, in which series can arrive and rules can change.
			err = d.findReaders(ctx)
		}
		if err == nil {
			err = d.retainInputs(ctx)
		}
		if wait := d.getRetryWait(); err == nil && pass == 0 && wait > maxRetryWait {
			return errDeletionsPending.Errorf("senders have %s more to retry after a fault, and recorded points would be stored without their samples; retry then", wait.Round(time.Second))
		} else if err == nil && pass == 0 && wait > 0 {
			if !syncutil.Sleep(ctx, wait) {
				return ctx.Err()
			}
			continue
		}
		if err == nil {
			err = d.keepPoints(ctx)
		}
		if err != nil {
			return err
		} else if !d.needsRecord() {
			break
		}
		keptThrough = published.Watermark
	}
	return runWithTimeout(ctx, d.publishRecord)
}

// publishRecord also fences the writes of deleted points. The deletion itself does so only in the partitions that have their series.
func (d *deletion) publishRecord(ctx context.Context) error {
	if d.needsRecord() {
		record, err := d.newRecord()
		// An evaluation can take its rule from an older set than its inputs. So deleted points are hidden by a
		// second record, whose Epoch opens after the retained samples are committed: no evaluation at it lacks them.
		if err == nil && len(record.Inputs) > 0 && hasDeletedPoints(record.Rules) {
			err = d.addDeletionRecord(ctx, record.NewProvisionalRecord())
		}
		if err == nil {
			err = d.addDeletionRecord(ctx, record)
		}
		if err != nil {
			return err
		}
	}
	// The record of an attempt that has failed before its fence hides the points from this one.
	hasEarlierRecord := slices.ContainsFunc(d.deleted.MatcherSets, func(matchers []*labels.Matcher) bool {
		return slices.ContainsFunc(d.set.FindRecordingRules(matchers), func(member *ruleset.Rule) bool {
			return slices.ContainsFunc(member.Frozen, func(frozen ruleset.FrozenRange) bool { return frozen.DeletedThrough != 0 })
		})
	})
	if hasEarlierRecord || hasDeletedPoints(d.frozen) {
		return d.Appender.FenceWrites(ctx)
	}
	return nil
}

func (d *deletion) needsRecord() bool { return len(d.frozen)+len(d.retainedTimes) > 0 }

// isFaultRecent reports that senders may not have repeated the writes of the published fault.
func (d *deletion) isFaultRecent() bool {
	return d.published.Fault.End != 0 && d.GetClusterTime().UnixMilli() < d.published.Fault.End+gate.RetryTimeout
}

// getRetryWait returns how long the steps that the deletion must store can lack samples that a fault has delayed.
// It is 0 if faults have recurred for a lateness window, since a deletion can be their remedy.
func (d *deletion) getRetryWait() time.Duration {
	fault := d.published.Fault
	readsFault := func(member *ruleset.Rule) bool {
		return len(member.Sources) > 0 && d.deleted.MaxTime+member.GetMaxInputAge()+member.StepInterval >= fault.Watermark
	}
	if !d.isFaultRecent() || fault.End-max(fault.Watermark, fault.Outages[0].End) > topology.MaxLateness ||
		!slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(d.frozenReaders))...), readsFault) {
		return 0
	}
	return time.UnixMilli(fault.End + gate.RetryTimeout).Sub(d.GetClusterTime())
}

// runWithTimeout bounds one stage of a deletion. A bound on all of them would fail every retry in a cluster with many rules.
func runWithTimeout(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	return run(ctx)
}

// findReaders sets readers and pairs. All names are stored by the same pairs as they are frozen by.
func (d *deletion) findReaders(ctx context.Context) error {
	clear(d.readers)
	err := runWithTimeout(ctx, func(ctx context.Context) (err error) {
		d.deletedNames, err = d.Config.Summaries.ListLabelValues(ctx, d.published.Epoch, model.MetricNameLabel, d.deleted)
		return err
	})
	for i := 0; err == nil && i < len(d.set.AllRules); i++ {
		err = runWithTimeout(ctx, func(ctx context.Context) error {
			member := d.set.AllRules[i]
			if readsDeleted, err := d.addDeletedInputs(ctx, member); err != nil {
				return fmt.Errorf("list the deleted series that %s reads: %w", member.Name, err)
			} else if readsDeleted {
				d.readers[member.Name] = append(d.readers[member.Name], member)
			}
			return nil
		})
	}
	return err
}

// keepPoints extends frozen to the watermark of published.
func (d *deletion) keepPoints(ctx context.Context) (err error) {
	for i := 0; err == nil && i < len(d.set.RecordedNames); i++ {
		err = runWithTimeout(ctx, func(ctx context.Context) error {
			name := d.set.RecordedNames[i]
			// The points of a rule over a query limit have not been returned.
			if err := d.keepPointsOfName(ctx, name, d.frozenReaders[name]); err != nil && !isOverQueryLimit(err) {
				return fmt.Errorf("store the points of %s that the deletion would change: %w", name, err)
			} else if err := d.hideDeletedPoints(ctx, name); err != nil {
				return fmt.Errorf("list the deleted points of %s: %w", name, err)
			}
			return nil
		})
	}
	return err
}

// keepPointsOfName stores the points that readers, which record the name, have computed from deleted series.
func (d *deletion) keepPointsOfName(ctx context.Context, name string, readers []*ruleset.Rule) (err error) {
	if len(readers) == 0 {
		return nil
	}
	frozen, after := make([]ruleset.FrozenSteps, len(readers)), d.published.Watermark
	for i, member := range readers {
		if frozen[i], err = d.findFrozenSteps(ctx, member); err != nil {
			return err
		}
		after = min(after, frozen[i].After)
	}
	err = d.visitPointsOfName(ctx, d.published, d.set, d.set.Recordings[name], after, func(points []summary.Series) error {
		var kept []summary.Series
		for i, member := range readers {
			changed := slices.DeleteFunc(ruleeval.SliceSeries(points, frozen[i].After, frozen[i].Through), func(series summary.Series) bool {
				selectors, _ := member.ListSeriesSelectors(series.Labels)
				isDeleted := series.Timestamps[0] >= d.deleted.MinTime && ruleeval.GetLastTime(series.Timestamps) <= d.deleted.MaxTime && d.isDeleted(series.Labels)
				return isDeleted || !d.pairs.CanSelect(selectors)
			})
			kept = ruleeval.MergeSeries(kept, changed)
		}
		return d.savePoints(ctx, kept, true)
	})
	for i := 0; err == nil && i < len(readers); i++ {
		if frozen[i].After < frozen[i].Through {
			steps := d.frozen[readers[i].GetFrozenKey()]
			if steps.Through == 0 {
				steps.After = frozen[i].After
			}
			steps.Through = max(steps.Through, frozen[i].Through)
			steps.FailedSteps = slices.Compact(slices.Sorted(slices.Values(append(steps.FailedSteps, frozen[i].FailedSteps...))))
			d.frozen[readers[i].GetFrozenKey()] = steps
		}
	}
	return err
}

func (d *deletion) isDeleted(series labels.Labels) bool {
	return ruleset.MatchesAny(d.deleted.MatcherSets, series.Get)
}

// hideDeletedPoints sets FrozenSteps.DeletedThrough if the deletion selects points of the name after its boundary.
func (d *deletion) hideDeletedPoints(ctx context.Context, name string) error {
	selection := summary.Selection{MinTime: d.deleted.MinTime, MaxTime: d.deleted.MaxTime}
	for _, matchers := range d.deleted.MatcherSets {
		selection.MatcherSets = append(selection.MatcherSets, append(slices.Clone(matchers), ruleset.NewNameMatcher(name)))
	}
	if hasPoints, err := d.hasPointsAfterBoundary(ctx, d.set.Recordings[name], selection); !hasPoints && !isOverQueryLimit(err) {
		return err
	}
	// All rules of the name get one time, because a pointFence cannot tell their points apart.
	var visibleThrough int64
	for _, member := range d.set.Recordings[name].Rules {
		visibleThrough = max(visibleThrough, member.GetLastVisibleTime(d.published))
	}
	for _, member := range d.set.Recordings[name].Rules {
		steps := d.frozen[member.GetFrozenKey()]
		steps.DeletedThrough, steps.VisibleThrough = min(d.deleted.MaxTime, visibleThrough), max(steps.VisibleThrough, member.GetLastVisibleTime(d.published))
		d.frozen[member.GetFrozenKey()] = steps
	}
	return nil
}

// hasPointsAfterBoundary includes the points that an earlier deletion has stored, since a write in progress can repeat them.
func (d *deletion) hasPointsAfterBoundary(ctx context.Context, recorded *ruleset.Recording, selection summary.Selection) (bool, error) {
	points, err := d.readUnstoredPoints(ctx, d.published, d.set, selection)
	if len(points) > 0 || err != nil || !slices.Contains(d.deletedNames, recorded.Name) {
		return len(points) > 0, err
	}
	boundary, err := d.getOldestBoundary(ctx, d.published, recorded)
	if selection.MinTime, selection.Limit = max(selection.MinTime, boundary+1), 1; err != nil || selection.MinTime > selection.MaxTime {
		return false, err
	}
	stored, err := d.Config.Summaries.ListSeries(ctx, d.published.Epoch, selection)
	return len(stored) > 0, err
}

// getLastAffectedTime returns the time of the last evaluated step of member that can read a deleted sample, or have the stale markers of one that does.
func (d *deletion) getLastAffectedTime(member *ruleset.Rule) int64 {
	return min(d.deleted.MaxTime+member.GetMaxInputAge()+member.StepInterval, member.GetLastVisibleTime(d.published))
}

// findFrozenSteps returns the complete, unstored steps of member that can read a deleted sample, and that no earlier pass has.
func (d *deletion) findFrozenSteps(ctx context.Context, member *ruleset.Rule) (steps ruleset.FrozenSteps, err error) {
	boundary, err := d.GetBoundary(ctx, d.published, member)
	if err != nil {
		return steps, err
	}
	completeThrough, err := d.findCompleteTime(ctx, member)
	steps.After = max(boundary, d.deleted.MinTime-member.Lookahead-1, d.frozen[member.GetFrozenKey()].Through)
	steps.Through = min(d.getLastAffectedTime(member), completeThrough)
	canFail := member.Limit > 0 || len(member.GetRisks()) > 0
	for after := steps.After; canFail && err == nil && after < steps.Through; after += maxStoreRange {
		request, memory := &pointRequest{rule: member, text: member.Text, after: after, through: min(after+maxStoreRange, steps.Through)}, d.viewMemory.NewReservation()
		d.computePoints(ctx, d.published, []*pointRequest{request}, memory)
		memory.Close()
		for _, time := range slices.Sorted(maps.Keys(request.Failures)) {
			if time > after && time <= request.through {
				steps.FailedSteps = append(steps.FailedSteps, time)
			}
		}
		err = request.err
	}
	return steps, err
}

// findCompleteTime returns the last time at which the series of member that read a deleted one lack no sample that is on its way.
func (d *deletion) findCompleteTime(ctx context.Context, member *ruleset.Rule) (through int64, err error) {
	if err := d.producers.Update(ctx, d.published, []*ruleset.Rule{member}); err != nil {
		return 0, err
	}
	saved, err := d.ReadSavedTimes(ctx, d.published, []*ruleset.Rule{member}, d.published.GetSettledTime()-maxStoreRange)
	if err != nil {
		return 0, err
	}
	through, _ = saved.GetLimit(member)
	through = min(through, d.published.Watermark)
	if limit, _ := d.producers.Faults.GetLimit(d.published); len(member.Sources) > 0 && d.isFaultRecent() {
		through = min(through, limit)
	}
	for source, matchers := range member.Sources {
		for _, producer := range d.producers.Lag.Sending { // The furthest behind is first.
			if producer.CompleteThrough >= through {
				break
			} else if !d.producers.Sets[source].Contains(producer.Hash) {
				continue
			} else if selectors, hasInstance := member.ListSeriesSelectors(labels.FromStrings(model.InstanceLabel, producer.Instance)); hasInstance && !d.pairs.CanSelect(selectors) {
				continue // Its samples are in other series of the rule.
			}
			if isDeleted, err := d.isProducerDeleted(ctx, producer.BehindProducer, matchers); err != nil {
				return 0, err
			} else if !isDeleted {
				through = producer.CompleteThrough
			}
		}
	}
	return through, nil
}

// isProducerDeleted reports whether the deletion selects all recent series of a producer that matchers select. Such a producer has stopped.
func (d *deletion) isProducerDeleted(ctx context.Context, producer gate.BehindProducer, matchers []*labels.Matcher) (bool, error) {
	if producer.Instance != "" && !d.pairs.Contains(model.InstanceLabel, producer.Instance) || d.deleted.MaxTime < producer.CompleteThrough {
		return false, nil
	}
	matchers = append(slices.Clone(matchers), labels.MustNewMatcher(labels.MatchEqual, model.JobLabel, producer.Job), labels.MustNewMatcher(labels.MatchEqual, model.InstanceLabel, producer.Instance))
	listed, err := d.Config.Summaries.ListSeries(ctx, d.published.Epoch, summary.Selection{
		MatcherSets: [][]*labels.Matcher{matchers}, MinTime: producer.CompleteThrough - topology.LookbackDelta, MaxTime: d.published.Watermark, Limit: maxListedDeletions,
	})
	return !slices.ContainsFunc(listed, func(series labels.Labels) bool { return !d.isDeleted(series) }), err
}

// addDeletedInputs adds to pairs the deleted series that the unstored steps of member read, and reports whether there may be any.
func (d *deletion) addDeletedInputs(ctx context.Context, member *ruleset.Rule) (readsDeleted bool, err error) {
	if !member.IsRecording {
		return false, nil
	}
	selection := summary.Selection{MaxTime: d.deleted.MaxTime, Limit: maxListedDeletions}
	for _, matchers := range member.Selectors {
		hasStoredSeries := slices.ContainsFunc(d.deletedNames, func(name string) bool { return ruleset.CanSelectLabel(matchers, model.MetricNameLabel, name) })
		for _, deletedMatchers := range d.deleted.MatcherSets {
			if combined := slices.Concat(matchers, deletedMatchers); hasStoredSeries || len(d.set.FindRecordingRules(combined)) > 0 {
				selection.MatcherSets = append(selection.MatcherSets, combined)
			}
		}
	}
	if len(selection.MatcherSets) == 0 {
		return false, nil
	}
	boundary, err := d.GetBoundary(ctx, d.published, member)
	selection.MinTime = max(d.deleted.MinTime, boundary-member.GetMaxInputAge())
	if err != nil || selection.MinTime > selection.MaxTime || member.Recorded.GetNextSampleTime(boundary) > d.published.Watermark {
		return false, err
	}
	listed, err := d.Config.Summaries.ListSeries(ctx, d.published.Epoch, selection)
	if err != nil {
		return false, err
	}
	isTruncated := len(listed) == maxListedDeletions
	// A new recorded series has no stored point yet.
	unstored, err := d.readUnstoredPoints(ctx, d.published, d.set, selection)
	if isOverQueryLimit(err) { // The points of member can be within the limit.
		isTruncated, err = true, nil
	}
	for _, series := range unstored {
		listed = append(listed, series.Labels)
	}
	d.pairs.IsTruncated = d.pairs.IsTruncated || isTruncated
	for _, series := range listed {
		index, found := d.seriesIndexes[series.Hash()]
		if index = cmp.Or(index, len(d.seriesIndexes)+1); !found && len(d.seriesIndexes) < maxListedDeletions {
			d.seriesIndexes[series.Hash()] = index
		}
		selectsSeries := func(matchers []*labels.Matcher) bool {
			return ruleset.MatchesAny([][]*labels.Matcher{matchers}, series.Get)
		}
		d.pairs.AddSeries(series, index, max(0, slices.IndexFunc(d.deleted.MatcherSets, selectsSeries)))
	}
	return len(listed) > 0 || isTruncated, err
}
