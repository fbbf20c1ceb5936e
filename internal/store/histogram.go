package store

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/record"

	"panedb/internal/store/codec"
	"panedb/internal/wire"
)

// The constructors fail only for invalid options, and start no goroutine without a stream.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// frameEncoderPool holds the buffers of uncompressed frames. A new one for each frame makes garbage faster than a busy node collects it.
var frameEncoderPool = sync.Pool{New: func() any { return new(wire.Encoder) }}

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

// encodeHistogramFrame returns the payload of an opaque frame. Compressed with
// zstd, it holds for each sample | histogram blob |, or | empty blob | float64 |.
func encodeHistogramFrame(values []float64, histograms [][]byte) []byte {
	encoder := frameEncoderPool.Get().(*wire.Encoder)
	defer frameEncoderPool.Put(encoder)
	encoder.Bytes = encoder.Bytes[:0]
	for index, encoded := range histograms {
		encoder.Blob(encoded)
		if encoded == nil {
			encoder.Float64(values[index])
		}
	}
	return getCompressor().EncodeAll(encoder.Bytes, nil)
}

// decodeHistogramFrame fills values and histograms from the samples in ranges.
func decodeHistogramFrame(payload []byte, ranges []codec.Range, values []float64, histograms [][]byte) error {
	data, err := getDecompressor().DecodeAll(payload, nil)
	if err != nil {
		return fmt.Errorf("histogram frame: %w", err)
	}
	decoder := wire.NewDecoder(data)
	for index, count := 0, 0; count < len(values); index++ {
		value, encoded := 0.0, decoder.Blob()
		if len(encoded) == 0 {
			value, encoded = decoder.Float64(), nil
		}
		if index == ranges[0].To {
			ranges = ranges[1:]
		}
		if index >= ranges[0].From {
			if 2*len(values) < codec.MaxFrameLength { // A few samples must not retain their frame.
				encoded = bytes.Clone(encoded)
			}
			values[count], histograms[count] = value, encoded
			count++
		}
	}
	return decoder.Err()
}
