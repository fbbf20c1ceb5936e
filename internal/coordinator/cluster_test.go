package coordinator

import (
	"context"
	"flag"
	"log/slog"
	"net"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/disk"
	"panedb/internal/replica"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/syncutil"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

const (
	testPartitionCount = 6
	testTimeout        = 40 * time.Second
	// maxParallelTests bounds the clusters that run at once. Under -race, one for each core would
	// need more CPU time than the package gets beside the others, and miss its heartbeats.
	maxParallelTests = 8
)

// TestMain disables fsync. A crash of a testNode keeps the page cache, so no test can observe one,
// and a founding waits for dozens in sequence, each of which takes seconds while other packages link.
func TestMain(m *testing.M) {
	disk.DisableSyncForTests()
	// This only changes the default, since m.Run parses the command line.
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTests))); err != nil {
		panic(err)
	}
	m.Run()
}

// fakeCommand is a barrier or, if Barrier.Number is 0, a write.
type fakeCommand struct {
	Barrier topology.Epoch
	Cutoff  int64
	Write   watermark.Write
}

// fakeState is the replicated state of a fakePartition.
type fakeState struct {
	Barrier    topology.Epoch
	Cutoff     int64
	WriteCount int
	// CutWriteCount is the WriteCount at Barrier.
	CutWriteCount int
	HasLoss       bool
	// FirstBarrierAfterLoss is the number that becomes the store.Reader.HistoryGeneration of a real partition.
	FirstBarrierAfterLoss uint64
}

type fakePartition struct {
	state   syncutil.Variable[fakeState]
	tracker watermark.Tracker
}

func (p *fakePartition) Apply(_ uint64, commands [][]byte, results []any) {
	for index, command := range commands {
		results[index] = p.applyCommand(command)
	}
}

func (p *fakePartition) applyCommand(data []byte) any {
	command, err := metadata.Decode[fakeCommand](data)
	state := p.state.Get()
	if command.Barrier.Number == 0 {
		state.WriteCount++
		p.tracker.Observe(watermark.MonotonicNow(), []watermark.Write{command.Write})
	} else if command.Barrier.Number > state.Barrier.Number {
		state.Barrier, state.Cutoff, state.CutWriteCount = command.Barrier, command.Cutoff, state.WriteCount
		if state.HasLoss && state.FirstBarrierAfterLoss == 0 {
			state.FirstBarrierAfterLoss = command.Barrier.Number
		}
	}
	p.state.Set(state)
	return err
}

func (p *fakePartition) ObserveLoss() {
	state := p.state.Get()
	state.HasLoss = true
	p.state.Set(state)
}

func (p *fakePartition) NeedsCheckpoint() bool { return false }

func (p *fakePartition) Checkpoint() func() (replica.Snapshot, error) {
	manifest := metadata.Encode(p.state.Get())
	return func() (replica.Snapshot, error) { return replica.Snapshot{Manifest: manifest}, nil }
}

func (p *fakePartition) Close() error { return nil }

type fakePartitions struct {
	replicas   sync.Map // topology.PartitionID -> *fakePartition
	sizeCutoff int64
}

func (f *fakePartitions) get(partition topology.PartitionID) *fakePartition {
	found, _ := f.replicas.LoadOrStore(partition, &fakePartition{})
	return found.(*fakePartition)
}

func (f *fakePartitions) Open(group replica.GroupID, _ string, manifest []byte) (replica.StateMachine, error) {
	opened := &fakePartition{}
	if manifest != nil {
		state, err := metadata.Decode[fakeState](manifest)
		if err != nil {
			return nil, err
		}
		opened.state.Set(state)
	}
	f.replicas.Store(group.Partition(), opened)
	return opened, nil
}

func (f *fakePartitions) EncodeEpochBarrier(_ topology.ClusterVersion, epoch topology.Epoch, cutoff int64, _ watermark.Request) []byte {
	return metadata.Encode(fakeCommand{Barrier: epoch, Cutoff: cutoff})
}

func (f *fakePartitions) Progress(partition topology.PartitionID, request watermark.Request) watermark.Progress {
	return f.get(partition).tracker.Progress(request, watermark.MonotonicNow())
}

