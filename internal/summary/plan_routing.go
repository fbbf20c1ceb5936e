package summary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// Shard identifies the summaries that have the same owner: those of one metric, or of one of its windows.
type Shard uint64

// Routing says where reads go. Nodes need not change it at the same time. With the
// zero value every read is rebuilt by the node that received it.
type Routing struct {
	// Owners lists the nodes that hold tiles. Each Shard is hashed to one of them.
	Owners []topology.NodeID
	// Weights has the relative share of the shards of each owner whose share is not 1.
	Weights map[topology.NodeID]float64
	// Assignments overrides the hash for some shards, while the assigned node is an available owner.
	Assignments map[Shard]topology.NodeID
	// MinTileCost is the cost of a rebuild below which a first read leaves no tiles, and a
	// read that pins the partition label skips the owner.
	MinTileCost time.Duration
}

// initialRouting applies until the first SetRouting. It has no owners, but keeps the tiles from disk.
var initialRouting = &Routing{}

// SetRouting replaces the Routing. With no owners, the node drops its tiles.
func (s *Service) SetRouting(routing Routing) {
	s.routing.Store(&routing)
	syncutil.Signal(s.owner.wake)
}

// ownersPerMetricShard spreads the windows of one metric over several owners of a large
// cluster. In a small one they stay together, because then their missing tiles share a scan.
const ownersPerMetricShard = 8

func (r *Routing) getShard(d *descriptor) Shard {
	// Rows cost more to send and to hold than to scan, so each of their windows has its own owner.
	seed := uint64(d.family.fingerprint)
	if d.summary.Merge != compiler.MergeRows {
		seed %= uint64(1 + len(r.Owners)/ownersPerMetricShard)
	}
	return Shard(xxh3.HashStringSeed(d.scanKey, seed))
}

// rankNodes sorts some owners by weighted rendezvous hashing: the first that is available serves the summary.
func (r *Routing) rankNodes(d *descriptor, nodes []topology.NodeID) []topology.NodeID {
	type scoredNode struct {
		node  topology.NodeID
		score float64
	}
	shard, scored := r.getShard(d), make([]scoredNode, len(nodes))
	assigned := r.Assignments[shard]
	for i, node := range nodes {
		scored[i] = scoredNode{node, float64(xxh3.HashStringSeed(d.scanKey, uint64(shard)+uint64(node))) / math.MaxUint64}
		if weight, isWeighted := r.Weights[node]; node == assigned {
			scored[i].score = math.Inf(1)
		} else if isWeighted {
			scored[i].score = math.Pow(scored[i].score, 1/weight)
		}
	}
	slices.SortFunc(scored, func(a, b scoredNode) int { return cmp.Compare(b.score, a.score) })
	for i := range nodes {
		nodes[i] = scored[i].node
	}
	return nodes
}

// rankOwners returns the available owners of a summary, or none if its reads are rebuilt.
func (s *Service) rankOwners(d *descriptor, stage topology.Stage) []topology.NodeID {
	routing := s.routing.Load()
	if d.partitions != nil && time.Duration(d.rebuildCost.Load()) < routing.MinTileCost {
		return nil
	}
	return s.config.View.Map().DeferWithholdingNodes(routing.rankNodes(d, s.listAvailable(routing.Owners)), uint64(routing.getShard(d)), stage)
}

func (s *Service) listAvailable(nodes []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return !s.IsAvailable(node) })
}

// FindOwner returns the node that holds the tiles of a summary, or 0 if its reads are rebuilt.
func (s *Service) FindOwner(summary compiler.Summary) topology.NodeID {
	return s.FindOwnerAt(summary, topology.CurrentStage)
}

// FindOwnerAt is FindOwner for any topology.Stage.
func (s *Service) FindOwnerAt(summary compiler.Summary, stage topology.Stage) topology.NodeID {
	if s.config.View.Map() == nil {
		return 0
	}
	return append(s.rankOwners(s.getDescriptor(summary), stage), 0)[0]
}
