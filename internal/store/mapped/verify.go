package mapped

import (
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sys/unix"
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

// requirePages panics with an ErrInvalid unless the pages from first to last are intact.
func (f *File) requirePages(first, last uintptr) {
	for page := first; page <= last; page++ {
		if entry, key := f.findEntry(page); entry.Load() != key {
			if err := f.verifyPage(int(page)); err != nil {
				panic(err)
			}
			entry.Store(key)
		}
	}
}

func (f *File) verifyPage(page int) error {
	start := page << f.pageShift
	if crc32.Checksum(f.pages[start:min(start+1<<f.pageShift, len(f.pages))], castagnoli) != f.checksums[page] {
		return f.Errorf("the page at offset %d fails its checksum", start)
	}
	return nil
}

// VerifyAll verifies the whole file. It then removes the pages from the resident
// set, so that only those in use count toward it; they stay in the page cache.
func (f *File) VerifyAll() error {
	defer func() { _ = unix.Madvise(f.data, unix.MADV_DONTNEED) }() // Advice only.
	return f.CatchDamage(func() (err error) {
		for page := 0; page < len(f.checksums) && err == nil; page++ {
			err = f.verifyPage(page)
		}
		return err
	})
}
