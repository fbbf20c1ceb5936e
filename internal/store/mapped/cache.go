package mapped

import (
	"container/list"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Cache bounds the number of evictable files that are mapped. It evicts them in the order in which
// they were mapped. An evicted file keeps its addresses, so its Arrays are valid again after Map.
// They are reserved by an inaccessible mapping, which the kernel merges with its neighbors.
type Cache struct {
	maxCount int

	// mutex guards the fields below, and every change of a File's eviction state.
	mutex sync.Mutex
	files list.List // of *File
	// pinnedCount counts the open files after Pin.
	pinnedCount int
}

// NewCache returns a Cache that exceeds maxCount only by pinned files, and by those of acquired Groups.
func NewCache(maxCount int) *Cache { return &Cache{maxCount: maxCount} }

// GetProcessCache returns a Cache with a quarter of the kernel's limit. Each mapped file
// may split a reservation in two, so it leaves at least half of the limit.
var GetProcessCache = sync.OnceValue(func() *Cache {
	const defaultMaxMapCount = 65_530
	text, _ := os.ReadFile("/proc/sys/vm/max_map_count") // Other systems than Linux lack it.
	maxMapCount, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		maxMapCount = defaultMaxMapCount
	}
	return NewCache(maxMapCount / 4)
})

// Group is files that are read together. Between Acquire and Release, which may be nested
// and concurrent, none of them is evicted.
type Group struct {
	Cache *Cache
	// mutex is acquired exclusively only with TryLock.
	mutex sync.RWMutex
}

// Acquire must precede the Map of an evictable file.
func (g *Group) Acquire() { g.mutex.RLock() }

// Release follows the last read of the files that were mapped since Acquire.
func (g *Group) Release() { g.mutex.RUnlock() }

// MakeEvictable adds the file to group. From then on Map must precede its reads.
func (f *File) MakeEvictable(group *Group) {
	cache := group.Cache
	cache.mutex.Lock()
	f.group, f.element = group, cache.files.PushBack(f)
	cache.mutex.Unlock()
	cache.EvictExcessFiles()
}

// EvictExcessFiles brings the Cache within its limit, as far as the Groups allow. Each new mapping calls it.
func (c *Cache) EvictExcessFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for remaining := c.files.Len(); remaining > 0 && c.files.Len()+c.pinnedCount > c.maxCount; remaining-- {
		if file := c.files.Front().Value.(*File); file.tryEvict() {
			file.removeFromCache()
		} else {
			c.files.MoveToBack(file.element)
		}
	}
}

func (f *File) tryEvict() bool {
	if !f.group.mutex.TryLock() {
		return false
	}
	defer f.group.mutex.Unlock()
	err := f.replaceMapping(-1, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	f.isEvicted.Store(err == nil)
	return err == nil
}

func (f *File) replaceMapping(descriptor, protection, flags int) error {
	_, err := unix.MmapPtr(descriptor, 0, unsafe.Pointer(&f.data[0]), uintptr(len(f.data)), protection, flags|unix.MAP_FIXED)
	return err
}

// removeFromCache requires Cache.mutex.
func (f *File) removeFromCache() {
	if f.element != nil {
		f.group.Cache.files.Remove(f.element)
		f.element = nil
	}
}

// retryInterval separates the attempts to map a file while the process lacks descriptors or memory.
const retryInterval = 10 * time.Millisecond

// Map makes the file readable until its Group is released. Like a read, it panics with an ErrInvalid if the file is damaged.
func (f *File) Map() {
	if f.isEvicted.Load() {
		f.mapEvicted()
	}
}

func (f *File) mapEvicted() {
	if err := f.restoreMapping(); err != nil {
		panic(f.Errorf("cannot map it again: %v", err))
	}
	f.group.Cache.EvictExcessFiles()
}

// restoreMapping waits for resources, because a lack of them is no damage and no read may be skipped.
func (f *File) restoreMapping() error {
	for {
		err := f.tryRestoreMapping()
		if !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) && !errors.Is(err, unix.ENOMEM) {
			return err
		}
		time.Sleep(retryInterval)
	}
}

func (f *File) tryRestoreMapping() error {
	descriptor, err := os.Open(f.path)
	if err == nil {
		defer descriptor.Close()
	}
	cache := f.group.Cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !f.isEvicted.Load() {
		return nil // Another goroutine has mapped it, and may have deleted it after Pin.
	}
	if err == nil {
		err = f.replaceMapping(int(descriptor.Fd()), unix.PROT_READ, unix.MAP_SHARED)
	}
	if err == nil {
		f.element = cache.files.PushBack(f)
		f.isEvicted.Store(false)
	}
	return err
}

// Pin keeps an open file mapped until Close, so that it can be deleted. A file that is already missing fails at its next Map.
func (f *File) Pin() {
	if f.group == nil {
		return
	}
	f.group.Acquire()
	defer f.group.Release()
	if f.isEvicted.Load() && f.restoreMapping() != nil {
		return
	}
	cache := f.group.Cache
	cache.mutex.Lock()
	if !f.isPinned {
		f.removeFromCache()
		f.isPinned = true
		cache.pinnedCount++
	}
	cache.mutex.Unlock()
	cache.EvictExcessFiles()
}

// TryPin is Pin, unless pinned files fill the Cache.
func (f *File) TryPin() bool {
	if f.group != nil && f.group.Cache.isFullOfPins() {
		return false
	}
	f.Pin()
	return true
}

func (c *Cache) isFullOfPins() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pinnedCount > c.maxCount
}

// leaveCache precedes the unmapping of an evictable file.
func (f *File) leaveCache() {
	cache := f.group.Cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	f.removeFromCache()
	if f.isPinned {
		cache.pinnedCount--
	}
}
