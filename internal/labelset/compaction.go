package labelset

import (
	"slices"
	"sync"
	"time"
	"weak"
)

const (
	// minCompactedBytes is the size below which unused pairs are not worth finding.
	minCompactedBytes = 1 << 20
	// Unless the pool grows, a search for unused pairs is followed by a pause of searchDutyFactor times its duration.
	searchDutyFactor = 500
)

// registry has the current pool, and the shared Lists that have not been collected.
type registry struct {
	mutex sync.Mutex
	pool  *pool
	lists []weak.Pointer[List]

	// compactionMutex guards the size of the pool after the last search, and the time of the next.
	compactionMutex sync.Mutex
	searchedBytes   int64
	nextSearchAt    time.Time
}

var shared = registry{pool: newPool()}

func (r *registry) getPool() *pool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pool
}

func (r *registry) addList(l *List) {
	pointer := weak.Make(l)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.lists) == cap(r.lists) {
		r.lists = slices.DeleteFunc(r.lists, func(other weak.Pointer[List]) bool { return other.Value() == nil })
		r.lists = slices.Grow(r.lists, len(r.lists))
	}
	r.lists = append(r.lists, pointer)
}

// listLiveLists replaces the pool first, unless next is nil. Any List that the result lacks has the resulting pool.
func (r *registry) listLiveLists(next *pool) (lists []*List) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if next != nil {
		r.pool = next
	}
	for _, pointer := range r.lists {
		if l := pointer.Value(); l != nil {
			lists = append(lists, l)
		}
	}
	return lists
}

// GetPoolBytes returns the heap size of the pairs that all shared Lists refer to.
func GetPoolBytes() int64 { return shared.getPool().measureBytes() }

// Compact replaces the pool if a third of it is unused. A List counts until it is
// collected, so call Compact after each garbage collection. It limits its own frequency.
func Compact() {
	r := &shared
	r.compactionMutex.Lock()
	defer r.compactionMutex.Unlock()
	pairs, start := r.getPool().table.Load(), time.Now()
	poolBytes := int64(pairs.totalBytes)
	if poolBytes < minCompactedBytes || 4*poolBytes < 5*r.searchedBytes && start.Before(r.nextSearchAt) {
		return
	}
	usedBytes := measureUsedBytes(pairs, r.listLiveLists(nil))
	r.nextSearchAt = start.Add(searchDutyFactor * time.Since(start))
	if 3*usedBytes <= 2*poolBytes {
		for _, l := range r.listLiveLists(newPool()) {
			l.movePairs()
		}
	}
	r.searchedBytes = int64(r.getPool().table.Load().totalBytes)
}

// measureUsedBytes returns the size of those of pairs that lists refer to.
func measureUsedBytes(pairs *pairTable, lists []*List) (bytes int64) {
	maxReference := len(pairs.chunks) << (pairChunkShift - alignmentShift)
	isUsed := make([]uint64, maxReference/64+1)
	for _, l := range lists {
		view := l.GetView()
		for number := 0; view.getPool() == pairs.pool && number < view.RowCount(); number++ {
			for set := view.GetSet(int32(number)); set.record != ""; {
				reference := set.takeReference()
				if reference == noReference {
					set.record = set.record[len(getFirstPair(set.record)):]
				} else if int(reference) <= maxReference && isUsed[reference/64]>>(reference%64)&1 == 0 {
					isUsed[reference/64] |= 1 << (reference % 64)
					bytes += int64(alignSize(len(pairs.getPair(reference))))
				}
			}
		}
	}
	return bytes
}
