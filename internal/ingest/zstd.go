package ingest

import (
	"bytes"

	"github.com/klauspost/compress/zstd"

	"panedb/internal/sliceutil"
)

const (
	// zstdSpareBytes of capacity let the decoder use its faster copies.
	zstdSpareBytes = 64
	// The windows of the stream decoders are not charged, so they are few and bounded:
	// by the window that RFC 8878 recommends, or a share of the write memory.
	zstdStreamCount    = 2
	minZstdWindowBytes = 8 << 20
	zstdWindowDivisor  = 8
)

// zstdDecoders decompress bodies without allocating output that is not reserved.
type zstdDecoders struct {
	// bounded never writes past the capacity that it is given.
	bounded *zstd.Decoder
	streams chan *zstd.Decoder
}

func newZstdDecoders(limits Limits) zstdDecoders {
	// These decoders start no goroutine, and their options cannot fail.
	decoders := zstdDecoders{streams: make(chan *zstd.Decoder, zstdStreamCount)}
	decoders.bounded, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
	maxWindow := uint64(max(limits.MaxInFlightBytes/zstdWindowDivisor, minZstdWindowBytes))
	for range zstdStreamCount {
		stream, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxMemory(maxWindow))
		decoders.streams <- stream
	}
	return decoders
}

// decodeSized decompresses a body of a known output size into the memory of buffer.
func (d zstdDecoders) decodeSized(body, buffer []byte, size int) (output []byte, ok bool) {
	buffer = sliceutil.Resize(buffer[:0], size+zstdSpareBytes)
	decoded, err := d.bounded.DecodeAll(body, buffer[:0:len(buffer)])
	return buffer[:copy(buffer, decoded)], err == nil && len(decoded) == size
}

// decompressZstd returns the size of the output, or a size above limit.
func (r *request) decompressZstd(limit int64) (size int, err error) {
	output, decoders := &r.batch, r.service.zstdDecoders
	var header zstd.Header
	if header.Decode(r.body) == nil && header.HasFCS {
		size = int(min(header.FrameContentSize, uint64(limit)+1))
		if int64(size) > limit || !output.Charge(size) {
			return size, nil
		}
		output.Buffer, r.isRestorable = decoders.decodeSized(r.body, output.Buffer, size)
		if r.isRestorable {
			return size, nil
		}
	}
	// The size is not declared, more frames follow, or the body is malformed.
	stream := <-decoders.streams
	defer func() {
		_ = stream.Reset(nil) // It only releases the body.
		decoders.streams <- stream
	}()
	if err := stream.Reset(bytes.NewReader(r.body)); err != nil {
		return 0, err
	}
	output.Buffer, err = r.readUpTo(output.Buffer[:0], stream, limit+1)
	return len(output.Buffer), err
}
