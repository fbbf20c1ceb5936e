// Package clients tests a cluster with the programs and libraries that users run.
package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// startNode starts a single node and returns its URL.
func startNode(t *testing.T) string {
	return harness.StartCluster(t, 1, map[string]any{"partitions": 4}).Nodes[0].URL
}

// serveMetrics starts a scrape target with constant content.
func serveMetrics(t *testing.T, text string) *url.URL {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }))
	t.Cleanup(server.Close)
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	return address
}
