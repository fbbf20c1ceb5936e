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
	// maxFallbackLabels bounds the labels that are tried where the instance does not tell the hosts apart.
	maxFallbackLabels = 6
)

// certaintyPlan is a rule's expression for rewrite.SelectCertainRows with one label. It is immutable.
type certaintyPlan struct {
	// tree has the expressions of the recording rules that mix the values of the label in place of their names.
	tree parser.Expr
	// recordedSince is the last step at which tree can differ from the rule, because one of those had not begun.
	recordedSince int64
	// hasBounds is false if an overdue series can disprove every row of the rule, as for an average or a ratio of rates.
	// The rows that the rule has without the series of CertaintyRequest.Silenced then count as certain.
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
	if !plan.hasBounds && slices.ContainsFunc(prepared.selectors, func(member selector) bool { return member.isLowTotal }) { // It is only lower without them.
		return nil
	}
	for _, use := range expanded.Expanded {
		plan.recordedSince = max(plan.recordedSince, max(use.Rule.Since, use.Rule.EndTime)+use.MaxAge)
	}
	return plan
}

// HasBounds reports that ReadCertainRows can find rows of a rule that no overdue series can remove.
func (r *Reader) HasBounds(rule *ruleset.Rule) bool {
	plan := r.getCatalog().getCondition(rule).getCertaintyPlan()
	return plan != nil && plan.hasBounds
}

// CanOmitSilencedSeries reports that ReadCertainRows instead finds the rows that a rule has without the series of CertaintyRequest.Silenced.
func (r *Reader) CanOmitSilencedSeries(rule *ruleset.Rule) bool {
	plan := r.getCatalog().getCondition(rule).getCertaintyPlan()
	return plan != nil && !plan.hasBounds
}

// CertaintyRequest asks for the certain rows of a rule.
type CertaintyRequest struct {
	Rule  *ruleset.Rule
	Steps matrix.Steps
	// HeldTime is the first step at which a start waits. No later gap affects the steps through it.
	HeldTime int64
	// HeldRows has the first step of each row whose start waits.
	HeldRows map[labels.Labels]int64
	// TimedOut marks the gaps whose series count as complete, and Silenced those of the silent series that a fault can have stopped.
	TimedOut, Silenced map[GapKey]bool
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
	// isSilenced reports a gap of CertaintyRequest.Silenced.
	isSilenced bool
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
	if !plan.hasBounds {
		groups = slices.DeleteFunc(groups, func(group incompleteGroup) bool { return !group.isSilenced })
	}
	err = read.addCertainRows(ctx, plan, topology.DefaultPartitionLabel, groups)
	if instanceCount := len(listValues(groups, topology.DefaultPartitionLabel, request.Steps)); err == nil && plan.hasBounds && instanceCount > 0 && read.hasUncertainRow() {
		if err := read.tryOtherLabels(ctx, instanceCount); err != nil { // The rows that are certain so far stay so, and the others wait.
			r.environment.Config.Logger.Debug("The certain rows of a rule could not be read by other labels", "rule", request.Rule.Name, "err", err)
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

// tryOtherLabels is for hosts that share an instance, such as that of their collector, or have none. The rows that are certain by any label are so.
func (r *certaintyRead) tryOtherLabels(ctx context.Context, instanceCount int) error {
	groups, err := r.listIncompleteGroups(ctx, compiler.LabelNames{})
	if err != nil {
		return err
	}
	valueCounts := map[string]int{}
	for _, group := range groups {
		group.labels.Range(func(label labels.Label) {
			if _, found := valueCounts[label.Name]; !found {
				valueCounts[label.Name] = len(listValues(groups, label.Name, r.Steps))
			}
		})
	}
	// A label with fewer values than the instance is common to several of those. The series of a host differ in their other labels.
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(valueCounts)), func(name string) bool {
		return schema.IsMetadataLabel(name) || name == topology.DefaultPartitionLabel || valueCounts[name] < instanceCount
	})
	slices.SortStableFunc(names, func(a, b string) int { return valueCounts[a] - valueCounts[b] })
	for _, name := range names[:min(len(names), maxFallbackLabels)] {
		if plan := newCertaintyPlan(r.set, r.Rule, r.prepared, name); plan != nil && plan.hasBounds {
			if err := r.addCertainRows(ctx, plan, name, groups); err != nil || !r.hasUncertainRow() {
				return err
			}
		}
	}
	return nil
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
				if key := (GapKey{read.text, read.MinAge, gap.Due, gap.End}); !r.TimedOut[key] {
					listed = append(listed, incompleteGroup{group.Labels, times, r.Silenced[key]})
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
		} else if len(series.Values) > 0 {
			bounded = rewrite.AddMatcherWhere(plan.tree, rewrite.NewSetMatcher(labels.MatchNotRegexp, labelName, series.Values), func([]*labels.Matcher) bool { return true })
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
