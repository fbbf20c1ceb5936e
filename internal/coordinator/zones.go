package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"panedb/internal/coordinator/allocation"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// ZoneStatus describes one zone.
type ZoneStatus struct {
	Name string `json:"name"`
	// Nodes counts the active nodes, and Replicas the partition replicas on all nodes.
	Nodes    int `json:"nodes"`
	Replicas int `json:"replicas"`
	// Majorities counts the groups that stop without the zone, the metadata group included.
	Majorities int `json:"majorities"`
}

// countZoneNodes counts the active nodes of each zone, or only those that are alive.
func countZoneNodes(catalog *metadata.Catalog, mustBeAlive bool) allocation.ZoneCounts {
	nodes := allocation.ZoneCounts{}
	for _, node := range catalog.Nodes {
		if node.State == metadata.Active && (node.Alive || !mustBeAlive) {
			nodes[node.Zone]++
		}
	}
	return nodes
}

func countZoneReplicas(catalog *metadata.Catalog, group metadata.Group) allocation.ZoneCounts {
	replicas := allocation.ZoneCounts{}
	for _, id := range group.Replicas {
		replicas[catalog.Nodes[id].Zone]++
	}
	return replicas
}

// listShortZones returns, for each group, the zones of nodes that should have a replica that another zone holds.
func listShortZones(catalog *metadata.Catalog, nodes allocation.ZoneCounts) [][]string {
	zones := make([][]string, len(catalog.Groups))
	for index, group := range catalog.Groups {
		zones[index] = nodes.ListShortZones(countZoneReplicas(catalog, group), len(group.Desired))
	}
	return zones
}

func countUnspreadGroups(catalog *metadata.Catalog) int {
	return len(slices.DeleteFunc(listShortZones(catalog, countZoneNodes(catalog, false)), func(zones []string) bool { return len(zones) == 0 }))
}

// buildZoneStatuses returns the zones by name, or nil if there is only one.
func buildZoneStatuses(catalog *metadata.Catalog) []ZoneStatus {
	zones := map[string]ZoneStatus{}
	for name, nodeCount := range countZoneNodes(catalog, false) {
		zones[name] = ZoneStatus{Name: name, Nodes: nodeCount}
	}
	for index, group := range catalog.Groups {
		for name, count := range countZoneReplicas(catalog, group) {
			zone := zones[name]
			zone.Name = name
			if replica.GroupID(index) != replica.MetadataGroup {
				zone.Replicas += count
			}
			if 2*count >= len(group.Replicas) {
				zone.Majorities++
			}
			zones[name] = zone
		}
	}
	if len(zones) < 2 {
		return nil
	}
	return slices.SortedFunc(maps.Values(zones), func(a, b ZoneStatus) int { return cmp.Compare(a.Name, b.Name) })
}

func describeSpreadProblem(status Status) string {
	if status.UnspreadGroups == 0 {
		return describeZoneMajorityProblem(status)
	}
	return fmt.Sprintf("%d of %d groups are not spread over the zones; their replicas move by themselves while all nodes are reachable and can write; stop no zone until then",
		status.UnspreadGroups, len(status.Partitions)+1)
}

// describeZoneMajorityProblem names a zone that must not stop although there are three or more, and no move can change that.
func describeZoneMajorityProblem(status Status) string {
	zones := slices.DeleteFunc(slices.Clone(status.Zones), func(zone ZoneStatus) bool { return zone.Nodes == 0 })
	index := slices.IndexFunc(zones, func(zone ZoneStatus) bool { return zone.Majorities > 0 })
	if len(zones) < 3 || index < 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d groups would stop without zone %q, which holds at least half of their replicas; add nodes to the other zones, or use one --zone for all nodes if --replicas is too low to survive a zone",
		zones[index].Majorities, len(status.Partitions)+1, zones[index].Name)
}

// checkZoneIsFilled fails while the zone of self should receive a replica. It ignores groups with an
// unreachable member, which do not move: otherwise one dead node could keep all others from becoming ready.
func checkZoneIsFilled(catalog *metadata.Catalog, self metadata.Node) error {
	isUnreachable := func(id topology.NodeID) bool { return !catalog.Nodes[id].Alive }
	if isUnreachable(self.ID) {
		return ErrNotReady.Errorf("the coordinator does not count this node as reachable yet")
	}
	for index, zones := range listShortZones(catalog, countZoneNodes(catalog, true)) {
		if slices.Contains(zones, self.Zone) && !slices.ContainsFunc(catalog.Groups[index].Replicas, isUnreachable) {
			return ErrNotReady.Errorf("%s is being copied to zone %q", replica.GroupID(index), self.Zone)
		}
	}
	return nil
}
