package ingest

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
)

// Each scrape replaces one of ten pods, so at most 100 series are active. One request has all scrapes.
func TestBacklogOfARollingDeploymentStaysWithinTheSeriesLimit(t *testing.T) {
	runOnEachRoute(t, Limits{MaxActiveSeries: 150}, func(t *testing.T, cluster *testCluster, node *testNode) {
		staleMarker := math.Float64frombits(value.StaleNaN)
		var old, backlog []prompb.TimeSeries
		for pod := range int64(10) {
			old = append(old, newJobScrape(fmt.Sprint("old-", pod), 10, 0, 1)...)
			backlog = slices.Concat(backlog, newJobScrape(fmt.Sprint("old-", pod), 10, pod+1, staleMarker), newJobScrape(fmt.Sprint("new-", pod), 10, pod+1, 1))
		}
		requireReply(t, node.writeSeries(old...), http.StatusNoContent, 100, 0)
		requireReply(t, node.writeSeries(backlog...), http.StatusNoContent, 200, 0)
		cluster.waitUntilApplied()

		// The limit still holds: of 60 free series, 3 are reserved for other jobs. Each refusal counts once.
		excess := append(newJobScrape("new-0", 10, 20, staleMarker), newJobScrape("new-10", 100, 20, 1)...)
		requireReply(t, node.writeSeries(excess...), http.StatusBadRequest, 67, 0, "too-many-series: 43 refused")
	})
}
