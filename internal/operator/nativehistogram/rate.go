package nativehistogram

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/matrix"
	"panedb/internal/operator/window"
	"panedb/internal/panics"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
)

// ErrUnsupported reports a series that also has floats, or a window that Prometheus annotates.
var ErrUnsupported = errors.New("the window needs Prometheus's engine")

// The first columns of a store.HistogramRun.
const (
	countColumn = iota
	sumColumn
	zeroCountColumn
	firstBucketColumn
)

// RateKernel computes rate, increase or delta of native histograms, with Prometheus's bits. It finds the resets
// of a series once, by column, so a window reads only its ends and the samples before its resets.
// Prometheus's own function computes the windows in which the schema, the zero threshold or the type changes.
type RateKernel struct {
	call  *parser.Call
	spec  window.Spec
	steps matrix.Steps

	// These describe the current series, without its stale markers.
	timestamps []int64
	segments   []segment
	// resets lists the samples that are a counter reset, and breaks those that cannot be subtracted bucket by bucket from their predecessor.
	resets, breaks []int
	// points is empty until a window needs it. It then has the samples up to decodedCount that a window has needed.
	points       []promql.HPoint
	decodedCount int

	result, term histogram.FloatHistogram
}

// segment is the samples from the index start on, which are those of run from offset on.
type segment struct {
	run           *store.HistogramRun
	layout        *histogram.FloatHistogram
	start, offset int
	// shapeIndex is the first of the consecutive segments whose columns mean the same, and can be subtracted one
	// by one as Prometheus would. It is -1 if a bucket is within the zero threshold, which Prometheus skips.
	shapeIndex int
}

// Reset sets the function, which call and spec both describe, and the steps.
func (k *RateKernel) Reset(call *parser.Call, spec window.Spec, steps matrix.Steps) {
	k.call, k.spec, k.steps = call, spec, steps
}

// VisitRates calls visit with each point of one series. The point may have empty buckets, and is valid until visit returns.
func (k *RateKernel) VisitRates(ctx context.Context, timestamps []int64, runs []store.HistogramRun, visit func(step int, point *histogram.FloatHistogram) error) (err error) {
	defer func() { clear(k.segments); k.points = nil }()
	// Over raw samples, a panic of the library fails only its own query.
	if panics.CatchCall(func() {
		if err = k.loadSeries(timestamps, runs); err == nil {
			err = k.visitWindows(ctx, visit)
		}
	}) != nil {
		return ErrUnsupported
	}
	return err
}

func (k *RateKernel) loadSeries(timestamps []int64, runs []store.HistogramRun) error {
	k.timestamps, k.segments, k.resets, k.breaks, k.decodedCount = k.timestamps[:0], k.segments[:0], k.resets[:0], k.breaks[:0], 0
	for i := range runs {
		run := &runs[i]
		if run.Layout == nil && slices.ContainsFunc(run.Values, func(sample float64) bool { return !matrix.IsAbsent(sample) }) {
			return ErrUnsupported
		}
		for offset := 0; run.Layout != nil && offset < run.Count; {
			count := window.FindStaleMarker(run.Values[sumColumn*run.Count:][offset:run.Count])
			if count < 0 {
				count = run.Count - offset
			}
			if count > 0 {
				k.addSegment(run, offset, timestamps[offset:][:count])
			}
			offset += count + 1
		}
		timestamps = timestamps[run.Count:]
	}
	slices.Sort(k.resets)
	// Prometheus ignores some decreases, such as that of a bucket within the zero threshold.
	k.resets = slices.DeleteFunc(slices.Compact(k.resets), func(index int) bool {
		return !k.decodeSample(&k.result, index).DetectReset(k.decodeSample(&k.term, index-1))
	})
	return nil
}

// addSegment adds to k.resets the samples that may be one.
func (k *RateKernel) addSegment(run *store.HistogramRun, offset int, timestamps []int64) {
	added := segment{run: run, start: len(k.timestamps), offset: offset}
	var previous *segment
	if len(k.segments) > 0 {
		previous = &k.segments[len(k.segments)-1]
	}
	if previous != nil && previous.run.Layout == run.Layout {
		added.layout = previous.layout
	} else {
		added.layout = matrix.NormalizeHistogram(run.Layout, nil)
	}
	isCompatible := previous != nil && areCompatible(previous.layout, added.layout)
	isSameShape := isCompatible && haveEqualSpans(previous.layout, added.layout)
	switch {
	case isSameShape:
		added.shapeIndex = previous.shapeIndex
	case isSubtractedByColumn(added.layout):
		added.shapeIndex = len(k.segments)
	default:
		added.shapeIndex = -1
	}
	if previous != nil && !isCompatible {
		k.breaks = append(k.breaks, added.start)
	} else if previous != nil && k.spec.Function.IsCounterRate() && (!isSameShape || added.hasDecreaseSince(previous)) {
		k.resets = append(k.resets, added.start)
	}
	k.segments, k.timestamps = append(k.segments, added), append(k.timestamps, timestamps...)
	for column := 0; k.spec.Function.IsCounterRate() && column*run.Count < len(run.Values); column++ {
		values := run.Values[column*run.Count+offset:][:len(timestamps)]
		for index := window.FindDecrease(values); column != sumColumn && index < len(values); index += window.FindDecrease(values[index:]) {
			k.resets = append(k.resets, added.start+index)
		}
	}
}

