package ruleset

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/topology"
)

// fleetRuleCost is the estimated cost of a rule over all series of a metric,
// relative to a rule whose selectors all fix a label.
const fleetRuleCost = 4

// ShardPart is the unit of assignment.
type ShardPart struct {
	ShardKey string
	index    int
}

// Assignment maps rules to evaluating nodes. It is a function of its first three
// fields, which are replicated, so nodes agree on it without a message. It is immutable.
type Assignment struct {
	Set        *Set
	ClusterMap *topology.Map
	// PartCounts has the number of parts of each shard key.
	PartCounts map[string]int
	owners     map[ShardPart]topology.NodeID
	// AlertRules holds the alert rules of each node, by ID.
	AlertRules map[topology.NodeID]map[string]*Rule
}

// GetAssignment returns the same pointer for as long as its inputs are the same.
func (s *Store) GetAssignment() *Assignment {
	set, cluster, partCounts := s.GetRuleSet(), s.documents.Map(), map[string]int{}
	for shardKey := range set.shardCosts {
		current, _ := s.GetSplit(shardKey)
		partCounts[shardKey] = current.PartCount
	}
	s.assignmentMutex.Lock()
	defer s.assignmentMutex.Unlock()
	if last := s.assignment; last == nil || last.Set != set || last.ClusterMap != cluster || !maps.Equal(last.PartCounts, partCounts) {
		s.assignment = newAssignment(set, cluster, partCounts)
	}
	return s.assignment
}

// listParts returns the first part of every shard, most costly first, and then the
// other parts. So a split moves no first part.
func listParts(costs, partCounts map[string]int) (parts []ShardPart) {
	keys := slices.SortedFunc(maps.Keys(costs), func(a, b string) int { return cmp.Or(costs[b]-costs[a], cmp.Compare(a, b)) })
	for index := range MaxPartCount {
		for _, key := range keys {
			if index == 0 || index < partCounts[key] {
				parts = append(parts, ShardPart{key, index})
			}
		}
	}
	return parts
}

// newAssignment balances the estimated cost over the members, and then moves the
// parts of those that are dead, stopping or returning. So a failure moves no other rule.
func newAssignment(set *Set, cluster *topology.Map, partCounts map[string]int) *Assignment {
	parts, owners, loads := listParts(set.shardCosts, partCounts), map[ShardPart]topology.NodeID{}, map[topology.NodeID]int{}
	isSuited := func(node topology.Node) bool { return !node.Draining && node.Role.CanOwn() }
	isServing := func(node topology.Node) bool { return node.Alive }
	if slices.ContainsFunc(slices.Collect(maps.Values(cluster.Nodes)), func(node topology.Node) bool { return isSuited(node) && node.HasWholeShare() }) {
		isServing = topology.Node.HasWholeShare
	}
	for _, isEligible := range []func(topology.Node) bool{
		isSuited,
		func(node topology.Node) bool { return isSuited(node) && isServing(node) },
		func(node topology.Node) bool { return !node.Draining && node.Alive },
		func(node topology.Node) bool { return node.Alive },
	} {
		candidates := slices.DeleteFunc(slices.Collect(maps.Values(cluster.Nodes)), func(node topology.Node) bool { return !isEligible(node) })
		for _, part := range parts {
			if len(candidates) > 0 && !isServing(cluster.Nodes[owners[part]]) {
				owners[part] = selectLeastLoaded(candidates, loads, part.ShardKey, set.assignmentSeed)
				loads[owners[part]] += set.shardCosts[part.ShardKey]
			}
		}
	}
	created := &Assignment{set, cluster, partCounts, owners, map[topology.NodeID]map[string]*Rule{}}
	for id, definition := range set.AlertsByID {
		owner := created.GetOwner(definition)
		if created.AlertRules[owner] == nil {
			created.AlertRules[owner] = map[string]*Rule{}
		}
		created.AlertRules[owner][id] = definition
	}
	return created
}

// selectLeastLoaded breaks ties by rendezvous hashing, which keeps a large cluster's assignment stable.
func selectLeastLoaded(candidates []topology.Node, loads map[topology.NodeID]int, key string, seed uint64) topology.NodeID {
	return slices.MinFunc(candidates, func(a, b topology.Node) int {
		return cmp.Or(loads[a.ID]-loads[b.ID], cmp.Compare(xxh3.HashStringSeed(key, seed+uint64(a.ID)), xxh3.HashStringSeed(key, seed+uint64(b.ID))))
	}).ID
}

// GetPart keeps together the rules that share an evaluation or alerts, and the recording rules.
func (a *Assignment) GetPart(assigned *Rule) ShardPart {
	if assigned.IsRecording {
		return ShardPart{assigned.ShardKey, 0}
	} else if assigned.placedWith != nil {
		return a.GetPart(assigned.placedWith)
	} else if len(assigned.EquallyLabeled) > 0 && a.ClusterMap.ClusterVersion >= topology.ClusterVersion3 {
		assigned = assigned.EquallyLabeled[0]
	}
	return ShardPart{assigned.ShardKey, int(xxh3.HashString(assigned.getPartKey(a.ClusterMap.ClusterVersion)) % uint64(max(1, a.PartCounts[assigned.ShardKey])))}
}

func (a *Assignment) GetOwner(assigned *Rule) topology.NodeID { return a.owners[a.GetPart(assigned)] }

// CountOwners returns the number of nodes that evaluate any rule.
func (a *Assignment) CountOwners() int {
	return len(slices.Compact(slices.Sorted(maps.Values(a.owners))))
}

// estimateShardCosts returns the cost of each shard key.
func (s *Set) estimateShardCosts() map[string]int {
	costs := map[string]int{}
	for _, member := range s.AllRules {
		costs[member.ShardKey] += member.estimateCost()
	}
	return costs
}

func (r *Rule) estimateCost() int {
	if r.Until != 0 {
		return 0
	}
	for _, matchers := range r.Selectors {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual && m.Name != model.MetricNameLabel }) {
			return fleetRuleCost
		}
	}
	return 1
}
