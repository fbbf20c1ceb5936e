package ingest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/batch/batchtest"
	"panedb/internal/ingest/remotewrite"
	"panedb/internal/ingest/snappyblock"
	"panedb/internal/ingest/textformat"
	"panedb/internal/serieskey"
	"panedb/internal/sliceutil"
)

const (
	seriesPerHost  = 500
	scrapeInterval = 20_000
	// A mixed request has samplesPerMixedHost samples of each of hostsPerMixedRequest hosts.
	hostsPerMixedRequest = 200
	samplesPerMixedHost  = 10
)

// benchmarkFleet holds the keys of each host's series.
type benchmarkFleet [][seriesPerHost][]byte

func newBenchmarkFleet(hostCount int) benchmarkFleet {
	fleet := make(benchmarkFleet, hostCount)
	for host := range fleet {
		hostPairs := []string{
			"cluster", fmt.Sprint("prod-eu-", host%4), "env", "production", "instance", fmt.Sprintf("host-%05d.example.net:9100", host),
			"job", fmt.Sprint("service-", host%30), "region", "europe-west1", "zone", fmt.Sprint("zone-", host%3),
		}
		for index := range seriesPerHost {
			fleet[host][index] = serieskey.Append(make([]byte, 0, 256), labels.FromStrings(append(hostPairs,
				"__name__", fmt.Sprintf("http_server_metric_%d_seconds_bucket", index/60), "code", "200",
				"handler", fmt.Sprint("/api/v1/resource-", index/12%5), "le", fmt.Sprint(float64(int(1)<<(index%12))/1000))...))
		}
	}
	return fleet
}

// appendSeries appends one TimeSeries field: a counter for four series in five,
// and otherwise a noisy gauge.
func (f benchmarkFleet) appendSeries(body []byte, host, index, scrape int) []byte {
	sample := prompb.Sample{Timestamp: getScrapeStart(scrape) + int64(host*7%scrapeInterval)}
	sample.Value = float64((1000+scrape)*(index+1) + rand.IntN(index+1))
	if index%5 == 0 {
		sample.Value = rand.Float64()
	}
	var encoded [20]byte
	size, _ := sample.MarshalTo(encoded[:])
	key := f[host][index]
	body = binary.AppendUvarint(append(body, 0x0a), uint64(len(key)+2+size))
	return append(append(append(body, key...), 0x12, byte(size)), encoded[:size]...)
}

func getScrapeStart(scrape int) int64 { return testNow - 24*3_600_000 + int64(scrape*scrapeInterval) }

// encodeScrapeRequests returns one compressed request for each host.
func (f benchmarkFleet) encodeScrapeRequests(scrape int) (bodies [][]byte) {
	var body, compressed []byte
	for host := range f {
		body = body[:0]
		for index := range seriesPerHost {
			body = f.appendSeries(body, host, index, scrape)
		}
		compressed = snappy.Encode(compressed, body)
		bodies = append(bodies, slices.Clone(compressed))
	}
	return bodies
}

// encodeMixedRequests shards the series as Prometheus does with 50 shards.
func (f benchmarkFleet) encodeMixedRequests(scrape int) (bodies [][]byte) {
	const shardCount = seriesPerHost / samplesPerMixedHost
	var body, compressed []byte
	for firstHost := 0; firstHost < len(f); firstHost += hostsPerMixedRequest {
		for shard := range shardCount {
			body = body[:0]
			for host := firstHost; host < firstHost+hostsPerMixedRequest; host++ {
				for index := shard; index < seriesPerHost; index += shardCount {
					body = f.appendSeries(body, host, index, scrape)
				}
			}
			compressed = snappy.Encode(compressed, body)
			bodies = append(bodies, slices.Clone(compressed))
		}
	}
	return bodies
}

func marshalVersion2(list []prompb.TimeSeries) []byte {
	symbols, request := writev2.NewSymbolTable(), writev2.Request{}
	for _, series := range list {
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{
			LabelsRefs: symbols.SymbolizeLabels(series.ToLabels(new(labels.ScratchBuilder), nil), nil),
			Samples:    []writev2.Sample{{Value: series.Samples[0].Value, Timestamp: series.Samples[0].Timestamp}},
			Metadata:   writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM, HelpRef: symbols.Symbolize("Help.")},
		})
	}
	request.Symbols = symbols.Symbols()
	return marshalMessage(&request)
}

