package lifecycle

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestStoppingNodeFinishesALongQuery(t *testing.T) {
	t.Parallel()
	node := harness.StartCluster(t, 1, nil).Nodes[0]
	harness.Import(t, node.URL, "up 1\n")
	// The watermark passes this time after 12 s at the earliest.
	form := url.Values{"query": {"up"}, "timeout": {"30s"}, "min_watermark": {harness.FormatTime(time.Now().Add(12 * time.Second).UnixMilli())}}
	outcome := make(chan error, 1)
	go func() {
		reply, err := harness.Send("GET", node.URL+"/api/v1/query?"+form.Encode(), "")
		if err == nil && reply.Status != http.StatusOK && reply.Status != http.StatusServiceUnavailable {
			err = fmt.Errorf("status %d: %s", reply.Status, reply.Body)
		}
		outcome <- err
	}()
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send("GET", node.URL+"/api/v1/status/queries", "")
		if err == nil && !strings.Contains(reply.Body, `"up"`) {
			err = fmt.Errorf("the query is not active: %s", reply.Body)
		}
		return err
	})
	node.Stop()
	require.NoError(t, <-outcome)
}
