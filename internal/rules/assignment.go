package rules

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

// shardPart is the unit of assignment.
type shardPart struct {
	shardKey string
	index    int
}

// assignment maps rules to evaluating nodes. It is a function of its first three
// fields, which are replicated, so nodes agree on it without a message. It is immutable.
type assignment struct {
	set     *ruleSet
	cluster *topology.Map
	// partCounts has the number of parts of each shard key.
	partCounts map[string]int
	owners     map[shardPart]topology.NodeID
	// alertRules holds the alert rules of each node, by ID.
	alertRules map[topology.NodeID]map[string]*rule
}

// getAssignment returns the same pointer for as long as its inputs are the same.
func (s *Service) getAssignment() *assignment {
	set, cluster, partCounts := s.getRuleSet(), s.config.Cluster.Map(), map[string]int{}
	for shardKey := range set.shardCosts {
		current, _ := s.getSplit(shardKey)
		partCounts[shardKey] = current.PartCount
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := s.assignment; last == nil || last.set != set || last.cluster != cluster || !maps.Equal(last.partCounts, partCounts) {
		s.assignment = newAssignment(set, cluster, partCounts)
	}
	return s.assignment
}

// listParts returns the first part of every shard, most costly first, and then the
// other parts. So a split moves no first part.
func listParts(costs, partCounts map[string]int) (parts []shardPart) {
	keys := slices.SortedFunc(maps.Keys(costs), func(a, b string) int { return cmp.Or(costs[b]-costs[a], cmp.Compare(a, b)) })
	for index := range maxPartCount {
		for _, key := range keys {
			if index == 0 || index < partCounts[key] {
				parts = append(parts, shardPart{key, index})
			}
		}
	}
	return parts
}

// newAssignment balances the estimated cost over the members, and then moves the
// parts of the dead ones. So a failure moves no other rule.
func newAssignment(set *ruleSet, cluster *topology.Map, partCounts map[string]int) *assignment {
	parts, owners, loads := listParts(set.shardCosts, partCounts), map[shardPart]topology.NodeID{}, map[topology.NodeID]int{}
	for _, isEligible := range []func(topology.Node) bool{
		func(node topology.Node) bool { return !node.Draining && node.Role.CanOwn() },
		func(node topology.Node) bool { return !node.Draining && node.Role.CanOwn() && node.Alive },
		func(node topology.Node) bool { return !node.Draining && node.Alive },
		func(node topology.Node) bool { return node.Alive },
	} {
		candidates := slices.DeleteFunc(slices.Collect(maps.Values(cluster.Nodes)), func(node topology.Node) bool { return !isEligible(node) })
		for _, part := range parts {
			if len(candidates) > 0 && !cluster.Nodes[owners[part]].Alive {
				owners[part] = selectLeastLoaded(candidates, loads, part.shardKey)
				loads[owners[part]] += set.shardCosts[part.shardKey]
			}
		}
	}
	created := &assignment{set, cluster, partCounts, owners, map[topology.NodeID]map[string]*rule{}}
	for id, definition := range set.alertsByID {
		owner := created.getOwner(definition)
		if created.alertRules[owner] == nil {
			created.alertRules[owner] = map[string]*rule{}
		}
		created.alertRules[owner][id] = definition
	}
	return created
}

// selectLeastLoaded breaks ties by rendezvous hashing, which keeps a large cluster's assignment stable.
func selectLeastLoaded(candidates []topology.Node, loads map[topology.NodeID]int, key string) topology.NodeID {
	return slices.MinFunc(candidates, func(a, b topology.Node) int {
		return cmp.Or(loads[a.ID]-loads[b.ID], cmp.Compare(xxh3.HashStringSeed(key, uint64(a.ID)), xxh3.HashStringSeed(key, uint64(b.ID))))
	}).ID
}

// getPart keeps together the rules that share an evaluation or alerts, and the recording rules.
func (a *assignment) getPart(assigned *rule) shardPart {
	if assigned.IsRecording {
		return shardPart{assigned.shardKey, 0}
	} else if assigned.placedWith != nil {
		return a.getPart(assigned.placedWith)
	}
	return shardPart{assigned.shardKey, int(xxh3.HashString(assigned.sharingKey) % uint64(max(1, a.partCounts[assigned.shardKey])))}
}

func (a *assignment) getOwner(assigned *rule) topology.NodeID { return a.owners[a.getPart(assigned)] }

// estimateShardCosts returns the cost of each shard key.
func (s *ruleSet) estimateShardCosts() map[string]int {
	costs := map[string]int{}
	for _, member := range s.allRules {
		costs[member.shardKey] += member.estimateCost()
	}
	return costs
}

func (r *rule) estimateCost() int {
	if r.Until != 0 {
		return 0
	}
	for _, matchers := range r.selectors {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual && m.Name != model.MetricNameLabel }) {
			return fleetRuleCost
		}
	}
	return 1
}
