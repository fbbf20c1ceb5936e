package condition

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// CertainRows holds the times of the steps at which no sample of an overdue series can remove a row.
type CertainRows map[labels.Labels][]int64

// ListTimes returns those of a row of the rule.
func (c CertainRows) ListTimes(row labels.Labels) []int64 {
	if len(c) == 0 {
		return nil
	}
	return c[row.DropReserved(schema.IsMetadataLabel)]
}

// GapKey identifies the gaps of the series of an Input that lack the same samples.
type GapKey struct {
	Selector         string
	MinAge, Due, End int64
}

const (
	// maxCertaintyRuns bounds the queries among which the steps are divided, each with the series that are incomplete at any of its own.
	maxCertaintyRuns = 4
)

// certaintyPlan is a rule's expression for rewrite.SelectCertainRows with one label. It is immutable.
type certaintyPlan struct {
	// tree has the expressions of the recording rules that mix the values of the label in place of their names.
	tree parser.Expr
	// recordedSince is the last step at which tree can differ from the rule, because one of those had not begun.
	recordedSince int64
	// hasBounds is false if an overdue series can disprove every row of the rule, as for an average or a ratio of rates.
	// The rows that the rule also has without those series then count as certain: they need none of their last samples.
	hasBounds bool
}

// newCertaintyPlan returns nil if no row of the rule can be shown to be independent of the series with a value of the label.
func newCertaintyPlan(set *ruleset.Set, rule *ruleset.Rule, prepared *preparedCondition, labelName string) *certaintyPlan {
	tree, err := compiler.Parser().ParseExpr(rule.Text)
	if err != nil || rule.IsSequential || rule.DependsOnRange || prepared.keys.Contains(labelName) {
		return nil
	}
	expanded := rewrite.Expand(tree, rule.StepInterval, func(matchers []*labels.Matcher) []*rewrite.Rule {
		if slices.ContainsFunc(set.FindRecordingRules(matchers), func(recorder *ruleset.Rule) bool {
			_, writesLabel := recorder.Labels[labelName]
			return writesLabel || !newCondition(set, recorder).keys.Contains(labelName)
		}) {
			return set.FindRewriteRules(matchers)
		}
		return nil
	})
	plan := &certaintyPlan{}
	if plan.tree, err = compiler.Parser().ParseExpr(expanded.Text); err != nil || len(expanded.Remaining) > 0 {
		return nil
	}
	plan.hasBounds = rewrite.SelectCertainRows(plan.tree, rewrite.IncompleteSeries{Name: labelName}, set.FindRewriteRules) != nil
	for _, use := range expanded.Expanded {
		plan.recordedSince = max(plan.recordedSince, max(use.Rule.Since, use.Rule.EndTime)+use.MaxAge)
	}
	return plan
}

// Certainty says what the result of ReadCertainRows shows for a rule.
type Certainty uint8

const (
	// NoCertainty is that of a rule for which it is always empty.
	NoCertainty Certainty = iota
	// CertainByOmission is for the rows that a rule also has without its overdue series, whose samples can still remove them.
	CertainByOmission
	// CertainByBounds is for the rows that no sample of those can remove.
	CertainByBounds
)

// GetCertainty does not depend on the samples.
func (r *Reader) GetCertainty(rule *ruleset.Rule) Certainty {
	if plan := r.getCatalog().getCondition(rule).getCertaintyPlan(); plan == nil {
		return NoCertainty
	} else if plan.hasBounds {
		return CertainByBounds
	}
	return CertainByOmission
}

// CertaintyRequest asks for the certain rows of a rule.
type CertaintyRequest struct {
	Rule  *ruleset.Rule
	Steps matrix.Steps
	// HeldTime is the first step at which a start waits. No later gap affects the steps through it.
	HeldTime int64
	// HeldRows has the first step of each row whose start waits.
	HeldRows map[labels.Labels]int64
	// TimedOut marks the gaps whose series count as complete.
	TimedOut map[GapKey]bool
}

