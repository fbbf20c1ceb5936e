package handover

import (
	"context"
	"math/rand/v2"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/syncutil"
	"panedb/internal/tilestore"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// This file keeps state on disk for failures and for restarts of all nodes. The demands of one owner
// for one standby are a tilestore.DemandKind snapshot, whose index is the owner.

const (
	// A save is followed by a pause of saveDutyFactor times its duration, within these bounds.
	// The partitions can list the changes since the epoch of a live tail for store.DefaultEpochRetention.
	saveDutyFactor, minSaveInterval, maxSaveInterval = 50, 45 * time.Second, 4 * time.Minute
	// demandsCost is the tilestore.Tile.Cost of demands, which keeps them longer than any result.
	demandsCost = time.Hour
	// standbyInterval separates the checks for failed nodes. A read that comes earlier loads its tails itself.
	standbyInterval = 250 * time.Millisecond
)

func (s *Service) runSaveLoop(ctx context.Context) {
	// The random phase keeps the nodes from saving at the same time.
	for pause := rand.N(minSaveInterval); syncutil.Sleep(ctx, pause); {
		s.config.Summaries.WaitForSpareCapacity(ctx, maxSaveInterval-pause)
		start := time.Now()
		if s.Ready() == nil {
			s.SaveState(ctx)
		}
		pause = min(max(saveDutyFactor*time.Since(start), minSaveInterval), maxSaveInterval)
	}
}

// SaveState brings this node's tile store and those of its standbys up to date.
func (s *Service) SaveState(ctx context.Context) {
	defer s.countSeconds("save", time.Now())
	s.saveDemands()
	s.saveResults(ctx, s.isOwnedHere)
}

func (s *Service) isOwnedHere(home compiler.Summary) bool {
	return !s.isOwnedElsewhere(home, topology.CurrentStage)
}

// saveResults saves the answers together with the selected tails, so that no step lies between them. It returns the newest epoch of the tails.
func (s *Service) saveResults(ctx context.Context, isSelected func(compiler.Summary) bool) (epochNumber uint64) {
	defer s.config.Summaries.GetTileStore().Flush(ctx)
	s.config.SaveAnswers()
	return s.config.Summaries.SaveTails(ctx, isSelected)
}

func (s *Service) saveDemands() {
	store, local, epoch := s.config.Summaries.GetTileStore(), uint64(s.config.Cluster.LocalNode()), s.config.Summaries.GetNewestEpoch()
	for standby, demands := range s.exportDemands(s.isOwnedHere) {
		encoder := newRequestEncoder()
		wire.EncodeList(encoder, demands, encodeDemand)
		tile := tilestore.NewSnapshotGrid(tilestore.DemandKind, 0, local<<32|uint64(standby)).NewSnapshot(local, epoch.Watermark, epoch.Number, demandsCost)
		store.Write(tile, encoder.Bytes)
		store.Replicate(tile.Grid, tile.Steps, standby)
	}
}

// AdoptSavedDemands takes over the last saved demands of the selected nodes, as far as this node owns them now.
func (s *Service) AdoptSavedDemands(ctx context.Context, isSelected func(previousOwner topology.NodeID) bool) {
	published, err := s.config.Cluster.WaitPublished(ctx, 0)
	if err != nil {
		return
	}
	store, lastEpochs := s.config.Summaries.GetTileStore(), map[int64]uint64{}
	store.RemoveOldSnapshots(published.Watermark)
	tiles := store.SelectTiles(func(tile tilestore.Tile) bool {
		return tile.HasKind(tilestore.DemandKind) && isSelected(topology.NodeID(tile.Index))
	})
	for _, tile := range tiles {
		lastEpochs[tile.Index] = max(lastEpochs[tile.Index], tile.Epoch)
	}
	var demands []demand
	for _, tile := range tiles {
		store.Read(tile, func(payload []byte) {
			decoder := wire.NewDecoder(payload)
			decoder.Version("saved demands", protocolVersion)
			if saved := wire.DecodeList(decoder, decodeDemand); decoder.Finish() == nil && tile.Epoch == lastEpochs[tile.Index] {
				demands = append(demands, saved...)
			}
		})
	}
	s.adoptDemands(ctx, published.Epoch, demands)
}

func (s *Service) runStandbyLoop(ctx context.Context) {
	for wasAvailable := map[topology.NodeID]bool{}; syncutil.Sleep(ctx, standbyInterval); {
		hasFailed := map[topology.NodeID]bool{}
		for id, node := range s.config.Cluster.Map().Nodes {
			isAvailable := s.config.Summaries.IsAvailable(id)
			if wasAvailable[id] && !isAvailable {
				hasFailed[id] = true
			}
			wasAvailable[id] = isAvailable && node.WithheldSlots != allWithheld
			if !isAvailable && !node.Alive && s.config.Cluster.IsCoordinator() {
				s.withholdSlots(ctx, node)
			}
		}
		if len(hasFailed) > 0 {
			s.tasks.Start(func(ctx context.Context) {
				s.AdoptSavedDemands(ctx, func(previousOwner topology.NodeID) bool { return hasFailed[previousOwner] })
			})
		}
		s.dropMovedState()
	}
}
