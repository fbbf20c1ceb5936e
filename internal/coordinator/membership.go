package coordinator

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// maxDirectiveAge is the silence after which a node considers itself out of contact.
	maxDirectiveAge = 5 * time.Second
	// registrationTimeout bounds one attempt to register through a peer.
	registrationTimeout = 3 * time.Second
	// registrationSpacing, times the node count, spreads the attempts of a cluster that has lost its
	// coordinator. Each reply is a whole catalog.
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

func (s *Service) handleJoin(ctx context.Context, node metadata.Node) (*metadata.Catalog, error) {
	// A member's ID is set. If its token is unknown, it belongs to another cluster, or joined in
	// entries that a forced recovery dropped.
	if _, isKnown := s.getCatalog().FindToken(node.Token); node.ID != 0 && !isKnown {
		return nil, ErrNoCoordinator.Errorf("node %d does not know node %d at %s", s.identity.Node, node.ID, node.PeerAddress)
	}
	err := s.submitCommand(ctx, metadata.Command{Join: &node})
	return s.getCatalog(), err
}

func (s *Service) isRegistered() bool {
	self, known := s.bootstrapper.Describe(), s.getCatalog().Nodes[s.identity.Node]
	return known.PeerAddress == self.PeerAddress && known.ClientAddress == self.ClientAddress && known.Zone == self.Zone
}

// runRegistration announces the node when its addresses or zone differ from the catalog's, and when
// no coordinator contacts it: the catalog may have an old address, or the node may be removed.
func (s *Service) runRegistration() {
	startedAt := time.Now()
	for attempt := 0; ; attempt++ {
		_, age := s.agent.getDirective()
		delay := time.Second + rand.N(time.Duration(len(s.getCatalog().Nodes))*registrationSpacing)
		if !s.isRegistered() || min(age, time.Since(startedAt)) > maxDirectiveAge {
			err := s.register(attempt, age)
			if errors.Is(err, metadata.ErrNodeRemoved) {
				s.logger.Error("this node is no longer a member", "err", err)
				s.fault.Store(&err)
				return
			}
			if !s.isRegistered() {
				delay = 100 * time.Millisecond
			}
		}
		if !syncutil.Sleep(s.ctx, delay) {
			return
		}
	}
}

// register asks the coordinator or, if it is silent, each time another member or seed.
func (s *Service) register(attempt int, directiveAge time.Duration) error {
	address, catalog := s.CoordinatorAddress(), s.getCatalog()
	if directiveAge > maxDirectiveAge {
		addresses := slices.Concat(s.config.Seeds, s.config.InitialPeers[:min(len(s.config.InitialPeers), 3)])
		for _, id := range catalog.Groups[0].Replicas {
			addresses = append(addresses, s.resolveAddress(id))
		}
		address = addresses[attempt%len(addresses)]
	}
	ctx, cancel := context.WithTimeout(s.ctx, registrationTimeout)
	defer cancel()
	joined, err := decodeReply[*metadata.Catalog](s.config.Transport.Call(ctx, address, bootstrap.JoinMethod, metadata.Encode(s.bootstrapper.Describe())))
	if err == nil && joined != nil && joined.ClusterID == catalog.ClusterID {
		s.installCatalog(func(*metadata.Catalog) *metadata.Catalog { return joined })
	}
	return err
}

// hasSamePeers reports whether two catalogs have the same nodes, peer addresses and node states.
func hasSamePeers(first, second *metadata.Catalog) bool {
	return maps.EqualFunc(first.Nodes, second.Nodes, func(a, b metadata.Node) bool { return a.PeerAddress == b.PeerAddress && a.State == b.State })
}

// runIdentityWriter saves the catalog whenever a restart would need it to find the peers.
func (s *Service) runIdentityWriter() {
	identity := s.identity
	hasNewPeers := func(current view) bool {
		saved, catalog := identity.Catalog, current.catalog
		return !slices.Equal(saved.Groups[0].Replicas, catalog.Groups[0].Replicas) || !hasSamePeers(saved, catalog)
	}
	for {
		current, err := s.view.waitUntil(s.ctx, hasNewPeers)
		if err != nil {
			return
		}
		updated := identity
		updated.Catalog = current.catalog
		if err := bootstrap.SaveIdentity(s.config.Directory, updated); err != nil {
			s.logger.Warn("cannot save the peer addresses", "err", err)
			if !syncutil.Sleep(s.ctx, maxDirectiveAge) {
				return
			}
			continue
		}
		identity = updated
	}
}
