package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/retry"
	"panedb/internal/topology"
)

const (
	// maxDirectiveAge is the silence after which a node considers itself out of contact.
	maxDirectiveAge = 5 * time.Second
	// registrationTimeout bounds one attempt to register through a peer.
	registrationTimeout = 3 * time.Second
	// registrationSpacing, times the node count, spreads the attempts of a cluster that has lost its
	// coordinator.
	registrationSpacing = 200 * time.Millisecond
)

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

func (s *Service) handleJoin(ctx context.Context, request bootstrap.JoinRequest) (metadata.Delta, error) {
	// A member's ID is set. If a newer catalog lacks its token, it joined in entries that a forced recovery dropped.
	catalog, node := s.getCatalog(), request.Node
	_, isKnown := catalog.FindToken(node.Token)
	switch isMissing := node.ID != 0 && !isKnown; {
	case request.ClusterID == catalog.ClusterID && isMissing && catalog.Version > request.CatalogVersion:
		return metadata.Delta{}, metadata.ErrNodeRemoved.Errorf("node %d was unreachable during a forced recovery, which dropped it from the cluster; empty its data directory to join as a new node", node.ID)
	case request.ClusterID != catalog.ClusterID || isMissing:
		return metadata.Delta{}, ErrNoCoordinator.Errorf("node %d does not know node %d at %s", s.identity.Node, node.ID, node.PeerAddress)
	}
	if err := s.checkAdmission(node); err != nil {
		return metadata.Delta{}, err
	}
	// The coordinator is involved only if the command would change the catalog.
	// The request itself may be a delayed copy, so only its sender repeats an outdated one.
	command := metadata.Command{Join: &node}
	predicted, err := metadata.NewState(catalog).Apply(command)
	if predicted.Catalog != catalog {
		_, err = s.sendProposal(ctx, command, request.CatalogVersion)
		if previous := catalog.FindAddress(node.PeerAddress); node.ID == 0 && previous != 0 && isInvalid(err) {
			err = ErrNotReady.Errorf("this node has an empty data directory and the peer address of node %d, which cannot be replaced yet: %v", previous, err)
		}
	}
	return s.getCatalog().GetDelta(request.CatalogVersion), err
}

// checkAdmission refuses a new member while this node is standalone.
func (s *Service) checkAdmission(node metadata.Node) error {
	if _, isKnown := s.getCatalog().FindToken(node.Token); isKnown || !s.bootstrapper.IsStandalone() {
		return nil
	}
	return ErrNotReady.Errorf("the node at %s is standalone, because its flags name no peer; restart it with --join %s", s.config.Transport.Address(), node.PeerAddress)
}

func (s *Service) isRegistered() bool {
	return s.getCatalog().Nodes[s.identity.Node].Registration == s.bootstrapper.Describe().Registration
}

// runRegistration announces the node when its Registration differs from the catalog's, and when
// no coordinator contacts it: the catalog may have an old address, or the node may be removed.
func (s *Service) runRegistration() {
	for isRunning := true; isRunning; {
		spacing := time.Duration(len(s.getCatalog().Nodes)) * registrationSpacing
		_, age := s.agent.getDirective()
		if !s.isRegistered() || min(age, time.Since(s.startedAt)) > maxDirectiveAge {
			policy := retry.Policy{MinDelay: retryDelay, MaxDelay: retryDelay + spacing/20}
			if err := policy.Run(s.ctx, s.register); isInvalid(err) {
				s.logger.Error("this node cannot be a member", "err", err)
				s.fault.set(err)
				return
			}
		}
		// A newer catalog can show that an earlier run of this node registered something else.
		ctx, cancel := context.WithTimeout(s.ctx, time.Second+rand.N(spacing))
		_, _ = s.view.waitUntil(ctx, func(view) bool { return !s.isRegistered() })
		cancel()
		isRunning = s.ctx.Err() == nil
	}
}

