package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// startLimitedServer allows 16 connections, and 128 KiB of long headers. A request for /hold ends with the test.
func startLimitedServer(t *testing.T) (dial func() net.Conn) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/hold" {
			_ = http.NewResponseController(w).Flush()
			<-t.Context().Done()
		}
	}))
	limiter := NewConnectionLimiter(server.Listener, 16*connectionBytes*connectionMemoryDivisor)
	server.Listener, server.Config.ConnState = limiter, limiter.TrackState
	server.Start()
	t.Cleanup(server.Close)
	return func() net.Conn {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
}

// postRequest returns nil once the response has begun.
func postRequest(connection net.Conn, path string, headerBytes, bodyBytes int) error {
	request, _ := http.NewRequest(http.MethodPost, "http://test"+path, strings.NewReader(strings.Repeat("b", bodyBytes)))
	request.Header.Set("X-Long", strings.Repeat("h", headerBytes))
	if err := request.Write(connection); err != nil {
		return err
	}
	_, err := http.ReadResponse(bufio.NewReader(connection), request) //nolint:bodyclose // Closing it would wait for /hold to end.
	return err
}

func TestLongHeadersShareTheirMemory(t *testing.T) {
	dial := startLimitedServer(t)
	reused := dial()
	for range 5 { // A finished request holds nothing, and its body never counts.
		require.NoError(t, postRequest(reused, "/", 100<<10, 1<<20))
	}
	require.NoError(t, postRequest(reused, "/hold", 100<<10, 0))
	require.Error(t, postRequest(dial(), "/", 100<<10, 0))
	require.NoError(t, postRequest(dial(), "/", 1<<10, 1<<20))
}

func TestNewConnectionDisplacesTheOldestInactiveOne(t *testing.T) {
	dial := startLimitedServer(t)
	for range 14 {
		require.NoError(t, postRequest(dial(), "/hold", 0, 0))
	}
	older, newer := dial(), dial()
	require.NoError(t, postRequest(dial(), "/hold", 0, 0))
	require.Error(t, postRequest(older, "/", 0, 0))
	require.NoError(t, postRequest(newer, "/hold", 0, 0))
	require.Error(t, postRequest(dial(), "/", 0, 0), "all connections are in handlers")
}
