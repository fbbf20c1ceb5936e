// Package local compiles the local expression of a summary into immutable operators. It gives their label
// structures, the series and times that they read, and the labels by which series can be divided into shards.
package local

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
)

// The errors of CompileExpression, which package operator describes.
var (
	ErrNeedsGather = errid.Define("needs-gather", errid.Execution)
	ErrNotLocal    = errid.Define("not-a-local-expression", errid.Internal)
)

type nodeKind uint8

const (
	LeafNode      nodeKind = iota // a window function of a selector
	RelabelNode                   // new labels for the input's points
	FunctionNode                  // an element-wise function
	ScalarNode                    // vector op scalar
	BinaryNode                    // vector op vector
	AggregateNode                 // an inner aggregation
	SubqueryNode                  // a window function of a subquery
)

// Node is one operator of a compiled expression. It is immutable.
type Node struct {
	ID     Identity
	Kind   nodeKind
	Inputs []*Node
	Shape  *Shape

	Window window.Spec
	// IsUnrounded makes a sum_over_time leaf report its residuals.
	IsUnrounded bool
	// ages is set for a leaf. It is relative to the steps of the whole expression.
	ages     AgeRange
	subquery compiler.Subquery

	Function     string
	Operation    vector.Operation // also holds the operator of an aggregation
	Scalars      []Scalar
	ScalarOnLeft bool
}

func (n *Node) VisitNodes(visit func(*Node)) {
	visit(n)
	for _, input := range n.Inputs {
		input.VisitNodes(visit)
	}
}

// Scalar is a scalar expression: a function of the time of the step.
type Scalar struct {
	Evaluate   func(time int64) float64
	IsConstant bool
}

// Expression is a compiled summary. It is immutable.
type Expression struct {
	Summary compiler.Summary
	Spec    cell.Spec
	Root    *Node
	// Groups is a resultShape for cell.Rows, else a groupShape.
	Groups *Shape
	Leaves []*Node
	// ShardKey is nil if each row is one series.
	ShardKey *ShardKey
	// CombinesSeries is set if series without the partition label cannot be evaluated.
	CombinesSeries bool
	HasSubquery    bool
	// NodeCount counts the nodes that allocate points.
	NodeCount int
	// DropsSingleName is set if any node is taken to be one-to-one. See duplicates.go.
	DropsSingleName bool
	// Selectors are the matchers of the leaves. widest omits those that others include,
	// and metrics reduces them to the metric name and the partition label.
	Selectors, Widest, Metrics BaseSet
	// SummedRate is not nil if the expression can read native histograms.
	SummedRate *parser.Call
}

type expressionCompiler struct {
	*Expression
	partitionLabel string
	lookbackDelta  int64
}

// CompileExpression returns the operators of a summary. lookbackDelta is in milliseconds.
func CompileExpression(summary compiler.Summary, partitionLabel string, lookbackDelta int64) (*Expression, error) {
	tree, err := summary.ParseLocal()
	if err != nil {
		return nil, err
	}
	c := expressionCompiler{&Expression{Summary: summary, Spec: cell.Spec{Merge: summary.Merge, K: summary.K}}, partitionLabel, lookbackDelta}
	if c.Spec.Merge == cell.Sketch {
		c.Root, err = c.compileRange(tree, window.Spec{Function: window.Count}, false)
	} else {
		c.Root, err = c.compileVector(tree, c.Spec.Merge == cell.Sum)
	}
	if err != nil {
		return nil, err
	}
	if c.Spec.Merge == cell.Rows {
		c.Groups = c.Root.Shape.newResultShape(summary.Grouping)
	} else {
		c.Groups = c.Root.Shape.group(summary.Grouping, summary.Without)
	}
	if !c.Root.Shape.IsPerSeries() {
		c.ShardKey = newShardKey(c.Root.Shape.keyNames, partitionLabel)
	}
	var selectors, metrics [][]*labels.Matcher
	for _, leaf := range c.Leaves {
		selectors = append(selectors, leaf.Shape.Matchers)
		metrics = append(metrics, reduceMatchers(leaf.Shape, partitionLabel))
	}
	c.Selectors, c.Metrics = newBaseSet(selectors), newBaseSet(metrics)
	c.Widest = c.Selectors.removeIncluded()
	c.SummedRate = c.findSummedRate(tree)
	c.Root.VisitNodes(func(n *Node) {
		if n.Kind == RelabelNode && n.Shape.IsOneToOne() {
			c.DropsSingleName = true
		} else {
			c.NodeCount++
		}
	})
	// One step of a cached shard takes 16 KiB for each node. Without joins, the depth of a query bounds them.
	const maxNodeCount = 1024
	if c.NodeCount > maxNodeCount && c.CombinesSeries {
		return nil, ErrNeedsGather.Errorf("the expression has %d operators, and a partition combines at most %d", c.NodeCount, maxNodeCount)
	}
	return c.Expression, nil
}

