package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"panedb/internal/budget"
	"panedb/internal/syncutil"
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
	heapShareDivisor = 2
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

// newBudget leaves three tenths of the memory limit to garbage and to the runtime.
func newBudget(config Config) *budget.Budget {
	memory := budget.New(config.MemoryLimit / 10 * 7)
	memory.MaxQueryBytes = config.RebuildMemory
	return memory
}

// memoryUsage is one reading of the process's memory.
type memoryUsage struct {
	// liveBytes is the Go heap that the last of collectionCount collections kept.
	liveBytes, collectionCount int64
	allocatedBytes             int64
	// offHeapBytes is the anonymous memory that the Go runtime does not manage.
	offHeapBytes int64
}

func readMemoryUsage() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	usage := memoryUsage{liveBytes: getValue(0), collectionCount: getValue(1), allocatedBytes: getValue(2)}
	if offHeapBytes := readAnonymousMemory() - float64(getValue(3)-getValue(4)); offHeapBytes > 0 {
		usage.offHeapBytes = int64(offHeapBytes)
	}
	return usage
}

// controlMemory keeps the process within memoryLimit until ctx ends. It charges the
// budget for the live memory that no account has reserved, and keeps the garbage in
// proportion to the allocation rate, so the memory of a burst is returned soon after
// it. GOGC and a lower GOMEMLIMIT take precedence.
func controlMemory(ctx context.Context, memoryLimit int64, memory *budget.Budget) {
	environmentLimit, setsGCPercent := debug.SetMemoryLimit(-1), os.Getenv("GOGC") == ""
	unreserved := memory.NewAccount("other", budget.ClassWrite)
	var previous memoryUsage
	var previousRefusalCount int64
	var allocationRate float64
	gcPercent := maxGCPercent
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(ctx, gcTuningInterval) {
		usage, refusalCount := readMemoryUsage(), memory.CountRefusals()
		// A limit below the live heap would only make the collector run without pause.
		debug.SetMemoryLimit(min(environmentLimit, max(memoryLimit/20*17-usage.offHeapBytes, usage.liveBytes/10*11)))
		if usage.collectionCount != previous.collectionCount {
			reservedBytes := memory.TakePeakBytes() - unreserved.GetUsedBytes()
			unreserved.Set(max(usage.liveBytes+usage.offHeapBytes-reservedBytes, 0))
		} else if refusalCount > previousRefusalCount && memory.GetFreeBytes(budget.ClassRead) < unreserved.GetUsedBytes()/2 {
			// Refused requests allocate little, so nothing else would renew the reading.
			runtime.GC()
		}
		allocationRate += (float64(usage.allocatedBytes-previous.allocatedBytes)/gcTuningInterval.Seconds() - allocationRate) / allocationSmoothing
		if percent := computeGCPercent(float64(usage.liveBytes), allocationRate, memoryLimit); setsGCPercent && percent != gcPercent {
			debug.SetGCPercent(percent)
			gcPercent = percent
		}
		previous, previousRefusalCount = usage, refusalCount
	}
}
