package lifecycle

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/test/harness"
)

const (
	writerCount      = 6
	seriesPerRequest = 200
)

// writeLoad is a set of writers that each send one numbered request after another.
type writeLoad struct {
	acknowledged [writerCount]atomic.Int64
	lastTime     [writerCount]int64
	failureCount atomic.Int64
	stop         context.CancelFunc
	writers      sync.WaitGroup
}

// startWriteLoad starts the writers. Each resends a request to the next of
// getURLs until it is acknowledged, and then once more.
func startWriteLoad(t *testing.T, getURLs func() []string) *writeLoad {
	ctx, stop := context.WithCancel(t.Context())
	load := &writeLoad{stop: stop}
	t.Cleanup(load.writers.Wait)
	for writer := range writerCount {
		load.writers.Go(func() {
			for attempt := writer; ctx.Err() == nil; {
				load.lastTime[writer] = max(load.lastTime[writer]+1, time.Now().UnixMilli())
				var text strings.Builder
				for series := range seriesPerRequest {
					fmt.Fprintf(&text, "g{instance=\"h%d-%d\",writer=\"%[1]d\",n=\"%[3]d\"} %d %d\n",
						writer, series%20, series, load.acknowledged[writer].Load()+1, load.lastTime[writer])
				}
				for successCount := 0; successCount < 2 && t.Context().Err() == nil; attempt++ {
					urls := getURLs()
					reply, err := harness.Send("POST", urls[attempt%len(urls)]+"/api/v1/import/prometheus", text.String())
					switch {
					case err == nil && reply.Status == http.StatusNoContent:
						successCount++
					case err == nil && reply.Status != http.StatusServiceUnavailable:
						t.Errorf("write got %d: %s", reply.Status, reply.Body)
						return
					default:
						load.failureCount.Add(1)
					}
					time.Sleep(10 * time.Millisecond)
				}
				load.acknowledged[writer].Add(1)
			}
		})
	}
	return load
}

// waitProgress waits until every writer has completed five more requests.
func (l *writeLoad) waitProgress(t *testing.T) {
	for writer := range writerCount {
		target := l.acknowledged[writer].Load() + 5
		harness.WaitUntil(t, func() error {
			if count := l.acknowledged[writer].Load(); count < target {
				return fmt.Errorf("writer %d has completed %d requests, expected %d", writer, count, target)
			}
			return nil
		})
	}
}

// stopAndVerify requires that every node counts each acknowledged sample once.
func (l *writeLoad) stopAndVerify(t *testing.T, urls []string) {
	l.stop()
	l.writers.Wait()
	counts, sums := map[string]float64{}, map[string]float64{}
	var lastTime int64
	for writer := range writerCount {
		requestCount, key := float64(l.acknowledged[writer].Load()), fmt.Sprintf(`{writer="%d"}`, writer)
		counts[key] = seriesPerRequest * requestCount
		sums[key] = seriesPerRequest * requestCount * (requestCount + 1) / 2
		lastTime = max(lastTime, l.lastTime[writer])
	}
	for _, nodeURL := range urls {
		require.Equal(t, counts, harness.Query(t, nodeURL, `sum by (writer) (count_over_time(g[1h]))`, lastTime))
		require.Equal(t, sums, harness.Query(t, nodeURL, `sum by (writer) (sum_over_time(g[1h]))`, lastTime))
	}
}

func TestKillOfEachNodeAndOfAllKeepsEverySampleOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, nil)
	load := startWriteLoad(t, cluster.URLs)
	for _, node := range cluster.Nodes {
		load.waitProgress(t)
		node.Kill()
		load.waitProgress(t)
		require.NoError(t, node.Start())
		harness.WaitReady(t, node)
	}
	for range 2 {
		for _, node := range cluster.Nodes {
			node.Kill()
		}
		require.NoError(t, cluster.Start())
		load.waitProgress(t)
	}
	load.stopAndVerify(t, cluster.URLs())
}

// The writers act as clients of a load balancer that has taken the restarting
// node out of rotation.
func TestRollingRestartFailsNoWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, nil)
	var serving atomic.Int64
	load := startWriteLoad(t, func() []string { return []string{cluster.Nodes[serving.Load()].URL} })
	for index, node := range cluster.Nodes {
		serving.Store(int64(index+1) % 3)
		load.waitProgress(t)
		node.Stop()
		load.waitProgress(t)
		require.NoError(t, node.Start())
		harness.WaitReady(t, node)
	}
	load.stopAndVerify(t, cluster.URLs())
	require.Zero(t, load.failureCount.Load())
}

func TestStartWaitsForLockOfExitingProcess(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	node := harness.StartCluster(t, 1, nil).Nodes[0]
	node.Kill()
	lock, err := os.Open(node.DataDirectory())
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	require.NoError(t, node.Start())
	time.Sleep(time.Second)
	_, err = harness.Send("GET", node.URL+"/-/healthy", "")
	require.ErrorIs(t, err, syscall.ECONNREFUSED, "the node must not start while the directory is locked")
	require.NoError(t, lock.Close())
	harness.WaitReady(t, node)
}
