package node

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/exporter-toolkit/web"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
)

func TestRateLimitAnswersWritesWith503(t *testing.T) {
	path := filepath.Join(t.TempDir(), "web.yaml")
	require.NoError(t, os.WriteFile(path, []byte("rate_limit: {interval: 1h, burst: 1}\n"), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	var refusalCount atomic.Int32
	replaceRateLimitStatus(server, func(*http.Request) { refusalCount.Add(1) }, nil)
	defer server.Close()
	go func() {
		_ = web.Serve(listener, server, &web.FlagConfig{WebConfigFile: &path}, slog.New(slog.DiscardHandler))
	}()
	var statuses []int
	for _, endpoint := range []string{ingest.RemoteWritePath, ingest.RemoteWritePath, "/api/v1/query"} {
		response, err := http.Post("http://"+listener.Addr().String()+endpoint, "", nil)
		require.NoError(t, err)
		response.Body.Close()
		statuses = append(statuses, response.StatusCode)
	}
	require.Equal(t, []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusTooManyRequests}, statuses)
	require.EqualValues(t, 1, refusalCount.Load())
}

func TestInvalidWebConfigAnswersWritesWith503(t *testing.T) {
	path := filepath.Join(t.TempDir(), "web.yaml")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) })}
	var refusalCount atomic.Int32
	replaceRateLimitStatus(server, func(*http.Request) { refusalCount.Add(1) }, nil)
	defer server.Close()
	go func() {
		_ = web.Serve(listener, server, &web.FlagConfig{WebConfigFile: &path}, slog.New(slog.DiscardHandler))
	}()
	sendWrite := func() int {
		response, err := http.Post("http://"+listener.Addr().String()+ingest.OTLPPath, "", nil)
		require.NoError(t, err)
		response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusInternalServerError, sendWrite(), "the status of the node's own handler")
	require.NoError(t, os.WriteFile(path, []byte("unknown_key: 1\n"), 0o600))
	require.Equal(t, http.StatusServiceUnavailable, sendWrite())
	require.NoError(t, os.Remove(path))
	require.Equal(t, http.StatusServiceUnavailable, sendWrite())
	require.Zero(t, refusalCount.Load())
}

func TestEmptiedWebConfigClosesAnExposedListener(t *testing.T) {
	config, exposed := Config{WebConfigFile: filepath.Join(t.TempDir(), "web.yaml")}, &net.TCPAddr{IP: net.IPv4zero}
	require.NoError(t, os.WriteFile(config.WebConfigFile, []byte("basic_auth_users: {grafana: hash}\n"), 0o600))
	require.NoError(t, config.checkCredentials(t.Context(), exposed, false))
	require.NoError(t, os.Truncate(config.WebConfigFile, 0))
	require.ErrorIs(t, config.checkCredentials(t.Context(), exposed, true), errNoCredentials)
	require.NoError(t, config.checkCredentials(t.Context(), &net.TCPAddr{IP: net.IPv6loopback}, false))
}

func TestClientCertificatesDoNotProtectAListenerWithoutTLS(t *testing.T) {
	config, exposed := Config{WebConfigFile: filepath.Join(t.TempDir(), "web.yaml")}, &net.TCPAddr{IP: net.IPv4zero}
	require.NoError(t, os.WriteFile(config.WebConfigFile, []byte("tls_server_config: {client_auth_type: RequireAndVerifyClientCert}\n"), 0o600))
	require.NoError(t, config.checkCredentials(t.Context(), exposed, true))
	require.ErrorIs(t, config.checkCredentials(t.Context(), exposed, false), errNoCredentials)
}

func TestChangedClientAuthorityAppliesToOpenConnections(t *testing.T) {
	config := Config{WebConfigFile: filepath.Join(t.TempDir(), "web.yaml")}
	const webConfig = "tls_server_config: {client_auth_type: RequireAndVerifyClientCert, client_ca_file: ca.crt, min_version: TLS13, " +
		"cipher_suites: [TLS_AES_128_GCM_SHA256], curve_preferences: [X25519], key: secret}\n"
	require.NoError(t, os.WriteFile(config.WebConfigFile, []byte(webConfig), 0o600))
	replaceAuthority := func() *tls.ConnectionState {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(config.WebConfigFile), "ca.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
		return &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}
	}
	previous := replaceAuthority()
	require.NoError(t, config.checkClientCertificate(previous))
	require.NoError(t, config.checkClientCertificate(replaceAuthority()))
	require.Error(t, config.checkClientCertificate(previous))
}

func TestRequestDuringARewriteOfTheWebConfigIsRefused(t *testing.T) {
	config := Config{WebConfigFile: filepath.Join(t.TempDir(), "web.yaml")}
	writeUsers := func() {
		require.NoError(t, os.WriteFile(config.WebConfigFile, []byte("basic_auth_users: {user: hash}"), 0o600))
	}
	var errs []error
	server := &http.Server{BaseContext: func(net.Listener) context.Context { return t.Context() }}
	// The file is complete again between the check of the password and that of checkCredentials.
	server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if len(errs) == 0 {
			writeUsers()
		}
		errs = append(errs, config.checkCredentials(r.Context(), &net.TCPAddr{IP: net.IPv4zero}, false))
	})
	config.recordWebConfigVersion(server)
	server.BaseContext(nil)
	require.NoError(t, os.WriteFile(config.WebConfigFile, nil, 0o600))
	for range 2 {
		server.Handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	}
	require.ErrorIs(t, errs[0], errNoCredentials)
	require.NoError(t, errs[1])
}
