package compiler

import (
	"cmp"
	"fmt"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/errid"
	"panedb/internal/topology"
)

// ErrInvalidQuery reports text that is not valid PromQL.
var ErrInvalidQuery = errid.Define("invalid-query", errid.Invalid)

// ErrQueryTooComplex reports valid text that could take unbounded time or memory.
var ErrQueryTooComplex = errid.Define("query-too-complex", errid.Limit)

// Compile cuts a query into summaries and final operators. Check untrusted text
// with MeasureText first.
func Compile(text string, options Options) (*Plan, error) {
	root, err := parseExpression(text)
	if err != nil {
		return nil, ErrInvalidQuery.Errorf("%w", err)
	}
	experiment, err := findExperiment(root)
	if err != nil {
		return nil, ErrInvalidQuery.Errorf("%w", err)
	} else if experiment != "" && !options.AllowsExperiments {
		return nil, ErrInvalidQuery.Errorf("%s() is experimental and must be enabled with --enable-feature=%s", experiment, ExperimentalFeature)
	}
	durations := durationResolver{step: options.Step, queryRange: options.Range}
	if err := durations.resolveTree(root); err != nil {
		return nil, ErrInvalidQuery.Errorf("%w", err)
	}
	calls := relabelings{isCostly: map[parser.Expr]bool{}}
	if _, err := calls.boundLabelLengths(root); err != nil {
		return nil, err
	}
	counterInputs := listCounterInputs(root)
	inputs := ListInputs(root, Input{})
	keys := IntersectKeys(inputs)
	for index := range inputs {
		inputs[index].Path = nil
	}
	if experiment == "" {
		propagateMatchers(root)
	}
	options.PartitionLabel = cmp.Or(options.PartitionLabel, topology.DefaultPartitionLabel)
	c := compilation{options: options, relabelings: calls, locality: map[parser.Expr]bool{}}
	plan := &Plan{Text: text, Type: root.Type(), Root: c.compile(root), Level: options.Level, DependsOnSteps: durations.dependsOnSteps, Keys: keys, Inputs: inputs}
	plan.CounterInputs, plan.HasSubqueries, plan.PushesSubqueries = counterInputs, c.hasSubqueries, options.PushesSubqueries
	if c.err != nil {
		return nil, ErrInvalidQuery.Errorf("%w", c.err)
	}
	if plan.ReadsRawSamples() {
		markHistogramStatistics(root, text)
	}
	if plan.IsExperimental = experiment != ""; !plan.IsExperimental {
		trimRows(plan.Root, nil)
	}
	assignIDs(plan.Root, options.Tenant)
	plan.IsApproximate, plan.ReadsSamples = c.isApproximate, len(listSelectors(root)) > 0
	return plan, nil
}

// compilation is the state of one call of Compile.
type compilation struct {
	options       Options
	relabelings   relabelings
	locality      map[parser.Expr]bool
	isApproximate bool
	hasSubqueries bool
	err           error
}

func (c *compilation) compile(expression parser.Expr) *Node {
	expression = UnwrapParentheses(expression)
	if value, ok := foldConstant(expression); ok {
		return &Node{Kind: KindNumber, Expression: expression, Value: value}
	}
	switch node := expression.(type) {
	case *parser.StringLiteral:
		return &Node{Kind: KindString, Expression: node, Text: node.Val}
	case *parser.MatrixSelector:
		return &Node{Kind: KindRangeSelector, Expression: node, Shift: getShift(node)}
	case *parser.SubqueryExpr:
		return &Node{Kind: KindSubquery, Expression: node, Shift: getShift(node), Inputs: []*Node{c.compile(node.Expr)}}
	case *parser.Call:
		if selector := getDoublyShiftedTimestamp(node); selector != nil {
			return newOperatorNode(node, &Node{Kind: KindSelector, Expression: selector, Shift: getShift(selector)})
		}
	}
	if shift, ok := hoistShift(expression); ok {
		c.invalidateLocality(expression) // Its selectors have changed.
		input := c.compile(expression)
		return &Node{Kind: KindShift, Expression: expression, Shift: shift, Inputs: []*Node{input}, IsOrdered: input.IsOrdered}
	}
	if node := c.pushDown(expression); node != nil {
		return node
	}
	c.hasSubqueries = c.hasSubqueries || c.canPushSubquery(expression)
	if selector, ok := expression.(*parser.VectorSelector); ok {
		return &Node{Kind: KindSelector, Expression: selector}
	}
	if operand, matcher := splitFilter(expression); matcher != nil {
		input := c.compile(operand)
		return &Node{Kind: KindFilter, Expression: expression, Matcher: matcher, Inputs: []*Node{input}, IsOrdered: input.IsOrdered}
	}
	var inputs []*Node
	for _, operand := range listOperands(expression) {
		inputs = append(inputs, c.compile(operand))
	}
	node := newOperatorNode(expression, inputs...)
	node.IsCostlyRelabeling = c.relabelings.isCostly[expression]
	if aggregatesSeriesOfOneMetric(expression) {
		node.Walk(func(part *Node) { part.KeepsSeriesApart = true })
	}
	return node
}

