package coordinator

import (
	"errors"
	"slices"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// The errors of the subpackages that callers of a Service test for.
var (
	ErrNotReady      = metadata.ErrNotReady
	ErrNoCoordinator = metadata.ErrNoCoordinator
)

// Ready returns nil once the node can take writes and answer queries, or the reason why not.
func (s *Service) Ready() error {
	if err := s.CheckMember(); err != nil {
		return err
	}
	directive, age := s.agent.getDirective()
	catalog, statuses := s.getCatalog(), s.host.Statuses()
	// A failed replica can be the reason why there is no coordinator.
	for _, status := range statuses {
		if err := s.checkReplica(status, catalog); err != nil && status.Err != nil {
			return err
		}
	}
	switch storageError := s.host.CheckStorage(); {
	case storageError != nil && !errors.Is(storageError, replica.ErrStorageSlow): // All disks may be slow.
		return ErrNotReady.Errorf("%v", storageError)
	case age > epoch.MaxDirectiveAge:
		return ErrNotReady.Errorf("%s", s.explainCoordinator())
	case directive.Published.Number == 0:
		return ErrNotReady.Errorf("the coordinator has not published an epoch yet")
	case !s.HasClusterTime():
		return ErrNotReady.Errorf("the coordinator has not compared the nodes' clocks yet")
	case catalog.Version < directive.CatalogVersion || !s.IsRegistered():
		if !s.hasJoinedGroups.Load() {
			return ErrNotReady.Errorf("the node's copy of the cluster map is not current yet")
		}
	}
	for _, status := range statuses {
		if err := s.checkReplica(status, catalog); err != nil {
			return err
		}
	}
	// A node that cannot dial may never join, and only servingFault names that cause.
	servingFault := s.servingFault.Get()
	if err := s.checkJoined(catalog); err != nil && !errors.Is(servingFault, errCannotDial) {
		return err
	}
	if servingFault != nil {
		return ErrNotReady.Errorf("%v", servingFault)
	}
	return nil
}

// checkReplica fails if a replica should vote, but cannot serve.
func (s *Service) checkReplica(status replica.Status, catalog *metadata.Catalog) error {
	switch self := s.identity.Node; {
	case int(status.Group) >= len(catalog.Groups) || !slices.Contains(catalog.Groups[status.Group].Replicas, self):
	case status.Err != nil:
		return ErrNotReady.Errorf("the replica of %s failed: %v", status.Group, status.Err)
	case status.Recovering && len(status.WaitingFor) > 0:
		return ErrNotReady.Errorf("%s", membership.DescribeWait(status.Group.String(), status.WaitingFor))
	case !status.CaughtUp || slices.Contains(status.Learners, self):
		return ErrNotReady.Errorf("the replica of %s is catching up", status.Group)
	}
	return nil
}

// checkJoined fails until, for the first time since the start, every group has a leader, this node's zone
// has its share of each, and this node has the replicas that it joined to take over and none that it has left. Otherwise an operator
// could stop the next node or zone while a replacement is still empty, or restore a second old disk. Later
// moves and elections do not make the node unready.
func (s *Service) checkJoined(catalog *metadata.Catalog) error {
	if s.hasJoinedGroups.Load() {
		return nil
	}
	self := catalog.Nodes[s.identity.Node]
	for index, group := range catalog.Groups {
		id := replica.GroupID(index)
		status, isLocal := s.host.Status(id)
		if isLocal && s.hasMissedRemoval(status, catalog) {
			return ErrNotReady.Errorf("the replica of %s has not yet learned that it was removed", id)
		}
		if slices.Contains(group.Replicas, self.ID) {
			if !isLocal || status.Leader == 0 {
				return ErrNotReady.Errorf("%s has no leader", id)
			}
			continue
		}
		if self.State == metadata.Active && isAwaitedCopy(catalog, index, self) {
			return ErrNotReady.Errorf("%s is being copied", id)
		}
	}
	if err := checkZoneIsFilled(catalog, self); err != nil {
		return err
	}
	s.hasJoinedGroups.Store(true)
	return nil
}

// isAwaitedCopy reports whether a group that a node is not in lacks a copy for which that node
// answers: as the successor of a lost node, as the destination, or as the only possible one.
func isAwaitedCopy(catalog *metadata.Catalog, index int, self metadata.Node) bool {
	group, replicaCount, activeCount := catalog.Groups[index], catalog.ReplicaCount, catalog.CountActiveNodes()
	if replica.GroupID(index) == replica.MetadataGroup {
		replicaCount = topology.DefaultReplicaCount // --replicas does not apply to it
	}
	copies := slices.DeleteFunc(slices.Clone(group.Replicas), func(id topology.NodeID) bool { return catalog.Nodes[id].State == metadata.Lost })
	if len(copies) == len(group.Replicas) && len(copies) >= min(replicaCount, activeCount) {
		return false
	}
	isPredecessor := func(node metadata.Node) bool {
		return node.State == metadata.Lost && node.PeerAddress == self.PeerAddress
	}
	return activeCount <= replicaCount || slices.Contains(group.Desired, self.ID) || slices.ContainsFunc(catalog.ListNodes(), isPredecessor)
}
