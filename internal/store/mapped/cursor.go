package mapped

import "unsafe"

// Cursor reads an Array mostly in ascending order, for one goroutine. It remembers the
// consecutive pages that it has verified last, and does not use VerifiedPages.
type Cursor[T any] struct {
	data                 *Array[T]
	verified, prefetched elementRange
}

// elementRange is the elements [start, end) that some consecutive pages hold completely.
type elementRange struct{ start, end int }

// NewCursor returns a Cursor that has verified nothing.
func NewCursor[T any](data *Array[T]) Cursor[T] { return Cursor[T]{data: data} }

// Slice returns the verified elements [start, end).
func (c *Cursor[T]) Slice(start, end int) []T {
	c.Verify(start, end)
	return c.data.Unverified[start:end]
}

// Verify is Slice without a result.
func (c *Cursor[T]) Verify(start, end int) {
	if start < c.verified.start || end > c.verified.end {
		c.verifyPages(start, end)
	}
}

func (c *Cursor[T]) verifyPages(start, end int) {
	if len(c.data.Unverified[start:end]) > 0 && c.data.file != nil {
		extended, first, last := c.data.extendRange(c.verified, start, end)
		c.data.file.verifyPages(first, last)
		c.verified = extended
	}
}

// Prefetch starts to load what Slice(start, end) reads. The range need not be valid.
func (c *Cursor[T]) Prefetch(start, end int) {
	if start < c.prefetched.start || end > c.prefetched.end {
		c.prefetchPages(start, end)
	}
}

func (c *Cursor[T]) prefetchPages(start, end int) {
	end = min(end, c.data.Len())
	if start >= 0 && start < end && c.data.file != nil {
		var first, last uintptr
		c.prefetched, first, last = c.data.extendRange(c.prefetched, start, end)
		c.data.file.prefetchPages(first, last)
	}
}

// extendRange returns a range that covers the elements [start, end), and includes covered if
// it can. The pages from first to last are those that it adds.
func (a *Array[T]) extendRange(covered elementRange, start, end int) (_ elementRange, first, last uintptr) {
	size, shift := int(unsafe.Sizeof(a.Unverified[0])), a.file.pageShift&63
	if start >= covered.start && start <= covered.end {
		first, last = a.findPages(covered.end, end)
	} else {
		first, last = a.findPages(start, end)
		covered.start = (int(first<<shift-a.offset) + size - 1) / size
	}
	covered.end = min(int((last+1)<<shift-a.offset)/size, a.Len())
	return covered, first, last
}
