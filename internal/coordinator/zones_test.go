package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

func setZones(zones string) func(*testNode) {
	return func(node *testNode) { node.config.Zone, zones = zones[:1], zones[1:] }
}

func TestGroupsThatAreNotSpreadAreAProblem(t *testing.T) {
	catalog, health := newHealthyCluster(4)
	for index, zone := range "abbc" {
		node := catalog.Nodes[topology.NodeID(index+1)]
		node.Zone = string(zone)
		catalog.Nodes[node.ID] = node
	}
	for index, members := range [][]topology.NodeID{{2, 3, 4}, {1, 2, 3, 4}, {1, 2, 4}} {
		catalog.Groups[index] = metadata.Group{Replicas: members, Desired: []topology.NodeID{1, 2, 4}}
	}
	status := buildStatus(catalog, 1, Published{}, health)
	require.Equal(t, []ZoneStatus{{"a", 1, 2, 0}, {"b", 2, 3, 2}, {"c", 1, 2, 0}}, status.Zones)
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], "2 of 3 groups are not spread over the zones")
	require.ErrorContains(t, checkZoneIsFilled(catalog, catalog.Nodes[1]), `is being copied to zone "a"`)
	require.NoError(t, checkZoneIsFilled(catalog, catalog.Nodes[2]))

	catalog.Nodes[3] = metadata.Node{ID: 3, State: metadata.Active, Registration: catalog.Nodes[3].Registration}
	require.NoError(t, checkZoneIsFilled(catalog, catalog.Nodes[1]), "the groups cannot move without node 3")
}

func TestZoneThatMustNotStopIsAProblem(t *testing.T) {
	for zones, expectedCount := range map[string]int{"aaabc": 1, "aabbc": 0, "aaabb": 0} {
		catalog, health := newHealthyCluster(5)
		for index, zone := range zones {
			node := catalog.Nodes[topology.NodeID(index+1)]
			node.Zone = string(zone)
			catalog.Nodes[node.ID] = node
		}
		catalog.ReplicaCount = 5
		for index := range catalog.Groups {
			members := []topology.NodeID{1, 2, 3, 4, 5}
			catalog.Groups[index] = metadata.Group{Replicas: members, Desired: members}
		}
		problems := buildStatus(catalog, 1, Published{}, health).Problems
		require.Len(t, problems, expectedCount, zones)
		if expectedCount > 0 {
			require.Contains(t, problems[0], `3 of 3 groups would stop without zone "a"`)
		}
	}
}

func TestAnotherZoneMayStopOnceAReturnedZoneIsReady(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, setZones("abbc"), func(node *testNode) { node.config.ReplaceAfter = 3 * time.Second })
	c.writeToAll()
	returning, expected := c.nodes[0], replicaCounts{1: 6, 2: 6, 3: 6, 4: 6}
	expected[returning.LocalNode()] = 0
	c.crash(returning)
	c.waitUntilPlaced(expected)

	c.start(returning)
	c.waitUntilReady(returning)
	require.Zero(t, countUnspreadGroups(returning.getCatalog()))
	c.waitUntil(func(t *assert.CollectT) { assert.Empty(t, returning.Status(c.ctx).Problems) })
	c.crash(c.nodes[1], c.nodes[2])
	c.writeToAll()
	c.requireWriteCount(2)
}

func TestDrainFinishesWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, setZones("abbcc"))
	c.writeToAll()
	stopped, drained := c.nodes[0], c.nodes[4]
	c.crash(stopped)
	require.NoError(t, drained.SetDraining(c.ctx, drained.LocalNode(), true))
	c.waitUntil(func(t *assert.CollectT) {
		for _, group := range drained.getCatalog().Groups {
			assert.False(t, group.HasMember(drained.LocalNode()))
			require.GreaterOrEqual(c, len(group.Replicas), 3)
		}
	})
	c.crash(drained)
	c.writeToAll()
	c.requireWriteCount(2)
}
