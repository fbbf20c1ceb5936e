package operator

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
)

type nodeKind uint8

const (
	leafNode      nodeKind = iota // a window function of a selector
	relabelNode                   // new labels for the input's points
	functionNode                  // an element-wise function
	scalarNode                    // vector op scalar
	binaryNode                    // vector op vector
	aggregateNode                 // an inner aggregation
	subqueryNode                  // a window function of a subquery
)

// node is one operator of a compiled expression. It is immutable.
type node struct {
	id     identity
	kind   nodeKind
	inputs []*node
	shape  *shape

	window window.Spec
	// isUnrounded makes a sum_over_time leaf report its residuals.
	isUnrounded bool
	// ages is set for a leaf. It is relative to the steps of the whole expression.
	ages     ageRange
	subquery compiler.Subquery

	function     string
	operation    vector.Operation // also holds the operator of an aggregation
	scalars      []scalar
	scalarOnLeft bool
}

func (n *node) visitNodes(visit func(*node)) {
	visit(n)
	for _, input := range n.inputs {
		input.visitNodes(visit)
	}
}

// scalar is a scalar expression: a function of the time of the step.
type scalar struct {
	evaluate   func(time int64) float64
	isConstant bool
}

// expression is a compiled summary. It is immutable, except for its atomic fields.
type expression struct {
	summary compiler.Summary
	spec    cell.Spec
	root    *node
	// groups is a resultShape for cell.Rows, else a groupShape.
	groups *shape
	leaves []*node
	// shardKey is nil if each row is one series.
	shardKey *shardKey
	// combinesSeries is set if series without the partition label cannot be evaluated.
	combinesSeries bool
	hasSubquery    bool
	// nodeCount counts the nodes that allocate points.
	nodeCount int
	// dropsSingleName is set if any node is taken to be one-to-one. See duplicates.go.
	dropsSingleName bool
	// selectors are the matchers of the leaves. widest omits those that others include,
	// and metrics reduces them to the metric name and the partition label.
	selectors, widest, metrics baseSet
	// summedRate is not nil if the expression can read native histograms.
	summedRate *parser.Call
	// readsHistograms says that the last shard had some. The next then skips the scan for floats.
	readsHistograms atomic.Bool
	lastBases       atomic.Pointer[sharedBases]
}

// getExpression compiles a summary, or finds it in the cache.
func (e *Evaluator) getExpression(summary compiler.Summary) (*expression, error) {
	fingerprint := summary.Fingerprint()
	if cached, found := e.expressions.Get(fingerprint); found && cached.summary.Equal(summary) {
		return cached, nil
	}
	result, err := compileExpression(summary, &e.config)
	if err == nil {
		const bytesPerExpression, bytesPerCharacter = 2048, 32
		e.expressions.Put(fingerprint, result, int64(bytesPerExpression+bytesPerCharacter*len(summary.Local)))
	}
	return result, err
}

type expressionCompiler struct {
	*expression
	config *Config
}

func compileExpression(summary compiler.Summary, config *Config) (*expression, error) {
	tree, err := summary.ParseLocal()
	if err != nil {
		return nil, err
	}
	c := expressionCompiler{&expression{summary: summary, spec: cell.Spec{Merge: summary.Merge, K: summary.K}}, config}
	if c.spec.Merge == cell.Sketch {
		c.root, err = c.compileRange(tree, window.Spec{Function: window.Count}, false)
	} else {
		c.root, err = c.compileVector(tree, c.spec.Merge == cell.Sum)
	}
	if err != nil {
		return nil, err
	}
	if c.spec.Merge == cell.Rows {
		c.groups = c.root.shape.newResultShape(summary.Grouping)
	} else {
		c.groups = c.root.shape.group(summary.Grouping, summary.Without)
	}
	if !c.root.shape.isPerSeries() {
		c.shardKey = newShardKey(c.root.shape.keyNames, config.PartitionLabel)
	}
	var selectors, metrics [][]*labels.Matcher
	for _, leaf := range c.leaves {
		selectors = append(selectors, leaf.shape.matchers)
		metrics = append(metrics, reduceMatchers(leaf.shape, config.PartitionLabel))
	}
	c.selectors, c.metrics = newBaseSet(selectors), newBaseSet(metrics)
	c.widest = c.selectors.removeIncluded()
	c.summedRate = c.findSummedRate(tree)
	c.root.visitNodes(func(n *node) {
		if n.kind == relabelNode && n.shape.isOneToOne() {
			c.dropsSingleName = true
		} else {
			c.nodeCount++
		}
	})
	// One step of a cached shard takes 16 KiB for each node. Without joins, the depth of a query bounds them.
	const maxNodeCount = 1024
	if c.nodeCount > maxNodeCount && c.combinesSeries {
		return nil, ErrNeedsGather.Errorf("the expression has %d operators, and a partition combines at most %d", c.nodeCount, maxNodeCount)
	}
	return c.expression, nil
}

