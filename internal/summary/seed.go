package summary

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// seedMethod asks a node for cells that a warm-up can start from.
//
//	request = version summary varint(pane width) varint(retained panes) varint(max bytes)
//	reply   = bool(pending) epoch table
const seedMethod = "summary.seed"

const (
	// minSeedCPU is the cost above which a rebuild is kept as a seed.
	minSeedCPU = 50 * time.Millisecond
	maxSeedAge = time.Minute
	// maxSeedBytes bounds the rebuilds that one node keeps.
	maxSeedBytes = 64 << 20
	// maxSeedPeers bounds the nodes that a warm-up asks, and seedTimeout the transfer.
	maxSeedPeers = 4
	seedTimeout  = 30 * time.Second
	// seedSlotCount bounds the copies that a node makes at a time for others.
	seedSlotCount = 2
	// seedRetryInterval separates a second owner's requests to a first one that is not warm.
	seedRetryInterval = 2 * time.Second
)

// seed is a table of a summary at an epoch. table is nil if there is none.
type seed struct {
	epoch     topology.Epoch
	table     *cell.Table
	summary   compiler.Summary
	createdAt time.Time
	// isPending reports that the node's own warm-up of the summary is not complete.
	isPending bool
}

// seedCache keeps the tables of recent expensive rebuilds, so that a summary
// that the planner then decides to maintain is computed only once.
type seedCache struct {
	mutex sync.Mutex
	// seeds is ordered from oldest to newest.
	seeds []seed
}

func (c *seedCache) offer(summary compiler.Summary, epoch topology.Epoch, result operator.Result) {
	steps := result.Table.Steps()
	if result.CPU < minSeedCPU || steps.Count < 2 || !cell.IsAligned(steps, steps.Interval) ||
		steps.End() > epoch.Watermark || result.Table.Bytes() > maxSeedBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.seeds = slices.DeleteFunc(c.seeds, func(s seed) bool {
		return s.matches(summary, steps.Interval) && s.table.Steps().Count <= steps.Count
	})
	c.seeds = append(c.seeds, seed{epoch: epoch, table: result.Table, summary: summary, createdAt: time.Now()})
	totalBytes := 0
	for i, kept := range slices.Backward(c.seeds) {
		if totalBytes += kept.table.Bytes(); totalBytes > maxSeedBytes {
			c.seeds = slices.Delete(c.seeds, 0, i+1)
			break
		}
	}
}

func (s seed) matches(summary compiler.Summary, paneWidth int64) bool {
	return s.table.Steps().Interval == paneWidth && s.summary.Equal(summary)
}

func (c *seedCache) expire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.seeds = slices.DeleteFunc(c.seeds, func(s seed) bool { return time.Since(s.createdAt) > maxSeedAge })
}

// findLocalSeed returns a copy of a summary that this node maintains, with other
// retained panes or for another owner, or else a recent rebuild.
// A copy has only the newest panes, as far as they fit maxBytes.
func (s *Service) findLocalSeed(placement Placement, maxBytes int64) seed {
	summary, paneWidth, key := placement.Summary, placement.PaneWidth, placement.Key()
	var best *warmCells
	bestPaneCount, isPending := 0, false
	s.owner.mutex.Lock()
	for _, candidate := range s.owner.summaries {
		if candidate.key.Key != key {
			continue
		}
		isPending = isPending || candidate.isPending(math.MinInt64)
		paneCount := candidate.key.retainedPanes - candidate.unloaded.Count
		if candidate.cells != nil && !candidate.isStalled && paneCount > bestPaneCount {
			best, bestPaneCount = candidate.cells, paneCount
		}
	}
	s.owner.mutex.Unlock()
	if best != nil && best.placement.Summary.Equal(summary) {
		epoch, table := best.history.Export(placement.RetainedPanes, maxBytes)
		return seed{epoch: epoch, table: table}
	}
	s.seeds.mutex.Lock()
	defer s.seeds.mutex.Unlock()
	if index := slices.IndexFunc(s.seeds.seeds, func(s seed) bool { return s.matches(summary, paneWidth) }); index >= 0 {
		return s.seeds.seeds[index]
	}
	return seed{isPending: isPending}
}

