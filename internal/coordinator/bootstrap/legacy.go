package bootstrap

import (
	"context"
	"fmt"
	"slices"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// CheckMemberVersions returns an error unless every member of catalog answers, with a release that supports version.
func (b *Bootstrapper) CheckMemberVersions(ctx context.Context, catalog *metadata.Catalog, version topology.ClusterVersion) error {
	replies, _ := b.probeKnownPeers(ctx, catalog) // The error below names the member.
	for _, member := range listOtherMembers(catalog, b.getIdentity().Node) {
		isUpgraded := func(reply probeReply) bool {
			return (reply.Node.Token == member.Token || reply.address == member.PeerAddress) && reply.Node.MaxVersion >= version
		}
		if !slices.ContainsFunc(replies, isUpgraded) {
			return fmt.Errorf("the cluster is at version %d, this release needs %d, and node %d (%s) is stopped or runs 0.3.0 or earlier; "+
				"stop all nodes and start them with this release, or first upgrade them to 0.4.0, which can also remove a lost node",
				catalog.GetClusterVersion(), version, member.ID, member.PeerAddress)
		}
	}
	return nil
}
