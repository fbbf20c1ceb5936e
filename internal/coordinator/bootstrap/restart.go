package bootstrap

import (
	"context"
	"fmt"
	"slices"
	"time"

	"panedb/internal/coordinator/metadata"
)

// duplicateProbeTimeout bounds the probe of an address that is usually no longer in use.
const duplicateProbeTimeout = 2 * time.Second

// checkSavedIdentity fails permanently if the data directory is a copy of a running node's, or
// holds a single-node cluster other than that of the seeds. A directory that names no other member
// may be older than the cluster's growth, so it fails temporarily until the seeds that its catalog lacks have answered.
func (b *Bootstrapper) checkSavedIdentity(ctx context.Context, identity Identity) error {
	if identity.Catalog.CountMembers() > 1 {
		return b.CheckDuplicate(ctx, identity.Catalog.Nodes[identity.Node], b.config.Registration.PeerAddress)
	}
	self := b.Describe()
	replies, err := b.probeAll(ctx, b.config.Seeds, "")
	for _, reply := range replies {
		if isCopy(reply.Node, self) {
			return newCopyError(reply.Node)
		}
	}
	hasUnknownSeed := false
	for index, address := range b.config.Seeds {
		isFormerMember := slices.ContainsFunc(identity.Catalog.ListNodes(), func(node metadata.Node) bool { return node.PeerAddress == address })
		hasUnknownSeed = hasUnknownSeed || replies[index].address == "" && !isFormerMember
	}
	members := slices.DeleteFunc(replies, func(reply probeReply) bool { return !isMember(reply) || reply.Node.Token == self.Token })
	clusterID := identity.Founding.ClusterID
	b.memberSeeds = nil
	for _, reply := range slices.Concat(members, b.findNewInitialPeers(ctx, identity.Catalog)) {
		if reply.Founding.ClusterID == clusterID {
			b.memberSeeds = append(b.memberSeeds, reply.address)
		}
	}
	switch {
	case len(b.memberSeeds) > 0:
	case len(members) > 0:
		return metadata.ErrMembership.Errorf("%s holds the single-node cluster %s, but --join %s is a member of cluster %s; empty the data directory to join that one, or remove --join",
			b.config.Directory, clusterID, members[0].address, members[0].Founding.ClusterID)
	case hasUnknownSeed:
		return fmt.Errorf("the data directory names no other member, but --join does; start that node or, if it is no member, remove --join: %w", err)
	}
	return nil
}

// findNewInitialPeers returns the replies of the initial peers that are members of a cluster, and that catalog lacks.
// It does not wait for the others: they are usually the addresses of removed nodes.
func (b *Bootstrapper) findNewInitialPeers(ctx context.Context, catalog *metadata.Catalog) []probeReply {
	ctx, cancel := context.WithTimeout(ctx, duplicateProbeTimeout)
	defer cancel()
	replies, _ := b.probeAll(ctx, b.sortedPeers, "")
	return slices.DeleteFunc(replies, func(reply probeReply) bool {
		_, isKnown := catalog.FindToken(reply.Node.Token)
		return isKnown || !isMember(reply)
	})
}

// ListMemberSeeds returns the seeds and initial peers that Establish found to be members of the
// cluster, although the saved catalog names no other member.
func (b *Bootstrapper) ListMemberSeeds() []string { return b.memberSeeds }

// CheckDuplicate returns an error if a member that is to move to newAddress still runs at its registered address.
func (b *Bootstrapper) CheckDuplicate(ctx context.Context, member metadata.Node, newAddress string) error {
	if member.PeerAddress == newAddress {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duplicateProbeTimeout)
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
