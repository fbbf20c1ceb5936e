package otlp

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/ingest/protofield"
	"panedb/internal/wire"
)

// The readers of this file accept the usual encodings of a message, and report false for any other, valid or not.
// pdata then decides. Their strings alias the message. They do not look into exemplars or a metric's metadata.

const (
	varintType, fixed64Type, bytesType = protofield.VarintType, protofield.Fixed64Type, protofield.BytesType

	resourceMetricsTag = 1<<3 | bytesType
	// A ResourceMetrics and a ScopeMetrics each have a description, children and a schema URL.
	descriptionTag, scopeMetricsTag, metricTag, schemaURLTag = 1<<3 | bytesType, 2<<3 | bytesType, 2<<3 | bytesType, 3<<3 | bytesType

	metricNameTag, metricHelpTag, metricUnitTag, metricMetadataTag = 1<<3 | bytesType, 2<<3 | bytesType, 3<<3 | bytesType, 12<<3 | bytesType
	gaugeTag, sumTag, histogramTag, summaryTag                     = 5<<3 | bytesType, 7<<3 | bytesType, 9<<3 | bytesType, 11<<3 | bytesType
	dataPointTag, temporalityTag, isMonotonicTag                   = 1<<3 | bytesType, 2<<3 | varintType, 3<<3 | varintType

	keyTag, valueTag                          = 1<<3 | bytesType, 2<<3 | bytesType
	stringValueTag, boolValueTag, intValueTag = 1<<3 | bytesType, 2<<3 | varintType, 3<<3 | varintType

	quantileTag, quantileValueTag = 1<<3 | fixed64Type, 2<<3 | fixed64Type
)

// removeMetrics returns request without its metrics, and each of its ScopeMetrics messages. If it has
// an unusual field above the metrics, the results are request and nil.
func removeMetrics(request []byte) (remainder []byte, scopes [][]byte) {
	var resource, scope []byte
	reader := protofield.Reader{Rest: request}
	for reader.ReadField() {
		resource = resource[:0]
		isUsual := reader.Tag == resourceMetricsTag && copyDescription(&resource, reader.Bytes, func(message []byte) bool {
			scope, scopes = scope[:0], append(scopes, message)
			isUsual := len(scopes) <= maxScopeCount && copyDescription(&scope, message, func([]byte) bool { return true })
			resource = appendField(resource, scopeMetricsTag, scope)
			return isUsual
		})
		if !isUsual {
			return request, nil
		}
		remainder = appendField(remainder, resourceMetricsTag, resource)
	}
	if reader.Err != nil {
		return request, nil
	}
	return remainder, scopes
}

// maxScopeCount bounds the result of removeMetrics, whose memory is not yet charged.
const maxScopeCount = 1 << 15

// copyDescription appends the fields of a ResourceMetrics or a ScopeMetrics to target, and passes its children to visit instead.
func copyDescription(target *[]byte, message []byte, visit func(child []byte) bool) (isUsual bool) {
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		if reader.Tag == descriptionTag || reader.Tag == schemaURLTag {
			*target = appendField(*target, reader.Tag, reader.Bytes)
		} else if reader.Tag != metricTag || !visit(reader.Bytes) {
			return false
		}
	}
	return reader.Err == nil
}

func appendField(message []byte, tag uint64, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendVarint(message, tag), content)
}

// wrapMessage nests message in a field with each of tags, the outermost first.
func wrapMessage(message []byte, tags ...uint64) []byte {
	var headers []byte
	for _, tag := range slices.Backward(tags) {
		headers = append(protowire.AppendVarint([]byte{byte(tag)}, uint64(len(headers)+len(message))), headers...)
	}
	return append(headers, message...)
}

// metricFields is a Metric message.
type metricFields struct {
	name, help, unit string
	metricType       pmetric.MetricType
	temporality      pmetric.AggregationTemporality
	isMonotonic      bool
	points           []pointFields
	// attributes holds those of all points.
	attributes []attribute
}

// pointFields is a NumberDataPoint, a HistogramDataPoint or a SummaryDataPoint.
type pointFields struct {
	start, end pcommon.Timestamp
	// value is the number, or the sum.
	value             float64
	count             uint64
	hasValue, isStale bool
	// bucketCounts and bounds are packed. A summary has its quantiles in message.
	message, bucketCounts, bounds []byte
	exemplarCount, quantileCount  int
	// attributesEnd is an index of metricFields.attributes.
	attributesEnd int
}