func newNotLocalError(tree parser.Expr) error {
	return ErrNotLocal.Errorf("%s cannot be evaluated inside a partition", tree)
}

// compileVector compiles an instant vector. isSummed says that its consumer is a sum.
func (c *expressionCompiler) compileVector(tree parser.Expr, isSummed bool) (*Node, error) {
	switch tree := compiler.UnwrapParentheses(tree).(type) {
	case *parser.VectorSelector:
		return c.compileLeaf(tree, window.Spec{Function: window.Instant, Width: c.lookbackDelta}, false)
	case *parser.UnaryExpr:
		if tree.Op != parser.SUB {
			return c.compileVector(tree.Expr, false)
		}
		return c.compileFunction(vector.NegateFunction, parser.Expressions{tree.Expr})
	case *parser.Call:
		return c.compileCall(tree, isSummed)
	case *parser.BinaryExpr:
		return c.compileBinary(tree)
	case *parser.AggregateExpr:
		return c.compileAggregate(tree)
	}
	return nil, newNotLocalError(tree)
}

func (c *expressionCompiler) compileLeaf(selector *parser.VectorSelector, spec window.Spec, isUnrounded bool) (*Node, error) {
	if selector.Timestamp != nil || selector.StartOrEnd != 0 || selector.Anchored || selector.Smoothed {
		return nil, newNotLocalError(selector)
	}
	spec.Offset = selector.OriginalOffset.Milliseconds()
	leaf := &Node{Shape: newSelectShape(selector.LabelMatchers), Window: spec, IsUnrounded: isUnrounded}
	leaf.ID = newIdentity("leaf %v %t %x", spec, isUnrounded, leaf.Shape.ID)
	leaf.ages, c.Leaves = leaf.getAges(), append(c.Leaves, leaf)
	return leaf, nil
}

func (c *expressionCompiler) compileRange(tree parser.Expr, spec window.Spec, isUnrounded bool) (*Node, error) {
	if subquery, found := compiler.UnwrapParentheses(tree).(*parser.SubqueryExpr); found {
		return c.compileSubquery(subquery, spec, isUnrounded)
	}
	selector, found := compiler.UnwrapParentheses(tree).(*parser.MatrixSelector)
	if !found {
		return nil, newNotLocalError(tree)
	}
	spec.Width = selector.Range.Milliseconds()
	return c.compileLeaf(selector.VectorSelector.(*parser.VectorSelector), spec, isUnrounded)
}

func (n *Node) relabel(output *Shape) *Node {
	if output == n.Shape {
		return n
	}
	return &Node{ID: newIdentity("relabel %x %x", n.ID, output.ID), Kind: RelabelNode, Inputs: []*Node{n}, Shape: output}
}

func (n *Node) dropName() *Node { return n.relabel(n.Shape.dropName()) }

