package summary

import (
	"context"
	"maps"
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
//	request = version summary varint(pane width)
//	reply   = epoch table
const seedMethod = "summary.seed"

const (
	// minSeedCPU is the cost above which a rebuild is kept as a seed.
	minSeedCPU = 50 * time.Millisecond
	maxSeedAge = time.Minute
	// maxSeedBytes bounds one node's seeds, and one seed from another node.
	maxSeedBytes = 64 << 20
	// maxSeedPeers bounds the nodes that a warm-up asks, and seedTimeout the wait.
	maxSeedPeers = 8
	seedTimeout  = time.Second
)

// seed is a table of a summary at an epoch. table is nil if there is none.
type seed struct {
	epoch     topology.Epoch
	table     *cell.Table
	summary   compiler.Summary
	createdAt time.Time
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
func (s *Service) findLocalSeed(summary compiler.Summary, paneWidth, maxBytes int64) seed {
	key := Key{Fingerprint: summary.Fingerprint(), PaneWidth: paneWidth}
	var best *warmCells
	s.owner.mutex.Lock()
	for _, candidate := range s.owner.summaries {
		if candidate.key.Key == key && candidate.cells != nil && !candidate.isStalled && candidate.reservedBytes <= maxBytes &&
			(best == nil || candidate.key.retainedPanes > best.placement.RetainedPanes) {
			best = candidate.cells
		}
	}
	s.owner.mutex.Unlock()
	if best != nil && best.placement.Summary.Equal(summary) {
		epoch, table := best.history.Export()
		return seed{epoch: epoch, table: table}
	}
	s.seeds.mutex.Lock()
	defer s.seeds.mutex.Unlock()
	if index := slices.IndexFunc(s.seeds.seeds, func(s seed) bool { return s.matches(summary, paneWidth) }); index >= 0 {
		return s.seeds.seeds[index]
	}
	return seed{}
}

// findSeed looks for a seed on this node, on the summary's other owners, and on
// the first few other nodes.
func (s *Service) findSeed(ctx context.Context, placement Placement) seed {
	if found := s.findLocalSeed(placement.Summary, placement.PaneWidth, s.getAllowance(classLarge, 0)); found.table != nil {
		return found
	}
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	encoder := newRequestEncoder()
	placement.Summary.Encode(encoder)
	encoder.Varint(placement.PaneWidth)
	asked := map[topology.NodeID]bool{}
	for _, node := range slices.Concat(placement.Owners, slices.Sorted(maps.Keys(s.config.View.Map().Nodes))) {
		if len(asked) == maxSeedPeers || asked[node] || s.peers.isLocal(node) || !s.peers.isResponsive(node) {
			continue
		}
		asked[node] = true
		if reply, err := s.peers.call(ctx, node, seedMethod, encoder.Bytes); err == nil {
			decoder := wire.NewDecoder(reply)
			if found := (seed{epoch: decodeEpoch(decoder), table: cell.DecodeTable(decoder)}); found.table != nil {
				return found
			}
		}
	}
	return seed{}
}

func (s *Service) handleSeed(_ context.Context, request []byte) ([]byte, error) {
	decoder := newRequestDecoder(request)
	summary, paneWidth := compiler.DecodeSummary(decoder), decoder.Varint()
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	found := s.findLocalSeed(summary, paneWidth, maxSeedBytes)
	var encoder wire.Encoder
	encodeEpoch(&encoder, found.epoch)
	found.table.Encode(&encoder)
	return encoder.Bytes, nil
}
