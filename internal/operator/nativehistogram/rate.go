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
	added := segment{run, matrix.NormalizeHistogram(run.Layout, nil), len(k.timestamps), offset}
	if last := len(k.segments) - 1; last >= 0 && !areCompatible(k.segments[last].layout, added.layout) {
		k.breaks = append(k.breaks, added.start)
	} else if last >= 0 && k.spec.Function.IsCounterRate() && added.mayFollowReset(k.segments[last]) {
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

func (s segment) mayFollowReset(previous segment) bool {
	if !slices.Equal(s.layout.PositiveSpans, previous.layout.PositiveSpans) || !slices.Equal(s.layout.NegativeSpans, previous.layout.NegativeSpans) {
		return true
	}
	for column := range len(s.run.Values) / s.run.Count {
		if s.getValue(column, s.start) < previous.getValue(column, s.start-1) {
			return true
		}
	}
	return false
}

func (s segment) getValue(column, index int) float64 {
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
	s := k.segments[next-1]
	target.Schema, target.ZeroThreshold, target.CustomValues, target.CounterResetHint = s.layout.Schema, s.layout.ZeroThreshold, s.layout.CustomValues, histogram.UnknownCounterReset
	if isGauge(s.layout) {
		target.CounterResetHint = histogram.GaugeType
	}
	target.Count, target.Sum, target.ZeroCount = s.getValue(countColumn, index), s.getValue(sumColumn, index), s.getValue(zeroCountColumn, index)
	target.PositiveSpans, target.NegativeSpans = append(target.PositiveSpans[:0], s.layout.PositiveSpans...), append(target.NegativeSpans[:0], s.layout.NegativeSpans...)
	target.PositiveBuckets = sliceutil.Resize(target.PositiveBuckets, len(s.layout.PositiveBuckets))
	target.NegativeBuckets = sliceutil.Resize(target.NegativeBuckets, len(s.layout.NegativeBuckets))
	column := firstBucketColumn
	for _, buckets := range [...][]float64{target.PositiveBuckets, target.NegativeBuckets} {
		for i := range buckets {
			buckets[i] = s.getValue(column+i, index)
		}
		column += len(buckets)
	}
	return target
}

// selectBetween returns those of the ascending indexes that are above from and below to.
func selectBetween(indexes []int, from, to int) []int {
	first, _ := slices.BinarySearch(indexes, from+1)
	end, _ := slices.BinarySearch(indexes, to)
	return indexes[first:end]
}

func (k *RateKernel) visitWindows(ctx context.Context, visit func(step int, point *histogram.FloatHistogram) error) (err error) {
	for step, from, to := 0, 0, 0; step < k.steps.Count && err == nil; step++ {
		end := k.steps.Time(step) - k.spec.Offset
		for to < len(k.timestamps) && k.timestamps[to] <= end {
			to++
		}
		for from < to && k.timestamps[from] <= end-k.spec.Width {
			from++
		}
		if to-from < 2 {
			continue
		}
		point := k.decodeSample(&k.result, to-1)
		if isGauge(point) == k.spec.Function.IsCounterRate() || len(selectBetween(k.breaks, from, to)) > 0 {
			point, err = k.callPrometheus(from, to, end)
		} else {
			err = k.extrapolateWindow(from, to, end)
		}
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = visit(step, point)
		}
	}
	return err
}

// extrapolateWindow turns k.result from the last sample of a window into its point.
func (k *RateKernel) extrapolateWindow(from, to int, end int64) (err error) {
	resets, firstCount := selectBetween(k.resets, from, to), k.decodeSample(&k.term, from).Count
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
		if aligned := AlignWindow(k.points[from:to], result[0].H); aligned != nil {
			result, _ = callFunction(aligned)
		}
	}
	return result[0].H, nil
}
