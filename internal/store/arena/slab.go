package arena

import (
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"panedb/internal/store/cpu"
)

const (
	// slabSize is the size of a transparent huge page.
	slabSize = 2 << 20
	// idleRatio slabs in use justify one idle slab.
	idleRatio = 8
	// spareCount idle slabs are prepared ahead, as far as idleRatio allows.
	spareCount = 8
)

// pool keeps some freed huge-page slabs, because page faults are slow in virtual
// machines. The arenas of a process are freed in turn, so the others soon reuse them.
var pool struct {
	sync.Mutex
	idle        [][]byte
	usedCount   int
	isRefilling bool
}

// alignSlab returns the slab within a mapping.
func alignSlab(mapping []byte) []byte {
	return mapping[-uintptr(unsafe.Pointer(&mapping[0]))%slabSize:][:slabSize]
}

// acquireSlab returns a mapping with a zeroed slab. Like the Go allocator, it
// panics without memory.
func acquireSlab(isHuge bool) []byte {
	if isHuge {
		if mapping := takeIdleSlab(); mapping != nil {
			clear(alignSlab(mapping))
			return mapping
		}
	}
	return mapSlab(isHuge)
}

func mapSlab(isHuge bool) []byte {
	// Twice the size is mapped so that an aligned slab fits. The rest is never touched.
	mapping, err := unix.Mmap(-1, 0, 2*slabSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("arena: cannot map %d bytes: %v", 2*slabSize, err))
	}
	cpu.SetHugePages(mapping, isHuge)
	return mapping
}

// takeIdleSlab counts one more slab as used, and returns an idle one or nil.
func takeIdleSlab() (mapping []byte) {
	pool.Lock()
	defer pool.Unlock()
	pool.usedCount++
	if last := len(pool.idle) - 1; last >= 0 {
		mapping, pool.idle = pool.idle[last], pool.idle[:last]
	}
	if !pool.isRefilling && needsSpareSlab() {
		pool.isRefilling = true
		go refillPool()
	}
	return mapping
}

// needsSpareSlab requires the lock of pool.
func needsSpareSlab() bool { return len(pool.idle) < min(spareCount, pool.usedCount/idleRatio) }

// refillPool takes the page faults of new slabs, so that no write waits for them.
func refillPool() {
	for isRefilling := true; isRefilling; {
		mapping := mapSlab(true)
		for offset := 0; offset < slabSize; offset += unix.Getpagesize() {
			alignSlab(mapping)[offset] = 0
		}
		pool.Lock()
		pool.idle = append(pool.idle, mapping)
		isRefilling = needsSpareSlab()
		pool.isRefilling = isRefilling
		pool.Unlock()
	}
}

func releaseSlab(mapping []byte, isHuge bool) {
	unmapped := [][]byte{mapping}
	if isHuge {
		pool.Lock()
		pool.usedCount--
		pool.idle = append(pool.idle, mapping)
		keptCount := min(len(pool.idle), pool.usedCount/idleRatio)
		unmapped, pool.idle = append(unmapped[:0], pool.idle[keptCount:]...), pool.idle[:keptCount]
		pool.Unlock()
	}
	for _, mapping := range unmapped {
		_ = unix.Munmap(mapping) // It fails only for a slice that Mmap did not return.
	}
}
