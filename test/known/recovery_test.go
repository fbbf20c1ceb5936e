package known

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/test/harness"
)

func TestDemotedReplicaDoesNotStandInBesideAWorkingCoordinator(t *testing.T) {
	t.Parallel()
	expectBug(t, true, false, acknowledgesAfterFailures(t, func(writeScrape func()) {
		time.Sleep(20 * time.Second) // four times the timeout of a demotion
		writeScrape()
	}))
}

func TestRestartedReplicaWaitsForADeadOneBesideAWorkingCoordinator(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	expectBug(t, true, false, acknowledgesAfterFailures(t, func(func()) {}))
}

// acknowledgesAfterFailures kills nodes 4 and 5, restarts node 4, and reports whether a write succeeds.
// The two share partitions, and the metadata group on the other three keeps running.
func acknowledgesAfterFailures(t *testing.T, runBetweenFailures func(writeScrape func())) bool {
	cluster := harness.StartCluster(t, 5, map[string]any{"partitions": 10})
	var scrape strings.Builder
	for host := range 200 {
		fmt.Fprintf(&scrape, "up{instance=\"%d\"} 1\n", host)
	}
	cluster.Nodes[3].Kill()
	runBetweenFailures(func() { harness.Import(t, cluster.URLs()[0], scrape.String()) })
	cluster.Nodes[4].Kill()
	require.NoError(t, cluster.Nodes[3].Start())
	isAcknowledged := false
	for deadline := time.Now().Add(20 * time.Second); !isAcknowledged && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		reply, err := harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import/prometheus", scrape.String())
		isAcknowledged = err == nil && reply.Status == http.StatusNoContent
	}
	return isAcknowledged
}
