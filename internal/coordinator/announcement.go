package coordinator

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// Addresses and catalogs normally come from the coordinator, whose election may need a new address,
// and whose forced recovery needs the newest catalog. So a node that has moved, or that no
// coordinator calls, exchanges announcements with other nodes.
const (
	announcementInterval = 500 * time.Millisecond
	// announcementDelay is the silence of the coordinator from which a node sends announcements.
	announcementDelay = 2 * time.Second
	// announcementLifetime is how long an announced address overrides the catalog.
	announcementLifetime = 10 * time.Second
	// announcementSpacing, times the node count, is added to those three. It bounds the calls that a seed receives.
	announcementSpacing = 5 * time.Millisecond
	// randomContactCount is how many random nodes each announcement goes to.
	randomContactCount = 4
)

// announcement is the request and the reply of announceMethod. The receiver fetches a newer catalog from the sender.
type announcement struct {
	Sender         topology.NodeID
	CatalogVersion uint64
	// Addresses has the sender's own and, in a reply, those that were announced to it.
	Addresses map[topology.NodeID]announcedAddress
}

// announcedAddress is a peer address that a node has stated itself, Age ago.
type announcedAddress struct {
	Address string
	Age     time.Duration
}

// addressBook holds announced addresses. The zero value is empty.
type addressBook struct {
	mutex   sync.RWMutex
	entries map[topology.NodeID]addressEntry
}

type addressEntry struct {
	address     string
	announcedAt time.Time
}

func (b *addressBook) addAddresses(addresses map[topology.NodeID]announcedAddress) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.entries == nil {
		b.entries = map[topology.NodeID]addressEntry{}
	}
	for id, announced := range addresses {
		if announcedAt := time.Now().Add(-announced.Age); announcedAt.After(b.entries[id].announcedAt) {
			b.entries[id] = addressEntry{address: announced.Address, announcedAt: announcedAt}
		}
	}
}

// findAddress returns a node's announced address, or "" if there is none within maxAge.
func (b *addressBook) findAddress(id topology.NodeID, maxAge time.Duration) string {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	if entry, found := b.entries[id]; found && time.Since(entry.announcedAt) <= maxAge {
		return entry.address
	}
	return ""
}

func (b *addressBook) listAddresses(maxAge time.Duration) map[topology.NodeID]announcedAddress {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	addresses := map[topology.NodeID]announcedAddress{}
	for id, entry := range b.entries {
		if age := time.Since(entry.announcedAt); age <= maxAge {
			addresses[id] = announcedAddress{Address: entry.address, Age: age}
		}
	}
	return addresses
}

func getAnnouncementLifetime(catalog *metadata.Catalog) time.Duration {
	return announcementLifetime + getAnnouncementSpacing(catalog)
}

func getAnnouncementSpacing(catalog *metadata.Catalog) time.Duration {
	return time.Duration(len(catalog.Nodes)) * announcementSpacing
}

// resolveAddress returns the peer address of a member, or "".
func (s *Service) resolveAddress(id topology.NodeID) string {
	if id == s.identity.Node {
		return s.config.Transport.Address()
	}
	catalog := s.getCatalog()
	node := catalog.Nodes[id]
	if node.State == metadata.Lost {
		return ""
	}
	if address := s.addresses.findAddress(id, getAnnouncementLifetime(catalog)); address != "" {
		return address
	}
	return node.PeerAddress
}

// newAnnouncement adds this node's address to addresses.
func (s *Service) newAnnouncement(addresses map[topology.NodeID]announcedAddress) announcement {
	addresses[s.identity.Node] = announcedAddress{Address: s.config.Transport.Address()}
	return announcement{Sender: s.identity.Node, CatalogVersion: s.getCatalog().Version, Addresses: addresses}
}

func (s *Service) receiveAnnouncement(ctx context.Context, received announcement) error {
	s.addresses.addAddresses(received.Addresses)
	if catalog := s.getCatalog(); received.CatalogVersion > catalog.Version {
		return s.fetchDelta(ctx, received.Addresses[received.Sender].Address, catalog, received.CatalogVersion)
	}
	return nil
}

func (s *Service) handleAnnouncement(ctx context.Context, request announcement) (announcement, error) {
	err := s.receiveAnnouncement(ctx, request)
	return s.newAnnouncement(s.addresses.listAddresses(getAnnouncementLifetime(s.getCatalog()))), err
}

// runAnnouncer sends announcements while the catalog has another address for this node, or no coordinator calls it.
func (s *Service) runAnnouncer() {
	for s.CheckMember() == nil {
		catalog := s.getCatalog()
		var contacts []string
		_, age := s.agent.getDirective()
		switch registered := catalog.Nodes[s.identity.Node].PeerAddress; {
		case registered != s.config.Transport.Address():
			// Another member may have taken the registered address.
			contacts = slices.Concat(s.listContacts(catalog), s.chooseRandomContacts(catalog), []string{registered})
		case min(age, time.Since(s.startedAt)) > announcementDelay+getAnnouncementSpacing(catalog):
			contacts = s.chooseRandomContacts(catalog)
		}
		request := s.newAnnouncement(map[topology.NodeID]announcedAddress{})
		s.callAddresses(contacts, func(ctx context.Context, address string) {
			reply, err := decodeReply[announcement](s.config.Transport.Call(ctx, address, announceMethod, metadata.Encode(request)))
			if err == nil {
				err = s.receiveAnnouncement(ctx, reply)
			}
			if err != nil {
				s.logger.Debug("an announcement failed", "peer", address, "err", err)
			}
		})
		if !syncutil.Sleep(s.ctx, announcementInterval+getAnnouncementSpacing(catalog)) {
			return
		}
	}
}

// chooseRandomContacts includes removed nodes, which may return without knowing of their removal.
func (s *Service) chooseRandomContacts(catalog *metadata.Catalog) (addresses []string) {
	nodes := catalog.ListNodes()
	for _, index := range rand.Perm(len(nodes)) {
		if node := nodes[index]; node.ID != s.identity.Node && len(addresses) < randomContactCount {
			addresses = append(addresses, cmp.Or(s.resolveAddress(node.ID), node.PeerAddress))
		}
	}
	return addresses
}

// waitForAnnouncements returns once the node has run for long enough to have heard from nodes that its catalog lacks.
func (s *Service) waitForAnnouncements(ctx context.Context) {
	syncutil.Sleep(ctx, time.Until(s.startedAt.Add(announcementDelay+inspectionTimeout+2*announcementInterval)))
}
