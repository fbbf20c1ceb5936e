package bootstrap

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"panedb/internal/coordinator/allocation"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

const (
	// listeningTimeout is how long a node waits for calls although no listed peer is a member: all of those
	// may have lost their disks. It exceeds an election timeout, after which followers call their leader.
	listeningTimeout = 3 * time.Second
	// A node counts towards one founder's quorum at a time, for leaseDuration after that founder's
	// last probe. So two peers that do not reach each other do not both found a cluster.
	leaseDuration = 30 * time.Second
)

const foundingRemedy = "start all listed peers or, only if this cluster is new, run `panedb init` on one node to found it with those that answer"

var (
	errDuplicateFounder = errors.New("the initial peers must be distinct nodes")
	errListening        = errors.New("listening for an existing cluster")
)

// foundingSettings are the settings that are fixed when a cluster is founded.
type foundingSettings struct {
	PartitionCount, ReplicaCount int
	PartitionLabel               string
}

func (b *Bootstrapper) getSettings() foundingSettings {
	return foundingSettings{PartitionCount: b.config.PartitionCount, ReplicaCount: b.config.ReplicaCount, PartitionLabel: b.config.PartitionLabel}
}

// chooseSettings returns the settings of the founder that comes first in Config.InitialPeers.
func (b *Bootstrapper) chooseSettings(founders []probeReply) foundingSettings {
	for _, address := range b.config.InitialPeers {
		if index := slices.IndexFunc(founders, func(reply probeReply) bool { return reply.address == address && reply.Settings != nil }); index >= 0 {
			return *founders[index].Settings
		}
	}
	return b.getSettings()
}

// foundOrJoin surveys the initial peers, and then asks them for their leases, so that a node that
// only waits holds none. It founds the cluster if both steps succeed, and joins if any peer is a member.
// It needs every initial peer and every member in their records, unless isForced is set.
func (b *Bootstrapper) foundOrJoin(ctx context.Context, isForced bool) (founding, catalog *metadata.Catalog, err error) {
	var replies []probeReply
	self := b.Describe()
	for _, founderToken := range []string{"", self.Token} {
		probeContext, cancel := context.WithTimeout(ctx, leaseDuration/2)
		replies, err = b.probeAll(probeContext, b.sortedPeers, founderToken)
		cancel()
		if slices.ContainsFunc(replies, isMember) {
			return b.joinAny(ctx, replies)
		}
		replies = slices.DeleteFunc(replies, func(reply probeReply) bool { return reply.address == "" })
		switch {
		case isForced:
		case err != nil || len(replies) == 1:
			return nil, nil, errors.Join(fmt.Errorf("%d of %d initial peers answer; %s", len(replies), len(b.sortedPeers), foundingRemedy), err)
		case replies[0].Node.Token != self.Token:
			return nil, nil, fmt.Errorf("%s is founding the cluster", replies[0].address)
		case b.isListening():
			return nil, nil, errListening
		case founderToken == "":
			recorded, err := b.surveyRecordedMembers(ctx, replies)
			if slices.ContainsFunc(recorded, isMember) {
				return b.joinAny(ctx, recorded)
			} else if err != nil {
				return nil, nil, err
			}
		}
		if !slices.ContainsFunc(replies, func(reply probeReply) bool { return reply.Node.Token == self.Token }) {
			b.mutex.Lock()
			replies = append(replies, b.answerFounder(founderToken))
			b.mutex.Unlock()
		}
		for _, reply := range replies {
			if founderToken != "" && reply.LeaseHolder != founderToken {
				return nil, nil, fmt.Errorf("%s cannot be a founder: a member of an existing cluster has called it, or another node is founding one", reply.Node.PeerAddress)
			}
		}
	}
	founders, addressByToken := make([]metadata.Node, len(replies)), map[string]string{}
	for index, reply := range replies {
		if other, found := addressByToken[reply.Node.Token]; found {
			return nil, nil, fmt.Errorf("%w: %s and %s are the same node or copies of one data directory", errDuplicateFounder, other, reply.address)
		}
		founders[index], addressByToken[reply.Node.Token] = reply.Node, reply.address
	}
	founding = newFounding(founders, b.chooseSettings(replies))
	return founding, founding, nil
}

func newFounding(founders []metadata.Node, settings foundingSettings) *metadata.Catalog {
	return NewFounding(rand.Text(), founders, settings.PartitionCount, settings.ReplicaCount, settings.PartitionLabel)
}

// choosePartitionCount gives a node three partitions to lead, which can be balanced. In a large
// cluster it gives a node one replica, because each leader adds a call to every fan-out.
func choosePartitionCount(nodeCount, replicaCount int) int {
	return max(topology.DefaultPartitionCount, 3*min(nodeCount, topology.DefaultPartitionCount), allocation.CountMinHolders(nodeCount)/replicaCount)
}

// NewFounding returns the first catalog of a cluster. The founders get IDs from 1, in order.
// A partitionCount of 0 selects one that suits their number.
func NewFounding(clusterID string, founders []metadata.Node, partitionCount, replicaCount int, partitionLabel string) *metadata.Catalog {
	catalog := &metadata.Catalog{
		ClusterID: clusterID, PartitionLabel: partitionLabel, ReplicaCount: replicaCount,
		Version: 1, Nodes: map[topology.NodeID]metadata.Node{},
	}
	var nodes []allocation.Node
	for index, node := range founders {
		node.ID, node.State, node.Alive, node.Version = topology.NodeID(index+1), metadata.Active, true, 1
		catalog.Nodes[node.ID] = node
		nodes = append(nodes, allocation.Node{ID: node.ID, Zone: node.Zone})
	}
	catalog.RaiseClusterVersion()
	if catalog.ClusterVersion >= topology.ClusterVersion3 {
		catalog.FoundingVersion = catalog.ClusterVersion
	}
	assignments, roles := allocation.AssignInitial(nodes, cmp.Or(partitionCount, choosePartitionCount(len(nodes), replicaCount)), replicaCount)
	for _, change := range roles {
		node := catalog.Nodes[change.Node]
		node.Role = change.Role
		catalog.Nodes[node.ID] = node
	}
	for _, voters := range assignments {
		sorted := slices.Sorted(slices.Values(voters))
		catalog.Groups = append(catalog.Groups, metadata.Group{Replicas: sorted, Desired: sorted, Leader: voters[0], Version: 1})
	}
	return catalog
}

// ListInitialVoters returns a group's founding voters, its first leader first.
func ListInitialVoters(group metadata.Group) []topology.NodeID {
	followers := slices.DeleteFunc(slices.Clone(group.Replicas), func(id topology.NodeID) bool { return id == group.Leader })
	return append([]topology.NodeID{group.Leader}, followers...)
}
