package coordinator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// deltaMethod takes a deltaRequest and returns a compressed metadata.Delta. Every node serves it.
//
// A directive carries a change of the catalog only if that is small. Nodes pull the others from
// their parents in a tree, so no node sends a large document more than about deltaTreeDegree times.
const deltaMethod = "admin.delta"

const (
	// maxPushedBytes bounds the deltas in the directives of one round.
	maxPushedBytes  = 1 << 20
	deltaTreeDegree = 16
	// parentWaitTimeout is how long a parent waits to have the requested version itself.
	parentWaitTimeout = 2 * time.Second
	// firstPullTimeout is short because the change may be the death of the parent. It doubles with
	// each failure, up to maxPullDoublings times.
	firstPullTimeout = time.Second
	maxPullDoublings = 5
	// pullDelay lets a directive bring the delta first, and separates failed pulls.
	pullDelay = 50 * time.Millisecond
)

type deltaRequest struct {
	ClusterID        string
	From, MinVersion uint64
}

// deltaCache holds the last reply, which a node's children usually all ask for.
type deltaCache struct {
	mutex         sync.Mutex
	from, version uint64
	reply         []byte
}

func (c *deltaCache) getReply(catalog *metadata.Catalog, from uint64) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reply == nil || c.from != from || c.version != catalog.Version {
		c.from, c.version, c.reply = from, catalog.Version, metadata.EncodeCompressed(catalog.GetDelta(from))
	}
	return c.reply
}

func (s *Service) handleDelta(ctx context.Context, data []byte) ([]byte, error) {
	request, err := metadata.Decode[deltaRequest](data)
	if err != nil {
		return nil, err
	}
	if request.ClusterID != s.identity.Founding.ClusterID {
		return nil, ErrNoCoordinator.Errorf("node %d is not a member of cluster %s", s.identity.Node, request.ClusterID)
	}
	ctx, cancel := context.WithTimeout(ctx, parentWaitTimeout)
	defer cancel()
	current, err := s.view.WaitUntil(ctx, func(current view) bool { return current.catalog.Version >= request.MinVersion })
	if err != nil {
		return nil, err
	}
	return s.deltas.getReply(current.catalog, request.From), nil
}

// runCatalogPuller fetches the versions that directives announce and do not carry.
func (s *Service) runCatalogPuller() {
	for failureCount := 0; ; {
		isAhead := func(version uint64) bool { return version > s.getCatalog().Version }
		if _, err := s.announcedVersion.WaitUntil(s.ctx, isAhead); err != nil || !syncutil.Sleep(s.ctx, pullDelay) {
			return
		}
		catalog, version := s.getCatalog(), s.announcedVersion.Get()
		if catalog.Version >= version {
			failureCount = 0
		} else if err := s.pullDelta(catalog, version, failureCount); err != nil {
			s.logger.Debug("fetching the cluster map failed", "version", version, "err", err)
			failureCount++
		} else {
			failureCount = 0
		}
	}
}

// pullDelta asks the node's parent. After failures it asks random members, and every third time
// the coordinator.
func (s *Service) pullDelta(catalog *metadata.Catalog, version uint64, failureCount int) error {
	address := s.CoordinatorAddress()
	if source := chooseDeltaSource(catalog, s.identity.Node, failureCount); source != 0 {
		address = catalog.Nodes[source].PeerAddress
	}
	ctx, cancel := context.WithTimeout(s.ctx, firstPullTimeout<<min(failureCount, maxPullDoublings))
	defer cancel()
	return s.fetchDelta(ctx, address, catalog, version)
}

// fetchDelta installs the changes from catalog to at least version, from the node at address.
func (s *Service) fetchDelta(ctx context.Context, address string, catalog *metadata.Catalog, version uint64) error {
	delta, err := s.requestDelta(ctx, address, catalog, version)
	if err == nil {
		s.installDelta(delta)
	}
	return err
}

// requestDelta is fetchDelta without the installation.
func (s *Service) requestDelta(ctx context.Context, address string, catalog *metadata.Catalog, version uint64) (metadata.Delta, error) {
	request := deltaRequest{ClusterID: catalog.ClusterID, From: catalog.Version, MinVersion: version}
	reply, err := s.config.Transport.Call(ctx, address, deltaMethod, metadata.Encode(request))
	if err != nil {
		return metadata.Delta{}, err
	}
	return metadata.DecodeCompressed[metadata.Delta](reply)
}

// chooseDeltaSource returns a live node with a lower ID than node, or 0 for the coordinator.
func chooseDeltaSource(catalog *metadata.Catalog, node topology.NodeID, failureCount int) topology.NodeID {
	source := node / deltaTreeDegree
	switch {
	case failureCount%3 == 2 || source == 0:
		return 0
	case failureCount > 0:
		source = 1 + rand.N(node-1)
	}
	for source > 0 && (!catalog.Nodes[source].Alive || catalog.Nodes[source].State == metadata.Lost) {
		source--
	}
	return source
}

func (s *Service) installDelta(delta metadata.Delta) {
	s.installCatalog(func(catalog *metadata.Catalog) *metadata.Catalog { return catalog.WithDelta(delta) })
}
