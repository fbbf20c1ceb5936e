package placement

import (
	"context"
	"maps"
	"slices"
	"time"

	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// minTileCost is summary.Routing.MinTileCost under ModeAuto.
const minTileCost = 5 * time.Millisecond

// obsoleteDocumentKeys held the central plan of earlier releases.
var obsoleteDocumentKeys = []string{"placement/base", "placement/delta", "placement/sizes"}

// chooseRouting gives every node with the same map the same owners: the nodes whose
// role allows it or, if none of them is alive, all nodes. Reads skip the dead ones.
func chooseRouting(cluster *topology.Map, mode Mode) (routing summary.Routing) {
	if mode == ModeRebuildAll {
		return routing
	}
	if mode == ModeAuto {
		routing.MinTileCost = minTileCost
	}
	routing.Owners = slices.Sorted(maps.Keys(cluster.Nodes))
	suited := slices.DeleteFunc(slices.Clone(routing.Owners), func(id topology.NodeID) bool { return !cluster.Nodes[id].Role.CanOwn() || cluster.Nodes[id].Draining })
	if slices.ContainsFunc(suited, func(id topology.NodeID) bool { return cluster.Nodes[id].Alive }) {
		routing.Owners = suited
	}
	return routing
}

// getRouting adds the weights and the assignments of the owners to chooseRouting.
func (s *Service) getRouting() summary.Routing {
	cluster := s.config.Cluster.Map()
	routing := chooseRouting(cluster, s.getMode())
	routing.Weights, routing.Assignments = map[topology.NodeID]float64{}, map[summary.Shard]topology.NodeID{}
	for _, owner := range routing.Owners {
		if weight := cluster.Nodes[owner].ShedLevel.GetOwnerWeight(); weight != 1 {
			routing.Weights[owner] = weight
		}
		maps.Copy(routing.Assignments, s.readAssignments(owner))
	}
	return routing
}

func (s *Service) applyRouting() { s.config.Summaries.SetRouting(s.getRouting()) }

func (s *Service) runRoutingLoop(ctx context.Context) {
	for syncutil.Sleep(ctx, tickInterval) {
		s.applyRouting()
	}
}

// removeObsoleteDocuments runs on the coordinator. After a failure, the next plan tries again.
func (s *Service) removeObsoleteDocuments(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, key := range obsoleteDocumentKeys {
		if stored, _ := s.config.Cluster.GetDocument(key); len(stored) == 0 {
			continue
		}
		if err := s.config.Cluster.PutDocument(ctx, key, nil); err != nil {
			s.config.Logger.Debug("Removing a placement document failed", "key", key, "err", err)
		}
	}
}
