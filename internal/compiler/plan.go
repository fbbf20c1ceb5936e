package compiler

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/tenant"
)

// Level says how much of a query is evaluated inside partitions. Every level
// gives the same answer. A query starts at LevelInstance, and is compiled again
// at a later level when a partition reports data that it cannot handle.
type Level uint8

// The levels, from the most pushed down to the least.
const (
	// LevelInstance pushes down whatever keeps the partition label.
	LevelInstance Level = iota
	// LevelSeries pushes down only per-series expressions and their merge. It
	// serves series without the partition label.
	LevelSeries
	// LevelRaw reads raw samples. It serves native histograms.
	LevelRaw
)

// Options are the inputs of Compile besides the text.
type Options struct {
	// Tenant is that of every summary. A plan without one can be inspected, but not evaluated.
	Tenant tenant.ID
	// PartitionLabel defaults to topology.DefaultPartitionLabel.
	PartitionLabel string
	Level          Level
	// Step and Range are the values of step() and range() in durations.
	Step, Range time.Duration
	// HasCustomLookback makes instant selectors KindSelector nodes, because
	// partitions know only the default lookback delta.
	HasCustomLookback bool
	// PushesSubqueries makes a subquery of a local expression local. It then needs no memory for its
	// points, but each read computes them all again. It requires topology.ClusterVersion4.
	PushesSubqueries bool
	// AllowsExperiments admits Prometheus's experimental functions.
	AllowsExperiments bool
	// IsView, if not nil, reports the selectors that partitions must not evaluate.
	// They become KindSelector and KindRangeSelector nodes.
	IsView func(matchers []*labels.Matcher) bool
}

// Plan is a compiled query. It is immutable.
type Plan struct {
	Text  string
	Type  parser.ValueType
	Root  *Node
	Level Level
	// DependsOnSteps reports that the plan used Options.Step or Options.Range.
	DependsOnSteps bool
	// HasSubqueries reports a KindSubquery node that could be local. PushesSubqueries is that of the Options.
	HasSubqueries, PushesSubqueries bool
	// ReadsSamples reports that the query has a selector.
	ReadsSamples bool
	// IsExperimental reports an experimental function. Such a query is neither rewritten nor forwarded.
	IsExperimental bool
	// IsApproximate reports that the query reads a sketch.
	IsApproximate bool
	CounterInputs []CounterInput
	// Inputs is the result of ListInputs for the query, without paths.
	Inputs []Input
	// Keys is the result of IntersectKeys for the query.
	Keys LabelNames
}

// Kind is the kind of a Node.
type Kind uint8

// The kinds of node.
const (
	// KindNumber is the scalar Value.
	KindNumber Kind = iota
	// KindString is the string Text.
	KindString
	// KindSummary is Summary, finalized to Output.
	KindSummary
	// KindOperator applies the operator at the root of Expression to Inputs. An
	// aggregation's parameter is its second input.
	KindOperator
	// KindShift evaluates its one input at the times that Shift gives.
	KindShift
	// KindSelector is the instant selector Expression, over raw samples.
	KindSelector
	// KindRangeSelector is the raw samples of the range selector Expression.
	KindRangeSelector
	// KindSubquery is the points of its one input, for the subquery Expression.
	KindSubquery
	// KindFilter is the rows of its one input that pass Matcher.
	KindFilter
)

// Node is one final operator, or one of their inputs.
type Node struct {
	Kind Kind
	ID   NodeID
	// Expression is the part of the query that the node computes.
	Expression parser.Expr
	Inputs     []*Node

	Value   float64
	Text    string
	Matcher *labels.Matcher

	Summary Summary
	Output  cell.Output
	// Annotations create the warnings and infos that a non-empty summary implies.
	Annotations []func() error

	// Shift holds the modifiers of a KindShift, selector or subquery node.
	Shift Shift
	// IsOrdered reports that, in an instant query, the order of the node's rows
	// is part of its result, as after sort or topk.
	IsOrdered bool
	// IsCostlyRelabeling marks a label_join or label_replace that can build long values, or has a slow pattern.
	IsCostlyRelabeling bool
	// KeepsSeriesApart marks an aggregation that partitions could compute series by series, and its selector. As in a
	// partition, series that differ only in __type__ or __unit__ are then separate inputs, and no duplicates.
	KeepsSeriesApart bool
}

// Walk calls visit for n and all nodes below it, parents first.
func (n *Node) Walk(visit func(*Node)) {
	visit(n)
	for _, input := range n.Inputs {
		input.Walk(visit)
	}
}

// IsCallOf reports whether n is a final operator that calls the named function.
func (n *Node) IsCallOf(name string) bool {
	call, isCall := n.Expression.(*parser.Call)
	return isCall && n.Kind == KindOperator && call.Func.Name == name
}

// IsSumOfWindowSums reports whether n is a final sum over sum_over_time, which is rounded once.
func (n *Node) IsSumOfWindowSums() bool {
	aggregation, isAggregation := n.Expression.(*parser.AggregateExpr)
	return isAggregation && n.Kind == KindOperator && aggregation.Op == parser.SUM && n.Inputs[0].IsCallOf("sum_over_time")
}

// ListTexts returns the string arguments of n.
func (n *Node) ListTexts() (texts []string) {
	for _, input := range n.Inputs {
		if input.Kind == KindString {
			texts = append(texts, input.Text)
		}
	}
	return texts
}

// ListSummaries returns the distinct summaries that the plan reads.
func (p *Plan) ListSummaries() []Summary {
	var summaries []Summary
	seen := map[Fingerprint]bool{}
	p.Root.Walk(func(node *Node) {
		if node.Kind == KindSummary && !seen[node.Summary.Fingerprint()] {
			seen[node.Summary.Fingerprint()] = true
			summaries = append(summaries, node.Summary)
		}
	})
	return summaries
}

// ReadsRawSamples reports whether any samples bypass the partitions' operators.
func (p *Plan) ReadsRawSamples() bool {
	found := false
	p.Root.Walk(func(node *Node) { found = found || node.Kind == KindSelector || node.Kind == KindRangeSelector })
	return found
}
