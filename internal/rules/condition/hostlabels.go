package condition

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/topology"
)

// Hosts can share an instance, such as that of their collector, or have none. A few incomplete ones then exclude all the
// others from the certain rows. The label that tells them apart is one whose incomplete values select fewer series.

// maxFallbackLabels bounds the labels by which the rule is evaluated again.
const maxFallbackLabels = 3

// maxOmittedRatio bounds the omitted series, relative to the incomplete ones, whose omission says anything of those.
const maxOmittedRatio = 2

var errNoHostLabel = errors.New("no label tells the incomplete series from the others")

// tryOtherLabels follows the evaluation of byInstance. The rows that are certain by any label are so.
func (r *certaintyRead) tryOtherLabels(ctx context.Context, byInstance *certaintyPlan, instanceCount int) error {
	groups, err := r.listIncompleteGroups(ctx, compiler.LabelNames{})
	if err != nil {
		return err
	}
	groups = slices.DeleteFunc(groups, func(group incompleteGroup) bool { return group.times.SelectSteps(r.Steps).Count == 0 })
	names := r.listCandidateLabels(groups, instanceCount)
	if len(names) == 0 && byInstance.hasBounds {
		return nil
	}
	counts, err := r.countSelectedSeries(ctx, groups, append(slices.Clip(names), topology.DefaultPartitionLabel))
	if err != nil {
		return err
	}
	leastCount := counts[topology.DefaultPartitionLabel]
	names = slices.DeleteFunc(names, func(name string) bool { return counts[name] > 0 && counts[name] >= leastCount }) // Sparse series give no counts.
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
	for _, name := range names[:min(len(names), maxFallbackLabels)] {
		if plan := newCertaintyPlan(r.set, r.Rule, r.prepared, name); plan != nil && (plan.hasBounds || !byInstance.hasBounds) {
			if err := r.addCertainRows(ctx, plan, name, groups); err != nil || !r.hasUncertainRow() {
				return err
			}
			leastCount = min(leastCount, counts[name])
		}
	}
	if !byInstance.hasBounds && leastCount > float64(maxOmittedRatio*len(groups)) {
		return errNoHostLabel
	}
	return nil
}

// listCandidateLabels omits the instance, and each label with fewer values in groups, which is common to several instances.
func (r *certaintyRead) listCandidateLabels(groups []incompleteGroup, instanceCount int) []string {
	names := map[string]bool{}
	for _, group := range groups {
		group.labels.Range(func(label labels.Label) { names[label.Name] = true })
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(name string) bool {
		return schema.IsMetadataLabel(name) || name == topology.DefaultPartitionLabel || len(listValues(groups, name, r.Steps)) < instanceCount
	})
}

// countSelectedSeries returns, for each of names, how many series have the selector and that label of one of groups at the last step.
func (r *certaintyRead) countSelectedSeries(ctx context.Context, groups []incompleteGroup, names []string) (counts map[string]float64, err error) {
	bySelector, tasks := map[string][]incompleteGroup{}, map[*ruleeval.Task]string{}
	for _, group := range groups {
		bySelector[group.selector] = append(bySelector[group.selector], group)
	}
	for member, shared := range r.prepared.iterateGroupings {
		for i := 0; len(bySelector[shared.text]) > 0 && i < len(names); i++ {
			matcher := rewrite.NewSetMatcher(labels.MatchRegexp, names[i], listValues(bySelector[shared.text], names[i], r.Steps))
			count := &parser.AggregateExpr{Op: parser.COUNT, Expr: &parser.VectorSelector{LabelMatchers: append(slices.Clip(member.Matchers), matcher)}}
			tasks[&ruleeval.Task{Text: compiler.FormatExpression(count), Steps: r.Steps.Slice(r.Steps.Count-1, r.Steps.Count), IsOneOff: true}] = names[i]
		}
		delete(bySelector, shared.text)
	}
	ruleeval.RunTasks(ctx, r.environment.Engine, r.published, slices.Collect(maps.Keys(tasks))...)
	counts = map[string]float64{}
	for task, name := range tasks {
		task.VisitPoints(func(_ *matrix.Matrix, _ int, _ int64, count float64) { counts[name] += count })
		err = cmp.Or(err, task.GetError())
	}
	return counts, err
}