type attribute struct {
	name      string
	text      string // as pcommon.Value.AsString gives it
	valueType pcommon.ValueType
}

// readMessage reuses the slices of m. It stops at maxPointCount points, and at maxAttributeCount attributes in all.
func (m *metricFields) readMessage(message []byte) (isUsual bool) {
	*m = metricFields{temporality: pmetric.AggregationTemporalityCumulative, points: m.points[:0], attributes: m.attributes[:0]}
	reader := protofield.Reader{Rest: message}
	for isUsual = true; isUsual && reader.ReadField(); {
		switch reader.Tag {
		case metricNameTag:
			m.name = wire.BorrowString(reader.Bytes)
		case metricHelpTag:
			m.help = wire.BorrowString(reader.Bytes)
		case metricUnitTag:
			m.unit = wire.BorrowString(reader.Bytes)
		case gaugeTag:
			isUsual = m.readData(reader.Bytes, pmetric.MetricTypeGauge, &numberFields)
		case sumTag:
			isUsual = m.readData(reader.Bytes, pmetric.MetricTypeSum, &numberFields)
		case histogramTag:
			isUsual = m.readData(reader.Bytes, pmetric.MetricTypeHistogram, &histogramFields)
		case summaryTag:
			isUsual = m.readData(reader.Bytes, pmetric.MetricTypeSummary, &summaryFields)
		default:
			isUsual = reader.Tag == metricMetadataTag
		}
	}
	return isUsual && reader.Err == nil
}

// These bound the memory of a metricFields, which is not charged.
const maxPointCount, maxAttributeCount = 1 << 13, 1 << 16

func (m *metricFields) readData(message []byte, metricType pmetric.MetricType, fields *pointFieldTable) (isUsual bool) {
	isUsual, m.metricType = m.metricType == pmetric.MetricTypeEmpty, metricType
	hasTemporality := metricType == pmetric.MetricTypeSum || metricType == pmetric.MetricTypeHistogram
	if hasTemporality {
		m.temporality = pmetric.AggregationTemporalityUnspecified
	}
	reader := protofield.Reader{Rest: message}
	for isUsual && reader.ReadField() {
		switch reader.Tag {
		case dataPointTag:
			isUsual = len(m.points) < maxPointCount && m.readPoint(reader.Bytes, fields)
		case temporalityTag:
			m.temporality, isUsual = pmetric.AggregationTemporality(reader.Integer), hasTemporality
		case isMonotonicTag:
			m.isMonotonic, isUsual = reader.Integer != 0, metricType == pmetric.MetricTypeSum
		default:
			return false
		}
	}
	return isUsual && reader.Err == nil
}

// pointField is the meaning of a field of a data point.
type pointField byte

const (
	unusualField pointField = iota
	attributeField
	startField
	endField
	floatField
	integerField
	countField
	bucketCountsField
	boundsField
	quantileField
	exemplarField
	flagsField
	ignoredField
)

// pointFieldTable is indexed by tag.
type pointFieldTable [128]pointField

const summaryQuantileTag = 6<<3 | bytesType

var (
	numberFields = pointFieldTable{
		2<<3 | fixed64Type: startField, 3<<3 | fixed64Type: endField, 4<<3 | fixed64Type: floatField, 5<<3 | bytesType: exemplarField,
		6<<3 | fixed64Type: integerField, 7<<3 | bytesType: attributeField, 8<<3 | varintType: flagsField,
	}
	histogramFields = pointFieldTable{
		2<<3 | fixed64Type: startField, 3<<3 | fixed64Type: endField, 4<<3 | fixed64Type: countField, 5<<3 | fixed64Type: floatField,
		6<<3 | bytesType: bucketCountsField, 7<<3 | bytesType: boundsField, 8<<3 | bytesType: exemplarField, 9<<3 | bytesType: attributeField,
		10<<3 | varintType: flagsField, 11<<3 | fixed64Type: ignoredField, 12<<3 | fixed64Type: ignoredField,
	}
	summaryFields = pointFieldTable{
		2<<3 | fixed64Type: startField, 3<<3 | fixed64Type: endField, 4<<3 | fixed64Type: countField, 5<<3 | fixed64Type: floatField,
		summaryQuantileTag: quantileField, 7<<3 | bytesType: attributeField, 8<<3 | varintType: flagsField,
	}
)

