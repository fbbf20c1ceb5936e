package node

import (
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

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
	replaceRateLimitStatus(server, func(*http.Request) { refusalCount.Add(1) })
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

func TestEmptiedWebConfigClosesAnExposedListener(t *testing.T) {
	config, exposed := Config{WebConfigFile: filepath.Join(t.TempDir(), "web.yaml")}, &net.TCPAddr{IP: net.IPv4zero}
	require.NoError(t, os.WriteFile(config.WebConfigFile, []byte("basic_auth_users: {grafana: hash}\n"), 0o600))
	require.NoError(t, config.checkCredentials(exposed))
	require.NoError(t, os.Truncate(config.WebConfigFile, 0))
	require.ErrorIs(t, config.checkCredentials(exposed), errNoCredentials)
	require.NoError(t, config.checkCredentials(&net.TCPAddr{IP: net.IPv6loopback}))
}
