package harness

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/ingest/otlp/otlptest"
)

// Export sends points in one OTLP request until the node is available, and requires a full success.
func Export(t testing.TB, nodeURL string, points ...otlptest.Point) {
	t.Helper()
	var reply Reply
	WaitUntil(t, func() (err error) {
		reply, err = Send(http.MethodPost, nodeURL+ingest.OTLPPath, string(otlptest.MarshalRequest(points...)), "Content-Type", "application/x-protobuf")
		if reply.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("the export got 503: %s", reply.Body)
		}
		return err
	})
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	require.Empty(t, reply.Body)
}
