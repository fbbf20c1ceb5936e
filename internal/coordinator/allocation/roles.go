package allocation

import (
	"cmp"
	"slices"

	"panedb/internal/topology"
)

// A batch of samples waits for its slowest partition, and an epoch for its slowest barrier, so in
// a large cluster one busy leader delays everything. The busy jobs then get nodes of their own.
const (
	// Roles begin at enableRolesSize active nodes, and end below disableRolesSize.
	enableRolesSize  = 64
	disableRolesSize = 56
	// There are at most maxOwnerCount owners, and at most 1/ownerShareDivisor of the nodes.
	maxOwnerCount     = 32
	ownerShareDivisor = 6
	// At most 1/gatewayShareDivisor of the nodes are gateways.
	gatewayShareDivisor = 4
	// At most 1/emptyShareDivisor of a zone's nodes hold no partition, which bounds the series that
	// roles add to the others. Further dedicated nodes keep their followers.
	emptyShareDivisor = 8
)

// CountMinHolders returns how many of nodeCount nodes can hold partitions, whatever their roles.
func CountMinHolders(nodeCount int) int { return nodeCount - nodeCount/emptyShareDivisor }

// assignRoles updates the role of every node. A node keeps its role for as long as it qualifies.
func (p *planner) assignRoles() {
	roles := p.chooseRoles()
	for _, node := range p.nodes {
		if role := roles[node.ID]; role != node.Role {
			node.Role = role
			p.plan.Roles = append(p.plan.Roles, RoleChange{Node: node.ID, Role: role})
		}
	}
	zoneSizes := map[string]int{}
	for _, node := range p.nodes {
		if node.isActive() {
			zoneSizes[node.Zone]++
		}
	}
	for _, role := range []topology.Role{topology.RoleMetadata, topology.RoleOwner, topology.RoleGateway} {
		for _, node := range p.nodes {
			if node.Role == role && zoneSizes[node.Zone] >= emptyShareDivisor {
				node.holdsNoPartition = true
				zoneSizes[node.Zone] -= emptyShareDivisor
			}
		}
	}
}

func (p *planner) chooseRoles() map[topology.NodeID]topology.Role {
	hasRoles := slices.ContainsFunc(p.nodes, func(node *nodeState) bool { return node.Role != topology.RoleAny })
	if p.activeCount < disableRolesSize || (p.activeCount < enableRolesSize && !hasRoles) {
		return nil
	}
	roles := make(map[topology.NodeID]topology.Role, len(p.nodes))
	for _, node := range p.nodes {
		roles[node.ID] = topology.RoleStorage
	}
	for _, id := range p.groups[0].Desired {
		roles[id] = topology.RoleMetadata
	}
	p.fillRole(roles, topology.RoleGateway, p.activeCount/gatewayShareDivisor, func(node *nodeState) bool { return node.TakesRequests })
	p.fillRole(roles, topology.RoleOwner, min(p.activeCount/ownerShareDivisor, maxOwnerCount), func(node *nodeState) bool {
		return (node.canReceive() && !node.Slow) || (node.Role == topology.RoleOwner && node.UnreachableFor < abandonMoveAfter)
	})
	return roles
}

// fillRole gives role to up to count eligible storage nodes: first to those that have it, then
// in turn to each zone's node with the least load and the highest ID.
func (p *planner) fillRole(roles map[topology.NodeID]topology.Role, role topology.Role, count int, isEligible func(*nodeState) bool) {
	var candidates []*nodeState
	zoneCounts := map[string]int{}
	assign := func(node *nodeState) {
		roles[node.ID] = role
		zoneCounts[node.Zone]++
		count--
	}
	for _, node := range p.nodes {
		switch {
		case roles[node.ID] != topology.RoleStorage || !node.isActive() || !isEligible(node):
		case node.Role == role && count > 0:
			assign(node)
		default:
			candidates = append(candidates, node)
		}
	}
	for count > 0 && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b *nodeState) int {
			return cmp.Or(zoneCounts[a.Zone]-zoneCounts[b.Zone], cmp.Compare(a.load, b.load), cmp.Compare(b.ID, a.ID))
		})
		assign(best)
		candidates = slices.DeleteFunc(candidates, func(node *nodeState) bool { return node == best })
	}
}

// hasLeaderCandidate reports whether one of a partition's members is not dedicated to another job.
func (p *planner) hasLeaderCandidate(members []topology.NodeID) bool {
	return slices.ContainsFunc(members, func(id topology.NodeID) bool { return !p.byID[id].Role.IsDedicated() })
}

// findMisplacedMember returns a member of a healthy partition that its role requires to leave, or nil.
func (p *planner) findMisplacedMember(group int) *nodeState {
	if group == 0 || !p.isHealthy(group) {
		return nil
	}
	members := p.groups[group].Desired
	for _, id := range members {
		if p.byID[id].holdsNoPartition {
			return p.byID[id]
		}
	}
	if p.hasLeaderCandidate(members) {
		return nil
	}
	return p.findSurplusMember(group)
}
