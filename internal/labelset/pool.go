package labelset

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const pairChunkShift = 16

var hashSeed = maphash.MakeSeed()

// pairTable is the pairs of a pool at one time. It is immutable.
type pairTable struct {
	chunkList
	pool *pool
}

func (t *pairTable) getPair(reference uint32) string { return getFirstPair(t.getSuffix(reference - 1)) }

// maxPoolBytes is the argument of SetPoolLimit, or 0.
var maxPoolBytes atomic.Int64

// SetPoolLimit bounds the pool, which no eviction can shrink at once and which Compact copies.
// Beyond that limit, a List holds its new pairs itself, and its size includes them.
func SetPoolLimit(bytes int64) { maxPoolBytes.Store(bytes) }

// noReference stands for a pair that the pool lacks. Any other reference is a location plus one.
const noReference = 0

// pool holds each pair once. It only grows. Lookups take no lock.
type pool struct {
	// table is published before any slot that refers to its chunks.
	table atomic.Pointer[pairTable]
	// slots is an open-addressed table. A used slot has 32 bits of the hash, and then a reference.
	slots atomic.Pointer[[]atomic.Uint64]

	// isFull is never cleared, so that equal sets always have equal records.
	isFull atomic.Bool

	mutex     sync.Mutex
	pairs     chunkList
	pairCount int
}

func newPool() *pool {
	p := &pool{pairs: chunkList{shift: pairChunkShift}}
	p.table.Store(&pairTable{p.pairs, p})
	p.slots.Store(new(make([]atomic.Uint64, 8)))
	return p
}

func (p *pool) measureBytes() int64 {
	return int64(p.table.Load().totalBytes + 8*len(*p.slots.Load()))
}

// findSlot returns the slot of pair and its entry, or the free slot where it belongs and 0.
func (p *pool) findSlot(pair string, hash uint64) (slot *atomic.Uint64, entry uint64) {
	slots := *p.slots.Load()
	for position := hash; ; position++ {
		slot = &slots[position&uint64(len(slots)-1)]
		if entry = slot.Load(); entry == 0 || entry>>32 == hash && p.table.Load().getPair(uint32(entry)) == pair {
			return slot, entry
		}
	}
}

// internPair returns the reference of pair, which it copies if it is new and the pool is not full.
func (p *pool) internPair(pair string) (reference uint32) {
	hash, wasFull := maphash.String(hashSeed, pair)>>32, p.isFull.Load()
	if _, entry := p.findSlot(pair, hash); entry != 0 || wasFull {
		return uint32(entry)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if limit := maxPoolBytes.Load(); limit > 0 && p.measureBytes() > limit {
		p.isFull.Store(true)
	} else if 4*(p.pairCount+1) > 3*len(*p.slots.Load()) {
		p.growSlots()
	}
	slot, entry := p.findSlot(pair, hash)
	if entry != 0 || p.isFull.Load() {
		return uint32(entry)
	}
	data, location := p.pairs.allocate(len(pair))
	copy(data, pair)
	if len(p.pairs.chunks) != len(p.table.Load().chunks) {
		p.table.Store(&pairTable{p.pairs, p})
	}
	slot.Store(hash<<32 | uint64(location+1))
	p.pairCount++
	return location + 1
}

// growSlots requires the mutex.
func (p *pool) growSlots() {
	old := *p.slots.Load()
	slots := make([]atomic.Uint64, 2*len(old))
	for i := range old {
		entry := old[i].Load()
		for position := entry >> 32; entry != 0; position++ {
			if slot := &slots[position&uint64(len(slots)-1)]; slot.Load() == 0 {
				slot.Store(entry)
				break
			}
		}
	}
	p.slots.Store(&slots)
}
