package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/exporter-toolkit/web"
	"go.yaml.in/yaml/v3"

	"panedb/internal/api"
	"panedb/internal/errid"
	"panedb/internal/ingest"
)

var errNoCredentials = errid.Define("credentials-not-configured", errid.Unavailable)

func isWritePath(path string) bool {
	return path == ingest.RemoteWritePath || path == ingest.OTLPPath || path == ingest.TextImportPath || path == ingest.JSONImportPath
}

// allowedClients is the part of --web-config-file that authenticates clients.
type allowedClients struct {
	Users map[string]string `yaml:"basic_auth_users"`
	TLS   web.TLSConfig     `yaml:"tls_server_config"`
}

func (c Config) readAllowedClients() (clients allowedClients, err error) {
	content, err := os.ReadFile(c.WebConfigFile)
	if err == nil {
		err = yaml.Unmarshal(content, &clients)
	}
	return clients, err
}

// checkClientCertificate applies the current policy for client certificates to a request. web.Serve
// applies it only to full handshakes, which an open connection and a resumed session do not repeat.
func (c Config) checkClientCertificate(state *tls.ConnectionState) error {
	if state == nil {
		return nil
	}
	clients, err := c.readAllowedClients()
	if err != nil {
		return err
	}
	policy, chain := clients.TLS, state.PeerCertificates
	if len(chain) == 0 {
		if strings.HasPrefix(policy.ClientAuth, "Require") {
			return fmt.Errorf("the connection has no client certificate, and client_auth_type is %s", policy.ClientAuth)
		}
		return nil
	}
	if strings.Contains(policy.ClientAuth, "Verify") {
		policy.SetDirectory(filepath.Dir(c.WebConfigFile))
		if err := verifyClientChain(chain, policy); err != nil {
			return err
		}
	}
	if policy.ClientAllowedSans == nil {
		return nil
	}
	return policy.VerifyPeerCertificate([][]byte{chain[0].Raw}, nil)
}

// verifyClientChain verifies chain as a handshake does. Without a client CA, it uses the system's roots.
func verifyClientChain(chain []*x509.Certificate, policy web.TLSConfig) (err error) {
	options := x509.VerifyOptions{Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, certificate := range chain[1:] {
		options.Intermediates.AddCert(certificate)
	}
	authorities := []byte(policy.ClientCAsText)
	if policy.ClientCAs != "" {
		if authorities, err = os.ReadFile(policy.ClientCAs); err != nil {
			return err
		}
	}
	if policy.ClientCAs != "" || policy.ClientCAsText != "" {
		options.Roots = x509.NewCertPool()
		options.Roots.AppendCertsFromPEM(authorities)
	}
	_, err = chain[0].Verify(options)
	return err
}

type webConfigVersionKey struct{}

// getWebConfigVersion returns a text that changes with every write to --web-config-file. It is empty if the tokens alone protect the node.
func (c Config) getWebConfigVersion() string {
	if c.WebConfigFile == "" || c.Tokens.Read != nil && c.Tokens.Write != nil {
		return ""
	}
	info, err := os.Stat(c.WebConfigFile)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(info.Size(), info.ModTime().UnixNano())
}

// recordWebConfigVersion follows replaceRateLimitStatus. It gives each request the version of the file from before web.Serve reads that.
func (c Config) recordWebConfigVersion(server *http.Server) {
	wrapHandler := server.BaseContext
	server.BaseContext = func(listener net.Listener) context.Context {
		ctx := wrapHandler(listener)
		inner := server.Handler
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if version := c.getWebConfigVersion(); version != "" {
				r = r.WithContext(context.WithValue(r.Context(), webConfigVersionKey{}, version))
			}
			inner.ServeHTTP(w, r)
		})
		return ctx
	}
}

// checkCredentials repeats the check of validateListener, because --web-config-file is read for each request.
func (c Config) checkCredentials(ctx context.Context, address net.Addr, isTLS bool) error {
	if address.(*net.TCPAddr).IP.IsLoopback() || c.AllowAnonymous {
		return nil
	} else if !c.hasCredentials(isTLS) {
		return errNoCredentials.Errorf("--web-config-file no longer has users, or client certificates for a listener that started with TLS, and --listen is not a loopback address")
	} else if version, isRecorded := ctx.Value(webConfigVersionKey{}).(string); isRecorded && version != c.getWebConfigVersion() {
		// web.Serve may have read the file while it was empty, and checked no password.
		return errNoCredentials.Errorf("--web-config-file has changed during the request; repeat it")
	}
	return nil
}

// replaceRateLimitStatus makes server answer a write with 503 where rate_limit of --web-config-file
// gives 429, which Prometheus drops, and where an invalid file gives 500, which OTLP senders drop. web.Serve
// wraps the handler just before it serves, and BaseContext is the only hook between that and the first connection.
func replaceRateLimitStatus(server *http.Server, reportRefusal, reportUnauthorized func(*http.Request)) {
	inner := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if retryable, isWrite := w.(retryableWriter); isWrite {
			w = retryable.ResponseWriter // The node's own replies keep their status.
		}
		inner.ServeHTTP(w, r)
	})
	server.BaseContext = func(net.Listener) context.Context {
		limited := server.Handler
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			isWrite := isWritePath(api.ResolvePath(r.URL.Path))
			if isWrite {
				ingest.SetWrittenHeaders(w.Header(), 0, 0)
				w = retryableWriter{w, func() { reportRefusal(r) }}
			}
			limited.ServeHTTP(w, r)
			// The checks of passwords and of tokens both set this header, whatever their status.
			if isWrite && w.Header().Get("WWW-Authenticate") != "" {
				reportUnauthorized(r)
			}
		})
		return context.Background()
	}
}

type retryableWriter struct {
	http.ResponseWriter
	reportRefusal func()
}

func (w retryableWriter) WriteHeader(status int) {
	if status == http.StatusTooManyRequests { // One node's invalid file must not hold the watermark, which such a report does without a bound.
		w.reportRefusal()
	}
	if status == http.StatusTooManyRequests || status == http.StatusInternalServerError {
		w.Header().Set("Retry-After", "1")
		status = http.StatusServiceUnavailable
	}
	w.ResponseWriter.WriteHeader(status)
}
