package known

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

// exportPoints repeats an export until it gets 200, and returns the body of that reply.
func exportPoints(t *testing.T, exportURL string, points ...otlptest.Point) (body string) {
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, exportURL, string(otlptest.MarshalRequest(points...)), "Content-Type", "application/x-protobuf")
		require.NoError(t, err)
		if body = reply.Body; reply.Status != http.StatusOK {
			return fmt.Errorf("status %d: %s", reply.Status, reply.Body)
		}
		return nil
	})
	return body
}

func TestEqualDeltasThroughDifferentReplicasCountOnce(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "replica-deltas": "forwarded"}).Nodes[0].URL
	end := time.Now().Truncate(15 * time.Second).Add(-30 * time.Second).UnixMilli()
	for _, name := range []string{"a", "b"} {
		stream := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "service.instance.id": "pod-" + name}, Name: "orders", Kind: otlptest.DeltaSum}
		exportPoints(t, nodeURL+"/otlp/v1/metrics?extra_label=instance=&extra_label=__replica__="+name, stream.NewPoint(end-1000, 1))
	}
	expectBug(t, 2, 1, harness.Query(t, nodeURL, "sum(sum_over_time(orders[1m]))", end)["{}"])
}
