package query

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
)

// The fallback runs one operator on Prometheus's engine. Each operand is replaced
// by a selector of a placeholder series set, which holds the operand's value:
//
//	histogram_fraction(0, 0.2, sum(rate(x[5m])))  ->  histogram_fraction(0, 0.2, {input="0"})
//
// The placeholders keep the positions of the operands, so that warnings point
// into the user's text.

func newFallbackEngine(config Config) *promql.Engine {
	return promql.NewEngine(promql.EngineOpts{
		Logger:               config.Logger,
		MaxSamples:           int(config.Limits.MaxMemoryBytes / pointBytes),
		Timeout:              config.Limits.Timeout,
		EnableAtModifier:     true,
		EnableNegativeOffset: true,
		Parser:               compiler.Parser(),
	})
}

// applyFallback applies the operator of node to inputs, as evaluateInputs gives
// them, and to the samples of its range-vector input if it has one.
func (v *evaluation) applyFallback(node *compiler.Node, inputs []*matrix.Matrix, samples []summary.Series, steps matrix.Steps) (*matrix.Matrix, error) {
	source, operands := &fallbackSource{}, make([]parser.Expr, len(inputs))
	// With a lookback of 1 ms, a selector sees only the point of its own step.
	lookback := int64(1)
	for i, input := range node.Inputs {
		position := input.Expression.PositionRange()
		switch {
		case input.Kind == compiler.KindNumber:
			operands[i] = &parser.NumberLiteral{Val: input.Value, PosRange: position}
		case input.Kind == compiler.KindString:
			operands[i] = &parser.StringLiteral{Val: input.Text, PosRange: position}
		case isRangeVector(input):
			// The other operands are scalars, which have a point at every step.
			operands[i], lookback = v.newSelectorInput(input, samples, source), v.request.getLookbackDelta()
		default:
			if err := v.reserveMemory(pointBytes * int64(len(inputs[i].Values))); err != nil {
				return nil, err
			}
			operands[i] = &parser.VectorSelector{LabelMatchers: source.add(convertSamples(viewAsSamples(inputs[i]), isPoint)), PosRange: position}
			if isScalar(input) {
				operands[i] = &parser.Call{Func: parser.Functions["scalar"], Args: parser.Expressions{operands[i]}, PosRange: position}
			}
		}
	}
	if node.IsCallOf("histogram_quantiles") {
		if err := v.reserveMemory(estimateQuantileRows(node, inputs)); err != nil {
			return nil, err
		}
	}
	if comparesHistograms(node) {
		if err := v.removeEmptyBuckets(source.inputs); err != nil {
			return nil, err
		}
	}
	if node.IsCallOf("absent_over_time") {
		// Its labels come from the matchers of the original operand.
		call := node.Expression.(*parser.Call)
		present, err := v.runFallbackToMatrix(&parser.Call{Func: parser.Functions["last_over_time"], Args: operands}, source, steps, lookback)
		if err != nil {
			return nil, err
		}
		return findAbsence(call.Args[0], present), nil
	}
	return v.runFallbackToMatrix(replaceOperands(node.Expression, operands), source, steps, lookback)
}

// estimateQuantileRows bounds the memory of the rows of histogram_quantiles, which has one for each histogram and
// distinct quantile. Prometheus's engine counts only their points.
func estimateQuantileRows(node *compiler.Node, inputs []*matrix.Matrix) (bytes int64) {
	const rowBytes = 512
	quantiles := map[uint64]bool{}
	for index, operand := range node.Inputs[2:] {
		if operand.Kind == compiler.KindNumber {
			quantiles[math.Float64bits(operand.Value)] = true
			continue
		}
		for _, quantile := range inputs[2+index].Values {
			quantiles[math.Float64bits(quantile)] = true
		}
	}
	isCounted := map[uint64]bool{}
	var buffer []byte
	for _, set := range inputs[0].Labels {
		var hash uint64
		if hash, buffer = set.HashWithoutLabels(buffer, model.BucketLabel); !isCounted[hash] {
			isCounted[hash], bytes = true, bytes+rowBytes+2*(int64(set.ByteSize())+int64(len(node.Inputs[1].Text)))
		}
	}
	return bytes * int64(len(quantiles))
}

