package summary

import (
	"context"

	"panedb/internal/rpc"
	"panedb/internal/topology"
)

// forwardMethod carries a whole query to the owner of its first summary. Its request
// and reply belong to the caller of Forward.
const forwardMethod = "owner.query"

// HandleForwarded sets the function that serves other nodes' calls of Forward.
func (s *Service) HandleForwarded(serve func(ctx context.Context, request []byte) ([]byte, error)) {
	s.config.Transport.Handle(forwardMethod, rpc.CatchPanics(serve))
}

// Forward sends request to the owner of the first read that has one, and returns its
// reply. It returns nil if there is no such node, if it is this node, or if the call
// fails; the caller then uses Read.
func (s *Service) Forward(ctx context.Context, reads []Read, request []byte) []byte {
	var owner topology.NodeID
	for i := 0; i < len(reads) && owner == 0; i++ {
		owner = s.FindOwner(reads[i].Summary)
	}
	if owner == 0 || s.IsLocal(owner) {
		return nil
	}
	reply, _ := s.CallOwner(ctx, owner, forwardMethod, request)
	return reply
}
