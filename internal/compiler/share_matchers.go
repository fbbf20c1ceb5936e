package compiler

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
)

// Lifted matchers: a matcher moves from the selectors to a filter on the groups,
// and its label joins the grouping.
//
//	needed:     sum by (le) (rate(x{service=~"a|b"}[5m]))
//	maintained: sum by (le, service) (rate(x[5m]))
//	derivation: keep the groups with service=~"a|b", then regroup by (le)
//
// It is exact for top-k too, because the k best rows of a union of groups are
// among the k best rows of each.

// isLiftable excludes the labels that functions drop.
func isLiftable(matcher *labels.Matcher) bool { return !schema.IsMetadataLabel(matcher.Name) }

func isNegative(matcher *labels.Matcher) bool {
	return matcher.Type == labels.MatchNotEqual || matcher.Type == labels.MatchNotRegexp
}

// These bound the labels that are tried, and the number of candidates of one summary.
const (
	maxLiftedLabels       = 16
	maxSinglyLiftedLabels = 4
)

// liftMatchers proposes summaries with all liftable labels lifted, with each one lifted alone, and with
// all but those of negative matchers, which usually exclude the same series in every query.
func liftMatchers(needed Summary, tree parser.Expr) []Summary {
	var names []string
	isNegated := map[string]bool{}
	for _, selector := range listSelectors(tree) {
		for _, matcher := range selector.LabelMatchers {
			if isLiftable(matcher) {
				names = append(names, matcher.Name)
				isNegated[matcher.Name] = isNegative(matcher)
			}
		}
	}
	var candidates []Summary
	var liftable []string
	names = sortDistinct(names)
	for _, name := range names[:min(len(names), maxLiftedLabels)] {
		candidate := liftLabels(needed, tree, name)
		if _, ok := Derive(needed, candidate); ok {
			candidates, liftable = append(candidates, candidate), append(liftable, name)
		}
	}
	if len(liftable) > 1 {
		candidates = append(candidates[:min(len(candidates), maxSinglyLiftedLabels)], liftLabels(needed, tree, liftable...))
	}
	positive := slices.DeleteFunc(slices.Clone(liftable), func(name string) bool { return isNegated[name] })
	if len(positive) > 1 && len(positive) < len(liftable) {
		candidates = append(candidates, liftLabels(needed, tree, positive...))
	}
	return candidates
}

func liftLabels(summary Summary, tree parser.Expr, names ...string) Summary {
	isLifted := func(name string) bool { return slices.Contains(names, name) }
	summary.Local = (&printer{omitMatcher: func(matcher *labels.Matcher) bool { return isLifted(matcher.Name) }}).format(tree)
	if summary.Without {
		summary.Grouping = sortDistinct(slices.DeleteFunc(slices.Clone(summary.Grouping), isLifted))
	} else if summary.Merge != MergeRows {
		summary.Grouping = sortDistinct(slices.Concat(summary.Grouping, names))
	}
	return summary
}

// deriveFilter returns the matchers that neededTree has and maintainedTree, a
// tree of the same shape, lacks, if they can be applied to maintained's groups.
func deriveFilter(neededTree, maintainedTree parser.Expr, maintained Summary) ([]*labels.Matcher, bool) {
	var filter []*labels.Matcher
	extraMatchers := map[*parser.VectorSelector][]*labels.Matcher{}
	maintainedSelectors := listSelectors(maintainedTree)
	for i, selector := range listSelectors(neededTree) {
		if len(subtractMatchers(maintainedSelectors[i].LabelMatchers, selector.LabelMatchers)) > 0 {
			return nil, false
		}
		extraMatchers[selector] = subtractMatchers(selector.LabelMatchers, maintainedSelectors[i].LabelMatchers)
		filter = append(filter, subtractMatchers(extraMatchers[selector], filter)...)
	}
	for _, matcher := range filter {
		isInGroups := maintained.hasWholeRows() || keepsLabel(maintained.Grouping, maintained.Without, matcher.Name)
		if !isInGroups || IsCostlyMatcher(matcher) || (lifting{matcher, extraMatchers}).getEffect(neededTree) != effectFilter {
			return nil, false
		}
	}
	return filter, true
}

func subtractMatchers(matchers, removed []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(matcher *labels.Matcher) bool { return ContainsMatcher(removed, matcher) })
}

// ContainsMatcher reports whether matchers has one that equals matcher.
func ContainsMatcher(matchers []*labels.Matcher, matcher *labels.Matcher) bool {
	return slices.ContainsFunc(matchers, func(other *labels.Matcher) bool {
		return other.Name == matcher.Name && other.Type == matcher.Type && other.Value == matcher.Value
	})
}

// effect is what a matcher on some selectors does to an expression's result.
type effect uint8

const (
	effectNone   effect = iota // the result is the same without the matcher
	effectFilter               // it is the result without the matcher, filtered by the matcher
	effectOther                // anything else: the matcher cannot be lifted
)

// lifting follows one matcher from the selectors that have it up to the root.
type lifting struct {
	matcher       *labels.Matcher
	extraMatchers map[*parser.VectorSelector][]*labels.Matcher
}

func (l lifting) getEffect(expression parser.Expr) effect {
	keepsLiftedLabel := true
	switch node := expression.(type) {
	case *parser.VectorSelector:
		if ContainsMatcher(l.extraMatchers[node], l.matcher) {
			return effectFilter
		}
	case *parser.MatrixSelector:
		return l.getEffect(node.VectorSelector)
	case *parser.SubqueryExpr:
		return l.getEffect(node.Expr)
	case *parser.BinaryExpr:
		if isJoin(node) {
			return l.getJoinEffect(node)
		}
	case *parser.AggregateExpr:
		keepsLiftedLabel = keepsLabel(node.Grouping, node.Without, l.matcher.Name)
	case *parser.Call:
		keepsLiftedLabel = !isRelabeling(node) || GetString(node.Args[1]) != l.matcher.Name
	}
	result := effectNone
	for _, operand := range listOperands(expression) { // At most one is a vector.
		result = max(result, l.getEffect(operand))
	}
	if result == effectFilter && !keepsLiftedLabel {
		return effectOther
	}
	return result
}

func (l lifting) getJoinEffect(join *parser.BinaryExpr) effect {
	matching := join.VectorMatching
	// The result takes its labels from the primary side.
	primary, secondary := l.getEffect(join.LHS), l.getEffect(join.RHS)
	if matching.Card == parser.CardOneToMany {
		primary, secondary = secondary, primary
	}
	if combined := max(primary, secondary); combined != effectFilter {
		return combined
	}
	isMatched := matchesOn(matching, l.matcher.Name)
	var isFilter bool
	switch {
	case join.Op == parser.LOR:
		isFilter = isMatched && primary == secondary
	case join.Op == parser.LUNLESS:
		isFilter = primary == effectFilter && (isMatched || secondary == effectNone)
	case matching.Card == parser.CardOneToOne:
		isFilter = isMatched
	default:
		isFilter = isMatched || secondary == effectNone && !slices.Contains(matching.Include, l.matcher.Name)
	}
	if isFilter {
		return effectFilter
	}
	return effectOther
}
