// Package metadata is the replicated state of the metadata group and the commands that change it.
//
// The state has two parts. The [Catalog] (nodes, groups, documents) changes rarely, and every node
// keeps a copy that it updates with a [Delta]. The epochs change every few seconds. All values are
// immutable once shared: a change returns a new value.
//
// Commands, deltas and checkpoints are JSON in the envelope of [Encode].
package metadata

import (
	"cmp"
	"maps"
	"slices"

	"panedb/internal/topology"
)

// NodeState is a node's stage in the membership life cycle.
type NodeState string

// The states of a node. Lost is final.
const (
	Active   NodeState = "active"
	Draining NodeState = "draining"
	Lost     NodeState = "lost"
)

// Node is one data directory that has joined the cluster.
type Node struct {
	ID topology.NodeID `json:"id"`
	// Token is random and stored in the data directory. It makes joining idempotent.
	Token string `json:"token"`
	Registration
	Role      topology.Role      `json:"role,omitempty"`
	ShedLevel topology.ShedLevel `json:"shedLevel,omitempty"`
	State     NodeState          `json:"state,omitempty"`
	Alive     bool               `json:"alive,omitempty"`
	Version   uint64             `json:"version,omitempty"` // Catalog.Version of the last change
}

// Group is the placement of one Raft group.
type Group struct {
	// Replicas are the voters as of MembershipVersion, and those of them that the leader has demoted
	// until they catch up. The leader moves the group to Desired. Both are sorted.
	Replicas          []topology.NodeID `json:"replicas"`
	Desired           []topology.NodeID `json:"desired"`
	MembershipVersion uint64            `json:"membershipVersion,omitempty"`
	Leader            topology.NodeID   `json:"leader,omitempty"` // the last one reported
	Version           uint64            `json:"version,omitempty"`
}

// HasMember reports whether node is a current or a desired voter.
func (g Group) HasMember(node topology.NodeID) bool {
	return slices.Contains(g.Replicas, node) || slices.Contains(g.Desired, node)
}

// Document is an opaque replicated value. A deleted one stays, with no value, for deltas.
type Document struct {
	Value   []byte `json:"value,omitempty"`
	Version uint64 `json:"version"`
}

// Catalog is one version of the cluster's configuration. Entries are never removed.
type Catalog struct {
	ClusterID      string `json:"clusterId"`
	PartitionLabel string `json:"partitionLabel"`
	ReplicaCount   int    `json:"replicaCount"`
	// FoundingVersion is that of topology.Map.
	FoundingVersion topology.ClusterVersion `json:"foundingVersion,omitempty"`

	ClusterVersion topology.ClusterVersion  `json:"clusterVersion,omitempty"`
	Version        uint64                   `json:"version"`
	Nodes          map[topology.NodeID]Node `json:"nodes"`
	Groups         []Group                  `json:"groups"` // indexed by replica.GroupID
	Documents      map[string]Document      `json:"documents,omitempty"`
	// PeakMemberCount is the highest number of members before any removal, from cluster version 2 on.
	PeakMemberCount int `json:"peakMemberCount,omitempty"`
}

// Delta holds the entries of the catalog at Version that changed after From.
type Delta struct {
	ClusterVersion  topology.ClusterVersion `json:"clusterVersion,omitempty"`
	From            uint64                  `json:"from"`
	Version         uint64                  `json:"version"`
	Nodes           []Node                  `json:"nodes,omitempty"`
	Groups          map[int]Group           `json:"groups,omitempty"`
	Documents       map[string]Document     `json:"documents,omitempty"`
	PeakMemberCount int                     `json:"peakMemberCount,omitempty"`
}