func newNotLocalError(tree parser.Expr) error {
	return ErrNotLocal.Errorf("%s cannot be evaluated inside a partition", tree)
}

// compileVector compiles an instant vector. isSummed says that its consumer is a sum.
func (c *expressionCompiler) compileVector(tree parser.Expr, isSummed bool) (*node, error) {
	switch tree := compiler.UnwrapParentheses(tree).(type) {
	case *parser.VectorSelector:
		return c.compileLeaf(tree, window.Spec{Function: window.Instant, Width: c.config.LookbackDelta}, false)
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

func (c *expressionCompiler) compileLeaf(selector *parser.VectorSelector, spec window.Spec, isUnrounded bool) (*node, error) {
	if selector.Timestamp != nil || selector.StartOrEnd != 0 || selector.Anchored || selector.Smoothed {
		return nil, newNotLocalError(selector)
	}
	spec.Offset = selector.OriginalOffset.Milliseconds()
	leaf := &node{shape: newSelectShape(selector.LabelMatchers), window: spec, isUnrounded: isUnrounded}
	leaf.id = newIdentity("leaf %v %t %x", spec, isUnrounded, leaf.shape.id)
	leaf.ages, c.leaves = leaf.getAges(), append(c.leaves, leaf)
	return leaf, nil
}

func (c *expressionCompiler) compileRange(tree parser.Expr, spec window.Spec, isUnrounded bool) (*node, error) {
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

func (n *node) relabel(output *shape) *node {
	if output == n.shape {
		return n
	}
	return &node{id: newIdentity("relabel %x %x", n.id, output.id), kind: relabelNode, inputs: []*node{n}, shape: output}
}

func (n *node) dropName() *node { return n.relabel(n.shape.dropName()) }

func (c *expressionCompiler) compileCall(call *parser.Call, isSummed bool) (*node, error) {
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
		leaf, err := c.compileLeaf(selector, window.Spec{Function: window.Timestamp, Width: c.config.LookbackDelta}, false)
		if err != nil {
			return nil, err
		}
		return leaf.dropName(), nil
	}
	return c.compileFunction(name, call.Args)
}

func (c *expressionCompiler) compileWindow(call *parser.Call, function window.Function, isSummed bool) (*node, error) {
	spec := window.Spec{Function: function}
	var selector parser.Expr
	for _, argument := range call.Args {
		if argument.Type() == parser.ValueTypeMatrix {
			selector = argument
			continue
		}
		parameter, err := compileScalar(argument)
		if err != nil || !parameter.isConstant {
			return nil, newNotLocalError(call)
		}
		spec.Parameter = parameter.evaluate(0)
	}
	leaf, err := c.compileRange(selector, spec, isSummed && function == window.Sum)
	if err != nil || function.KeepsName() {
		return leaf, err
	}
	return leaf.dropName(), nil
}

func (c *expressionCompiler) compileFunction(name string, arguments parser.Expressions) (*node, error) {
	input, err := c.compileVector(arguments[0], false)
	if err != nil {
		return nil, err
	}
	result := &node{kind: functionNode, inputs: []*node{input}, shape: input.shape, function: name}
	result.id = newIdentity("function %s %x %s", name, input.id, arguments[1:])
	for _, argument := range arguments[1:] {
		parameter, err := compileScalar(argument)
		if err != nil {
			return nil, err
		}
		result.scalars = append(result.scalars, parameter)
	}
	return result.dropName(), nil
}

func (c *expressionCompiler) compileLabelRewrite(call *parser.Call) (*node, error) {
	input, err := c.compileVector(call.Args[0], false)
	if err != nil {
		return nil, err
	}
	var texts []string
	for _, argument := range call.Args[1:] {
		literal, found := compiler.UnwrapParentheses(argument).(*parser.StringLiteral)
		if !found || len(texts) == 0 && literal.Val == c.config.PartitionLabel {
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
	c.combinesSeries = true
	return input.relabel(input.shape.rewriteLabel(append([]string{call.Func.Name}, texts...), transform)), nil
}

func (c *expressionCompiler) compileBinary(tree *parser.BinaryExpr) (*node, error) {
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
	if slices.Contains(matching.MatchingLabels, c.config.PartitionLabel) != matching.On ||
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
	c.combinesSeries = true
	output := newBinaryShape(operation, matching, left.shape, right.shape)
	id := newIdentity("binary %v %x %x %x", operation, output.id, left.id, right.id)
	return &node{id: id, kind: binaryNode, inputs: []*node{left, right}, shape: output, operation: operation}, nil
}

func (c *expressionCompiler) compileScalarOperation(operation vector.Operation, vectorTree, scalarTree parser.Expr, scalarOnLeft bool) (*node, error) {
	input, err := c.compileVector(vectorTree, false)
	if err != nil {
		return nil, err
	}
	operand, err := compileScalar(scalarTree)
	if err != nil {
		return nil, err
	}
	result := &node{kind: scalarNode, inputs: []*node{input}, shape: input.shape, operation: operation, scalars: []scalar{operand}, scalarOnLeft: scalarOnLeft}
	result.id = newIdentity("scalar %v %t %x %s", operation, scalarOnLeft, input.id, scalarTree)
	if operation.DropsName() {
		return result.dropName(), nil
	}
	return result, nil
}

func (c *expressionCompiler) compileAggregate(tree *parser.AggregateExpr) (*node, error) {
	if !vector.IsAggregation(tree.Op) || slices.Contains(tree.Grouping, c.config.PartitionLabel) == tree.Without {
		return nil, newNotLocalError(tree)
	}
	input, err := c.compileVector(tree.Expr, tree.Op == parser.SUM)
	if err != nil {
		return nil, err
	}
	c.combinesSeries = true
	output := input.shape.aggregate(tree.Grouping, tree.Without)
	id := newIdentity("aggregate %s %x %x", tree.Op, output.id, input.id)
	return &node{id: id, kind: aggregateNode, inputs: []*node{input}, shape: output, operation: vector.Operation{Op: tree.Op}}, nil
}

func newConstant(value float64) scalar { return scalar{func(int64) float64 { return value }, true} }

func compileScalar(tree parser.Expr) (scalar, error) {
	switch tree := compiler.UnwrapParentheses(tree).(type) {
	case *parser.NumberLiteral:
		return newConstant(tree.Val), nil
	case *parser.Call:
		switch tree.Func.Name {
		case "time":
			return scalar{evaluate: func(time int64) float64 { return float64(time) / 1000 }}, nil
		case "pi":
			return newConstant(math.Pi), nil
		}
	case *parser.UnaryExpr:
		operand, err := compileScalar(tree.Expr)
		if err != nil || tree.Op != parser.SUB {
			return operand, err
		}
		return scalar{func(time int64) float64 { return -operand.evaluate(time) }, operand.isConstant}, nil
	case *parser.BinaryExpr:
		left, err := compileScalar(tree.LHS)
		if err != nil {
			return left, err
		}
		right, err := compileScalar(tree.RHS)
		return scalar{func(time int64) float64 {
			return vector.ScalarBinary(tree.Op, left.evaluate(time), right.evaluate(time))
		}, left.isConstant && right.isConstant}, err
	}
	return scalar{}, newNotLocalError(tree)
}