func (c *expressionCompiler) compileCall(call *parser.Call, isSummed bool) (*Node, error) {
	name := call.Func.Name
	if function, found := window.LookUpFunction(name); found {
		return c.compileWindow(call, function, isSummed)
	}
	switch {
	case name == "label_replace" || name == "label_join":
		return c.compileLabelRewrite(call)
	case !vector.IsElementwise(name) || len(call.Args) == 0:
		return nil, newNotLocalError(call)
	}
	if selector, found := compiler.UnwrapParentheses(call.Args[0]).(*parser.VectorSelector); found && name == "timestamp" {
		leaf, err := c.compileLeaf(selector, window.Spec{Function: window.Timestamp, Width: c.lookbackDelta}, false)
		if err != nil {
			return nil, err
		}
		return leaf.dropName(), nil
	}
	return c.compileFunction(name, call.Args)
}

func (c *expressionCompiler) compileWindow(call *parser.Call, function window.Function, isSummed bool) (*Node, error) {
	spec := window.Spec{Function: function}
	var selector parser.Expr
	for _, argument := range call.Args {
		if argument.Type() == parser.ValueTypeMatrix {
			selector = argument
			continue
		}
		parameter, err := compileScalar(argument)
		if err != nil || !parameter.IsConstant {
			return nil, newNotLocalError(call)
		}
		spec.Parameter = parameter.Evaluate(0)
	}
	leaf, err := c.compileRange(selector, spec, isSummed && function == window.Sum)
	if err != nil || function.KeepsName() {
		return leaf, err
	}
	return leaf.dropName(), nil
}

func (c *expressionCompiler) compileFunction(name string, arguments parser.Expressions) (*Node, error) {
	input, err := c.compileVector(arguments[0], false)
	if err != nil {
		return nil, err
	}
	result := &Node{Kind: FunctionNode, Inputs: []*Node{input}, Shape: input.Shape, Function: name}
	result.ID = newIdentity("function %s %x %s", name, input.ID, arguments[1:])
	for _, argument := range arguments[1:] {
		parameter, err := compileScalar(argument)
		if err != nil {
			return nil, err
		}
		result.Scalars = append(result.Scalars, parameter)
	}
	return result.dropName(), nil
}

func (c *expressionCompiler) compileLabelRewrite(call *parser.Call) (*Node, error) {
	input, err := c.compileVector(call.Args[0], false)
	if err != nil {
		return nil, err
	}
	var texts []string
	for _, argument := range call.Args[1:] {
		literal, found := compiler.UnwrapParentheses(argument).(*parser.StringLiteral)
		if !found || len(texts) == 0 && literal.Val == c.partitionLabel {
			return nil, newNotLocalError(call)
		}
		texts = append(texts, literal.Val)
	}
	var transform vector.Transform
	if call.Func.Name == "label_replace" {
		transform, err = vector.NewLabelReplace(texts[0], texts[1], texts[2], texts[3])
	} else {
		transform, err = vector.NewLabelJoin(texts[0], texts[1], texts[2:])
	}
	if err != nil {
		return nil, err
	}
	c.CombinesSeries = true
	return input.relabel(input.Shape.rewriteLabel(append([]string{call.Func.Name}, texts...), transform)), nil
}

func (c *expressionCompiler) compileBinary(tree *parser.BinaryExpr) (*Node, error) {
	operation := vector.Operation{Op: tree.Op, ReturnBool: tree.ReturnBool}
	if !vector.IsArithmetic(tree.Op) && !tree.Op.IsComparisonOperator() && !tree.Op.IsSetOperator() {
		return nil, newNotLocalError(tree)
	}
	if tree.LHS.Type() == parser.ValueTypeScalar {
		return c.compileScalarOperation(operation, tree.RHS, tree.LHS, true)
	} else if tree.RHS.Type() == parser.ValueTypeScalar {
		return c.compileScalarOperation(operation, tree.LHS, tree.RHS, false)
	}
	matching := tree.VectorMatching
	if slices.Contains(matching.MatchingLabels, c.partitionLabel) != matching.On ||
		matching.FillValues.LHS != nil || matching.FillValues.RHS != nil {
		return nil, newNotLocalError(tree)
	}
	left, err := c.compileVector(tree.LHS, false)
	if err != nil {
		return nil, err
	}
	right, err := c.compileVector(tree.RHS, false)
	if err != nil {
		return nil, err
	}
	c.CombinesSeries = true
	output := newBinaryShape(operation, matching, left.Shape, right.Shape)
	id := newIdentity("binary %v %x %x %x", operation, output.ID, left.ID, right.ID)
	return &Node{ID: id, Kind: BinaryNode, Inputs: []*Node{left, right}, Shape: output, Operation: operation}, nil
}

