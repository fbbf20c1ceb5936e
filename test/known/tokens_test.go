package known

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Prometheus drops its batch after a 401, and repeats it after a 503.
func TestTokenThatReachesTheSenderBeforeTheNodeGets401(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "write-token-file": harness.WriteFile(t, "token", "old")}).URLs()[0]
	sendSample := func(token string) int {
		reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/import/prometheus", "load 1\n", "Authorization", "Bearer "+token)
		require.NoError(t, err)
		return reply.Status
	}
	require.Equal(t, http.StatusNoContent, sendSample("old"))
	expectBug(t, http.StatusServiceUnavailable, http.StatusUnauthorized, sendSample("new"))
}
