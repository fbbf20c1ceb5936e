package labelset

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/wire"
)

// recordChunkShift bounds the memory that one retained label set keeps alive.
const recordChunkShift = 12

// View is the sets of a List at one time. It is immutable. It keeps the whole pool of that time alive, so store a Prefix instead.
type View struct {
	// Each record is a uvarint(bytes) and a form of a Set.
	records   chunkList
	locations []uint32
	// pairs is nil in a private List.
	pairs *pairTable
}

// RowCount returns the number of sets.
func (v *View) RowCount() int { return len(v.locations) }

// GetSet returns the set with a number.
func (v *View) GetSet(number int32) Set {
	size, record := cutUvarint(v.records.getSuffix(v.locations[number]))
	return Set{record[:size], v.pairs}
}

// List numbers label sets from 0, in the order of their addition. The zero
// value is an empty, private List. It is safe for concurrent use, and must not be copied.
type List struct {
	published atomic.Pointer[View]
	bytes     atomic.Int64

	shareOnce sync.Once
	// conversionMutex allows one call of movePairs at a time.
	conversionMutex sync.Mutex

	mutex  sync.Mutex
	writer Writer
}

var emptyView View

// GetView returns the sets of the finished calls of Update.
func (l *List) GetView() *View {
	if view := l.published.Load(); view != nil {
		return view
	}
	return &emptyView
}

// Prefix is the first sets of a List. Unlike a View, it does not keep a replaced pool alive.
type Prefix struct {
	list  *List
	count int
}

// GetPrefix returns the sets of GetView.
func (l *List) GetPrefix() Prefix { return Prefix{l, l.GetView().RowCount()} }

// RowCount returns the number of sets.
func (p Prefix) RowCount() int { return p.count }

// ReadLabels is Set.ReadLabels for the set with the number row.
func (p Prefix) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return p.list.GetView().GetSet(int32(row)).ReadLabels(buffer)
}

// GetBytes returns the heap size, without the pool.
func (l *List) GetBytes() int64 { return l.bytes.Load() }

// Update calls modify with exclusive access, and publishes the sets that it adds.
func (l *List) Update(modify func(*Writer)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w := &l.writer
	modify(w)
	if w.view.RowCount() != l.GetView().RowCount() || w.pool != l.GetView().getPool() {
		if w.pool != nil {
			w.view.pairs = w.pool.table.Load()
		}
		l.published.Store(new(w.view))
	}
	l.bytes.Store(int64(w.view.records.totalBytes + 4*cap(w.view.locations) + 4*len(w.slots)))
}

func (v *View) getPool() *pool {
	if v.pairs == nil {
		return nil
	}
	return v.pairs.pool
}

// Share moves the labels to the pool. That suits a List that lasts, and whose sets are seldom needed as labels.Labels.
// It does nothing while the pool is full, since the copy would save little.
func (l *List) Share() {
	if l.GetView().pairs != nil || shared.getPool().isFull.Load() {
		return
	}
	l.shareOnce.Do(func() {
		shared.addList(l)
		l.movePairs()
	})
}

// movePairs rewrites the sets for the current pool. It blocks Update only for those that are added meanwhile.
func (l *List) movePairs() {
	l.conversionMutex.Lock()
	defer l.conversionMutex.Unlock()
	moved := Writer{pool: shared.getPool()}
	appendMissing := func(view *View) {
		moved.Reserve(view.RowCount() - moved.view.RowCount())
		for number := moved.view.RowCount(); number < view.RowCount(); number++ {
			moved.Append(view.GetSet(int32(number)))
		}
	}
	appendMissing(l.GetView())
	l.Update(func(w *Writer) {
		appendMissing(l.GetView())
		*w = moved
	})
}

// Writer adds to a List. It copies the sets that it is given.
type Writer struct {
	view View
	// pool is nil in a private List.
	pool *pool
	// slots is an open-addressed table of the first indexedCount sets, which Insert extends. A used
	// slot has the number plus one in the bits of a position, and bits of the hash above them.
	slots        []uint32
	indexedCount int
	// previous has the pairs of the last set that was converted. Consecutive sets share most of them.
	previous []pooledPair
	buffer   []byte
}

