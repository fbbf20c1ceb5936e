package ingest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// summarizeRefusals reads the log at monotonic time now, which must not be after the refusals.
func summarizeRefusals(service *Service, now int64) watermark.Refusals {
	return service.config.Partitions.GetRefusalLog().Summarize(watermark.Request{Watermark: testNow, Lateness: topology.MaxLateness}, now)
}

func TestOldestAcceptableSampleOfARefusedWriteIsReported(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1, limits: Limits{Timeout: 300 * time.Millisecond}})
	cluster.nodes[1].stop()
	cluster.nodes[2].stop()
	node, now := cluster.nodes[0], watermark.MonotonicNow()
	require.Zero(t, summarizeRefusals(node.service, now))
	reply := node.writeSeries(newSeries(0, 1, "__name__", "a"), newSeries(-500_000, 1, "__name__", "b"), newSeries(-700_000, 1, "__name__", "c"))
	require.Equal(t, http.StatusServiceUnavailable, reply.Code)
	require.EqualValues(t, testNow-500_000, summarizeRefusals(node.service, now).Oldest)
}

func TestWriteThatIsRefusedBeforeDecodingIsAFault(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 1 << 20}}).nodes[0]
	otherWrites, now := reservation{memory: &node.service.memory}, watermark.MonotonicNow()
	require.NoError(t, otherWrites.Reserve(node.service.memory.getRequestLimit()))
	defer otherWrites.release()
	require.Equal(t, http.StatusServiceUnavailable, node.writeSeries(newSeries(0, 1, "__name__", "m")).Code)
	require.True(t, summarizeRefusals(node.service, now).IsRecent)
}

func TestUploadThatTheNodeAbortsIsAFault(t *testing.T) {
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 4 << 20}}).nodes[0].service
	server, now := httptest.NewServer(http.HandlerFunc(service.ServeTextImport)), watermark.MonotonicNow()
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprint(connection, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 1000\r\n\r\nm")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return service.memory.interruptOldestUpload(nil) != nil }, waitTimeout, 10*time.Millisecond)
	require.Eventually(t, func() bool { return summarizeRefusals(service, now).IsRecent }, waitTimeout, time.Millisecond)
}

func sendChunked(service *Service, body string) int {
	httpRequest, reply := httptest.NewRequest(http.MethodPost, TextImportPath, strings.NewReader(body)), httptest.NewRecorder()
	httpRequest.ContentLength = -1
	service.ServeTextImport(reply, httpRequest)
	return reply.Code
}

func TestChunkedWriteDoesNotEndTheRefusalOfAnother(t *testing.T) {
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 16 << 20}}).nodes[0].service
	otherWrites, large := reservation{memory: &service.memory}, "m 1"+strings.Repeat("\n", 1<<20)
	require.NoError(t, otherWrites.Reserve(service.memory.getRequestLimit()-100<<10))
	defer otherWrites.release()
	require.Equal(t, http.StatusServiceUnavailable, sendChunked(service, large))
	require.Equal(t, http.StatusNoContent, sendChunked(service, "n 1\n"))
	time.Sleep(2 * time.Millisecond)
	require.Equal(t, http.StatusServiceUnavailable, sendChunked(service, large))
	key := watermark.RequestKey{ClientHost: "192.0.2.1", ContentLength: -1, PrefixHash: xxh3.HashString(large[:keyPrefixBytes])}
	require.GreaterOrEqual(t, service.config.Partitions.GetRefusalLog().GetRefusalDuration(key, watermark.MonotonicNow()), int64(2))
}

