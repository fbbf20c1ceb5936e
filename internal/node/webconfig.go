package node

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"

	"github.com/prometheus/exporter-toolkit/web"
	"go.yaml.in/yaml/v3"

	"panedb/internal/errid"
	"panedb/internal/ingest"
)

var errNoCredentials = errid.Define("credentials-not-configured", errid.Unavailable)

func isWritePath(path string) bool {
	return path == ingest.RemoteWritePath || path == ingest.OTLPPath || path == ingest.TextImportPath
}

// allowedClients is the part of --web-config-file that authenticates clients.
type allowedClients struct {
	Users map[string]string `yaml:"basic_auth_users"`
	TLS   struct {
		ClientAuth string   `yaml:"client_auth_type"`
		Names      []string `yaml:"client_allowed_sans"`
	} `yaml:"tls_server_config"`
}

func (c Config) readAllowedClients() (clients allowedClients, err error) {
	content, err := os.ReadFile(c.WebConfigFile)
	if err == nil {
		err = yaml.Unmarshal(content, &clients)
	}
	return clients, err
}

// checkClientCertificate applies client_allowed_sans to a request. web.Serve applies it only
// to full handshakes, which an open connection and a resumed session do not repeat.
func (c Config) checkClientCertificate(state *tls.ConnectionState) error {
	if state == nil || len(state.PeerCertificates) == 0 {
		return nil
	}
	clients, err := c.readAllowedClients()
	if err != nil || clients.TLS.Names == nil {
		return err
	}
	allowed := web.TLSConfig{ClientAllowedSans: clients.TLS.Names}
	return allowed.VerifyPeerCertificate([][]byte{state.PeerCertificates[0].Raw}, nil)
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
func replaceRateLimitStatus(server *http.Server, reportRefusal func(*http.Request)) {
	server.BaseContext = func(net.Listener) context.Context {
		limited := server.Handler
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isWritePath(r.URL.Path) {
				ingest.SetWrittenHeaders(w.Header(), 0, 0)
				w = retryableWriter{w, func() { reportRefusal(r) }}
			}
			limited.ServeHTTP(w, r)
		})
		return context.Background()
	}
}

type retryableWriter struct {
	http.ResponseWriter
	reportRefusal func()
}

func (w retryableWriter) WriteHeader(status int) {
	if status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
		status = http.StatusServiceUnavailable
		w.reportRefusal()
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (w retryableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
