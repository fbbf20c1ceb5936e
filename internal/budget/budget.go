// Package budget divides the memory of one node among its consumers.
//
// # Contract
//
// Each consumer has an Account, and reserves from it before a large allocation.
// A reservation never waits for another: it is granted or refused.
//
//   - Caches give way. Their bytes count as free for every other class, and they
//     are evicted in the background as soon as the total exceeds the limit.
//   - Reads leave a share of the limit to writes and to pane closes.
//   - One Reservation may hold at most as much as it leaves free, so large requests
//     cannot exclude small ones.
//   - Reads wait for the collector while garbage outgrows it; see HeapGuard.
//
// A nil *Budget has no limit. Every method is safe for concurrent use.
package budget

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"panedb/internal/errid"
)

// ErrExhausted refuses a reservation. A retry may succeed.
var ErrExhausted = errid.Define("memory-in-use", errid.Unavailable)

// Class selects how much of the limit an Account can use.
type Class uint8

const (
	// ClassWrite is for write requests, stored series, logs, pane closes and rules.
	// It can use the whole limit.
	ClassWrite Class = iota
	// ClassRead is for queries and their responses.
	ClassRead
	// classCache is for data that can be recomputed. See Budget.NewCacheAccount.
	classCache
)

// Reads leave 1/writeShareDivisor of the limit unused. Caches leave twice that, so
// that ordinary requests cause no eviction.
const writeShareDivisor = 10

// Budget is the memory of one node.
type Budget struct {
	// MaxQueryBytes, if positive, bounds all Reservations of ClassRead together
	// (--rebuild-memory). Set it before the first one.
	MaxQueryBytes int64
	// HeapGuard may be nil. Set it before the first Reservation.
	HeapGuard *HeapGuard

	limit int64
	// requiredBytes is held by ClassWrite and ClassRead, and cachedBytes by classCache.
	requiredBytes, cachedBytes atomic.Int64
	peakBytes                  atomic.Int64
	overheadBytes              atomic.Int64
	// queryBytes is held by the Reservations of ClassRead.
	queryBytes atomic.Int64
	isEvicting atomic.Bool

	mutex    sync.Mutex
	accounts []*Account
}

// New returns a Budget of limit bytes.
func New(limit int64) *Budget { return &Budget{limit: limit} }

const unlimitedBytes = math.MaxInt64 / 4

// GetLimit returns the size of the Budget in bytes.
func (b *Budget) GetLimit() int64 {
	if b == nil {
		return unlimitedBytes
	}
	return b.limit
}

// GetFreeBytes returns what the accounts of a class can still reserve. It is
// negative if Account.Add has exceeded the limit.
func (b *Budget) GetFreeBytes(class Class) int64 {
	if b == nil {
		return unlimitedBytes
	}
	freeBytes := b.limit - int64(class)*(b.limit/writeShareDivisor) - b.requiredBytes.Load()
	if class == classCache {
		freeBytes -= b.cachedBytes.Load() + b.overheadBytes.Load()
	}
	return freeBytes
}

// GetIdleFreeBytes is GetFreeBytes of ClassRead, as if no query were running.
func (b *Budget) GetIdleFreeBytes() int64 {
	if b == nil {
		return unlimitedBytes
	}
	return b.GetFreeBytes(ClassRead) + b.queryBytes.Load()
}

// SetOverheadBytes records memory that no consumer can free and that the limit has no allowance for: that
// of the runtime, and the page cache of recent files. Only recomputable data gives way to it: it refuses no request.
func (b *Budget) SetOverheadBytes(bytes int64) {
	b.overheadBytes.Store(bytes)
	b.checkLimit()
}

// GetOverheadBytes returns the value of SetOverheadBytes.
func (b *Budget) GetOverheadBytes() int64 {
	if b == nil {
		return 0
	}
	return b.overheadBytes.Load()
}

func (b *Budget) getUsedBytes() int64 { return b.requiredBytes.Load() + b.cachedBytes.Load() }

// TakePeakBytes returns the largest total of all accounts since the previous call.
func (b *Budget) TakePeakBytes() int64 { return b.peakBytes.Swap(b.getUsedBytes()) }

// CountRefusals returns the number of reservations that have failed.
func (b *Budget) CountRefusals() (count int64) {
	for _, account := range b.listAccounts() {
		count += account.refusalCount.Load()
	}
	return count
}

// NewAccount registers a consumer. The name labels its metrics and refusals.
func (b *Budget) NewAccount(name string, class Class) *Account {
	return b.addAccount(&Account{name: name, class: class})
}

// NewCacheAccount registers a consumer whose memory gives way to the others. evict
// must Release about that many bytes, least valuable first. It runs on a goroutine
// of its own, never inside another method, so it may take any lock.
func (b *Budget) NewCacheAccount(name string, evict func(bytes int64)) *Account {
	return b.addAccount(&Account{name: name, class: classCache, evict: evict})
}

func (b *Budget) addAccount(account *Account) *Account {
	b = cmp.Or(b, New(unlimitedBytes))
	account.budget = b
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.accounts = append(b.accounts, account)
	return account
}

func (b *Budget) listAccounts() []*Account {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.accounts)
}

// evictCaches returns the caches to their share. Each may keep an equal part of it, and
// what the smaller ones leave, so a large cache does not displace the compiled queries.
func (b *Budget) evictCaches() {
	cachedBytes := b.cachedBytes.Load()
	remainingBytes := max(cachedBytes+b.GetFreeBytes(classCache), 0)
	caches := slices.DeleteFunc(b.listAccounts(), func(account *Account) bool { return account.class != classCache })
	slices.SortFunc(caches, func(a, b *Account) int { return cmp.Compare(a.GetUsedBytes(), b.GetUsedBytes()) })
	for index, cache := range caches {
		usedBytes := cache.GetUsedBytes()
		keptBytes := min(usedBytes, remainingBytes/int64(len(caches)-index))
		if keptBytes < usedBytes {
			cache.evict(usedBytes - keptBytes)
		}
		remainingBytes -= keptBytes
	}
	b.isEvicting.Store(false)
	if b.cachedBytes.Load() < cachedBytes {
		b.checkLimit() // Other accounts may have grown meanwhile.
	}
}

// checkLimit records the peak, and starts an eviction if the total exceeds the limit.
func (b *Budget) checkLimit() {
	usedBytes := b.getUsedBytes()
	if usedBytes > b.peakBytes.Load() {
		b.peakBytes.Store(usedBytes)
	}
	if usedBytes+b.overheadBytes.Load() > b.limit && b.cachedBytes.Load() > 0 && b.isEvicting.CompareAndSwap(false, true) {
		go b.evictCaches()
	}
}