// certaintyRead is one call of ReadCertainRows.
type certaintyRead struct {
	*Reader
	CertaintyRequest
	published topology.Published
	set       *ruleset.Set
	prepared  *preparedCondition
	certain   CertainRows
}

// incompleteGroup is series that lack samples which the steps at times can read.
type incompleteGroup struct {
	labels labels.Labels
	times  inputs.TimeRange
	// selector is the text of theirs, and metricName is empty unless that accepts a single one.
	selector, metricName string
}

// ReadCertainRows evaluates a rule with the least favorable samples of every instance that has a gap.
func (r *Reader) ReadCertainRows(ctx context.Context, published topology.Published, request CertaintyRequest) (CertainRows, error) {
	ctx = ruleeval.WithScope(ruleeval.WithReservedCapacity(ctx), ruleeval.Scope{IsStrict: true})
	current := r.getCatalog()
	read := certaintyRead{r, request, published, current.set, current.getCondition(request.Rule), CertainRows{}}
	plan := read.prepared.getCertaintyPlan()
	if plan == nil {
		return nil, nil
	}
	groups, err := read.listIncompleteGroups(ctx, compiler.LabelNames{Names: []string{topology.DefaultPartitionLabel}, IsFinite: true})
	if err != nil {
		return nil, err
	}
	err = read.addCertainRows(ctx, plan, topology.DefaultPartitionLabel, groups)
	if instanceCount := len(listValues(groups, topology.DefaultPartitionLabel, request.Steps)); err == nil && instanceCount > 0 && read.hasUncertainRow() {
		if err = read.tryOtherLabels(ctx, plan, instanceCount); err != nil && plan.hasBounds { // The rows that are certain so far stay so, and the others wait.
			r.environment.Config.Logger.Debug("The certain rows of a rule could not be read by other labels", "rule", request.Rule.Name, "err", err)
			err = nil
		}
	}
	return read.certain, err
}

// hasUncertainRow reports that one of HeldRows is not certain at some step from its first on.
func (r *certaintyRead) hasUncertainRow() bool {
	for row, firstTime := range r.HeldRows {
		times := slices.DeleteFunc(slices.Clone(r.certain.ListTimes(row)), func(time int64) bool { return time < firstTime })
		if len(slices.Compact(slices.Sorted(slices.Values(times)))) < r.Steps.Count-r.Steps.CountThrough(firstTime-1) {
			return true
		}
	}
	return false
}

var errTooManyGroups = errors.New("too many series are incomplete to be listed")

// listIncompleteGroups returns one for each gap, by at least the labels keys. Groups by the instance alone have no limit.
func (r *certaintyRead) listIncompleteGroups(ctx context.Context, keys compiler.LabelNames) (listed []incompleteGroup, _ error) {
	var reads []*groupingRead
	for member, shared := range r.prepared.iterateGroupings {
		member.Keys, member.Path = keys, nil
		regrouped := newGrouping(member, shared.source)
		regrouped.isUncounted, reads = true, append(reads, &groupingRead{requested: regrouped, grouping: regrouped})
	}
	if err := r.readGroups(ctx, r.published, reads, math.MaxInt64); err != nil {
		return nil, err
	} else if slices.ContainsFunc(reads, func(read *groupingRead) bool { return read.grouping != read.requested }) {
		return nil, errTooManyGroups
	}
	readsSameStep := slices.ContainsFunc(r.Rule.Prerequisites, func(input ruleset.Prerequisite) bool { return input.IsEarlier })
	for _, read := range reads {
		for _, group := range read.groups {
			for _, gap := range group.Gaps {
				times := inputs.TimeRange{MinTime: gap.Due, MaxTime: cmp.Or(gap.End, r.Steps.End()+1) - 1 + read.WindowAge + read.reach.Delay + read.reach.PointAge}
				if read.isAlerts && !readsSameStep { // The rule of that alert comes later.
					times.MinTime++
				}
				if !r.TimedOut[GapKey{read.text, read.MinAge, gap.Due, gap.End}] {
					listed = append(listed, incompleteGroup{group.Labels, times, read.text, read.metricName})
				}
			}
		}
	}
	return listed, nil
}

