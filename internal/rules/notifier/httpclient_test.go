package notifier

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingConn discards what is written to it once isStalled is set.
type stallingConn struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		return io.Discard.Write(data)
	}
	return c.Conn.Write(data)
}

func TestStalledHTTP2ConnectionIsReplaced(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client := newHTTPClient(250 * time.Millisecond)
	defer client.CloseIdleConnections()
	transport := client.Transport.(*http.Transport)
	var newest atomic.Pointer[stallingConn]
	dial := transport.DialContext
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		wrapped := &stallingConn{Conn: connection}
		newest.Store(wrapped)
		return wrapped, err
	}
	isAnswered := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil) // The URL is valid.
		response, err := client.Do(request)
		return err == nil && response.Body.Close() == nil && response.ProtoMajor == 2
	}
	require.Eventually(t, isAnswered, 30*time.Second, time.Millisecond)
	newest.Load().isStalled.Store(true)
	require.Eventually(t, isAnswered, 30*time.Second, time.Millisecond)
}
