package coordinator

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// A new peer address enters the catalog only through the coordinator, whose election may need that
// address. So a node that has moved announces its address to other nodes until it is registered,
// and learns from their replies where the other moved nodes are.
const (
	announcementInterval = 500 * time.Millisecond
	// announcementLifetime, plus one announcementSpacing per node, is how long an announced address overrides the catalog.
	announcementLifetime = 10 * time.Second
	// announcementSpacing, times the node count, bounds the calls that a seed receives.
	announcementSpacing = 5 * time.Millisecond
	// randomContactCount is how many random members each announcement also goes to.
	randomContactCount = 4
)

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
	return announcementLifetime + time.Duration(len(catalog.Nodes))*announcementSpacing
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

// listAnnouncedAddresses returns this node's address and the announced ones.
func (s *Service) listAnnouncedAddresses() map[topology.NodeID]announcedAddress {
	addresses := s.addresses.listAddresses(getAnnouncementLifetime(s.getCatalog()))
	addresses[s.identity.Node] = announcedAddress{Address: s.config.Transport.Address()}
	return addresses
}

func (s *Service) handleAddresses(_ context.Context, addresses map[topology.NodeID]announcedAddress) (map[topology.NodeID]announcedAddress, error) {
	s.addresses.addAddresses(addresses)
	return s.listAnnouncedAddresses(), nil
}

// runAddressAnnouncer announces the node's address while the catalog has another.
func (s *Service) runAddressAnnouncer() {
	hasMoved := func(current view) bool {
		return current.catalog.Nodes[s.identity.Node].PeerAddress != s.config.Transport.Address()
	}
	for {
		current, err := s.view.waitUntil(s.ctx, hasMoved)
		if err != nil || s.checkMember() != nil {
			return
		}
		s.announceAddress(current.catalog)
		if !syncutil.Sleep(s.ctx, announcementInterval+time.Duration(len(current.catalog.Nodes))*announcementSpacing) {
			return
		}
	}
}

func (s *Service) announceAddress(catalog *metadata.Catalog) {
	// Another member may have taken this node's previous address.
	contacts := append(s.listContacts(catalog), catalog.Nodes[s.identity.Node].PeerAddress)
	ids := slices.Collect(maps.Keys(catalog.Nodes))
	for range randomContactCount {
		contacts = append(contacts, s.resolveAddress(ids[rand.IntN(len(ids))]))
	}
	request := metadata.Encode(map[topology.NodeID]announcedAddress{s.identity.Node: {Address: s.config.Transport.Address()}})
	s.callAddresses(contacts, func(ctx context.Context, address string) {
		if addresses, err := decodeReply[map[topology.NodeID]announcedAddress](s.config.Transport.Call(ctx, address, addressMethod, request)); err == nil {
			s.addresses.addAddresses(addresses)
		}
	})
}
