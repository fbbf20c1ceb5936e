package store

import (
	"bytes"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/record"
)

// encodeHistogram returns the form that Prometheus's write-ahead log uses.
func encodeHistogram(value *histogram.FloatHistogram) []byte {
	buffer := encoding.Encbuf{B: make([]byte, 0, 64+8*(len(value.PositiveBuckets)+len(value.NegativeBuckets)+len(value.CustomValues)))}
	record.EncodeFloatHistogram(&buffer, value)
	return buffer.Get()
}

func decodeHistogram(encoded []byte) (*histogram.FloatHistogram, error) {
	buffer, value := encoding.Decbuf{B: encoded}, new(histogram.FloatHistogram)
	record.DecodeFloatHistogram(&buffer, value)
	if buffer.Err() != nil {
		return nil, ErrCorrupt.Errorf("stored histogram: %w", buffer.Err())
	}
	return value, nil
}

// areHistogramsEquivalent compares two results of encodeHistogram, either of which may be nil. It ignores
// empty buckets and a counter's reset hint, which Prometheus's chunks change.
func areHistogramsEquivalent(first, second []byte) bool {
	if isEqual := bytes.Equal(first, second); isEqual || first == nil || second == nil {
		return isEqual
	}
	normalize := func(encoded []byte) []byte {
		value, err := decodeHistogram(encoded)
		if err != nil || value.Validate() != nil {
			return encoded
		}
		if value.CounterResetHint != histogram.GaugeType {
			value.CounterResetHint = histogram.UnknownCounterReset
		}
		return encodeHistogram(value.Compact(0))
	}
	return bytes.Equal(normalize(first), normalize(second))
}
