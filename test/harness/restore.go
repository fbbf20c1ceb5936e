package harness

import (
	"errors"
	"net/http"
	"testing"

	"panedb/internal/localcluster"
	"panedb/internal/topology"
)

// EndRestoredSenderWait moves the watermark of a restored cluster just past the samples of a backup that ends at
// backupEnd. The cluster would otherwise wait 100 s for the backup's producers, in a test that does not continue them.
func EndRestoredSenderWait(t testing.TB, cluster *localcluster.Cluster, backupEnd int64) {
	t.Helper()
	AdvanceWatermark(t, cluster, backupEnd+topology.MaxLateness)
}

// AdvanceWatermark moves the watermark to a time in Unix milliseconds, without waiting for senders.
func AdvanceWatermark(t testing.TB, cluster *localcluster.Cluster, time int64) {
	t.Helper()
	address := cluster.URLs()[0] + "/api/v1/admin/watermark?time=" + FormatTime(time)
	WaitUntil(t, func() error {
		reply, err := Send(http.MethodPost, address, "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusOK {
			err = errors.New(reply.Body)
		}
		return err
	})
}
