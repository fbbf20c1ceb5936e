package allocation

import "slices"

// ZoneCounts holds a number of nodes, or of one group's replicas, for each zone that has any.
type ZoneCounts map[string]int

// ListShortZones returns the zones that can take a replica from a zone with more than its share of a
// group of replicaCount. The receiver counts the nodes. An empty result means that the group is spread.
func (nodes ZoneCounts) ListShortZones(replicas ZoneCounts, replicaCount int) (zones []string) {
	maxCount, totalCount := 0, 0
	for _, count := range replicas {
		maxCount, totalCount = max(maxCount, count), totalCount+count
	}
	if (maxCount-1)*len(nodes) < replicaCount {
		return nil
	}
	for zone, nodeCount := range nodes {
		// While a move's source still votes beside its destination, the source's zone can have half of the votes.
		if replicas[zone] < min(nodeCount, maxCount-1) || (totalCount > replicaCount && replicas[zone] < maxCount) {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	return zones
}

// canAvoidMajority reports whether replicaCount replicas fit on the nodes with no majority in one zone.
func (nodes ZoneCounts) canAvoidMajority(replicaCount int) bool {
	capacity := 0
	for _, nodeCount := range nodes {
		capacity += min(nodeCount, replicaCount/2)
	}
	return capacity >= replicaCount
}

// spreadZones moves a replica out of a zone that holds more than its share of the group.
func (p *planner) spreadZones(group int) {
	if len(p.receiverZones) < 2 || !p.isHealthy(group) || !p.canStartMove(group) {
		return
	}
	members, replicas := p.groups[group].Desired, ZoneCounts{}
	for _, id := range members {
		replicas[p.byID[id].Zone]++
	}
	shortZones := p.receiverZones.ListShortZones(replicas, len(members))
	if len(shortZones) == 0 {
		return
	}
	remaining := withoutNode(members, p.findSurplusMember(group).ID)
	if destination := p.chooseDestination(group, remaining); destination != nil && slices.Contains(shortZones, destination.Zone) {
		p.addMember(group, remaining)
	}
}
