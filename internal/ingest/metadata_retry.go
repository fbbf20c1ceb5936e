package ingest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"panedb/internal/partition"
	"panedb/internal/tenant"
)

// One partition has all metadata. While it is unavailable, the samples of the others must not wait
// for it, so the metadata that accompanies them stays in the memory and in a file of the node until it can be saved.

const (
	maxPendingMetadataBytes = 8 << 20
	metadataRetryInterval   = time.Second
)

// pendingMetadata holds the acknowledged entries that are not saved yet.
type pendingMetadata struct {
	mutex     sync.Mutex
	entries   map[partition.MetricMetadata]bool
	sizeBytes int
	// changeCount counts the changes of entries, and writtenChangeCount those that the file has.
	changeCount, writtenChangeCount uint64

	path     string
	fileLock chan struct{}
}

func (p *pendingMetadata) isEmpty() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.entries) == 0
}

// storeEntries reports whether all of them outlast a restart.
func (p *pendingMetadata) storeEntries(ctx context.Context, entries []partition.MetricMetadata) (areStored bool) {
	return p.addEntries(entries) && p.syncFile(ctx) == nil
}

// addEntries reports whether all of them fit.
func (p *pendingMetadata) addEntries(entries []partition.MetricMetadata) (areAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entries == nil {
		p.entries = map[partition.MetricMetadata]bool{}
	}
	for _, entry := range entries {
		if p.entries[entry] {
			continue
		} else if p.sizeBytes+entry.GetSize() > maxPendingMetadataBytes {
			return false
		}
		p.entries[entry], p.sizeBytes = true, p.sizeBytes+entry.GetSize()
		p.changeCount++
	}
	return true
}

func (p *pendingMetadata) listEntriesByTenant() map[tenant.ID][]partition.MetricMetadata {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	byTenant := map[tenant.ID][]partition.MetricMetadata{}
	for entry := range p.entries {
		id, _ := tenant.SplitName(entry.Family)
		byTenant[id] = append(byTenant[id], entry)
	}
	return byTenant
}

func (p *pendingMetadata) removeEntries(entries []partition.MetricMetadata) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range entries {
		delete(p.entries, entry)
		p.sizeBytes -= entry.GetSize()
		p.changeCount++
	}
	if len(p.entries) == 0 {
		p.entries = nil // A map does not shrink.
	}
}

// RetryMetadata saves the metadata that could not be saved with its samples, until ctx ends.
func (s *Service) RetryMetadata(ctx context.Context) {
	ticker := time.NewTicker(metadataRetryInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			_ = s.savePendingMetadata(ctx) // The next tick tries both again.
			_ = s.pendingMetadata.syncFile(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// savePendingMetadata must not run concurrently with itself.
func (s *Service) savePendingMetadata(ctx context.Context) error {
	byTenant := s.pendingMetadata.listEntriesByTenant()
	if len(byTenant) == 0 {
		return nil
	}
	request, err := s.startRequest()
	if err != nil {
		return err
	}
	defer request.release()
	for _, id := range slices.SortedFunc(maps.Keys(byTenant), tenant.Compare) {
		for entries := range slices.Chunk(byTenant[id], maxMetadataCommandBytes/(3*maxMetadataTextBytes)) {
			if err := request.deliverMetadata(ctx, entries, metadataTimeout); errors.Is(err, partition.ErrMetadataFull) {
				s.config.Logger.Warn("Metric metadata that arrived during an outage is refused", "tenant", id, "err", err)
			} else if err != nil {
				return err
			}
			s.pendingMetadata.removeEntries(entries)
		}
	}
	return nil
}
