package local

import (
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/window"
)

func (c *expressionCompiler) compileSubquery(tree *parser.SubqueryExpr, spec window.Spec, isUnrounded bool) (*Node, error) {
	if tree.Timestamp != nil || tree.StartOrEnd != 0 || c.Spec.Merge == cell.Sketch {
		return nil, newNotLocalError(tree)
	}
	subquery, firstLeaf := compiler.NewSubquery(tree), len(c.Leaves)
	input, err := c.compileVector(tree.Expr, false)
	if err != nil {
		return nil, err
	}
	for _, leaf := range c.Leaves[firstLeaf:] {
		leaf.ages = AgeRange{MinAge: leaf.ages.MinAge + subquery.Offset, MaxAge: leaf.ages.MaxAge + subquery.Offset + subquery.Range - 1}
	}
	spec.Width, spec.Offset, c.HasSubquery = subquery.Range, subquery.Offset, true
	id := newIdentity("subquery %v %d %t %x", spec, subquery.Step, isUnrounded, input.ID)
	return &Node{ID: id, Kind: SubqueryNode, Inputs: []*Node{input}, Shape: input.Shape, Window: spec, IsUnrounded: isUnrounded, subquery: subquery}, nil
}

// getAges bounds the ages of the samples that n reads, relative to its own steps.
func (n *Node) getAges() AgeRange {
	var ages AgeRange
	if len(n.Inputs) > 0 {
		ages = EmptyAges
	}
	for _, input := range n.Inputs {
		ages = ages.Unite(input.getAges())
	}
	return AgeRange{MinAge: ages.MinAge + n.Window.Offset, MaxAge: ages.MaxAge + n.Window.Offset + max(n.Window.Width-1, 0)}
}

// GetInputSteps returns the steps at which n needs its inputs, if no series has a sample outside lifetime.
func (n *Node) GetInputSteps(steps matrix.Steps, lifetime TimeRange) matrix.Steps {
	if n.Kind != SubqueryNode || steps.Count == 0 {
		return steps
	}
	return n.Inputs[0].getAges().SelectAffected(n.subquery.GetInputSteps(steps), lifetime)
}

// CountSteps returns the most steps that n or any node below it has.
func (n *Node) CountSteps(steps matrix.Steps, lifetime TimeRange) int {
	count, inputSteps := steps.Count, n.GetInputSteps(steps, lifetime)
	for _, input := range n.Inputs {
		count = max(count, input.CountSteps(inputSteps, lifetime))
	}
	return count
}
