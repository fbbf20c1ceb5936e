package keeping

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// One target is empty and has the partitions of the source. The other has more, and gets a resend and new deltas before the restore.
func TestMergedDeltasCountOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	source, directory, end := startSingleNode(t), t.TempDir(), time.Now().Add(-time.Minute).UnixMilli()
	sendCustomers := func(nodeURL string, first, count int) {
		var points []otlptest.Point
		for customer := first; customer < first+count; customer++ {
			points = append(points, otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum, Attributes: otlptest.Attributes{"customer": customer}}.NewPoint(end-1000, 1))
		}
		harness.WaitUntil(t, func() error {
			reply, err := harness.Send(http.MethodPost, nodeURL+ingest.OTLPPath+"?extra_label=customer=", string(otlptest.MarshalRequest(points...)), "Content-Type", "application/x-protobuf")
			if err == nil && (reply.Status != http.StatusOK || reply.Body != "") {
				err = fmt.Errorf("status %d: %s", reply.Status, reply.Body)
			}
			return err
		})
	}
	sendCustomers(source.URLs()[0], 0, 50)
	sendCustomers(source.URLs()[0], 50, 30)
	requireCommand(t, source, "backup", directory)
	for _, hasSamples := range []bool{false, true} {
		var target *localcluster.Cluster
		if hasSamples {
			target = harness.StartCluster(t, 1, map[string]any{"partitions": 3})
			sendCustomers(target.URLs()[0], 80, 20)
			sendCustomers(target.URLs()[0], 50, 30)
		} else {
			target = startSingleNode(t)
		}
		requireCommand(t, target, "restore", directory)
		sendCustomers(target.URLs()[0], 25, 75)
		require.EqualValues(t, 100, harness.Query(t, target.URLs()[0], "sum(sum_over_time(orders[1m]))", end)["{}"], hasSamples)
	}
}