func (m *metricFields) readPoint(message []byte, fields *pointFieldTable) (isUsual bool) {
	m.points = append(m.points, pointFields{message: message})
	p, reader := &m.points[len(m.points)-1], protofield.Reader{Rest: message}
	for isUsual = true; isUsual && reader.ReadField(); {
		switch fields[min(reader.Tag, uint64(len(fields)-1))] {
		case attributeField:
			m.attributes = append(m.attributes, attribute{})
			isUsual = len(m.attributes) <= maxAttributeCount && m.attributes[len(m.attributes)-1].readMessage(reader.Bytes)
		case startField:
			p.start = pcommon.Timestamp(reader.Integer)
		case endField:
			p.end = pcommon.Timestamp(reader.Integer)
		case floatField:
			p.value, p.hasValue = math.Float64frombits(reader.Integer), true
		case integerField:
			p.value, p.hasValue = float64(int64(reader.Integer)), true
		case countField:
			p.count = reader.Integer
		case bucketCountsField:
			isUsual, p.bucketCounts = p.bucketCounts == nil && len(reader.Bytes)%8 == 0, reader.Bytes
		case boundsField:
			isUsual, p.bounds = p.bounds == nil && len(reader.Bytes)%8 == 0, reader.Bytes
		case quantileField:
			_, _, isUsual = readQuantile(reader.Bytes)
			p.quantileCount++
		case exemplarField:
			p.exemplarCount++
		case flagsField:
			p.isStale = pmetric.DataPointFlags(reader.Integer).NoRecordedValue()
		case unusualField:
			return false
		case ignoredField:
		}
	}
	p.attributesEnd = len(m.attributes)
	return isUsual && reader.Err == nil
}

func getPackedElement(packed []byte, index int) uint64 {
	return binary.LittleEndian.Uint64(packed[8*index:])
}

func readQuantile(message []byte) (quantile, value float64, isUsual bool) {
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		switch reader.Tag {
		case quantileTag:
			quantile = math.Float64frombits(reader.Integer)
		case quantileValueTag:
			value = math.Float64frombits(reader.Integer)
		default:
			return 0, 0, false
		}
	}
	return quantile, value, reader.Err == nil
}

// readMessage reads a KeyValue whose value is empty, a string, a boolean or an integer.
func (a *attribute) readMessage(message []byte) (isUsual bool) {
	if len(message) >= 6 && len(message) < 0x80 {
		// A short string, as nearly every value is. pdata encodes the value first, and the SDKs the key.
		size := min(2+int(message[1]), len(message))
		key, value := message[:size], message[size:]
		if uint64(key[0]) == valueTag {
			key, value = value, key
		}
		if isShortField(key, keyTag) && isShortField(value, valueTag) && isShortField(value[2:], stringValueTag) {
			a.name, a.text, a.valueType = wire.BorrowString(key[2:]), wire.BorrowString(value[4:]), pcommon.ValueTypeStr
			return true
		}
	}
	var value []byte
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		if reader.Tag == keyTag {
			a.name = wire.BorrowString(reader.Bytes)
		} else if reader.Tag == valueTag && value == nil {
			value = reader.Bytes
		} else {
			return false
		}
	}
	return reader.Err == nil && a.readValue(value)
}

// isShortField reports whether data, of under 128 bytes, is exactly one length-delimited field.
func isShortField(data []byte, tag uint64) bool {
	return len(data) >= 2 && uint64(data[0]) == tag && int(data[1]) == len(data)-2
}

func (a *attribute) readValue(message []byte) (isUsual bool) {
	reader := protofield.Reader{Rest: message}
	if !reader.ReadField() {
		return reader.Err == nil
	}
	switch reader.Tag {
	case stringValueTag:
		a.text, a.valueType = wire.BorrowString(reader.Bytes), pcommon.ValueTypeStr
	case boolValueTag:
		a.text, a.valueType = strconv.FormatBool(reader.Integer != 0), pcommon.ValueTypeBool
	case intValueTag:
		a.text, a.valueType = strconv.FormatInt(int64(reader.Integer), 10), pcommon.ValueTypeInt
	default:
		return false
	}
	return len(reader.Rest) == 0
}
