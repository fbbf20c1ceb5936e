package otlp

import (
	"math"
	"strconv"
	"strings"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/value"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/protofield"
)

// pdata and the translator take microseconds for each point. A plain metric bypasses both, and gets the same
// samples. It has a family that the translator has named before, no exponential histogram and no
// point to refuse, and each attribute of its points becomes a label of its own.

// plainMetric is what an instrument keeps of a plain metric.
type plainMetric struct {
	family  family
	message []byte
}

type plainSample struct {
	series batch.Series
	value  float64
}

// plainDecoder adds the plain metrics of a request to its points, and their keys to its batch.
type plainDecoder struct {
	request *Request
	// maxBytes is the memory of the batch from which no metric is plain. The keys stay until the last part is saved.
	maxBytes int64
	samples  []plainSample

	metric       metricFields
	layouts      layoutCache
	pointLayouts []*labelLayout // parallel to metric.points
	boundTexts   map[uint64]string
	// instruments is the unused part of the last allocation.
	instruments []plainInstrument
}

type plainInstrument struct {
	instrument
	plainMetric
}

// typicalPointBytes is the encoded size of a point with several attributes.
const typicalPointBytes = 256

// estimatePointCount takes ScopeMetrics messages.
func (d *plainDecoder) estimatePointCount(scopes [][]byte) int {
	size := 0
	for _, message := range scopes {
		size += len(message)
	}
	d.samples = make([]plainSample, 0, size/typicalPointBytes)
	return size / typicalPointBytes
}

func (m *metricFields) getFamilyKey() familyKey {
	key := familyKey{otlptranslator.Metric{Name: m.name, Unit: m.unit}, m.temporality == pmetric.AggregationTemporalityDelta}
	switch {
	case m.metricType == pmetric.MetricTypeGauge:
		key.Type = otlptranslator.MetricTypeGauge
	case m.metricType == pmetric.MetricTypeHistogram:
		key.Type = otlptranslator.MetricTypeHistogram
	case m.metricType == pmetric.MetricTypeSummary:
		key.Type = otlptranslator.MetricTypeSummary
	case m.isMonotonic:
		key.Type = otlptranslator.MetricTypeMonotonicCounter
	default:
		key.Type = otlptranslator.MetricTypeNonMonotonicCounter
	}
	return key
}

func (m *metricFields) getAttributes(pointIndex int) []attribute {
	if pointIndex == 0 {
		return m.attributes[:m.points[0].attributesEnd]
	}
	return m.attributes[m.points[pointIndex-1].attributesEnd:m.points[pointIndex].attributesEnd]
}

// measurePoint returns upper bounds of the samples of a point, and of point.sizeBytes.
func (m *metricFields) measurePoint(index, keyBytes int) (sampleCount, sizeBytes int) {
	switch sampleCount = 1; m.metricType {
	case pmetric.MetricTypeHistogram:
		sampleCount = len(m.points[index].bounds)/8 + 3
	case pmetric.MetricTypeSummary:
		sampleCount = m.points[index].quantileCount + 2
	}
	for _, source := range m.getAttributes(index) {
		keyBytes += labelBytes + len(source.name) + len(source.text)
	}
	return sampleCount, sampleCount * (sampleBytes + keyBytes)
}

// addMetric adds a Metric message if that is plain. Otherwise it changes nothing.
func (d *plainDecoder) addMetric(owner *resource, parent *scope, message []byte) (isPlain bool) {
	m := &d.metric
	if !m.readMessage(message) || m.metricType == pmetric.MetricTypeEmpty ||
		m.temporality != pmetric.AggregationTemporalityCumulative && m.temporality != pmetric.AggregationTemporalityDelta {
		return false
	}
	key := m.getFamilyKey()
	named, isCached := cachedFamilies.Peek(key)
	source := instrument{resource: owner, scope: parent, isDelta: key.isDelta}
	keyBytes := source.estimateKeyBytes(m.name, m.unit)
	if !isCached || !d.findLayouts(labelSource{owner, parent, key.isDelta}, keyBytes) {
		return false
	}
	if !d.request.output.Charge(int(unsafe.Sizeof(plainInstrument{})) + len(m.points)*pointBytes) {
		return true
	}
	if len(d.instruments) == 0 {
		d.instruments = make([]plainInstrument, 32)
	}
	added := &d.instruments[0]
	named.Help, source.hash, source.plain = m.help, hashInstrument(parent, m.name, m.unit, m.metricType), &added.plainMetric
	source.messageNumber = d.request.takeMessageNumber()
	*added, d.instruments = plainInstrument{source, plainMetric{named, message}}, d.instruments[1:]
	names := seriesNames{family: named.name}
	if m.metricType == pmetric.MetricTypeHistogram || m.metricType == pmetric.MetricTypeSummary {
		names.sum, names.count, names.bucket = named.name+"_sum", named.name+"_count", named.name+"_bucket"
	}
	for index := range m.points {
		d.addPoint(&added.instrument, index, keyBytes, &names)
	}
	return true
}

type seriesNames struct{ family, sum, count, bucket string }

