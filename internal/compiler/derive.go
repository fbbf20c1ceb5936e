package compiler

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/panics"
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
func (d Derivation) Matches(set labels.Labels) bool { return MatchesAll(d.Filter, set) }

// MatchesAll reports whether set satisfies each of matchers.
func MatchesAll(matchers []*labels.Matcher, set labels.Labels) bool {
	for _, matcher := range matchers {
		if !matcher.Matches(set.Get(matcher.Name)) {
			return false
		}
	}
	return true
}

// Derive reports whether maintained can answer needed with the same bytes, and
// how. The merge functions are equal, except that MergeSum also serves
// MergeCount. It costs microseconds, so callers cache its result.
func Derive(needed, maintained Summary) (derivation Derivation, isDerivable bool) {
	if needed.Equal(maintained) {
		return Derivation{}, true
	}
	// Sharing is optional, and background goroutines call this with the expressions of clients.
	_ = panics.Catch(func() error {
		derivation, isDerivable = findDerivation(needed, maintained)
		return nil
	})
	return derivation, isDerivable
}

func findDerivation(needed, maintained Summary) (Derivation, bool) {
	regroup, ok := deriveRollUp(needed, maintained)
	if !ok || needed.Tenant != maintained.Tenant || !servesMerge(maintained.Merge, needed.Merge) {
		return Derivation{}, false
	}
	neededTree, neededErr := needed.ParseLocal()
	maintainedTree, maintainedErr := maintained.ParseLocal()
	if neededErr != nil || maintainedErr != nil || !isShareable(neededTree) || !isShareable(maintainedTree) {
		return Derivation{}, false
	}
	derivation := Derivation{Regroup: regroup}
	var window time.Duration
	switch needed.Merge {
	case MergeRows:
		neededTree, maintainedTree, derivation.Threshold = deriveThreshold(neededTree, maintainedTree)
	case maintained.Merge:
		window, derivation.Panes = derivePanes(neededTree, maintainedTree, needed.Merge)
		derivation.PaneWidth = window.Milliseconds()
	}
	if formatShape(neededTree, window) != formatShape(maintainedTree, 0) {
		return Derivation{}, false
	}
	if derivation.Filter, ok = deriveFilter(neededTree, maintainedTree, maintained); !ok {
		return Derivation{}, false
	}
	return derivation, true
}

// isShareable excludes the expressions whose matchers are too many to compare in pairs.
func isShareable(tree parser.Expr) bool {
	const maxMatcherCount = 256
	count := 0
	for _, selector := range listSelectors(tree) {
		count += len(selector.LabelMatchers)
	}
	return count <= maxMatcherCount
}

// formatShape returns the normal form of a local expression without the
// matchers that could be lifted, and with the given window if it is positive.
func formatShape(expression parser.Expr, window time.Duration) string {
	return (&printer{omitMatcher: isLiftable, window: window}).format(expression)
}

// Family is equal for any two summaries of which one can be derived from the
// other. Index summaries by it to avoid calling Derive on every pair.
func (s Summary) Family() Fingerprint {
	tree, err := s.ParseLocal()
	if err != nil {
		return s.Fingerprint()
	}
	var window time.Duration
	if findPaneWindow(tree, s.Merge) > 0 || s.Merge == MergeCount && findPaneWindow(tree, MergeSum) > 0 {
		window = paneWidth
	}
	for s.Merge == MergeRows {
		inner, threshold := splitThreshold(tree)
		if threshold == nil {
			break
		}
		tree = inner
	}
	family := Summary{Tenant: s.Tenant, Local: formatShape(tree, window), Merge: s.Merge}
	if s.Merge == MergeCount {
		family.Merge = MergeSum
	}
	return family.Fingerprint()
}

// Candidates returns summaries from which needed can be derived, needed itself
// first. They are the ones that related queries are likely to have in common.
func Candidates(needed Summary) []Summary {
	candidates := []Summary{needed}
	_ = panics.Catch(func() error { // As in Derive.
		candidates = listCandidates(needed)
		return nil
	})
	return candidates
}

func listCandidates(needed Summary) []Summary {
	candidates := []Summary{needed}
	// Each candidate is parsed, which compiles its regular expressions again.
	if MeasureText(needed.Local).PatternSize > MaxPatternSize/16 {
		return candidates
	}
	for _, rewrite := range []func(Summary, parser.Expr) []Summary{liftMatchers, removeThreshold, splitIntoPanes} {
		for _, source := range candidates { // The range excludes what the loop appends.
			tree, err := source.ParseLocal()
			if err != nil || !isShareable(tree) {
				continue
			}
			for _, candidate := range rewrite(source, tree) {
				if _, ok := Derive(needed, candidate); ok && !slices.ContainsFunc(candidates, candidate.Equal) {
					candidates = append(candidates, candidate)
				}
			}
		}
	}
	return candidates
}
