package fanout

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// maxRelayLevel is the greatest height of a merge tree.
	maxRelayLevel = 4
	// maxRelayAttempts is how many relays a partition is sent to before its
	// replicas are asked directly.
	maxRelayAttempts = 2
	// Replies above minRelayedBytes use relays in a mid-sized cluster too, so that the
	// root's network and merges do not limit the fan-out.
	minRelayedBytes = 16 << 20
	// The replies in flight of one fan-out fit 1/replyMemoryDivisor of the node's budget,
	// but there may always be minLargeAttempts.
	replyMemoryDivisor = 16
	minLargeAttempts   = 3
)

// treeShape turns a fan-out to many nodes into a merge tree.
//
// The nodes whose IDs have the same quotient by radix^level form a block. The
// gathering node sends the partitions of each block to one relay in it, which
// gathers them in the same way, at a lower level, and returns one merged reply.
// The relay is the node at the caller's own offset in the block. So a node
// always calls the same few peers, and different callers use different relays.
type treeShape struct {
	radix int
	// maxBranches is the most nodes that the root or a relay calls.
	maxBranches int
}

var defaultTreeShape = treeShape{radix: 10, maxBranches: 40}

func (t treeShape) getBlockSize(level int) int {
	size := 1
	for range level {
		size *= t.radix
	}
	return size
}

// splitBlocks groups nodes by their block at a level.
func (t treeShape) splitBlocks(nodes []topology.NodeID, level int) map[int][]topology.NodeID {
	size, blocks := t.getBlockSize(level), map[int][]topology.NodeID{}
	for _, node := range nodes {
		blocks[int(node)/size] = append(blocks[int(node)/size], node)
	}
	return blocks
}

// chooseLevel returns the lowest level at which nodes form at most maxBranches blocks.
func (t treeShape) chooseLevel(nodes []topology.NodeID) (level int) {
	for count := len(nodes); count > t.maxBranches && level < maxRelayLevel; count = len(t.splitBlocks(nodes, level)) {
		level++
	}
	return level
}

// chooseRelay returns the first node of a block at or after the offset of caller.
func (t treeShape) chooseRelay(block []topology.NodeID, level int, caller topology.NodeID) topology.NodeID {
	size := t.getBlockSize(level)
	getDistance := func(node topology.NodeID) int { return (int(node)%size - int(caller)%size + size) % size }
	return slices.MinFunc(block, func(a, b topology.NodeID) int { return cmp.Compare(getDistance(a), getDistance(b)) })
}

// branch is one call of a fan-out.
type branch struct {
	node       topology.NodeID
	partitions []topology.PartitionID
	// relayLevel is 0 if node reads its own replicas.
	relayLevel int
}

// listBranches turns the chosen replicas into calls, through relays where there are many.
func (f *fanOut[Reply]) listBranches(assigned map[topology.NodeID][]topology.PartitionID) (branches []branch) {
	tree, nodes := f.peers.tree, slices.Collect(maps.Keys(assigned))
	level := tree.chooseLevel(nodes)
	if f.isRelay {
		f.relayLevel = min(f.relayLevel, level)
	} else {
		f.relayLevel = max(f.relayLevel, level)
	}
	needsDirectCall := func(partition topology.PartitionID) bool { return f.pending[partition].relayCount >= maxRelayAttempts }
	var relayable []topology.NodeID
	for _, node := range nodes {
		if f.relayLevel == 0 || slices.ContainsFunc(assigned[node], needsDirectCall) {
			branches = append(branches, branch{node: node, partitions: assigned[node]})
		} else {
			relayable = append(relayable, node)
		}
	}
	for _, block := range tree.splitBlocks(relayable, f.relayLevel) {
		relayed := branch{node: tree.chooseRelay(block, f.relayLevel, f.peers.view.LocalNode())}
		for _, node := range block {
			relayed.partitions = append(relayed.partitions, assigned[node]...)
		}
		if len(block) > 1 {
			relayed.relayLevel = f.relayLevel
		}
		branches = append(branches, relayed)
	}
	return branches
}

// runFanOut runs a fan-out. With a relayLevel of 0 this node is the
// root, and nil partitions mean all.
func runFanOut[Reply any](ctx context.Context, s *Service, scope assignment, f *fanOut[Reply]) (failures, error) {
	cluster := s.config.View.Map()
	if cluster == nil {
		return nil, ErrNotJoined
	}
	f.partitions = slices.Compact(slices.Sorted(slices.Values(scope.partitions)))
	for partition := 0; scope.partitions == nil && partition < len(cluster.Partitions); partition++ {
		f.partitions = append(f.partitions, topology.PartitionID(partition))
	}
	f.peers, f.outages, f.reserveCall, f.isRecurring = s.peers, &s.outages, s.reserveCall, f.isRecurring || work.GetOrigin(ctx).IsReserved
	if f.replyBytes > 0 {
		f.maxAttempts = int(max(s.config.Budget.GetLimit()/replyMemoryDivisor/f.replyBytes, minLargeAttempts))
	}
	// One zone holds every partition on a third of the nodes, so it sends a third of the
	// tables. Recurring work stays on the evaluators, where all callers share its scans and caches.
	// So do reads that ask few nodes anyway, because the paths to those are established.
	f.isRelay = scope.relayLevel > 0
	asksMostNodes := (f.isRelay || scope.partitions == nil) && 2*len(cluster.Partitions) > len(cluster.Nodes)
	f.preferZone = s.peers.usesRelays() && !f.isRecurring && asksMostNodes
	if f.isRelay {
		// A relay has no timeout: it tries each replica once, and the root goes on trying.
		f.relayLevel = scope.relayLevel - 1
	} else {
		f.timeout, f.preferLocal = s.config.UnavailableTimeout, f.preferLocal || scope.partitions != nil && !f.isRecurring && len(f.partitions) <= maxLocalPartitions
		if f.replyBytes > minRelayedBytes && len(cluster.Nodes) > 2*s.peers.tree.radix {
			f.relayLevel = 1
		}
	}
	return f.run(ctx)
}
