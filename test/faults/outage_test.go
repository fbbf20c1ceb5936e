package faults

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

const (
	senderCount    = 8
	hostsPerSender = 25
	scrapeInterval = 20_000
)

// formatScrapes returns one scrape of each host of a sender.
func formatScrapes(sender int, timestamp int64) string {
	var text strings.Builder
	for host := range hostsPerSender {
		fmt.Fprintf(&text, "backlog{instance=\"host-%d-%d\",sender=\"%[1]d\"} 1 %[3]d\n", sender, host, timestamp)
	}
	return text.String()
}

// The timestamps simulate the outage: the cluster's last samples are 20 minutes old when it stops.
// The senders return one after the other, as they do from exponential backoff, so the first has
// sent twice the lateness window before the last has sent anything.
func TestBacklogOfTwentyMinuteOutageIsAccepted(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 16})
	backlogEnd := time.Now().UnixMilli()
	outageStart := backlogEnd - (20 * time.Minute).Milliseconds()
	historyStart := outageStart - (2 * time.Minute).Milliseconds()
	for timestamp := historyStart; timestamp <= outageStart; timestamp += scrapeInterval {
		for sender := range senderCount {
			harness.Import(t, cluster.Nodes[0].URL, formatScrapes(sender, timestamp))
		}
	}
	require.Len(t, harness.Query(t, cluster.Nodes[0].URL, "backlog", outageStart), senderCount*hostsPerSender)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)

	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			time.Sleep(time.Duration(sender) * time.Second)
			for timestamp := outageStart + scrapeInterval; timestamp <= backlogEnd; timestamp += scrapeInterval {
				reply := harness.TryImport(t, cluster.Nodes[sender%3].URL, formatScrapes(sender, timestamp))
				if !assert.Equal(t, http.StatusNoContent, reply.Status, reply.Body) {
					return
				}
			}
		})
	}
	senders.Wait()
	expected := map[string]float64{"{}": float64(senderCount * hostsPerSender * ((backlogEnd-historyStart)/scrapeInterval + 1))}
	for _, node := range cluster.Nodes {
		require.Equal(t, expected, harness.Query(t, node.URL, "sum(sum_over_time(backlog[1h]))", backlogEnd))
	}
}
