package operator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/budget"
	"panedb/internal/operator/local"
	"panedb/internal/store"
)

const (
	sweepInterval = 20 * time.Second
	// idleTimeout is how long an unused family, layout or shape is kept. It exceeds
	// 5 minutes, which is a common interval of rules with long windows.
	idleTimeout = 6 * time.Minute
	// What has been used at shorter intervals is kept for idleIntervalCount of them, and at least minIdleTimeout.
	idleIntervalCount, minIdleTimeout = 4, 90 * time.Second
	// Uses within minUseInterval of each other belong to one pane close.
	minUseInterval = 5 * time.Second
)

// usage records when something cached was used.
type usage struct {
	lastUsed        time.Time
	longestInterval time.Duration
}

func (u *usage) recordUse(now time.Time) {
	if !u.lastUsed.IsZero() {
		u.longestInterval = max(u.longestInterval, now.Sub(u.lastUsed))
	}
	u.lastUsed = now
}

func (u *usage) isIdle(now time.Time) bool {
	timeout := idleTimeout
	if u.longestInterval > minUseInterval {
		timeout = min(max(idleIntervalCount*u.longestInterval, minIdleTimeout), idleTimeout)
	}
	return now.Sub(u.lastUsed) > timeout
}

// bindingCache holds the states of recurring families. While it is full it admits no
// new family, which is then bound anew on every call.
type bindingCache struct {
	limit  int64
	memory *budget.Budget
	// account holds all bytes, of which lookaheadBytes are a part. Each sweep measures
	// both, and additions in between increase them.
	account        *budget.Account
	lookaheadBytes atomic.Int64
	// failure is the cause of the last discard, or nil.
	failure atomic.Pointer[error]
	// sweepMutex allows one sweep at a time.
	sweepMutex sync.Mutex

	mutex    sync.Mutex
	states   map[stateKey]*familyState
	timer    *time.Timer // nil while there is nothing to sweep
	isClosed bool
}

func newBindingCache(memory *budget.Budget, limit int64) *bindingCache {
	c := &bindingCache{limit: limit, memory: memory, states: map[stateKey]*familyState{}}
	c.account = memory.NewCacheAccount("bindings-and-lookaheads", func(bytes int64) { c.sweep(time.Now(), c.account.GetUsedBytes()-bytes) })
	return c
}

// getFreeBytes lets the first third of the limit displace other caches. They fill any budget
// under overload, and pane closes without bindings would then prolong it.
func (c *bindingCache) getFreeBytes() int64 {
	usedBytes := c.account.GetUsedBytes()
	guaranteedBytes := min(c.limit/3, c.memory.GetFreeBytes(budget.ClassRead)/2)
	return max(min(c.limit-usedBytes, c.account.GetFreeBytes()), guaranteedBytes-usedBytes)
}

// hasRoomForLookaheads leaves the last part of the cache to bindings, which save more time per byte.
func (c *bindingCache) hasRoomForLookaheads() bool {
	return c.getFreeBytes() > c.lookaheadBytes.Load()/4
}

func (c *bindingCache) addLookaheadBytes(bytes int64) {
	c.lookaheadBytes.Add(bytes)
	c.account.Add(bytes)
}

// acquireState returns the state for key, or nil if the cache is full. It assigns the slots of p.
func (c *bindingCache) acquireState(key stateKey, p *program) *familyState {
	c.mutex.Lock()
	state := c.states[key]
	if state == nil && !c.isClosed && c.getFreeBytes() > 0 {
		state = &familyState{layouts: map[store.InstanceID]*layout{}, slots: map[local.Identity]*shapeSlot{}}
		c.states[key] = state
	}
	if state == nil {
		c.mutex.Unlock()
		return nil
	}
	state.recordUse(time.Now())
	c.mutex.Unlock()
	state.acquireSlots(p)
	return state
}

// canShareBindings reports whether the state for key has bindings of rows, and ample room for more groupings of them.
func (c *bindingCache) canShareBindings(key stateKey, rows *local.Shape) bool {
	c.mutex.Lock()
	state := c.states[key]
	c.mutex.Unlock()
	if state == nil || c.getFreeBytes() < c.account.GetUsedBytes()/3 {
		return false
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.slots[rows.ID] != nil
}

func (c *bindingCache) releaseState(state *familyState, p *program) {
	state.releaseSlots(p)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduleSweep()
}

// scheduleSweep requires the mutex.
func (c *bindingCache) scheduleSweep() {
	if c.timer == nil && !c.isClosed {
		// The jitter keeps sweeps from coinciding with every pane close.
		c.timer = time.AfterFunc(sweepInterval+rand.N(sweepInterval), func() { c.sweep(time.Now(), c.limit) })
	}
}

// sweep removes what has expired, then the least recently used states over maxBytes.
func (c *bindingCache) sweep(now time.Time, maxBytes int64) {
	c.sweepMutex.Lock()
	defer c.sweepMutex.Unlock()
	c.mutex.Lock()
	maps.DeleteFunc(c.states, func(_ stateKey, state *familyState) bool { return state.isIdle(now) })
	states := maps.Clone(c.states)
	newestFirst := slices.SortedFunc(maps.Keys(states), func(a, b stateKey) int { return states[b].lastUsed.Compare(states[a].lastUsed) })
	c.mutex.Unlock()

	var totalBytes, totalLookaheadBytes int64
	var evicted []stateKey
	for _, key := range newestFirst {
		bytes, lookaheadBytes := states[key].sweep(now)
		if totalBytes+bytes > maxBytes {
			evicted = append(evicted, key)
		} else {
			totalBytes, totalLookaheadBytes = totalBytes+bytes, totalLookaheadBytes+lookaheadBytes
		}
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range evicted {
		delete(c.states, key)
	}
	c.stopTimer()
	if len(c.states) == 0 {
		c.clearStates()
		return
	}
	c.account.Set(totalBytes)
	c.lookaheadBytes.Store(totalLookaheadBytes)
	c.scheduleSweep()
}

// stopTimer requires the mutex.
func (c *bindingCache) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}

// clearStates requires the mutex.
func (c *bindingCache) clearStates() {
	clear(c.states)
	c.account.Set(0)
	c.lookaheadBytes.Store(0)
}

func (c *bindingCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.stopTimer()
	c.clearStates()
}
