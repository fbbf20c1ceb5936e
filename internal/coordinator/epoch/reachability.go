package epoch

import (
	"cmp"
	"maps"
	"slices"

	"panedb/internal/topology"
)

// A node that answers the coordinator may still be out of reach for its other peers. Each node
// reports its faulty links, but not which end is at fault. A fault within one of three zones
// gives the healthy nodes faulty links into that zone only. So a node whose faulty links lead into two
// zones is isolated: it counts as not alive, leads nothing and is not ready. A fault of the links
// between two zones isolates nobody, because the third zone relays them.

// minZoneCount is the number of zones below which each node counts as a zone.
const minZoneCount = 3

// linkGraph holds the faulty links between running nodes, whichever end has reported them.
type linkGraph struct {
	peers map[topology.NodeID]map[topology.NodeID]bool
	// zones has an entry for every member, running or not.
	zones map[topology.NodeID]int
}

func (g linkGraph) addLink(first, second topology.NodeID) {
	for _, link := range [][2]topology.NodeID{{first, second}, {second, first}} {
		if g.peers[link[0]] == nil {
			g.peers[link[0]] = map[topology.NodeID]bool{}
		}
		g.peers[link[0]][link[1]] = true
	}
}

// countZones returns the number of zones of nodes without excluded.
func (g linkGraph) countZones(nodes, excluded map[topology.NodeID]bool) int {
	zones := map[int]bool{}
	for id := range nodes {
		if !excluded[id] {
			zones[g.zones[id]] = true
		}
	}
	return len(zones)
}

// findIsolatedNodes returns the nodes with faulty links to otherwise healthy nodes of two zones. For
// a node among previous, the other ends need not be healthy, since reports of one fault arrive one by one.
func (g linkGraph) findIsolatedNodes(previous map[topology.NodeID]bool) map[topology.NodeID]bool {
	zoneCounts := map[topology.NodeID]int{}
	for id, peers := range g.peers {
		zoneCounts[id] = g.countZones(peers, nil)
	}
	// The nodes that explain most links come first. Their links then do not count against the other ends.
	isolated := map[topology.NodeID]bool{}
	for _, id := range slices.SortedFunc(maps.Keys(g.peers), func(a, b topology.NodeID) int {
		return cmp.Or(zoneCounts[b]-zoneCounts[a], len(g.peers[b])-len(g.peers[a]), cmp.Compare(a, b))
	}) {
		if g.countZones(g.peers[id], isolated) >= 2 {
			isolated[id] = true
		}
	}
	unhealthy := map[topology.NodeID]bool{}
	for id, peers := range g.peers {
		unhealthy[id] = isolated[id] || g.countZones(peers, isolated) > 0
	}
	maps.DeleteFunc(isolated, func(id topology.NodeID, _ bool) bool {
		return !previous[id] && g.countZones(g.peers[id], unhealthy) < 2
	})
	if 2*len(isolated) >= len(g.zones) && g.countZones(isolated, nil) > 1 {
		return nil // The cause is not theirs.
	}
	return isolated
}

// observeLinks updates d.isolatedNodes. Links to dead nodes do not count, but a node stays isolated while it is silent.
func (d *Driver) observeLinks(now int64) {
	graph := linkGraph{peers: map[topology.NodeID]map[topology.NodeID]bool{}}
	isRunning := func(m *member) bool { return m != nil && (!m.isDead(now) || d.isolatedNodes[m.id]) }
	for _, member := range d.memberList {
		for _, id := range member.report.FaultyPeers {
			if isRunning(member) && isRunning(d.members[id]) {
				graph.addLink(member.id, id)
			}
		}
	}
	if len(graph.peers) > 0 {
		graph.zones = d.numberZones()
	}
	d.isolatedNodes = graph.findIsolatedNodes(d.isolatedNodes)
}

func (d *Driver) isAlive(m *member, now int64) bool { return !m.isDead(now) && !d.isolatedNodes[m.id] }

// numberZones returns a number for the zone of each member.
func (d *Driver) numberZones() map[topology.NodeID]int {
	numbersByName, numbers := map[string]int{}, map[topology.NodeID]int{}
	for index, member := range d.memberList {
		numbersByName[d.catalog.Nodes[member.id].Zone], numbers[member.id] = index, index
	}
	if len(numbersByName) >= minZoneCount {
		for id := range numbers {
			numbers[id] = numbersByName[d.catalog.Nodes[id].Zone]
		}
	}
	return numbers
}
