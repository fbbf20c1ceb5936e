package coordinator

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// newHealthyCluster has two partitions, which node 1 leads.
func newHealthyCluster(nodeCount int) (*metadata.Catalog, epoch.Health) {
	health := epoch.Health{
		ServesEpoch: true, Nodes: map[topology.NodeID]epoch.NodeHealth{},
		Groups: slices.Repeat([]epoch.GroupHealth{{Leader: 1, IsServing: true, Series: 10}}, 3),
	}
	var founders []metadata.Node
	for index := range nodeCount {
		founders = append(founders, metadata.Node{Registration: metadata.Registration{PeerAddress: fmt.Sprint("peer-", index), DataDirectory: fmt.Sprint("/data/node-", index)}})
		health.Nodes[topology.NodeID(index+1)] = epoch.NodeHealth{}
	}
	return bootstrap.NewFounding("test", founders, 2, 3, "instance"), health
}

func TestClusterWithFewerNodesThanReplicasIsHealthy(t *testing.T) {
	for nodeCount := 1; nodeCount <= 4; nodeCount++ {
		catalog, health := newHealthyCluster(nodeCount)
		status := buildStatus(catalog, 1, Published{}, health)
		require.Empty(t, status.Problems)
		require.Equal(t, "healthy", status.Health)
		require.Equal(t, min(nodeCount, 3), status.Partitions[0].Copies)
	}
}

func TestStatusOfADeadNodeNamesTheRisk(t *testing.T) {
	catalog, health := newHealthyCluster(3)
	delete(health.Nodes, 3)
	status := buildStatus(catalog, 1, Published{}, health)
	require.Equal(t, "degraded", status.Health)
	require.Equal(t, []string{
		"node 3 (peer-2) is unreachable; restart it, or run `panedb node remove 3`",
		"the metadata group has 2 of 3 copies",
		"partitions [0 1]: 2 of 3 copies; one more failure stops writes and queries",
	}, status.Problems)
	require.Nil(t, status.Nodes[2].DiskBytes)
	require.Equal(t, new(int64(20)), status.Nodes[0].Series)
}

func TestStatusOfFullDisksAsksForSpaceAndNoRemoval(t *testing.T) {
	catalog, health := newHealthyCluster(3)
	full := epoch.NodeHealth{Condition: epoch.Condition{StorageFault: "no space left on device"}}
	health.ServesEpoch, health.Nodes[2], health.Nodes[3] = false, full, full
	health.Groups = slices.Repeat([]epoch.GroupHealth{{WaitingFor: []topology.NodeID{2, 3}, Series: epoch.UnknownSize}}, 3)
	status := buildStatus(catalog, 0, Published{}, health)
	require.Equal(t, "unavailable", status.Health)
	require.Equal(t, []string{
		"node 2 (peer-1) cannot write to /data/node-1, where 0 B of space is free; free space or repair the disk, and it resumes by itself: no space left on device",
		"node 3 (peer-2) cannot write to /data/node-2, where 0 B of space is free; free space or repair the disk, and it resumes by itself: no space left on device",
		"no query is answered, because no coordinator publishes epochs; a majority of nodes 1, 2, 3 must be reachable and able to write",
		"partitions [0 1]: writes and queries are refused, with 1 of 3 copies; a majority of the replicas must be reachable and able to write",
	}, status.Problems)
	require.Nil(t, status.Nodes[0].Series)
}

func TestRemovedNodeCountsAfterAMemberTakesItsAddress(t *testing.T) {
	catalog, health := newHealthyCluster(3)
	catalog.ClusterVersion = topology.ClusterVersion2
	state, err := metadata.NewState(catalog).Apply(metadata.Command{SetState: &metadata.SetState{Node: 3, State: metadata.Lost, Force: true}})
	require.NoError(t, err)
	moved := state.Catalog.Nodes[2]
	moved.PeerAddress, moved.Version = catalog.Nodes[3].PeerAddress, state.Catalog.Version
	state.Catalog.Nodes[2] = moved
	require.Equal(t, 3, buildStatus(catalog.WithDelta(state.Catalog.GetDelta(catalog.Version)), 1, Published{}, health).ExpectedCopies)
}

func TestConfirmedStatusIsNotHealthyRightAfterACrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	asked := c.nodes[0]
	var status Status
	c.waitUntil(func(t *assert.CollectT) {
		status = asked.ConfirmStatus(c.ctx)
		assert.Equal(t, "healthy", status.Health)
	})
	c.crash(c.nodes[1+slices.IndexFunc(c.nodes[1:], func(node *testNode) bool { return node.LocalNode() != status.Coordinator })])
	require.NotEqual(t, "healthy", asked.ConfirmStatus(c.ctx).Health)
}

func TestReportThatArrivesAfterACrashDoesNotConfirmItsNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	var lastReport atomic.Pointer[epoch.Report]
	crashed := c.nodes[(slices.Index(c.nodes, c.findCoordinator())+1)%len(c.nodes)]
	crashedID := crashed.LocalNode()
	for _, node := range c.nodes {
		service := node.Service
		node.config.Transport.HandleMessage(reportMethod, func(payload []byte) {
			if report, err := epoch.DecodeReport(payload); err == nil && report.Node == crashedID {
				lastReport.Store(&report)
			}
			service.receiveReport(payload)
		})
	}
	c.waitUntil(func(t *assert.CollectT) {
		assert.Equal(t, "healthy", crashed.ConfirmStatus(c.ctx).Health)
		assert.NotNil(t, lastReport.Load())
	})
	c.crash(crashed)
	service, delayed := c.findCoordinator().Service, *lastReport.Load()
	delayed.Sequence++
	defer time.AfterFunc(200*time.Millisecond, func() { service.receiveReport(delayed.Encode(nil)) }).Stop()
	require.NotEqual(t, "healthy", service.ConfirmStatus(c.ctx).Health)
}
