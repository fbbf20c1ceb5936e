package budget

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryOverheadBytes approximates the list element and the map slot of one entry.
const entryOverheadBytes = 192

// Cache is a map whose least recently used entries give way to newer ones, and to
// the other consumers of its Budget.
type Cache[Key comparable, Value any] struct {
	account  *Account
	maxBytes int64
	// idleTimeout is 0 if entries never expire.
	idleTimeout time.Duration

	mutex   sync.Mutex
	entries *simplelru.LRU[Key, *sizedValue[Value]]
}

type sizedValue[Value any] struct {
	value  Value
	bytes  int64
	usedAt time.Time
}

// NewCache returns an empty Cache that never holds more than maxBytes.
func NewCache[Key comparable, Value any](budget *Budget, name string, maxBytes int64) *Cache[Key, Value] {
	c := &Cache[Key, Value]{maxBytes: maxBytes}
	// NewLRU fails only for a size that is not positive.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, entry *sizedValue[Value]) { c.account.Release(entry.bytes) })
	c.account = budget.NewCacheAccount(name, func(bytes int64) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.shrinkTo(c.account.GetUsedBytes() - bytes)
	})
	return c
}

// WithIdleTimeout makes each Put drop the entries that have been unused for timeout. That suits values that are cheap
// to compute again and whose keys keep changing, which would otherwise fill maxBytes with garbage. Call it before any other method.
func (c *Cache[Key, Value]) WithIdleTimeout(timeout time.Duration) *Cache[Key, Value] {
	c.idleTimeout = timeout
	return c
}

// readClock returns the zero time if entries never expire.
func (c *Cache[Key, Value]) readClock() time.Time {
	if c.idleTimeout == 0 {
		return time.Time{}
	}
	return time.Now()
}

// Get returns the value of key, and marks it as recently used.
func (c *Cache[Key, Value]) Get(key Key) (value Value, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, found := c.entries.Get(key)
	if !found {
		return value, false
	}
	entry.usedAt = c.readClock()
	return entry.value, true
}

// Put replaces the value of key. bytes is the size of both. If they do not fit, the
// key has no value afterwards, and Put returns false.
func (c *Cache[Key, Value]) Put(key Key, value Value, bytes int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
	now := c.readClock()
	c.removeIdleEntries(now)
	bytes += entryOverheadBytes
	capacity := min(c.maxBytes, c.account.GetUsedBytes()+c.account.GetFreeBytes())
	if bytes > capacity {
		return false
	}
	c.shrinkTo(capacity - bytes)
	c.account.Add(bytes)
	c.entries.Add(key, &sizedValue[Value]{value, bytes, now})
	return true
}

// Remove deletes the value of key, if it has one.
func (c *Cache[Key, Value]) Remove(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
}

// removeIdleEntries requires the mutex.
func (c *Cache[Key, Value]) removeIdleEntries(now time.Time) {
	for _, oldest, found := c.entries.GetOldest(); found && now.Sub(oldest.usedAt) > c.idleTimeout; _, oldest, found = c.entries.GetOldest() {
		c.entries.RemoveOldest()
	}
}

// shrinkTo requires the mutex.
func (c *Cache[Key, Value]) shrinkTo(bytes int64) {
	for c.account.GetUsedBytes() > max(bytes, 0) {
		c.entries.RemoveOldest()
	}
}
