package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"panedb/internal/coordinator/documents"
	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// recoveryRequest is the request of recoverMethod.
type recoveryRequest struct {
	Lost []topology.NodeID
	// Surviving lists the nodes that answered the unconfirmed request.
	Surviving []topology.NodeID
	Confirm   bool
	// Epoch has the highest number and watermark that any of Surviving knows.
	Epoch topology.Epoch
	// MinAnswerWatermark, unless it is 0, is the highest watermark that Lost can have published without a survivor.
	MinAnswerWatermark int64 `json:",omitempty"`
	// Announcement, if Confirm is set, offers the newest catalog of any of Surviving.
	Announcement announcement
}

// ForceRemoveNodes declares nodes permanently lost, which restarts the groups that wait for them. It
// needs no coordinator. Unless confirm is set, it only reports what may be lost.
func (s *Service) ForceRemoveNodes(ctx context.Context, nodes []topology.NodeID, confirm bool) (Recovery, error) {
	catalog, replies, err := s.surveyNodes(ctx, nodes)
	if err != nil {
		return Recovery{}, err
	}
	for _, id := range nodes {
		if _, found := catalog.Nodes[id]; !found {
			return Recovery{}, metadata.ErrMembership.Errorf("the cluster has no node %d", id)
		}
		if _, isRunning := replies[id]; isRunning {
			return Recovery{}, metadata.ErrMembership.Errorf("node %d is running; stop it permanently, or run `panedb node drain %d`", id, id)
		}
	}
	recovery, err := membership.AssessRecovery(catalog, nodes, replies)
	if err != nil && confirm {
		s.logger.Warn("refused a forced removal", "nodes", nodes, "err", err)
	}
	if err != nil || !confirm {
		return recovery, err
	}
	s.logger.Warn("removing nodes by force", "nodes", nodes, "risks", recovery.Risks)
	request := recoveryRequest{Lost: nodes, Surviving: slices.Sorted(maps.Keys(replies)), Confirm: true}
	request.Announcement = s.newAnnouncement(map[topology.NodeID]announcedAddress{})
	for _, reply := range replies {
		request.Epoch = mergeEpochs(request.Epoch, reply.Epoch)
	}
	if membership.HasMetadataMajority(catalog, nodes, replies) {
		request.MinAnswerWatermark = s.GetClusterTime().UnixMilli() / topology.PaneWidth * topology.PaneWidth
	}
	// The survivors are known to run, and may first have to fetch the catalog, so inspectionTimeout is too short.
	confirmed := listOwnReplies(callNodesWithTimeout[membership.Survey](ctx, s, request.Surviving, recoverMethod, request, coordinatorTimeout))
	for id := range replies {
		if _, found := confirmed[id]; !found {
			return recovery, ErrNoCoordinator.Errorf("node %d did not confirm the removal; run the command again", id)
		}
	}
	if epochs, isLoss := membership.FindLostEpochs(catalog, nodes, replies, request.Epoch.Number); isLoss {
		if err := s.addLostEpochs(ctx, epochs); err != nil {
			return recovery, err
		}
	}
	for _, id := range nodes {
		if err := s.submitCommand(ctx, metadata.Command{SetState: &metadata.SetState{Node: id, State: metadata.Lost, Force: true}}); err != nil {
			return recovery, err
		}
	}
	recovery.Applied = true
	return recovery, nil
}

// addLostEpochs appends to topology.LostEpochsDocument. The local copy of that is the newest of any survivor.
func (s *Service) addLostEpochs(ctx context.Context, epochs topology.EpochRange) error {
	s.logger.Warn("a partition may have lost the samples of these epochs", "after", epochs.After, "through", epochs.Through)
	previous, _ := s.GetDocument(topology.LostEpochsDocument)
	value, err := json.Marshal(append(topology.ParseLostEpochs(previous), epochs))
	if err != nil {
		return err
	}
	return s.submitCommand(ctx, metadata.Command{PutDocument: &metadata.PutDocument{Key: topology.LostEpochsDocument, Value: value}})
}

