package partition

import "panedb/internal/topology"

// WatchMetrics makes each replica report on list, which may be nil, from its next barrier on.
func (s *Set) WatchMetrics(list *topology.WatchList) { s.watchList.Store(list) }

// MergeWatchedTimes adds a partition to times, and reports false if its local replica has none for the epoch.
func (s *Set) MergeWatchedTimes(times *topology.WatchedTimes, partition topology.PartitionID, epochNumber uint64) bool {
	local := s.findReplica(partition)
	return local != nil && local.Err() == nil && local.watcher.MergeInto(times, epochNumber)
}
