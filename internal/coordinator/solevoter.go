package coordinator

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// soleVoterInterval is the pause between the checks of replicas that are not confirmed yet.
const soleVoterInterval = 20 * time.Millisecond

// runSoleVoterCheck extends invariant I1 to replicas whose disk names no other voter. Such a disk
// may be older than the group's growth, so the replica stays silent until a current catalog agrees.
func (s *Service) runSoleVoterCheck() {
	hasAskedPeers := false
	for {
		isPending := false
		for _, status := range s.host.Statuses() {
			if status.HasForked {
				s.fault.set(metadata.ErrMembership.Errorf("node %d ran %s alone from an old data directory while it was cut off from its cluster, which lacks the writes that it acknowledged meanwhile; restart it, and its peers repair it",
					s.identity.Node, status.Group))
				return
			}
			if !status.NeedsConfirmation {
				continue
			}
			isPending = true
			if status.Group == replica.MetadataGroup && !hasAskedPeers && !s.bootstrapper.IsListening() {
				// A peer answers probes before it has opened its log, and serves its catalog only afterwards.
				hasAskedPeers = s.fetchCatalogFromPeers() || len(s.bootstrapper.ListMemberSeeds())+len(s.config.Transport.ListCallers()) == 0
			}
			directive, age := s.agent.getDirective()
			if (status.Group == replica.MetadataGroup && hasAskedPeers) || (age <= maxDirectiveAge && s.getCatalog().Version >= directive.CatalogVersion) {
				s.confirmSoleVoter(status)
			}
		}
		if isPending && syncutil.Sleep(s.ctx, soleVoterInterval) {
			continue
		}
		select {
		case <-s.soleVoterWake:
		case <-s.ctx.Done():
			return
		}
	}
}

// fetchCatalogFromPeers installs the newest catalog of the seeds, the callers and the known members that
// answer, and reports whether any did.
func (s *Service) fetchCatalogFromPeers() bool {
	var hasReply atomic.Bool
	catalog := s.getCatalog()
	addresses := slices.Concat(s.config.Seeds, s.bootstrapper.ListMemberSeeds(), s.config.Transport.ListCallers())
	for id := range catalog.Nodes {
		addresses = append(addresses, s.resolveAddress(id))
	}
	s.callAddresses(addresses, func(ctx context.Context, address string) {
		if err := s.fetchDelta(ctx, address, catalog, 0); err != nil {
			s.logger.Debug("fetching the cluster map failed", "peer", address, "err", err)
			return
		}
		hasReply.Store(true)
	})
	return hasReply.Load()
}

// confirmSoleVoter lets a replica lead, or has it ask the replicas of a newer membership.
func (s *Service) confirmSoleVoter(status replica.Status) {
	if others := s.listNewerReplicas(status, s.getCatalog()); len(others) > 0 {
		_ = s.host.ProbeMembership(status.Group, others) // the next check retries
		return
	}
	_ = s.host.ConfirmSoleVoter(status.Group) // the next check retries
}

// listNewerReplicas returns the other members that hold a group, if the catalog has a newer membership than the local replica.
func (s *Service) listNewerReplicas(status replica.Status, catalog *metadata.Catalog) []topology.NodeID {
	group := catalog.Groups[status.Group]
	if group.MembershipVersion <= status.MembershipVersion {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(group.Replicas), func(id topology.NodeID) bool {
		return id == s.identity.Node || catalog.Nodes[id].State == metadata.Lost
	})
}
