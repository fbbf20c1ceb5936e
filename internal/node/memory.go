package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The heap may hold the garbage of collectionPeriod, and always minGarbageBytes.
	collectionPeriod = 20 * time.Second
	minGarbageBytes  = 128 << 20
	// The first cheapHeapBytes of the live heap justify only half as much garbage,
	// because a small heap is quickly collected.
	cheapHeapBytes = 1 << 30
	// Garbage grows the heap only up to the memory limit over heapShareDivisor.
	// More would evict blocks from the page cache.
	heapShareDivisor = 5
	// The percentages of the live heap take precedence.
	minGCPercent = 30
	maxGCPercent = 100

	// allocationSmoothing is the number of tuning intervals, about one pane, over
	// which the allocation rate is averaged.
	allocationSmoothing = 8

	gcTuningInterval = 2 * time.Second
)

// memoryPerWorker is the node memory that supports one evaluation worker. A worker
// holds up to 32 MiB of buffers, and a shard's cells before the limit is checked. So
// does the one cheap query that may run beside it.
const memoryPerWorker = 256 << 20

// limitWorkers keeps that memory, which no query limit counts, a small part of memoryLimit.
func limitWorkers(workerCount int, memoryLimit int64) int {
	return min(workerCount, max(int(memoryLimit/memoryPerWorker), 2))
}

// computeGCPercent takes the allocation rate in bytes per second.
func computeGCPercent(liveBytes, allocationRate float64, memoryLimit int64) int {
	garbageBytes := min(
		allocationRate*collectionPeriod.Seconds(),
		liveBytes-min(liveBytes, cheapHeapBytes)/2,
		float64(memoryLimit/heapShareDivisor)-liveBytes,
	)
	// Steps of 10 make changes rare; each one stops the world.
	percent := 10 * int(10*max(garbageBytes, minGarbageBytes)/max(liveBytes, 1<<20))
	return min(max(percent, minGCPercent), maxGCPercent)
}

// tuneGarbageCollector keeps the Go heap within memoryLimit, and its garbage in
// proportion to the allocation rate, until ctx ends. So the memory of a burst is
// returned soon after it. GOGC and a lower GOMEMLIMIT take precedence.
func tuneGarbageCollector(ctx context.Context, memoryLimit int64) {
	// The rest of the limit is for memory outside the Go heap.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), memoryLimit/10*7))
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocatedBytes, allocationRate float64
	for current := maxGCPercent; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(gcTuningInterval):
		}
		metrics.Read(samples)
		previousBytes := allocatedBytes
		allocatedBytes = float64(samples[1].Value.Uint64())
		allocationRate += ((allocatedBytes-previousBytes)/gcTuningInterval.Seconds() - allocationRate) / allocationSmoothing
		if percent := computeGCPercent(float64(samples[0].Value.Uint64()), allocationRate, memoryLimit); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
