package coordinator

import (
	"cmp"
	"context"
	"sync/atomic"

	"panedb/internal/coordinator/metadata"
)

// checkSuccessor fails if a copy of the data directory has registered another peer address, and runs
// there. The saved catalog predates that move, so the first contact that answers supplies the address.
// It must precede openHost, after which both processes would acknowledge entries under one replica ID.
func (s *Service) checkSuccessor(ctx context.Context) error {
	if catalog := s.fetchContactCatalog(ctx); catalog.Version > s.getCatalog().Version {
		return s.bootstrapper.CheckDuplicate(ctx, catalog.Nodes[s.identity.Node], s.config.Transport.Address())
	}
	return nil
}

// fetchContactCatalog returns the catalog of the first contact that answers, or the local one if that is newer or none answers.
func (s *Service) fetchContactCatalog(ctx context.Context) *metadata.Catalog {
	saved := s.getCatalog()
	var current atomic.Pointer[metadata.Catalog]
	requestContext, cancelRequests := context.WithCancel(ctx)
	defer cancelRequests()
	s.callAddresses(s.listContacts(saved), func(ctx context.Context, address string) {
		ctx, cancel := withCancelFrom(ctx, requestContext)
		defer cancel()
		if delta, err := s.requestDelta(ctx, address, saved, 0); err == nil {
			current.CompareAndSwap(nil, saved.WithDelta(delta))
			cancelRequests()
		}
	})
	return cmp.Or(current.Load(), saved)
}
