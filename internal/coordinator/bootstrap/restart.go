package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// restartProbeTimeout bounds the probes of a restarted node, whose addresses may no longer be in use.
const restartProbeTimeout = 2 * time.Second

// checkSavedIdentity fails if the data directory contradicts the configuration, or is a copy of a running node's.
func (b *Bootstrapper) checkSavedIdentity(ctx context.Context, identity Identity) error {
	if others := listOtherMembers(identity.Catalog, identity.Node); len(others) > 0 {
		if b.IsStandalone() {
			return metadata.ErrMembership.Errorf("node %d has peers, but its flags name none, so it would found a second cluster after the loss of %s; add --join %s",
				identity.Node, b.config.Directory, others[0].PeerAddress)
		}
		return b.CheckDuplicate(ctx, identity.Catalog.Nodes[identity.Node], b.config.Registration.PeerAddress)
	}
	ctx, cancel := context.WithTimeout(ctx, restartProbeTimeout)
	defer cancel()
	replies, _ := b.probeAll(ctx, b.config.Seeds, "") // SurveyPeers covers those that do not answer.
	for _, reply := range replies {
		switch clusterID := identity.Founding.ClusterID; {
		case isCopy(reply.Node, b.Describe()):
			return newCopyError(reply.Node)
		case isMember(reply) && reply.Founding.ClusterID != clusterID:
			return metadata.ErrMembership.Errorf("%s holds the single-node cluster %s, but --join %s is a member of cluster %s; empty the data directory to join that one, or remove --join",
				b.config.Directory, clusterID, reply.address, reply.Founding.ClusterID)
		}
	}
	return nil
}

func listOtherMembers(catalog *metadata.Catalog, self topology.NodeID) []metadata.Node {
	return slices.DeleteFunc(catalog.ListNodes(), func(node metadata.Node) bool { return node.State == metadata.Lost || node.ID == self })
}

// probeKnownPeers probes the addresses in the configuration, the other members of catalog and the callers.
func (b *Bootstrapper) probeKnownPeers(ctx context.Context, catalog *metadata.Catalog) ([]probeReply, error) {
	ctx, cancel := context.WithTimeout(ctx, restartProbeTimeout)
	defer cancel()
	addresses := slices.Concat(b.config.Seeds, b.sortedPeers, b.config.Transport.ListCallers())
	for _, member := range listOtherMembers(catalog, b.getIdentity().Node) {
		addresses = append(addresses, member.PeerAddress)
	}
	slices.Sort(addresses)
	return b.probeAll(ctx, slices.Compact(addresses), "")
}

// SurveyPeers returns the addresses of the other nodes that answer with an ID in this cluster. err
// is nil only if those are all that there are: every known peer has answered, and at least one has.
func (b *Bootstrapper) SurveyPeers(ctx context.Context, catalog *metadata.Catalog) (members []string, err error) {
	wasListening, self := b.isListening(), b.Describe()
	replies, err := b.probeKnownPeers(ctx, catalog)
	replies = slices.DeleteFunc(replies, func(reply probeReply) bool { return reply.Node.Token == self.Token })
	for _, reply := range replies {
		if isMember(reply) {
			members = append(members, reply.address)
		}
	}
	if len(replies) == 0 {
		err = errors.New("every listed address is this node's")
	}
	switch {
	case err != nil:
		return members, fmt.Errorf("its data directory may be older than the cluster; start all listed peers or, only if this node is the whole cluster, remove --join and --initial-peers or run `panedb init`: %w", err)
	case wasListening:
		return members, errListening
	}
	return members, nil
}

// CheckDuplicate returns an error if a member that is to move to newAddress still runs at its registered address.
func (b *Bootstrapper) CheckDuplicate(ctx context.Context, member metadata.Node, newAddress string) error {
	if member.PeerAddress == newAddress {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, restartProbeTimeout)
	defer cancel()
	reply, err := b.probe(ctx, member.PeerAddress, "")
	if member.PeerAddress = newAddress; err == nil && isCopy(reply.Node, member) {
		return newCopyError(reply.Node)
	}
	return nil
}

// isCopy reports whether two descriptions are of different processes with one identity.
func isCopy(first, second metadata.Node) bool {
	return first.Token == second.Token && first.PeerAddress != second.PeerAddress
}

func newCopyError(original metadata.Node) error {
	return metadata.ErrMembership.Errorf("node %d is running at %s, and this data directory is a copy of its directory; empty it to join as a new node", original.ID, original.PeerAddress)
}