// applyWindowFallback is applyFallback for a range-vector function. Prometheus's engine checks its context only
// between series, so it gets as many steps at a time as bound the samples and buckets in the windows of one series.
func (v *evaluation) applyWindowFallback(node *compiler.Node, inputs []*matrix.Matrix, samples []summary.Series, steps matrix.Steps) (*matrix.Matrix, error) {
	const maxVisitCount = 1 << 22
	rangeNode, sampleCount := getRangeInput(node), 1
	for _, series := range samples {
		count := len(series.Timestamps)
		for _, sample := range series.Histograms {
			if sample != nil {
				count += sample.Size() / pointBytes
			}
		}
		sampleCount = max(sampleCount, count)
	}
	if int64(sampleCount)*v.countWindowsPerSample(rangeNode, steps) <= maxVisitCount {
		return v.applyFallback(node, inputs, samples, steps)
	}
	var parts []*matrix.Matrix
	err := v.visitSlices(steps, func(remaining matrix.Steps) (int, error) {
		slice, sliceInputs := remaining.Slice(0, min(max(maxVisitCount/sampleCount, 1), remaining.Count)), make([]*matrix.Matrix, len(inputs))
		for i, input := range inputs {
			if input != nil {
				sliceInputs[i] = input.SelectSteps(slice)
			}
		}
		minTime, maxTime := v.getSampleRange(rangeNode, slice)
		part, err := v.applyFallback(node, sliceInputs, selectTimeRange(samples, minTime, maxTime), slice)
		if err != nil {
			return 0, err
		}
		parts = append(parts, part.SortRows())
		return slice.Count, v.reserveMemory(part.MeasureBytes())
	})
	if err != nil {
		return nil, err
	}
	return v.engine.concatenateParts(steps, parts)
}

// replaceOperands returns a copy of an operator that Prometheus may modify.
func replaceOperands(operator parser.Expr, operands []parser.Expr) parser.Expr {
	switch node := operator.(type) {
	case *parser.AggregateExpr:
		aggregation := &parser.AggregateExpr{Op: node.Op, Expr: operands[0], Grouping: slices.Clone(node.Grouping), Without: node.Without, PosRange: node.PosRange}
		if len(operands) > 1 {
			aggregation.Param = operands[1]
		}
		return aggregation
	case *parser.UnaryExpr:
		return &parser.UnaryExpr{Op: node.Op, Expr: operands[0], StartPos: node.StartPos}
	case *parser.BinaryExpr:
		binary := &parser.BinaryExpr{Op: node.Op, LHS: operands[0], RHS: operands[1], ReturnBool: node.ReturnBool}
		if node.VectorMatching != nil {
			matching := *node.VectorMatching
			matching.MatchingLabels = slices.Clone(matching.MatchingLabels)
			binary.VectorMatching = &matching
		}
		return binary
	}
	call := operator.(*parser.Call)
	return &parser.Call{Func: call.Func, Args: operands, PosRange: call.PosRange}
}

// newSelectorInput returns a placeholder for a selector or subquery node, with
// the node's range and modifiers, that reads samples.
func (v *evaluation) newSelectorInput(node *compiler.Node, samples []summary.Series, source *fallbackSource) parser.Expr {
	converted := convertSamples(samples, isAnySample)
	if node.Kind == compiler.KindSubquery {
		clearResetHints(converted)
	} else {
		normalizeHistograms(converted)
	}
	original, window := v.getSelector(node)
	selector := &parser.VectorSelector{
		LabelMatchers:  source.add(converted),
		OriginalOffset: original.OriginalOffset,
		Anchored:       original.Anchored,
		Smoothed:       original.Smoothed,
		PosRange:       node.Expression.PositionRange(),

		SkipHistogramBuckets: original.SkipHistogramBuckets,
	}
	if fixed := v.applyFixedTime(node.Shift, matrix.Steps{}); fixed.Count > 0 {
		selector.Timestamp = &fixed.Start
	}
	if node.Kind == compiler.KindSelector {
		return selector
	}
	return &parser.MatrixSelector{VectorSelector: selector, Range: window, EndPos: selector.PosRange.End}
}

func (v *evaluation) runFallbackToMatrix(expression parser.Expr, source *fallbackSource, steps matrix.Steps, lookback int64) (*matrix.Matrix, error) {
	// The engine applies its limit only after each series, so the histograms of one must fit. Those of all may be far fewer than their bound.
	rowBytes := int64(steps.Count) * source.maxHistogramBytes
	resultBytes := max(rowBytes, min(rowBytes*source.histogramRowCount, v.engine.config.Limits.MaxMemoryBytes-v.memory.GetBytes()))
	if err := v.reserveMemory(resultBytes); err != nil {
		return nil, err
	}
	value, err := v.runFallback(expression, source, steps, lookback)
	v.memory.Shrink(resultBytes)
	if err != nil {
		return nil, err
	}
	var samples promql.Matrix
	switch value := value.(type) {
	case promql.Scalar:
		return newScalar(steps, func(int) float64 { return value.V }), nil
	case promql.Matrix:
		samples = value
	case promql.Vector:
		for _, sample := range value {
			series := promql.Series{Metric: sample.Metric, Floats: []promql.FPoint{{T: steps.Start, F: sample.F}}}
			if sample.H != nil {
				series.Histograms = []promql.HPoint{{T: steps.Start, H: sample.H}}
			}
			samples = append(samples, series)
		}
	}
	if err := v.checkMemory(getMatrixBytes(len(samples), steps.Count)); err != nil {
		return nil, err
	}
	return convertToMatrix(samples, steps), nil
}

