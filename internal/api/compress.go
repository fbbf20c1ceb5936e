package api

import (
	"math"
	"net/http"
	"net/netip"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"panedb/internal/matrix"
)

// minCompressedBytes is about what a connection sends without waiting for an acknowledgement.
const minCompressedBytes = 8 << 10

// compressResponses gzips large responses for the clients that accept it. The
// fastest level shrinks an answer threefold at 200 MB/s, which gains nothing on
// loopback (journal/json-encoding.md).
func compressResponses(handler http.HandlerFunc) http.HandlerFunc {
	// These options are valid.
	wrap, _ := gzhttp.NewWrapper(gzhttp.MinSize(minCompressedBytes), gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false))
	compressing := wrap(handler)
	return func(w http.ResponseWriter, r *http.Request) {
		if client, err := netip.ParseAddrPort(r.RemoteAddr); err == nil && client.Addr().IsLoopback() {
			handler(w, r)
		} else {
			compressing(w, r)
		}
	}
}

// acceptsCompression reports whether compressResponses would compress what is written to w.
// It leaves a response that has its own Content-Encoding as it is.
func acceptsCompression(w http.ResponseWriter) bool {
	switch w.(type) {
	case *gzhttp.GzipResponseWriter, gzhttp.GzipResponseWriterWithCloseNotify:
		return true
	}
	return false
}

// minPointzipRows is needed because pointzip codes the times of a row against an earlier row.
const minPointzipRows = 4

// suitsPointzip reports whether a sample of the rows is mostly the digits of changing
// fractions. The general compressor is better at integers, constants and labels.
func suitsPointzip(m *matrix.Matrix) bool {
	const sampledRowCount, pointBytes = 8, 16
	if m.RowCount() < minPointzipRows || m.Histograms != nil {
		return false
	}
	excessBytes := 0
	for row := 0; row < m.RowCount(); row += max(m.RowCount()/sampledRowCount, 1) {
		excessBytes -= int(m.Labels[row].ByteSize())
		previous := 0.0
		for _, point := range m.Row(row) {
			switch {
			case matrix.IsAbsent(point):
				continue
			case point != previous && point != math.Trunc(point):
				excessBytes += pointBytes
			default:
				excessBytes -= pointBytes
			}
			previous = point
		}
	}
	return excessBytes > 0
}
