package cell

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"panedb/internal/labelset"
)

// Numbering is an append-only list of label sets. It is safe for concurrent use.
type Numbering interface {
	// GetID returns a result of NewNumberingID, or 0 if no later table will have this Numbering.
	GetID() uint64
	GetSet(number int32) labelset.Set
}

// NewNumberingID returns a random ID, so that no other node or process has used it.
func NewNumberingID() uint64 { return max(rand.Uint64(), 1) }

// Dictionary numbers the groups of one summary on one node, and holds their labels. Tables and
// histories that share it exchange groups by number. It never drops a group, so its holder
// replaces it once most are unused. It is safe for concurrent use.
type Dictionary struct {
	id                              uint64
	labels                          labelset.List
	translationBytes, postingsBytes atomic.Int64
	// usedCount is the most groups that one table or history has had since TakeUsage.
	usedCount atomic.Int64

	// historyCount is an allocation of its own, so that the cleanup of a history does not keep the labels.
	historyCount *atomic.Int64

	mutex sync.Mutex
	// translations lists, per sender, the most recently used first.
	translations map[uint32][]*translation

	rankMutex sync.Mutex
	ranks     labelRanks

	postingsMutex sync.Mutex
	postings      map[string]*labelPostings
	selectors     weakCache[selector]
	regroupings   weakCache[regrouping]
}

// NewDictionary returns a Dictionary with no groups.
func NewDictionary() *Dictionary {
	return &Dictionary{id: NewNumberingID(), historyCount: new(atomic.Int64)}
}

// GetID implements Numbering.
func (d *Dictionary) GetID() uint64 { return d.id }

// GetSet implements Numbering.
func (d *Dictionary) GetSet(number int32) labelset.Set { return d.labels.GetView().GetSet(number) }

// CountGroups returns the number of label sets.
func (d *Dictionary) CountGroups() int { return d.labels.GetView().RowCount() }

// GetUnsharedBytes returns the approximate heap size, or 0 if the sizes of histories include it.
func (d *Dictionary) GetUnsharedBytes() int64 {
	if d.countHistories() > 0 {
		return 0
	}
	return d.getBytes()
}

func (d *Dictionary) getBytes() int64 {
	bytes := d.labels.GetBytes() + d.translationBytes.Load() + d.postingsBytes.Load()
	d.regroupings.visitValues(func(g *regrouping) {
		bytes += g.dictionary.getBytes() + 4*int64(d.CountGroups()+g.dictionary.CountGroups())
	})
	return bytes
}

// GetLongLabelBytes returns the size of the labels beyond the part that Table.Bytes counts for each group.
func (d *Dictionary) GetLongLabelBytes() int64 {
	return max(d.labels.GetBytes()-groupOverheadBytes*int64(d.CountGroups()), 0)
}

// countHistories returns the number of histories that use d and have not been collected.
func (d *Dictionary) countHistories() int { return int(d.historyCount.Load()) }

// addHistory counts h until it is collected, or until the caller calls remove. A weak pointer would not do: each
// test of one during a collection keeps its object, so a dictionary that is measured often would keep its histories.
func (d *Dictionary) addHistory(h *History) (remove func()) {
	count := d.historyCount
	count.Add(1)
	cleanup := runtime.AddCleanup(h, func(count *atomic.Int64) { count.Add(-1) }, count)
	return func() {
		cleanup.Stop()
		count.Add(-1)
	}
}

// TakeUsage returns the most groups that one table or history has had since the last call.
func (d *Dictionary) TakeUsage() (groupCount int) { return int(d.usedCount.Swap(0)) }

func (d *Dictionary) recordUsage(groupCount int) {
	for {
		previous := d.usedCount.Load()
		if int64(groupCount) <= previous || d.usedCount.CompareAndSwap(previous, int64(groupCount)) {
			return
		}
	}
}

// update calls modify with the mutex held, and publishes the groups that it adds.
func (d *Dictionary) update(modify func(*labelset.Writer)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.labels.Update(modify)
	bytes := 0
	for _, translations := range d.translations {
		for _, t := range translations {
			bytes += 4 * cap(t.numbers)
		}
	}
	d.translationBytes.Store(int64(bytes))
}

// numberGroups returns the numbers of count label sets. A set need only be valid until the next call of getSet.
func (d *Dictionary) numberGroups(count int, getSet func(index int) labelset.Set) []int32 {
	numbers := make([]int32, count)
	d.update(func(writer *labelset.Writer) {
		writer.Reserve(count - writer.CountSets())
		for i := range numbers {
			numbers[i] = writer.Insert(getSet(i))
		}
	})
	return numbers
}

// getRanks returns the label order of at least the published groups.
func (d *Dictionary) getRanks() labelRanks {
	d.rankMutex.Lock()
	defer d.rankMutex.Unlock()
	view := d.labels.GetView()
	d.ranks = d.ranks.extendTo(view.RowCount(), view.GetSet)
	return d.ranks
}
