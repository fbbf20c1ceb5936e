package fanout

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

type partitionList = []topology.PartitionID

// newTestFanOut returns a fan-out from node 1 of 4, over 16 partitions of three
// replicas, whose replies list their partitions. Node silentNode never answers
// a probe. accepted collects the accepted partitions.
func newTestFanOut(t *testing.T, silentNode int, accepted *partitionList) *fanOut[partitionList] {
	var transports []*rpc.Transport
	var addresses []string
	for node := 1; node <= 4; node++ {
		transport := rpctest.NewTransport(t)
		transport.Handle(probeMethod, func(ctx context.Context, _ []byte) ([]byte, error) {
			if node == silentNode {
				<-ctx.Done()
			}
			return nil, ctx.Err()
		})
		transports, addresses = append(transports, transport), append(addresses, transport.Address())
	}
	tasks := syncutil.NewTaskGroup()
	t.Cleanup(tasks.Stop)
	view := topology.StaticView{Node: 1, Cluster: topology.NewStaticMap(addresses, 16, 3)}
	f := &fanOut[partitionList]{
		peers:   &peers{view: view, transport: transports[0], tasks: tasks, metrics: newMetrics(nil), tree: defaultTreeShape, states: map[topology.NodeID]*peerState{}},
		outages: &outages{}, timeout: time.Minute,
		reserveCall: func(context.Context) (*budget.Reservation, func()) { return nil, func() {} },
		accept: func(reply partitionList) error {
			*accepted = append(*accepted, reply...)
			return nil
		},
	}
	for partition := range topology.PartitionID(16) {
		f.partitions = append(f.partitions, partition)
	}
	return f
}

func TestFanOutSendsOneRequestToEachLeader(t *testing.T) {
	var accepted partitionList
	var requests sync.Map
	f := newTestFanOut(t, 0, &accepted)
	f.call = func(_ context.Context, node topology.NodeID, assigned assignment) (partitionList, failures, error) {
		if _, isRepeated := requests.LoadOrStore(node, assigned.partitions); isRepeated {
			t.Errorf("node %d received a second request", node)
		}
		return assigned.partitions, nil, nil
	}
	_, err := f.run(t.Context())
	require.NoError(t, err)
	second, _ := requests.Load(topology.NodeID(2))
	require.Equal(t, partitionList{1, 5, 9, 13}, second)
	require.ElementsMatch(t, f.partitions, accepted)
}

func TestFanOutPrefersReplicasInItsZone(t *testing.T) {
	f := newTestFanOut(t, 0, &partitionList{})
	f.preferZone = true
	nodes := f.peers.view.Map().Nodes
	for id, zone := range map[topology.NodeID]string{1: "a", 2: "b", 3: "a", 4: "c"} {
		node := nodes[id]
		node.Zone = zone
		nodes[id] = node
	}
	// The leader of partition p is node p+1.
	require.EqualValues(t, 3, f.chooseReplica(1, []topology.NodeID{2, 3, 4}, &partitionState{}))
	require.EqualValues(t, 3, f.chooseReplica(2, []topology.NodeID{1, 3, 4}, &partitionState{}), "the leader is in the zone")
	require.EqualValues(t, 4, f.chooseReplica(3, []topology.NodeID{2, 4}, &partitionState{}), "no replica is in the zone")
	require.EqualValues(t, 2, f.chooseReplica(1, []topology.NodeID{2, 3}, &partitionState{tried: []topology.NodeID{3}}))
	nodes[3] = topology.Node{ID: 3, Zone: "a", Alive: true, Role: topology.RoleGateway}
	require.EqualValues(t, 2, f.chooseReplica(1, []topology.NodeID{2, 3, 4}, &partitionState{}), "the replica in the zone is dedicated")
}

