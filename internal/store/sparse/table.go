// Package sparse implements a table of pages by 64-bit page number. Its size follows the pages
// that exist, and not their numbers, so it suits state that is indexed by series ID.
package sparse

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
)

// Table is a hash table with linear probing. The zero value is empty. One goroutine at a time
// may change it, while any others call Find and All without a lock.
type Table[Page any] struct {
	// slots is nil, or at most half full.
	slots atomic.Pointer[[]slot[Page]]
	// changeCount is incremented after each change of slots.
	changeCount atomic.Uint64
	sorted      atomic.Pointer[sortedEntries[Page]]
	pageCount   int
}

// slot is empty while page is nil. number is written before page, and neither changes afterwards.
type slot[Page any] struct {
	number uint64
	page   atomic.Pointer[Page]
}

type entry[Page any] struct {
	number uint64
	page   *Page
}

// sortedEntries caches the pages of a Table, as of changeCount or later.
type sortedEntries[Page any] struct {
	changeCount uint64
	entries     []entry[Page]
}

// getFirstIndex multiplies by 2^64 divided by the golden ratio, so that consecutive numbers do not collide.
func getFirstIndex(number uint64, slotCount int) int {
	index, _ := bits.Mul64(number*0x9e3779b97f4a7c15, uint64(slotCount))
	return int(index)
}

// Find returns the page with number, or nil.
func (t *Table[Page]) Find(number uint64) *Page {
	loaded := t.slots.Load()
	if loaded == nil {
		return nil
	}
	slots := *loaded
	for index := getFirstIndex(number, len(slots)); ; index = (index + 1) & (len(slots) - 1) {
		if page := slots[index].page.Load(); page == nil || slots[index].number == number {
			return page
		}
	}
}

// GetOrCreate returns the page with number, which it first allocates if needed.
func (t *Table[Page]) GetOrCreate(number uint64) *Page {
	if page := t.Find(number); page != nil {
		return page
	}
	added := entry[Page]{number, new(Page)}
	if slots := t.slots.Load(); slots == nil || 2*(t.pageCount+1) > len(*slots) {
		t.replaceEntries(append(t.listEntries(), added))
	} else {
		insertEntry(*slots, added)
		t.pageCount++
		t.changeCount.Add(1)
	}
	return added.page
}

// DeleteFunc removes the pages for which isDeleted returns true. It visits them in ascending order.
func (t *Table[Page]) DeleteFunc(isDeleted func(number uint64, page *Page) bool) {
	var numbers []uint64
	for number, page := range t.All {
		if isDeleted(number, page) {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) > 0 {
		t.replaceEntries(slices.DeleteFunc(t.listEntries(), func(e entry[Page]) bool {
			_, found := slices.BinarySearch(numbers, e.number)
			return found
		}))
	}
}

// Clear removes all pages.
func (t *Table[Page]) Clear() {
	if t.pageCount > 0 {
		t.replaceEntries(nil)
	}
}

// CountPages returns the number of pages. Only the goroutine that changes t may call it.
func (t *Table[Page]) CountPages() int { return t.pageCount }

// All iterates over the pages that exist at the call, in ascending order of their numbers.
func (t *Table[Page]) All(yield func(number uint64, page *Page) bool) {
	sorted, changeCount := t.sorted.Load(), t.changeCount.Load()
	if sorted == nil || sorted.changeCount != changeCount {
		sorted = &sortedEntries[Page]{changeCount, t.listEntries()}
		slices.SortFunc(sorted.entries, func(a, b entry[Page]) int { return cmp.Compare(a.number, b.number) })
		t.sorted.Store(sorted)
	}
	for _, next := range sorted.entries {
		if !yield(next.number, next.page) {
			return
		}
	}
}

func (t *Table[Page]) listEntries() []entry[Page] {
	slots := t.slots.Load()
	if slots == nil {
		return nil
	}
	entries := make([]entry[Page], 0, len(*slots)/2+1)
	for index := range *slots {
		if page := (*slots)[index].page.Load(); page != nil {
			entries = append(entries, entry[Page]{(*slots)[index].number, page})
		}
	}
	return entries
}

func (t *Table[Page]) replaceEntries(entries []entry[Page]) {
	slots := make([]slot[Page], 2<<bits.Len(uint(len(entries))))
	for _, next := range entries {
		insertEntry(slots, next)
	}
	t.slots.Store(&slots)
	t.pageCount = len(entries)
	t.changeCount.Add(1)
}

func insertEntry[Page any](slots []slot[Page], added entry[Page]) {
	index := getFirstIndex(added.number, len(slots))
	for slots[index].page.Load() != nil {
		index = (index + 1) & (len(slots) - 1)
	}
	slots[index].number = added.number
	slots[index].page.Store(added.page)
}