func (f *fakePartitions) GetRefusalLog() *watermark.RefusalLog { return new(watermark.RefusalLog) }

func (f *fakePartitions) ListLagging(partition topology.PartitionID, _ tenant.ID, request watermark.Request, limit int) []watermark.LaggingProducer {
	return f.get(partition).tracker.ListLagging(request, limit)
}

func (f *fakePartitions) GetLastBarrier(partition topology.PartitionID) topology.Epoch {
	return f.get(partition).state.Get().Barrier
}

func (f *fakePartitions) Usage(topology.PartitionID) (series, diskBytes int64) { return 100, 1000 }

func (f *fakePartitions) CutoffForSize(int64) int64 { return f.sizeCutoff }

type testNode struct {
	*Service
	config     Config
	address    string
	partitions *fakePartitions
	advanced   atomic.Uint64
	network    *rpctest.Network
}

type testCluster struct {
	testing.TB
	ctx     context.Context
	nodes   []*testNode
	network rpctest.Network
}

var lastTestHost atomic.Uint32

// reserveAddress returns a free port on a loopback address that no other node of this process
// uses, so that the port is still free when the node restarts.
func reserveAddress(t testing.TB) string {
	host := net.IPv4(127, 1+byte(os.Getpid()%250), byte(os.Getpid()/250), 1+byte(lastTestHost.Add(1)%250)).String()
	listener, err := net.Listen("tcp", host+":0")
	if err != nil { // only Linux routes all of 127.0.0.0/8
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// startCluster founds a cluster and waits until it is ready.
func startCluster(t testing.TB, nodeCount int, configure ...func(*testNode)) *testCluster {
	ctx, cancel := context.WithTimeout(context.Background(), 3*testTimeout)
	c := &testCluster{TB: t, ctx: ctx}
	var addresses []string
	for range nodeCount {
		addresses = append(addresses, c.addNode().address)
	}
	t.Cleanup(func() { c.crash(c.nodes...); cancel() })
	for _, node := range c.nodes {
		node.config.InitialPeers = addresses
		for _, apply := range configure {
			apply(node)
		}
	}
	c.start(c.nodes...)
	c.waitUntilReady(c.nodes...)
	return c
}

// growSingleNode restarts the first node with the added ones as its seeds, and starts those.
func (c *testCluster) growSingleNode(added ...*testNode) {
	first := c.nodes[0]
	c.crash(first)
	for _, node := range added {
		first.config.Seeds = append(first.config.Seeds, node.address)
	}
	c.start(append(added, first)...)
}

func (c *testCluster) addNode(seeds ...string) *testNode {
	node := &testNode{address: reserveAddress(c), partitions: &fakePartitions{}, network: &c.network}
	node.config = Config{Directory: c.TempDir(), Seeds: seeds, PartitionCount: testPartitionCount, TickInterval: 50 * time.Millisecond}
	node.config.Advance = func(_ context.Context, epoch topology.Epoch) { node.advanced.Store(epoch.Number) }
	if os.Getenv("PANEDB_TEST_LOG") != "" {
		node.config.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("address", node.address)
	}
	c.nodes = append(c.nodes, node)
	return node
}

func (n *testNode) start(ctx context.Context) (err error) {
	dial := n.network.NewDialer(func() string { return n.address })
	if n.config.Transport, err = rpc.Listen(rpc.Config{Address: n.address, ClusterKey: rpctest.ClusterKey, Dial: dial}); err != nil {
		return err
	}
	n.partitions = &fakePartitions{sizeCutoff: n.partitions.sizeCutoff}
	n.config.Partitions = n.partitions
	if n.Service, err = Start(ctx, n.config); err != nil {
		_ = n.config.Transport.Close()
	}
	return err
}

func (c *testCluster) start(nodes ...*testNode) {
	var starts sync.WaitGroup
	for _, node := range nodes {
		starts.Go(func() { assert.NoError(c, node.start(c.ctx)) })
	}
	starts.Wait()
	if c.Failed() {
		c.FailNow()
	}
}

// crash disconnects the nodes before it stops them, so that they hand over nothing.
func (c *testCluster) crash(nodes ...*testNode) {
	var stops sync.WaitGroup
	for _, node := range nodes {
		if service := node.Service; service != nil {
			node.Service = nil
			stops.Go(func() {
				service.cancel()
				assert.NoError(c, node.config.Transport.Close())
				service.stopGoroutines()
				assert.NoError(c, service.host.Close()) // Service.Close would compact the log.
			})
		}
	}
	stops.Wait()
}

func (c *testCluster) wipe(node *testNode) {
	c.crash(node)
	require.NoError(c, os.RemoveAll(node.config.Directory))
}

func (c *testCluster) listRunning() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.Service == nil })
}