// GetDelta returns the changes after version from.
func (c *Catalog) GetDelta(from uint64) Delta {
	delta := Delta{ClusterVersion: c.ClusterVersion, PeakMemberCount: c.PeakMemberCount, From: from, Version: c.Version, Groups: map[int]Group{}, Documents: map[string]Document{}}
	for _, node := range c.Nodes {
		if node.Version > from {
			delta.Nodes = append(delta.Nodes, node)
		}
	}
	slices.SortFunc(delta.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	for index, group := range c.Groups {
		if group.Version > from {
			delta.Groups[index] = group
		}
	}
	for key, document := range c.Documents {
		if document.Version > from {
			delta.Documents[key] = document
		}
	}
	return delta
}

// EstimateBytes returns about the size of the encoded delta.
func (d Delta) EstimateBytes() int {
	const nodeBytes, groupBytes = 260, 100
	size := nodeBytes*len(d.Nodes) + groupBytes*len(d.Groups)
	for _, document := range d.Documents {
		size += len(document.Value) * 4 / 3
	}
	return size
}

// WithDelta returns the catalog at delta.Version, or c if the delta is stale or leaves a gap.
func (c *Catalog) WithDelta(delta Delta) *Catalog {
	if delta.From > c.Version || delta.Version <= c.Version {
		return c
	}
	next := c.clone()
	next.Version, next.ClusterVersion, next.PeakMemberCount = delta.Version, delta.ClusterVersion, delta.PeakMemberCount
	for _, node := range delta.Nodes {
		next.Nodes[node.ID] = node
	}
	for index, group := range delta.Groups {
		if index >= 0 && index < len(next.Groups) {
			next.Groups[index] = group
		}
	}
	maps.Copy(next.Documents, delta.Documents)
	return next
}

// clone returns a copy, with the next version, whose maps and Groups may be modified.
func (c *Catalog) clone() *Catalog {
	next := *c
	next.Version++
	next.Nodes, next.Groups = maps.Clone(c.Nodes), slices.Clone(c.Groups)
	next.Documents = make(map[string]Document, len(c.Documents))
	maps.Copy(next.Documents, c.Documents)
	return &next
}

// ListNodes returns all nodes, lost ones included, sorted by ID.
func (c *Catalog) ListNodes() []Node {
	nodes := make([]Node, 0, len(c.Nodes))
	for _, id := range slices.Sorted(maps.Keys(c.Nodes)) {
		nodes = append(nodes, c.Nodes[id])
	}
	return nodes
}

// FindToken returns the node with a token.
func (c *Catalog) FindToken(token string) (Node, bool) {
	for _, node := range c.Nodes {
		if node.Token == token {
			return node, true
		}
	}
	return Node{}, false
}

// FindAddress returns the member with a peer address, or 0.
func (c *Catalog) FindAddress(peerAddress string) topology.NodeID {
	for _, node := range c.Nodes {
		if node.PeerAddress == peerAddress && node.State != Lost {
			return node.ID
		}
	}
	return 0
}

// CountActiveNodes returns the number of nodes in state Active.
func (c *Catalog) CountActiveNodes() int {
	count := 0
	for _, node := range c.Nodes {
		if node.State == Active {
			count++
		}
	}
	return count
}

// CountMembers returns the number of nodes that are not Lost.
func (c *Catalog) CountMembers() int {
	count := 0
	for _, node := range c.Nodes {
		if node.State != Lost {
			count++
		}
	}
	return count
}

// BuildMap returns the routing map. Lost nodes are left out, except as the last replicas of a
// partition, so that errors can name them.
func (c *Catalog) BuildMap() *topology.Map {
	result := &topology.Map{
		Version: c.Version, ClusterVersion: c.GetClusterVersion(), PartitionLabel: c.PartitionLabel, MetadataReplicas: c.Groups[0].Replicas,
		Nodes: make(map[topology.NodeID]topology.Node, len(c.Nodes)), Partitions: make([]topology.Partition, len(c.Groups)-1),
		RecoveryGeneration: uint64(len(c.Nodes)-c.CountMembers()) + c.Version/SkippedVersions, FoundingVersion: c.FoundingVersion,
	}
	addNode := func(node Node) {
		result.Nodes[node.ID] = topology.Node{
			ID: node.ID, PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress,
			Zone: node.Zone, Alive: node.Alive, Draining: node.State != Active, Role: node.Role, ShedLevel: node.ShedLevel,
			WithheldSlots: topology.DecodeWithheldSlots(c.Documents[topology.FormatSlotsKey(node.ID)].Value),
		}
	}
	for _, node := range c.Nodes {
		if node.State != Lost {
			addNode(node)
		}
	}
	isLost := func(id topology.NodeID) bool { return c.Nodes[id].State == Lost }
	for index, group := range c.Groups[1:] {
		partition := topology.Partition{Replicas: group.Replicas, Leader: group.Leader}
		if slices.ContainsFunc(group.Replicas, isLost) {
			if remaining := slices.DeleteFunc(slices.Clone(group.Replicas), isLost); len(remaining) > 0 {
				partition.Replicas = remaining
			}
			for _, id := range partition.Replicas {
				addNode(c.Nodes[id])
			}
		}
		if isLost(partition.Leader) {
			partition.Leader = 0
		}
		result.Partitions[index] = partition
	}
	if result.ClusterVersion >= topology.ClusterVersion4 { // Earlier releases evaluate on the leaders.
		result.AssignEvaluators()
	}
	return result
}