// aggregatesSeriesOfOneMetric reports whether expression merges rows that are each computed from one series of one metric.
func aggregatesSeriesOfOneMetric(expression parser.Expr) bool {
	aggregation, isAggregation := expression.(*parser.AggregateExpr)
	if !isAggregation {
		return false
	}
	perSeries := compilation{options: Options{Level: LevelSeries}, locality: map[parser.Expr]bool{}}
	if _, isMergeable := aggregationOutputs[aggregation.Op]; !isMergeable || !perSeries.isLocal(aggregation.Expr) {
		return false
	}
	names, _ := FindPinnedValues(listSelectors(aggregation)[0].LabelMatchers, model.MetricNameLabel)
	return len(names) == 1
}

func newOperatorNode(expression parser.Expr, inputs ...*Node) *Node {
	node := &Node{Kind: KindOperator, Expression: expression, Inputs: inputs}
	switch operator := expression.(type) {
	case *parser.AggregateExpr:
		node.IsOrdered = operator.Op == parser.TOPK || operator.Op == parser.BOTTOMK
		return node
	case *parser.BinaryExpr:
		// The rows of a join follow those of one side.
		if isJoin(operator) && operator.VectorMatching.Card == parser.CardOneToMany {
			inputs = inputs[1:]
		} else if isJoin(operator) && operator.Op != parser.LOR {
			inputs = inputs[:1]
		}
	case *parser.Call:
		name := operator.Func.Name
		node.IsOrdered = name == "sort" || name == "sort_desc" || name == "sort_by_label" || name == "sort_by_label_desc"
		if !pointFunctions[name] && !isRelabeling(operator) {
			return node
		}
	}
	for _, input := range inputs {
		node.IsOrdered = node.IsOrdered || input.IsOrdered
	}
	return node
}

func isRelabeling(call *parser.Call) bool {
	return call.Func.Name == "label_replace" || call.Func.Name == "label_join"
}

// pushDown returns a node that reads expression from one summary, or nil.
func (c *compilation) pushDown(expression parser.Expr) *Node {
	switch node := expression.(type) {
	case *parser.AggregateExpr:
		if swapped := c.pushDownHistogramField(node); swapped != nil {
			return swapped
		}
		return c.pushDownAggregation(node)
	case *parser.Call:
		switch node.Func.Name {
		case PooledQuantileFunction:
			return c.pushDownPooledQuantile(node)
		case "absent", "absent_over_time":
			return c.pushDownAbsent(node)
		}
	}
	if isVector(expression) && c.isLocal(expression) && reducesData(expression) {
		return c.newSummaryNode(expression, Summary{Local: formatNormal(expression)})
	}
	return nil
}

// reducesData reports whether the operator at the root of a local expression
// reads samples, or can return fewer points than it takes. Any other operator
// stays a final one, so that "x * 8" and "x" read the same summary.
func reducesData(expression parser.Expr) bool {
	switch node := expression.(type) {
	case *parser.UnaryExpr:
		return false
	case *parser.BinaryExpr:
		return isJoin(node) || node.Op.IsComparisonOperator() && !node.ReturnBool
	case *parser.Call:
		return windowFunctions[node.Func.Name] || node.Func.Name == "timestamp"
	}
	return true
}

// aggregationOutputs lists the aggregations that are a finalized merge.
var aggregationOutputs = map[parser.ItemType]struct {
	merge  Merge
	output cell.Function
}{
	parser.SUM: {MergeSum, cell.OutputValue}, parser.AVG: {MergeSum, cell.OutputMean},
	parser.COUNT: {MergeCount, cell.OutputCount}, parser.GROUP: {MergeCount, cell.OutputGroup},
	parser.MIN: {MergeMin, cell.OutputValue}, parser.MAX: {MergeMax, cell.OutputValue},
}