func TestFanOutAcceptsEachPartitionOnceUnderFaults(t *testing.T) {
	for seed := range uint64(24) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			var accepted partitionList
			var mutex sync.Mutex
			random, f := rand.New(rand.NewPCG(seed, 1)), newTestFanOut(t, 3, &accepted)
			f.maxAttempts = []int{1, 0, 2, 0}[seed%4]
			if seed%4 == 1 {
				f.hedgeDelay = time.Millisecond
			}
			f.call = func(ctx context.Context, node topology.NodeID, assigned assignment) (reply partitionList, failed failures, err error) {
				mutex.Lock()
				failedIndex, delay := random.IntN(3*len(assigned.partitions)), time.Duration(random.IntN(150))*time.Millisecond
				isUnreachable := random.IntN(5) == 0
				mutex.Unlock()
				if node == 3 {
					// The silent node replies at about the time when it is hedged.
					delay += probeInterval + probeTimeout
				}
				syncutil.Sleep(ctx, delay)
				if isUnreachable {
					return nil, nil, rpc.ErrUnreachable.Errorf("connection refused")
				}
				reply = slices.Clone(assigned.partitions)
				if failedIndex < len(reply) {
					failed = failures{reply[failedIndex]: fanouttest.ErrReplicaDown}
					reply = slices.Delete(reply, failedIndex, failedIndex+1)
				}
				return reply, failed, nil
			}
			missing, err := f.run(t.Context())
			require.NoError(t, err)
			require.Empty(t, missing)
			require.ElementsMatch(t, f.partitions, accepted)
		})
	}
}

func TestFanOutHedgesAroundSilentNode(t *testing.T) {
	var accepted partitionList
	f := newTestFanOut(t, 2, &accepted)
	f.call = func(ctx context.Context, node topology.NodeID, assigned assignment) (partitionList, failures, error) {
		if node == 2 {
			<-ctx.Done()
		}
		return assigned.partitions, nil, ctx.Err()
	}
	missing, err := f.run(t.Context())
	require.NoError(t, err)
	require.Empty(t, missing)
	require.ElementsMatch(t, f.partitions, accepted)
	require.False(t, f.peers.isResponsive(2))
}

func TestFanOutDoesNotRetryFinalErrors(t *testing.T) {
	f := newTestFanOut(t, 0, &partitionList{})
	f.call = func(context.Context, topology.NodeID, assignment) (partitionList, failures, error) {
		return nil, nil, errid.ErrInternal.Errorf("defect")
	}
	_, err := f.run(t.Context())
	require.ErrorIs(t, err, errid.ErrInternal)
}

func TestFanOutHedgesAroundNodeThatAnswersOnlyProbes(t *testing.T) {
	var accepted partitionList
	f := newTestFanOut(t, 0, &accepted)
	f.hedgeDelay = time.Millisecond
	f.call = func(ctx context.Context, node topology.NodeID, assigned assignment) (partitionList, failures, error) {
		if node == 2 {
			<-ctx.Done()
		}
		return assigned.partitions, nil, ctx.Err()
	}
	missing, err := f.run(t.Context())
	require.NoError(t, err)
	require.Empty(t, missing)
	require.ElementsMatch(t, f.partitions, accepted)
}

func TestHedgeOutcomesTellSlowNodeFromHeavyPartition(t *testing.T) {
	f := newTestFanOut(t, 0, &partitionList{})
	for range slowAfterHedges {
		require.EqualValues(t, 2, f.chooseReplica(1, []topology.NodeID{2, 3, 4}, &partitionState{}))
		f.peers.finishHedgedPartition(&hedge{node: 2, deadline: time.Now().Add(time.Hour), pendingCount: 1})
	}
	require.EqualValues(t, 3, f.chooseReplica(1, []topology.NodeID{2, 3, 4}, &partitionState{}))
	require.True(t, f.peers.admitHedge(2, false))
	require.False(t, f.peers.isSlow(2, true), "hedges of reads must not move recurring work")

	for range slowAfterHedges {
		f.peers.finishHedgedPartition(&hedge{node: 2, deadline: time.Now().Add(-time.Second), pendingCount: 1})
	}
	require.EqualValues(t, 2, f.chooseReplica(1, []topology.NodeID{2, 3, 4}, &partitionState{}))
	require.False(t, f.peers.admitHedge(2, false))
}

func TestRepliesDoNotKeepADeadOwnerAvailable(t *testing.T) {
	c := newTestCluster(t, nil)
	layout := *c.Layout
	layout.Nodes = maps.Clone(layout.Nodes)
	dead := layout.Nodes[2]
	dead.Alive = false
	layout.Nodes[2] = dead
	local := c.nodes[0].peers
	observer := &peers{view: topology.StaticView{Node: 1, Cluster: &layout}, transport: local.transport, tasks: local.tasks, tree: local.tree, states: map[topology.NodeID]*peerState{}}
	_, err := observer.call(t.Context(), 2, probeMethod, nil, nil)
	require.NoError(t, err)
	require.False(t, observer.isAvailable(2))
}
