package ingest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/watermark"
)

// measureAwaitedTime sends one sample that must get 503, and returns the timestamp that the watermark then waits for, or 0.
func measureAwaitedTime(t *testing.T, node *testNode, clientTimeout time.Duration) int64 {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(clientTimeout, cancel).Stop()
	now, reply := watermark.MonotonicNow(), httptest.NewRecorder()
	node.service.ServeTextImport(reply, httptest.NewRequestWithContext(ctx, http.MethodPost, TextImportPath, strings.NewReader(fmt.Sprintln("m 1", testNow))))
	require.Equal(t, http.StatusServiceUnavailable, reply.Code)
	return summarizeRefusals(node.service, now).Oldest
}

func TestTimeoutIsAFaultOnlyIfALeaderWasSlowOrHasFailed(t *testing.T) {
	t.Parallel()
	for name, timeouts := range map[string]struct{ write, client time.Duration }{
		"write timeout": {time.Second, time.Hour}, "client timeout": {time.Hour, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxActiveSeries: 100, Timeout: timeouts.write}}).nodes[0]
			// A loaded machine can delay any one request, which changes its cause.
			requireAwaitedTime := func(expected int64) {
				for deadline := time.Now().Add(waitTimeout); measureAwaitedTime(t, node, timeouts.client) != expected; {
					require.True(t, time.Now().Before(deadline), "the watermark does not wait for timestamp %d", expected)
				}
			}
			setSeriesInFlight := func(count int) {
				node.service.seriesQuota.mutex.Lock()
				defer node.service.seriesQuota.mutex.Unlock()
				node.service.seriesQuota.inFlight.Total += count
			}
			node.isOverloaded.Store(true)
			requireAwaitedTime(testNow)
			node.isOverloaded.Store(false)
			setSeriesInFlight(100)
			requireAwaitedTime(0)
			setSeriesInFlight(-100)
			node.dropsCommands.Store(true)
			requireAwaitedTime(testNow)
		})
	}
}

func TestRequestThatExceedsTheBudgetByItselfIsNoFault(t *testing.T) {
	const budgetBytes = 16 << 20
	for otherBytes, bodyBytes := range map[int64]int{0: budgetBytes, budgetBytes / 2: budgetBytes / 2, budgetBytes - 1<<18: 1 << 19} {
		service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0].service
		nodeBudget, now := budget.New(budgetBytes), watermark.MonotonicNow()
		service.memory.initialize(1<<30, nodeBudget)
		nodeBudget.NewAccount("series", budget.ClassWrite).Add(otherBytes)
		reply := sendRequest(service.ServeTextImport, []byte(strings.Repeat("\n", bodyBytes)))
		require.Equal(t, http.StatusServiceUnavailable, reply.Code)
		require.Equal(t, bodyBytes < budgetBytes/2, summarizeRefusals(service, now).IsRecent, "the series take %d bytes", otherBytes)
	}
}

// fullWindowHost postpones the writes of partition 1.
type fullWindowHost struct{ Host }

func (h fullWindowHost) CheckCapacity(group replica.GroupID) error {
	if group == replica.PartitionGroup(1) {
		return partition.ErrWindowFull.Errorf("the window of %s is full", group)
	}
	return h.Host.CheckCapacity(group)
}

func TestSavedSampleOfAPostponedWriteDoesNotHoldTheWatermark(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2}).nodes[0]
	node.service.config.Host = fullWindowHost{node}
	seriesByStatus := map[int]prompb.TimeSeries{}
	for index := 0; len(seriesByStatus) < 2; index++ {
		series := newSeries(0, 1, "__name__", "m", "job", fmt.Sprint(index), "instance", fmt.Sprint(index))
		seriesByStatus[node.writeSeries(series).Code] = series
	}
	saved, now := seriesByStatus[http.StatusNoContent], watermark.MonotonicNow()
	expected := summarizeRefusals(node.service, now).Oldest
	saved.Samples[0].Timestamp -= 400_000
	require.NotZero(t, expected)
	require.Equal(t, http.StatusServiceUnavailable, node.writeSeries(saved, seriesByStatus[http.StatusServiceUnavailable]).Code)
	require.Equal(t, expected, summarizeRefusals(node.service, now).Oldest)
}