// listContacts returns the addresses of the seeds, the first initial peers and the metadata group.
func (s *Service) listContacts(catalog *metadata.Catalog) []string {
	addresses := slices.Concat(s.config.Seeds, s.config.InitialPeers[:min(len(s.config.InitialPeers), 3)])
	for _, id := range catalog.Groups[0].Replicas {
		addresses = append(addresses, s.resolveAddress(id))
	}
	return addresses
}

// WaitFatalError returns the reason why the process must exit, or the error of ctx. A removed node
// keeps running, so that its clients get metadata.ErrNodeRemoved.
func (s *Service) WaitFatalError(ctx context.Context) error {
	fault, err := s.fault.waitUntil(ctx, func(fault error) bool { return fault != nil && !errors.Is(fault, metadata.ErrNodeRemoved) })
	return cmp.Or(err, fault)
}

// checkMember returns an error if this node can no longer follow the cluster.
func (s *Service) checkMember() error {
	if s.getCatalog().Nodes[s.identity.Node].State == metadata.Lost {
		return metadata.ErrNodeRemoved.Errorf("node %d was removed from the cluster", s.identity.Node)
	}
	return s.fault.get()
}

// register asks the coordinator or, if it is silent, a random voter or seed. It fails while the
// node is not registered, and permanently if the cluster refuses it.
func (s *Service) register() error {
	address, catalog := s.CoordinatorAddress(), s.getCatalog()
	if _, age := s.agent.getDirective(); age > maxDirectiveAge {
		addresses := s.listContacts(catalog)
		address = addresses[rand.IntN(len(addresses))]
	}
	ctx, cancel := context.WithTimeout(s.ctx, registrationTimeout)
	defer cancel()
	delta, err := s.bootstrapper.Register(ctx, address, catalog)
	if isInvalid(err) {
		return retry.MarkPermanent(err)
	}
	s.installDelta(delta)
	if !s.isRegistered() {
		return cmp.Or(err, errors.New("the peer's catalog is outdated"))
	}
	return nil
}

// hasSamePeers reports whether two catalogs have the same nodes, registrations and node states.
func hasSamePeers(first, second *metadata.Catalog) bool {
	return maps.EqualFunc(first.Nodes, second.Nodes, func(a, b metadata.Node) bool { return a.Registration == b.Registration && a.State == b.State })
}

// seriesDocumentKeys name the documents that decide the labels or the meaning of stored series. A forced recovery restores them from the identity file.
var seriesDocumentKeys = []string{replicaLabelsKey, replicaDeltasKey, topology.LabelSwitchDocument, topology.DeltaNamesDocument, topology.DeltaMarkersDocument}

// runIdentityWriter saves the catalog whenever a restart would need it to find the peers or to identify series.
func (s *Service) runIdentityWriter() {
	identity := s.identity
	hasNewPeers := func(current view) bool {
		saved, catalog := identity.Catalog, current.catalog
		hasChanged := func(key string) bool { return saved.Documents[key].Version != catalog.Documents[key].Version }
		return saved.ClusterVersion != catalog.ClusterVersion || slices.ContainsFunc(seriesDocumentKeys, hasChanged) ||
			!slices.Equal(saved.Groups[0].Replicas, catalog.Groups[0].Replicas) || !hasSamePeers(saved, catalog)
	}
	saveIdentity := func() error {
		identity.Catalog = s.getCatalog()
		err := bootstrap.SaveIdentity(s.config.Directory, identity)
		if err != nil {
			s.logger.Warn("cannot save the peer addresses", "err", err)
		}
		return err
	}
	policy := retry.Policy{MinDelay: maxDirectiveAge}
	for {
		if _, err := s.view.waitUntil(s.ctx, hasNewPeers); err != nil {
			return
		}
		if err := policy.Run(s.ctx, saveIdentity); err != nil {
			return
		}
	}
}

// CountRemovedNodes returns the number of former members, including those removed by force.
func (s *Service) CountRemovedNodes() int {
	catalog := s.getCatalog()
	return len(catalog.Nodes) - catalog.CountMembers()
}
