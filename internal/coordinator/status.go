package coordinator

import "panedb/internal/topology"

// Status is the coordinator's view of the cluster. Times are Unix milliseconds.
type Status struct {
	ClusterID string `json:"clusterId"`
	// Coordinator is 0 if none is reachable; the rest is then the local node's last knowledge.
	Coordinator      topology.NodeID `json:"coordinator"`
	Epoch            uint64          `json:"epoch"`
	Watermark        int64           `json:"watermark"`
	Clock            int64           `json:"clock"`
	Producers        int             `json:"producers"`
	LaggingProducers int             `json:"laggingProducers"`
	ReplicaCount     int             `json:"replicaCount"`
	// Problems has one sentence per fault, with its remedy. It is empty in a healthy cluster.
	Problems   []string      `json:"problems"`
	Nodes      []NodeStatus  `json:"nodes"`
	Metadata   GroupStatus   `json:"metadata"`
	Partitions []GroupStatus `json:"partitions"`
}

// NodeStatus describes one member.
type NodeStatus struct {
	ID            topology.NodeID `json:"id"`
	PeerAddress   string          `json:"peerAddress"`
	ClientAddress string          `json:"clientAddress"`
	Zone          string          `json:"zone,omitempty"`
	Alive         bool            `json:"alive"`
	// State is "active", "draining", "drained" or "lost" (replaced or removed, still listed in a group).
	State     string `json:"state"`
	Replicas  int    `json:"replicas"`
	Leaders   int    `json:"leaders"`
	Series    int64  `json:"series"`
	DiskBytes int64  `json:"diskBytes"`
}

// GroupStatus describes one Raft group.
type GroupStatus struct {
	Leader   topology.NodeID   `json:"leader"`
	Replicas []topology.NodeID `json:"replicas"`
	// Target is set while the group moves to other nodes.
	Target []topology.NodeID `json:"target,omitempty"`
	// WaitingFor lists the nodes without which the group cannot make progress.
	WaitingFor []topology.NodeID `json:"waitingFor,omitempty"`
	Series     int64             `json:"series"`
	DiskBytes  int64             `json:"diskBytes"`
}

// Recovery describes what ForceRemoveNodes does or would do.
type Recovery struct {
	// Groups names the groups that have a replica on a lost node.
	Groups []string `json:"groups"`
	// Risks has one sentence per kind of data that may be lost. It is empty if none can be.
	Risks   []string `json:"risks"`
	Applied bool     `json:"applied"`
}
