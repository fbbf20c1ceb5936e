package membership

import (
	"cmp"
	"fmt"
	"slices"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// Survey lists a node's replicas.
type Survey struct {
	Node           topology.NodeID
	CatalogVersion uint64
	// Epoch has the highest number and watermark that the node knows.
	Epoch  topology.Epoch
	Groups []SurveyedGroup
}

// SurveyedGroup is one replica's view of its group.
type SurveyedGroup struct {
	Group replica.GroupID
	// Replicas is Voters and the demoted voters.
	Voters, Replicas  []topology.NodeID
	MembershipVersion uint64
	// IsStuck is set if the replica waits for a lost node, or has a lost voter and no leader.
	IsStuck bool
	// LastBarrier is the number of the newest epoch that a partition's replica has applied. Earlier releases omit it.
	LastBarrier uint64 `json:",omitempty"`
}

// Recovery describes what a forced removal does or would do.
type Recovery struct {
	// Groups names the groups that have a replica on a lost node.
	Groups []string `json:"groups"`
	// Risks has one sentence per kind of data that may be lost. It is empty if none can be.
	Risks   []string `json:"risks"`
	Applied bool     `json:"applied"`
}

// ListSurvivors returns the voters that are not lost.
func ListSurvivors(voters, lost []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return slices.Contains(lost, id) })
}

// HasMajorityWithout reports whether most voters are not lost.
func HasMajorityWithout(voters, lost []topology.NodeID) bool {
	return 2*len(ListSurvivors(voters, lost)) > len(voters)
}

// mergeReplies returns each group's newest known voters. The catalog lags behind the replicas, and
// is all that is known of a group with no reachable replica.
func mergeReplies(catalog *metadata.Catalog, replies map[topology.NodeID]Survey) []SurveyedGroup {
	groups := make([]SurveyedGroup, len(catalog.Groups))
	for index, group := range catalog.Groups {
		groups[index] = SurveyedGroup{Group: replica.GroupID(index), Voters: group.Replicas, Replicas: group.Replicas, MembershipVersion: group.MembershipVersion}
	}
	for _, reply := range replies {
		for _, reported := range reply.Groups {
			if int(reported.Group) >= len(groups) {
				continue
			}
			group := &groups[reported.Group]
			group.IsStuck, group.LastBarrier = group.IsStuck || reported.IsStuck, max(group.LastBarrier, reported.LastBarrier)
			if reported.MembershipVersion > group.MembershipVersion {
				group.Voters, group.Replicas, group.MembershipVersion = reported.Voters, reported.Replicas, reported.MembershipVersion
			}
		}
	}
	return groups
}

// HasMetadataMajority reports whether the lost nodes can have committed to the metadata group without any survivor.
func HasMetadataMajority(catalog *metadata.Catalog, lost []topology.NodeID, replies map[topology.NodeID]Survey) bool {
	voters := mergeReplies(catalog, replies)[replica.MetadataGroup].Voters
	return HasMajorityWithout(voters, ListSurvivors(voters, lost))
}

// FindLostEpochs returns the epochs through newest that a partition may lack without the lost nodes. isLoss is false if each has a majority without them.
func FindLostEpochs(catalog *metadata.Catalog, lost []topology.NodeID, replies map[topology.NodeID]Survey, newest uint64) (epochs topology.EpochRange, isLoss bool) {
	partitions := mergeReplies(catalog, replies)[1:]
	for _, group := range partitions {
		newest = max(newest, group.LastBarrier)
	}
	epochs = topology.EpochRange{After: newest, Through: newest}
	for _, group := range partitions {
		if !HasMajorityWithout(group.Voters, lost) {
			epochs.After, isLoss = min(epochs.After, cmp.Or(group.LastBarrier, newest)), true
		}
	}
	return epochs, isLoss
}

// AssessRecovery states what removing the lost nodes may lose, or why it cannot be done.
func AssessRecovery(catalog *metadata.Catalog, lost []topology.NodeID, replies map[topology.NodeID]Survey) (Recovery, error) {
	recovery := Recovery{Groups: []string{}, Risks: []string{}}
	var minority, restarted []int
	for index, group := range mergeReplies(catalog, replies) {
		id, survivors := group.Group, ListSurvivors(group.Replicas, lost)
		if len(survivors) == len(group.Replicas) {
			continue
		}
		recovery.Groups = append(recovery.Groups, id.String())
		if len(survivors) == 0 {
			return recovery, metadata.ErrMembership.Errorf("all replicas of %s are on the nodes to remove; restore the data directory of one of nodes %s", id, FormatNodes(group.Replicas, ", "))
		}
		hasMajority := HasMajorityWithout(group.Voters, lost)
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
			risk := "the metadata group may lose its last changes to the membership, the placement plan, the rules and the runtime configuration, " +
				"so a revoked token can return: reload the current --runtime-config afterwards; epoch numbers jump ahead, and the watermark continues from the newest that a survivor has seen"
			if HasMetadataMajority(catalog, lost, replies) {
				risk += "; the lost nodes may have answered at a later one, so queries get 503 until it has followed the senders to the present time, unless the cluster has only loaded history"
			}
			recovery.Risks = append(recovery.Risks, risk)
		case hasMajority:
			restarted = append(restarted, index-1)
		default:
			minority = append(minority, index-1)
		}
	}
	if len(minority) > 0 {
		recovery.Risks = append(recovery.Risks, fmt.Sprintf("a majority of the replicas of %s is lost; acknowledged samples that the survivor had not yet received are lost with them, "+
			"and so are such deletions: their samples return, so repeat the recent ones", DescribePartitions(minority)))
	}
	if len(restarted) > 0 {
		recovery.Risks = append(recovery.Risks, fmt.Sprintf("the surviving replicas of %s cannot prove that they are current; acknowledged samples are lost, and deletions undone, only if a survivor's disk was restored from an older copy", DescribePartitions(restarted)))
	}
	return recovery, nil
}

// CheckDrain returns an error unless enough reachable nodes remain to take the replicas of a node.
func CheckDrain(catalog *metadata.Catalog, drained topology.NodeID) error {
	remainingCount := 0
	for id, node := range catalog.Nodes {
		if id != drained && node.State == metadata.Active && node.Alive {
			remainingCount++
		}
	}
	if remainingCount < catalog.ReplicaCount {
		return metadata.ErrMembership.Errorf("draining node %d would leave %d reachable nodes for %d replicas; restart the unreachable ones, or add a node first",
			drained, remainingCount, catalog.ReplicaCount)
	}
	return nil
}

// CheckRemoval returns an error unless the node is stopped, and each of its groups works without it.
func CheckRemoval(catalog *metadata.Catalog, removed topology.NodeID, replies map[topology.NodeID]Survey) error {
	if _, isRunning := replies[removed]; isRunning {
		return metadata.ErrMembership.Errorf("node %d is running and holds replicas; run `panedb node drain %[1]d` and wait until it is drained", removed)
	}
	for index, group := range mergeReplies(catalog, replies) {
		silent := slices.DeleteFunc(slices.Clone(group.Voters), func(id topology.NodeID) bool { return replies[id].Node == id })
		if slices.Contains(group.Replicas, removed) && (group.IsStuck || !HasMajorityWithout(group.Voters, silent)) {
			return metadata.ErrMembership.Errorf("%s", DescribeWait(replica.GroupID(index).String(), slices.Compact(slices.Sorted(slices.Values(append(silent, removed))))))
		}
	}
	return nil
}