// findLayouts sets d.pointLayouts, and reports whether all points of d.metric are plain and fit d.maxBytes.
func (d *plainDecoder) findLayouts(source labelSource, keyBytes int) (arePlain bool) {
	m, usedBytes, boundLabel := &d.metric, d.request.output.GetUsedBytes(), ""
	switch m.metricType {
	case pmetric.MetricTypeHistogram:
		boundLabel = model.BucketLabel
	case pmetric.MetricTypeSummary:
		boundLabel = model.QuantileLabel
	}
	d.layouts.setSource(source)
	d.pointLayouts = d.pointLayouts[:0]
	for index := range m.points {
		fields, attributes := &m.points[index], m.getAttributes(index)
		_, sizeBytes := m.measurePoint(index, keyBytes)
		isValid := fields.hasValue || fields.isStale
		if boundLabel != "" {
			isValid = fields.isStale || len(fields.bucketCounts) == 0 || len(fields.bucketCounts) == len(fields.bounds)+8 && fields.hasValidBuckets()
		}
		if usedBytes += int64(pointBytes + sizeBytes); !isValid || fields.end == 0 || len(attributes) > maxAttributes || sizeBytes > minPartBytes || usedBytes > d.maxBytes {
			return false
		}
		var layout *labelLayout
		if index > 0 && haveEqualNames(attributes, m.getAttributes(index-1)) {
			layout = d.pointLayouts[index-1]
		} else if layout = d.layouts.findLayout(d.request, boundLabel, attributes); layout == nil {
			return false
		}
		d.pointLayouts = append(d.pointLayouts, layout)
	}
	return true
}

func (p *pointFields) hasValidBuckets() bool {
	return checkBuckets(p.count, len(p.bucketCounts)/8, func(index int) uint64 { return getPackedElement(p.bucketCounts, index) },
		func(index int) float64 { return math.Float64frombits(getPackedElement(p.bounds, index)) }) == ""
}

func haveEqualNames(left, right []attribute) bool {
	for index := 0; index < len(left) && len(left) == len(right); index++ {
		if left[index].name != right[index].name {
			return false
		}
	}
	return len(left) == len(right)
}

func (d *plainDecoder) addPoint(source *instrument, index, keyBytes int, names *seriesNames) {
	m := &d.metric
	fields, layout := &m.points[index], d.pointLayouts[index]
	p := newPoint(source, fields.start, fields.end, fields.isStale)
	p.fingerprint, p.firstSample = source.hash, len(d.samples)
	if m.isMonotonic {
		p.fingerprint++
	}
	for position, added := range m.getAttributes(index) {
		target := &layout.attributes[position]
		switch layout.labels[target.index].Value = added.text; {
		case target.isReplica:
		case source.isDelta:
			p.attributeHashes.addAttribute(added.name, target.translatedName, added.valueType, added.text)
		case added.valueType != pcommon.ValueTypeStr:
			p.fingerprint += hashAttributeSource(added.name, added.valueType, "")
		case added.text == "" || strings.Contains(added.text, valueSeparator):
			p.fingerprint += hashAttributeSource(added.name, added.valueType, added.text)
		default:
			p.fingerprint += target.textHash
		}
	}
	switch m.metricType {
	case pmetric.MetricTypeHistogram:
		d.addHistogram(layout, fields, names)
	case pmetric.MetricTypeSummary:
		d.addSummary(layout, fields, names)
	default:
		d.addSample(layout, fields, names.family, fields.value)
	}
	_, p.sizeBytes = m.measurePoint(index, keyBytes)
	p.fingerprint, p.sampleCount = max(p.fingerprint, 1), len(d.samples)-p.firstSample
	d.request.output.Dropped.Exemplars += fields.exemplarCount
	d.request.appendPoint(&p)
}

func (d *plainDecoder) addHistogram(layout *labelLayout, fields *pointFields, names *seriesNames) {
	bound := &layout.labels[layout.boundIndex].Value
	if *bound = ""; fields.hasValue || fields.isStale {
		d.addSample(layout, fields, names.sum, fields.value)
	}
	d.addSample(layout, fields, names.count, float64(fields.count))
	var count uint64
	for index := 0; index < len(fields.bounds)/8 && (len(fields.bucketCounts) > 0 || fields.isStale); index++ {
		if !fields.isStale {
			count += getPackedElement(fields.bucketCounts, index)
		}
		if limit := math.Float64frombits(getPackedElement(fields.bounds, index)); !math.IsInf(limit, 1) {
			*bound = d.formatBound(limit)
			d.addSample(layout, fields, names.bucket, float64(count))
		}
	}
	*bound = "+Inf"
	d.addSample(layout, fields, names.bucket, float64(fields.count))
}

func (d *plainDecoder) addSummary(layout *labelLayout, fields *pointFields, names *seriesNames) {
	bound := &layout.labels[layout.boundIndex].Value
	*bound = ""
	d.addSample(layout, fields, names.sum, fields.value)
	d.addSample(layout, fields, names.count, float64(fields.count))
	for reader := (protofield.Reader{Rest: fields.message}); reader.ReadField(); {
		if reader.Tag == summaryQuantileTag {
			quantile, sample, _ := readQuantile(reader.Bytes)
			*bound = d.formatBound(quantile)
			d.addSample(layout, fields, names.family, sample)
		}
	}
}

// maxBoundTexts bounds plainDecoder.boundTexts, whose memory is not charged.
const maxBoundTexts = 256

func (d *plainDecoder) formatBound(bound float64) string {
	text, isCached := d.boundTexts[math.Float64bits(bound)]
	if !isCached {
		if d.boundTexts == nil || len(d.boundTexts) == maxBoundTexts {
			d.boundTexts = map[uint64]string{}
		}
		text = strconv.FormatFloat(bound, 'f', -1, 64)
		d.boundTexts[math.Float64bits(bound)] = text
	}
	return text
}

func (d *plainDecoder) addSample(layout *labelLayout, fields *pointFields, name string, sample float64) {
	if layout.labels[layout.nameIndex].Value = name; fields.isStale {
		sample = math.Float64frombits(value.StaleNaN)
	}
	d.request.output.Charge(2 * int(unsafe.Sizeof(plainSample{}))) // Parse reports a failure.
	d.samples = append(d.samples, plainSample{d.request.output.BindSortedLabels(layout.labels), sample})
}