func (c *expressionCompiler) compileScalarOperation(operation vector.Operation, vectorTree, scalarTree parser.Expr, scalarOnLeft bool) (*Node, error) {
	input, err := c.compileVector(vectorTree, false)
	if err != nil {
		return nil, err
	}
	operand, err := compileScalar(scalarTree)
	if err != nil {
		return nil, err
	}
	result := &Node{Kind: ScalarNode, Inputs: []*Node{input}, Shape: input.Shape, Operation: operation, Scalars: []Scalar{operand}, ScalarOnLeft: scalarOnLeft}
	result.ID = newIdentity("scalar %v %t %x %s", operation, scalarOnLeft, input.ID, scalarTree)
	if operation.DropsName() {
		return result.dropName(), nil
	}
	return result, nil
}

func (c *expressionCompiler) compileAggregate(tree *parser.AggregateExpr) (*Node, error) {
	if !vector.IsAggregation(tree.Op) || slices.Contains(tree.Grouping, c.partitionLabel) == tree.Without {
		return nil, newNotLocalError(tree)
	}
	input, err := c.compileVector(tree.Expr, tree.Op == parser.SUM)
	if err != nil {
		return nil, err
	}
	c.CombinesSeries = true
	output := input.Shape.aggregate(tree.Grouping, tree.Without)
	id := newIdentity("aggregate %s %x %x", tree.Op, output.ID, input.ID)
	return &Node{ID: id, Kind: AggregateNode, Inputs: []*Node{input}, Shape: output, Operation: vector.Operation{Op: tree.Op}}, nil
}

func newConstant(value float64) Scalar { return Scalar{func(int64) float64 { return value }, true} }

func compileScalar(tree parser.Expr) (Scalar, error) {
	switch tree := compiler.UnwrapParentheses(tree).(type) {
	case *parser.NumberLiteral:
		return newConstant(tree.Val), nil
	case *parser.Call:
		switch tree.Func.Name {
		case "time":
			return Scalar{Evaluate: func(time int64) float64 { return float64(time) / 1000 }}, nil
		case "pi":
			return newConstant(math.Pi), nil
		}
	case *parser.UnaryExpr:
		operand, err := compileScalar(tree.Expr)
		if err != nil || tree.Op != parser.SUB {
			return operand, err
		}
		return Scalar{func(time int64) float64 { return -operand.Evaluate(time) }, operand.IsConstant}, nil
	case *parser.BinaryExpr:
		left, err := compileScalar(tree.LHS)
		if err != nil {
			return left, err
		}
		right, err := compileScalar(tree.RHS)
		return Scalar{func(time int64) float64 {
			return vector.ScalarBinary(tree.Op, left.Evaluate(time), right.Evaluate(time))
		}, left.IsConstant && right.IsConstant}, err
	}
	return Scalar{}, newNotLocalError(tree)
}

// findSummedRate returns the call at the root of a summary if it
// can read native histograms, or nil.
func (x *Expression) findSummedRate(tree parser.Expr) *parser.Call {
	if x.Spec.Merge != cell.Sum || x.Root.Kind != RelabelNode || x.Root.Inputs[0].Kind != LeafNode || !x.Root.Shape.IsPerSeries() {
		return nil
	}
	call, _ := compiler.UnwrapParentheses(tree).(*parser.Call)
	if call == nil || !slices.Contains([]string{"rate", "increase", "delta"}, call.Func.Name) {
		return nil
	}
	return call
}
