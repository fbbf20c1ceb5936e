package lifecycle

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// The scrapes from fixtureFirstPairedScrape on have a pair and deltas. Those through 960 are in a
// checkpoint, and the others in the write-ahead log.
const (
	fixtureFirstPairedScrape = 951
	fixtureDeltaSum          = 1 + 100 + 100
)

func sumIntegers(first, last int) float64 { return float64((first + last) * (last - first + 1) / 2) }

func requireScalar(t *testing.T, expected float64, nodeURL, expression string, scrape int) {
	t.Helper()
	require.Equal(t, map[string]float64{"{}": expected}, harness.Query(t, nodeURL, expression, getFixtureScrapeTime(scrape)), "%s at scrape %d", expression, scrape)
}

func verifyPairAndDeltas(t *testing.T, nodeURL string, lastScrape int) {
	requireScalar(t, sumIntegers(fixtureFirstPairedScrape, lastScrape), nodeURL, `sum(sum_over_time(paired[1d]))`, lastScrape)
	requireScalar(t, float64(fixtureDeltaSum*(lastScrape-fixtureFirstPairedScrape+1)), nodeURL, `sum(sum_over_time(orders[1d]))`, lastScrape)
}

// verifyDeletions covers a deletion before the last checkpoint, whose recorded points were stored,
// and one in the write-ahead log, whose recorded points were not. Both keep those points. The second is pending
// from release 67b4063 on, so the samples of other series take the watermark past the lateness window.
func verifyDeletions(t *testing.T, nodeURL, release string) {
	verifyDeletionsAfterWrites(t, nodeURL, release, func() {})
}

// verifyDeletionsAfterWrites is verifyDeletions, and calls afterWrites before it waits for the pending deletion.
func verifyDeletionsAfterWrites(t *testing.T, nodeURL, release string, afterWrites func()) {
	expectedSum := sumIntegers(0, fixtureLastScrape) - sumIntegers(100, 199) - sumIntegers(963, 966)
	if release != "7a90b46" {
		requireScalar(t, expectedSum+sumIntegers(963, 966), nodeURL, `sum(sum_over_time(obsolete[1d]))`, fixtureLastScrape)
		for scrape := fixtureLastScrape + 1; scrape < fixtureLastScrape+30; scrape++ {
			writeRequests(t, nodeURL, scrape)
			harness.Import(t, nodeURL, fmt.Sprint("other 1 ", getFixtureScrapeTime(scrape))) // It has the producer of the histograms.
		}
		afterWrites()
		harness.WaitUntil(t, func() error {
			if sum := harness.Query(t, nodeURL, `sum(sum_over_time(obsolete[1d]))`, getFixtureScrapeTime(fixtureLastScrape))["{}"]; sum > expectedSum {
				return fmt.Errorf("got the sum %g, expected %g", sum, expectedSum)
			}
			return nil
		})
	}
	requireScalar(t, expectedSum, nodeURL, `sum(sum_over_time(obsolete[1d]))`, fixtureLastScrape)
	for _, scrape := range []int{150, 965} {
		requireScalar(t, float64(scrape), nodeURL, `sum(obsolete:sum)`, scrape)
	}
}

// writePairAndDeltas sends the requests of write_pair and write_deltas in testdata/write-data-directory.sh, but replica b first.
func writePairAndDeltas(t *testing.T, nodeURL string, scrape int) {
	scrapeTime := getFixtureScrapeTime(scrape)
	harness.Import(t, nodeURL, fmt.Sprintf(`paired{instance="h1",prometheus_replica="b"} %d.5 %d`, scrape, scrapeTime-7000))
	harness.Import(t, nodeURL, fmt.Sprintf(`paired{instance="h1",prometheus_replica="a"} %d %d`, scrape, scrapeTime))
	second := scrapeTime/1000 - 1
	export := fmt.Sprintf(`{"resourceMetrics": [{
		"resource": {"attributes": [{"key": "service.instance.id", "value": {"stringValue": "h3"}}]},
		"scopeMetrics": [{"scope": {"name": "shop", "version": "1"}, "metrics": [{"name": "orders", "sum": {"aggregationTemporality": 1, "dataPoints": [
			{"startTimeUnixNano": "%d000200000", "timeUnixNano": "%d000000000", "asInt": 1},
			{"startTimeUnixNano": "%[2]d000000000", "timeUnixNano": "%[2]d000100000", "asInt": 100},
			{"startTimeUnixNano": "%[2]d000100000", "timeUnixNano": "%[2]d000200000", "asInt": 100}]}}]}]}]}`, second-30, second)
	var reply harness.Reply
	harness.WaitUntil(t, func() (err error) {
		reply, err = harness.Send(http.MethodPost, nodeURL+"/api/v1/otlp/v1/metrics", export, "Content-Type", "application/json")
		if reply.Status == http.StatusServiceUnavailable {
			return errors.New(reply.Body)
		}
		return err
	})
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	require.NotContains(t, reply.Body, "rejectedDataPoints")
}

func writeRequests(t *testing.T, nodeURL string, scrape int) {
	for host := range fixtureHostCount {
		harness.Import(t, nodeURL, fmt.Sprintf(`requests_total{instance="h%d"} 9000 %d`, host, getFixtureScrapeTime(scrape)))
	}
}

func TestBackupsOfEarlierReleasesKeepPairsDeltasAndDeletions(t *testing.T) {
	runForEachRelease(t, "7a90b46", func(t *testing.T, release string) {
		cluster := restoreArchiveIntoCluster(t, release)
		verifyPairAndDeltas(t, cluster.URLs()[0], fixtureLastScrape)
		verifyDeletionsAfterWrites(t, cluster.URLs()[0], release, func() { harness.EndRestoredSenderWait(t, cluster, getFixtureScrapeTime(fixtureLastScrape)) })
	})
}

func TestDataDirectoriesOfEarlierReleasesKeepPairsDeltasAndDeletions(t *testing.T) {
	runForEachRelease(t, "7a90b46", func(t *testing.T, release string) {
		nodeURL := startOnArchive(t, release)
		verifyPairAndDeltas(t, nodeURL, fixtureLastScrape)
		if release == "7a90b46" {
			verifyDeletions(t, nodeURL, release)
		}

		// The first two are resends, of a scrape in the checkpoint and of one in the log.
		const nextScrape = fixtureLastScrape + 1
		for _, scrape := range []int{958, 968, nextScrape} {
			writePairAndDeltas(t, nodeURL, scrape)
		}
		writeRequests(t, nodeURL, nextScrape)
		verifyPairAndDeltas(t, nodeURL, nextScrape)
		verifyDeletions(t, nodeURL, release)
	})
}

// The first two exports are resends of points that the backup has under the labels of its release.
func TestResentDeltasCountOnceAfterTheRestoreOfABackupWithTheirFormerLabels(t *testing.T) {
	t.Parallel()
	nodeURL := restoreArchive(t, "7a90b46")
	for _, scrape := range []int{958, 968} {
		writePairAndDeltas(t, nodeURL, scrape)
	}
	harness.Import(t, nodeURL, fmt.Sprint("other 1 ", getFixtureScrapeTime(fixtureLastScrape+1)))
	require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, nodeURL, `count(count_over_time(orders[1d]))`, getFixtureScrapeTime(fixtureLastScrape+1)))
}