// findSeed looks for a seed on this node, on the summary's other and former owners, and
// on the first few other nodes. The result is pending only if that of the first owner is.
func (s *Service) findSeed(ctx context.Context, placement Placement) seed {
	if found := s.findLocalSeed(placement, s.getAllowance(classLarge, 0)); found.table != nil {
		return found
	}
	asked := map[topology.NodeID]bool{}
	for _, node := range slices.Concat(placement.Owners, s.router.listHolders(placement.Key()), slices.Sorted(maps.Keys(s.config.View.Map().Nodes))) {
		if len(asked) == maxSeedPeers || asked[node] || s.peers.isLocal(node) || !s.peers.isResponsive(node) {
			continue
		}
		asked[node] = true
		if found := s.requestSeed(ctx, node, placement); found.table != nil || found.isPending && node == placement.Owners[0] {
			return found
		}
	}
	return seed{}
}

// listHolders returns the present and former owners of a summary, with any number of retained panes.
func (r *router) listHolders(key Key) (nodes []topology.NodeID) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, entry := range r.entries {
		if entry.key.Key == key {
			nodes = slices.Concat(nodes, entry.placement.Owners, entry.formerOwners)
		}
	}
	return nodes
}

// requestSeed returns an empty seed if the call fails.
func (s *Service) requestSeed(ctx context.Context, node topology.NodeID, placement Placement) seed {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	s.peers.watch(ctx, node, func(isResponsive bool) {
		if !isResponsive {
			cancel()
		}
	})
	encoder := newRequestEncoder()
	placement.Summary.Encode(encoder)
	encoder.Varint(placement.PaneWidth)
	encoder.Varint(int64(placement.RetainedPanes))
	encoder.Varint(s.getAllowance(classWarmUp, 0))
	reply, err := s.peers.call(ctx, node, seedMethod, encoder.Bytes)
	if err != nil {
		return seed{}
	}
	decoder := wire.NewDecoder(reply)
	return seed{isPending: decoder.Bool(), epoch: decodeEpoch(decoder), table: cell.DecodeTable(decoder)}
}

func (s *Service) handleSeed(ctx context.Context, request []byte) ([]byte, error) {
	decoder := newRequestDecoder(request)
	placement, maxBytes := Placement{Summary: compiler.DecodeSummary(decoder), PaneWidth: decoder.Varint(), RetainedPanes: int(decoder.Varint())}, decoder.Varint()
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if err := s.seedSlots.acquire(ctx, oldestFirst); err != nil {
		return nil, err
	}
	defer s.seedSlots.release()
	found := s.findLocalSeed(placement, maxBytes)
	var encoder wire.Encoder
	if found.table != nil {
		encoder.Bytes = make([]byte, 0, found.table.Bytes())
	}
	encoder.Bool(found.isPending)
	encodeEpoch(&encoder, found.epoch)
	found.table.Encode(&encoder)
	return encoder.Bytes, nil
}

// loadSeed creates the run's history from a seed, at its epoch, if there is one.
func (o *owner) loadSeed(w *warmUp) {
	if !w.mayUseSeed {
		return
	}
	found, placement := o.service.findSeed(w.ctx, w.run.placement), w.run.placement
	retained := cell.GetRetainedSteps(placement.PaneWidth, placement.RetainedPanes, found.epoch)
	if w.isSeedPending = found.isPending; found.table == nil || found.table.Steps().Count == 0 || found.table.Steps().End() < retained.Start {
		return
	}
	w.run.createHistory(found.epoch)
	w.size, w.unloaded = measureTable(operator.Result{Table: found.table}), retained
	for end := found.table.Steps().End(); w.err == nil && w.unloaded.End() > end; {
		w.unloaded = w.unloaded.Slice(w.unloaded.CountThrough(end), w.unloaded.Count)
		o.loadChunk(w.ctx, []*warmUp{w}, found.epoch)
		w.unloaded = w.run.history.UnloadedSteps()
	}
	if w.err == nil {
		w.err = o.loadTable(w, found.epoch, operator.Result{Table: found.table})
	}
	o.loadRecentPanes(w.ctx, []*warmUp{w}, found.epoch)
}
