package condition

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleset"
)

// DeletedRows is the rows of held steps that can have lost samples to the ruleeval.RecentDeletion with DeletionID.
type DeletedRows struct {
	DeletionID uint64
	// matcherSets is not empty.
	matcherSets [][]*labels.Matcher
	times       inputs.TimeRange
}

// HasStep reports whether any row of a step is included.
func (d DeletedRows) HasStep(time int64) bool {
	return d.times.MinTime <= time && time <= d.times.MaxTime
}

// HasRow reports whether a row is included, at those steps.
func (d DeletedRows) HasRow(row labels.Labels) bool {
	return ruleset.MatchesAny(d.matcherSets, row.Get)
}

// ListDeletedRows covers every deletion that an epoch shows which the node has received before the call.
func (r *Reader) ListDeletedRows(request Request) (listed []DeletedRows) {
	for _, deletion := range r.recordings.ListRecentDeletions() {
		held := inputs.TimeRange{MinTime: request.Steps.Start, MaxTime: min(request.Steps.Time(request.HeldCount-1), deletion.Watermark)}
		if held.IsEmpty() {
			continue
		}
		for _, member := range r.getCatalog().getCondition(request.Rule).selectors {
			times := member.getAffectedTimes(inputs.TimeRange{MinTime: deletion.MinTime, MaxTime: deletion.MaxTime}).Intersect(held)
			if matcherSets := member.listRowMatchers(deletion.MatcherSets); len(matcherSets) > 0 && !times.IsEmpty() {
				listed = append(listed, DeletedRows{deletion.ID, matcherSets, times})
			}
		}
	}
	return listed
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
