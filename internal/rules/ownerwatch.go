package rules

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// A node watches only the rules that it has. If two nodes compute different assignments, a rule can have none. So
// for each tenant one node asks the owners of its own assignment, and raises its alert for a rule that they lack.
const (
	ownerCheckInterval = 30 * time.Second
	maxUnownedDuration = 50 * time.Second
	// unownedError is the LastError of such a rule. It is in the replies of all releases.
	unownedError = "its node has not taken the rule over yet"
)

func (s *Service) runOwnerWatch(ctx context.Context) {
	for unownedSince := (map[string]time.Time{}); syncutil.Sleep(ctx, ownerCheckInterval); {
		var description string
		unownedSince, description = s.checkOwners(ctx, unownedSince)
		s.alerts.ReportUnownedRules(description)
	}
}

// checkOwners returns, by ID, since when each alert rule has had no node, given the previous result. description is "" unless one has for too long.
func (s *Service) checkOwners(ctx context.Context, previous map[string]time.Time) (unownedSince map[string]time.Time, description string) {
	owners, now := s.GetAssignment(), s.GetClock()
	live := slices.DeleteFunc(slices.Sorted(maps.Keys(owners.ClusterMap.Nodes)), func(id topology.NodeID) bool { return !owners.ClusterMap.Nodes[id].Alive })
	if len(live) == 0 || live[s.Config.Tenant.Hash()%uint64(len(live))] != s.Config.Cluster.LocalNode() {
		return nil, ""
	}
	ids := map[topology.NodeID][]string{}
	for node, assigned := range owners.AlertRules {
		ids[node] = slices.Collect(maps.Keys(assigned))
	}
	ctx, cancel := context.WithCancel(ctx) // That releases the memory of the replies.
	defer cancel()
	unownedSince = map[string]time.Time{}
	for node, reply := range s.collectStatus(ctx, owners.ClusterMap, ids, true) {
		for id, rule := range owners.AlertRules[node] {
			if rule.Until != 0 || reply[id].LastError != unownedError {
				continue
			}
			if unownedSince[id] = previous[id]; previous[id].IsZero() {
				unownedSince[id] = now
			}
			if now.Sub(unownedSince[id]) >= maxUnownedDuration {
				description = max(description, fmt.Sprintf("no node evaluates %s: node %d has not taken it over", rule, node))
			}
		}
	}
	return unownedSince, description
}
