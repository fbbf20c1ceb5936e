package dataadmin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestDeletionThatARemovedNodeRefusesDeletesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, map[string]any{"partitions": 2})
	removedURL, memberURL, timestamp := cluster.URLs()[3], cluster.URLs()[0], time.Now().Add(-time.Minute).UnixMilli()
	harness.Import(t, memberURL, fmt.Sprintf("load 7 %d\n", timestamp))
	post := func(address, body string) harness.Reply {
		reply, err := harness.Send(http.MethodPost, address, body, "Authorization", "Bearer "+cluster.AdminToken)
		require.NoError(t, err)
		return reply
	}
	for _, operation := range []string{"drain", "remove"} {
		harness.WaitUntil(t, func() error {
			_, err := harness.RunCommand(t, cluster, "node", operation, "4")
			return err
		})
	}
	harness.WaitUntil(t, func() error {
		if reply, err := harness.Send(http.MethodGet, removedURL+"/-/ready", ""); !strings.Contains(reply.Body, "node-removed") {
			return fmt.Errorf("node 4 has not learned of its removal: %q, %w", reply.Body, err)
		}
		return nil
	})
	require.Contains(t, post(removedURL+"/api/v1/admin/tsdb/delete_series?match[]=load", "").Body, "node-removed")
	// A second deletion returns after an epoch that would include the first.
	require.Equal(t, http.StatusNoContent, post(memberURL+"/api/v1/admin/tsdb/delete_series?match[]=other", "").Status)
	require.Equal(t, map[string]float64{"{}": 7}, harness.Query(t, memberURL, "sum(load)", timestamp))
}
