package recording

import (
	"cmp"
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

// A Prometheus with the cluster's rules evaluates them at other times. Where both have written a series, the cluster's points stay alone.

// importedMetric has a sample at each step of a rule at which an import has saved a series of its output. The stored points of that step can be anyone's.
const importedMetric = "panedb_rule_imported"

// maxComparedSeries bounds the imported series of one read.
const maxComparedSeries = 1024

// ImportComparison describes the samples of an import.
type ImportComparison struct {
	// ReplicaLabels are removed from their series when they are saved.
	ReplicaLabels []string
	// SkipsHistory is that of the ImportPlan. The rules then give up their unstored steps to the import, unless keepsUnstoredSteps.
	SkipsHistory bool
}

// importedRun is consecutive samples of one series, in any order.
type importedRun struct {
	labels  labels.Labels
	start   int
	samples []ingest.Sample
}

// isSupersetOf reports whether the run has one of points, and a further sample in its step. Those are then
// of its own source, through a client or an import that has left no sample of importedMetric.
func (r importedRun) isSupersetOf(points map[int64]bool, rules []*ruleset.Rule) bool {
	for index := 1; index < len(r.samples); index++ {
		if time := r.samples[index-1].Timestamp; points[time] && !slices.ContainsFunc(rules, func(member *ruleset.Rule) bool { return r.samples[index].Timestamp >= time+member.StepInterval }) {
			return true
		}
	}
	return false
}

type importedStep struct {
	ruleName string
	time     int64
}

// ruleOutput identifies the rules that can write a series: those of a recorded name, or of an alertname.
type ruleOutput struct{ metricName, alertName string }

// OmitRecordedSamples returns samples without those that fall into a step at which a rule has written their series. It precedes
// their write, and reuses the slice. The last ruleOutputCount of the result are those whose series a rule can write.
func (s *Service) OmitRecordedSamples(ctx context.Context, samples []ingest.Sample, comparison ImportComparison) (_ []ingest.Sample, ruleOutputCount int, _ error) {
	set := s.GetRuleSet()
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if err != nil || published.Watermark == 0 || len(set.AllRules) == 0 {
		return samples, 0, err
	}
	runsByOutput := map[ruleOutput][]importedRun{}
	for start, end := 0, 0; start < len(samples); start = end {
		series := samples[start].Labels
		for end++; end < len(samples) && labels.Equal(series, samples[end].Labels); {
			end++
		}
		output := ruleOutput{metricName: series.Get(model.MetricNameLabel)}
		if output.metricName == ruleset.AlertsMetric || output.metricName == ruleset.ForStateMetric {
			output.alertName = series.Get(model.AlertNameLabel)
		}
		if output.alertName != "" || set.Recordings[output.metricName] != nil {
			runsByOutput[output] = append(runsByOutput[output], importedRun{labels.NewBuilder(series).Del(comparison.ReplicaLabels...).Labels(), start, samples[start:end]})
		}
	}
	if hasRun, err := s.haveRulesRun(ctx, published, slices.Concat(slices.Collect(maps.Values(runsByOutput))...)); err != nil || !hasRun {
		return samples, 0, err
	}
	isOmitted, isRuleOutput, importedSteps, newestTimes := make([]bool, len(samples)), make([]bool, len(samples)), map[importedStep]bool{}, importedTimes{}
	var markers []ingest.Sample
	for output, all := range runsByOutput {
		rules := slices.DeleteFunc(slices.Clone(set.AllRules), func(member *ruleset.Rule) bool {
			return member.Name != cmp.Or(output.alertName, output.metricName) || member.IsRecording != (output.alertName == "")
		})
		if len(rules) == 0 {
			continue
		}
		restored := (*s.restoredSteps.getValue())[output.metricName]
		includesUnstored, boundary := rules[0].IsRecording && (!comparison.SkipsHistory || keepsUnstoredSteps(set.Start, output.metricName)), int64(0)
		if includesUnstored {
			// With an older boundary, the imported inputs would yield points at steps that are stored without them.
			if _, err = s.getMarkersSince(ctx, published, published.Number); err != nil {
				return nil, 0, err
			} else if boundary, err = s.getOldestBoundary(ctx, published, set.Recordings[output.metricName]); err != nil {
				return nil, 0, err
			}
		}
		for runs := range slices.Chunk(all, maxComparedSeries) {
			own, err := s.readOwnPoints(ctx, published, set, rules, restored, runs, includesUnstored)
			if err != nil {
				return nil, 0, err
			}
			for _, run := range runs {
				points := own[run.labels.String()]
				if run.isSupersetOf(points, rules) {
					points = nil
				}
				for index, sample := range run.samples {
					isRuleOutput[run.start+index] = true
					isOmitted[run.start+index] = slices.ContainsFunc(rules, func(member *ruleset.Rule) bool {
						step := findOwnStep(published, member, sample.Timestamp)
						return points[step] && step > member.Since && (member.Until == 0 || step <= member.Until)
					}) || slices.ContainsFunc(restored, func(steps StepRange) bool {
						step, isFound := steps.findStep(sample.Timestamp)
						return isFound && points[step]
					})
					if !isOmitted[run.start+index] && slices.ContainsFunc(rules, func(member *ruleset.Rule) bool { return sample.Timestamp%member.StepInterval == 0 }) {
						importedSteps[importedStep{rules[0].Name, sample.Timestamp}] = true
					}
				}
				if includesUnstored && s.hasVersion8() {
					for _, marker := range s.listImportMarkers(run, isOmitted[run.start:], rules, own[run.labels.String()], boundary) {
						markers, newestTimes[output.metricName] = append(markers, marker), max(newestTimes[output.metricName], marker.Timestamp)
					}
				}
			}
		}
	}
	for step := range importedSteps {
		markers = append(markers, ruleeval.NewMarker(importedMetric, step.ruleName, step.time, 1))
	}
	slices.SortFunc(markers, func(a, b ingest.Sample) int {
		return cmp.Or(labels.Compare(a.Labels, b.Labels), cmp.Compare(a.Timestamp, b.Timestamp))
	})
	if err := s.raiseImportedTimes(ctx, published, newestTimes); err != nil {
		return nil, 0, err
	} else if err := s.SaveSamples(ctx, markers); err != nil {
		return nil, 0, err
	}
	kept, ruleOutput := samples[:0], []ingest.Sample(nil)
	for index, sample := range samples {
		if !isRuleOutput[index] {
			kept = append(kept, sample)
		} else if !isOmitted[index] {
			ruleOutput = append(ruleOutput, sample)
		}
	}
	return append(kept, ruleOutput...), len(ruleOutput), nil
}

// keepsUnstoredSteps reports whether no moveStart drops a step of a recorded name: it stores those of an adopted backup, and stops at AlertSince.
func keepsUnstoredSteps(start ruleset.StartDocument, name string) bool {
	_, isRestored := start.Names[name]
	return start.IsAdopted && isRestored || start.AlertSince != 0 && start.RecordingSince >= start.AlertSince
}

// haveRulesRun reports whether any rule may have a step near the times of runs. It spares older history the reads of each name.
func (s *Service) haveRulesRun(ctx context.Context, published topology.Published, runs []importedRun) (bool, error) {
	selection := selectTimes(runs)
	// Unstored and restored steps have no marker.
	if len(runs) == 0 || selection.MaxTime >= published.GetSettledTime()-ruleset.MaxBacklog || len(*s.restoredSteps.getValue()) > 0 {
		return len(runs) > 0, nil
	}
	selection.Tenant, selection.Limit, selection.MinTime = s.Config.Tenant, 1, ruleset.MinTime
	selection.MatcherSets = [][]*labels.Matcher{{rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, []string{BoundaryMetric, ruleeval.EvaluatedMetric})}}
	markers, err := s.Config.Summaries.ListSeries(ctx, published.Epoch, selection)
	return len(markers) > 0, err
}

