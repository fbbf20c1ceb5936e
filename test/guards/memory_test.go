package guards

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/procfs"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

var memoryLimitMiB = flag.Int("memory-limit-mib", 256, "the --memory-limit of the nodes of TestNodeStaysWithinItsMemoryLimit")

var parentCgroup = flag.String("cgroup", "", "a writable directory of the cgroup memory controller; each node then runs in a child cgroup that enforces its memory limit")

// restartInCgroup restarts node in a new cgroup, where the kernel kills it if it needs more than limit bytes.
func restartInCgroup(t *testing.T, node *localcluster.Node, limit int) {
	directory, err := os.MkdirTemp(*parentCgroup, "panedb-test")
	require.NoError(t, err)
	t.Cleanup(func() {
		node.Kill()
		assert.NoError(t, os.Remove(directory))
	})
	limitPath := filepath.Join(directory, "memory.max")
	if _, err := os.Stat(limitPath); err != nil {
		limitPath = filepath.Join(directory, "memory.limit_in_bytes") // cgroup version 1
	}
	require.NoError(t, os.WriteFile(limitPath, []byte(strconv.Itoa(limit)), 0))
	script := fmt.Sprintf("#!/bin/sh\necho $$ > %q && exec %q \"$@\"\n", filepath.Join(directory, "cgroup.procs"), node.Executable)
	node.Executable = harness.WriteFile(t, "start-in-cgroup", script)
	require.NoError(t, os.Chmod(node.Executable, 0o700))
	node.Kill()
	require.NoError(t, node.Start())
	harness.WaitReady(t, node)
	membership, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", readPID(node)))
	require.NoError(t, err)
	require.Contains(t, string(membership), filepath.Base(directory))
}

func readPID(node *localcluster.Node) int {
	text, _ := os.ReadFile(filepath.Join(node.Directory, "pid"))
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
	return pid
}

// limitedNode is a node whose memory is watched.
type limitedNode struct {
	*testing.T
	url        string
	adminToken string
	now        int64
}

// readAnonymousBytes returns 0 while the node does not run.
func readAnonymousBytes(node *localcluster.Node) uint64 {
	process, err := procfs.NewProc(readPID(node))
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return status.RssAnon
}

// watchMemory returns a function that gives the peak of readAnonymousBytes so far.
func watchMemory(t *testing.T, node *localcluster.Node) (getPeakBytes func() uint64) {
	var peakBytes atomic.Uint64
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			peakBytes.Store(max(peakBytes.Load(), readAnonymousBytes(node)))
		}
	}()
	return peakBytes.Load
}

// sendConcurrently requires that each request is served or refused, but never fails.
func (n limitedNode) sendConcurrently(clientCount, requestCount int, path string, getBody func(index int) string, header ...string) {
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			for index := client; index < requestCount && !n.Failed(); index += clientCount {
				reply, err := harness.Send(http.MethodPost, n.url+path, getBody(index), header...)
				if err == nil { // A node that refuses an upload may close the connection before its end.
					assert.NotEqual(n, http.StatusInternalServerError, reply.Status, "%.500s", reply.Body)
				}
				assert.False(n, os.IsTimeout(err), "%s: %v", path, err)
			}
		})
	}
	clients.Wait()
}

func (n limitedNode) sendQueries(clientCount, requestCount int, endpoint string, getQuery func(index int) string) {
	getBody := func(index int) string { return "query=" + url.QueryEscape(getQuery(index)) }
	n.sendConcurrently(clientCount, requestCount, "/api/v1/"+endpoint, getBody, "Content-Type", "application/x-www-form-urlencoded")
}

// openStalledClients sends the same text on each connection, and neither sends nor reads more.
func (n limitedNode) openStalledClients(count int, text string) (connections []net.Conn) {
	for range count {
		connection, err := net.Dial("tcp", strings.TrimPrefix(n.url, "http://"))
		require.NoError(n, err)
		n.Cleanup(func() { connection.Close() })
		_, err = connection.Write([]byte(text))
		require.NoError(n, err)
		connections = append(connections, connection)
	}
	return connections
}

func sendCompressionBombs(n limitedNode) {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(n, err)
	body := strings.Repeat(string(encoder.EncodeAll(make([]byte, 10<<20), nil)), 30)
	n.sendConcurrently(16, 16, "/api/v1/write", func(int) string { return body }, "Content-Encoding", "zstd")
}

