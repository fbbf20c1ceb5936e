package known

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"panedb/test/harness"
)

// The rest of agents/01. A marker stands for a metric name and a job, so it also refuses the cumulative series of that job.
func TestRateOverACumulativeSeriesIsRefusedBesideDeltasOfItsJob(t *testing.T) {
	t.Parallel()
	nodeURL, end := startNode(t), time.Now().Add(-time.Minute)
	harness.Import(t, nodeURL, fmt.Sprintf("orders_total{instance=\"cumulative\"} 30 %d\norders_total{instance=\"cumulative\"} 60 %d\n", end.UnixMilli()-15_000, end.UnixMilli()))
	forwardDelta(t, nodeURL, "a", 0, end.UnixMilli())
	harness.Query(t, nodeURL, "vector(1)", end.UnixMilli())
	form := url.Values{"query": {`rate(orders_total{instance="cumulative"}[1m])`}, "time": {harness.FormatTime(end.UnixMilli())}}
	reply := harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?"+form.Encode(), "")
	expectBug(t, http.StatusOK, http.StatusUnprocessableEntity, reply.Status)
}
