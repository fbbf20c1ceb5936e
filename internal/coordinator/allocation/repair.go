package allocation

import (
	"cmp"
	"slices"

	"panedb/internal/topology"
)

// repairGroup plans one step towards a group of the right size on healthy nodes in distinct zones.
func (p *planner) repairGroup(index int) {
	group := &p.groups[index]
	if p.isMoving(index) {
		if slices.ContainsFunc(group.Desired, func(id topology.NodeID) bool { return p.isAbandoned(group, id) }) {
			p.addMove(index, slices.Clone(group.Replicas))
			// The next plan repairs the group. Balancing in this one would move a copy instead of adding one.
			p.needsRepair = p.needsRepair || len(group.Replicas) < p.getReplicaCount(index)
		} else if leaving := p.findLeavingMember(index); leaving != nil && (leaving.Lost || leaving.UnreachableFor > 0) {
			p.dropFromMove(index, leaving.ID)
		}
		return
	}
	replicaCount := p.getReplicaCount(index)
	leaving := cmp.Or(p.findLeavingMember(index), p.findMisplacedMember(index))
	switch {
	case leaving != nil:
		p.replaceMember(index, leaving)
	case len(group.Desired) < replicaCount:
		p.addMember(index, group.Desired)
	case len(group.Desired) > replicaCount && replicaCount > 0:
		p.addMove(index, withoutNode(group.Desired, p.findSurplusMember(index).ID))
	default:
		p.spreadZones(index)
	}
}

// isAbandoned reports whether id is the destination of a move that cannot complete.
func (p *planner) isAbandoned(group *Group, id topology.NodeID) bool {
	node := p.byID[id]
	return !slices.Contains(group.Replicas, id) && (!node.isActive() || node.HasStorageFault || node.UnreachableFor >= abandonMoveAfter)
}

// dropFromMove takes a dead voter out of a move in progress. The move cannot be left to finish
// first: under I1, a destination that has restarted waits for that voter. The move's source, if it
// is healthy, stays instead.
func (p *planner) dropFromMove(index int, dead topology.NodeID) {
	group := &p.groups[index]
	desired := withoutNode(group.Desired, dead)
	isHealthySource := func(id topology.NodeID) bool {
		return !slices.Contains(group.Desired, id) && !p.byID[id].Lost && p.byID[id].UnreachableFor == 0
	}
	if source := slices.IndexFunc(group.Replicas, isHealthySource); source >= 0 {
		desired = append(desired, group.Replicas[source])
	}
	if len(desired) > 0 {
		p.addMove(index, desired)
	}
}

// findLeavingMember returns the member that most urgently needs a replacement, or nil.
func (p *planner) findLeavingMember(group int) *nodeState {
	replaceAfter := p.cluster.ReplaceAfter
	if group == 0 {
		replaceAfter = min(replaceAfter, replaceMetadataAfter)
	}
	// A draining node keeps its copy until all other members vote, so it would wait for an unreachable one.
	isDraining := func(id topology.NodeID) bool { return p.byID[id].Draining }
	if slices.ContainsFunc(p.groups[group].Replicas, isDraining) && p.receiverCount >= p.getReplicaCount(group) {
		replaceAfter = min(replaceAfter, abandonMoveAfter)
	}
	var leaving *nodeState
	for _, id := range p.groups[group].Desired {
		switch node := p.byID[id]; {
		case node.Lost:
			return node
		case node.UnreachableFor > replaceAfter, node.Draining && leaving == nil:
			leaving = node
		}
	}
	return leaving
}

func (p *planner) replaceMember(group int, leaving *nodeState) {
	remaining := withoutNode(p.groups[group].Desired, leaving.ID)
	if len(remaining) >= max(p.getReplicaCount(group), 1) {
		p.addMove(group, remaining)
		return
	}
	p.addMember(group, remaining)
}

// addMember moves a group to members plus the best destination. If that node is busy the move
// waits for it, since a worse destination would cost a second move later.
func (p *planner) addMember(group int, members []topology.NodeID) {
	if !p.canStartMove(group) {
		p.needsRepair = p.needsRepair || p.groups[group].Leader != 0
		return
	}
	destination := p.chooseDestination(group, members)
	if destination == nil {
		return
	}
	p.needsRepair = true
	if destination.incoming < maxRepairsPerNode {
		p.addMove(group, append(slices.Clone(members), destination.ID))
	}
}

// findSurplusMember returns the member whose removal costs least: unreachable, then in the most
// used zone, then dedicated, so that a leader candidate remains, then most loaded.
func (p *planner) findSurplusMember(group int) *nodeState {
	members := p.groups[group].Desired
	surplus := p.byID[members[0]]
	for _, id := range members[1:] {
		node := p.byID[id]
		zoneExcess := p.countInZone(members, node.Zone) - p.countInZone(members, surplus.Zone)
		isBusier := node.load > surplus.load
		if node.Role.IsDedicated() != surplus.Role.IsDedicated() {
			isBusier = node.Role.IsDedicated()
		}
		if surplus.UnreachableFor == 0 && (node.UnreachableFor != 0 || zoneExcess > 0 || (zoneExcess == 0 && isBusier)) {
			surplus = node
		}
	}
	return surplus
}

// isHealthy reports whether a group is at rest on reachable, active nodes.
func (p *planner) isHealthy(group int) bool {
	members := p.groups[group].Desired
	return len(members) > 0 && !p.isMoving(group) && !slices.ContainsFunc(members, func(id topology.NodeID) bool { return !p.byID[id].canReceive() })
}
