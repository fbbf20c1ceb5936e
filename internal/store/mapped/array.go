package mapped

import (
	"encoding/binary"
	"unsafe"
)

// Array is a section of a file, as elements of a pointer-free T. Its methods panic with an
// ErrInvalid if a page fails its checksum, so the caller has one path for that and for the
// memory fault of an unreadable page. An Array with no file is an ordinary slice.
type Array[T any] struct {
	// Unverified holds the elements. It suits a search whose result is verified afterwards.
	Unverified []T
	file       *File
	offset     uintptr
}

// GetSection returns a section of file.
func GetSection[T any](file *File, index int) Array[T] {
	section := file.sections[index]
	return Array[T]{castSlice[T](file.pages[section.offset : section.offset+section.size]), file, uintptr(section.offset)}
}

// Len returns the number of elements.
func (a *Array[T]) Len() int { return len(a.Unverified) }

// Get returns one verified element.
func (a *Array[T]) Get(index int) T { return a.Slice(index, index+1)[0] }

// Slice returns the verified elements [start, end).
func (a *Array[T]) Slice(start, end int) []T {
	elements := a.Unverified[start:end]
	if f := a.file; f != nil && start < end {
		first, last := a.findPages(start, end)
		if entry, key := f.findEntry(first); first != last || entry.Load() != key {
			f.requirePages(first, last)
		}
	}
	return elements
}

// findPages returns the first and the last page of the elements [start, end), which is not empty.
func (a *Array[T]) findPages(start, end int) (first, last uintptr) {
	size, shift := unsafe.Sizeof(a.Unverified[0]), a.file.pageShift&63
	return (a.offset + uintptr(start)*size) >> shift, (a.offset + uintptr(end)*size - 1) >> shift
}

// SliceWithin is Slice for a range that may exceed the Array.
func (a *Array[T]) SliceWithin(start, end int) []T {
	return a.Slice(min(max(start, 0), a.Len()), min(end, a.Len()))
}

// GetAll returns all elements, verified.
func (a *Array[T]) GetAll() []T { return a.Slice(0, a.Len()) }

// Clone returns a verified copy that does not depend on the file.
func (a *Array[T]) Clone() Array[T] { return Array[T]{Unverified: append([]T(nil), a.GetAll()...)} }

// Prefetch starts to load what Slice(start, end) reads. The range need not be valid.
func (a *Array[T]) Prefetch(start, end int) {
	if a.file != nil && start >= 0 && start < end && end <= a.Len() {
		a.file.prefetchPages(a.findPages(start, end))
	}
}

// Prefetcher is Prefetch for many single elements. It skips the pages that it has just loaded.
type Prefetcher[T any] struct {
	Data *Array[T]
	// recentPages holds page numbers plus one.
	recentPages [16]uint32
}

// PrefetchPage starts to load the page of an element. index need not be valid.
func (p *Prefetcher[T]) PrefetchPage(index int) {
	page := uint32((p.Data.offset+uintptr(index)*unsafe.Sizeof(p.Data.Unverified[0]))/pageSize) + 1
	if recent := &p.recentPages[page%uint32(len(p.recentPages))]; *recent != page {
		*recent = page
		p.Data.Prefetch(index, index+1)
	}
}

// ReadBits returns the width bits, at most 56, at a bit offset of data. It reads 8 bytes.
func ReadBits(data []byte, offset uint64, width uint8) uint64 {
	return binary.LittleEndian.Uint64(data[offset/8:offset/8+8]) >> (offset % 8) & (1<<(width&63) - 1)
}

// SetBits is the inverse of ReadBits, for bits that are still 0.
func SetBits(data []byte, offset, value uint64) {
	word := data[offset/8:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|value<<(offset%8))
}

// NewBits returns zeroed room for bitCount bits, with the padding that ReadBits needs.
func NewBits(bitCount uint64) []byte { return make([]byte, bitCount/8+8) }

// BitWriter appends fields for ReadBits to Bytes.
type BitWriter struct {
	Bytes []byte
	// pending holds the pendingWidth bits, fewer than 8, that follow Bytes.
	pending      uint64
	pendingWidth uint8
}

// Write adds a value of width bits, at most 56.
func (w *BitWriter) Write(value uint64, width uint8) {
	word, total := w.pending|value<<(w.pendingWidth&7), w.pendingWidth+width
	w.Bytes = binary.LittleEndian.AppendUint64(w.Bytes, word)[:len(w.Bytes)+int(total/8)]
	w.pending, w.pendingWidth = word>>(total&56), total%8
}

// Finish returns Bytes with the last bits, padded to a whole byte.
func (w *BitWriter) Finish() []byte {
	w.Write(0, 7)
	return w.Bytes
}

// BitReader is ReadBits with verification, for reads that are mostly in the page of the previous one.
type BitReader struct {
	Data *Array[byte]
	// A read of 8 bytes is verified if it starts within length bytes from start.
	start, length uint64
}

// Read returns the width bits at a bit offset.
func (r *BitReader) Read(offset uint64, width uint8) uint64 {
	if offset/8-r.start >= r.length {
		r.verifyPages(int(offset / 8))
	}
	return ReadBits(r.Data.Unverified, offset, width)
}

func (r *BitReader) verifyPages(position int) {
	r.Data.Slice(position, position+8)
	base := int(r.Data.offset)
	start, end := max((base+position)&^(pageSize-1)-base, 0), ((base+position+7)|(pageSize-1))+1-base
	r.start, r.length = uint64(start), uint64(end-7-start)
}
