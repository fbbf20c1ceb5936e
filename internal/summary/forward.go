package summary

import (
	"context"
	"slices"

	"panedb/internal/rpc"
	"panedb/internal/topology"
)

// forwardMethod carries a whole query to the owner of its summaries. Its request
// and reply belong to the caller of Forward.
const forwardMethod = "owner.query"

// HandleForwarded sets the function that serves other nodes' calls of Forward.
func (s *Service) HandleForwarded(serve func(ctx context.Context, request []byte) ([]byte, error)) {
	s.config.Transport.Handle(forwardMethod, rpc.CatchPanics(serve))
}

// Forward sends request to another node that maintains the summaries of all
// reads, and returns its reply. It returns nil if there is no such node, if this
// node is one, or if the call fails; the caller then uses Read.
func (s *Service) Forward(ctx context.Context, reads []Read, request []byte) []byte {
	owners := s.findCommonOwners(reads)
	if slices.ContainsFunc(owners, s.peers.isLocal) {
		return nil
	}
	index := slices.IndexFunc(owners, s.peers.isResponsive)
	if index < 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.peers.watch(ctx, owners[index], func(isResponsive bool) {
		if !isResponsive {
			cancel()
		}
	})
	reply, err := s.peers.call(ctx, owners[index], forwardMethod, request)
	if err != nil {
		s.config.Logger.Debug("forwarding a query failed", "owner", owners[index], "err", err)
		return nil
	}
	return reply
}

// findCommonOwners returns the nodes that own the first route of every read.
func (s *Service) findCommonOwners(reads []Read) (owners []topology.NodeID) {
	cluster := s.config.View.Map()
	if cluster == nil || len(cluster.Nodes) == 1 {
		return nil
	}
	for i, read := range reads {
		needed := s.router.getNeed(cluster, read.Summary)
		routes := s.router.findRoutes(cluster, needed, read.Steps)
		// A read that pins the partition label is small, and has shorter timeouts.
		if len(routes) == 0 || routes[0].isRetired || needed.partitions != nil {
			return nil
		}
		if i == 0 {
			owners = slices.Clone(routes[0].owners)
		}
		owners = slices.DeleteFunc(owners, func(owner topology.NodeID) bool { return !slices.Contains(routes[0].owners, owner) })
	}
	return owners
}
