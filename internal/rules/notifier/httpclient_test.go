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

// An ingress that redirects to HTTPS answers a POST with status 308, and a GET with 308 or 301.
func TestAlertsAndStatusAreReadThroughARedirect(t *testing.T) {
	for _, statusForGet := range []int{http.StatusPermanentRedirect, http.StatusMovedPermanently} {
		f := newFixture(t, 1, "Critical", "Warning")
		target := f.alertmanagers[0].URL
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, target+r.URL.RequestURI(), map[string]int{http.MethodGet: statusForGet, http.MethodPost: http.StatusPermanentRedirect}[r.Method])
		}))
		t.Cleanup(proxy.Close)
		f.alertmanagers[0].URL, f.config.AlertmanagerURLs = proxy.URL, []string{proxy.URL}
		f.rules[0].toggleAlert("critical", 0, 45)
		f.rules[1].toggleAlert("warning", 60, 80)
		f.seconds.Store(500)
		f.Dispatch()
		f.waitForDelivery(0)
		f.alertmanagers[0].listWarningAsInhibited("route: {group_wait: 20s, group_interval: 6m}")
		require.NoError(t, f.getSender(0).extendInhibitedFirings(t.Context()), "status %d", statusForGet)
		require.Equal(t, []string{"warning 500(60)..910(80)"}, f.takeDelivered(0), "status %d", statusForGet)
	}
}
