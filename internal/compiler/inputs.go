package compiler

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/topology"
)

// Input says which samples of one selector a row of an instant query can depend on.
//
//	query: sum by (service) (rate(errors[5m] offset 1m)) > scalar(limit)
//	errors: the series with the row's service, at ages from 1 to 6 minutes
//	limit:  all series, at ages up to the lookback delta
type Input struct {
	Matchers []*labels.Matcher
	// Keys holds labels in which a row equals every series that it depends on.
	Keys LabelNames
	// Path holds the operators above the selector, from the outermost.
	Path []PathStep
	// An evaluation at the time t reads samples from t-MaxAge through t-MinAge. With HasTime, Time replaces t.
	MinAge, MaxAge int64
	HasTime        bool
	Time           int64
	// WindowAge is MaxAge without the lookback delta. Of the samples up to t-WindowAge, at most the newest is read.
	WindowAge int64
}

// PathStep is an operator, and its operand that contains a selector. Both are nil for the labels of a recording rule.
type PathStep struct {
	Operator, Operand parser.Expr
	// Kept holds the labels in which a row of Operator equals the rows of Operand that it depends on.
	Kept LabelNames
	// MinAge is the Input.MinAge of the rows of Operator.
	MinAge int64
}

// GetRelabeling returns the name and the string arguments of label_replace or label_join, and "" for any other operator.
func (s PathStep) GetRelabeling() (function string, texts []string) {
	call, isCall := s.Operator.(*parser.Call)
	if !isCall || !isRelabeling(call) {
		return "", nil
	}
	for _, argument := range call.Args[1:] {
		texts = append(texts, getString(argument))
	}
	return call.Func.Name, texts
}

// AddStep returns i for the operand of step.
func (i Input) AddStep(step PathStep) Input {
	i.Path = slices.Clip(i.Path)
	return i.appendStep(step)
}

// appendStep is AddStep for a caller that owns the capacity of Path.
func (i Input) appendStep(step PathStep) Input {
	step.MinAge = i.MinAge
	i.Keys, i.Path = i.Keys.Intersect(step.Kept), append(i.Path, step)
	return i
}

// UnboundedAge exceeds the age of any sample, and is far from overflowing.
const UnboundedAge = math.MaxInt64 >> 8

// LabelNames is a set of label names. It never has a metadata label, such as __name__. The zero value has all others.
type LabelNames struct {
	// Names lists the members if IsFinite, and otherwise the names that are no members.
	Names    []string
	IsFinite bool
}

// Contains reports whether name is a member.
func (n LabelNames) Contains(name string) bool {
	return !schema.IsMetadataLabel(name) && slices.Contains(n.Names, name) == n.IsFinite
}

// Intersect returns the members of both sets.
func (n LabelNames) Intersect(other LabelNames) LabelNames {
	if !n.IsFinite && !other.IsFinite {
		return LabelNames{Names: sortDistinct(slices.Concat(n.Names, other.Names))}
	}
	isMissing := func(name string) bool { return !n.Contains(name) || !other.Contains(name) }
	return LabelNames{Names: slices.DeleteFunc(sortDistinct(slices.Concat(n.Names, other.Names)), isMissing), IsFinite: true}
}

// Invert returns the names that are no members.
func (n LabelNames) Invert() LabelNames { return LabelNames{n.Names, !n.IsFinite} }

// Unite returns the members of either set.
func (n LabelNames) Unite(other LabelNames) LabelNames {
	return n.Invert().Intersect(other.Invert()).Invert()
}

// IsEmpty reports whether n has no member.
func (n LabelNames) IsEmpty() bool { return n.IsFinite && !slices.ContainsFunc(n.Names, n.Contains) }

// SelectLabels returns the labels of set whose names are members.
func (n LabelNames) SelectLabels(set labels.Labels) labels.Labels {
	return set.MatchLabels(n.IsFinite, n.Names...).DropReserved(schema.IsMetadataLabel)
}

// ListInputs returns an Input for each selector of expression. reader describes how the rows
// of expression are read in turn, and is the zero value for a whole query.
func ListInputs(expression parser.Expr, reader Input) []Input {
	reader.Path = slices.Clip(reader.Path)
	return appendInputs(nil, expression, reader)
}

// IntersectKeys returns the labels that are Keys of all inputs. The rows with one
// value of such a label follow from the series with that value alone.
func IntersectKeys(inputs []Input) (keys LabelNames) {
	for _, input := range inputs {
		keys = keys.Intersect(input.Keys)
	}
	return keys
}

