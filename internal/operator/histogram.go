package operator

import (
	"cmp"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/operator/nativehistogram"
	"panedb/internal/operator/window"
	"panedb/internal/store"
)

// This file sums rate, increase and delta over native histograms: the form that
// nearly every query on them has. Any other expression, and any window that Prometheus
// annotates, fails with ErrNeedsRawSamples.

// addHistogramRates adds the value of call for every series of the shard, float
// or histogram, to a sink.
func (w *worker) addHistogramRates(j *job, call *parser.Call, s *sink, u *unit, reader *store.Reader, steps matrix.Steps) error {
	selector, spec := w.binder.getBinding(j.selectorIndexes[0]), j.Leaves[0].Window
	w.ids = w.ids[:0]
	for row := range selector.rowCount {
		w.ids = append(w.ids, u.shard.ids[selector.getPosition(row)])
	}
	if err := w.bindJobGroups(j); err != nil {
		return err
	}
	a := s.acquireAccumulator(j, w)
	defer s.releaseAccumulator(a)
	resolver, firstStep := w.newGroupResolver(j, a), j.steps.CountThrough(steps.Start)-1
	points := make([]float64, steps.Count)
	w.kernel.Reset(spec, steps)
	w.histogramKernel.Reset(call, spec, steps)
	var err error
	var size window.ScanSize
	hasHistograms := false
	minTime, maxTime := spec.GetSampleRange(steps)
	scanErr := reader.ScanHistogramRuns(w.ids, minTime, maxTime, store.Stride{Width: spec.Width, Interval: steps.Interval}, func(row int, timestamps []int64, runs []store.HistogramRun) {
		var group int32
		if err == nil {
			group, err = resolver.resolveGroup(row)
		}
		size.SeriesCount, size.BatchCount, size.SampleCount = size.SeriesCount+1, size.BatchCount+1, size.SampleCount+len(timestamps)
		switch {
		case err != nil || group < 0:
		case slices.ContainsFunc(runs, func(run store.HistogramRun) bool { return run.Layout != nil }):
			hasHistograms = true
			err = w.histogramKernel.VisitRates(j.call.ctx, timestamps, runs, func(step int, point *histogram.FloatHistogram) error {
				a.table.AddHistogram(int(group), firstStep+step, point)
				return j.checkGrowth(a, len(point.PositiveBuckets)+len(point.NegativeBuckets))
			})
		default:
			var values []float64
			for _, run := range runs {
				values = append(values, run.Values...)
			}
			w.series.Reset(timestamps, values, 0, true)
			w.kernel.Evaluate(&w.series, points)
			a.table.AddRange(int(group), firstStep, points)
		}
	})
	if size.SeriesCount > 0 {
		j.readsHistograms.Store(hasHistograms)
	}
	w.binder.work.addScan(size)
	w.binder.work.addKernel(histogramRateCost, spec.Width, steps.Count, size, local.GetStoredRange(reader, local.TimeRange{MinTime: minTime, MaxTime: maxTime}), 1)
	if errors.Is(err, nativehistogram.ErrUnsupported) {
		err = newHistogramError()
	}
	return cmp.Or(scanErr, err, j.checkMemory(a))
}
