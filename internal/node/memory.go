package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"panedb/internal/budget"
	"panedb/internal/labelset"
	"panedb/internal/syncutil"
)

const (
	// bytesPerCore is how much garbage is worth one core of collection (journal/memory.md).
	bytesPerCore = 16 << 30
	// minGarbageBytes absorbs the start of a burst, before the next tuning.
	minGarbageBytes = 32 << 20
	// Garbage grows the heap only up to the memory limit over heapShareDivisor, or by
	// largeHeapGCPercent. More would evict blocks from the page cache.
	heapShareDivisor   = 2
	largeHeapGCPercent = 30
	// These percentages of the live heap take precedence.
	minGCPercent = 10
	maxGCPercent = 100

	// allocationSmoothing is the number of tuning intervals, about one pane, over
	// which the allocation rate is averaged.
	allocationSmoothing = 8

	gcTuningInterval = 2 * time.Second
	// A pane close allocates most of its garbage within one tuning interval, so the headroom is checked more often.
	headroomCheckInterval = 200 * time.Millisecond

	// The collector aims at softLimitPercent of the memory limit. Above guardPercent, reads wait for it or are refused.
	softLimitPercent = 75
	guardPercent     = 80

	// Caches and summaries give way to the runtime's overhead above overheadPercent of the memory limit.
	overheadPercent = 5
	// A reading of the overhead is too low while garbage fills the spans. So the estimate
	// falls by at most 1/overheadSmoothing in each tuning interval.
	overheadSmoothing = 32

	// The pool of labels takes at most the memory limit over labelPoolDivisor.
	labelPoolDivisor = 32

	// Recent files may take filePercent of the memory limit, which garbage seldom needs. Caches and
	// summaries give way to the rest, up to maxFilePercent: reading a file again is cheaper than having no tile.
	filePercent, maxFilePercent = 10, 35
)

// memoryPerWorker is the node memory that supports one evaluation worker. A worker
// holds up to 32 MiB of buffers, and a shard's cells before the limit is checked. So
// does the one cheap query that may run beside it.
const memoryPerWorker = 256 << 20

// limitWorkers keeps that memory, which no query limit counts, a small part of memoryLimit.
func limitWorkers(workerCount int, memoryLimit int64) int {
	return min(workerCount, max(int(memoryLimit/memoryPerWorker), 2))
}

// computeGCPercent takes the allocation rate in bytes per second, and the CPU time of a collection.
// The collector needs allocationRate * collectionSeconds / garbageBytes cores. The square root
// minimizes the sum of that and of garbageBytes / bytesPerCore.
func computeGCPercent(liveBytes, allocationRate, collectionSeconds float64, memoryLimit int64) int {
	garbageBytes := min(
		math.Sqrt(allocationRate*collectionSeconds*bytesPerCore),
		max(float64(memoryLimit/heapShareDivisor)-liveBytes, liveBytes*largeHeapGCPercent/100),
	)
	// Steps of 10 make changes rare; each one stops the world.
	percent := 10 * int(math.Round(10*max(garbageBytes, minGarbageBytes)/max(liveBytes, 1<<20)))
	return min(max(percent, minGCPercent), maxGCPercent)
}

// computeFileExcess returns the part of recentBytes, the files that should stay in the page cache, that the budget must leave free.
func computeFileExcess(recentBytes, memoryLimit, machineMemory int64) int64 {
	uncoveredBytes := recentBytes - max(machineMemory-memoryLimit, 0)
	return max(min(uncoveredBytes, memoryLimit/100*maxFilePercent)-memoryLimit/100*filePercent, 0)
}

func (n *Node) measureFileExcess() int64 {
	if !n.started.Load() {
		return 0
	}
	return computeFileExcess(n.partitions.SumStats().RecentBytes, n.config.MemoryLimit, n.config.MachineMemory)
}

// newBudget leaves three tenths of the memory limit to garbage and to the runtime.
func newBudget(config Config) *budget.Budget {
	memory := budget.New(config.MemoryLimit / 10 * 7)
	memory.MaxQueryBytes = config.RebuildMemory
	memory.HeapGuard = &budget.HeapGuard{
		MaxBytes:     config.MemoryLimit / 100 * guardPercent,
		MeasureBytes: func() int64 { return int64(readAnonymousMemory()) },
		Collect:      newCollector(config.MemoryLimit / 100 * (guardPercent - softLimitPercent)),
	}
	return memory
}

// newCollector returns a HeapGuard.Collect that does nothing until the process has allocated
// intervalBytes since its last collection. So a node that is full of live data refuses reads at once.
func newCollector(intervalBytes int64) func() {
	var nextAllocatedBytes int64
	return func() {
		if allocatedBytes := readMemoryUsage().allocatedBytes; allocatedBytes >= nextAllocatedBytes {
			nextAllocatedBytes = allocatedBytes + intervalBytes
			debug.FreeOSMemory()
		}
	}
}

// memoryUsage is one reading of the process's memory.
type memoryUsage struct {
	// liveBytes is the Go heap that the last of collectionCount collections kept.
	liveBytes, collectionCount int64
	allocatedBytes             int64
	// collectionSeconds is the CPU time of all collections.
	collectionSeconds float64
	// offHeapBytes is the anonymous memory that the Go runtime does not manage.
	offHeapBytes int64
	// overheadBytes is the stacks, the runtime's metadata, and the unused parts of spans.
	overheadBytes int64
}

