package ingest

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// testNow is the fixed clock of a testCluster.
const testNow int64 = 1_800_000_000_000

const waitTimeout = 30 * time.Second

// testNode is one node with a real transport, replica host and stores. It is
// also the View and the Host of its Service, so that tests can inject faults.
type testNode struct {
	*replica.Host
	id         topology.NodeID
	cluster    *testCluster
	transport  *rpc.Transport
	partitions *partition.Set
	service    *Service

	// While dropsCommands is set, Enqueue accepts commands and never completes them.
	dropsCommands       atomic.Bool
	lastDroppedCallback atomic.Pointer[func(any, error)]
	droppedCount        atomic.Int64
	enqueuedCount       atomic.Int64
	enqueuedBytes       atomic.Int64
	// stalledGroup, unless 0, has the effect of dropsCommands on one group.
	stalledGroup atomic.Uint32
	// While holdsRound is set, requests wait for a call of finishRound.
	holdsRound atomic.Bool
	// While isOverloaded is set, CheckCapacity fails.
	isOverloaded atomic.Bool
	refusedCount atomic.Int64
}

func (n *testNode) LocalNode() topology.NodeID { return n.id }
func (n *testNode) Map() *topology.Map         { return n.cluster.layout }

func (n *testNode) CheckCapacity(group replica.GroupID) error {
	if n.isOverloaded.Load() {
		n.refusedCount.Add(1)
		return replica.ErrOverloaded.Errorf("%s is overloaded", group)
	}
	return n.Host.CheckCapacity(group)
}

func (n *testNode) Enqueue(group replica.GroupID, command []byte, done func(any, error)) error {
	if n.dropsCommands.Load() || n.stalledGroup.Load() == uint32(group) {
		n.lastDroppedCallback.Store(new(done))
		n.droppedCount.Add(1)
		return nil
	}
	n.enqueuedCount.Add(1)
	n.enqueuedBytes.Add(int64(len(command)))
	return n.Host.Enqueue(group, command, done)
}

// testView names the leader that the local replica knows, or else the first one.
type testView struct{ *testNode }

func (v testView) Leader(id topology.PartitionID) topology.NodeID {
	if v.Map().HasReplica(id, v.id) {
		return v.Host.Leader(replica.PartitionGroup(id))
	}
	return v.Map().Partitions[id].Leader
}

type clusterOptions struct {
	nodeCount, partitionCount int
	limits                    Limits
	logger                    *slog.Logger
	isAtVersion2              bool
	memory                    *budget.Budget // of the partitions
}

type testCluster struct {
	t         testing.TB
	layout    *topology.Map
	nodes     []*testNode
	epoch     topology.Epoch
	documents testDocuments
}

func startCluster(t testing.TB, options clusterOptions) *testCluster {
	c := &testCluster{t: t}
	var addresses []string
	for index := range options.nodeCount {
		node := &testNode{id: topology.NodeID(index + 1), cluster: c, transport: rpctest.NewTransport(t), partitions: partition.NewSet(partition.Config{Memory: options.memory})}
		c.nodes, addresses = append(c.nodes, node), append(addresses, node.transport.Address())
	}
	c.layout = topology.NewStaticMap(addresses, options.partitionCount, 3)
	c.documents.values = map[string][]byte{}
	if options.isAtVersion2 {
		c.layout.ClusterVersion, c.layout.FoundingVersion = topology.ClusterVersion2, 0
	}
	for _, node := range c.nodes {
		var err error
		node.Host, err = replica.Open(replica.Config{
			Node: node.id, Directory: t.TempDir(), Transport: node.transport, Factory: node.partitions.Open,
			ResolveAddress: func(id topology.NodeID) string { return c.layout.Nodes[id].PeerAddress },
		})
		require.NoError(t, err)
		t.Cleanup(node.stop)
		node.service = New(Config{
			View: testView{node}, Transport: node.transport, Host: node, Partitions: node.partitions,
			Limits: options.limits, Logger: options.logger, Documents: &c.documents, PendingMetadataPath: filepath.Join(t.TempDir(), "pending-metadata"),
			Now: func() time.Time { return time.UnixMilli(testNow) },
		})
		admitArrival := node.service.admitArrival
		node.service.admitArrival = func() time.Duration {
			if node.holdsRound.Load() {
				return time.Hour
			}
			return admitArrival()
		}
	}
	for _, node := range c.nodes {
		for id, members := range c.layout.Partitions {
			require.NoError(t, node.CreateGroup(replica.PartitionGroup(topology.PartitionID(id)), members.Replicas))
		}
	}
	c.closeEpoch(0)
	// A founder that has not heard from a stopped node would wait for it (I1).
	isBehind := func(status replica.Status) bool { return !status.CaughtUp }
	for _, node := range c.nodes {
		require.Eventually(t, func() bool { return !slices.ContainsFunc(node.Statuses(), isBehind) }, waitTimeout, 5*time.Millisecond)
	}
	return c
}

func (n *testNode) stop() {
	_ = n.transport.Close()
	_ = n.Close()
}

func (c *testCluster) countCommands() (count int64) {
	for _, node := range c.nodes {
		count += node.enqueuedCount.Load()
	}
	return count
}

