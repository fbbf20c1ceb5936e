package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/membership"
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
	isCatalogCurrent := s.bootstrapper.IsStandalone() || s.bootstrapper.IsNewMember()
	for {
		isPending := false
		for _, status := range s.host.Statuses() {
			if status.HasForked {
				s.SetFault(metadata.ErrMembership.Errorf("node %d ran %s alone from an old data directory while it was cut off from its cluster, which lacks the writes that it acknowledged meanwhile; restart it, and its peers repair it",
					s.identity.Node, status.Group))
				return
			}
			if !status.NeedsConfirmation {
				continue
			}
			isPending = true
			if status.Group == replica.MetadataGroup && !isCatalogCurrent {
				isCatalogCurrent = s.bootstrapper.RetryAttempt(s.ctx, "lead the cluster alone", s.checkCatalogIsCurrent) == nil
			}
			directive, age := s.agent.getDirective()
			if (status.Group == replica.MetadataGroup && isCatalogCurrent) || (age <= epoch.MaxDirectiveAge && s.getCatalog().Version >= directive.CatalogVersion) {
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

// checkCatalogIsCurrent installs the peers' catalogs. It fails if a peer that did not answer may know that
// the metadata group has outgrown the local replica. isForced is the operator's statement that none does.
func (s *Service) checkCatalogIsCurrent(isForced bool) error {
	surveyed := s.getCatalog()
	members, surveyError := s.bootstrapper.SurveyPeers(s.ctx, surveyed)
	var fetchError atomic.Pointer[error]
	s.callAddresses(members, func(ctx context.Context, address string) {
		// A member answers probes before it has opened its log, and serves its catalog only afterwards.
		if err := s.fetchDelta(ctx, address, surveyed, 0); err != nil {
			fetchError.Store(new(fmt.Errorf("the member at %s has not sent its cluster map: %w", address, err)))
		}
	})
	status, _ := s.host.Status(replica.MetadataGroup)
	switch catalog := s.getCatalog(); {
	case !status.NeedsConfirmation || len(s.listNewerReplicas(status, catalog)) > 0:
		return nil
	case fetchError.Load() != nil:
		return *fetchError.Load()
	case !membership.HasSamePeers(surveyed, catalog):
		return errors.New("a newer cluster map names further peers")
	case isForced:
		return nil
	}
	return surveyError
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
