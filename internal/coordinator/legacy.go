package coordinator

import (
	"cmp"
	"context"
	"errors"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// This build reads the data of cluster version 1, but never serves at that version. Start raises
// the version in two steps, before and after it opens the replicas.

var errLegacyVersion = errors.New("the cluster stays at version 1 until a coordinator has registered the new release of every member; if the metadata group needs a forced recovery, run that with release 0.4.0")

// waitForUpgradedMembers returns once no member runs a release that supports only version 1. Until
// then the data directory is unchanged, and to its peers this node is down.
func (s *Service) waitForUpgradedMembers(ctx context.Context) error {
	if s.getCatalog().GetClusterVersion() >= topology.MinClusterVersion {
		return nil
	}
	return s.bootstrapper.RetryAttempt(ctx, "upgrade the cluster", func(bool) error {
		// The saved catalog can be older than the upgrade.
		if catalog := s.fetchContactCatalog(ctx); catalog.GetClusterVersion() < topology.MinClusterVersion {
			return s.bootstrapper.CheckMemberVersions(ctx, catalog, topology.MinClusterVersion)
		}
		return nil
	})
}

// waitForSupportedVersion returns once the members' registrations have raised the cluster version.
// Until then only the metadata group takes commands: proposeBarriers refuses, and no other service has started.
func (s *Service) waitForSupportedVersion(ctx context.Context) error {
	for {
		waitContext, cancel := context.WithTimeout(ctx, coordinatorTimeout)
		_, err := s.view.WaitUntil(waitContext, func(current view) bool { return current.catalog.GetClusterVersion() >= topology.MinClusterVersion })
		cancel()
		if err == nil {
			return nil
		}
		if err := cmp.Or(ctx.Err(), s.CheckMember()); err != nil {
			return err
		}
		s.logger.Warn("waiting to upgrade the cluster", "reason", errLegacyVersion)
	}
}

// listLegacyPeers returns the members that run a release from before topology.ClusterVersion3.
func listLegacyPeers(catalog *metadata.Catalog) (ids []topology.NodeID) {
	if catalog.GetClusterVersion() >= topology.ClusterVersion3 {
		return nil
	}
	for id, node := range catalog.Nodes {
		if node.MaxVersion < topology.ClusterVersion3 {
			ids = append(ids, id)
		}
	}
	return ids
}
