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

// assignment maps shard keys to evaluating nodes. It is a function of the rule
// set and the map, so nodes agree on it without a message.
type assignment map[string]topology.NodeID

// newAssignment balances the estimated cost over the members, and then moves the
// shards of the dead ones. So a failure moves no other rule.
func newAssignment(set *ruleSet, cluster *topology.Map) assignment {
	costs := map[string]int{}
	for _, member := range set.rules {
		costs[member.shardKey] += member.estimateCost()
	}
	for _, recorded := range set.recordings {
		costs[recorded.rules[0].shardKey]++ // Its rules may all have ended.
	}
	keys := slices.SortedFunc(maps.Keys(costs), func(a, b string) int { return cmp.Or(costs[b]-costs[a], cmp.Compare(a, b)) })
	owners, loads := assignment{}, map[topology.NodeID]int{}
	for _, isEligible := range []func(topology.Node) bool{
		func(node topology.Node) bool { return !node.Draining },
		func(node topology.Node) bool { return !node.Draining && node.Alive },
		func(node topology.Node) bool { return node.Alive },
	} {
		candidates := slices.DeleteFunc(slices.Collect(maps.Values(cluster.Nodes)), func(node topology.Node) bool { return !isEligible(node) })
		for _, key := range keys {
			if len(candidates) > 0 && !cluster.Nodes[owners[key]].Alive {
				owners[key] = selectLeastLoaded(candidates, loads, key)
				loads[owners[key]] += costs[key]
			}
		}
	}
	return owners
}

// selectLeastLoaded breaks ties by rendezvous hashing, which keeps a large cluster's assignment stable.
func selectLeastLoaded(candidates []topology.Node, loads map[topology.NodeID]int, key string) topology.NodeID {
	return slices.MinFunc(candidates, func(a, b topology.Node) int {
		return cmp.Or(loads[a.ID]-loads[b.ID], cmp.Compare(xxh3.HashStringSeed(key, uint64(a.ID)), xxh3.HashStringSeed(key, uint64(b.ID))))
	}).ID
}

func (a assignment) getOwner(assigned *rule) topology.NodeID { return a[assigned.shardKey] }

func (r *rule) estimateCost() int {
	for _, matchers := range r.selectors {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual && m.Name != model.MetricNameLabel }) {
			return fleetRuleCost
		}
	}
	return 1
}
