package node

import (
	"context"
	"net"
	"net/http"

	"panedb/internal/errid"
	"panedb/internal/ingest"
)

var errNoCredentials = errid.Define("credentials-not-configured", errid.Unavailable)

func isWritePath(path string) bool {
	return path == ingest.RemoteWritePath || path == ingest.OTLPPath || path == ingest.TextImportPath
}

// checkCredentials repeats the check of validateListener, because --web-config-file is read for each request.
func (c Config) checkCredentials(address net.Addr) error {
	if address.(*net.TCPAddr).IP.IsLoopback() || c.AllowAnonymous || c.hasCredentials() {
		return nil
	}
	return errNoCredentials.Errorf("--web-config-file no longer has users or client certificates, and --listen is not a loopback address")
}

// replaceRateLimitStatus makes server answer a write with 503 where rate_limit of --web-config-file
// gives 429, which Prometheus drops. web.Serve wraps the handler just before it serves, and
// BaseContext is the only hook between that and the first connection.
func replaceRateLimitStatus(server *http.Server) {
	server.BaseContext = func(net.Listener) context.Context {
		limited := server.Handler
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isWritePath(r.URL.Path) {
				ingest.SetWrittenHeaders(w.Header(), 0, 0)
				w = retryableWriter{w}
			}
			limited.ServeHTTP(w, r)
		})
		return context.Background()
	}
}

type retryableWriter struct{ http.ResponseWriter }

func (w retryableWriter) WriteHeader(status int) {
	if status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
		status = http.StatusServiceUnavailable
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (w retryableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
