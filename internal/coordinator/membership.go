package coordinator

import (
	"context"
	"slices"

	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// seriesDocumentKeys name the documents that decide the labels, the meaning or the owners of stored series. A forced recovery restores them from the identity file.
var seriesDocumentKeys = []string{
	replicaLabelsKey, replicaDeltasKey, topology.LabelSwitchDocument, topology.IdentitySwitchDocument, topology.DeltaNamesDocument, topology.DeltaMarkersDocument,
	topology.TenantsEnabledDocument, topology.TenantNamesDocument, topology.RuntimeConfigDocument, topology.UnlistedTokensDocument, topology.MergeSwitchDocument,
	topology.PodSwitchDocument, topology.LostEpochsDocument,
}

// newMember requires s.identity.
func (s *Service) newMember() *membership.Member {
	return membership.NewMember(membership.Config{
		Identity: s.identity, Bootstrapper: s.bootstrapper, Directory: s.config.Directory, SeriesDocumentKeys: seriesDocumentKeys, RetryDelay: retryDelay, Logger: s.logger,
		GetCatalog: s.getCatalog, InstallDelta: s.installDelta, SendProposal: s.sendProposal,
		GetDirective: s.agent.getDirective, GetCoordinatorAddress: s.CoordinatorAddress, ListContacts: s.listContacts,
		WaitForCatalog: func(ctx context.Context, condition func(*metadata.Catalog) bool) error {
			_, err := s.view.WaitUntil(ctx, func(current view) bool { return condition(current.catalog) })
			return err
		},
	})
}

// listContacts returns the addresses of the seeds, the first initial peers and the metadata group.
func (s *Service) listContacts(catalog *metadata.Catalog) []string {
	addresses := slices.Concat(s.config.Seeds, s.config.InitialPeers[:min(len(s.config.InitialPeers), 3)])
	for _, id := range catalog.Groups[0].Replicas {
		addresses = append(addresses, s.resolveAddress(id))
	}
	return addresses
}

// SetDraining starts or cancels moving all replicas off a node.
func (s *Service) SetDraining(ctx context.Context, node topology.NodeID, draining bool) error {
	state := metadata.Active
	if draining {
		state = metadata.Draining
	}
	return s.submitCommand(ctx, metadata.Command{SetState: &metadata.SetState{Node: node, State: state}})
}

// RemoveNode removes a node that is drained or unreachable, if that can lose no data.
func (s *Service) RemoveNode(ctx context.Context, node topology.NodeID) error {
	return s.submitCommand(ctx, metadata.Command{SetState: &metadata.SetState{Node: node, State: metadata.Lost}})
}

// CountRemovedNodes returns the number of former members, including those removed by force.
func (s *Service) CountRemovedNodes() int {
	catalog := s.getCatalog()
	return len(catalog.Nodes) - catalog.CountMembers()
}