// BenchmarkDecode includes snappy decompression. Its input stays in the CPU cache.
func BenchmarkDecode(b *testing.B) {
	version1, err := snappy.Decode(nil, newBenchmarkFleet(hostsPerMixedRequest).encodeMixedRequests(0)[0])
	require.NoError(b, err)
	var request prompb.WriteRequest
	require.NoError(b, request.Unmarshal(version1))
	list := request.Timeseries
	unsorted, text := slices.Clone(list), []byte(nil)
	for index, series := range list {
		// vmagent sends the metric's labels first and the target's after them.
		unsorted[index].Labels = nil
		for _, position := range []int{0, 2, 4, 7, 1, 3, 5, 6, 8, 9} {
			unsorted[index].Labels = append(unsorted[index].Labels, series.Labels[position])
		}
		set := series.ToLabels(new(labels.ScratchBuilder), nil)
		text = fmt.Appendf(text, "%s%s %g\n", set.Get("__name__"), labels.NewBuilder(set).Del("__name__").Labels(), series.Samples[0].Value)
	}
	for _, test := range []struct {
		name   string
		body   []byte
		decode func(*batch.Batch) error
	}{
		{"snappy-only", version1, func(*batch.Batch) error { return nil }},
		{"prompb", version1, func(output *batch.Batch) error { return new(prompb.WriteRequest).Unmarshal(output.Buffer) }},
		{"v1", version1, remotewrite.DecodeV1},
		{"v1-unsorted", marshalMessage(&prompb.WriteRequest{Timeseries: unsorted}), remotewrite.DecodeV1},
		{"v2", marshalVersion2(list), remotewrite.DecodeV2},
		{"text", text, textformat.DecodePrometheus},
	} {
		b.Run(test.name, func(b *testing.B) {
			compressed, output := snappy.Encode(nil, test.body), new(batch.Batch)
			b.ReportAllocs()
			for b.Loop() {
				output.Reset(batchtest.Cluster, testNow, nil)
				output.Buffer, _ = snappyblock.Decode(sliceutil.Resize(output.Buffer, len(test.body)), compressed)
				if err := test.decode(output); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(list)), "ns/sample")
		})
	}
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWritePath reports the CPU time of all nodes, from the handler to the
// store, for 1 million series in 64 partitions. One iteration is one scrape of
// them all by 64 senders; run it with -benchtime 30x. Checkpoint work that
// continues between two iterations is not counted.
func BenchmarkWritePath(b *testing.B) {
	const hostCount, senderCount, warmUpScrapes = 2000, 64, 15
	fleet := newBenchmarkFleet(hostCount)
	for _, style := range []struct {
		name           string
		encodeRequests func(scrape int) [][]byte
	}{{"scrape", fleet.encodeScrapeRequests}, {"mixed", fleet.encodeMixedRequests}} {
		for _, nodeCount := range []int{1, 3} {
			b.Run(fmt.Sprintf("%s/nodes=%d", style.name, nodeCount), func(b *testing.B) {
				cluster := startCluster(b, clusterOptions{nodeCount: nodeCount, partitionCount: 64})
				creationTime := cluster.sendBodies(b, style.encodeRequests(0), senderCount)
				scrape := 1
				for ; scrape <= warmUpScrapes; scrape++ {
					cluster.sendBodies(b, style.encodeRequests(scrape), senderCount)
				}
				var cpuTime time.Duration
				for ; b.Loop(); scrape++ {
					b.StopTimer()
					bodies := style.encodeRequests(scrape)
					cluster.closeEpoch(getScrapeStart(scrape) - 1)
					b.StartTimer()
					cpuTime += cluster.sendBodies(b, bodies, senderCount)
				}
				b.ReportMetric(float64(cpuTime)/float64(b.N*hostCount*seriesPerHost), "cpu-ns/sample")
				b.ReportMetric(float64(creationTime)/(hostCount*seriesPerHost), "cpu-ns/new-series")
			})
		}
	}
}

// sendBodies returns the CPU time that the process used meanwhile.
func (c *testCluster) sendBodies(b *testing.B, bodies [][]byte, senderCount int) time.Duration {
	start := getProcessCPUTime(b)
	var next atomic.Int64
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			handler := c.nodes[sender%len(c.nodes)].service.ServeRemoteWrite
			for index := next.Add(1) - 1; index < int64(len(bodies)); index = next.Add(1) - 1 {
				if reply := sendRequest(handler, bodies[index]); reply.Code != http.StatusNoContent {
					b.Error(reply.Body.String())
					return
				}
			}
		})
	}
	senders.Wait()
	return getProcessCPUTime(b) - start
}
