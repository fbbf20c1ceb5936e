package rewrite

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
)

// Rule is one definition of a recording rule. Times are Unix milliseconds.
type Rule struct {
	// Index identifies the definition to the caller.
	Index  int
	Name   string
	Labels labels.Labels
	Tree   parser.Expr
	// TextLength is that of the printed Tree.
	TextLength int
	// The rule has points at the multiples of Interval in (Since, Until]. Until is 0 for a current rule.
	Interval, Since, Until int64
	// EndTime is the time after Until at which the series of an ended rule have their stale markers.
	EndTime int64
	// IsExpandable reports that each point is the value of Tree at its time.
	IsExpandable bool
}

// GetNextSampleTime returns the first time after a time at which the rule can have a point or a stale marker, or math.MaxInt64.
func (r *Rule) GetNextSampleTime(after int64) int64 {
	switch next := cell.AlignDown(after, r.Interval) + r.Interval; {
	case r.Until == 0 || next <= r.Until:
		return next
	case after < r.EndTime:
		return r.EndTime
	}
	return math.MaxInt64
}

// Restrict returns an expression for the rows of Tree whose recorded series pass
// all matchers, or nil if none can.
func (r *Rule) Restrict(matchers []*labels.Matcher) parser.Expr {
	tree := r.Tree
	if tree.Type() == parser.ValueTypeScalar {
		tree = newCall("vector", tree)
	}
	for _, matcher := range matchers {
		switch {
		case tree == nil:
		case matcher.Name == model.MetricNameLabel:
			tree = filterConstant(tree, matcher, r.Name)
		case r.Labels.Has(matcher.Name):
			tree = filterConstant(tree, matcher, r.Labels.Get(matcher.Name))
		case tree.Type() == parser.ValueTypeVector: // Any other type fails at each evaluation.
			tree = Filter(tree, matcher)
		}
	}
	return tree
}

// addLabels applies the rule's labels to a result of Restrict.
func (r *Rule) addLabels(vector parser.Expr) parser.Expr {
	r.Labels.Range(func(label labels.Label) { vector = setLabel(vector, label.Name, label.Value) })
	return vector
}

// FormatCount returns a query for the number of the rule's series. It fails where the rule does.
func (r *Rule) FormatCount() string {
	series := r.addLabels(r.Restrict(nil))
	if hasWildcard(r.Tree) || !dropsName(r.Tree) { // Rows of several metrics can become one series.
		series = setLabel(series, model.MetricNameLabel, r.Name)
	}
	return formatCount(series)
}

// ListWrittenLabels returns the labels of the rule's series whose values Tree need not take from a selected series.
func (r *Rule) ListWrittenLabels() (names []string) {
	parser.Inspect(r.Tree, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.AggregateExpr:
			if node.Op == parser.COUNT_VALUES {
				names = append(names, getString(node.Param))
			}
		case *parser.Call:
			switch node.Func.Name {
			case "label_replace", "label_join":
				names = append(names, getString(node.Args[1]))
			case "absent", "absent_over_time":
				for _, matcher := range slices.Concat(parser.ExtractSelectors(node)...) {
					names = append(names, matcher.Name)
				}
			}
		}
		return nil
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == model.MetricNameLabel || r.Labels.Has(name) })
}
