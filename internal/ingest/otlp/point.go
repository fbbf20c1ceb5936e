package otlp

import (
	"iter"
	"math"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/batch"
)

// The memory charged for a point, and estimated for each sample and label.
const (
	pointBytes  = 192
	sampleBytes = 192
	labelBytes  = 16
)

const nanosecondsPerMillisecond = 1_000_000

// instrument is one Metric message.
type instrument struct {
	resource   *resource
	scope      *scope
	metric     pmetric.Metric // not set if plain is
	plain      *plainMetric
	isDelta    bool
	familyName string // set once the batch has the metadata
	// hash covers scope.hash, and the name, unit and type.
	hash uint64
	// messageNumber is Delta.Message.
	messageNumber uint64
}

// dataPoint is any of pmetric's data point types.
type dataPoint interface {
	StartTimestamp() pcommon.Timestamp
	Timestamp() pcommon.Timestamp
	Attributes() pcommon.Map
	Flags() pmetric.DataPointFlags
}

// point is a data point that is waiting for its translation.
type point struct {
	*instrument
	data dataPoint // nil if the instrument is plain
	// firstSample is the index of the first of its sampleCount elements of plainDecoder.samples.
	firstSample int
	// fingerprint and attributeHashes are set before the translation, the latter only for a delta.
	fingerprint     uint64
	attributeHashes attributeHashes
	start           pcommon.Timestamp
	// end is the timestamp of data, and timestamp that of its samples, in milliseconds.
	end       pcommon.Timestamp
	timestamp int64
	// sizeBytes estimates the memory of the samples, and keyBytes that of each one's key.
	sizeBytes, sampleCount, keyBytes int
	isStale, hasTargetInfo           bool
	// legacy is set only by ApplyLabelSwitch.
	legacy *legacyPoint
}

func hashInstrument(parent *scope, name, unit string, metricType pmetric.MetricType) uint64 {
	return hashTexts(parent.hash, name, unit, metricType.String())
}

// estimateKeyBytes returns the size of a key of the instrument, apart from the attributes of the point.
func (i *instrument) estimateKeyBytes(name, unit string) int {
	return i.resource.labelBytes + i.scope.labelBytes + len(name) + len(unit)
}

func newPoint(source *instrument, start, end pcommon.Timestamp, isStale bool) point {
	return point{instrument: source, start: start, end: end, timestamp: int64(end) / nanosecondsPerMillisecond, isStale: isStale}
}

func (r *Request) takeMessageNumber() uint64 {
	if r.messageCount++; r.messageCount <= uint64(len(r.options.messageNumbers)) {
		return r.options.messageNumbers[r.messageCount-1]
	}
	return r.messageCount
}

func (r *Request) addMetric(owner *resource, parent *scope, metric pmetric.Metric) {
	source := &instrument{resource: owner, scope: parent, metric: metric, hash: hashInstrument(parent, metric.Name(), metric.Unit(), metric.Type())}
	source.messageNumber = r.takeMessageNumber()
	const cumulative = pmetric.AggregationTemporalityCumulative
	switch metric.Type() {
	case pmetric.MetricTypeGauge:
		addPoints(r, source, metric.Gauge().DataPoints().All(), cumulative)
	case pmetric.MetricTypeSummary:
		addPoints(r, source, metric.Summary().DataPoints().All(), cumulative)
	case pmetric.MetricTypeSum:
		addPoints(r, source, metric.Sum().DataPoints().All(), metric.Sum().AggregationTemporality())
	case pmetric.MetricTypeHistogram:
		addPoints(r, source, metric.Histogram().DataPoints().All(), metric.Histogram().AggregationTemporality())
	case pmetric.MetricTypeExponentialHistogram:
		addPoints(r, source, metric.ExponentialHistogram().DataPoints().All(), metric.ExponentialHistogram().AggregationTemporality())
	}
}

func addPoints[Point dataPoint](r *Request, source *instrument, points iter.Seq2[int, Point], temporality pmetric.AggregationTemporality) {
	source.isDelta = temporality == pmetric.AggregationTemporalityDelta
	name := source.metric.Name()
	for _, data := range points {
		switch {
		case !source.isDelta && temporality != pmetric.AggregationTemporalityCumulative:
			r.refusePoints(batch.Untranslatable, 1, "metric %.128q is neither cumulative nor delta", name)
		case data.Timestamp() == 0:
			r.refusePoints(batch.Untranslatable, 1, "a data point of metric %.128q has no time_unix_nano", name)
		case data.Attributes().Len() > maxAttributes:
			r.refusePoints(batch.TooManyLabels, 1, "a data point of metric %.128q has over %d attributes", name, maxAttributes)
		default:
			p := newPoint(source, data.StartTimestamp(), data.Timestamp(), data.Flags().NoRecordedValue())
			p.data = data
			r.addPoint(p)
		}
	}
}

