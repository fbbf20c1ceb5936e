package recording

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/cell"
	"panedb/internal/ingest"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A Prometheus with the cluster's rules evaluates them at other times. Where both have recorded a series, the cluster's points stay alone.

// maxComparedSeries bounds the imported series of one read.
const maxComparedSeries = 1024

// ImportComparison describes the samples of an import.
type ImportComparison struct {
	// ReplicaLabels are removed from their series when they are saved.
	ReplicaLabels []string
	// SkipsHistory is that of the ImportPlan. The rules then give up their unstored steps to the import.
	SkipsHistory bool
}

// importedRun is consecutive samples of one series, in any order.
type importedRun struct {
	labels  labels.Labels
	start   int
	samples []ingest.Sample
}

// OmitRecordedSamples returns samples without those that fall into a step at which a rule has recorded their series. It reuses the slice.
func (s *Service) OmitRecordedSamples(ctx context.Context, samples []ingest.Sample, comparison ImportComparison) ([]ingest.Sample, error) {
	set := s.GetRuleSet()
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if err != nil || published.Watermark == 0 || len(set.Recordings) == 0 {
		return samples, err
	}
	runsByName := map[*ruleset.Recording][]importedRun{}
	for start, end := 0, 0; start < len(samples); start = end {
		for end++; end < len(samples) && labels.Equal(samples[start].Labels, samples[end].Labels); {
			end++
		}
		if recorded := set.Recordings[samples[start].Labels.Get(model.MetricNameLabel)]; recorded != nil {
			saved := labels.NewBuilder(samples[start].Labels).Del(comparison.ReplicaLabels...).Labels()
			runsByName[recorded] = append(runsByName[recorded], importedRun{saved, start, samples[start:end]})
		}
	}
	isOmitted := make([]bool, len(samples))
	for recorded, all := range runsByName {
		for runs := range slices.Chunk(all, maxComparedSeries) {
			own, err := s.readOwnPoints(ctx, published, set, recorded, runs, !comparison.SkipsHistory)
			if err != nil {
				return nil, err
			}
			for _, run := range runs {
				points := own[run.labels.String()]
				for index := 0; len(points) > 0 && index < len(run.samples); index++ {
					isOmitted[run.start+index] = slices.ContainsFunc(recorded.Rules, func(member *ruleset.Rule) bool {
						time := run.samples[index].Timestamp
						if member.Until == 0 { // The rule continues a series that its newest step has.
							time = min(time, member.GetLastVisibleTime(published))
						}
						step := cell.AlignDown(time, member.StepInterval)
						return points[step] && step > member.Since && member.Recorded.GetNextSampleTime(step-1) == step
					})
				}
			}
		}
	}
	kept := samples[:0]
	for index, sample := range samples {
		if !isOmitted[index] {
			kept = append(kept, sample)
		}
	}
	return kept, nil
}

// readOwnPoints returns, by the text of their labels, the times near runs at which the rules of a name have recorded a value.
func (s *Service) readOwnPoints(ctx context.Context, published topology.Published, set *ruleset.Set, recorded *ruleset.Recording, runs []importedRun, includesUnstored bool) (map[string]map[int64]bool, error) {
	selection := selectRuns(runs)
	selection.Tenant, selection.MaxTime = s.Config.Tenant, min(selection.MaxTime, published.Watermark)
	oldestTime := selection.MinTime
	for _, member := range recorded.Rules {
		selection.MinTime = min(selection.MinTime, min(oldestTime, member.GetLastVisibleTime(published))-member.StepInterval)
	}
	if selection.MinTime = max(selection.MinTime, recorded.Since); selection.MinTime > selection.MaxTime {
		return nil, nil
	}
	// Only the steps that closely follow a boundary are the cluster's own. Any others were imported too.
	boundaries, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, summary.Selection{
		Tenant: s.Config.Tenant, MinTime: selection.MinTime - maxStoreRange, MaxTime: selection.MaxTime,
		MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher(BoundaryMetric), labels.MustNewMatcher(labels.MatchEqual, ruleeval.RuleLabel, recorded.Name)}},
	})
	var stored, unstored []summary.Series
	if err == nil && len(boundaries) > 0 {
		stored, err = s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	}
	if err == nil && includesUnstored {
		unstored, err = s.readUnstoredPoints(ctx, published, set, selection)
	}
	if isOverQueryLimit(err) { // The partitions still refuse the points that double stored ones.
		err = nil
	}
	own := map[string]map[int64]bool{}
	addPoints := func(all []summary.Series, isOwn func(time int64) bool) {
		for _, series := range all {
			key := series.Labels.String()
			if own[key] == nil {
				own[key] = map[int64]bool{}
			}
			for index, time := range series.Timestamps {
				if !value.IsStaleNaN(series.Values[index]) && isOwn(time) {
					own[key][time] = true
				}
			}
		}
	}
	addPoints(unstored, func(int64) bool { return true })
	addPoints(stored, func(time int64) bool {
		count, _ := slices.BinarySearch(boundaries[0].Timestamps, time)
		return count > 0 && time-boundaries[0].Timestamps[count-1] <= maxStoreRange
	})
	return own, err
}

// selectRuns returns a selection with at least the series and the times of runs, which have one metric name.
func selectRuns(runs []importedRun) summary.Selection {
	selection := summary.Selection{MinTime: math.MaxInt64, MaxTime: math.MinInt64}
	for _, run := range runs {
		for _, sample := range run.samples {
			selection.MinTime, selection.MaxTime = min(selection.MinTime, sample.Timestamp), max(selection.MaxTime, sample.Timestamp)
		}
	}
	selection.MinTime = max(selection.MinTime, ruleset.MinTime)
	var matchers []*labels.Matcher
	runs[0].labels.Range(func(label labels.Label) {
		values := map[string]bool{}
		for _, run := range runs {
			values[run.labels.Get(label.Name)] = true
		}
		if len(values) == 1 {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
		} else {
			matchers = append(matchers, rewrite.NewSetMatcher(labels.MatchRegexp, label.Name, slices.Sorted(maps.Keys(values))))
		}
	})
	selection.MatcherSets = [][]*labels.Matcher{matchers}
	return selection
}
