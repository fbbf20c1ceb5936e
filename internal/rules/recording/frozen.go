package recording

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// From maxDeletionsBytes on, a deletion that freezes a step is refused until earlier ones are stored.
const maxDeletionsBytes = 2 << 20

var errDeletionsPending = errid.Define("deletions-pending", errid.Unavailable)

func hasDeletedPoints(rules map[string]ruleset.FrozenSteps) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(rules)), func(steps ruleset.FrozenSteps) bool { return steps.DeletedThrough != 0 })
}

// newRecord returns the record of the deletion's last pass.
func (d *deletion) newRecord() (ruleset.DeletionRecord, error) {
	record := ruleset.DeletionRecord{MinTime: d.deleted.MinTime, Inputs: ruleset.EncodeRetainedSeries(d.retained), Rules: maps.Clone(d.frozen)}
	for key, through := range d.retainedTimes {
		steps := record.Rules[key]
		steps.RetainedThrough = through
		record.Rules[key] = steps
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(d.frozen)), func(steps ruleset.FrozenSteps) bool { return steps.After < steps.Through }) {
		record.Pairs, record.IsTruncated = d.pairs.EncodeMasks(), d.pairs.IsTruncated
	}
	if !hasDeletedPoints(record.Rules) {
		return record, nil
	}
	for _, matchers := range d.deleted.MatcherSets {
		record.Selectors = append(record.Selectors, ruleset.FormatSelector(matchers))
	}
	_, err := compiler.Parser().ParseMetricSelectors(record.Selectors) // No node could read the rule set with such a record.
	return record, err
}

// addDeletionRecord also removes the rules of other records whose steps have long been stored, and the provisional records that added replaces.
func (s *Service) addDeletionRecord(ctx context.Context, added ruleset.DeletionRecord) error {
	for isReplaced := false; !isReplaced; {
		published, err := s.Config.Cluster.SyncDocuments(ctx)
		if err != nil {
			return err
		}
		current := s.GetInstalledRuleSet()
		records, err := s.listPendingDeletions(ctx, published, current)
		if err != nil {
			return err
		}
		if !added.IsProvisional {
			records = slices.DeleteFunc(records, func(record ruleset.DeletionRecord) bool {
				return record.IsProvisional && bytes.Equal(record.Inputs, added.Inputs)
			})
		}
		added.Epoch = published.Number
		encoded, _ := json.Marshal(append(records, added)) // Strings, integers and their containers always marshal.
		if len(added.Inputs) > 0 && len(encoded) > maxDeletionsBytes/2 {
			return errRetentionFull
		} else if len(records) > 0 && len(added.Rules) > 0 && len(encoded) > maxDeletionsBytes {
			return errDeletionsPending.Errorf("%d deletions wait for recorded points to be stored, and their records exceed %d bytes; retry later", len(records), maxDeletionsBytes)
		}
		if isReplaced, err = s.Config.Cluster.ReplaceDocument(ctx, ruleset.DeletionsDocumentKey, current.EncodedDeletions, encoded); err != nil {
			return err
		}
	}
	return nil
}

// listPendingDeletions keeps frozen steps for one more storeInterval after they are stored, because nodes cache the boundaries.
func (s *Service) listPendingDeletions(ctx context.Context, published topology.Published, current *ruleset.Installed) ([]ruleset.DeletionRecord, error) {
	records, decodeErr := ruleset.DecodeDeletions(current.EncodedDeletions)
	markers, err := s.getMarkers(ctx, published)
	if err = cmp.Or(err, decodeErr); err != nil {
		return nil, err
	}
	expiredThrough := map[string]int64{}
	for _, member := range current.Set.AllRules {
		if member.IsRecording {
			expiredThrough[member.GetFrozenKey()] = markers.getStoredTime(member.Name, published.Number) - member.StepInterval - storeInterval
		}
	}
	for i, record := range records {
		maps.DeleteFunc(record.Rules, func(key string, steps ruleset.FrozenSteps) bool {
			through, isLoaded := expiredThrough[key]
			return !isLoaded || steps.GetLastTime() <= through
		})
		if !slices.ContainsFunc(slices.Collect(maps.Values(record.Rules)), func(steps ruleset.FrozenSteps) bool { return steps.RetainedThrough != 0 }) {
			records[i].Inputs = nil
		}
	}
	return slices.DeleteFunc(records, func(record ruleset.DeletionRecord) bool { return len(record.Rules) == 0 }), nil
}