// appendInputs uses reader.Path as a stack, which only a selector copies.
func appendInputs(inputs []Input, expression parser.Expr, reader Input) []Input {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return append(inputs, reader.applySelector(node, 0, topology.LookbackDelta))
	case *parser.MatrixSelector:
		return append(inputs, reader.applySelector(node.VectorSelector.(*parser.VectorSelector), ResolveInstantOffset(node.RangeExpr, node.Range).Milliseconds(), 0))
	case *parser.SubqueryExpr:
		offset, width := ResolveInstantOffset(node.OriginalOffsetExpr, node.OriginalOffset), ResolveInstantOffset(node.RangeExpr, node.Range)
		return appendInputs(inputs, node.Expr, reader.applyWindow(getShift(node), offset.Milliseconds(), width.Milliseconds()))
	}
	for _, operand := range listOperands(expression) {
		inputs = appendInputs(inputs, operand, reader.appendStep(PathStep{Operator: expression, Operand: operand, Kept: findOperandKeys(expression, operand)}))
	}
	return inputs
}

func (i Input) applySelector(selector *parser.VectorSelector, width, lookback int64) Input {
	i = i.applyWindow(getShift(selector), ResolveInstantOffset(selector.OriginalOffsetExpr, selector.OriginalOffset).Milliseconds(), width)
	if selector.Anchored || selector.Smoothed {
		lookback = topology.LookbackDelta
	}
	if selector.Smoothed {
		i.MinAge -= lookback
	}
	i.Matchers, i.MaxAge, i.Path = selector.LabelMatchers, i.MaxAge+lookback, slices.Clone(i.Path)
	return i
}

func (i Input) applyWindow(shift Shift, offset, width int64) Input {
	switch {
	case shift.HasTime:
		i = Input{Keys: i.Keys, Path: i.Path, HasTime: true, Time: min(max(shift.Time, -UnboundedAge), UnboundedAge)}
	case shift.Anchor != 0:
		// It is the time of the enclosing query or of a recording rule's step, whatever subqueries lie between.
		i.MinAge, i.MaxAge, i.WindowAge = min(i.MinAge, 0), max(i.MaxAge, 0), max(i.WindowAge, 0)
		if i.HasTime {
			i = Input{Keys: i.Keys, Path: i.Path, MinAge: -UnboundedAge, MaxAge: UnboundedAge, WindowAge: UnboundedAge}
		}
	}
	i.MinAge, i.MaxAge, i.WindowAge = i.MinAge+offset, i.MaxAge+offset+width, i.WindowAge+offset+width
	return i
}

// findOperandKeys returns the labels in which a row of operator equals the rows of operand that it depends on.
func findOperandKeys(operator, operand parser.Expr) LabelNames {
	switch node := operator.(type) {
	case *parser.AggregateExpr:
		keys := LabelNames{Names: node.Grouping, IsFinite: !node.Without}
		if node.Op == parser.COUNT_VALUES {
			return keys.Intersect(LabelNames{Names: []string{getString(node.Param)}})
		}
		return keys
	case *parser.BinaryExpr:
		if isJoin(node) {
			return findJoinKeys(node, operand == node.LHS)
		}
	case *parser.Call:
		return findCallKeys(node)
	}
	return LabelNames{}
}

func findJoinKeys(join *parser.BinaryExpr, isLeft bool) LabelNames {
	matching := join.VectorMatching
	matched := LabelNames{Names: matching.MatchingLabels, IsFinite: matching.On}
	// Each row of the other side affects its whole match group.
	hasOwnRows := isLeft != (matching.Card == parser.CardOneToMany || join.Op == parser.LOR)
	if matching.Card == parser.CardOneToOne || !hasOwnRows {
		return matched
	}
	return LabelNames{Names: slices.DeleteFunc(slices.Clone(matching.Include), matched.Contains)}
}

func findCallKeys(call *parser.Call) LabelNames {
	switch call.Func.Name {
	case "absent", "absent_over_time", "scalar":
		return LabelNames{IsFinite: true}
	case "label_replace", "label_join":
		return LabelNames{Names: []string{getString(call.Args[1])}}
	case "histogram_quantile", "histogram_fraction":
		return LabelNames{Names: []string{model.BucketLabel}}
	case PooledQuantileFunction:
		keys := LabelNames{IsFinite: true}
		for _, argument := range call.Args[2:] {
			keys.Names = append(keys.Names, getString(argument))
		}
		return keys
	}
	return LabelNames{IsFinite: call.Func.Experimental}
}