func sendLongLabels(n limitedNode) {
	n.sendConcurrently(4, 600, "/api/v1/import/prometheus", func(index int) string {
		var text strings.Builder
		for series := range 1000 {
			fmt.Fprintf(&text, "long{job=\"long\",id=%q} 1 %d\n", strings.Repeat(fmt.Sprintf("%05d%05d", index, series), 100), n.now)
		}
		return text.String()
	})
}

func sendLargeOTLP(n limitedNode) {
	metrics := pmetric.NewMetrics()
	points := metrics.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	points.SetName("otlp")
	histogram := points.SetEmptyHistogram()
	histogram.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	for index := range int64(700_000) {
		histogram.DataPoints().AppendEmpty().SetTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(n.now - index%1000)))
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(n, err)
	n.sendConcurrently(4, 4, "/api/v1/otlp/v1/metrics", func(int) string { return string(body) }, "Content-Type", "application/x-protobuf")
}

// importHistograms sends pages that decode to 16 times their decompressed size, since most buckets are empty.
func importHistograms(n limitedNode) {
	const seriesCount, sampleCount, bucketCount = 4, 7000, 1000
	sample := &histogram.FloatHistogram{Count: 1, Schema: 8, PositiveSpans: []histogram.Span{{Length: bucketCount}}, PositiveBuckets: make([]float64, bucketCount)}
	sample.PositiveBuckets[0] = 1
	series := backup.Series{Values: make([]float64, sampleCount), Histograms: slices.Repeat([]*histogram.FloatHistogram{sample}, sampleCount)}
	for index := range int64(sampleCount) {
		series.Timestamps = append(series.Timestamps, n.now-3_600_000+index)
	}
	var clients sync.WaitGroup
	for index := range seriesCount {
		clients.Go(func() {
			uploader, err := backup.NewUploader(n.Context(), api.Client{URL: n.url, Token: n.adminToken, HTTP: http.DefaultClient}, new(backup.Progress))
			if !assert.NoError(n, err) {
				return
			}
			_, err = uploader.Upload(n.Context(), backup.UnknownCoverage, func(visit func(backup.Series) error) error {
				labeled := series
				labeled.Labels = labels.FromStrings("__name__", "latency", "instance", strconv.Itoa(index))
				return visit(labeled)
			})
			assert.NoError(n, err)
		})
	}
	clients.Wait()
}

func leaveAnswersUnread(n limitedNode) {
	harness.Import(n, n.url, formatSeries("wide", 2000, n.now-240_000))
	form := url.Values{
		"query": {"wide"}, "start": {harness.FormatTime(n.now - 240_000)}, "end": {harness.FormatTime(n.now)}, "step": {"0.5"},
		"min_watermark": {harness.FormatTime(n.now)},
	}
	for _, connection := range n.openStalledClients(100, "GET /api/v1/query_range?"+form.Encode()+" HTTP/1.1\r\nHost: localhost\r\n\r\n") {
		_, err := connection.Read(make([]byte, 1))
		require.NoError(n, err)
	}
}

func stallUploads(n limitedNode) {
	for _, path := range []string{"write", "query"} {
		n.openStalledClients(300, "POST /api/v1/"+path+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8000000\r\n"+
			map[string]string{"query": "Content-Type: application/x-www-form-urlencoded\r\n"}[path]+"\r\nquery=")
	}
}

func sendDistinctQueries(n limitedNode) {
	n.sendQueries(2, 36_000, "query", func(index int) string { return fmt.Sprintf(`sum(rate(m{instance!="%d"}[5m]))`, index) })
}

// sendComputedLabels repeats each query, so that it gets tiles. All together have 600 MB of distinct label values.
func sendComputedLabels(n limitedNode) {
	harness.Import(n, n.url, formatSeries("wide", 2000, n.now-240_000))
	n.sendRanges(900, func(index int) string {
		return fmt.Sprintf(`count(-sum by (computed) (label_replace(wide, "computed", "%01000d$1", "instance", "(.*)")))`, index/3)
	})
}

// sendComputedGroups is sendComputedLabels with 400 MB of values that are short enough for partitions to compute.
func sendComputedGroups(n limitedNode) {
	harness.Import(n, n.url, formatSeries("wide", 10_000, n.now-240_000))
	n.sendRanges(600, func(index int) string {
		return fmt.Sprintf(`count(sum by (computed) (label_replace(wide, "computed", "%0200d$1", "instance", "(.*)")) > -%d)`, index/3, index%3)
	})
}