// convertToMatrix returns samples, whose timestamps are steps, as a matrix.
func convertToMatrix(samples promql.Matrix, steps matrix.Steps) *matrix.Matrix {
	result := matrix.New(steps, make([]labels.Labels, len(samples)))
	for row, series := range samples {
		result.Labels[row] = series.Metric
		for _, point := range series.Floats {
			result.Row(row)[(point.T-steps.Start)/steps.Interval] = point.F
		}
		for _, point := range series.Histograms {
			result.SetHistogram(row, int((point.T-steps.Start)/steps.Interval), point.H)
		}
	}
	return result
}

// runFallback evaluates expression, as an instant query if there is one step.
func (v *evaluation) runFallback(expression parser.Expr, source *fallbackSource, steps matrix.Steps, lookback int64) (parser.Value, error) {
	v.engine.metrics.fallbacks.Inc()
	start, end, interval := time.UnixMilli(steps.Start), time.UnixMilli(steps.End()), time.Duration(steps.Interval)*time.Millisecond
	if start.Year() < 1678 || end.Year() > 2261 {
		return nil, ErrEvaluation.Errorf("%s cannot be evaluated outside the years 1678 to 2261", expression)
	}
	if steps.Count == 1 {
		interval = 0
	}
	// The engine accepts only text, so the statement of a trivial query is replaced.
	// The query is not closed, since that would recycle the slices of its result.
	options := promql.NewPrometheusQueryOpts(false, time.Duration(lookback)*time.Millisecond, nil)
	query, err := v.engine.fallback.NewRangeQuery(v.ctx, source, options, "0", start, end, interval)
	if err == nil {
		query.Statement().(*parser.EvalStmt).Expr, err = promql.PreprocessExpr(expression, start, end, interval)
	}
	if err != nil {
		return nil, ErrEvaluation.Errorf("%w", err)
	}
	result := query.Exec(v.ctx)
	v.annotations.Merge(result.Warnings)
	switch _, isOverLimit := errors.AsType[promql.ErrTooManySamples](result.Err); {
	case result.Err == nil:
		return result.Value, nil
	case v.ctx.Err() != nil:
		return nil, v.ctx.Err()
	case isOverLimit:
		return nil, v.engine.config.Limits.newMemoryError()
	}
	return nil, ErrEvaluation.Errorf("%w", result.Err)
}

// fallbackSource is the storage of one fallback operator.
type fallbackSource struct {
	storage.LabelQuerier // Never called.
	inputs               []promql.Matrix
	// histogramRowCount series have histograms, of at most maxHistogramBytes each.
	histogramRowCount, maxHistogramBytes int64
}

// add stores samples, and returns the matchers that select them.
func (s *fallbackSource) add(samples promql.Matrix) []*labels.Matcher {
	s.inputs = append(s.inputs, samples)
	for _, series := range samples {
		s.histogramRowCount += int64(min(len(series.Histograms), 1))
		for _, point := range series.Histograms {
			s.maxHistogramBytes = max(s.maxHistogramBytes, int64(point.H.Size()))
		}
	}
	return []*labels.Matcher{{Type: labels.MatchEqual, Name: "input", Value: strconv.Itoa(len(s.inputs) - 1)}}
}

func (s *fallbackSource) Querier(_, _ int64) (storage.Querier, error) { return s, nil }

func (s *fallbackSource) Close() error { return nil }

func (s *fallbackSource) Select(_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	index, err := strconv.Atoi(matchers[0].Value)
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	return NewSeriesSet(s.inputs[index])
}

// NewSeriesSet returns samples in the form that Prometheus's engine reads.
func NewSeriesSet(samples promql.Matrix) storage.SeriesSet { return &seriesSet{samples: samples} }

type seriesSet struct {
	samples  promql.Matrix
	position int
}

func (s *seriesSet) Next() bool {
	s.position++
	return s.position <= len(s.samples)
}

func (s *seriesSet) At() storage.Series { return promql.NewStorageSeries(s.samples[s.position-1]) }

func (s *seriesSet) Err() error { return nil }

func (s *seriesSet) Warnings() annotations.Annotations { return nil }
