package topology

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// SlotCount is the number of parts in which a node's derived work moves. The slot of a partition, or of
// a shard of summaries, is its number modulo SlotCount.
const SlotCount = 4

// Stage selects the present assignment of derived work, or the one that is being warmed.
type Stage int

// The stages.
const (
	CurrentStage Stage = iota
	TargetStage
)

// WithheldSlots has, by Stage, the number of slots whose work a node leaves to others, as while it
// stops or returns. With the zero value it takes its whole share.
type WithheldSlots [2]uint8

// withheldSlotsVersion begins the document of FormatSlotsKey, which exists from ClusterVersion4 on.
const withheldSlotsVersion = 1

// FormatSlotsKey returns the key of the document with the WithheldSlots of node.
func FormatSlotsKey(node NodeID) string { return fmt.Sprint("withheld-slots/", node) }

// Encode returns the value of the document.
func (w WithheldSlots) Encode() []byte {
	return []byte{withheldSlotsVersion, w[CurrentStage], w[TargetStage]}
}

// DecodeWithheldSlots returns the zero value for a document that is absent or has another version.
func DecodeWithheldSlots(document []byte) (w WithheldSlots) {
	if len(document) > 0 && document[0] == withheldSlotsVersion {
		copy(w[:], document[1:])
	}
	return w
}

// TakesWork reports whether the node accepts the partition or shard with that number.
func (n Node) TakesWork(number uint64, stage Stage) bool {
	return number%SlotCount >= uint64(n.WithheldSlots[stage])
}

// HasWholeShare is false while the node is down or returning, and once it has handed its work over.
func (n Node) HasWholeShare() bool { return n.Alive && n.WithheldSlots[CurrentStage] == 0 }

// DeferWithholdingNodes moves the nodes that do not take the work with that number to the end of ranked.
func (m *Map) DeferWithholdingNodes(ranked []NodeID, number uint64, stage Stage) []NodeID {
	var deferred []NodeID
	for index := len(ranked) - 1; index >= 0; index-- {
		if node := ranked[index]; !m.Nodes[node].TakesWork(number, stage) {
			ranked, deferred = slices.Delete(ranked, index, index+1), slices.Insert(deferred, 0, node)
		}
	}
	return append(ranked, deferred...)
}

// AssignEvaluators sets Partition.Evaluator by rendezvous hashing with bounded loads. It reads neither
// leaders nor liveness, so no election and no restart changes the result.
func (m *Map) AssignEvaluators() {
	quotas, candidates := map[NodeID]float64{}, make([][]NodeID, len(m.Partitions))
	for index, partition := range m.Partitions {
		candidates[index] = slices.DeleteFunc(slices.Clone(partition.Replicas), func(id NodeID) bool { return m.Nodes[id].Draining || m.Nodes[id].Role.IsDedicated() })
		if len(candidates[index]) == 0 {
			candidates[index] = partition.Replicas
		}
		totalWeight := 0.0
		for _, id := range candidates[index] {
			totalWeight += m.Nodes[id].ShedLevel.GetLeaderWeight()
		}
		for _, id := range candidates[index] {
			quotas[id] += m.Nodes[id].ShedLevel.GetLeaderWeight() / totalWeight
		}
	}
	for index, replicas := range candidates {
		if len(replicas) == 0 {
			continue
		}
		getScore := func(id NodeID) uint64 { return xxh3.HashSeed(nil, uint64(index)<<32|uint64(id)) }
		evaluator := slices.MaxFunc(replicas, func(a, b NodeID) int {
			return cmp.Or(cmp.Compare(min(quotas[a], 1), min(quotas[b], 1)), cmp.Compare(getScore(a), getScore(b)))
		})
		m.Partitions[index].Evaluator = evaluator
		quotas[evaluator]--
	}
}

type stageKey struct{}

// WithStage returns a context whose reads on this node are routed by stage. The default is CurrentStage.
func WithStage(ctx context.Context, stage Stage) context.Context {
	return context.WithValue(ctx, stageKey{}, stage)
}

// GetStage returns the argument of WithStage.
func GetStage(ctx context.Context) Stage {
	stage, _ := ctx.Value(stageKey{}).(Stage)
	return stage
}
