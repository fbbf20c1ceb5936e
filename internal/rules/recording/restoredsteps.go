package recording

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A restore drops the markers that tell a rule's stored points from imported ones. So a backup states the steps of its rules,
// and an import of a Prometheus with those rules omits them as it does the cluster's own.

const restoredStepsKey = "restored-steps"

// RecordedSteps holds, by recorded name, steps whose points are all those of rules. The document restoredStepsKey has those of the restored backups.
type RecordedSteps map[string][]StepRange

// StepRange holds the multiples of Interval in (After, Through].
type StepRange struct {
	After    int64 `json:"after"`
	Through  int64 `json:"through"`
	Interval int64 `json:"interval"`
}

// findStep returns the multiple of Interval whose point stands for a time, and whether r has it.
func (r StepRange) findStep(time int64) (step int64, isFound bool) {
	step = cell.AlignDown(time, r.Interval)
	return step, step > r.After && step <= r.Through
}

// addRange joins added with a range of its interval that it overlaps.
func (r RecordedSteps) addRange(name string, added StepRange) {
	if added.After >= added.Through || added.Interval <= 0 {
		return
	}
	index := slices.IndexFunc(r[name], func(known StepRange) bool {
		return known.Interval == added.Interval && known.After <= added.Through && added.After <= known.Through
	})
	if index < 0 {
		r[name] = append(r[name], added)
	} else {
		r[name][index] = StepRange{min(r[name][index].After, added.After), max(r[name][index].Through, added.Through), added.Interval}
	}
}

// listRecordedSteps returns those of an epoch for its backup. They follow the last step at which an import has saved a series of their name.
func (s *Service) listRecordedSteps(ctx context.Context, published topology.Published, set *ruleset.Set, markers *recordingMarkers, names map[string]ruleset.RestoredName) (RecordedSteps, error) {
	imports, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, summary.Selection{
		Tenant: s.Config.Tenant, MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher(importedMetric)}}, MinTime: ruleset.MinTime, MaxTime: published.Watermark,
	})
	if isOverQueryLimit(err) { // An import beside the restored points then gets the refusal of the partitions.
		return nil, nil
	}
	importedThrough, steps := map[string]int64{}, RecordedSteps{}
	for _, series := range imports {
		importedThrough[series.Labels.Get(ruleeval.RuleLabel)] = ruleeval.GetLastTime(series.Timestamps)
	}
	for name, recorded := range set.Recordings {
		firstBoundary := names[name].Boundary
		if times := markers.boundaries[name].Timestamps; len(times) > 0 {
			firstBoundary = times[0]
		}
		ranges := slices.Clone((*s.restoredSteps.getValue())[name])
		for _, member := range recorded.Rules {
			since := max(cmp.Or(member.Since, min(member.LoadedAt, firstBoundary), firstBoundary), set.Start.GetAdoptedWatermark()) // Only the adopted backup knows its imports.
			ranges = append(ranges, StepRange{since, cmp.Or(member.Until, published.Watermark), member.StepInterval})
		}
		for _, added := range ranges {
			added.After = max(added.After, importedThrough[name])
			steps.addRange(name, added)
		}
	}
	return steps, err
}

// addRestoredSteps precedes the first write of a restore.
func (s *Service) addRestoredSteps(ctx context.Context, added RecordedSteps) error {
	if len(added) == 0 {
		return nil
	}
	return s.restoredSteps.updateValue(ctx, func(steps *RecordedSteps) error {
		next := RecordedSteps{}
		maps.Copy(next, *steps)
		for name, ranges := range added {
			for _, member := range ranges {
				next.addRange(name, member)
			}
		}
		*steps = next
		return nil
	})
}
