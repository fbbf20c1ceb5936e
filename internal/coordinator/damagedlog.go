package coordinator

import (
	"context"
	"errors"
	"fmt"

	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// RecoverDamagedLog restarts the groups whose only voter is this node, and has lost log entries. It
// needs a coordinator only if the metadata group is not among them. Unless confirm is set, it only reports
// what is lost. barriers holds the newest epoch of each local partition, below which the watermark must not restart.
func (s *Service) RecoverDamagedLog(ctx context.Context, barriers []topology.Epoch, confirm bool) (Recovery, error) {
	recovery := Recovery{Groups: []string{}, Risks: []string{}}
	var groups []replica.GroupID
	var partitions []int
	for _, status := range s.host.Statuses() {
		if !status.IsLogDamaged {
			continue
		}
		groups, recovery.Groups = append(groups, status.Group), append(recovery.Groups, status.Group.String())
		if status.Group == replica.MetadataGroup {
			recovery.Risks = append(recovery.Risks, "the metadata group loses its changes to the membership, the placement plan, the rules and the runtime configuration from the damage on, "+
				"so a revoked token can return: reload the current --runtime-config afterwards; epoch numbers jump ahead")
		} else {
			partitions = append(partitions, int(status.Group.Partition()))
		}
	}
	if len(groups) == 0 {
		return recovery, metadata.ErrMembership.Errorf("no replica on node %d waits for a forced recovery of its log; to remove lost nodes, give their IDs", s.identity.Node)
	}
	if len(partitions) > 0 {
		recovery.Risks = append(recovery.Risks, fmt.Sprintf("the acknowledged samples and deletions of %s are lost from the damage on", membership.DescribePartitions(partitions)))
	}
	// Every other node must report first, since one may know that the group has grown.
	var nodes []topology.NodeID
	for _, node := range s.getCatalog().ListNodes() {
		if node.State != metadata.Lost && node.ID != s.identity.Node {
			nodes = append(nodes, node.ID)
		}
	}
	if len(nodes) > 0 {
		recovery.Risks = append(recovery.Risks, fmt.Sprintf("the groups resume only once nodes %s have answered; if one is lost, run the command again with its ID", membership.FormatNodes(nodes, ", ")))
	}
	if !confirm {
		return recovery, nil
	}
	s.logger.Warn("continuing without the damaged part of the log", "risks", recovery.Risks)
	newest := max(s.getNewestEpoch().Number, mergeEpochs(barriers...).Number)
	lostEpochs := topology.EpochRange{After: newest, Through: newest}
	for _, partition := range partitions {
		lostEpochs.After = min(lostEpochs.After, s.config.Partitions.GetLastBarrier(topology.PartitionID(partition)).Number)
	}
	var err error
	if groups[0] == replica.MetadataGroup {
		err = errors.Join(s.epochFile.raise(epochRecord{Newest: mergeEpochs(barriers...)}), s.scheduleSkipAhead())
	} else {
		// The gap tells imports and caches that saved data may be lost, so it is committed before the partitions resume.
		err = s.submitCommand(ctx, metadata.Command{SkipAhead: &topology.Epoch{}})
	}
	if err != nil {
		return recovery, err
	}
	for _, group := range groups {
		err = errors.Join(err, s.host.ForceRecover(group, nil, nodes))
	}
	if recovery.Applied = err == nil; recovery.Applied && len(partitions) > 0 {
		// The metadata group may wait for other nodes, and a second run would find no damaged log.
		if err := s.addLostEpochs(ctx, lostEpochs); err != nil {
			s.logger.Warn("cannot commit the lost epochs; recorded series can lack their points", "err", err)
		}
	}
	return recovery, err
}