// applyFrozenSteps takes the computed samples of member that matchers select at times, and returns them without the frozen ones.
func (s *Service) applyFrozenSteps(ctx context.Context, published topology.Published, member *ruleset.Rule, matchers []*labels.Matcher, computed ruleeval.RulePoints, times ruleset.TimeRange) ([]summary.Series, error) {
	var ranges []*ruleset.FrozenRange
	for i := range member.Frozen {
		if frozen := &member.Frozen[i]; frozen.EpochNumber <= published.Number && times.After < member.Recorded.GetNextSampleTime(frozen.GetLastTime()) {
			ranges = append(ranges, frozen)
		}
	}
	if len(ranges) == 0 {
		return computed.Series, nil
	}
	series := make([]summary.Series, len(computed.Series))
	for i := range series {
		series[i] = removeFrozenSamples(member, computed.Series[i], ranges, true)
	}
	// The step after a frozen range ends the series that are stored in it, and that it does not continue.
	isVisited := map[int64]bool{}
	for _, frozen := range ranges {
		next := member.Recorded.GetNextSampleTime(frozen.Through)
		if frozen.After >= frozen.Through || next <= times.After || next > times.Through || computed.Failures[next] != nil || isVisited[next] {
			continue
		}
		isVisited[next] = true
		markers, err := s.listFinalMarkers(ctx, published, member, matchers, ranges, next)
		if err != nil {
			return nil, err
		}
		series = ruleeval.MergeSeries(series, markers)
	}
	return slices.DeleteFunc(series, func(series summary.Series) bool { return len(series.Timestamps) == 0 }), nil
}

// listFinalMarkers returns a stale marker at next for each series of member that is frozen before it, and ends with a stored point.
func (s *Service) listFinalMarkers(ctx context.Context, published topology.Published, member *ruleset.Rule, matchers []*labels.Matcher, ranges []*ruleset.FrozenRange, next int64) (markers []summary.Series, err error) {
	selection := summary.Selection{
		MatcherSets: [][]*labels.Matcher{append(slices.Clone(matchers), ruleset.NewNameMatcher(member.Name))},
		MinTime:     cell.AlignDown(member.ClampToLastStep(next-1), member.StepInterval), MaxTime: next - 1, IsForRules: work.GetOrigin(ctx).IsReserved,
	}
	if slices.ContainsFunc(ranges, func(frozen *ruleset.FrozenRange) bool { return len(frozen.FailedSteps) > 0 }) {
		selection.MinTime -= topology.LookbackDelta
	}
	stored, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range stored {
		last := len(series.Timestamps) - 1
		if last < 0 || ruleeval.IsStaleMarker(series, last) || series.Timestamps[last] != cell.AlignDown(series.Timestamps[last], member.StepInterval) {
			continue
		}
		selectors, _ := member.ListSeriesSelectors(series.Labels)
		if slices.ContainsFunc(ranges, func(frozen *ruleset.FrozenRange) bool {
			return frozen.EndsBefore(member, next) && frozen.Pairs.CanSelect(selectors)
		}) {
			markers = append(markers, removeFrozenSamples(member, summary.Series{Labels: series.Labels, Timestamps: []int64{next}, Values: []float64{matrix.Absent}}, ranges, false))
		}
	}
	return markers, err
}

// removeFrozenSamples modifies no slice of series. If isComputed, it also removes
// a stale marker directly after a range, which follows from a point that is not stored. It removes one after VisibleThrough that ends only deleted points.
func removeFrozenSamples(r *ruleset.Rule, series summary.Series, ranges []*ruleset.FrozenRange, isComputed bool) summary.Series {
	selectors, _ := r.ListSeriesSelectors(series.Labels)
	for _, frozen := range ranges {
		isFrozen, isDeleted := frozen.Pairs.CanSelect(selectors), frozen.DeletedThrough != 0 && ruleset.MatchesAny(frozen.MatcherSets, series.Labels.Get)
		if !isFrozen && !isDeleted && len(frozen.FailedSteps) == 0 {
			continue
		}
		kept := summary.Series{Labels: series.Labels}
		for i, time := range series.Timestamps {
			switch {
			case isFrozen && (time > frozen.After && time <= frozen.Through || isComputed && ruleeval.IsStaleMarker(series, i) && frozen.EndsBefore(r, time)):
			case isDeleted && frozen.HasDeletedTime(time):
			case isDeleted && time > frozen.VisibleThrough && ruleeval.IsStaleMarker(series, i) && frozen.HasDeletedTime(time-r.StepInterval) && frozen.HasDeletedTime(time-r.StepInterval-topology.LookbackDelta):
			case ruleeval.ContainsTime(frozen.FailedSteps, time):
			default:
				ruleeval.AppendSample(&kept, time, series.Values[i], ruleeval.GetHistogram(series, i))
			}
		}
		series = kept
	}
	return series
}

// isFrozen reports whether a deletion hides the computed sample of a series at a time.
func isFrozen(r *ruleset.Rule, series labels.Labels, time int64) bool {
	for i := 0; time <= r.FrozenThrough && i < len(r.Frozen); i++ {
		sample := summary.Series{Labels: series, Timestamps: []int64{time}, Values: []float64{0}}
		if len(removeFrozenSamples(r, sample, []*ruleset.FrozenRange{&r.Frozen[i]}, false).Timestamps) == 0 {
			return true
		}
	}
	return false
}