// findOwnStep returns the step of a rule whose sample stands for a time. A current rule continues the series of its newest step.
func findOwnStep(published topology.Published, member *ruleset.Rule, time int64) int64 {
	if member.Until == 0 {
		time = min(time, published.Watermark-max(member.QueryOffset.Milliseconds(), 0))
	}
	return cell.AlignDown(time, member.StepInterval)
}

// readOwnPoints returns, by the text of their labels, the times near runs at which rules, of one ruleOutput, have written a value,
// or those of a backup at the restored steps.
func (s *Service) readOwnPoints(ctx context.Context, published topology.Published, set *ruleset.Set, rules []*ruleset.Rule, restored []StepRange, runs []importedRun, includesUnstored bool) (map[string]map[int64]bool, error) {
	selection := selectRuns(runs)
	maxInterval := slices.MaxFunc(rules, func(a, b *ruleset.Rule) int { return cmp.Compare(a.StepInterval, b.StepInterval) }).StepInterval
	selection.Tenant, selection.MaxTime = s.Config.Tenant, min(min(selection.MaxTime, published.Watermark)+maxInterval, published.Watermark)
	oldestTime, since, markerMetric, markerKeys := selection.MinTime, int64(math.MaxInt64), ruleeval.EvaluatedMetric, []string(nil)
	for _, member := range rules {
		selection.MinTime, since, markerKeys = min(selection.MinTime, findOwnStep(published, member, oldestTime)), min(since, member.Since), append(markerKeys, member.RuleID)
	}
	for _, steps := range restored {
		selection.MinTime, since = min(selection.MinTime, cell.AlignDown(oldestTime, steps.Interval)), min(since, steps.After)
	}
	if rules[0].IsRecording {
		markerMetric, markerKeys = BoundaryMetric, []string{rules[0].Name}
	}
	if selection.MinTime = max(selection.MinTime, since); selection.MinTime > selection.MaxTime {
		return nil, nil
	}
	// Only the steps that closely follow a marker are the cluster's own. Any others were imported too.
	markers, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, summary.Selection{
		Tenant: s.Config.Tenant, MinTime: selection.MinTime - maxStoreRange, MaxTime: selection.MaxTime,
		MatcherSets: [][]*labels.Matcher{
			{ruleset.NewNameMatcher(markerMetric), rewrite.NewSetMatcher(labels.MatchRegexp, ruleeval.RuleLabel, markerKeys)},
			{ruleset.NewNameMatcher(importedMetric), labels.MustNewMatcher(labels.MatchEqual, ruleeval.RuleLabel, rules[0].Name)},
		},
	})
	var importedTimes []int64
	if index := slices.IndexFunc(markers, func(marker summary.Series) bool { return marker.Labels.Get(model.MetricNameLabel) == importedMetric }); index >= 0 {
		importedTimes = markers[index].Timestamps
		markers = slices.Delete(markers, index, index+1)
	}
	var stored, unstored []summary.Series
	if err == nil && len(markers)+len(restored) > 0 {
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
		_, isImported := slices.BinarySearch(importedTimes, time)
		isRestored := slices.ContainsFunc(restored, func(steps StepRange) bool {
			step, isFound := steps.findStep(time)
			return isFound && step == time
		})
		return !isImported && (isRestored || slices.ContainsFunc(markers, func(marker summary.Series) bool {
			count, _ := slices.BinarySearch(marker.Timestamps, time+1)
			return count > 0 && time-marker.Timestamps[count-1] <= maxStoreRange
		}))
	})
	return own, err
}

// selectTimes returns a selection with only the time range of runs.
func selectTimes(runs []importedRun) summary.Selection {
	selection := summary.Selection{MinTime: math.MaxInt64, MaxTime: math.MinInt64}
	for _, run := range runs {
		for _, sample := range run.samples {
			selection.MinTime, selection.MaxTime = min(selection.MinTime, sample.Timestamp), max(selection.MaxTime, sample.Timestamp)
		}
	}
	selection.MinTime = max(selection.MinTime, ruleset.MinTime)
	return selection
}

// selectRuns returns a selection with at least the series and the times of runs, which have one metric name.
func selectRuns(runs []importedRun) summary.Selection {
	selection := selectTimes(runs)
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
