package summary

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// copyMethod returns a page of the live sets that the caller would own without the called node.
// A page continues after the entry with the sequence number. The last one has no set.
//
//	request = header uvarint(caller) uvarint(n) n*uvarint(owner) uvarint(sequence)
//	reply   = *( uvarint(sequence) snapshot )
const copyMethod = "copy.tiles"

const (
	// copyInterval keeps a copy within the panes that one call can advance with lookaheads.
	copyInterval = 90 * time.Second
	// A new owner leaves its reads to the next one until settleTime after its first copies, when reads
	// no longer have older epochs, but at most for firstCopyTimeout. A read waits for that up to readyTimeout.
	settleTime, firstCopyTimeout, readyTimeout = 3 * time.Second, 30 * time.Second, 100 * time.Millisecond
	copyPageBytes                              = 16 << 20
)

// runCopyLoop copies tiles from the other owners, whenever the Routing changes and after each copyInterval.
func (o *owner) runCopyLoop(ctx context.Context) {
	var previous Routing
	var copiedAt time.Time
	s, markCopied := o.service, sync.OnceFunc(func() { close(o.isCopied) })
	for {
		select {
		case <-o.routingSet:
		case <-ctx.Done():
			return
		}
		routing := *s.routing.Load()
		isUnchanged := slices.Equal(routing.Owners, previous.Owners) && maps.Equal(routing.Weights, previous.Weights) && maps.Equal(routing.Assignments, previous.Assignments)
		if slices.ContainsFunc(routing.Owners, s.IsLocal) && (!isUnchanged || time.Since(copiedAt) > copyInterval) {
			timer := time.AfterFunc(firstCopyTimeout, markCopied)
			if o.copyTiles(ctx, slices.Compact(slices.Sorted(slices.Values(slices.Concat(routing.Owners, previous.Owners))))) > 0 {
				syncutil.Sleep(ctx, settleTime)
			}
			timer.Stop()
			markCopied()
			copiedAt = time.Now()
		}
		previous = routing
	}
}

// errCopying sends a read to the next owner.
var errCopying = errors.New("the node is still copying tiles")

// waitUntilReady reports false if this owner has yet to receive its first copies.
func (o *owner) waitUntilReady() bool {
	select {
	case <-o.isCopied:
		return true
	default:
	}
	select {
	case <-o.isCopied:
		return true
	case <-time.After(readyTimeout):
		return len(o.service.routing.Load().Owners) < 2
	}
}

// copyTiles fills up to a third of the tile budget from sources, and returns the bytes.
func (o *owner) copyTiles(ctx context.Context, sources []topology.NodeID) int64 {
	ctx, cancel := context.WithTimeout(ctx, copyInterval)
	defer cancel()
	s := o.service
	owners := s.listAvailable(s.routing.Load().Owners)
	var copiedBytes atomic.Int64
	syncutil.RunParallel(len(sources), fanout.MaxConcurrentMerges, func(i int) {
		for sequence := uint64(0); !s.IsLocal(sources[i]) && s.IsAvailable(sources[i]) && copiedBytes.Load() < s.GetTileBudget()/3; {
			encoder := fanout.NewRequestEncoder(ctx)
			fanout.EncodeID(encoder, s.config.View.LocalNode())
			wire.EncodeList(encoder, owners, fanout.EncodeID)
			encoder.Uvarint(sequence)
			reply, _ := s.CallOwner(ctx, sources[i], copyMethod, encoder.Bytes) // Reads compute what is missing.
			decoder := wire.NewDecoder(reply)
			for len(decoder.Rest()) > 0 && decoder.Err() == nil {
				sequence = decoder.Uvarint()
				if copied := decodeSnapshot(decoder); decoder.Err() == nil {
					copiedBytes.Add(o.restoreSet(copied))
				}
			}
			if len(reply) == 0 || decoder.Err() != nil {
				return
			}
		}
	})
	return copiedBytes.Load()
}

func (s *Service) handleCopy(ctx context.Context, request []byte) ([]byte, error) {
	ctx, decoder := fanout.NewRequestDecoder(ctx, request)
	caller, owners, sequence := fanout.DecodeID[topology.NodeID](decoder), wire.DecodeList(decoder, fanout.DecodeID[topology.NodeID]), decoder.Uvarint()
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	var encoder wire.Encoder
	for _, e := range s.owner.listEntriesToCopy(caller, append(owners, caller), sequence) {
		if len(encoder.Bytes) >= copyPageBytes || ctx.Err() != nil {
			break
		}
		if copied, isTaken := s.owner.takeSnapshot(e, func(set *exportedSet) matrix.Steps { return set.newestRun }); isTaken {
			encoder.Uvarint(e.sequence)
			copied.encode(&encoder)
		}
	}
	return encoder.Bytes, nil
}

// listEntriesToCopy returns, by sequence number, all live entries that belong to caller. Of those that it
// would only inherit from this node, it returns the ones that are expensive to compute and cheap to keep.
func (o *owner) listEntriesToCopy(caller topology.NodeID, owners []topology.NodeID, sequence uint64) []*entry {
	isOverloaded := o.isOverloaded()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	entries := slices.DeleteFunc(slices.Collect(maps.Values(o.entries)), func(e *entry) bool {
		if e.sequence <= sequence || !e.isLive() || e.getBytes() > o.getFillBytes() {
			return true
		}
		ranked := o.service.routing.Load().rankNodes(e.descriptor, slices.Clone(owners))
		isSuccessor := len(ranked) > 1 && o.service.IsLocal(ranked[0]) && ranked[1] == caller
		isCopied := ranked[0] == caller || isSuccessor && !isOverloaded && e.tier >= heavyTier && o.getIdleTimeout(e) == idleTimeout
		return !isCopied
	})
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.sequence, b.sequence) })
	return entries
}
