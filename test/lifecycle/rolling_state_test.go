package lifecycle

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"panedb/internal/ingest"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/localcluster"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// senderLoad sends a backlog in time order, and each request twice. Its event time runs fast enough for recorded points to be stored.
type senderLoad struct {
	startTime   int64
	scrapeCount atomic.Int64
	// pauseAt is the scrapeCount that the load does not exceed.
	pauseAt atomic.Int64
}

func (l *senderLoad) getScrapeTime(scrape int64) int64 {
	return l.startTime + scrape*topology.PaneWidth
}

// sendScrape writes a pair, three equal deltas in one millisecond, and the input of a recording rule.
func (l *senderLoad) sendScrape(t *testing.T, getURL func() string, scrapeTime int64) {
	send := func(path, contentType, body string) {
		for successCount := 0; successCount < 2 && t.Context().Err() == nil; {
			reply, err := harness.Send(http.MethodPost, getURL()+path, body, "Content-Type", contentType)
			if err != nil || reply.Status == http.StatusServiceUnavailable {
				time.Sleep(10 * time.Millisecond)
				continue
			}
			response := pmetricotlp.NewExportResponse()
			isExported := reply.Status == http.StatusOK && response.UnmarshalProto([]byte(reply.Body)) == nil && response.PartialSuccess().RejectedDataPoints() == 0
			assert.True(t, reply.Status == http.StatusNoContent || isExported, "%s got %d: %s", path, reply.Status, reply.Body)
			successCount++
		}
	}
	send(ingest.TextImportPath, "text/plain", fmt.Sprintf("paired{instance=\"h1\",prometheus_replica=\"a\"} 1 %[1]d\nobsolete{instance=\"h2\"} 1 %[1]d\n", scrapeTime))
	send(ingest.TextImportPath, "text/plain", fmt.Sprintf(`paired{instance="h1",prometheus_replica="b"} 1 %d`, scrapeTime-7000))
	points := slices.Repeat([]otlptest.Point{otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}.NewPoint(scrapeTime-1000, 1)}, 3)
	for index := 1; index < len(points); index++ {
		points[index].Start, points[index].End = points[index-1].End, points[index-1].End+100_000
	}
	send(ingest.OTLPPath, "application/x-protobuf", string(otlptest.MarshalRequest(points...)))
}

func (l *senderLoad) waitForScrapes(t *testing.T, count int64) {
	harness.WaitUntil(t, func() error {
		if sent := l.scrapeCount.Load(); sent < count {
			return fmt.Errorf("%d scrapes are acknowledged, expected %d", sent, count)
		}
		return nil
	})
}

// verifyUpgradeOfSendersAndRules deletes a recent input of a rule through each node that has just restarted.
func verifyUpgradeOfSendersAndRules(t *testing.T, previous string, version topology.ClusterVersion) {
	rules := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, interval: 15s, rules: [{record: total, expr: 'sum(sum_over_time(obsolete[15s]))'}]}]")
	cluster := harness.StartClusterOf(t, previous, 3, map[string]any{"partitions": 4, "rules": []string{rules}})
	load := &senderLoad{startTime: time.Now().Add(-12 * time.Hour).Truncate(time.Minute).UnixMilli()}
	var serving atomic.Int64
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		for syncutil.Sleep(t.Context(), 50*time.Millisecond) {
			if scrape := load.scrapeCount.Load(); scrape < load.pauseAt.Load() {
				load.sendScrape(t, func() string { return cluster.Nodes[serving.Load()].URL }, load.getScrapeTime(scrape))
				load.scrapeCount.Add(1)
			}
		}
	})
	deleteScrape := func(nodeURL string, scrape int64, mayBePending bool) {
		scrapeTime := harness.FormatTime(load.getScrapeTime(scrape))
		harness.WaitUntil(t, func() error {
			reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/admin/tsdb/delete_series?match[]=obsolete&start="+scrapeTime+"&end="+scrapeTime, "", "Authorization", "Bearer "+cluster.AdminToken)
			require.NotContains(t, reply.Body, "nothing is deleted")
			if err == nil && reply.Status != http.StatusNoContent && (!mayBePending || !strings.Contains(reply.Body, "the deletion is committed;")) {
				return fmt.Errorf("the deletion got status %d: %s", reply.Status, reply.Body)
			}
			return err
		})
	}
	const scrapesPerRestart = 30
	var deletedScrapes []int64
	upgradeNodes(t, cluster, release{previous, version}, release{harness.Executable, topology.GetMaxClusterVersion()}, func(servingIndex int64) {
		serving.Store(servingIndex)
		load.waitForScrapes(t, load.pauseAt.Add(scrapesPerRestart)-scrapesPerRestart+5)
		harness.Query(t, cluster.Nodes[servingIndex].URL, "total", load.getScrapeTime(load.pauseAt.Load()-scrapesPerRestart))
	}, func(member *localcluster.Node) {
		load.waitForScrapes(t, load.pauseAt.Load())
		scrape := load.pauseAt.Load() - 3
		harness.Query(t, member.URL, "total", load.getScrapeTime(scrape))
		deleteScrape(member.URL, scrape, true)
		deletedScrapes = append(deletedScrapes, scrape)
	})
	count := load.pauseAt.Add(2 * topology.MaxLateness / topology.PaneWidth)
	load.waitForScrapes(t, count)
	for _, scrape := range deletedScrapes {
		deleteScrape(cluster.URLs()[0], scrape, false)
	}
	for _, nodeURL := range cluster.URLs() {
		for name, expected := range map[string]int64{"paired": count, "orders": 3 * count, "total": count, "obsolete": count - int64(len(deletedScrapes))} {
			require.Equal(t, float64(expected), harness.Query(t, nodeURL, "sum(sum_over_time("+name+"[1d]))", load.getScrapeTime(count-1))["{}"], name)
		}
	}
}