// closeEpoch appends a barrier to every partition.
func (c *testCluster) closeEpoch(paneEnd int64) {
	c.epoch = topology.Epoch{Number: c.epoch.Number + 1, Watermark: paneEnd}
	barrier := partition.EncodeEpochBarrier(c.layout.ClusterVersion, c.epoch, math.MinInt64, watermark.Request{Clock: paneEnd, Lateness: topology.MaxLateness, ServingFor: math.MaxInt64})
	for id := range c.layout.Partitions {
		proposeBarrier := func(node *testNode) bool {
			_, err := node.Propose(c.t.Context(), replica.PartitionGroup(topology.PartitionID(id)), barrier)
			return err == nil
		}
		require.Eventually(c.t, func() bool { return slices.ContainsFunc(c.nodes, proposeBarrier) }, waitTimeout, 5*time.Millisecond)
	}
}

// readSamples returns the result of listSamples as formatSample prints it, sorted.
func (c *testCluster) readSamples() []string {
	return slices.Sorted(slices.Values(formatSamples(c.listSamples())))
}

// listSamples closes an epoch at the latest accepted timestamp, and checks that all running replicas agree.
func (c *testCluster) listSamples() (all []Sample) {
	c.closeEpoch(testNow + topology.MaxLateness)
	for id := range c.layout.Partitions {
		var copies [][]Sample
		for _, node := range c.nodes {
			if _, err := node.partitions.Get(topology.PartitionID(id)); err == nil {
				copies = append(copies, node.readPartition(topology.PartitionID(id)))
				require.Equal(c.t, formatSamples(copies[0]), formatSamples(copies[len(copies)-1]))
			}
		}
		all = append(all, copies[0]...)
	}
	return all
}

func (n *testNode) readPartition(id topology.PartitionID) (list []Sample) {
	t, epoch := n.cluster.t, n.cluster.epoch
	reader, err := n.partitions.OpenReader(t.Context(), id, epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	ids := reader.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}, 0, epoch.Watermark)
	require.NoError(t, reader.Scan(ids, 0, epoch.Watermark, func(index int, samples *store.Samples) {
		set := reader.Labels(ids[index])
		require.Equal(t, id, n.Map().PartitionOfLabels(set))
		for position, timestamp := range samples.Timestamps {
			sample := Sample{Labels: set, Timestamp: timestamp, Value: samples.Values[position]}
			if samples.Histograms != nil && samples.Histograms[position] != nil {
				sample.Histogram = samples.Histograms[position].Copy()
			}
			list = append(list, sample)
		}
	}))
	return list
}

func formatSamples(samples []Sample) (lines []string) {
	for _, sample := range samples {
		var value any = sample.Value
		if sample.Histogram != nil {
			value = sample.Histogram
		}
		lines = append(lines, formatSample(sample.Labels.String(), sample.Timestamp-testNow, value))
	}
	return lines
}

// formatSample prints a sample at testNow+offset, a NaN as its bits.
func formatSample(series string, offset int64, value any) string {
	if number, ok := value.(float64); ok && math.IsNaN(number) {
		value = fmt.Sprintf("%#x", math.Float64bits(number))
	}
	return fmt.Sprintf("%s @%d %v", series, offset, value)
}

// sendRequest calls handler with a body and pairs of header names and values.
func sendRequest(handler http.HandlerFunc, body []byte, headers ...string) *httptest.ResponseRecorder {
	request, reply := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)), httptest.NewRecorder()
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	handler(reply, request)
	return reply
}

func marshalMessage(message interface{ Marshal() ([]byte, error) }) []byte {
	body, err := message.Marshal()
	if err != nil {
		panic(err)
	}
	return body
}

func (n *testNode) writeSeries(series ...prompb.TimeSeries) *httptest.ResponseRecorder {
	body := snappy.Encode(nil, marshalMessage(&prompb.WriteRequest{Timeseries: series}))
	return sendRequest(n.service.ServeRemoteWrite, body, "Content-Type", protobufMediaType, "Content-Encoding", "snappy")
}

// newSeries returns one sample at testNow+offset, with labels in the given order.
func newSeries(offset int64, value float64, pairs ...string) prompb.TimeSeries {
	series := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: testNow + offset, Value: value}}}
	for index := 0; index < len(pairs); index += 2 {
		series.Labels = append(series.Labels, prompb.Label{Name: pairs[index], Value: pairs[index+1]})
	}
	return series
}

// newFleetScrape returns one sample for each of hostCount hosts, and how readSamples prints them.
func newFleetScrape(hostCount int, offset int64, value float64) (series []prompb.TimeSeries, expected []string) {
	for host := range hostCount {
		series = append(series, newSeries(offset, value, "__name__", "m", "instance", fmt.Sprint(host)))
		expected = append(expected, formatSample(fmt.Sprintf(`{__name__="m", instance="%d"}`, host), offset, value))
	}
	return series, expected
}

// requireReply checks the status, the documented headers and parts of the body.
func requireReply(t testing.TB, reply *httptest.ResponseRecorder, status, floatCount, histogramCount int, bodyParts ...string) {
	t.Helper()
	require.Equal(t, status, reply.Code, reply.Body.String())
	header := reply.Header()
	require.Equal(t, []string{fmt.Sprint(floatCount), fmt.Sprint(histogramCount), "0"},
		[]string{header.Get(samplesWrittenHeader), header.Get(histogramsWrittenHeader), header.Get(exemplarsWrittenHeader)})
	require.Equal(t, status == http.StatusServiceUnavailable, header.Get("Retry-After") != "")
	for _, part := range bodyParts {
		require.Contains(t, reply.Body.String(), part)
	}
}
