package query

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/matrix"
	"panedb/internal/sketch"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// evaluation is one run of one plan. It first reads all summaries in one call,
// and then evaluates the final operators from the leaves up.
type evaluation struct {
	// homeQuery and pattern are those of graph.Request.
	homeQuery graph.Query
	pattern   *graph.Pattern

	engine *Engine
	ctx    context.Context
	// request has Start and End set, for an instant query too, whose Step is 0.
	request   Request
	published topology.Published

	readSet
	readIndexes map[*compiler.Node]int
	results     []summary.Result
	// readCost is the counted work of results. It is 0 in a batch.
	readCost time.Duration
	subtrees map[*compiler.Node]*subtree
	shared   map[*compiler.Node]*sharedResult
	// subtreeBytes is the part of memory that is reserved for the steps of subtrees.
	subtreeBytes int64
	// With fetchesSources, the graph reads for the refreshes in fetching.
	fetchesSources bool
	fetching       []*graph.Refresh

	// With slicesSubqueries, the reads omit the inputs of subqueries, and each subquery reads its own (subquery.go).
	maySliceSubqueries, slicesSubqueries bool

	annotations annotations.Annotations
	memory      *budget.Reservation
	// storedMemory holds the steps that are loaded from tiles, which do not count toward Limits.MaxMemoryBytes.
	storedMemory *budget.Reservation
}

func (v *evaluation) isInstant() bool { return v.request.Step == 0 }

// newResult returns a Result that has no data yet.
func (v *evaluation) newResult(plan *compiler.Plan, steps matrix.Steps) *Result {
	result := &Result{Type: plan.Type, Time: steps.Start, Coverage: Coverage{Published: v.published}}
	if !v.isInstant() {
		result.Type = parser.ValueTypeMatrix
	}
	if plan.IsApproximate {
		result.Coverage.QuantileError = sketch.RelativeError
	}
	return result
}

func (v *evaluation) evaluatePlan(plan *compiler.Plan, steps matrix.Steps) (*Result, error) {
	result := v.newResult(plan, steps)
	v.maySliceSubqueries = plan.PushesSubqueries || !v.engine.canPushSubqueries(plan)
	var err error
	switch {
	case plan.Type == parser.ValueTypeString:
		result.String = plan.Root.Text
	case v.published.Watermark == 0 && plan.ReadsSamples: // A new cluster knows nothing, not even absence.
		if result.Type == parser.ValueTypeScalar {
			result.Matrix = newScalar(steps, func(int) float64 { return math.NaN() })
		} else if plan.Type != parser.ValueTypeMatrix {
			result.Matrix = matrix.New(steps, nil)
		}
	case plan.Type == parser.ValueTypeMatrix:
		result.Samples, err = evaluateRoot(v, plan.Root, steps, v.evaluateRangeVector)
	default:
		result.Matrix, err = v.evaluateSlices(plan.Root, steps)
	}
	return v.finishResult(result, err)
}

// finishResult adds the annotations, unless there is an error.
func (v *evaluation) finishResult(result *Result, err error) (*Result, error) {
	if err != nil {
		return nil, err
	}
	result.Warnings, result.Infos = v.formatAnnotations()
	result.Infos = append(result.Infos, result.Coverage.listInfos()...)
	return result, nil
}

// maxAnnotations is Prometheus's limit on warnings, and on infos.
const maxAnnotations = 10

func (v *evaluation) formatAnnotations() (warnings, infos []string) {
	if len(v.annotations) == 0 {
		return nil, nil
	}
	limit := func(texts []string, kind string) []string {
		slices.Sort(texts)
		if omitted := len(texts) - maxAnnotations; omitted > 0 {
			return append(texts[:maxAnnotations], fmt.Sprintf("%d more %s annotations omitted", omitted, kind))
		}
		return append([]string(nil), texts...)
	}
	warnings, infos = v.annotations.AsStrings(v.request.Query, 0, 0)
	return limit(warnings, "warning"), limit(infos, "info")
}

// getInputSteps returns the steps at which node evaluates its inputs from the reads of v.
func (v *evaluation) getInputSteps(node *compiler.Node, steps matrix.Steps) (matrix.Steps, error) {
	switch node.Kind {
	case compiler.KindShift:
		steps = v.applyFixedTime(node.Shift, steps)
		steps.Start += node.Shift.Advance
	case compiler.KindSubquery:
		if v.slicesSubqueries {
			return steps.Slice(0, 0), nil
		}
		return v.getSubquerySteps(node, steps)
	}
	return steps, nil
}

