package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/sketch"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// evaluation is one run of one plan. It first reads all summaries in one call,
// and then evaluates the final operators from the leaves up.
type evaluation struct {
	engine *Engine
	ctx    context.Context
	// request has Start and End set, for an instant query too, whose Step is 0.
	request   Request
	published topology.Published

	reads       []summary.Read
	readIndexes map[*compiler.Node]int
	readsByKey  map[readKey]int
	results     []summary.Result

	annotations annotations.Annotations
	memory      *budget.Reservation
}

func (v *evaluation) isInstant() bool { return v.request.Step == 0 }

func (v *evaluation) evaluatePlan(plan *compiler.Plan, steps matrix.Steps) (*Result, error) {
	result := &Result{Type: plan.Type, Time: steps.Start, Coverage: Coverage{Published: v.published}}
	if !v.isInstant() {
		result.Type = parser.ValueTypeMatrix
	}
	if plan.IsApproximate {
		result.Coverage.QuantileError = sketch.RelativeError
	}
	if v.readIndexes == nil { // Otherwise RangeBatch has read the summaries.
		if err := v.listReads(plan.Root, steps); err != nil {
			return nil, err
		}
		if isAnswered, err := v.forwardQuery(plan, steps, result); err != nil {
			return nil, err
		} else if isAnswered {
			return result, nil
		}
		v.readSummaries()
	}
	err := v.checkResults()
	switch {
	case err != nil:
	case plan.Type == parser.ValueTypeString:
		result.String = plan.Root.Text
	case plan.Type == parser.ValueTypeMatrix:
		result.Samples, err = v.evaluateRangeVector(plan.Root, steps)
	case v.published.Watermark == 0 && plan.ReadsSamples && result.Type != parser.ValueTypeScalar:
		result.Matrix = matrix.New(steps, nil) // A new cluster knows nothing, not even absence.
	default:
		result.Matrix, err = v.evaluate(plan.Root, steps)
	}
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

// getInputSteps returns the steps at which node evaluates its inputs.
func (v *evaluation) getInputSteps(node *compiler.Node, steps matrix.Steps) (matrix.Steps, error) {
	switch node.Kind {
	case compiler.KindShift:
		steps = v.applyFixedTime(node.Shift, steps)
		steps.Start += node.Shift.Advance
	case compiler.KindSubquery:
		return v.getSubquerySteps(node, steps)
	}
	return steps, nil
}

// applyFixedTime returns steps, or the one step of an @ modifier.
func (v *evaluation) applyFixedTime(shift compiler.Shift, steps matrix.Steps) matrix.Steps {
	if fixedTime, isFixed := shift.GetFixedTime(v.request.Start, v.request.End); isFixed {
		steps.Start, steps.Count = min(max(fixedTime, -maxTime), maxTime), 1
	}
	return steps
}

func (v *evaluation) readSummaries() {
	if len(v.reads) > 0 && v.published.Watermark != 0 {
		options := summary.ReadOptions{MaxBytes: v.engine.config.Limits.MaxMemoryBytes, Recurring: work.GetOrigin(v.ctx).IsReserved}
		if v.request.Step > 0 && v.request.At == nil {
			options.PendingTime = max(min(v.request.End, v.engine.config.Now().UnixMilli())-v.published.Watermark, 0)
		}
		v.results = v.engine.config.Summaries.Read(v.ctx, v.published.Epoch, v.reads, options)
	}
}

// checkResults reserves the memory of v.results, or returns their most useful error.
func (v *evaluation) checkResults() error {
	var err error
	var bytes int64
	for _, result := range v.results {
		if result.Err == nil {
			bytes += getMatrixBytes(result.Matrix.RowCount(), result.Matrix.Steps.Count)
		} else if err == nil || getRequiredLevel(result.Err) > getRequiredLevel(err) {
			err = result.Err
		}
	}
	if err != nil {
		return err
	}
	return v.reserveMemory(bytes)
}

// listReads sets v.reads to the summaries that root needs.
func (v *evaluation) listReads(root *compiler.Node, steps matrix.Steps) error {
	v.readIndexes, v.readsByKey = map[*compiler.Node]int{}, map[readKey]int{}
	return v.collectReads(root, steps)
}

func (v *evaluation) collectReads(node *compiler.Node, steps matrix.Steps) error {
	if steps.Count == 0 {
		return nil
	}
	if node.Kind == compiler.KindSummary {
		v.readIndexes[node] = v.addRead(node.Summary, node.Output, steps)
		return nil
	}
	steps, err := v.getInputSteps(node, steps)
	for _, input := range node.Inputs {
		if err == nil {
			err = v.collectReads(input, steps)
		}
	}
	return err
}

// readKey identifies a summary.Read.
type readKey struct {
	fingerprint compiler.Fingerprint
	steps       matrix.Steps
	output      cell.Output
}

// addRead returns the index of a read, which equal nodes share.
func (v *evaluation) addRead(needed compiler.Summary, output cell.Output, steps matrix.Steps) int {
	key := readKey{needed.Fingerprint(), steps, output}
	index, found := v.readsByKey[key]
	if !found || !v.reads[index].Summary.Equal(needed) {
		index, v.reads = len(v.reads), append(v.reads, summary.Read{Summary: needed, Steps: steps, Output: output})
		v.readsByKey[key] = index
	}
	return index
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
	if node.Kind == compiler.KindSummary {
		return v.getSummaryResult(node, steps), nil
	}
	usedBefore := v.memory.GetBytes()
	result, err := v.computeNode(node, steps)
	if err != nil {
		return nil, err
	}
	if node.IsOrdered && v.isInstant() {
		result = result.SelectRows(slices.DeleteFunc(listIndexes(result.RowCount()), result.IsRowEmpty))
	} else {
		result = result.SortRows()
	}
	v.memory.Shrink(v.memory.GetBytes() - usedBefore) // The inputs are garbage now.
	return result, v.reserveMemory(result.MeasureBytes())
}

func (v *evaluation) getSummaryResult(node *compiler.Node, steps matrix.Steps) *matrix.Matrix {
	if v.results == nil {
		return matrix.New(steps, nil)
	}
	result := v.results[v.readIndexes[node]].Matrix
	// The annotations are those of float samples.
	if slices.ContainsFunc(result.Values, func(point float64) bool { return !matrix.IsAbsent(point) }) {
		for _, newAnnotation := range node.Annotations {
			v.annotations.Add(newAnnotation())
		}
	}
	return result
}

func (v *evaluation) computeNode(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	switch node.Kind {
	case compiler.KindNumber:
		return newScalar(steps, func(int) float64 { return node.Value }), nil
	case compiler.KindShift:
		return v.evaluateShift(node, steps)
	case compiler.KindSelector:
		return v.evaluateSelector(node, node, steps)
	}
	return v.evaluateOperator(node, steps)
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
