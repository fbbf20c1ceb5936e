package condition

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/compiler"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// DeletionEffect bounds how a deletion has changed the result of a row at a step. Each value includes those before it.
type DeletionEffect int

// The values of a DeletionEffect.
const (
	NoEffect DeletionEffect = iota
	MayRemoveRow
	MayAddRow
)

// DeletedRows is the rows of held steps that can have lost samples of one selector to the ruleeval.RecentDeletion with DeletionID.
type DeletedRows struct {
	DeletionID uint64
	// matcherSets is not empty.
	matcherSets [][]*labels.Matcher
	times       inputs.TimeRange
	// groups is nil if the deleted series are unknown.
	groups *deletedGroups
	keys   compiler.LabelNames
	// At removingTimes the deletion adds no row, unless needsSign is set and it has removed a negative value.
	removingTimes inputs.TimeRange
	needsSign     bool
}

// HasStep reports whether any row of a step is included.
func (d DeletedRows) HasStep(time int64) bool { return d.times.Contains(time) }

// GetEffect returns that on a row.
func (d DeletedRows) GetEffect(time int64, row labels.Labels) DeletionEffect {
	if !d.HasStep(time) || !ruleset.MatchesAny(d.matcherSets, row.Get) {
		return NoEffect
	}
	group := deletedGroup{times: d.times, hasNegativeValue: true}
	if d.groups != nil && d.groups.times.Contains(time) {
		group = d.groups.getGroup(d.keys.SelectLabels(row))
	}
	switch {
	case !group.times.Contains(time):
		return NoEffect
	case d.removingTimes.Contains(time) && (!d.needsSign || !group.hasNegativeValue):
		return MayRemoveRow
	}
	return MayAddRow
}

// ListDeletedRows covers every deletion that an epoch shows which the node has received before the call. The result is parallel to requests.
func (r *Reader) ListDeletedRows(ctx context.Context, published topology.Published, requests []Request) [][]DeletedRows {
	listed, deletions := make([][]DeletedRows, len(requests)), r.recordings.ListRecentDeletions()
	r.deletedGroups.removeOtherDeletions(deletions)
	for _, deletion := range deletions {
		queries := make([][]deletedGroupsQuery, len(requests))
		for i, request := range requests {
			held := inputs.TimeRange{MinTime: request.Steps.Start, MaxTime: min(request.Steps.Time(request.HeldCount-1), deletion.Watermark)}
			if held.IsEmpty() {
				continue
			}
			for _, member := range r.getCatalog().getCondition(request.Rule).selectors {
				if rows := member.newDeletedRows(deletion, held); len(rows.matcherSets) > 0 && !rows.times.IsEmpty() {
					listed[i], queries[i] = append(listed[i], rows), append(queries[i], member.newDeletedGroupsQuery(deletion, request.Rule))
				}
			}
		}
		groups := r.readDeletedGroups(ctx, published, deletion, slices.Concat(queries...))
		for i, added := range queries {
			for index, query := range added {
				listed[i][len(listed[i])-len(added)+index].groups = groups[query]
			}
		}
	}
	return listed
}

func (s selector) newDeletedRows(deletion ruleeval.RecentDeletion, held inputs.TimeRange) DeletedRows {
	rows := DeletedRows{
		DeletionID: deletion.ID, matcherSets: s.listRowMatchers(deletion.MatcherSets), keys: s.Keys, removingTimes: inputs.EmptyRange,
		times: s.getAffectedTimes(inputs.TimeRange{MinTime: deletion.MinTime, MaxTime: deletion.MaxTime}).Intersect(held),
	}
	// A step has lost whole series if its window has been deleted. An instant selector reads no older sample in place of a deleted one either.
	whole := inputs.TimeRange{MinTime: deletion.MinTime + s.MaxAge, MaxTime: deletion.MaxTime + s.MinAge}
	if s.WindowAge == s.MinAge {
		whole.MaxTime = held.MaxTime
	}
	var canAddRows bool
	if canAddRows, rows.needsSign = canLostSeriesAddRows(s.Input); !canAddRows && !s.HasTime {
		rows.removingTimes = whole
	}
	return rows
}

// canLostSeriesAddRows is canAbsenceAddRows for series that lack all their samples. With needsSign it holds only if none of those is negative.
func canLostSeriesAddRows(input compiler.Input) (canAddRows, needsSign bool) {
	keepsSign, isPerSeries := true, true
	for index, step := range slices.Backward(input.Path) {
		switch node := step.Operator.(type) {
		case nil, *parser.ParenExpr:
		case *parser.AggregateExpr:
			if node.Op == parser.SUM && !keepsSign {
				return true, false
			}
			needsSign = needsSign || node.Op == parser.SUM
		case *parser.BinaryExpr:
			keepsSign = keepsSign && node.Op.IsComparisonOperator()
		case *parser.Call:
			name := node.Func.Name
			keepsSign = keepsSign && (strings.HasSuffix(name, "_over_time") || strings.HasSuffix(name, "rate") || strings.HasPrefix(name, "label_") || name == "increase")
		default:
			keepsSign = false
		}
		// A function of one series has no row without it, whatever its window.
		_, isCall := step.Operator.(*parser.Call)
		if _, isParentheses := step.Operator.(*parser.ParenExpr); isPerSeries && step.Kept.Invert().IsEmpty() && (isCall || isParentheses) {
			input.Path = input.Path[:index]
		} else {
			isPerSeries = false
		}
	}
	return canAbsenceAddRows(input), needsSign
}

// listRowMatchers returns selectors of the rows that a series can reach which passes the selector and, unless it is empty, any of matcherSets.
func (s selector) listRowMatchers(matcherSets [][]*labels.Matcher) (rowMatchers [][]*labels.Matcher) {
	if len(matcherSets) == 0 {
		return [][]*labels.Matcher{nil}
	}
	for _, matchers := range ruleset.IntersectSelectors([][]*labels.Matcher{s.Matchers}, matcherSets) {
		rowMatchers = append(rowMatchers, slices.DeleteFunc(matchers, func(m *labels.Matcher) bool { return schema.IsMetadataLabel(m.Name) || !s.Keys.Contains(m.Name) }))
	}
	return rowMatchers
}