func haveEqualSpans(a, b *histogram.FloatHistogram) bool {
	return slices.Equal(a.PositiveSpans, b.PositiveSpans) && slices.Equal(a.NegativeSpans, b.NegativeSpans)
}

// isSubtractedByColumn reports whether Prometheus subtracts every bucket of a histogram from one with the same layout.
func isSubtractedByColumn(layout *histogram.FloatHistogram) bool {
	if layout.UsesCustomBuckets() {
		return len(layout.NegativeBuckets) == 0
	}
	if !histogram.IsExponentialSchema(layout.Schema) {
		return false
	}
	// Bucket i ends at 2^(i / 2^schema). The margin of half a bucket exceeds the error of Exp2.
	isAboveThreshold := func(spans []histogram.Span) bool {
		return len(spans) == 0 || math.Exp2(math.Ldexp(float64(spans[0].Offset)-0.5, -int(layout.Schema))) > max(layout.ZeroThreshold, 0x1p-1000)
	}
	return isAboveThreshold(layout.PositiveSpans) && isAboveThreshold(layout.NegativeSpans)
}

// hasDecreaseSince compares the first sample of s with the last of previous, which has the same columns.
func (s *segment) hasDecreaseSince(previous *segment) bool {
	for column := range len(s.run.Values) / s.run.Count {
		if s.getValue(column, s.start) < previous.getValue(column, s.start-1) {
			return true
		}
	}
	return false
}

func (s *segment) getValue(column, index int) float64 {
	return s.run.Values[column*s.run.Count+s.offset+index-s.start]
}

func isGauge(sample *histogram.FloatHistogram) bool {
	return sample.CounterResetHint == histogram.GaugeType
}

func areCompatible(a, b *histogram.FloatHistogram) bool {
	hasEqualBits := func(x, y float64) bool { return math.Float64bits(x) == math.Float64bits(y) }
	return a.Schema == b.Schema && hasEqualBits(a.ZeroThreshold, b.ZeroThreshold) && isGauge(a) == isGauge(b) && slices.EqualFunc(a.CustomValues, b.CustomValues, hasEqualBits)
}

// decodeSample overwrites target, whose arrays it reuses, and returns it.
func (k *RateKernel) decodeSample(target *histogram.FloatHistogram, index int) *histogram.FloatHistogram {
	next, _ := slices.BinarySearchFunc(k.segments, index+1, func(s segment, start int) int { return s.start - start })
	s := &k.segments[next-1]
	s.copyLayout(target)
	target.Count, target.Sum, target.ZeroCount = s.getValue(countColumn, index), s.getValue(sumColumn, index), s.getValue(zeroCountColumn, index)
	column := firstBucketColumn
	for _, buckets := range [...][]float64{target.PositiveBuckets, target.NegativeBuckets} {
		for i := range buckets {
			buckets[i] = s.getValue(column+i, index)
		}
		column += len(buckets)
	}
	return target
}

// copyLayout overwrites target, whose arrays it reuses, except for its counts and sum.
func (s *segment) copyLayout(target *histogram.FloatHistogram) {
	target.Schema, target.ZeroThreshold, target.CustomValues, target.CounterResetHint = s.layout.Schema, s.layout.ZeroThreshold, s.layout.CustomValues, histogram.UnknownCounterReset
	if isGauge(s.layout) {
		target.CounterResetHint = histogram.GaugeType
	}
	target.PositiveSpans, target.NegativeSpans = append(target.PositiveSpans[:0], s.layout.PositiveSpans...), append(target.NegativeSpans[:0], s.layout.NegativeSpans...)
	target.PositiveBuckets = sliceutil.Resize(target.PositiveBuckets, len(s.layout.PositiveBuckets))
	target.NegativeBuckets = sliceutil.Resize(target.NegativeBuckets, len(s.layout.NegativeBuckets))
}

// selectBetween returns those of the ascending indexes that are above from and below to.
func selectBetween(indexes []int, from, to int) []int {
	first, _ := slices.BinarySearch(indexes, from+1)
	end, _ := slices.BinarySearch(indexes, to)
	return indexes[first:end]
}

