package recording

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/cell"
	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// An import can save the points of a series before the inputs from which a rule computes that series too. So each sample that it
// saves among the unstored steps gets a sample of PointMetric, and replaces the rule's point of its series at the next step.

const importedTimesKey = "imported-points"

// importedTimes is the document importedTimesKey, which needs topology.ClusterVersion8. It bounds the times of those
// markers by recorded name, so that no other name or step reads any. Its commit precedes their write.
type importedTimes map[string]int64

func getImportKey(name string) string { return name + " imported" }

// listImportMarkers returns the markers of the samples of a run that are not omitted. points holds the times at which rules have written its series.
func (s *Service) listImportMarkers(run importedRun, isOmitted []bool, rules []*ruleset.Rule, points map[int64]bool, boundary int64) (markers []ingest.Sample) {
	markerLabels, maxTime := newPointMarkers(ruleeval.RuleLabel, getImportKey(rules[0].Name), summary.Series{Labels: run.labels}).Labels, s.getNow()+batch.MaxClockLead
	for index, sample := range run.samples {
		precedesFreeStep := slices.ContainsFunc(rules, func(member *ruleset.Rule) bool {
			nextStep := cell.AlignDown(sample.Timestamp, member.StepInterval) + member.StepInterval
			return sample.Timestamp%member.StepInterval != 0 && nextStep > boundary && !points[nextStep]
		})
		if precedesFreeStep && !isOmitted[index] && sample.Timestamp <= maxTime && !value.IsStaleNaN(sample.Value) {
			markers = append(markers, ingest.Sample{Labels: markerLabels, Timestamp: sample.Timestamp, Value: 1})
		}
	}
	return markers
}

// raiseImportedTimes precedes the write of markers through newestTimes.
func (s *Service) raiseImportedTimes(ctx context.Context, published topology.Published, newestTimes importedTimes) error {
	if len(newestTimes) == 0 || !s.hasVersion8() {
		return nil
	}
	return s.importedTimes.updateValue(ctx, func(times *importedTimes) error {
		next := importedTimes{}
		maps.Copy(next, *times)
		maps.DeleteFunc(next, func(_ string, time int64) bool { return time < published.GetSettledTime()-2*ruleset.MaxBacklog })
		for name, time := range newestTimes {
			next[name] = max(next[name], cell.AlignDown(time-1, storeInterval)+storeInterval) // The alignment bounds the number of commits.
		}
		*times = next
		return nil
	})
}

// getLastReplacedTime returns a time after which no imported sample replaces a point of member, or 0.
func (s *Service) getLastReplacedTime(member *ruleset.Rule) int64 {
	if time := (*s.importedTimes.getValue())[member.Name]; time != 0 {
		return time + member.StepInterval
	}
	return 0
}

// omitReplacedPoints returns computed, the samples of member at times, without those that imported samples replace. matchers select computed.
func (s *Service) omitReplacedPoints(ctx context.Context, published topology.Published, member *ruleset.Rule, matchers []*labels.Matcher, computed []summary.Series, times ruleset.TimeRange) ([]summary.Series, error) {
	lastTime := s.getLastReplacedTime(member)
	if len(computed) == 0 || lastTime == 0 || lastTime <= times.After {
		return computed, nil
	}
	selection := summary.Selection{
		Tenant:      s.Config.Tenant,
		MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher(PointMetric), labels.MustNewMatcher(labels.MatchEqual, ruleeval.RuleLabel, getImportKey(member.Name))}},
		MinTime:     times.After - member.StepInterval, MaxTime: min(times.Through, lastTime), IsForRules: work.GetOrigin(ctx).IsReserved,
	}
	markers, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	if err != nil || len(markers) == 0 {
		return computed, err
	}
	markedTimes := map[string][]int64{}
	for _, series := range markers {
		markedTimes[series.Labels.Get(topology.PointSeriesLabel)] = series.Timestamps
	}
	// A marker remains if its sample was refused or deleted.
	selection.MatcherSets = [][]*labels.Matcher{append(slices.Clip(matchers), ruleset.NewNameMatcher(member.Name))}
	stored, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	replaced := make([]summary.Series, len(stored))
	for index, series := range stored {
		replaced[index].Labels = series.Labels
		marked := markedTimes[topology.HashSeries(series.Labels)]
		for _, time := range series.Timestamps {
			if ruleeval.ContainsTime(marked, time) {
				replaced[index].Timestamps = append(replaced[index].Timestamps, cell.AlignDown(time-1, member.StepInterval)+member.StepInterval)
			}
		}
	}
	return ruleeval.RemoveStoredSamples(computed, replaced), err
}
