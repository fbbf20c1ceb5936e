package coordinator

import (
	"slices"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// Status is the coordinator's view of the cluster. Times are Unix milliseconds.
type Status struct {
	ClusterID      string                  `json:"clusterId"`
	ClusterVersion topology.ClusterVersion `json:"clusterVersion"`
	// Health is "healthy" if Problems is empty, "unavailable" unless TakesWrites and AnswersQueries
	// are both set, and otherwise "degraded".
	Health         string `json:"health"`
	TakesWrites    bool   `json:"takesWrites"`
	AnswersQueries bool   `json:"answersQueries"`
	// Coordinator is 0 if none is reachable. The node then asks the others itself.
	Coordinator      topology.NodeID `json:"coordinator"`
	Epoch            uint64          `json:"epoch"`
	Watermark        int64           `json:"watermark"`
	Clock            int64           `json:"clock"`
	Producers        int             `json:"producers"`
	LaggingProducers int             `json:"laggingProducers"`
	// WatermarkWait is what limits the watermark. It is empty if no coordinator is reachable.
	WatermarkWait watermark.Wait `json:"watermarkWait,omitempty"`
	// SilentProducers were last heard, or last accepted, between the lateness window and a day ago.
	SilentProducers int   `json:"silentProducers"`
	Lateness        int64 `json:"lateness"`
	ReplicaCount    int   `json:"replicaCount"`
	// ExpectedCopies is ReplicaCount, or less if the cluster has never had that many nodes.
	ExpectedCopies int `json:"expectedCopies"`
	// UnspreadGroups counts the groups of which a zone holds more than its share, although another zone has a node for that replica.
	UnspreadGroups int `json:"unspreadGroups"`
	// Zones is empty unless the nodes have several.
	Zones []ZoneStatus `json:"zones,omitempty"`
	// Problems has one sentence per fault, with its remedy. It is empty in a healthy cluster.
	Problems   []string      `json:"problems"`
	Nodes      []NodeStatus  `json:"nodes"`
	Metadata   GroupStatus   `json:"metadata"`
	Partitions []GroupStatus `json:"partitions"`
}

// NodeStatus describes one member.
type NodeStatus struct {
	ID            topology.NodeID    `json:"id"`
	PeerAddress   string             `json:"peerAddress"`
	ClientAddress string             `json:"clientAddress"`
	Zone          string             `json:"zone,omitempty"`
	DataDirectory string             `json:"dataDirectory"`
	Release       string             `json:"release"`
	Role          topology.Role      `json:"role,omitempty"`
	ShedLevel     topology.ShedLevel `json:"shedLevel,omitempty"`
	Alive         bool               `json:"alive"`
	// State is "active", "draining", "drained" or "lost" (replaced or removed, still listed in a group).
	State    string `json:"state"`
	Replicas int    `json:"replicas"`
	Leaders  int    `json:"leaders"`
	// The sizes are nil if they are unknown.
	Series    *int64 `json:"series"`
	DiskBytes *int64 `json:"diskBytes"`
	FreeBytes *int64 `json:"freeBytes"`
	// StorageFault says why the node cannot store new entries.
	StorageFault string `json:"storageFault,omitempty"`
}

// GroupStatus describes one Raft group.
type GroupStatus struct {
	Leader   topology.NodeID   `json:"leader"`
	Replicas []topology.NodeID `json:"replicas"`
	// Missing lists the Replicas that are lost, unreachable, failed or behind. Copies counts the others.
	Missing     []topology.NodeID `json:"missing,omitempty"`
	Copies      int               `json:"copies"`
	TakesWrites bool              `json:"takesWrites"`
	// Target is set while the group moves to other nodes.
	Target []topology.NodeID `json:"target,omitempty"`
	// WaitingFor lists the nodes without which the group cannot make progress.
	WaitingFor []topology.NodeID `json:"waitingFor,omitempty"`
	// The sizes are nil if they are unknown.
	Series    *int64 `json:"series"`
	DiskBytes *int64 `json:"diskBytes"`
}

// Recovery describes what ForceRemoveNodes does or would do.
type Recovery = membership.Recovery

func buildStatus(catalog *metadata.Catalog, coordinator topology.NodeID, published Published, health epoch.Health) Status {
	status := Status{
		ClusterID: catalog.ClusterID, ClusterVersion: catalog.GetClusterVersion(), Coordinator: coordinator,
		Epoch: published.Number, Watermark: published.Watermark, WatermarkWait: health.WatermarkWait, Clock: health.Clock, Lateness: published.GetLateness(),
		Producers: published.Producers, LaggingProducers: published.LaggingProducers, SilentProducers: health.SilentProducers,
		ReplicaCount: catalog.ReplicaCount, ExpectedCopies: countExpectedCopies(catalog), Metadata: buildGroupStatus(catalog, 0, health),
	}
	for index := 1; index < len(catalog.Groups); index++ {
		status.Partitions = append(status.Partitions, buildGroupStatus(catalog, index, health))
	}
	status.Nodes, status.Zones, status.UnspreadGroups = buildNodeStatuses(catalog, health), buildZoneStatuses(catalog), countUnspreadGroups(catalog)
	// A partition that takes no writes takes no barrier either.
	status.TakesWrites = !slices.ContainsFunc(status.Partitions, func(partition GroupStatus) bool { return !partition.TakesWrites })
	status.AnswersQueries = status.TakesWrites && health.ServesEpoch
	status.Problems = listProblems(status, health)
	if bound := getMinAnswerWatermark(catalog, health.Clock); status.AnswersQueries && published.Watermark < bound {
		status.AnswersQueries, status.Problems = false, append(status.Problems, describeMinAnswerWatermark(published.Watermark, bound))
	}
	switch {
	case !status.AnswersQueries:
		status.Health = "unavailable"
	case len(status.Problems) > 0:
		status.Health = "degraded"
	default:
		status.Health = "healthy"
	}
	return status
}

// countExpectedCopies counts removed nodes too, since a removal does not make a lost copy unneeded.
// The addresses cover the removals from before metadata.Catalog.PeakMemberCount.
func countExpectedCopies(catalog *metadata.Catalog) int {
	addresses := map[string]bool{}
	for _, node := range catalog.Nodes {
		addresses[node.PeerAddress] = true
	}
	return min(catalog.ReplicaCount, max(len(addresses), catalog.CountMembers(), catalog.PeakMemberCount))
}

func getKnownSize(size int64) *int64 {
	if size == epoch.UnknownSize {
		return nil
	}
	return &size
}

func buildGroupStatus(catalog *metadata.Catalog, index int, health epoch.Health) GroupStatus {
	group, soft := catalog.Groups[index], health.Groups[index]
	status := GroupStatus{Leader: soft.Leader, Replicas: group.Replicas, WaitingFor: soft.WaitingFor, Series: getKnownSize(soft.Series), DiskBytes: getKnownSize(soft.DiskBytes)}
	if !slices.Equal(group.Desired, group.Replicas) {
		status.Target = group.Desired
	}
	for _, id := range group.Replicas {
		node, isHeard := health.Nodes[id]
		if !isHeard || node.StorageFault != "" || slices.Contains(node.UnreadyGroups, index) || slices.Contains(soft.Behind, id) {
			status.Missing = append(status.Missing, id)
		}
	}
	status.Copies = len(group.Replicas) - len(status.Missing)
	status.TakesWrites = soft.IsServing && status.Copies >= min(len(group.Replicas), 2)
	return status
}

func buildNodeStatuses(catalog *metadata.Catalog, health epoch.Health) (statuses []NodeStatus) {
	type totals struct {
		replicaCount, leaderCount int
		series                    int64
	}
	totalsByNode, isMember := map[topology.NodeID]totals{}, map[topology.NodeID]bool{}
	for index, group := range catalog.Groups {
		for _, id := range slices.Concat(group.Replicas, group.Desired) {
			isMember[id] = true
		}
		if index == 0 {
			continue
		}
		for _, id := range group.Replicas {
			total, soft := totalsByNode[id], health.Groups[index]
			total.replicaCount++
			if id == soft.Leader {
				total.leaderCount++
			}
			if total.series == epoch.UnknownSize || soft.Series == epoch.UnknownSize {
				total.series = epoch.UnknownSize
			} else {
				total.series += soft.Series
			}
			totalsByNode[id] = total
		}
	}
	for _, node := range catalog.ListNodes() {
		total := totalsByNode[node.ID]
		status := NodeStatus{
			ID: node.ID, PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, Zone: node.Zone, DataDirectory: node.DataDirectory,
			Release: node.Release, Role: node.Role, ShedLevel: node.ShedLevel, State: string(node.State), Replicas: total.replicaCount, Leaders: total.leaderCount, Series: getKnownSize(total.series),
		}
		if soft, isHeard := health.Nodes[node.ID]; isHeard {
			status.Alive, status.StorageFault = true, soft.StorageFault
			status.DiskBytes, status.FreeBytes = getKnownSize(soft.DiskBytes), getKnownSize(soft.FreeBytes)
		}
		if node.State == metadata.Draining && !isMember[node.ID] {
			status.State = "drained"
		}
		if node.State != metadata.Lost || isMember[node.ID] {
			statuses = append(statuses, status)
		}
	}
	return statuses
}
