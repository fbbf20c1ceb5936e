package coordinator

import (
	"slices"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

func (s *Service) fillReport(report *epoch.Report, request watermark.Request, statuses []replica.Status, catalog *metadata.Catalog) {
	usage := s.usage.Get()
	report.ClusterID, report.Node, report.CatalogVersion = catalog.ClusterID, s.identity.Node, catalog.Version
	report.Condition, report.SizeCutoff, report.RequestRate = s.getCondition(statuses, catalog), usage.sizeCutoff, usage.requestRate
	report.Retention, report.Lateness = s.config.Retention.Milliseconds(), s.config.MaxLateness.Milliseconds()
	report.CPUPercent = usage.cpuPercent
	report.Groups = describeGroups(statuses, catalog, usage)
	for _, group := range report.Groups {
		if group.Serving {
			report.Progress.Merge(s.config.Partitions.Progress(replica.GroupID(group.Group).Partition(), request))
		}
	}
	report.Refusals = s.config.Partitions.GetRefusalLog().Summarize(request, watermark.MonotonicNow())
	s.agent.mutex.Lock()
	for index := range report.Groups {
		report.Groups[index].Barrier = s.agent.machine.GetBarrier(report.Groups[index].Group)
	}
	s.agent.mutex.Unlock()
	if catalog.GetClusterVersion() >= topology.ClusterVersion4 {
		s.addWatchedTimes(report)
	}
	report.Clock = time.Now().UnixMilli()
}

func (s *Service) getCondition(statuses []replica.Status, catalog *metadata.Catalog) epoch.Condition {
	usage := s.usage.Get()
	condition := epoch.Condition{DiskBytes: usage.diskBytes, FreeBytes: usage.freeBytes}
	if err := s.host.CheckStorage(); err != nil {
		condition.StorageFault = err.Error()
	}
	for _, status := range statuses {
		if s.checkReplica(status, catalog) != nil {
			condition.UnreadyGroups = append(condition.UnreadyGroups, int(status.Group))
		}
	}
	condition.FaultyPeers = findNodesByAddress(catalog, s.config.Transport.ListFaultyPeers())
	return condition
}

// findNodesByAddress returns the sorted members with the given sorted peer addresses.
func findNodesByAddress(catalog *metadata.Catalog, addresses []string) (ids []topology.NodeID) {
	if len(addresses) == 0 {
		return nil
	}
	for id, node := range catalog.Nodes {
		if _, found := slices.BinarySearch(addresses, node.PeerAddress); found && node.State != metadata.Lost {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// describeGroups covers the groups that the node leads, and those in which it waits for other nodes.
func describeGroups(statuses []replica.Status, catalog *metadata.Catalog, usage usage) (groups []epoch.GroupReport) {
	for _, status := range statuses {
		if (!status.IsLeader && len(status.WaitingFor) == 0) || int(status.Group) >= len(catalog.Groups) {
			continue
		}
		group := epoch.GroupReport{
			Group: int(status.Group), IsLeader: status.IsLeader, Term: status.Term, WaitingFor: status.WaitingFor,
			Series: epoch.UnknownSize, DiskBytes: epoch.UnknownSize,
		}
		if measured, found := usage.groups[status.Group]; found {
			group.Series, group.DiskBytes = measured.series, measured.diskBytes
		}
		if status.IsLeader {
			group.Serving = status.Group != replica.MetadataGroup && status.CaughtUp && status.Err == nil
			group.Behind = slices.Concat(status.Learners, status.Stalled)
			known := catalog.Groups[status.Group].Replicas
			if replicas := listReplicas(status, known); !slices.Equal(replicas, known) {
				group.Voters, group.MembershipVersion = replicas, status.MembershipVersion
			}
		}
		groups = append(groups, group)
	}
	return groups
}

// listReplicas returns the voters, and the learners that are demoted ones of the known replicas.
func listReplicas(status replica.Status, known []topology.NodeID) []topology.NodeID {
	demoted := slices.DeleteFunc(slices.Clone(status.Learners), func(id topology.NodeID) bool { return !slices.Contains(known, id) })
	if len(demoted) == 0 {
		return status.Voters
	}
	return slices.Sorted(slices.Values(append(demoted, status.Voters...)))
}
