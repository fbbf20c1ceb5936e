package coordinator

import (
	"panedb/internal/coordinator/epoch"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// addWatchedTimes covers the groups of report that have its newest barrier.
func (s *Service) addWatchedTimes(report *epoch.Report) {
	var times topology.WatchedTimes
	var epochNumber uint64
	for _, group := range report.Groups {
		epochNumber = max(epochNumber, group.Barrier)
	}
	for _, group := range report.Groups {
		if group.Barrier == epochNumber && epochNumber != 0 && s.config.Partitions.MergeWatchedTimes(&times, replica.GroupID(group.Group).Partition(), epochNumber) {
			report.Watched, report.WatchedGroups = &times, append(report.WatchedGroups, group.Group)
		}
	}
}

// GetWatchedTimes returns those of all partitions at an epoch, or nil if this node has not got them. The caller must not modify them.
func (s *Service) GetWatchedTimes(epochNumber uint64) *topology.WatchedTimes {
	return s.agent.watched.Find(epochNumber)
}
