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
	"panedb/internal/ingest/protofield"
)

const (
	sampleValueTag     = 1<<3 | protofield.Fixed64Type
	sampleTimestampTag = 2<<3 | protofield.VarintType

	// Only version 2.0 has these.
	sampleStartTimestampTag    = 3<<3 | protofield.VarintType
	histogramStartTimestampTag = 17<<3 | protofield.VarintType
)

// histogramExpansion bounds the decoded size of a histogram per encoded byte.
const histogramExpansion = 32

// getSpan returns the position of r.Bytes in the buffer, where the message ends at messageEnd.
func getSpan(r *protofield.Reader, messageEnd int) batch.Span {
	return batch.Span{Offset: uint32(messageEnd - len(r.Rest) - len(r.Bytes)), Length: uint32(len(r.Bytes))}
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
		reader := protofield.Reader{Rest: message}
		for reader.ReadField() {
			switch reader.Tag {
			case sampleValueTag:
				bits = reader.Integer
			case sampleTimestampTag:
				timestamp = reader.Integer
			case sampleStartTimestampTag:
				countStartTimestamp(output, reader.Integer)
			}
		}
		if reader.Err != nil {
			return fmt.Errorf("sample: %w", reader.Err)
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
	for reader := (protofield.Reader{Rest: decoded.XXX_unrecognized}); reader.ReadField(); {
		if reader.Tag == histogramStartTimestampTag {
			countStartTimestamp(output, reader.Integer)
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
