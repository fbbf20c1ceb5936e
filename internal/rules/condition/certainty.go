package condition

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// CertainRows holds the ascending times of the steps at which no sample of an overdue series can remove a row.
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

// certaintyPlan is what ReadCertainRows needs of a rule. It is immutable.
type certaintyPlan struct {
	// tree is the rule's expression, with those of the recording rules that mix instances in place of their names.
	tree parser.Expr
	// recordedSince is the last step at which tree can differ from the rule, because one of those had not begun.
	recordedSince int64
	// groupings is parallel to the selectors of the condition, and groups their series by instance.
	groupings []*grouping
}

// newCertaintyPlan returns nil if an overdue series can disprove every row of the rule, as for an average or a ratio of rates.
func newCertaintyPlan(set *ruleset.Set, rule *ruleset.Rule, prepared *preparedCondition) *certaintyPlan {
	tree, err := compiler.Parser().ParseExpr(rule.Text)
	if err != nil || rule.IsSequential || rule.DependsOnRange || prepared.keys.Contains(topology.DefaultPartitionLabel) {
		return nil
	}
	expanded := rewrite.Expand(tree, rule.StepInterval, func(matchers []*labels.Matcher) []*rewrite.Rule {
		if slices.ContainsFunc(set.FindRecordingRules(matchers), func(recorder *ruleset.Rule) bool {
			_, writesInstance := recorder.Labels[topology.DefaultPartitionLabel]
			return writesInstance || !newCondition(set, recorder).keys.Contains(topology.DefaultPartitionLabel)
		}) {
			return set.FindRewriteRules(matchers)
		}
		return nil
	})
	plan := &certaintyPlan{}
	if plan.tree, err = compiler.Parser().ParseExpr(expanded.Text); err != nil || len(expanded.Remaining) > 0 || rewrite.SelectCertainRows(plan.tree, nil, 0) == nil {
		return nil
	}
	for _, use := range expanded.Expanded {
		plan.recordedSince = max(plan.recordedSince, max(use.Rule.Since, use.Rule.EndTime)+use.MaxAge)
	}
	for i, member := range prepared.selectors {
		member.Keys, member.Path = compiler.LabelNames{Names: []string{topology.DefaultPartitionLabel}, IsFinite: true}, nil
		byInstance := newGrouping(member, prepared.groupings[i].source)
		byInstance.isUncounted = true
		plan.groupings = append(plan.groupings, byInstance)
	}
	return plan
}

// CanHaveCertainRows is false if ReadCertainRows finds no row of a rule, whatever the samples.
func (r *Reader) CanHaveCertainRows(rule *ruleset.Rule) bool {
	return r.getCatalog().getCondition(rule).getCertaintyPlan() != nil
}

// ReadCertainRows evaluates a rule with the least favorable samples of every instance that has a gap, other than those in timedOut.
func (r *Reader) ReadCertainRows(ctx context.Context, published topology.Published, rule *ruleset.Rule, steps matrix.Steps, timedOut map[GapKey]bool) (CertainRows, error) {
	ctx = ruleeval.WithScope(ruleeval.WithReservedCapacity(ctx), ruleeval.Scope{IsStrict: true})
	plan := r.getCatalog().getCondition(rule).getCertaintyPlan()
	if plan == nil {
		return nil, nil
	}
	steps = steps.Slice(steps.CountThrough(plan.recordedSince), steps.Count)
	var reads []*groupingRead
	var history int64
	for _, member := range plan.groupings {
		if !member.HasTime {
			reads, history = append(reads, &groupingRead{requested: member, grouping: member}), max(history, member.source.History)
		}
	}
	if err := r.readGroups(ctx, published, reads, math.MaxInt64); err != nil {
		return nil, err
	}
	instances, readsSameStep := map[string]bool{}, slices.ContainsFunc(rule.Prerequisites, func(input ruleset.Prerequisite) bool { return input.IsEarlier })
	for _, read := range reads {
		isAwaited := func(gap Gap) bool {
			isRead := gap.End == 0 || gap.End+read.WindowAge+read.reach.Delay+read.reach.PointAge > steps.Start
			isRead = isRead && (!read.isAlerts || readsSameStep || gap.Due < steps.End()) // A later rule has yet to write that step.
			return isRead && !timedOut[GapKey{read.text, read.MinAge, gap.Due, gap.End}]
		}
		for _, group := range read.groups {
			if slices.ContainsFunc(group.Gaps, isAwaited) {
				instances[group.Labels.Get(topology.DefaultPartitionLabel)] = true
			}
		}
	}
	bounded := rewrite.SelectCertainRows(plan.tree, slices.Collect(maps.Keys(instances)), time.Duration(history+published.GetLateness())*time.Millisecond)
	if bounded == nil {
		return nil, nil
	}
	task, certain := ruleeval.Task{Text: compiler.FormatExpression(bounded), Steps: steps, IsOneOff: true}, CertainRows{}
	ruleeval.RunTasks(ctx, r.environment.Engine, published, &task)
	task.VisitPoints(func(rows *matrix.Matrix, row int, time int64, _ float64) {
		key := rows.Labels[row].DropReserved(schema.IsMetadataLabel)
		certain[key] = append(certain[key], time)
	})
	return certain, task.GetError()
}
