package notifier

import (
	"fmt"
	"net"
	"net/http"
	"time"

	"panedb/internal/rpc"
)

const (
	// http2PingTimeout is the silence after which an HTTP/2 connection is pinged, and then after which it is closed.
	http2PingTimeout = 10 * time.Second
	maxRedirects     = 10
)

// NewHTTPClient returns the client for Config.HTTPClient.
func NewHTTPClient() *http.Client { return newHTTPClient(http2PingTimeout) }

func newHTTPClient(pingTimeout time.Duration) *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = laneCount
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	// Without the timeout, the kernel delivers a request of an isolated node long after another has taken its rules over.
	transport.DialContext = (&net.Dialer{Control: rpc.SetUserTimeout}).DialContext
	return &http.Client{Transport: transport, CheckRedirect: checkRedirect}
}

// checkRedirect refuses a redirect that changes the method, and so drops the alerts: Alertmanager answers its GET with status 200.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	if next.Method != previous[0].Method {
		return fmt.Errorf("status %d redirects without the alerts; set --alertmanager-url to %s", next.Response.StatusCode, next.URL.Redacted())
	} else if len(previous) >= maxRedirects {
		return fmt.Errorf("over %d redirects", maxRedirects)
	}
	return nil
}
