package handover

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// This file warms the successors of a planned move.

const (
	// prepareMethod returns once the called node has a map of some version, and has warmed its successors.
	//
	//	request = version uvarint(map version)
	prepareMethod = "copy.prepare"
	// adoptMethod returns once the called node maintains some demands.
	//
	//	request = version uvarint(map version) uvarint(newest epoch of the tails) demands
	adoptMethod = "copy.adopt"
)

const (
	// dropDelay lets all nodes route by the new map before the previous owner frees its state.
	dropDelay = 3 * time.Second
	// After an adoption of over minResendTime, a second one adds the panels that have been opened meanwhile, and refreshes the others.
	minResendTime = time.Second
)

func (s *Service) newVersionedRequest() *wire.Encoder {
	request := newRequestEncoder()
	request.Uvarint(s.config.Cluster.Map().Version)
	return request
}

// waitForMap reads the header of newVersionedRequest.
func (s *Service) waitForMap(ctx context.Context, request *wire.Decoder) error {
	for version := request.Uvarint(); s.config.Cluster.Map().Version < version; {
		if !syncutil.Sleep(ctx, pollInterval/10) {
			return ctx.Err()
		}
	}
	return request.Err()
}

func (s *Service) preparePeers(ctx context.Context) {
	peers, request := s.listPeers(), s.newVersionedRequest()
	syncutil.RunParallel(len(peers), maxConcurrentCalls, func(i int) {
		_ = s.callNode(ctx, peers[i], prepareMethod, request) // Reads compute what is missing.
	})
}

func (s *Service) servePreparation(ctx context.Context, request *wire.Decoder) error {
	err := s.waitForMap(ctx, request)
	if err == nil {
		s.warmSuccessors(ctx)
	}
	return err
}

// isOwnedElsewhere reports whether a summary has an owner at stage, and that is not this node.
func (s *Service) isOwnedElsewhere(home compiler.Summary, stage topology.Stage) bool {
	owner := s.config.Summaries.FindOwnerAt(home, stage)
	return owner != 0 && owner != s.config.Cluster.LocalNode()
}

// warmSuccessors prepares other nodes for the work that this node has now, and not at topology.TargetStage.
func (s *Service) warmSuccessors(ctx context.Context) {
	s.preparing.Lock()
	defer s.preparing.Unlock()
	cluster, summaries := s.config.Cluster.Map(), s.config.Summaries
	if cluster.Version == s.preparedVersion || !isMoving(cluster) {
		return
	}
	s.preparedVersion = cluster.Version
	defer s.countSeconds("warm", time.Now())
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { summaries.WarmEvaluators(ctx, s.config.Cluster.GuessEpoch().Epoch) })

	isLeaving := func(home compiler.Summary) bool {
		return s.isOwnedElsewhere(home, topology.TargetStage) && !s.isOwnedElsewhere(home, topology.CurrentStage)
	}
	if len(s.exportDemands(isLeaving)) == 0 {
		return
	}
	epochNumber := s.saveResults(ctx, summaries.CountHandoverCores(), isLeaving)
	start := time.Now()
	s.sendDemands(ctx, epochNumber, s.exportDemands(isLeaving))
	if time.Since(start) > minResendTime {
		summaries.GetTileStore().Flush(ctx)
		s.sendDemands(ctx, epochNumber, s.exportDemands(isLeaving))
	}
	s.preparedAt.Store(time.Now().UnixNano())
}

// sendDemands returns once the successors maintain demands, whose tails are from epochs through epochNumber.
func (s *Service) sendDemands(ctx context.Context, epochNumber uint64, bySuccessor map[topology.NodeID][]demand) {
	successors := slices.Collect(maps.Keys(bySuccessor))
	syncutil.RunParallel(len(successors), maxConcurrentCalls, func(i int) {
		request := s.newVersionedRequest()
		request.Uvarint(epochNumber)
		wire.EncodeList(request, bySuccessor[successors[i]], encodeDemand)
		_ = s.callNode(ctx, successors[i], adoptMethod, request) // Reads compute what is missing.
	})
}

// isMoving reports whether the slots of any live node have a target that they have not reached.
func isMoving(cluster *topology.Map) bool {
	for _, node := range cluster.Nodes {
		if node.Alive && node.WithheldSlots[topology.CurrentStage] != node.WithheldSlots[topology.TargetStage] {
			return true
		}
	}
	return false
}

func (s *Service) serveAdoption(ctx context.Context, request *wire.Decoder) error {
	if err := s.waitForMap(ctx, request); err != nil {
		return err
	}
	epochNumber, demands := request.Uvarint(), wire.DecodeList(request, decodeDemand)
	if err := request.Finish(); err != nil {
		return err
	}
	// No read can use a tail before its epoch is published.
	published, err := s.config.Cluster.WaitPublished(ctx, max(epochNumber, 1)-1)
	if err == nil {
		s.adoptDemands(topology.WithStage(ctx, topology.TargetStage), published.Epoch, demands)
	}
	return err
}

// dropMovedState frees what successors have taken over, dropDelay after the last move.
func (s *Service) dropMovedState() {
	preparedAt := s.preparedAt.Load()
	if preparedAt == 0 || time.Since(time.Unix(0, preparedAt)) < dropDelay {
		return
	} else if isMoving(s.config.Cluster.Map()) {
		s.preparedAt.CompareAndSwap(preparedAt, time.Now().UnixNano())
		return
	}
	s.preparedAt.CompareAndSwap(preparedAt, 0)
	isMoved := func(home compiler.Summary) bool {
		return s.isOwnedElsewhere(home, topology.CurrentStage) && s.isOwnedElsewhere(home, topology.TargetStage)
	}
	for _, holder := range s.config.Holders {
		holder.DropDemands(isMoved)
	}
	s.config.Summaries.DropTails(isMoved)
}
