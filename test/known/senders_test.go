package known

import (
	"fmt"
	"testing"
	"time"

	"panedb/test/harness"
)

// Three senders scrape 5 s apart, so each closely follows another, and only one handover in 10 minutes
// keeps the series from passing around. Here a hands over to b, and then both stop.
func TestTakeoverOfAThirdSenderLeavesAtMostTwoIntervals(t *testing.T) {
	t.Parallel()
	const interval, scrapeCount, stopScrape = 15_000, 12, 6
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 1}).Nodes[0].URL
	end := time.Now().UnixMilli()/interval*interval - interval
	start := end - scrapeCount*interval
	var text string
	for scrape := range int64(scrapeCount) {
		for index, replica := range []string{"a", "b", "c"} {
			if replica == "c" || scrape < stopScrape {
				text += fmt.Sprintf("load{instance=\"h\",prometheus_replica=%q} 1 %d\n", replica, start+scrape*interval+int64(index)*5_000)
			}
		}
	}
	harness.Import(t, nodeURL, text)
	for _, maxAge := range harness.Query(t, nodeURL, "max_over_time((time() - timestamp(load))[170s:1s])", end) {
		expectBug(t, false, true, maxAge >= 30)
		return
	}
	t.Fatal("the query has no result")
}
