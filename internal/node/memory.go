package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// garbageBytes is the garbage that a large heap may hold before a collection.
	// The heap is mostly pointer-free arrays, so collections are cheap, and the
	// default of as much garbage as live data would evict blocks from the page cache.
	garbageBytes = 2 << 30
	minGCPercent = 30
	maxGCPercent = 100

	gcTuningInterval = 2 * time.Second
)

// memoryPerWorker is the node memory that supports one evaluation worker. A worker
// holds up to 32 MiB of buffers, and a shard's cells before the limit is checked.
const memoryPerWorker = 256 << 20

// limitWorkers keeps that memory, which no query limit counts, a small part of memoryLimit.
func limitWorkers(workerCount int, memoryLimit int64) int {
	return min(workerCount, max(int(memoryLimit/memoryPerWorker), 2))
}

// tuneGarbageCollector keeps the Go heap within memoryLimit, and its garbage
// near garbageBytes, until ctx ends. GOGC and a lower GOMEMLIMIT take precedence.
func tuneGarbageCollector(ctx context.Context, memoryLimit int64) {
	// The rest of the limit is for memory outside the Go heap.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), memoryLimit/10*7))
	if os.Getenv("GOGC") != "" {
		return
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := maxGCPercent; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(gcTuningInterval):
		}
		metrics.Read(liveHeap)
		// Steps of 10 make changes rare; each one stops the world.
		percent := int(10 * garbageBytes / max(liveHeap[0].Value.Uint64(), 1) * 10)
		if percent = min(max(percent, minGCPercent), maxGCPercent); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