type pooledPair struct {
	pair      string
	reference uint32
}

// CountSets returns the number of sets, with those that are not published yet.
func (w *Writer) CountSets() int { return w.view.RowCount() }

// Reserve makes room for the numbers of count more sets, if that is positive.
func (w *Writer) Reserve(count int) { w.view.locations = slices.Grow(w.view.locations, max(count, 0)) }

// Append adds set even if the List has it, and returns its number.
func (w *Writer) Append(set Set) int32 { return w.appendRecord(w.convertSet(set)) }

// Insert returns the first number of set, which it adds if it is new.
func (w *Writer) Insert(set Set) int32 {
	w.extendIndex()
	record := w.convertSet(set)
	slot, tag := w.findSlot(record)
	if *slot == 0 {
		*slot = tag | uint32(w.appendRecord(record)+1)
		w.indexedCount++
	}
	return int32(*slot&uint32(len(w.slots)-1)) - 1
}

// Find is Insert for a set that the List has. It may add the labels of any set to the pool.
func (w *Writer) Find(set Set) (number int32, found bool) {
	w.extendIndex()
	slot, _ := w.findSlot(w.convertSet(set))
	return int32(*slot&uint32(len(w.slots)-1)) - 1, *slot != 0
}

// convertSet returns the form that the List stores. It is valid until the next call.
func (w *Writer) convertSet(set Set) string {
	switch {
	case set.pairs == nil && w.pool == nil, set.pairs != nil && set.pairs.pool == w.pool:
		return set.record
	case w.pool == nil:
		w.buffer = set.AppendPlain(w.buffer[:0])
		return wire.BorrowString(w.buffer)
	}
	w.buffer = w.buffer[:0]
	for i := 0; set.record != ""; i++ {
		if i == len(w.previous) {
			w.previous = append(w.previous, pooledPair{})
		}
		if pair := set.takePair(); pair != w.previous[i].pair {
			reference := w.pool.internPair(pair)
			if reference == noReference {
				w.buffer = append(append(w.buffer, noReference), pair...)
				continue
			}
			w.previous[i] = pooledPair{w.pool.table.Load().getPair(reference), reference}
		}
		w.buffer = binary.AppendUvarint(w.buffer, uint64(w.previous[i].reference))
	}
	return wire.BorrowString(w.buffer)
}

func (w *Writer) appendRecord(record string) int32 {
	w.view.records.shift = recordChunkShift
	data, location := w.view.records.allocate((bits.Len(uint(len(record))|1)+6)/7 + len(record))
	copy(data[binary.PutUvarint(data, uint64(len(record))):], record)
	w.view.locations = append(w.view.locations, location)
	return int32(len(w.view.locations) - 1)
}

// findSlot returns the slot of record, or the free one where it belongs.
func (w *Writer) findSlot(record string) (slot *uint32, tag uint32) {
	hash, mask := maphash.String(hashSeed, record), uint32(len(w.slots)-1)
	tag = uint32(hash>>32) &^ mask
	for position := uint32(hash); ; position++ {
		if slot = &w.slots[position&mask]; *slot == 0 || *slot&^mask == tag && w.view.GetSet(int32(*slot&mask)-1).record == record {
			return slot, tag
		}
	}
}

// extendIndex indexes all sets, and leaves room for one more.
func (w *Writer) extendIndex() {
	if count := w.view.RowCount() + 1; 4*count > 3*len(w.slots) {
		w.slots, w.indexedCount = make([]uint32, 1<<bits.Len(uint(max(count, cap(w.view.locations))*4/3))), 0
	}
	for ; w.indexedCount < w.view.RowCount(); w.indexedCount++ {
		if slot, tag := w.findSlot(w.view.GetSet(int32(w.indexedCount)).record); *slot == 0 {
			*slot = tag | uint32(w.indexedCount+1)
		}
	}
}
