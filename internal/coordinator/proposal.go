package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/retry"
	"panedb/internal/topology"
)

const (
	// A drain or a removal is refused only if its check fails for checkTimeout, which covers an
	// election and the change to a relay.
	checkTimeout    = 5 * time.Second
	checkRetryDelay = 200 * time.Millisecond
)

// proposal is the request of proposeMethod.
type proposal struct {
	Command metadata.Command
	// CatalogVersion is the caller's. The reply has the delta from it.
	CatalogVersion uint64
}

// proposalReply is the reply of proposeMethod.
type proposalReply struct {
	metadata.Delta
	// IsOutdated is set if the command was not applied because of its SeenVersion.
	IsOutdated bool `json:"isOutdated,omitempty"`
}

// submitCommand commits a command through the coordinator. When it returns nil, the local catalog
// reflects the command, and no delayed copy of the request can take effect.
func (s *Service) submitCommand(ctx context.Context, command metadata.Command) error {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	for {
		if isOutdated, err := s.sendProposal(ctx, command, s.getCatalog().Version); err != nil || !isOutdated {
			return err
		}
	}
}

// sendProposal commits a command unless its target has changed after the catalog version seenVersion.
func (s *Service) sendProposal(ctx context.Context, command metadata.Command, seenVersion uint64) (isOutdated bool, err error) {
	catalog := s.getCatalog()
	command.SeenVersion = seenVersion
	request := metadata.Encode(proposal{Command: command, CatalogVersion: catalog.Version})
	reply, err := decodeReply[proposalReply](s.callCoordinator(ctx, proposeMethod, request))
	if err == nil {
		s.installDelta(reply.Delta)
	}
	return reply.IsOutdated, err
}

func (s *Service) handleProposal(ctx context.Context, request proposal) (proposalReply, error) {
	if s.mustSkipAhead() {
		return proposalReply{}, ErrNoCoordinator.Errorf("node %d is recovering the metadata group", s.identity.Node)
	}
	if s.leadership.term.Load() == nil {
		return proposalReply{}, s.newNotCoordinatorError()
	}
	err := s.checkCommand(ctx, request.Command)
	if err == nil {
		err = s.propose(ctx, request.Command)
	}
	isOutdated := errors.Is(err, metadata.ErrStaleCommand)
	if err != nil && !isOutdated {
		return proposalReply{}, err
	}
	return proposalReply{Delta: s.state.Get().Catalog.GetDelta(request.CatalogVersion), IsOutdated: isOutdated}, nil
}

// checkCommand refuses a change of the membership that is unsafe in the nodes' present condition,
// of which the replicated state has only a delayed and partial record.
func (s *Service) checkCommand(ctx context.Context, command metadata.Command) error {
	state := s.state.Get()
	next, err := state.Apply(command)
	if err != nil && !errors.Is(err, metadata.ErrStaleCommand) {
		// This node's state may be outdated. The log must not decide instead: it could accept the command without the checks below.
		if _, err := s.host.ReadIndex(ctx, replica.MetadataGroup); err != nil {
			return err
		}
		state = s.state.Get()
		next, err = state.Apply(command)
	}
	if err != nil || (command.SetState != nil && command.SetState.Force) {
		return err
	}
	if command.Join != nil {
		// A removed node that still runs forwards joins too.
		if err := s.CheckAdmission(*command.Join); err != nil {
			return err
		}
	}
	for id, node := range state.Catalog.Nodes {
		switch changed := next.Catalog.Nodes[id]; changed.State {
		case node.State:
			err = s.bootstrapper.CheckDuplicate(ctx, node, changed.PeerAddress)
		case metadata.Draining:
			err = retryCheck(ctx, func() error { return membership.CheckDrain(s.getCatalog(), id) })
		case metadata.Lost:
			err = retryCheck(ctx, func() error { return s.checkRemoval(ctx, id) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func retryCheck(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return retry.Policy{MinDelay: checkRetryDelay}.Run(ctx, check)
}

// checkRemoval asks the replicas of a node's groups, and returns an error unless the node is
// stopped and each of those groups works without it.
func (s *Service) checkRemoval(ctx context.Context, removed topology.NodeID) error {
	catalog, lost := s.getCatalog(), []topology.NodeID{removed}
	var peers []topology.NodeID
	for _, group := range catalog.Groups {
		if group.HasMember(removed) {
			peers = slices.Concat(peers, group.Replicas, group.Desired)
		}
	}
	slices.Sort(peers)
	replies := listOwnReplies(callNodes[membership.Survey](ctx, s, slices.Compact(peers), recoverMethod, recoveryRequest{Lost: lost}))
	return membership.CheckRemoval(catalog, removed, replies)
}
