// Package arena allocates pointer-free elements outside the Go heap, so that they
// add neither garbage collection work nor garbage collection headroom.
//
// One goroutine allocates. Any goroutine may call Get with a reference that it
// received through an atomic operation or a lock. Elements never move.
package arena

import (
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"panedb/internal/store/cpu"
)

// HugeThreshold is the size from which a huge page wastes little enough memory.
const HugeThreshold = slabSize / 2

// Arena is a growable array of T, which must hold no pointers. The zero value is
// empty and uses no memory.
type Arena[T any] struct {
	// StartsHuge makes the first slab a huge page, as the later ones always are.
	// It suits an arena that is expected to reach HugeThreshold bytes. Set it
	// before the first Allocate.
	StartsHuge bool

	count    uint32
	capacity uint64
	// slabs has nil for the slabs that do not exist yet. It starts as firstSlabs, so that
	// reading an Arena that is not in the CPU cache takes one miss and not three.
	slabs           atomic.Pointer[[]unsafe.Pointer]
	firstSlabsSlice []unsafe.Pointer
	firstSlabs      [32]unsafe.Pointer
	mappings        [][]byte
}

// Allocate returns the reference of a new zeroed element. References are
// consecutive and start at 1, so 0 can stand for none.
func (a *Arena[T]) Allocate() uint32 {
	if uint64(a.count)+1 >= a.capacity {
		a.addSlab()
	}
	a.count++
	return a.count
}

// Get returns the element of a reference. Reference 0 is a zero element, valid
// after the first Allocate.
func (a *Arena[T]) Get(reference uint32) *T { return View[T](*a.slabs.Load()).Get(reference) }

// View holds the slabs of an Arena, for many reads of references that were received before it.
type View[T any] []unsafe.Pointer

// GetView is valid after the first Allocate.
func (a *Arena[T]) GetView() View[T] { return *a.slabs.Load() }

// Get is Arena.Get.
func (v View[T]) Get(reference uint32) *T {
	size := uint32(unsafe.Sizeof(*(*T)(nil)))
	return (*T)(unsafe.Add(v[reference/(slabSize/size)], reference%(slabSize/size)*size))
}

// Prefetch starts to load the first cache line of each element.
func (v View[T]) Prefetch(references []uint32) {
	for index := 0; index < len(references); index += 2 {
		cpu.Prefetch(unsafe.Pointer(v.Get(references[index])), unsafe.Pointer(v.Get(references[min(index+1, len(references)-1)])))
	}
}

// Count returns the number of elements. Only the allocating goroutine may call it.
func (a *Arena[T]) Count() int { return int(a.count) }

// Size returns the bytes of the elements. Only the allocating goroutine may call it.
func (a *Arena[T]) Size() int {
	var element T
	return int(a.count) * int(unsafe.Sizeof(element))
}

// Free releases the memory and invalidates all references.
func (a *Arena[T]) Free() {
	for index, mapping := range a.mappings {
		releaseSlab(mapping, a.StartsHuge || index > 0)
	}
	a.slabs.Store(nil)
	a.mappings, a.count, a.capacity = nil, 0, 0
}

func (a *Arena[T]) addSlab() {
	var element T
	a.capacity += slabSize / uint64(unsafe.Sizeof(element))
	if a.capacity > math.MaxUint32 {
		panic("arena: the element count exceeds 2^32")
	}
	mapping := acquireSlab(a.StartsHuge || len(a.mappings) > 0)
	slabs := a.slabs.Load()
	if slabs == nil {
		a.firstSlabsSlice, slabs = a.firstSlabs[:], &a.firstSlabsSlice
	} else if len(*slabs) == len(a.mappings) {
		slabs = new(slices.Concat(*slabs, make([]unsafe.Pointer, len(*slabs))))
	}
	(*slabs)[len(a.mappings)] = unsafe.Pointer(&alignSlab(mapping)[0])
	a.mappings = append(a.mappings, mapping)
	a.slabs.Store(slabs)
}
