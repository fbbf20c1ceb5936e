package lifecycle

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// The samples of testdata/write-data-directory.sh.
const (
	fixtureHostCount  = 6
	fixtureLastScrape = 970
	fixtureLateScrape = 965
	fixtureLateValue  = 1000
)

func getFixtureScrapeTime(scrape int) int64 { return 1_704_067_200_000 + 30_000*int64(scrape) }

// runForEachRelease runs test with the name of each release in the archives of testdata, from oldest on.
func runForEachRelease(t *testing.T, oldest string, test func(t *testing.T, release string)) {
	t.Parallel()
	releases := []string{"0.1.0", "b936e8a", "f86673b", "7a90b46", "67b4063", "3be9870", "bbeab1f", "4df59eb", "518354f", "60c1749"}
	for _, release := range releases[slices.Index(releases, oldest):] {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func extractArchive(t *testing.T, name string) (directory string) {
	directory = t.TempDir()
	output, err := exec.CommandContext(t.Context(), "tar", "-xzf", "testdata/"+name+".tar.gz", "-C", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

// startOnArchive starts a node on the archived data directory of a release and returns its URL.
func startOnArchive(t *testing.T, release string, flags ...string) string {
	address := harness.FormatAddress(harness.ReservePorts(t))
	arguments := []string{"serve", "--data-dir", extractArchive(t, "data-"+release), "--listen", address, "--partitions", "4", "--retention", "100y"}
	harness.StartProgram(t, harness.Executable, append(arguments, flags...)...)
	return "http://" + address
}

// restoreArchive restores the archived backup of a release into a new node and returns its URL.
func restoreArchive(t *testing.T, release string) string {
	return restoreArchiveIntoCluster(t, release).URLs()[0]
}

func restoreArchiveIntoCluster(t *testing.T, release string) *localcluster.Cluster {
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "retention": "100y"})
	output, err := exec.CommandContext(t.Context(), harness.Executable, "restore", extractArchive(t, "backup-"+release),
		"--url", cluster.URLs()[0], "--token-file", harness.WriteFile(t, "token", cluster.AdminToken)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return cluster
}

// verifyFixtureFloats compares every host's series with the formulas that generated them.
func verifyFixtureFloats(t *testing.T, nodeURL string) {
	counts, requestSums, temperatureSums := map[string]float64{}, map[string]float64{}, map[string]float64{}
	for host := range fixtureHostCount {
		key := fmt.Sprintf(`{instance="h%d"}`, host)
		for scrape := range fixtureLastScrape + 1 {
			temperature := float64(host) + float64(scrape%7)/4
			if host == 0 && scrape == fixtureLateScrape {
				temperature = fixtureLateValue
			}
			counts[key]++
			requestSums[key] += float64((host + 1) * scrape)
			temperatureSums[key] += temperature
		}
	}
	for expression, expected := range map[string]map[string]float64{
		`count_over_time(requests_total[1d])`:           counts,
		`count_over_time(temperature[1d])`:              counts,
		`sum_over_time(requests_total[1d])`:             requestSums,
		`sum_over_time(temperature[1d])`:                temperatureSums,
		`sum(increase(requests_total[10m] offset 3h))`:  {"{}": 20 * (1 + 2 + 3 + 4 + 5 + 6)},
		`sum(requests_total{instance="h2"} offset 65m)`: {"{}": 3 * (fixtureLastScrape - 130)},
	} {
		require.Equal(t, expected, harness.Query(t, nodeURL, expression, getFixtureScrapeTime(fixtureLastScrape)), expression)
	}
}

func verifyFixtureHistograms(t *testing.T, nodeURL string) {
	// The first histogram is in a block, and the second in the write-ahead log.
	for scrape, lowerBucketCount := range map[int]float64{0: 1, fixtureLastScrape: 2} {
		for expression, expected := range map[string]float64{
			`histogram_count(latency)`:          lowerBucketCount + 3,
			`histogram_sum(latency)`:            12.5,
			`histogram_fraction(1, 2, latency)`: lowerBucketCount / (lowerBucketCount + 3),
		} {
			require.Equal(t, map[string]float64{"{}": expected}, harness.Query(t, nodeURL, expression, getFixtureScrapeTime(scrape)), expression)
		}
	}
}

func TestBackupOfEachReleaseRestores(t *testing.T) {
	runForEachRelease(t, "0.1.0", func(t *testing.T, release string) {
		nodeURL := restoreArchive(t, release)
		verifyFixtureFloats(t, nodeURL)
		verifyFixtureHistograms(t, nodeURL)
	})
}

func TestDataDirectoryOfEachReleaseGivesExactAnswers(t *testing.T) {
	runForEachRelease(t, "0.1.0", verifyDataDirectory)
}

func verifyDataDirectory(t *testing.T, release string) {
	nodeURL := startOnArchive(t, release)
	verifyFixtureFloats(t, nodeURL)
	verifyFixtureHistograms(t, nodeURL)

	var metadata map[string][]struct{ Type, Help string }
	harness.GetData(t, nodeURL, "/api/v1/metadata", nil, &metadata)
	require.Equal(t, []struct{ Type, Help string }{{"histogram", "Request latency."}}, metadata["latency"])

	// A write finds its series in the stored hash table, and its earlier sample in a block.
	harness.Import(t, nodeURL, fmt.Sprintf(`requests_total{instance="h1"} 200 %d`, getFixtureScrapeTime(100)))
	reply := harness.TryImport(t, nodeURL, fmt.Sprintf(`requests_total{instance="h1"} 201 %d`, getFixtureScrapeTime(100)))
	require.Equal(t, http.StatusBadRequest, reply.Status)
	require.Contains(t, reply.Body, "sample-conflict")

	nextTime := getFixtureScrapeTime(fixtureLastScrape + 1)
	harness.Import(t, nodeURL, fmt.Sprintf(`requests_total{instance="h1"} 5000 %d`, nextTime))
	require.Equal(t, map[string]float64{`{instance="h1"}`: fixtureLastScrape + 2},
		harness.Query(t, nodeURL, `count_over_time(requests_total{instance="h1"}[1d])`, nextTime))
}

func TestRulesOfEachReleaseKeepTheirPointsAndAlerts(t *testing.T) {
	runForEachRelease(t, "0.1.0", verifyRules)
}

func verifyRules(t *testing.T, release string) {
	var lastNotification atomic.Pointer[model.Alert]
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []*model.Alert
		_ = json.NewDecoder(r.Body).Decode(&alerts) // The node can stop during a request.
		for _, sent := range alerts {
			if sent.Name() == "Firing" {
				restored, err := harness.RestoreTrueTimes(*sent, time.Now().Add(time.Second))
				assert.NoError(t, err)
				lastNotification.Store(&restored)
			}
		}
	}))
	t.Cleanup(receiver.Close)
	nodeURL := startOnArchive(t, release, "--alertmanager-url", receiver.URL)
	// The first point is stored, and the second is computed from the replicated rule.
	for _, scrape := range []int{500, fixtureLastScrape} {
		expected := map[string]float64{"{}": float64(scrape * (1 + 2 + 3 + 4 + 5 + 6))}
		require.Equal(t, expected, harness.Query(t, nodeURL, `sum(requests:sum)`, getFixtureScrapeTime(scrape)))
	}
	nextTime := getFixtureScrapeTime(fixtureLastScrape + 1)
	for host := range fixtureHostCount {
		harness.Import(t, nodeURL, fmt.Sprintf(`requests_total{instance="h%d"} 9000 %d`, host, nextTime))
	}
	type alert struct{ State, ActiveAt string }
	const activeAt = "2024-01-01T08:01:30Z" // Scrape 963.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		var data struct{ Alerts []alert }
		harness.GetData(t, nodeURL, "/api/v1/alerts", nil, &data)
		// The node adds an alert of its own, because the watermark is old.
		assert.Subset(collector, data.Alerts, []alert{{"firing", activeAt}, {"pending", activeAt}})
	}, time.Minute, 100*time.Millisecond)

	endTime := getFixtureScrapeTime(fixtureLastScrape + 2)
	for _, sampleTime := range []int64{endTime, getFixtureScrapeTime(fixtureLastScrape + 3)} {
		for host := range fixtureHostCount {
			harness.Import(t, nodeURL, fmt.Sprintf(`requests_total{instance="h%d"} 0 %d`, host, sampleTime))
		}
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		sent := lastNotification.Load()
		require.NotNil(collector, sent)
		assert.Equal(collector, []int64{getFixtureScrapeTime(965), endTime}, []int64{sent.StartsAt.UnixMilli(), sent.EndsAt.UnixMilli()})
	}, 3*time.Minute, 100*time.Millisecond) // If the start is published as a fault, the steps wait 90 s for retries.
}
