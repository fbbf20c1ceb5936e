package ingest

import (
	"fmt"
	"slices"

	"panedb/internal/partition"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// followerUsage holds the active and claimed series of the followers that have other partitions than this
// node: those of each of groups, and then all. Such a follower can reach a limit before its leader does.
type followerUsage struct {
	groups []partition.SeriesGroup
	byNode map[topology.NodeID][]int
}

// listFollowers returns the live nodes that hold a replica of the partition of a claim, and of a partition that counts lacks.
func listFollowers(cluster *topology.Map, claims []*claim, counts claimedCounts) (followers []topology.NodeID) {
	for _, claimed := range claims {
		for _, node := range cluster.Partitions[claimed.partition].Replicas {
			if cluster.Nodes[node].Alive && !slices.Contains(followers, node) {
				followers = append(followers, node)
			}
		}
	}
	return slices.DeleteFunc(followers, func(node topology.NodeID) bool {
		for id := range topology.PartitionID(len(cluster.Partitions)) {
			if counts[id] == nil && cluster.HasReplica(id, node) {
				return false
			}
		}
		return true
	})
}

// sumFollowerUsage returns the usage of followers without claims, which counts includes.
func sumFollowerUsage(cluster *topology.Map, followers []topology.NodeID, groups []partition.SeriesGroup, claims []*claim, counts claimedCounts) followerUsage {
	usage := followerUsage{groups, map[topology.NodeID][]int{}}
	for _, node := range followers {
		sums := make([]int, len(groups)+1)
		for id, row := range counts {
			for index := 0; index < len(row) && cluster.HasReplica(id, node); index++ {
				sums[index] += row[index]
			}
		}
		var claimed partition.SeriesCounts
		for _, pending := range claims {
			if cluster.HasReplica(pending.partition, node) {
				claimed.Merge(pending.counts, -1)
			}
		}
		claimed.AddTo(sums, groups)
		usage.byNode[node] = sums
	}
	return usage
}

// admitOnFollowers adds the series of a share's claim to usage, and refuses those for which one of replicas has no room.
func (q *seriesQuota) admitOnFollowers(usage followerUsage, replicas []topology.NodeID, share *share) (refusal admission) {
	followers := slices.DeleteFunc(slices.Clone(replicas), func(node topology.NodeID) bool { return usage.byNode[node] == nil })
	if len(followers) == 0 {
		return refusal
	}
	isAdmitted, totalIndex := map[serieskey.Hash]bool{}, len(usage.groups)
	for _, index := range share.claim.indexes {
		if isAdmitted[share.samples.Hashes[index]] {
			continue
		}
		key := share.samples.Keys[index]
		groupIndex, _ := slices.BinarySearch(usage.groups, q.getGroup(key))
		full := slices.IndexFunc(followers, func(node topology.NodeID) bool {
			return (!share.claim.isPaused && usage.byNode[node][totalIndex] >= q.maxTotal) || usage.byNode[node][groupIndex] >= q.maxPerGroup
		})
		if full < 0 {
			isAdmitted[share.samples.Hashes[index]] = true
			for _, node := range followers {
				usage.byNode[node][totalIndex]++
				usage.byNode[node][groupIndex]++
			}
			continue
		}
		if sums := usage.byNode[followers[full]]; len(refusal.refusedIndexes) == 0 {
			refusal.explanation = fmt.Sprintf("%s on node %d, which follows the leader",
				q.explainRefusal(partition.SeriesUsage{Total: sums[totalIndex], InGroup: sums[groupIndex]}, key), followers[full])
		}
		refusal.refusedIndexes = append(refusal.refusedIndexes, index)
	}
	return refusal
}
