package otlp

import (
	"iter"
	"slices"

	"github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/batch"
)

// The memory charged for a point and its entries in the tables of streams.go, and estimated
// for each sample and label.
const (
	pointBytes  = 320
	sampleBytes = 192
	labelBytes  = 16
)

const nanosecondsPerMillisecond = 1_000_000

// instrument is one Metric message.
type instrument struct {
	resource    *resource
	scope       pcommon.InstrumentationScope
	scopeHash   uint64
	metric      pmetric.Metric
	isDelta     bool
	hasMetadata bool // set once the batch has it
	// isNewerVersion is set by registerVersions.
	isNewerVersion bool
	// familyHash identifies the translated name in its resource. hash identifies the original, without
	// its temporality and the version of its scope, which can change.
	familyHash, hash uint64
	// nameKeys identify the names of the series in their job.
	nameKeys []uint64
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
	data dataPoint
	// end is the timestamp of data, which its translation clears.
	end pcommon.Timestamp
	// sizeBytes estimates the memory of the samples.
	sizeBytes int
	// seriesHash identifies the translated labels, and streamHash the OTLP stream.
	seriesHash, streamHash uint64
	// attributeHash identifies the attributes as they were sent, without replica labels.
	attributeHash uint64
	// ownership needs the addition of one of nameKeys to its key.
	ownership     Ownership
	hasTargetInfo bool
	// shift is added to the timestamp, in milliseconds; see registerShortDeltas.
	shift int8
}

func (p *point) getTimestamp() int64 { return int64(p.end)/nanosecondsPerMillisecond + int64(p.shift) }

func (r *Request) addMetric(source *instrument) {
	const cumulative = pmetric.AggregationTemporalityCumulative
	switch metric := source.metric; metric.Type() {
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
	source.computeHashes()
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
			r.addPoint(point{instrument: source, data: data, end: data.Timestamp()})
		}
	}
}

// addPoint checks what the translator does not, and removes what it would fail on: exemplars are not stored.
func (r *Request) addPoint(p point) {
	name, sampleCount, valueBytes, generatedLabel := p.metric.Name(), 1, 0, ""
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
		}
		r.removeExemplars(data.Exemplars())
		sampleCount, generatedLabel = boundCount+3, model.BucketLabel
	case pmetric.ExponentialHistogramDataPoint:
		r.removeExemplars(data.Exemplars())
		valueBytes = batch.EstimateHistogramBytes(data.Positive().BucketCounts().Len() + data.Negative().BucketCounts().Len())
	case pmetric.SummaryDataPoint:
		sampleCount, generatedLabel = data.QuantileValues().Len()+2, model.QuantileLabel
	}
	attributes := p.data.Attributes()
	keepOverwrittenAttributes(attributes, p.resource, generatedLabel)
	for _, label := range p.resource.replicaLabels {
		if _, isSet := attributes.Get(label.Name); !isSet {
			attributes.PutStr(label.Name, label.Value)
		}
	}
	keyBytes := p.resource.labelBytes + len(name) + len(p.metric.Unit()) + len(p.scope.Name()) + measureAttributes(attributes)
	p.sizeBytes = sampleCount*(sampleBytes+keyBytes) + valueBytes
	if limit := min(r.partBytes, batch.MaxLabelBytes); p.sizeBytes > limit {
		r.refusePoints(batch.LabelTooLong, 1, "a data point of metric %.128q becomes %d samples with %d bytes of labels each, over the limit of %d bytes",
			name, sampleCount, keyBytes, limit)
		return
	}
	if p.data.StartTimestamp() != 0 {
		r.output.Dropped.StartTimestamps++
	}
	p.computeHashes()
	r.points = append(r.points, p)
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

// keepOverwrittenAttributes gives the prefix exported_, as a scrape does, to each attribute that
// the translator would replace by another value, or that would replace the resource's hash.
func keepOverwrittenAttributes(attributes pcommon.Map, owner *resource, generatedLabel string) {
	var names []string
	for name, value := range attributes.All() {
		resourceValue := owner.identity[name]
		if name != "" && name == generatedLabel || name == model.MetricNameLabel || resourceValue != "" && resourceValue != value.AsString() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		exportedName := name
		for isTaken := true; isTaken; _, isTaken = attributes.Get(exportedName) {
			exportedName = model.ExportedLabelPrefix + exportedName
		}
		value, _ := attributes.Get(name)
		attributes.PutStr(exportedName, value.AsString())
		attributes.Remove(name)
	}
}

// moveTo makes target a metric that holds only this point.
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
			data.MoveTo(target.SetEmptyGauge().DataPoints().AppendEmpty())
			return
		}
		sum := target.SetEmptySum()
		sum.SetAggregationTemporality(temporality)
		sum.SetIsMonotonic(p.metric.Sum().IsMonotonic())
		data.MoveTo(sum.DataPoints().AppendEmpty())
	case pmetric.HistogramDataPoint:
		target.SetEmptyHistogram().SetAggregationTemporality(temporality)
		data.MoveTo(target.Histogram().DataPoints().AppendEmpty())
	case pmetric.ExponentialHistogramDataPoint:
		target.SetEmptyExponentialHistogram().SetAggregationTemporality(temporality)
		data.MoveTo(target.ExponentialHistogram().DataPoints().AppendEmpty())
	case pmetric.SummaryDataPoint:
		data.MoveTo(target.SetEmptySummary().DataPoints().AppendEmpty())
	}
}