// The reservation stands for overlapping small writes, which end only if no new ones are admitted.
func TestRetryOfALargeWriteIsServedBesideContinuousSmallOnes(t *testing.T) {
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 16 << 20}}).nodes[0].service
	ctx, cancel := context.WithCancel(t.Context())
	current, done := &reservation{memory: &service.memory}, make(chan struct{})
	require.NoError(t, current.Reserve(11<<20))
	go func() {
		defer close(done)
		for ctx.Err() == nil && service.memory.lastPause.Load() == nil {
			time.Sleep(time.Millisecond)
		}
		current.release()
	}()
	defer func() { cancel(); <-done }()
	large := []byte("m 1\n" + strings.Repeat("# padding\n", 100_000))
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(service.ServeTextImport, large).Code)
	require.Eventually(t, func() bool { return sendRequest(service.ServeTextImport, large).Code == http.StatusNoContent }, waitTimeout, 200*time.Millisecond)
}

func TestPauseDelaysNewWritesAndIsRateLimited(t *testing.T) {
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0].service
	pause := service.memory.startPause()
	require.Nil(t, service.memory.startPause())
	time.AfterFunc(100*time.Millisecond, pause.cancel)
	require.Equal(t, http.StatusNoContent, sendChunked(service, "m 1\n"))
	require.GreaterOrEqual(t, time.Since(pause.startedAt), 100*time.Millisecond)
}

func TestForwardedWriteWaitsForNoRequestOrPause(t *testing.T) {
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 4 << 20}}).nodes[0].service
	forwardWrites := func() {
		for _, size := range []int{100, 1 << 20} {
			_, err := service.handlePeerWrite(t.Context(), make([]byte, size))
			require.ErrorIs(t, err, wire.ErrMalformed, "the message is decoded only once it has its memory")
		}
	}
	request := reservation{memory: &service.memory}
	require.NoError(t, request.Reserve(3<<20))
	forwardWrites()
	require.Nil(t, service.memory.lastPause.Load())
	request.release()

	service.memory.lastPause.Store(&admissionPause{ctx: t.Context()})
	forwardWrites()
	require.Zero(t, service.memory.account.GetUsedBytes())
}

func TestForwardedWritesShareABoundedOverflow(t *testing.T) {
	memory := &startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 4 << 20}}).nodes[0].service.memory
	memory.lastPause.Store(&admissionPause{ctx: t.Context()})
	release, err := memory.reserveForwarded(t.Context(), 3<<20)
	require.NoError(t, err)
	require.Zero(t, memory.usedBytes.Load(), "the request of the pause gets the write memory")
	_, err = memory.reserveForwarded(t.Context(), 100)
	require.ErrorIs(t, err, ErrOverloaded)
	time.AfterFunc(10*time.Millisecond, release)
	_, err = memory.reserveForwarded(t.Context(), 3<<20)
	require.NoError(t, err)
	require.EqualValues(t, 3<<20, memory.account.GetUsedBytes())
}

// The watermark gives up the senders of a node once it reports a request that has been refused for 20 minutes.
func TestOverloadIsNotReportedAsABrokenNode(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault func(*testing.T, *testNode)
		isBroken    bool
	}{
		"write memory": {injectFault: func(t *testing.T, node *testNode) {
			otherWrites := reservation{memory: &node.service.memory}
			require.NoError(t, otherWrites.Reserve(node.service.memory.getRequestLimit()))
			t.Cleanup(otherWrites.release)
		}},
		"overloaded leader": {injectFault: func(_ *testing.T, node *testNode) { node.isOverloaded.Store(true) }},
		"no commit":         {injectFault: func(_ *testing.T, node *testNode) { node.dropsCommands.Store(true) }, isBroken: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 1 << 20, Timeout: 2 * time.Second}}).nodes[0]
			test.injectFault(t, node)
			now := watermark.MonotonicNow()
			node.partitions.GetRefusalLog().RecordOverload(watermark.RequestKey{}, 0, now-time.Hour.Milliseconds(), now)
			require.Equal(t, http.StatusServiceUnavailable, node.writeSeries(newSeries(0, 1, "__name__", "m")).Code)
			require.Equal(t, test.isBroken, summarizeRefusals(node.service, now).Duration >= 20*time.Minute.Milliseconds())
		})
	}
}