// addPoint checks what the translator does not, and removes what it would fail on: exemplars are not stored.
func (r *Request) addPoint(p point) {
	name, sampleCount, valueBytes := p.metric.Name(), 1, 0
	switch data := p.data.(type) {
	case pmetric.NumberDataPoint:
		if data.ValueType() == pmetric.NumberDataPointValueTypeEmpty && !data.Flags().NoRecordedValue() {
			r.refusePoints(batch.Untranslatable, 1, "a data point of metric %.128q has neither as_double nor as_int", name)
			return
		}
		r.removeExemplars(data.Exemplars())
	case pmetric.HistogramDataPoint:
		bucketCount, boundCount := data.BucketCounts().Len(), data.ExplicitBounds().Len()
		if data.Flags().NoRecordedValue() {
			// The translator ends only the series that have a value.
			data.SetSum(0)
			data.BucketCounts().FromRaw(make([]uint64, boundCount+1))
		} else if bucketCount != 0 && bucketCount != boundCount+1 {
			r.refusePoints(batch.InvalidHistogram, 1, "metric %.128q has %d bucket_counts for %d explicit_bounds", name, bucketCount, boundCount)
			return
		} else if problem := checkBuckets(data.Count(), bucketCount, data.BucketCounts().At, data.ExplicitBounds().At); problem != "" {
			r.refusePoints(batch.InvalidHistogram, 1, "a data point of metric %.128q has %s", name, problem)
			return
		}
		r.removeExemplars(data.Exemplars())
		sampleCount = boundCount + 3
	case pmetric.ExponentialHistogramDataPoint:
		r.removeExemplars(data.Exemplars())
		valueBytes = batch.EstimateHistogramBytes(data.Positive().BucketCounts().Len() + data.Negative().BucketCounts().Len())
	case pmetric.SummaryDataPoint:
		sampleCount = data.QuantileValues().Len() + 2
	}
	keyBytes := p.estimateKeyBytes(name, p.metric.Unit()) + measureAttributes(p.data.Attributes())
	p.sizeBytes, p.sampleCount, p.keyBytes = sampleCount*(sampleBytes+keyBytes)+valueBytes, sampleCount, keyBytes
	if limit := min(r.getPartBytes(), batch.MaxLabelBytes); p.sizeBytes > limit {
		r.refusePoints(batch.LabelTooLong, 1, "a data point of metric %.128q becomes %d samples with %d bytes of labels each, over the limit of %d bytes",
			name, sampleCount, keyBytes, limit)
		return
	}
	r.appendPoint(&p)
}

// checkBuckets describes a contradiction within a histogram that has one bound less than bucketCount, or returns "".
func checkBuckets(count uint64, bucketCount int, getCount func(int) uint64, getBound func(int) float64) string {
	for index := range bucketCount - 1 {
		if bound := getBound(index); math.IsNaN(bound) || index > 0 && bound <= getBound(index-1) {
			return "explicit_bounds that do not ascend"
		}
	}
	for index := range bucketCount {
		if getCount(index) > count || index == bucketCount-1 && getCount(index) < count {
			return "a count that is not the sum of its bucket_counts"
		}
		count -= getCount(index)
	}
	return ""
}

func (r *Request) appendPoint(p *point) {
	if p.start != 0 {
		r.output.Dropped.StartTimestamps++
	}
	r.points = append(r.points, *p)
}

func (r *Request) removeExemplars(exemplars pmetric.ExemplarSlice) {
	r.output.Dropped.Exemplars += exemplars.Len()
	exemplars.RemoveIf(func(pmetric.Exemplar) bool { return true })
}

func measureAttributes(attributes pcommon.Map) (sizeBytes int) {
	for name, value := range attributes.All() {
		sizeBytes += labelBytes + len(name) + len(value.AsString())
	}
	return sizeBytes
}

// moveTo makes target a metric that holds only this point. p.data is valid until the next call with target.
func (p *point) moveTo(target pmetric.Metric) {
	target.SetName(p.metric.Name())
	target.SetUnit(p.metric.Unit())
	target.SetDescription(p.metric.Description())
	temporality := pmetric.AggregationTemporalityCumulative
	if p.isDelta {
		temporality = pmetric.AggregationTemporalityDelta
	}
	switch data := p.data.(type) {
	case pmetric.NumberDataPoint:
		if p.metric.Type() == pmetric.MetricTypeGauge {
			p.data = movePoint(data, target.SetEmptyGauge().DataPoints().AppendEmpty())
			return
		}
		sum := target.SetEmptySum()
		sum.SetAggregationTemporality(temporality)
		sum.SetIsMonotonic(p.metric.Sum().IsMonotonic())
		p.data = movePoint(data, sum.DataPoints().AppendEmpty())
	case pmetric.HistogramDataPoint:
		target.SetEmptyHistogram().SetAggregationTemporality(temporality)
		p.data = movePoint(data, target.Histogram().DataPoints().AppendEmpty())
	case pmetric.ExponentialHistogramDataPoint:
		target.SetEmptyExponentialHistogram().SetAggregationTemporality(temporality)
		p.data = movePoint(data, target.ExponentialHistogram().DataPoints().AppendEmpty())
	case pmetric.SummaryDataPoint:
		p.data = movePoint(data, target.SetEmptySummary().DataPoints().AppendEmpty())
	}
}

func movePoint[Point interface{ MoveTo(Point) }](source, target Point) Point {
	source.MoveTo(target)
	return target
}
