package mapped

import (
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"panedb/internal/store/cpu"
)

// VerifiedPages remembers pages that have passed their checksum since the last Reset.
// The kernel can read a page from the disk again at any time, so a pass proves nothing
// for long. The zero value is empty. It is safe for concurrent use.
type VerifiedPages struct {
	// An entry holds File.key plus the page number, XOR the salt at the time of the pass.
	salt    atomic.Uint64
	entries [2048]atomic.Uint64
}

// Reset forgets all pages, so later reads detect any damage that exists now.
func (v *VerifiedPages) Reset() { v.salt.Store(rand.Uint64()) }

// findEntry returns the entry of a page, and the value that it has if the page is verified.
func (f *File) findEntry(page uintptr) (entry *atomic.Uint64, key uint64) {
	key = f.key + uint64(page)
	return &f.verified.entries[key%uint64(len(f.verified.entries))], key ^ f.verified.salt.Load()
}

// requirePages is verifyPages for the pages that f.verified does not hold.
func (f *File) requirePages(first, last uintptr) {
	for page := first; page <= last; page++ {
		if entry, key := f.findEntry(page); entry.Load() != key {
			f.verifyPages(page, page)
			cpu.StoreRelease(entry, key)
		}
	}
}

// verifyPages panics with an ErrInvalid unless the pages from first to last are intact.
func (f *File) verifyPages(first, last uintptr) {
	if f.pageShift == pageShift {
		first += uintptr(countIntactPages(f.pages[first*pageSize:], f.checksums[first:last+1]))
	}
	for page := int(first); page <= int(last); page++ {
		start := page << f.pageShift
		if crc32.Checksum(f.pages[start:min(start+1<<f.pageShift, len(f.pages))], castagnoli) != f.checksums[page] {
			panic(f.Errorf("the page at offset %d fails its checksum", start))
		}
	}
}

// prefetchPages starts to load what verifyPages reads, unless the file has large pages.
func (f *File) prefetchPages(first, last uintptr) {
	if f.pageShift == pageShift {
		cpu.Prefetch(unsafe.Pointer(&f.checksums[first]), unsafe.Pointer(&f.checksums[last]))
		cpu.PrefetchRange(unsafe.Pointer(&f.pages[first*pageSize]), int(last+1-first)*pageSize)
	}
}

// ReleasePages removes the pages from the resident set and the page tables. They stay in the page cache.
func (f *File) ReleasePages() {
	_ = unix.Madvise(f.data, unix.MADV_DONTNEED) // Advice only.
}

// VerifyAll verifies the whole file, and then releases its pages.
func (f *File) VerifyAll() error {
	defer f.ReleasePages()
	return f.CatchDamage(func() error {
		f.Map()
		f.verifyPages(0, uintptr(len(f.checksums)-1))
		return nil
	})
}