func (n limitedNode) sendRanges(requestCount int, getQuery func(index int) string) {
	n.sendConcurrently(2, requestCount, "/api/v1/query_range", func(index int) string {
		return url.Values{
			"query": {getQuery(index)},
			"start": {harness.FormatTime(n.now - 240_000)}, "end": {harness.FormatTime(n.now)}, "step": {"15"}, "min_watermark": {harness.FormatTime(n.now)},
		}.Encode()
	}, "Content-Type", "application/x-www-form-urlencoded")
}

func sendPathologicalQueries(n limitedNode) {
	nest := func(prefix, suffix string, depth int) string {
		return strings.Repeat(prefix, depth) + "m" + strings.Repeat(suffix, depth)
	}
	for _, query := range []string{
		nest("abs(", ")", 100_000),
		nest("abs(", ")", 990),
		`m{instance=~"` + strings.Repeat(`(\\pL|\\pN){1000}`, 400) + `"}`,
		`m{` + strings.Repeat(`instance=~"(a|bb){999}",`, 30_000) + `}`,
		nest("label_join(", `, "instance", "", "instance", "instance", "instance")`, 40),
		nest("label_replace(", `, "instance", "$1$1$1", "instance", "(.*)")`, 40),
	} {
		for _, endpoint := range []string{"query", "format_query", "explain"} {
			n.sendQueries(4, 4, endpoint, func(int) string { return query })
		}
	}
}

func TestNodeStaysWithinItsMemoryLimit(t *testing.T) {
	t.Parallel()
	memoryLimit := *memoryLimitMiB << 20
	for name, sendLoad := range map[string]func(limitedNode){
		"compression bombs": sendCompressionBombs, "long labels": sendLongLabels, "large OTLP": sendLargeOTLP, "unread answers": leaveAnswersUnread,
		"stalled uploads": stallUploads, "distinct queries": sendDistinctQueries, "pathological queries": sendPathologicalQueries,
		"imported histograms": importHistograms, "computed labels": sendComputedLabels, "computed groups": sendComputedGroups,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 4, "memory-limit": memoryLimit})
			node := cluster.Nodes[0]
			if *parentCgroup != "" {
				restartInCgroup(t, node, memoryLimit)
			}
			now, getPeakBytes := getPaneEnd()-30_000, watchMemory(t, node)
			requireService := func(sampleCount int64) {
				harness.Import(t, node.URL, formatSeries("m", 200, now+1-sampleCount))
				require.Equal(t, map[string]float64{"{}": float64(200 * sampleCount)}, harness.Query(t, node.URL, "sum(count_over_time(m[1m]))", now))
				t.Logf("peak anonymous memory: %d MiB", getPeakBytes()>>20)
				require.NotZero(t, getPeakBytes())
				require.LessOrEqual(t, getPeakBytes(), uint64(memoryLimit))
			}
			requireService(1)
			sendLoad(limitedNode{t, node.URL, cluster.AdminToken, now})
			requireService(2)

			node.Kill()
			require.NoError(t, node.Start())
			harness.WaitReady(t, node)
			requireService(3)
		})
	}
}

func TestWaitingQueriesLeaveConnectionsToWrites(t *testing.T) {
	t.Parallel()
	const memoryLimitMiB, connectionCount = 256, 1100 // The node keeps 1,024 connections.
	node := harness.StartCluster(t, 1, map[string]any{"partitions": 4, "memory-limit": memoryLimitMiB << 20}).Nodes[0]
	request := "GET /api/v1/query?query=m&min_watermark=" + harness.FormatTime(time.Now().Add(5*time.Minute).UnixMilli()) + " HTTP/1.1\r\nHost: localhost\r\n\r\n"
	var answeredCount atomic.Int64
	for _, connection := range (limitedNode{T: t, url: node.URL}).openStalledClients(connectionCount, request) {
		go func() {
			if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
				answeredCount.Add(1)
			}
		}()
	}
	harness.WaitUntil(t, func() error {
		if waitingCount := connectionCount - answeredCount.Load(); waitingCount > memoryLimitMiB*3/4 {
			return fmt.Errorf("%d queries wait, expected at most %d", waitingCount, memoryLimitMiB*3/4)
		}
		return nil
	})
	harness.Import(t, node.URL, "m 1\n")
	reply, err := harness.Send(http.MethodGet, node.URL+"/api/v1/query?query=m", "")
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
}
