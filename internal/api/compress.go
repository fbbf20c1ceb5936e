package api

import (
	"net/http"
	"net/netip"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"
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