// listValues returns the sorted values of a label in the groups that are incomplete at any of steps.
func listValues(groups []incompleteGroup, name string, steps matrix.Steps) (values []string) {
	for _, group := range groups {
		if group.times.SelectSteps(steps).Count > 0 {
			values = append(values, group.labels.Get(name))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

// addCertainRows adds those that follow from the series whose label differs from that of all groups.
func (r *certaintyRead) addCertainRows(ctx context.Context, plan *certaintyPlan, labelName string, groups []incompleteGroup) error {
	series := rewrite.IncompleteSeries{Name: labelName}
	for _, member := range r.prepared.groupings {
		series.MaxSilence = max(series.MaxSilence, time.Duration(member.source.History+r.published.GetLateness())*time.Millisecond)
	}
	var tasks []*ruleeval.Task
	steps := r.Steps.Slice(r.Steps.CountThrough(plan.recordedSince), r.Steps.Count)
	heldCount := steps.CountThrough(r.HeldTime)
	for first, end := 0, 0; first < steps.Count; first = end {
		if end = heldCount; first >= heldCount {
			end = min(first+(steps.Count-heldCount-1)/(maxCertaintyRuns-1)+1, steps.Count)
		}
		run := steps.Slice(first, end)
		series.Values = listValues(groups, labelName, run)
		var bounded parser.Expr
		if plan.hasBounds {
			bounded = rewrite.SelectCertainRows(plan.tree, series, r.set.FindRewriteRules)
		} else {
			bounded = r.omitGroups(plan.tree, labelName, groups, run)
		}
		if bounded == nil {
			continue
		}
		if text, last := compiler.FormatExpression(bounded), len(tasks)-1; last >= 0 && tasks[last].Text == text && tasks[last].Steps.End()+run.Interval == run.Start {
			tasks[last].Steps.Count += run.Count
		} else {
			tasks = append(tasks, &ruleeval.Task{Text: text, Steps: run, IsOneOff: true})
		}
	}
	ruleeval.RunTasks(ctx, r.environment.Engine, r.published, tasks...)
	var err error
	for _, task := range tasks {
		task.VisitPoints(func(rows *matrix.Matrix, row int, time int64, _ float64) {
			key := rows.Labels[row].DropReserved(schema.IsMetadataLabel)
			r.certain[key] = append(r.certain[key], time)
		})
		err = cmp.Or(err, task.GetError())
	}
	return err
}

// omitGroups returns tree without the series that equal, in their metric and a label, one of the groups that are incomplete at any of steps.
func (r *certaintyRead) omitGroups(tree parser.Expr, labelName string, groups []incompleteGroup, steps matrix.Steps) parser.Expr {
	byMetric := map[string][]incompleteGroup{}
	for _, group := range groups {
		byMetric[group.metricName] = append(byMetric[group.metricName], group)
	}
	for _, metricName := range slices.Sorted(maps.Keys(byMetric)) {
		if values := listValues(byMetric[metricName], labelName, steps); len(values) > 0 {
			tree = rewrite.AddMatcherWhere(tree, rewrite.NewSetMatcher(labels.MatchNotRegexp, labelName, values), func(matchers []*labels.Matcher) bool {
				return compiler.FindMetricName(matchers) == metricName || r.readsThroughRecordings(matchers, metricName)
			})
		}
	}
	return tree
}

// readsThroughRecordings reports whether a recording rule that matchers select depends on a selector with metricName.
func (r *certaintyRead) readsThroughRecordings(matchers []*labels.Matcher, metricName string) bool {
	return slices.ContainsFunc(r.set.FindRecordingRules(matchers), func(recorder *ruleset.Rule) bool {
		return slices.ContainsFunc(newCondition(r.set, recorder).selectors, func(member selector) bool { return member.metricName == metricName })
	})
}
