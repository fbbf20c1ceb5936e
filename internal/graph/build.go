package graph

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/summary"
)

// IsSupported reports whether the graph has an operator for every node of a plan.
func IsSupported(plan *compiler.Node) bool {
	return plan.Kind != compiler.KindSubquery && plan.Kind != compiler.KindString && isTreeSupported(plan)
}

func isTreeSupported(plan *compiler.Node) bool {
	return isNodeSupported(plan) && !slices.ContainsFunc(plan.Inputs, func(input *compiler.Node) bool { return !isTreeSupported(input) })
}

func isNodeSupported(plan *compiler.Node) bool {
	switch plan.Kind {
	case compiler.KindNumber, compiler.KindString, compiler.KindSummary:
		return true
	case compiler.KindFilter:
		return !compiler.IsCostlyMatcher(plan.Matcher)
	case compiler.KindSubquery:
		// Each step refers to all columns of its window. A Note belongs to one step of the answer.
		const maxWindowColumnCount = 4096
		subquery := plan.GetSubquery()
		return plan.Shift == compiler.Shift{} && plan.Expression.(*parser.SubqueryExpr).Range%time.Millisecond == 0 &&
			subquery.Range/subquery.Step <= maxWindowColumnCount && !mayHaveNotes(plan)
	case compiler.KindOperator:
		return isOperatorSupported(plan)
	}
	return false
}

func mayHaveNotes(plan *compiler.Node) bool {
	return len(plan.Annotations) > 0 || plan.IsCallOf("histogram_quantile") || slices.ContainsFunc(plan.Inputs, mayHaveNotes)
}

func isOperatorSupported(plan *compiler.Node) bool {
	isNumberIn := func(input int, lowest, highest float64) bool {
		return plan.Inputs[input].Kind == compiler.KindNumber && plan.Inputs[input].Value >= lowest && plan.Inputs[input].Value <= highest
	}
	switch expression := plan.Expression.(type) {
	case *parser.BinaryExpr:
		clause := expression.VectorMatching
		return !compiler.IsTrimOperator(expression.Op) && (clause == nil || !clause.On || !slices.ContainsFunc(clause.MatchingLabels, schema.IsMetadataLabel))
	case *parser.AggregateExpr:
		switch expression.Op {
		case parser.TOPK, parser.BOTTOMK:
			return isNumberIn(1, 1, math.MaxInt32)
		case parser.QUANTILE:
			return isNumberIn(1, 0, 1)
		}
		return vector.IsAggregation(expression.Op) && !plan.IsSumOfWindowSums()
	case *parser.Call:
		switch name := expression.Func.Name; name {
		case "time", "vector", "scalar":
			return true
		case "label_replace", "label_join":
			return !plan.IsCostlyRelabeling
		case "histogram_quantile", "quantile_over_time":
			return isNumberIn(0, 0, 1)
		case "predict_linear":
			return isNumberIn(1, math.Inf(-1), math.Inf(1))
		default:
			_, hasKernel := window.LookUpFunction(name)
			return hasKernel || vector.IsElementwise(name) && name != "timestamp" && len(plan.Inputs) > 0
		}
	}
	return true
}

// builder creates the nodes of one supported plan. Graph.placeNodes then replaces those
// that exist already.
type builder struct{ err error }

func (b *builder) buildNode(plan *compiler.Node) *node {
	switch plan.Kind {
	case compiler.KindSummary:
		return newSourceNode(plan)
	case compiler.KindNumber:
		value := plan.Value
		return newScalarNode(plan.ID, func(int64, []*column) float64 { return value })
	case compiler.KindFilter:
		input, matcher := b.buildNode(plan.Inputs[0]), plan.Matcher
		input = newOperatorNode(compiler.NewNodeID("index "+matcher.Name, input.id), input.isNameless, func() operator { return &indexOperator{name: matcher.Name} }, input)
		return newOperatorNode(plan.ID, input.isNameless, func() operator { return &filterOperator{matcher: matcher} }, input)
	case compiler.KindString:
		return nil
	case compiler.KindSubquery:
		return b.buildNode(plan.Inputs[0])
	}
	inputs := make([]*node, len(plan.Inputs))
	for i, input := range plan.Inputs {
		inputs[i] = b.buildNode(input)
	}
	switch expression := plan.Expression.(type) {
	case *parser.BinaryExpr:
		return buildBinary(plan, expression, inputs[0], inputs[1])
	case *parser.AggregateExpr:
		return buildAggregation(plan, expression, inputs[0])
	case *parser.Call:
		return b.buildCall(plan, expression.Func.Name, inputs)
	case *parser.UnaryExpr:
		if expression.Op == parser.SUB {
			return b.buildCall(plan, vector.NegateFunction, inputs)
		}
	}
	return inputs[0]
}

func newSourceNode(plan *compiler.Node) *node {
	needed := plan.Summary
	hasGroupLabels := needed.Merge != compiler.MergeRows && needed.K == 0
	created := &node{
		id: plan.ID, read: summary.Read{Summary: needed, Output: plan.Output}, isAnnotated: len(plan.Annotations) > 0,
		isNameless: hasGroupLabels && !needed.Without && !slices.ContainsFunc(needed.Grouping, schema.IsMetadataLabel),
	}
	created.read.Output.IsUnordered = true
	created.source.Store(newSource())
	return created
}

func newOperatorNode(id compiler.NodeID, isNameless bool, newOperator func() operator, inputs ...*node) *node {
	created := &node{id: id, inputs: inputs, isNameless: isNameless, newOperator: newOperator}
	for _, input := range inputs {
		created.reach = max(created.reach, input.reach)
	}
	return created
}