func readMemoryUsage() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	usage := memoryUsage{liveBytes: getValue(0), collectionCount: getValue(1), allocatedBytes: getValue(2), collectionSeconds: samples[5].Value.Float64()}
	usage.overheadBytes = getValue(3) - getValue(4) - getValue(7) - getValue(6)
	if offHeapBytes := readAnonymousMemory() - float64(getValue(3)-getValue(4)); offHeapBytes > 0 {
		usage.offHeapBytes = int64(offHeapBytes)
	}
	return usage
}

// isHeadroomUsed reports whether the garbage exceeds gcPercent of the live heap, and minGarbageBytes. It is false
// unless collectionCount is current, because the garbage of a later collection may not be swept yet.
func isHeadroomUsed(gcPercent int, collectionCount int64) bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	liveBytes := samples[0].Value.Uint64()
	return int64(samples[2].Value.Uint64()) == collectionCount && samples[1].Value.Uint64() > liveBytes+max(liveBytes/100*uint64(gcPercent), minGarbageBytes)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// compactLabels drops the labels of ended groups after each collection, until ctx ends.
func compactLabels(ctx context.Context, collected <-chan struct{}, account *budget.Account) {
	for {
		select {
		case <-collected:
			labelset.Compact()
			account.Set(labelset.GetPoolBytes())
		case <-ctx.Done():
			return
		}
	}
}

// heapGoalFactor is the runtime's headroom as a multiple of that at which controlMemory starts a
// collection. The runtime starts its own so close to the goal that a burst of allocation makes
// every request mark objects for over 100 ms (journal/tail-latency.md).
const heapGoalFactor = 2

// controlMemory keeps the process within memoryLimit until ctx ends. It charges the
// budget for the live memory that no account has reserved, and lets the garbage
// follow the allocation rate, so the memory of a burst is returned soon after
// it. GOGC and a lower GOMEMLIMIT take precedence.
func controlMemory(ctx context.Context, memoryLimit int64, memory *budget.Budget, measureFileExcess func() int64) {
	environmentLimit, setsGCPercent := debug.SetMemoryLimit(-1), os.Getenv("GOGC") == ""
	unreserved := memory.NewAccount("other", budget.ClassWrite)
	labelset.SetPoolLimit(memoryLimit / labelPoolDivisor)
	collected := make(chan struct{}, 1)
	go compactLabels(ctx, collected, memory.NewAccount("label-pool", budget.ClassWrite))
	var previous memoryUsage
	var previousRefusalCount, overheadBytes int64
	var allocationRate, collectionSeconds float64
	gcPercent := maxGCPercent
	// maxCollectionSeconds is the CPU time of the whole process during the last collection that it started. The runtime
	// reports the elapsed time of its workers, which is several times too high if they wait for cores.
	maxCollectionSeconds := math.Inf(1)
	collect := func() {
		start := readCPUTime()
		runtime.GC()
		maxCollectionSeconds = (readCPUTime() - start).Seconds()
	}
	for tunedAt := time.Now(); ctx.Err() == nil; {
		usage, refusalCount := readMemoryUsage(), memory.CountRefusals()
		// A limit below the live heap would only make the collector run without pause.
		debug.SetMemoryLimit(min(environmentLimit, max(memoryLimit/100*softLimitPercent-usage.offHeapBytes, usage.liveBytes/10*11)))
		overheadBytes = max(usage.overheadBytes, overheadBytes-overheadBytes/overheadSmoothing)
		memory.SetOverheadBytes(max(overheadBytes-memoryLimit/100*overheadPercent, 0) + measureFileExcess())
		// Refused requests allocate little, so nothing else would renew the reading of the live heap.
		isReadingStale := refusalCount > previousRefusalCount && (memory.GetFreeBytes(budget.ClassRead) < unreserved.GetUsedBytes()/2 || memory.HeapGuard.IsExceeded())
		if usage.collectionCount != previous.collectionCount {
			collectionSeconds = (usage.collectionSeconds - previous.collectionSeconds) / float64(usage.collectionCount-previous.collectionCount)
			reservedBytes := memory.TakePeakBytes() - unreserved.GetUsedBytes()
			unreserved.Set(max(usage.liveBytes+usage.offHeapBytes-reservedBytes, 0))
			syncutil.Signal(collected)
		} else if isReadingStale {
			collect()
		}
		allocationRate += (float64(usage.allocatedBytes-previous.allocatedBytes)/max(time.Since(tunedAt), headroomCheckInterval).Seconds() - allocationRate) / allocationSmoothing
		if percent := computeGCPercent(float64(usage.liveBytes), allocationRate, min(collectionSeconds, maxCollectionSeconds), memoryLimit); setsGCPercent && percent != gcPercent {
			debug.SetGCPercent(heapGoalFactor * percent)
			gcPercent = percent
		}
		previous, previousRefusalCount, tunedAt = usage, refusalCount, time.Now()
		for time.Since(tunedAt) < gcTuningInterval && syncutil.Sleep(ctx, headroomCheckInterval) {
			if setsGCPercent && isHeadroomUsed(gcPercent, usage.collectionCount) {
				collect()
				break
			}
		}
	}
}
