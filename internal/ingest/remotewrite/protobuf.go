// Package remotewrite decodes Prometheus remote write 1.0 and 2.0 messages into
// a batch.Batch, with no allocation per float sample.
//
// The decoders accept any valid protobuf encoding: fields in any order, unknown
// fields, packed or unpacked lists. Exemplars and start timestamps are only counted.
package remotewrite

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/ingest/batch"
)

// A tag is a field number shifted left by three bits, plus the wire type.
const (
	varintType  = uint64(protowire.VarintType)
	fixed64Type = uint64(protowire.Fixed64Type)
	bytesType   = uint64(protowire.BytesType)

	sampleValueTag     = 1<<3 | fixed64Type
	sampleTimestampTag = 2<<3 | varintType

	// Only version 2.0 has these.
	sampleStartTimestampTag    = 3<<3 | varintType
	histogramStartTimestampTag = 17<<3 | varintType
)

// histogramExpansion bounds the decoded size of a histogram per encoded byte.
const histogramExpansion = 32

// fieldReader iterates over the fields of one message.
type fieldReader struct {
	rest    []byte
	tag     uint64
	integer uint64 // the value of a varint or fixed64 field
	bytes   []byte // the value of a length-delimited field; it aliases the message
	err     error
}

// readField advances to the next field. It returns false at the end and on error.
func (r *fieldReader) readField() bool {
	if len(r.rest) == 0 {
		return false
	}
	if data := r.rest; len(data) > 2 && data[0]&0x87 == byte(bytesType) && data[0] > 7 {
		// A one-byte tag with a length of one or two bytes.
		start, length := 2, int(data[1])
		if length >= 0x80 {
			start, length = 3, length&0x7f|int(data[2])<<7
		}
		if length < 1<<14 && start+length <= len(data) {
			r.tag, r.bytes, r.rest = uint64(data[0]), data[start:start+length], data[start+length:]
			return true
		}
	}
	number, wireType, size := protowire.ConsumeTag(r.rest)
	if size > 0 {
		r.tag, r.rest = protowire.EncodeTag(number, wireType), r.rest[size:]
		switch wireType {
		case protowire.BytesType:
			r.bytes, size = protowire.ConsumeBytes(r.rest)
		case protowire.VarintType:
			r.integer, size = protowire.ConsumeVarint(r.rest)
		case protowire.Fixed64Type:
			r.integer, size = protowire.ConsumeFixed64(r.rest)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, r.rest)
		}
	}
	if size < 0 {
		r.setError(protowire.ParseError(size))
		return false
	}
	r.rest = r.rest[size:]
	return true
}

// getSpan returns the position of r.bytes in the buffer, where the message ends at messageEnd.
func (r *fieldReader) getSpan(messageEnd int) batch.Span {
	return batch.Span{Offset: uint32(messageEnd - len(r.rest) - len(r.bytes)), Length: uint32(len(r.bytes))}
}

// setError ends the iteration if err is not nil.
func (r *fieldReader) setError(err error) {
	if err != nil {
		r.err, r.rest = err, nil
	}
}

// addSample decodes a Sample message, which is the same in both versions.
func addSample(output *batch.Batch, series *batch.Series, message []byte) error {
	var timestamp, bits uint64
	if len(message) > 9 && uint64(message[0]) == sampleValueTag {
		bits, message = binary.LittleEndian.Uint64(message[1:]), message[9:]
	}
	if len(message) > 1 && uint64(message[0]) == sampleTimestampTag {
		if decoded, size := protowire.ConsumeVarint(message[1:]); size > 0 {
			timestamp, message = decoded, message[1+size:]
		}
	}
	if len(message) > 0 {
		reader := fieldReader{rest: message}
		for reader.readField() {
			switch reader.tag {
			case sampleValueTag:
				bits = reader.integer
			case sampleTimestampTag:
				timestamp = reader.integer
			case sampleStartTimestampTag:
				countStartTimestamp(output, reader.integer)
			}
		}
		if reader.err != nil {
			return fmt.Errorf("sample: %w", reader.err)
		}
	}
	output.AddFloat(series, int64(timestamp), math.Float64frombits(bits))
	return nil
}

// countStartTimestamp ignores 0, which means that there is none.
func countStartTimestamp(output *batch.Batch, timestamp uint64) {
	if timestamp != 0 {
		output.Dropped.StartTimestamps++
	}
}

// addHistogram decodes a Histogram message. Version 2.0 only adds a field to it.
func addHistogram(output *batch.Batch, series *batch.Series, message []byte) error {
	decodingBytes := 256 + histogramExpansion*len(message)
	if !output.Charge(decodingBytes) {
		return output.Err()
	}
	var decoded prompb.Histogram
	if err := decoded.Unmarshal(message); err != nil {
		return fmt.Errorf("histogram: %w", err)
	}
	for reader := (fieldReader{rest: decoded.XXX_unrecognized}); reader.readField(); {
		if reader.tag == histogramStartTimestampTag {
			countStartTimestamp(output, reader.integer)
		}
	}
	// Floats take 8 bytes in the message too, so most of the bound is unused.
	elementCount := cap(decoded.PositiveDeltas) + cap(decoded.NegativeDeltas) + cap(decoded.PositiveCounts) + cap(decoded.NegativeCounts) +
		len(decoded.PositiveSpans) + len(decoded.NegativeSpans) + cap(decoded.CustomValues)
	output.Refund(max(decodingBytes-batch.EstimateHistogramBytes(elementCount), 0))
	if decoded.IsFloatHistogram() {
		output.AddHistogram(series, decoded.Timestamp, decoded.ToFloatHistogram())
	} else {
		output.AddIntegerHistogram(series, decoded.Timestamp, decoded.ToIntHistogram())
	}
	return nil
}

// metricTypes is indexed by the MetricType enum of both versions.
var metricTypes = []model.MetricType{
	model.MetricTypeUnknown, model.MetricTypeCounter, model.MetricTypeGauge, model.MetricTypeHistogram,
	model.MetricTypeGaugeHistogram, model.MetricTypeSummary, model.MetricTypeInfo, model.MetricTypeStateset,
}

func getMetricType(enum uint64) model.MetricType {
	if enum >= uint64(len(metricTypes)) {
		return model.MetricTypeUnknown
	}
	return metricTypes[enum]
}

// getDecodeError returns the result of decoding a request of the given version.
func getDecodeError(output *batch.Batch, version string, err error) error {
	if err == nil || output.Err() != nil {
		return output.Err()
	}
	return batch.ErrMalformedRequest.Errorf("the body is not a remote write %s message: %v", version, err)
}
