package coordinator

import "panedb/internal/topology"

func (*fakePartitions) MergeWatchedTimes(*topology.WatchedTimes, topology.PartitionID, uint64) bool {
	return false
}