func (c *compilation) pushDownAggregation(aggregation *parser.AggregateExpr) *Node {
	if !c.isLocal(aggregation.Expr) {
		return nil
	}
	summary := Summary{Local: formatNormal(aggregation.Expr), Grouping: sortDistinct(aggregation.Grouping), Without: aggregation.Without}
	if finalized, ok := aggregationOutputs[aggregation.Op]; ok {
		summary.Merge = finalized.merge
		if aggregation.Op == parser.AVG && getCall(aggregation.Expr, paneFunctions[MergeSum]...) != nil {
			// The factor rounds each series' sum, which only sum may skip. It also keeps
			// the summary from being tiled by panes, whose counts are not series counts.
			summary.Local += " * 1"
		}
		node := c.newSummaryNode(aggregation, summary)
		node.Output.Function = finalized.output
		return node
	}
	if aggregation.Op != parser.TOPK && aggregation.Op != parser.BOTTOMK {
		return nil
	}
	k, isConstant := foldConstant(aggregation.Param)
	if isInRange := k >= 1 && k <= maxK; !isConstant || !isInRange {
		return nil
	}
	summary.Merge, summary.K = MergeTopK, int(k)
	if aggregation.Op == parser.BOTTOMK {
		summary.Merge = MergeBottomK
	}
	// The final operator selects the same rows again, and orders them.
	return newOperatorNode(aggregation, c.newSummaryNode(aggregation, summary), c.compile(aggregation.Param))
}

// pushDownHistogramField evaluates sum(histogram_count(rate(x[5m]))) as histogram_count(sum(rate(x[5m]))), which partitions
// can, and likewise avg and histogram_sum. Each field of a sum of histograms is the exact sum of that field. A sum that
// mixes floats or incompatible histograms needs LevelRaw, which evaluates the original.
func (c *compilation) pushDownHistogramField(aggregation *parser.AggregateExpr) *Node {
	field := getCall(aggregation.Expr, "histogram_count", "histogram_sum")
	if field == nil || aggregation.Op != parser.SUM && aggregation.Op != parser.AVG {
		return nil
	}
	rate := getCall(field.Args[0], "rate", "increase", "delta")
	if rate == nil || isSubquery(rate.Args[0]) || !c.isLocal(rate) {
		return nil
	}
	inner, outer := *aggregation, *field
	inner.Expr, outer.Args = rate, parser.Expressions{&inner}
	return newOperatorNode(&outer, c.pushDownAggregation(&inner))
}

// pushDownAbsent counts inside the partitions, instead of gathering the rows.
func (c *compilation) pushDownAbsent(call *parser.Call) *Node {
	if !c.isLocal(call.Args[0]) {
		return nil
	}
	local := formatNormal(call.Args[0])
	if call.Func.Name == "absent_over_time" {
		local = "last_over_time(" + local + ")" // It keeps names, so series cannot collide.
	}
	count := c.newSummaryNode(UnwrapParentheses(call.Args[0]), Summary{Local: local, Merge: MergeCount})
	count.Output.Function = cell.OutputCount
	return newOperatorNode(call, count)
}

func (c *compilation) pushDownPooledQuantile(call *parser.Call) *Node {
	c.isApproximate = true
	var grouping []string
	for _, argument := range call.Args[2:] {
		name := getString(argument)
		grouping = append(grouping, name)
		if !model.UTF8Validation.IsValidLabelName(name) {
			c.err = fmt.Errorf("invalid label name %q in %s", name, PooledQuantileFunction)
		}
	}
	quantile, isConstant := foldConstant(call.Args[0])
	if !isConstant {
		c.err = fmt.Errorf("the first argument of %s must be a number, not %s", PooledQuantileFunction, call.Args[0])
	}
	if !c.isLocal(call.Args[1]) || isSubquery(call.Args[1]) {
		return nil
	}
	node := c.newSummaryNode(call, Summary{Local: formatNormal(call.Args[1]), Merge: MergeSketch, Grouping: sortDistinct(grouping)})
	node.Output = cell.Output{Function: cell.OutputQuantile, Quantile: quantile}
	return node
}

func (c *compilation) newSummaryNode(expression parser.Expr, summary Summary) *Node {
	summary.Tenant = c.options.Tenant
	return &Node{Kind: KindSummary, Expression: expression, Summary: summary, Annotations: listAnnotations(expression)}
}