// surveyNodes returns the newest catalog of any reachable node, and the replies of its nodes. The
// local one may be as old as the identity file, since no coordinator updates it.
func (s *Service) surveyNodes(ctx context.Context, lost []topology.NodeID) (*metadata.Catalog, map[topology.NodeID]membership.Survey, error) {
	s.waitForAnnouncements(ctx)
	for {
		surveyed := s.getCatalog()
		replies := listOwnReplies(inspectNodes[membership.Survey](ctx, s, surveyed, recoverMethod, recoveryRequest{Lost: lost}))
		var newest membership.Survey
		for _, reply := range replies {
			if reply.CatalogVersion > newest.CatalogVersion {
				newest = reply
			}
		}
		if catalog := s.getCatalog(); newest.CatalogVersion > catalog.Version {
			fetchCtx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
			err := s.fetchDelta(fetchCtx, s.resolveAddress(newest.Node), catalog, newest.CatalogVersion)
			cancel()
			if err != nil {
				return nil, nil, ErrNoCoordinator.Errorf("node %d did not send its cluster map; run the command again: %v", newest.Node, err)
			}
		}
		if catalog := s.getCatalog(); membership.HasSamePeers(surveyed, catalog) {
			return catalog, replies, cmp.Or(ctx.Err(), s.CheckMember())
		}
	}
}

// listOwnReplies drops the replies that came from another node at the same address.
func listOwnReplies(replies map[topology.NodeID]membership.Survey) map[topology.NodeID]membership.Survey {
	maps.DeleteFunc(replies, func(id topology.NodeID, reply membership.Survey) bool { return reply.Node != id })
	return replies
}

func (s *Service) handleRecovery(ctx context.Context, request recoveryRequest) (membership.Survey, error) {
	if err := s.receiveAnnouncement(ctx, request.Announcement); err != nil {
		return membership.Survey{}, err
	}
	catalog := s.getCatalog()
	if err := s.epochFile.raise(epochRecord{Newest: request.Epoch, MinAnswerWatermark: request.MinAnswerWatermark}); err != nil {
		return membership.Survey{}, err
	}
	reply := membership.Survey{Node: s.identity.Node, CatalogVersion: catalog.Version, Epoch: s.getNewestEpoch()}
	isLost := func(id topology.NodeID) bool { return slices.Contains(request.Lost, id) }
	var errs []error
	for _, status := range s.host.Statuses() {
		isWaiting := slices.ContainsFunc(status.WaitingFor, isLost) || (status.NeedsConfirmation && slices.ContainsFunc(s.listNewerReplicas(status, catalog), isLost))
		isAffected := isWaiting || slices.ContainsFunc(status.Voters, isLost)
		group := membership.SurveyedGroup{
			Group: status.Group, Voters: status.Voters, Replicas: listReplicas(status, catalog.Groups[status.Group].Replicas), MembershipVersion: status.MembershipVersion,
			IsStuck: isAffected && (isWaiting || status.Leader == 0 || isLost(status.Leader)),
		}
		if status.Group != replica.MetadataGroup {
			group.LastBarrier = s.config.Partitions.GetLastBarrier(status.Group.Partition()).Number
		}
		reply.Groups = append(reply.Groups, group)
		if !request.Confirm || !isAffected {
			continue
		}
		if status.Group == replica.MetadataGroup && (group.IsStuck || !membership.HasMajorityWithout(group.Voters, request.Lost)) {
			if err := s.scheduleSkipAhead(); err != nil {
				return reply, err
			}
			if term := s.leadership.term.Load(); term != nil {
				term.fail(errors.New("forced recovery of the metadata group"))
			}
		}
		// Tiles of the epochs that the survivors know may hold lost samples. Only a barrier with a higher number invalidates them.
		s.agent.run(func(machine *epoch.Agent, _ int64) { machine.SkipBarriers(int(status.Group), reply.Epoch.Number) })
		errs = append(errs, s.host.ForceRecover(status.Group, request.Lost, request.Surviving))
	}
	return reply, errors.Join(errs...)
}

// newSkipAhead returns the command that follows a forced recovery of the metadata group.
func (s *Service) newSkipAhead() metadata.Command {
	command := metadata.Command{SkipAhead: new(s.getNewestEpoch())}
	if catalog, recovered := s.getCatalog(), s.state.Get().Catalog; recovered != nil {
		command.Restored = new(catalog.GetDelta(recovered.Version))
		if command.Restored.EstimateBytes() > documents.MaxBytes*3/2 {
			command.Restored.Documents = nil // They do not fit in one log entry.
		}
	}
	return command
}

// getNewestEpoch returns the highest epoch number and watermark that this node has heard of.
func (s *Service) getNewestEpoch() topology.Epoch {
	directive, _ := s.agent.getDirective()
	return mergeEpochs(directive.Opened.Epoch, s.published.Get().Epoch, s.state.Get().Opened.Epoch, s.epochFile.record.Get().Newest)
}

func mergeEpochs(epochs ...topology.Epoch) (merged topology.Epoch) {
	for _, epoch := range epochs {
		merged = topology.Epoch{Number: max(merged.Number, epoch.Number), Watermark: max(merged.Watermark, epoch.Watermark)}
	}
	return merged
}
