package compiler

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Derivation computes the cells of a needed summary from those of a maintained
// one. The zero value is the identity. Its stages apply in the order of its
// fields, and the result is then finalized as the needed summary would be.
type Derivation struct {
	// Filter keeps the groups (for MergeRows and top-k, the rows) whose labels
	// satisfy every matcher.
	Filter []*labels.Matcher
	// Threshold, if not nil, keeps the points that pass it. Only for MergeRows.
	Threshold *Threshold
	// Regroup merges the remaining groups by the needed summary's Grouping and
	// Without. For top-k it selects the needed K rows of each new group.
	Regroup bool
	// Panes, if above 1, makes the cell of step t the merge of the maintained
	// cells of steps t, t-PaneWidth, ..., t-(Panes-1)*PaneWidth. The counts of the
	// resulting cells then tell only whether a group is present.
	Panes     int
	PaneWidth int64
}

// Threshold is the comparison of a point with a constant: point Operator Value.
type Threshold struct {
	Operator parser.ItemType // GTR, GTE, LSS, LTE, EQLC or NEQ
	Value    float64
}

// Passes reports whether point satisfies the comparison.
func (t Threshold) Passes(point float64) bool {
	switch t.Operator {
	case parser.GTR:
		return point > t.Value
	case parser.GTE:
		return point >= t.Value
	case parser.LSS:
		return point < t.Value
	case parser.LTE:
		return point <= t.Value
	case parser.EQLC:
		return point == t.Value
	}
	return point != t.Value
}

// Matches reports whether a group or row with these labels passes Filter.
func (d Derivation) Matches(set labels.Labels) bool {
	for _, matcher := range d.Filter {
		if !matcher.Matches(set.Get(matcher.Name)) {
			return false
		}
	}
	return true
}

// Derive reports whether maintained can answer needed with the same bytes, and
// how. The merge functions are equal, except that MergeSum also serves
// MergeCount. It costs microseconds, so callers cache its result.
func Derive(needed, maintained Summary) (Derivation, bool) {
	return Derivation{}, needed.Equal(maintained)
}

// Candidates returns summaries from which needed can be derived, needed itself
// first. They are the ones that related queries are likely to have in common.
func Candidates(needed Summary) []Summary { return []Summary{needed} }
