package ingest

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/snappyblock"
	"panedb/internal/sliceutil"
	"panedb/internal/watermark"
)

// The values of Content-Encoding.
const (
	encodingIdentity = "identity"
	encodingSnappy   = "snappy"
	encodingZstd     = "zstd"
	encodingGzip     = "gzip"
)

var supportedEncodings = []string{encodingSnappy, encodingZstd, encodingGzip, encodingIdentity}

const minReadBytes = 16 << 10

// readBody sets r.batch.Buffer to the decompressed body of httpRequest.
func (r *request) readBody(writer http.ResponseWriter, httpRequest *http.Request, defaultEncoding string) (err error) {
	encoding := strings.ToLower(strings.TrimSpace(httpRequest.Header.Get("Content-Encoding")))
	if encoding == "" {
		encoding = defaultEncoding
	}
	if !slices.Contains(supportedEncodings, encoding) {
		return ErrUnsupportedFormat.Errorf("Content-Encoding %.64q is not one of %s", encoding, strings.Join(supportedEncodings, ", "))
	}
	limit := r.service.config.Limits.MaxRequestBytes
	destination := &r.body
	r.encoding, r.isRestorable = encoding, encoding == encodingSnappy
	if encoding == encodingIdentity {
		r.acquireBuffer()
		destination = &r.batch.Buffer
	}
	if httpRequest.ContentLength <= limit {
		*destination, err = r.receiveBody(writer, (*destination)[:0], httpRequest, limit+1)
	}
	r.receivedAt = watermark.MonotonicNow()
	switch {
	case r.batch.Err() != nil:
		return r.batch.Err()
	case max(httpRequest.ContentLength, int64(len(*destination))) > limit:
		return batch.ErrRequestTooLarge.Errorf("the request body is larger than %s, which is %d bytes", FlagMaxRequestBytes, limit)
	case err != nil:
		// The data may be valid, so the sender must not drop it.
		r.hasIncompleteBody = true
		return ErrUnavailable.Errorf("the request body was not received: %w", err)
	case encoding == encodingIdentity:
		return nil
	}
	return r.decompressBody()
}

func (r *request) receiveBody(writer http.ResponseWriter, buffer []byte, httpRequest *http.Request, limit int64) ([]byte, error) {
	// A small request must not count as a large one because of the buffer that it reuses.
	if int64(cap(buffer)) > max(smallUploadBytes/2, 4*httpRequest.ContentLength) {
		buffer = nil
	}
	r.reservation.startUpload(writer)
	defer r.reservation.finishUpload()
	return r.readUpTo(buffer, r.reservation.attempt, limit)
}

// readUpTo reads up to limit bytes of source into the memory of buffer. It charges the
// capacity as the bytes arrive, so a declared length alone reserves nothing.
func (r *request) readUpTo(buffer []byte, source io.Reader, limit int64) ([]byte, error) {
	if int64(cap(buffer)) > r.service.memory.limit/smallRequestDivisor/2 {
		buffer = nil
	}
	if !r.batch.Charge(cap(buffer)) {
		return buffer, r.batch.Err()
	}
	for int64(len(buffer)) < limit {
		if len(buffer) == cap(buffer) {
			growth := max(len(buffer)/2, minReadBytes)
			if !r.batch.Charge(growth) {
				return buffer, r.batch.Err()
			}
			buffer = append(make([]byte, 0, len(buffer)+growth), buffer...)
		}
		size, err := source.Read(buffer[len(buffer):min(int64(cap(buffer)), limit)])
		buffer = buffer[:len(buffer)+size]
		if err == io.EOF {
			break
		}
		if err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}

func (r *request) decompressBody() error {
	r.acquireBuffer()
	output, encoding, limit := &r.batch, r.encoding, r.service.config.Limits.MaxDecompressedBytes
	var size int
	var err error
	switch encoding {
	case encodingSnappy:
		size, err = snappy.DecodedLen(r.body)
		if err == nil && int64(size) <= limit && output.Charge(size) {
			output.Buffer, err = snappyblock.Decode(sliceutil.Resize(output.Buffer, size), r.body)
		}
	case encodingZstd:
		size, err = r.decompressZstd(limit)
	case encodingGzip:
		var reader *gzip.Reader
		if reader, err = gzip.NewReader(bytes.NewReader(r.body)); err == nil {
			output.Buffer, err = r.readUpTo(output.Buffer[:0], reader, limit+1)
			size = len(output.Buffer)
		}
	}
	switch {
	case int64(size) > limit || errors.Is(err, zstd.ErrDecoderSizeExceeded) || errors.Is(err, zstd.ErrWindowSizeExceeded):
		return batch.ErrRequestTooLarge.Errorf("the body, decompressed as %s, is larger than %s, which is %d bytes",
			encoding, FlagMaxDecompressedBytes, limit)
	case err != nil && output.Err() == nil:
		return batch.ErrMalformedRequest.Errorf("the body is not compressed with %s: %v", encoding, err)
	}
	return output.Err()
}
