package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"panedb/internal/coordinator/clusterclock"
	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// maxWatermarkAge is the age from which Status reports the watermark.
const maxWatermarkAge = time.Minute

// listProblems returns the causes, and then their effects.
func listProblems(status Status, health epoch.Health) []string {
	problems := []string{}
	for _, node := range status.Nodes {
		problems = append(problems, describeNodeProblem(node, health))
	}
	problems = append(problems, describeMetadataProblem(status, health))
	problems = append(problems, listPartitionProblems(status, health)...)
	problems = append(problems, describeSpreadProblem(status), describeWatermarkProblem(status))
	return slices.DeleteFunc(problems, func(problem string) bool { return problem == "" })
}

func describeNodeProblem(node NodeStatus, health epoch.Health) string {
	soft := health.Nodes[node.ID]
	runningPeers := slices.DeleteFunc(slices.Clone(soft.FaultyPeers), func(id topology.NodeID) bool {
		peer, isHeard := health.Nodes[id]
		return !isHeard || peer.IsIsolated
	})
	name := fmt.Sprintf("node %d (%s)", node.ID, node.PeerAddress)
	switch skew := time.Duration(soft.ClockSkew) * time.Millisecond; {
	case node.State == string(metadata.Lost):
		return fmt.Sprintf("node %d is lost, with its %d replicas", node.ID, node.Replicas)
	case !node.Alive:
		return fmt.Sprintf("%s is unreachable; restart it, or run `panedb node remove %d`", name, node.ID)
	case soft.IsIsolated:
		return name + " has links to several zones or nodes that fail or lose packets, so it leads and owns nothing; repair its network or firewall"
	case replica.IsTransientDelay(soft.StorageFault):
		return fmt.Sprintf("%s writes slowly to %s; check the disk: %s", name, node.DataDirectory, soft.StorageFault)
	case soft.StorageFault != "":
		freeSpace := "an unknown amount"
		if node.FreeBytes != nil {
			freeSpace = humanize.IBytes(uint64(*node.FreeBytes))
		}
		return fmt.Sprintf("%s cannot write to %s, where %s of space is free; free space or repair the disk, and it resumes by itself: %s", name, node.DataDirectory, freeSpace, soft.StorageFault)
	case len(soft.UnreadyGroups) > 0:
		return fmt.Sprintf("%s has %d replicas that are catching up or being repaired; its /-/ready names the cause", name, len(soft.UnreadyGroups))
	case len(runningPeers) > 0:
		return fmt.Sprintf("%s has a faulty link to node %s, and may reach it only through a third node or on incoming connections; repair the network link", name, membership.FormatNodes(runningPeers, " and node "))
	case soft.Slow:
		return name + " answers slowly, so it leads no partitions; check its CPU, disk and network"
	case skew.Abs() > clusterclock.MaxSkew:
		return fmt.Sprintf("the clock of node %d differs from the cluster's by %s; synchronize it", node.ID, skew.Round(time.Second))
	}
	return ""
}

// listUnreachable returns those of nodes that do not answer. A running node needs no forced removal.
func listUnreachable(nodes []topology.NodeID, health epoch.Health) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool {
		_, isHeard := health.Nodes[id]
		return isHeard
	})
}

func describeMetadataProblem(status Status, health epoch.Health) string {
	group := status.Metadata
	switch awaited := listUnreachable(group.WaitingFor, health); {
	case len(awaited) > 0 && !health.ServesEpoch:
		return "no query is answered: " + membership.DescribeWait("the metadata group", awaited)
	case !health.ServesEpoch:
		return fmt.Sprintf("no query is answered, because no coordinator publishes epochs; a majority of nodes %s must be reachable and able to write", membership.FormatNodes(group.Replicas, ", "))
	case len(group.Missing) > 0:
		return fmt.Sprintf("the metadata group has %d of %d copies", group.Copies, len(group.Replicas))
	}
	return ""
}

// listPartitionProblems returns one sentence for all partitions that have the same problem.
func listPartitionProblems(status Status, health epoch.Health) (problems []string) {
	activeCount := 0
	for _, node := range status.Nodes {
		if node.State == string(metadata.Active) {
			activeCount++
		}
	}
	indexesByProblem := map[string][]int{}
	for index, partition := range status.Partitions {
		problem := describePartitionProblem(partition, status.ExpectedCopies, health)
		if problem != "" && activeCount < status.ExpectedCopies {
			problem += "; add a node with `panedb node add`"
		}
		indexesByProblem[problem] = append(indexesByProblem[problem], index)
	}
	delete(indexesByProblem, "")
	for _, problem := range slices.Sorted(maps.Keys(indexesByProblem)) {
		problems = append(problems, membership.DescribePartitions(indexesByProblem[problem])+": "+problem)
	}
	return problems
}

func describePartitionProblem(partition GroupStatus, expectedCopies int, health epoch.Health) string {
	copies := fmt.Sprintf("%d of %d copies", partition.Copies, expectedCopies)
	switch awaited := listUnreachable(partition.WaitingFor, health); {
	case !partition.TakesWrites && len(awaited) > 0:
		return membership.DescribeWait("writes and queries", awaited)
	case !partition.TakesWrites:
		return "writes and queries are refused, with " + copies + "; a majority of the replicas must be reachable and able to write"
	case partition.Copies >= expectedCopies:
		return ""
	case partition.Copies == 1:
		return copies + "; one more failure loses samples"
	case partition.Copies == 2:
		return copies + "; one more failure stops writes and queries"
	}
	return copies
}

func describeWatermarkProblem(status Status) string {
	switch age := time.Duration(status.Clock-status.Watermark) * time.Millisecond; {
	case status.Watermark != 0 && age > maxWatermarkAge:
		return fmt.Sprintf("the watermark is %s behind the clock, and waits for %s; /api/v1/status/lagging_producers marks awaited producers with awaitedAfter; "+
			"POST /api/v1/admin/watermark ends the wait and refuses the older samples", age.Round(time.Second), cmp.Or(status.WatermarkWait, watermark.WaitPartitions).Describe())
	case age < -maxWatermarkAge:
		return fmt.Sprintf("the watermark is %s ahead of the clock; the clock is slow now, or was fast earlier", -age.Round(time.Second))
	}
	return ""
}
