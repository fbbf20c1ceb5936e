package known

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Nodes 4 and 5 share partitions, and the metadata group on the other three keeps running.
func TestDemotedReplicaDoesNotStandInBesideAWorkingCoordinator(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 5, map[string]any{"partitions": 10})
	var scrape strings.Builder
	for host := range 200 {
		fmt.Fprintf(&scrape, "up{instance=\"%d\"} 1\n", host)
	}
	cluster.Nodes[3].Kill()
	time.Sleep(20 * time.Second) // four times the timeout of a demotion
	harness.Import(t, cluster.URLs()[0], scrape.String())
	cluster.Nodes[4].Kill()
	require.NoError(t, cluster.Nodes[3].Start())
	isAcknowledged := false
	for deadline := time.Now().Add(20 * time.Second); !isAcknowledged && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		reply, err := harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import/prometheus", scrape.String())
		isAcknowledged = err == nil && reply.Status == http.StatusNoContent
	}
	expectBug(t, true, false, isAcknowledged)
}
