package operator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/topology"
)

const (
	sweepInterval = 20 * time.Second
	// idleTimeout is how long an unused family, layout or shape is kept.
	idleTimeout = 5 * time.Minute
	// minDictionaryLifetime is the least age at which a group dictionary is built
	// anew, to drop the groups that have ended. The greatest is twice as much.
	minDictionaryLifetime = 2 * time.Hour
)

// stateKey identifies the families that can share shards.
type stateKey struct {
	bases          identity
	needsInstances bool
}

// shapeSlot is the position of one shape in the bindings of every shard.
type shapeSlot struct {
	index      int
	dictionary *dictionary // only for a groupShape
	// The slot is removed when either deadline has passed.
	idleDeadline, ageDeadline time.Time
}

// familyState is what a family keeps between calls.
type familyState struct {
	// userCount and lastUsed are guarded by bindingCache.mutex.
	userCount int
	lastUsed  time.Time
	// bytes and lookaheadBytes are as of the last sweep.
	bytes, lookaheadBytes int64

	mutex       sync.Mutex
	layouts     map[topology.PartitionID]*layout
	slots       map[identity]*shapeSlot
	freeIndexes []int
}

func (s *familyState) getLayout(partition topology.PartitionID) *layout {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.layouts[partition] == nil {
		s.layouts[partition] = &layout{}
	}
	return s.layouts[partition]
}

// assignSlots gives the shapes of a program their cached positions and dictionaries.
func (s *familyState) assignSlots(p *program, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range p.shapes {
		use := &p.shapes[i]
		slot := s.slots[use.id]
		if slot == nil {
			slot = &shapeSlot{index: len(s.slots), dictionary: use.dictionary, ageDeadline: now.Add(minDictionaryLifetime + rand.N(minDictionaryLifetime))}
			if last := len(s.freeIndexes) - 1; last >= 0 {
				slot.index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
			}
			s.slots[use.id] = slot
		}
		slot.idleDeadline = now.Add(idleTimeout)
		use.slot, use.dictionary = slot.index, slot.dictionary
	}
	p.slotCount = len(s.slots) + len(s.freeIndexes)
}

// sweep removes what has expired and sets bytes. No call may be using s.
func (s *familyState) sweep(now time.Time) {
	s.bytes, s.lookaheadBytes = 0, 0
	var freed []int
	for id, slot := range s.slots {
		if now.After(slot.idleDeadline) || slot.dictionary != nil && now.After(slot.ageDeadline) {
			freed = append(freed, slot.index)
			delete(s.slots, id)
		} else if slot.dictionary != nil {
			s.bytes += slot.dictionary.bytes
		}
	}
	s.freeIndexes = append(s.freeIndexes, freed...)
	for partition, l := range s.layouts {
		if now.Sub(l.lastUsed) > idleTimeout {
			delete(s.layouts, partition)
			continue
		}
		for _, shard := range l.sharder.shards {
			shard.removeBindings(freed)
			shard.lookaheads = slices.DeleteFunc(shard.lookaheads, func(cached *cachedLookahead) bool { return now.Sub(cached.lastUsed) > lookaheadIdleTimeout })
			for _, cached := range shard.lookaheads {
				s.lookaheadBytes += cached.bytes
			}
		}
		s.bytes += l.measureBytes()
	}
}

func (s *shard) removeBindings(indexes []int) {
	for _, index := range indexes {
		if index < len(s.bindings) && s.bindings[index] != nil {
			s.bytes.Add(-s.bindings[index].measureBytes())
			s.bindings[index] = nil
		}
	}
}

// bindingCache holds the states of recurring families. While it is over its
// limit it admits no new family, which is then bound anew on every call.
type bindingCache struct {
	limit int64
	// The sizes are measured by each sweep, and increased by additions in between.
	bytes, lookaheadBytes atomic.Int64
	// failure is the cause of the last discard, or nil.
	failure atomic.Pointer[error]

	mutex    sync.Mutex
	states   map[stateKey]*familyState
	timer    *time.Timer // nil while states is empty
	isClosed bool
}

func newBindingCache(limit int64) *bindingCache {
	return &bindingCache{limit: limit, states: map[stateKey]*familyState{}}
}

// acquireState returns the state for key, or nil if the cache is full.
func (c *bindingCache) acquireState(key stateKey) *familyState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.states[key]
	if state == nil {
		if c.isClosed || c.bytes.Load() >= c.limit {
			return nil
		}
		state = &familyState{layouts: map[topology.PartitionID]*layout{}, slots: map[identity]*shapeSlot{}}
		c.states[key] = state
		c.scheduleSweep()
	}
	state.userCount++
	return state
}

func (c *bindingCache) releaseState(state *familyState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state.userCount--
	state.lastUsed = time.Now()
}

func (c *bindingCache) scheduleSweep() {
	if c.timer == nil && len(c.states) > 0 {
		// The jitter keeps sweeps from coinciding with every pane close.
		c.timer = time.AfterFunc(sweepInterval+rand.N(sweepInterval), func() { c.sweep(time.Now()) })
	}
}

// sweep removes what has expired, then the least recently used states over the limit.
func (c *bindingCache) sweep(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var total int64
	for key, state := range c.states {
		if state.userCount == 0 && now.Sub(state.lastUsed) > idleTimeout {
			delete(c.states, key)
			continue
		} else if state.userCount == 0 {
			state.sweep(now)
		}
		total += state.bytes
	}
	if total > c.limit {
		total = c.evictStates(total)
	}
	c.bytes.Store(total)
	total = 0
	for _, state := range c.states {
		total += state.lookaheadBytes
	}
	c.lookaheadBytes.Store(total)
	c.stopTimer()
	c.scheduleSweep()
}

func (c *bindingCache) evictStates(total int64) (remaining int64) {
	keys := slices.SortedFunc(maps.Keys(c.states), func(a, b stateKey) int { return c.states[a].lastUsed.Compare(c.states[b].lastUsed) })
	for _, key := range keys {
		if total > c.limit {
			total -= c.states[key].bytes
			delete(c.states, key)
		}
	}
	return total
}

func (c *bindingCache) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}

func (c *bindingCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.stopTimer()
	clear(c.states)
	c.bytes.Store(0)
	c.lookaheadBytes.Store(0)
}
