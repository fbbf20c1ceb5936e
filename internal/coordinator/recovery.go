package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"panedb/internal/coordinator/epoch"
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
	// Announcement, if Confirm is set, offers the newest catalog of any of Surviving.
	Announcement announcement
}

// recoveryReply lists a node's replicas.
type recoveryReply struct {
	Node           topology.NodeID
	CatalogVersion uint64
	// Epoch has the highest number and watermark that the node knows.
	Epoch  topology.Epoch
	Groups []surveyedGroup
}

type surveyedGroup struct {
	Group replica.GroupID
	// Replicas is Voters and the demoted voters.
	Voters, Replicas  []topology.NodeID
	MembershipVersion uint64
	// IsStuck is set if the replica waits for a lost node, or has a lost voter and no leader.
	IsStuck bool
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
	recovery, err := assessRecovery(catalog, nodes, replies)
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
	// The survivors are known to run, and may first have to fetch the catalog, so inspectionTimeout is too short.
	confirmed := listOwnReplies(callNodesWithTimeout[recoveryReply](ctx, s, request.Surviving, recoverMethod, request, coordinatorTimeout))
	for id := range replies {
		if _, found := confirmed[id]; !found {
			return recovery, ErrNoCoordinator.Errorf("node %d did not confirm the removal; run the command again", id)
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

// surveyNodes returns the newest catalog of any reachable node, and the replies of its nodes. The
// local one may be as old as the identity file, since no coordinator updates it.
func (s *Service) surveyNodes(ctx context.Context, lost []topology.NodeID) (*metadata.Catalog, map[topology.NodeID]recoveryReply, error) {
	s.waitForAnnouncements(ctx)
	for {
		surveyed := s.getCatalog()
		replies := listOwnReplies(inspectNodes[recoveryReply](ctx, s, surveyed, recoverMethod, recoveryRequest{Lost: lost}))
		var newest recoveryReply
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
		if catalog := s.getCatalog(); hasSamePeers(surveyed, catalog) {
			return catalog, replies, cmp.Or(ctx.Err(), s.checkMember())
		}
	}
}

// listOwnReplies drops the replies that came from another node at the same address.
func listOwnReplies(replies map[topology.NodeID]recoveryReply) map[topology.NodeID]recoveryReply {
	maps.DeleteFunc(replies, func(id topology.NodeID, reply recoveryReply) bool { return reply.Node != id })
	return replies
}

func (s *Service) handleRecovery(ctx context.Context, request recoveryRequest) (recoveryReply, error) {
	if err := s.receiveAnnouncement(ctx, request.Announcement); err != nil {
		return recoveryReply{}, err
	}
	catalog := s.getCatalog()
	if err := s.epochFile.raise(epochRecord{Newest: request.Epoch}); err != nil {
		return recoveryReply{}, err
	}
	reply := recoveryReply{Node: s.identity.Node, CatalogVersion: catalog.Version, Epoch: s.getNewestEpoch()}
	isLost := func(id topology.NodeID) bool { return slices.Contains(request.Lost, id) }
	var errs []error
	for _, status := range s.host.Statuses() {
		isWaiting := slices.ContainsFunc(status.WaitingFor, isLost) || (status.NeedsConfirmation && slices.ContainsFunc(s.listNewerReplicas(status, catalog), isLost))
		isAffected := isWaiting || slices.ContainsFunc(status.Voters, isLost)
		group := surveyedGroup{
			Group: status.Group, Voters: status.Voters, Replicas: listReplicas(status, catalog.Groups[status.Group].Replicas), MembershipVersion: status.MembershipVersion,
			IsStuck: isAffected && (isWaiting || status.Leader == 0 || isLost(status.Leader)),
		}
		reply.Groups = append(reply.Groups, group)
		if !request.Confirm || !isAffected {
			continue
		}
		if status.Group == replica.MetadataGroup && (group.IsStuck || !hasMajorityWithout(group.Voters, request.Lost)) {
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
	if catalog, recovered := s.getCatalog(), s.state.get().Catalog; recovered != nil {
		command.Restored = new(catalog.GetDelta(recovered.Version))
		if command.Restored.EstimateBytes() > MaxDocumentBytes*3/2 {
			command.Restored.Documents = nil // They do not fit in one log entry.
		}
	}
	return command
}

// getNewestEpoch returns the highest epoch number and watermark that this node has heard of.
func (s *Service) getNewestEpoch() topology.Epoch {
	directive, _ := s.agent.getDirective()
	return mergeEpochs(directive.Opened.Epoch, s.published.get().Epoch, s.state.get().Opened.Epoch, s.epochFile.record.get().Newest)
}

func mergeEpochs(epochs ...topology.Epoch) (merged topology.Epoch) {
	for _, epoch := range epochs {
		merged = topology.Epoch{Number: max(merged.Number, epoch.Number), Watermark: max(merged.Watermark, epoch.Watermark)}
	}
	return merged
}

func listSurvivors(voters, lost []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return slices.Contains(lost, id) })
}

func hasMajorityWithout(voters, lost []topology.NodeID) bool {
	return 2*len(listSurvivors(voters, lost)) > len(voters)
}

// mergeReplies returns each group's newest known voters. The catalog lags behind the replicas, and
// is all that is known of a group with no reachable replica.
func mergeReplies(catalog *metadata.Catalog, replies map[topology.NodeID]recoveryReply) []surveyedGroup {
	groups := make([]surveyedGroup, len(catalog.Groups))
	for index, group := range catalog.Groups {
		groups[index] = surveyedGroup{Group: replica.GroupID(index), Voters: group.Replicas, Replicas: group.Replicas, MembershipVersion: group.MembershipVersion}
	}
	for _, reply := range replies {
		for _, reported := range reply.Groups {
			if int(reported.Group) >= len(groups) {
				continue
			}
			group := &groups[reported.Group]
			group.IsStuck = group.IsStuck || reported.IsStuck
			if reported.MembershipVersion > group.MembershipVersion {
				group.Voters, group.Replicas, group.MembershipVersion = reported.Voters, reported.Replicas, reported.MembershipVersion
			}
		}
	}
	return groups
}

// assessRecovery states what removing the lost nodes may lose, or why it cannot be done.
func assessRecovery(catalog *metadata.Catalog, lost []topology.NodeID, replies map[topology.NodeID]recoveryReply) (Recovery, error) {
	recovery := Recovery{Groups: []string{}, Risks: []string{}}
	var minority, restarted []int
	for index, group := range mergeReplies(catalog, replies) {
		id, survivors := group.Group, listSurvivors(group.Replicas, lost)
		if len(survivors) == len(group.Replicas) {
			continue
		}
		recovery.Groups = append(recovery.Groups, id.String())
		if len(survivors) == 0 {
			return recovery, metadata.ErrMembership.Errorf("all replicas of %s are on the nodes to remove; restore the data directory of one of nodes %s", id, formatNodes(group.Replicas, ", "))
		}
		hasMajority := hasMajorityWithout(group.Voters, lost)
		if hasMajority && !group.IsStuck {
			continue
		}
		for _, survivor := range survivors {
			if _, found := replies[survivor]; !found {
				return recovery, metadata.ErrMembership.Errorf("%s also needs node %d, which is unreachable; restart it, or remove it in the same command", id, survivor)
			}
		}
		switch {
		case id == replica.MetadataGroup:
			recovery.Risks = append(recovery.Risks, "the metadata group may lose its last changes to the membership, the placement plan and the rules; epoch numbers jump ahead")
		case hasMajority:
			restarted = append(restarted, index-1)
		default:
			minority = append(minority, index-1)
		}
	}
	if len(minority) > 0 {
		recovery.Risks = append(recovery.Risks, fmt.Sprintf("a majority of the replicas of %s is lost; acknowledged samples that the survivor had not yet received are lost with them", describePartitions(minority)))
	}
	if len(restarted) > 0 {
		recovery.Risks = append(recovery.Risks, fmt.Sprintf("the surviving replicas of %s cannot prove that they are current; acknowledged samples are lost only if a survivor's disk was restored from an older copy", describePartitions(restarted)))
	}
	return recovery, nil
}
