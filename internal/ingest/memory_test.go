package ingest

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestHighlyCompressedBodiesAreRefusedWithinTheWriteMemory(t *testing.T) {
	const limit = 8 << 20
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: limit}}).nodes[0].service
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	blankLines := bytes.Repeat([]byte("\n"), 64<<20)
	for name, body := range map[string][]byte{
		"declared size":   encoder.EncodeAll(blankLines, nil),
		"undeclared size": compressBody(t, encodingZstd, blankLines),
		"many frames":     bytes.Repeat(encoder.EncodeAll(blankLines[:1<<20], nil), 200),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply := sendRequest(service.ServeTextImport, body, "Content-Encoding", encodingZstd)
		runtime.ReadMemStats(&after)
		requireReply(t, reply, http.StatusBadRequest, 0, 0, "--write-memory")
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(6*limit), name)
	}
	twoFrames := encoder.EncodeAll([]byte("n 2\n"), encoder.EncodeAll(append([]byte("m 1"), blankLines[:1000]...), nil))
	requireReply(t, sendRequest(service.ServeTextImport, twoFrames, "Content-Encoding", encodingZstd), http.StatusNoContent, 2, 0)
	require.Zero(t, service.memory.account.GetUsedBytes())
}

func TestLargeRequestsLeaveMemoryForOrdinaryOnes(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 64 << 20}}).nodes[0]
	first, second := reservation{memory: &node.service.memory}, reservation{memory: &node.service.memory}
	require.NoError(t, first.Reserve(48<<20))
	require.ErrorIs(t, second.Reserve(4<<20), ErrOverloaded)
	series, _ := newFleetScrape(2000, 0, 1)
	requireReply(t, node.writeSeries(series...), http.StatusNoContent, 2000, 0)
}

func TestStalledUploadsGiveWayToOtherWrites(t *testing.T) {
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 4 << 20}}).nodes[0].service
	server := httptest.NewServer(http.HandlerFunc(service.ServeTextImport))
	t.Cleanup(server.Close)
	var connections []net.Conn
	for range 100 {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprint(connection, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 1000000\r\n\r\nm")
		require.NoError(t, err)
		connections = append(connections, connection)
		require.Eventually(t, func() bool { return service.memory.usedBytes.Load() > 0 }, waitTimeout, time.Millisecond)
	}
	require.Eventually(t, func() bool { return service.memory.usedBytes.Load() > 5<<19 }, waitTimeout, time.Millisecond)
	time.Sleep(slowUploadTime)

	requireReply(t, sendRequest(service.ServeTextImport, []byte(strings.Repeat("m 1\n", 5000))), http.StatusNoContent, 5000, 0)
	aborted, err := http.ReadResponse(bufio.NewReader(connections[0]), nil)
	require.NoError(t, err)
	defer aborted.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, aborted.StatusCode)
}

func TestUploadThatIsAbortedAfterItsLastByteCancelsNoLaterRequest(t *testing.T) {
	var memory writeMemory
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Context().Err() != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		reserved := reservation{memory: &memory}
		reserved.startUpload(writer)
		reserved.upload.Value.(*upload).startedAt = time.Now().Add(-slowUploadTime)
		_, _ = io.Copy(io.Discard, request.Body)
		memory.interruptOldestUpload(nil)
		<-request.Context().Done()
		reserved.finishUpload()
	}))
	defer server.Close()
	for range 2 {
		response, err := server.Client().Post(server.URL, "text/plain", strings.NewReader("m 1"))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
}
