package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// The hash ignores size, so an owner that is short of memory assigns one of its shards to another.
// A move recomputes the answers over that shard, so an imbalance within the budgets stays.
const (
	balanceInterval = time.Minute
	// A node moves a shard after its budget has been binding at minBindingChecks consecutive checks.
	minBindingChecks = 3
	// It compares itself with at most maxComparedOwners random owners.
	maxComparedOwners = 8
	// A move must lower the higher budget utilization of the two nodes by minUtilizationGain.
	minUtilizationGain = 0.1
)

// assignmentVersion is the format version of an assignmentDocument.
const assignmentVersion = 1

// assignmentDocument lists the shards that one node has given away. Only that node writes it.
type assignmentDocument struct {
	Version int                               `json:"version"`
	Owners  map[summary.Shard]topology.NodeID `json:"owners"`
}

func formatAssignmentKey(node topology.NodeID) string {
	return fmt.Sprint("placement/assignments/", node)
}

// readAssignments returns the assignments of a node. A document that it cannot read has none, and the hash applies.
func (s *Service) readAssignments(node topology.NodeID) map[summary.Shard]topology.NodeID {
	var document assignmentDocument
	data, _ := s.config.Cluster.GetDocument(formatAssignmentKey(node))
	if len(data) == 0 || json.Unmarshal(data, &document) != nil || document.Version != assignmentVersion {
		return nil
	}
	return document.Owners
}

// nodeLoad is the memory of one node's plan.
type nodeLoad struct {
	Node          topology.NodeID
	Bytes, Budget int64
	ShardBytes    map[summary.Shard]int64
}

func (l nodeLoad) getUtilization(addedBytes int64) float64 {
	return float64(l.Bytes+addedBytes) / float64(max(l.Budget, 1))
}

func (s *Service) serveLoad(context.Context, struct{}) nodeLoad {
	last := s.last.Load()
	load := nodeLoad{s.config.Cluster.LocalNode(), last.solution.Bytes, last.prices.Budget, map[summary.Shard]int64{}}
	for _, c := range last.listChosen() {
		if c.status != nil {
			load.ShardBytes[c.status.Shard] += c.Bytes
		}
	}
	return load
}

// chooseMove returns the shard of local, and its new owner, that equalize utilization best. The owner is 0 if no move pays.
func chooseMove(local nodeLoad, others []nodeLoad) (moved summary.Shard, owner topology.NodeID) {
	best := local.getUtilization(0) - minUtilizationGain
	for _, shard := range slices.Sorted(maps.Keys(local.ShardBytes)) {
		for _, other := range others {
			bytes := local.ShardBytes[shard]
			if utilization := max(local.getUtilization(-bytes), other.getUtilization(bytes)); utilization < best {
				best, moved, owner = utilization, shard, other.Node
			}
		}
	}
	return moved, owner
}

func (s *Service) runBalanceLoop(ctx context.Context) {
	for bindingCount := 0; syncutil.Sleep(ctx, balanceInterval/2+rand.N(balanceInterval)); {
		bindingCount++
		if s.last.Load().solution.BytePrice == 0 {
			bindingCount = 0
		}
		if err := s.updateAssignments(ctx, bindingCount == minBindingChecks); err != nil {
			s.config.Logger.Debug("Updating the assignments of shards failed", "err", err)
		}
		bindingCount %= minBindingChecks
	}
}

// updateAssignments ends this node's assignments of shards that are in no plan. With needsMemory, it adds one if that pays.
func (s *Service) updateAssignments(ctx context.Context, needsMemory bool) error {
	local, routing := s.serveLoad(ctx, struct{}{}), s.getRouting()
	previous, next := s.readAssignments(local.Node), map[summary.Shard]topology.NodeID{}
	for shard, owner := range previous {
		if !slices.Contains(routing.Owners, owner) {
			continue
		}
		loads := s.fetchLoads(ctx, []topology.NodeID{owner})
		if len(loads) == 0 || loads[0].ShardBytes[shard] > 0 || local.ShardBytes[shard] > 0 {
			next[shard] = owner
		}
	}
	if needsMemory {
		others := slices.DeleteFunc(routing.Owners, func(node topology.NodeID) bool { return node == local.Node })
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		maps.DeleteFunc(local.ShardBytes, func(shard summary.Shard, _ int64) bool { return routing.Assignments[shard] != 0 })
		shard, owner := chooseMove(local, s.fetchLoads(ctx, others[:min(len(others), maxComparedOwners)]))
		if owner != 0 {
			next[shard] = owner
			s.config.Logger.Info("Moving summaries to an owner with free memory", "owner", owner, "bytes", local.ShardBytes[shard])
		}
	}
	if maps.Equal(previous, next) {
		return nil
	}
	return s.writeAssignments(ctx, next)
}

// fetchLoads returns the loads of the nodes that answer.
func (s *Service) fetchLoads(ctx context.Context, nodes []topology.NodeID) (loads []nodeLoad) {
	for _, node := range nodes {
		var load nodeLoad
		err := s.callNode(ctx, node, loadMethod, struct{}{}, &load)
		if err == nil {
			loads = append(loads, load)
		}
	}
	return loads
}

func (s *Service) writeAssignments(ctx context.Context, owners map[summary.Shard]topology.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var data []byte
	if len(owners) > 0 {
		data, _ = json.Marshal(assignmentDocument{assignmentVersion, owners}) // Integers always encode.
	}
	return s.config.Cluster.PutDocument(ctx, formatAssignmentKey(s.config.Cluster.LocalNode()), data)
}