func newScalarNode(id compiler.NodeID, getValue scalarOperator, inputs ...*node) *node {
	return newOperatorNode(id, true, func() operator { return getValue }, inputs...)
}

func newPointNode(id compiler.NodeID, apply pageFunction, inputs ...*node) *node {
	return newOperatorNode(id, inputs[0].isNameless, func() operator { return &pointOperator{apply: apply} }, inputs...)
}

func newRelabelNode(id compiler.NodeID, isNameless bool, transform vector.Transform, input *node) *node {
	return newOperatorNode(id, isNameless, func() operator { return &relabelOperator{grouping: newGrouping(transform)} }, input)
}

func dropName(input *node) *node {
	if input.isNameless {
		return input
	}
	return newRelabelNode(compiler.NewNodeID("drop name", input.id), true, vector.DropName, input)
}

func buildBinary(plan *compiler.Node, expression *parser.BinaryExpr, left, right *node) *node {
	operation, clause := vector.Operation{Op: expression.Op, ReturnBool: expression.ReturnBool}, expression.VectorMatching
	isScalarOnLeft := clause == nil && expression.LHS.Type() == parser.ValueTypeScalar
	if isScalarOnLeft || clause != nil && clause.Card == parser.CardOneToMany {
		left, right = right, left
	}
	switch {
	case clause == nil:
		result := newPointNode(plan.ID, func(points vector.Points, scalars [][]float64, arena *vector.Arena) vector.Points {
			return operation.ApplyScalar(points, scalars[0], isScalarOnLeft, arena)
		}, left, right)
		if operation.DropsName() {
			return dropName(result)
		}
		return result
	case operation.Op == parser.LOR:
		return newOperatorNode(plan.ID, left.isNameless && right.isNameless, func() operator { return &unionOperator{matching: newMatching(clause)} }, left, right)
	case operation.Op.IsSetOperator():
		return newOperatorNode(plan.ID, left.isNameless, func() operator {
			return &semiJoinOperator{matching: newMatching(clause), keepsMatched: operation.Op == parser.LAND}
		}, left, right)
	}
	isNameless := (left.isNameless || operation.DropsName()) && !slices.ContainsFunc(clause.Include, schema.IsMetadataLabel)
	return newOperatorNode(plan.ID, isNameless, func() operator { return newJoinOperator(operation, clause) }, left, right)
}

func buildAggregation(plan *compiler.Node, expression *parser.AggregateExpr, input *node) *node {
	function, transform := expression.Op, vector.NewGrouping(expression.Grouping, expression.Without)
	parameter := plan.Inputs[len(plan.Inputs)-1].Value
	isRanking := function == parser.TOPK || function == parser.BOTTOMK
	isNameless := input.isNameless || !isRanking && (expression.Without || !slices.ContainsFunc(expression.Grouping, schema.IsMetadataLabel))
	return newOperatorNode(plan.ID, isNameless, func() operator {
		switch {
		case isRanking:
			return &rankOperator{grouping: newGrouping(transform), k: int(parameter), isDescending: function == parser.TOPK}
		case function == parser.QUANTILE:
			return &quantileOperator{grouping: newGrouping(transform), quantile: parameter}
		case function == parser.MIN || function == parser.MAX:
			return &extremeOperator{newGrouping(transform), function == parser.MIN}
		}
		return &sumOperator{grouping: newGrouping(transform), function: function}
	}, input)
}

func (b *builder) buildCall(plan *compiler.Node, name string, inputs []*node) *node {
	switch name {
	case "time":
		return newScalarNode(plan.ID, func(time int64, _ []*column) float64 { return float64(time) / 1000 })
	case "vector":
		return inputs[0]
	case "scalar":
		return newScalarNode(plan.ID, findOnlyPoint, inputs...)
	case "label_replace", "label_join":
		texts := plan.ListTexts()
		transform, err := vector.NewRelabeling(name, texts)
		b.err = cmp.Or(b.err, err)
		return newRelabelNode(plan.ID, inputs[0].isNameless && !schema.IsMetadataLabel(texts[0]), transform, inputs[0])
	case "histogram_quantile":
		quantile := plan.Inputs[0].Value
		return dropName(newOperatorNode(plan.ID, inputs[1].isNameless, func() operator {
			return &bucketOperator{grouping: newGrouping(dropBucketLabel), quantile: quantile}
		}, inputs[1]))
	}
	if function, hasKernel := window.LookUpFunction(name); hasKernel {
		return buildWindow(plan, function, inputs)
	}
	return dropName(newPointNode(plan.ID, func(points vector.Points, scalars [][]float64, arena *vector.Arena) vector.Points {
		return vector.ApplyFunction(name, points, matrix.Steps{Count: 1}, scalars, arena)
	}, inputs...))
}

func buildWindow(plan *compiler.Node, function window.Function, inputs []*node) *node {
	index := slices.IndexFunc(plan.Inputs, func(input *compiler.Node) bool { return input.Kind == compiler.KindSubquery })
	subquery := plan.Inputs[index].GetSubquery()
	// The parameter, if there is one, is the other of two arguments.
	spec := window.Spec{Function: function, Width: subquery.Range, Offset: subquery.Offset, Parameter: plan.Inputs[len(inputs)-1-index].Value}
	input := inputs[index]
	if (function == window.Rate || function == window.Increase) && !input.isNameless {
		input = newOperatorNode(compiler.NewNodeID("check counter", input.id), false, func() operator { return &counterCheckOperator{} }, input)
	}
	result := newOperatorNode(plan.ID, input.isNameless, func() operator { return &windowOperator{spec: spec, subquery: subquery} }, input)
	result.subquery, result.reach = &subquery, result.reach+subquery.Offset+subquery.Range
	if function.KeepsName() {
		return result
	}
	return dropName(result)
}
