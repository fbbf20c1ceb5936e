package compiler

import "sync"

// Cache is a bounded map that is safe for concurrent use. It keeps two
// generations: when the new one holds half the capacity, the old one is
// dropped, so an entry survives as long as it is read once per generation.
type Cache[K comparable, V any] struct {
	mutex             sync.RWMutex
	current, previous map[K]cacheEntry[V]
	size, capacity    int
}

type cacheEntry[V any] struct {
	value V
	size  int
}

// NewCache returns a cache whose entries' sizes add up to about capacity.
func NewCache[K comparable, V any](capacity int) *Cache[K, V] {
	return &Cache[K, V]{current: map[K]cacheEntry[V]{}, capacity: capacity}
}

// Get returns the value of key.
func (c *Cache[K, V]) Get(key K) (value V, found bool) {
	c.mutex.RLock()
	entry, isCurrent := c.current[key]
	if !isCurrent {
		entry, found = c.previous[key]
	}
	c.mutex.RUnlock()
	if found {
		c.Put(key, entry.value, entry.size)
	}
	return entry.value, isCurrent || found
}

// Put sets the value of key, and counts size towards the capacity.
func (c *Cache[K, V]) Put(key K, value V, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.size+size > c.capacity/2 {
		c.previous, c.current, c.size = c.current, map[K]cacheEntry[V]{}, 0
	}
	c.size += size - c.current[key].size
	c.current[key] = cacheEntry[V]{value, size}
}