func (c *testCluster) waitUntil(check func(t *assert.CollectT)) {
	c.Helper()
	require.EventuallyWithT(c, check, testTimeout, 20*time.Millisecond)
}

func (c *testCluster) waitUntilReady(nodes ...*testNode) {
	c.Helper()
	// After a timeout, the last check can overlap the cleanup, which clears testNode.Service.
	var services []*Service
	for _, node := range nodes {
		services = append(services, node.Service)
	}
	c.waitUntil(func(t *assert.CollectT) {
		for _, service := range services {
			assert.NoError(t, service.Ready())
		}
	})
}

// waitUntilPlaced waits until the partitions are at rest with the expected replicas per node.
func (c *testCluster) waitUntilPlaced(expected map[topology.NodeID]int) {
	c.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		status, actual := c.listRunning()[0].Status(c.ctx), map[topology.NodeID]int{}
		for _, node := range status.Nodes {
			actual[node.ID] = node.Replicas
		}
		assert.Equal(t, expected, actual)
		assert.NotZero(t, status.Coordinator)
		for _, group := range append(status.Partitions, status.Metadata) {
			assert.Empty(t, group.Target)
		}
	})
}

func (c *testCluster) findCoordinator() (coordinator *testNode) {
	c.waitUntil(func(t *assert.CollectT) {
		running := c.listRunning()
		index := slices.IndexFunc(running, func(node *testNode) bool { return node.IsCoordinator() })
		require.GreaterOrEqual(t, index, 0)
		coordinator = running[index]
	})
	return coordinator
}

// write commits one write to a partition, through the leader that the first running node names.
func (c *testCluster) write(partition topology.PartitionID, write watermark.Write) {
	c.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		running := c.listRunning()
		leader := running[0].Leader(partition)
		index := slices.IndexFunc(running, func(node *testNode) bool { return node.LocalNode() == leader })
		require.GreaterOrEqual(t, index, 0)
		_, err := running[index].Host().Propose(c.ctx, replica.PartitionGroup(partition), metadata.Encode(fakeCommand{Write: write}))
		assert.NoError(t, err)
	})
}

func (c *testCluster) writeToAll() {
	c.Helper()
	for partition := range topology.PartitionID(testPartitionCount) {
		c.write(partition, watermark.Write{Producer: uint64(partition), Timestamp: time.Now().UnixMilli(), Samples: 1})
	}
}

// requireWriteCount checks that a new epoch cuts every replica after at least count writes.
func (c *testCluster) requireWriteCount(count int) {
	c.Helper()
	published, err := c.listRunning()[0].WaitEpoch(c.ctx, 0)
	require.NoError(c, err)
	for _, node := range c.listRunning() {
		for partition := range topology.PartitionID(testPartitionCount) {
			if !node.Map().HasReplica(partition, node.LocalNode()) {
				continue
			}
			state, err := node.partitions.get(partition).state.WaitUntil(c.ctx, func(state fakeState) bool { return state.Barrier.Number >= published.Number })
			require.NoError(c, err)
			require.GreaterOrEqual(c, state.CutWriteCount, count, "node %d, partition %d", node.LocalNode(), partition)
		}
	}
}

// requireLoss checks whether every replica was told of a forced recovery.
func (c *testCluster) requireLoss(expected bool) {
	c.Helper()
	for _, node := range c.listRunning() {
		for partition := range topology.PartitionID(testPartitionCount) {
			require.Equal(c, expected, node.partitions.get(partition).state.Get().HasLoss, "node %d, partition %d", node.LocalNode(), partition)
		}
	}
}
