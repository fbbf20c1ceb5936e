package batch

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
)

// Memory charged for a histogram, including its copies on the way to the log.
const (
	histogramBytes = 512
	bucketBytes    = 24
)

// EstimateHistogramBytes returns the memory charged for a histogram with this many buckets, spans and bounds.
func EstimateHistogramBytes(elementCount int) int { return histogramBytes + bucketBytes*elementCount }

// EstimateSampleBytes returns EstimateHistogramBytes of sample, or 0 for nil.
func EstimateSampleBytes(sample *histogram.FloatHistogram) int {
	if sample == nil {
		return 0
	}
	return EstimateHistogramBytes(len(sample.PositiveBuckets) + len(sample.NegativeBuckets) + len(sample.PositiveSpans) + len(sample.NegativeSpans) + len(sample.CustomValues))
}

// AddHistogram adds a native histogram sample, or counts it as refused. The
// batch takes ownership of sample, whose memory the caller has charged.
func (b *Batch) AddHistogram(series *Series, timestamp int64, sample *histogram.FloatHistogram) {
	b.addHistogram(series, timestamp, sample, (*histogram.FloatHistogram).Validate)
}

// AddComputedHistogram is AddHistogram for the result of an expression, whose counts may be negative.
func (b *Batch) AddComputedHistogram(series *Series, timestamp int64, sample *histogram.FloatHistogram) {
	b.addHistogram(series, timestamp, sample, validateLayout)
}

// validateLayout validates everything but the counts of sample.
func validateLayout(sample *histogram.FloatHistogram) error {
	checked := *sample
	checked.Count, checked.ZeroCount = 0, math.Abs(sample.ZeroCount)
	checked.PositiveBuckets, checked.NegativeBuckets = make([]float64, len(sample.PositiveBuckets)), make([]float64, len(sample.NegativeBuckets))
	return checked.Validate()
}

func (b *Batch) addHistogram(series *Series, timestamp int64, sample *histogram.FloatHistogram, validate func(*histogram.FloatHistogram) error) {
	if err := normalizeHistogram(sample, validate); err != nil {
		b.refuseHistogram(series, timestamp, err)
		return
	}
	count := max(len(sample.PositiveBuckets)+len(sample.NegativeBuckets), len(sample.PositiveSpans)+len(sample.NegativeSpans), len(sample.CustomValues))
	if b.MaxHistogramBuckets > 0 && count > b.MaxHistogramBuckets {
		b.refuseHistogram(series, timestamp, fmt.Errorf("it has %d buckets, and --memory-limit allows %d", count, b.MaxHistogramBuckets))
		return
	}
	b.histograms = append(b.histograms, sample)
	b.addRow(series, timestamp, 0, uint32(len(b.histograms)))
}

// AddIntegerHistogram is AddHistogram for a sample whose count must equal that of its buckets.
func (b *Batch) AddIntegerHistogram(series *Series, timestamp int64, sample *histogram.Histogram) {
	if !value.IsStaleNaN(sample.Sum) {
		// The counts do not depend on the resolution, which AddHistogram reduces.
		checked := *sample
		if isResolutionTooHigh(checked.Schema) {
			checked.Schema = histogram.ExponentialSchemaMax
		}
		if err := checked.Validate(); err != nil {
			b.refuseHistogram(series, timestamp, err)
			return
		}
	}
	b.AddHistogram(series, timestamp, sample.ToFloat(nil))
}

func (b *Batch) refuseHistogram(series *Series, timestamp int64, cause error) {
	if b.Refusals.Add(InvalidHistogram, 1) {
		b.Refusals.SetExample(InvalidHistogram, "%s: %v", DescribeSample(series.key.getBytes(b.Buffer), timestamp), cause)
	}
}

func isResolutionTooHigh(schema int32) bool {
	return histogram.IsExponentialSchemaReserved(schema) && schema > histogram.ExponentialSchemaMax
}

// normalizeHistogram validates sample and, as Prometheus does, reduces a
// resolution above the supported maximum.
func normalizeHistogram(sample *histogram.FloatHistogram, validate func(*histogram.FloatHistogram) error) error {
	if value.IsStaleNaN(sample.Sum) {
		*sample = histogram.FloatHistogram{Sum: sample.Sum}
	}
	if sample.CounterResetHint > histogram.GaugeType {
		sample.CounterResetHint = histogram.UnknownCounterReset
	}
	if threshold := sample.ZeroThreshold; math.IsNaN(threshold) || threshold < 0 {
		return fmt.Errorf("zero_threshold is %g, and must be at least 0", threshold)
	}
	if isResolutionTooHigh(sample.Schema) {
		if err := sample.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
			return err
		}
	}
	return validate(sample)
}
