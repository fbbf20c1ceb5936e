package partition

import (
	"iter"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/sliceutil"
	"panedb/internal/wire"
)

// The format of a native histogram in commands and peer messages:
//
//	histogram = resetHint:byte schema:varint zeroThreshold zeroCount count sum side side floats
//	side      = count (offset:varint length)* floats       positive, then negative
//	floats    = count values                               the last one holds the custom bounds

// EncodeHistograms appends the non-nil elements of samples with their indexes.
func EncodeHistograms(encoder *wire.Encoder, samples []*histogram.FloatHistogram) {
	count := 0
	for _, sample := range samples {
		if sample != nil {
			count++
		}
	}
	encoder.Count(count)
	for index, sample := range samples {
		if sample != nil {
			encoder.Count(index)
			encodeHistogram(encoder, sample)
		}
	}
}

// DecodeHistograms returns nil, or a new slice of sampleCount elements.
func DecodeHistograms(decoder *wire.Decoder, sampleCount int) []*histogram.FloatHistogram {
	var samples []*histogram.FloatHistogram
	for index, sample := range IterateHistograms(decoder, sampleCount) {
		if samples == nil {
			samples = make([]*histogram.FloatHistogram, sampleCount)
		}
		samples[index] = sample
	}
	return samples
}

// IterateHistograms decodes the output of EncodeHistograms one histogram at a time, and leaves
// an error in decoder. The indexes ascend, and are below sampleCount.
func IterateHistograms(decoder *wire.Decoder, sampleCount int) iter.Seq2[int, *histogram.FloatHistogram] {
	return func(yield func(int, *histogram.FloatHistogram) bool) {
		var minIndex uint64
		for range decoder.Count() {
			index := decoder.Uvarint()
			if index < minIndex || index >= uint64(sampleCount) {
				decoder.Failf("histogram at index %d of %d samples, expected an index of at least %d", index, sampleCount, minIndex)
				return
			}
			if sample := decodeHistogram(decoder); decoder.Err() != nil || !yield(int(index), sample) {
				return
			}
			minIndex = index + 1
		}
	}
}

func encodeHistogram(encoder *wire.Encoder, sample *histogram.FloatHistogram) {
	encoder.Byte(byte(sample.CounterResetHint))
	encoder.Varint(int64(sample.Schema))
	encoder.Float64s([]float64{sample.ZeroThreshold, sample.ZeroCount, sample.Count, sample.Sum})
	encodeSpans(encoder, sample.PositiveSpans)
	encodeFloats(encoder, sample.PositiveBuckets)
	encodeSpans(encoder, sample.NegativeSpans)
	encodeFloats(encoder, sample.NegativeBuckets)
	encodeFloats(encoder, sample.CustomValues)
}

func decodeHistogram(decoder *wire.Decoder) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		CounterResetHint: histogram.CounterResetHint(decoder.Byte()),
		Schema:           int32(decoder.Varint()),
		ZeroThreshold:    decoder.Float64(),
		ZeroCount:        decoder.Float64(),
		Count:            decoder.Float64(),
		Sum:              decoder.Float64(),
		PositiveSpans:    decodeSpans(decoder),
		PositiveBuckets:  decodeFloats(decoder),
		NegativeSpans:    decodeSpans(decoder),
		NegativeBuckets:  decodeFloats(decoder),
		CustomValues:     decodeFloats(decoder),
	}
}

func encodeSpans(encoder *wire.Encoder, spans []histogram.Span) {
	encoder.Count(len(spans))
	for _, span := range spans {
		encoder.Varint(int64(span.Offset))
		encoder.Uvarint(uint64(span.Length))
	}
}

func decodeSpans(decoder *wire.Decoder) []histogram.Span {
	spans := sliceutil.Resize[histogram.Span](nil, decoder.Count())
	for index := range spans {
		spans[index] = histogram.Span{Offset: int32(decoder.Varint()), Length: uint32(decoder.Uvarint())}
	}
	return spans
}

func encodeFloats(encoder *wire.Encoder, values []float64) {
	encoder.Count(len(values))
	encoder.Bytes = appendValues(encoder.Bytes, values)
}

func decodeFloats(decoder *wire.Decoder) []float64 {
	values := sliceutil.Resize[float64](nil, decodeValueCount(decoder))
	decodeValues(decoder, values)
	return values
}
