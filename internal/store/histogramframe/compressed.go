package histogramframe

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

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

// AppendCompressed is Append in the form that every block format allows. Compressed with
// zstd, it holds for each sample | histogram blob |, or | empty blob | float64 |.
func AppendCompressed(output []byte, values []float64, histograms [][]byte) []byte {
	encoder := frameEncoderPool.Get().(*wire.Encoder)
	defer frameEncoderPool.Put(encoder)
	encoder.Bytes = encoder.Bytes[:0]
	for index, encoded := range histograms {
		encoder.Blob(encoded)
		if encoded == nil {
			encoder.Float64(values[index])
		}
	}
	return getCompressor().EncodeAll(encoder.Bytes, output)
}

// decodeCompressed fills values and histograms from the samples in ranges.
func decodeCompressed(payload []byte, ranges []codec.Range, values []float64, histograms [][]byte) error {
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