// applyFixedTime returns steps, or the one step of an @ modifier. Like the steps, end() stops at the watermark.
func (v *evaluation) applyFixedTime(shift compiler.Shift, steps matrix.Steps) matrix.Steps {
	if fixedTime, isFixed := shift.GetFixedTime(v.request.Start, min(v.request.End, v.published.Watermark)); isFixed {
		steps.Start, steps.Count = min(max(fixedTime, -maxTime), maxTime), 1
	}
	return steps
}

// evaluate returns the value of a scalar or vector node. It has no empty row,
// and is in label order unless the node defines the order of an instant query.
func (v *evaluation) evaluate(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	if err := v.ctx.Err(); err != nil {
		return nil, err
	}
	if steps.Count == 0 {
		return matrix.New(steps, nil), nil
	}
	usedBefore := v.memory.GetBytes()
	var result *matrix.Matrix
	var err error
	if part := v.subtrees[node]; part != nil && (!v.slicesSubqueries || !hasSubquery(node)) {
		result, err = v.evaluateSubtree(node, part)
	}
	if result == nil && err == nil {
		if node.Kind == compiler.KindSummary {
			return v.getSummaryResult(node, steps), nil
		}
		result, err = v.computeSharedRows(node, steps)
	}
	if err != nil {
		return nil, err
	}
	v.memory.Shrink(v.memory.GetBytes() - usedBefore) // The inputs are garbage now.
	return result, v.reserveMemory(result.MeasureBytes())
}

// computeRows is computeNode, with the rows that evaluate returns.
func (v *evaluation) computeRows(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	result, err := v.computeNode(node, steps)
	if err != nil {
		return nil, err
	}
	if node.IsOrdered && v.isInstant() {
		return result.SelectRows(slices.DeleteFunc(listIndexes(result.RowCount()), result.IsRowEmpty)), nil
	}
	return result.SortRows(), nil
}

func (v *evaluation) getSummaryResult(node *compiler.Node, steps matrix.Steps) *matrix.Matrix {
	if v.results == nil {
		return matrix.New(steps, nil)
	}
	result := v.results[v.readIndexes[node]].Matrix
	// The annotations are those of float samples.
	if slices.ContainsFunc(result.Values, func(point float64) bool { return !matrix.IsAbsent(point) }) {
		v.annotateSummary(node)
	}
	return result
}

func (v *evaluation) annotateSummary(node *compiler.Node) {
	for _, newAnnotation := range node.Annotations {
		v.annotations.Add(newAnnotation())
	}
}

func (v *evaluation) computeNode(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	switch node.Kind {
	case compiler.KindNumber:
		return newScalar(steps, func(int) float64 { return node.Value }), nil
	case compiler.KindShift:
		return v.evaluateShift(node, steps)
	case compiler.KindSummary:
		return v.getSummaryResult(node, steps), nil
	case compiler.KindFilter:
		return v.evaluateFilter(node, steps)
	case compiler.KindSelector:
		return v.evaluateSelector(node, node, steps)
	}
	return v.evaluateOperator(node, steps)
}

func (v *evaluation) evaluateFilter(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	input, err := v.evaluate(node.Inputs[0], steps)
	if err != nil {
		return nil, err
	}
	isRejected := func(row int) bool {
		return v.ctx.Err() != nil || !node.Matcher.Matches(input.Labels[row].Get(node.Matcher.Name))
	}
	return input.SelectRows(slices.DeleteFunc(listIndexes(input.RowCount()), isRejected)), v.ctx.Err()
}

func (v *evaluation) evaluateShift(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	inputSteps, err := v.getInputSteps(node, steps)
	if err != nil {
		return nil, err
	}
	input, err := v.evaluate(node.Inputs[0], inputSteps)
	if err != nil {
		return nil, err
	}
	if inputSteps.Count == steps.Count {
		return &matrix.Matrix{Steps: steps, Labels: input.Labels, Values: input.Values, Histograms: input.Histograms}, nil
	}
	if err := v.checkMemory(getMatrixBytes(input.RowCount(), steps.Count)); err != nil {
		return nil, err
	}
	result := matrix.New(steps, input.Labels)
	for row := range input.Labels {
		points := result.Row(row)
		for step := range points {
			points[step] = input.Values[row]
			if point := input.Histogram(row, 0); point != nil {
				result.SetHistogram(row, step, point)
			}
		}
	}
	return result, nil
}

// newScalar returns a matrix with one row that has no labels.
func newScalar(steps matrix.Steps, getValue func(step int) float64) *matrix.Matrix {
	result := &matrix.Matrix{Steps: steps, Labels: []labels.Labels{labels.EmptyLabels()}, Values: make([]float64, steps.Count)}
	for step := range result.Values {
		result.Values[step] = getValue(step)
	}
	return result
}

// listIndexes returns 0 to count-1.
func listIndexes(count int) []int {
	indexes := make([]int, count)
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}
