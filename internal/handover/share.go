package handover

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// This file changes the share of this node.

// servingMethod succeeds if the called node has taken its share since its start. The request is only the version.
const servingMethod = "owner.serving"

const (
	pollInterval = 100 * time.Millisecond
	// callTimeout bounds a call that does no work. A stop waits that long if the cluster has no coordinator.
	callTimeout = time.Second
	// A returning node waits stepTimeout to be warmed for a slot, and at most returnTimeout before it is ready.
	stepTimeout, returnTimeout = 20 * time.Second, 45 * time.Second
	// If a slot has taken less than minStepTime, all others follow in one step.
	minStepTime = 500 * time.Millisecond
	// maxConcurrentCalls bounds a call to many nodes.
	maxConcurrentCalls = 16
)

var allWithheld = topology.WithheldSlots{topology.SlotCount, topology.SlotCount}

func (s *Service) getSlots() topology.WithheldSlots {
	return s.config.Cluster.Map().Nodes[s.config.Cluster.LocalNode()].WithheldSlots
}

func (s *Service) publishSlots(ctx context.Context, node topology.NodeID, slots topology.WithheldSlots) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.config.Cluster.PutDocument(ctx, topology.FormatSlotsKey(node), slots.Encode())
}

// listPeers returns, in no order, the available nodes with which this one can exchange work.
func (s *Service) listPeers() []topology.NodeID {
	cluster, local, isPeer := s.config.Cluster.Map(), s.config.Cluster.LocalNode(), map[topology.NodeID]bool{}
	for id, node := range cluster.Nodes {
		if node.Role.CanOwn() && cluster.Nodes[local].Role.CanOwn() {
			isPeer[id] = true
		}
	}
	for _, partition := range cluster.Partitions {
		for i := 0; i < len(partition.Replicas) && slices.Contains(partition.Replicas, local); i++ {
			isPeer[partition.Replicas[i]] = true
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(isPeer)), func(id topology.NodeID) bool {
		return id == local || cluster.ClusterVersion < topology.ClusterVersion4 || !s.config.Summaries.IsAvailable(id)
	})
}

func (s *Service) checkServing(context.Context, *wire.Decoder) error { return s.Ready() }

// hasServingPeer reports whether other nodes have been doing this node's work. It is false when all nodes start together.
func (s *Service) hasServingPeer(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var isServing atomic.Bool
	peers := s.listPeers()
	syncutil.RunParallel(min(len(peers), maxConcurrentCalls), maxConcurrentCalls, func(i int) {
		if s.callNode(ctx, peers[i], servingMethod, newRequestEncoder()) == nil {
			isServing.Store(true)
			cancel()
		}
	})
	return isServing.Load()
}

func (s *Service) runShareLoop(ctx context.Context) {
	cluster, isReturning := s.config.Cluster, s.hasServingPeer(ctx)
	for isReturning && s.publishSlots(ctx, cluster.LocalNode(), allWithheld) != nil && syncutil.Sleep(ctx, pollInterval) {
	}
	for cluster.Ready() != nil && syncutil.Sleep(ctx, pollInterval) {
	}
	markReturned := sync.OnceFunc(func() { close(s.hasReturned) })
	defer time.AfterFunc(returnTimeout, markReturned).Stop()
	if !isReturning && (s.getSlots() == topology.WithheldSlots{} || s.publishSlots(ctx, cluster.LocalNode(), topology.WithheldSlots{}) == nil) {
		s.AdoptSavedDemands(ctx, func(topology.NodeID) bool { return true })
	}
	for isRunning := ctx.Err() == nil; isRunning; isRunning = syncutil.Sleep(ctx, callTimeout) {
		if s.getSlots() == (topology.WithheldSlots{}) || cluster.Ready() == nil && s.TakeShare(ctx) == nil {
			markReturned()
		}
	}
}

// TakeShare takes this node's withheld slots back, each once it has been warmed.
func (s *Service) TakeShare(ctx context.Context) error {
	start := time.Now()
	for stride := uint8(1); s.getSlots() != (topology.WithheldSlots{}); {
		stepStart, current := time.Now(), s.getSlots()[topology.CurrentStage]
		if err := s.moveSlots(ctx, current-min(stride, current), stepTimeout, s.preparePeers); err != nil {
			return err
		}
		if time.Since(stepStart) < minStepTime {
			stride = topology.SlotCount
		}
	}
	s.config.Logger.Info("Took back this node's share of the queries and rules", "duration", time.Since(start).Round(time.Millisecond))
	return nil
}

var errNoSuccessor = errors.New("no other node takes work")

// HandOver moves all of this node's work to others, and warms them for at most timeout. It precedes the node's stop.
func (s *Service) HandOver(ctx context.Context, timeout time.Duration) (hasSuccessors bool) {
	s.shareTask.Stop()
	start := time.Now()
	if err := s.moveSlots(ctx, topology.SlotCount, timeout, s.warmSuccessors); err != nil {
		s.config.Logger.Debug("Stopping without a handover", "err", err)
		return false
	}
	// The peers have nothing to prepare, but reply only once they route by the new map.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	s.preparePeers(ctx)
	s.config.Logger.Info("Handed this node's share of the queries and rules over", "duration", time.Since(start).Round(time.Millisecond))
	return true
}

// moveSlots makes target the number of withheld slots, after a call of warm.
func (s *Service) moveSlots(ctx context.Context, target uint8, timeout time.Duration, warm func(context.Context)) error {
	publish := func(current uint8) error {
		// When all nodes stop together, each keeps its work and saves it for its own restart.
		if target == topology.SlotCount && !slices.ContainsFunc(s.listPeers(), s.isTakingWork) {
			return errNoSuccessor
		}
		return s.publishSlots(ctx, s.config.Cluster.LocalNode(), topology.WithheldSlots{current, target})
	}
	if err := publish(s.getSlots()[topology.CurrentStage]); err != nil {
		return err
	}
	warmContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	warm(warmContext)
	return publish(target)
}

func (s *Service) isTakingWork(node topology.NodeID) bool {
	return s.config.Cluster.Map().Nodes[node].WithheldSlots[topology.TargetStage] < topology.SlotCount
}

// withholdSlots runs on the coordinator for a failed node, which then gets no work before it asks for it.
func (s *Service) withholdSlots(ctx context.Context, failed topology.Node) {
	if failed.WithheldSlots == allWithheld || s.config.Cluster.Map().ClusterVersion < topology.ClusterVersion4 || s.Ready() != nil {
		return
	}
	if err := s.publishSlots(ctx, failed.ID, allWithheld); err != nil {
		s.config.Logger.Debug("Withholding the slots of a failed node failed", "node", failed.ID, "err", err)
	}
}
