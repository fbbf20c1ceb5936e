package harness

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/ingest/otlp/otlptest"
)

// Export sends points in one OTLP request until the node is available, and requires a full success.
func Export(t testing.TB, nodeURL string, points ...otlptest.Point) {
	t.Helper()
	reply := SendUntilAvailable(t, http.MethodPost, nodeURL+ingest.OTLPPath, string(otlptest.MarshalRequest(points...)), "Content-Type", "application/x-protobuf")
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	require.Empty(t, reply.Body)
}