func (k *RateKernel) visitWindows(ctx context.Context, visit func(step int, point *histogram.FloatHistogram) error) (err error) {
	var from, to, distance int
	// These are the segments of the first and the last sample of the window.
	firsts, lasts := k.segments, k.segments
	for step := 0; step < k.steps.Count && from < len(k.timestamps) && err == nil; step++ {
		end := k.steps.Time(step) - k.spec.Offset
		distance = sliceutil.CountThroughNear(k.timestamps[to:], end, distance)
		to += distance
		if from += sliceutil.CountThroughNear(k.timestamps[from:to], end-k.spec.Width, distance); to-from < 2 {
			continue
		}
		firsts, lasts = skipToSegment(firsts, from), skipToSegment(lasts, to-1)
		first, last, point := &firsts[0], &lasts[0], &k.result
		switch resets := selectBetween(k.resets, from, to); {
		case isGauge(last.layout) == k.spec.Function.IsCounterRate() || len(selectBetween(k.breaks, from, to)) > 0:
			point, err = k.callPrometheus(from, to, end)
		case len(resets) == 0 && first.shapeIndex == last.shapeIndex && last.shapeIndex >= 0:
			k.extrapolateColumns(first, last, from, to, end)
		default:
			err = k.extrapolateWindow(resets, from, to, end)
		}
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = visit(step, point)
		}
	}
	return err
}

// skipToSegment drops the segments before that of the sample with index.
func skipToSegment(segments []segment, index int) []segment {
	for len(segments) > 1 && segments[1].start <= index {
		segments = segments[1:]
	}
	return segments
}

// extrapolateColumns is extrapolateWindow for a window without resets, whose first and last segment have one shape.
func (k *RateKernel) extrapolateColumns(first, last *segment, from, to int, end int64) {
	subtract := func(column int) float64 { return last.getValue(column, to-1) - first.getValue(column, from) }
	result, increase := &k.result, subtract(countColumn)
	last.copyLayout(result)
	if result.ZeroCount = subtract(zeroCountColumn); result.UsesCustomBuckets() {
		result.ZeroCount = last.getValue(zeroCountColumn, to-1)
	}
	factor := k.spec.ComputeFactor(k.timestamps[from:to], end, first.getValue(countColumn, from), increase)
	result.Count, result.Sum, result.ZeroCount = increase*factor, subtract(sumColumn)*factor, result.ZeroCount*factor
	firstValues, firstStride, lastValues, lastStride := first.run.Values, first.run.Count, last.run.Values, last.run.Count
	firstIndex, lastIndex := firstBucketColumn*firstStride+first.offset+from-first.start, firstBucketColumn*lastStride+last.offset+to-1-last.start
	for _, buckets := range [...][]float64{result.PositiveBuckets, result.NegativeBuckets} {
		for i := range buckets {
			buckets[i] = (lastValues[lastIndex] - firstValues[firstIndex]) * factor
			firstIndex, lastIndex = firstIndex+firstStride, lastIndex+lastStride
		}
	}
}

// extrapolateWindow sets k.result to the point of a window.
func (k *RateKernel) extrapolateWindow(resets []int, from, to int, end int64) (err error) {
	k.decodeSample(&k.result, to-1)
	firstCount := k.decodeSample(&k.term, from).Count
	if len(resets) > 0 && resets[0] == from+1 { // Prometheus then ignores the first sample.
		resets = resets[1:]
	} else {
		_, _, _, err = k.result.Sub(&k.term)
	}
	for i := 0; i < len(resets) && err == nil; i++ {
		_, _, _, err = k.result.Add(k.decodeSample(&k.term, resets[i]-1))
	}
	if err != nil {
		return ErrUnsupported
	}
	k.result.Mul(k.spec.ComputeFactor(k.timestamps[from:to], end, firstCount, k.result.Count))
	return nil
}

func (k *RateKernel) callPrometheus(from, to int, end int64) (*histogram.FloatHistogram, error) {
	k.points = sliceutil.Resize(k.points, len(k.timestamps))
	for k.decodedCount = max(k.decodedCount, from); k.decodedCount < to; k.decodedCount++ {
		k.points[k.decodedCount] = promql.HPoint{T: k.timestamps[k.decodedCount], H: k.decodeSample(new(histogram.FloatHistogram), k.decodedCount)}
	}
	// The offset is applied here, because the engine has not prepared the call.
	arguments := parser.Expressions{&parser.MatrixSelector{VectorSelector: &parser.VectorSelector{}, Range: time.Duration(k.spec.Width) * time.Millisecond}}
	callFunction := func(points []promql.HPoint) (promql.Vector, annotations.Annotations) {
		return promql.FunctionCalls[k.call.Func.Name](nil, promql.Matrix{{Histograms: points}}, arguments, &promql.EvalNodeHelper{Ts: end})
	}
	result, notes := callFunction(k.points[from:to])
	if len(notes) > 0 || len(result) == 0 {
		return nil, ErrUnsupported
	}
	if slices.ContainsFunc(k.points[from:to], func(point promql.HPoint) bool { return point.H.ZeroThreshold != result[0].H.ZeroThreshold }) {
		if aligned := AlignWindow(k.points[from:to], result[0].H, k.call.Func.Name != "delta"); aligned != nil {
			result, _ = callFunction(aligned)
		}
	}
	return result[0].H, nil
}
