package node

import (
	"context"
	"os"
	"reflect"
	"runtime/metrics"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"panedb/internal/syncutil"
)

const hugePageBytes = 2 << 20

// adviseHugePages moves the growing Go heap to transparent huge pages until ctx ends,
// if the kernel provides them only on request (journal/huge-pages.md). The runtime maps
// each extension of the heap anew, which discards earlier advice, so the advice follows
// the growth. It is advice only, and errors are ignored.
func adviseHugePages(ctx context.Context, memoryLimit int64) {
	mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	heapStart := findHeapStart()
	if err != nil || !strings.Contains(string(mode), "[madvise]") || heapStart == 0 {
		return
	}
	var advisedEnd uintptr
	for syncutil.Sleep(ctx, gcTuningInterval) {
		start, end := computeHugePageRange(heapStart, readMappedHeapBytes(), memoryLimit)
		for advisedEnd = max(advisedEnd, start); advisedEnd < end && ctx.Err() == nil; advisedEnd += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, advisedEnd, hugePageBytes, unix.MADV_HUGEPAGE)
			// Before Linux 6.1, pages that are already in use wait for khugepaged.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, advisedEnd, hugePageBytes, unix.MADV_COLLAPSE)
		}
	}
}

// computeHugePageRange returns the aligned addresses to advise. A huge page can keep
// released memory resident, so the range excludes the first cheapHeapBytes, which hold
// all of a small node's heap, and ends at the heap's share of memoryLimit.
func computeHugePageRange(heapStart uintptr, mappedBytes, memoryLimit int64) (start, end uintptr) {
	start = (heapStart + cheapHeapBytes) &^ (hugePageBytes - 1)
	end = (heapStart + uintptr(min(mappedBytes, memoryLimit/heapShareDivisor))) &^ (hugePageBytes - 1)
	return start, max(start, end)
}

// findHeapStart returns the first address of the Go heap's mapping, or 0.
func findHeapStart() uintptr {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return 0
	}
	heapAddress := reflect.ValueOf(mappings).Pointer()
	for _, mapping := range mappings {
		if mapping.StartAddr <= heapAddress && heapAddress < mapping.EndAddr {
			return mapping.StartAddr
		}
	}
	return 0
}

// readMappedHeapBytes returns the size of the heap's address range, which never shrinks.
func readMappedHeapBytes() (mappedBytes int64) {
	var samples []metrics.Sample
	for _, class := range []string{"objects", "unused", "free", "released", "stacks"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	metrics.Read(samples)
	for _, sample := range samples {
		mappedBytes += int64(sample.Value.Uint64())
	}
	return mappedBytes
}
