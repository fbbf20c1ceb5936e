package store

import (
	"panedb/internal/budget"
	"panedb/internal/store/arena"
	"panedb/internal/store/source"
)

// Memory counts what the stores of one node take from its budget, and staggers their seals.
type Memory struct {
	budget                           *budget.Budget
	heads, memtables, writers, reads *budget.Account
	seals                            sealSchedule
}

// NewMemory registers the accounts of a node's stores. limit may be nil.
func NewMemory(limit *budget.Budget) *Memory {
	return &Memory{
		budget: limit, heads: limit.NewAccount("store-heads", budget.ClassWrite),
		memtables: limit.NewAccount("store-memtables", budget.ClassWrite), writers: limit.NewAccount("store-compaction", budget.ClassWrite),
		reads: limit.NewAccount("store-histograms", budget.ClassRead),
	}
}

// loadLevel is how urgently a Store needs a checkpoint.
type loadLevel int

const (
	// levelFull asks for a checkpoint.
	levelFull loadLevel = iota
	// levelOverloaded holds back writes.
	levelOverloaded
)

// headSharePercent and memtableSharePercent are, by loadLevel, the shares of the budget that
// the heads and the memtables of all stores may take.
var headSharePercent, memtableSharePercent = [...]int64{45, 60}, [...]int64{10, 20}

func (m *Memory) exceedsShare(account *budget.Account, percent int64) bool {
	return account.GetUsedBytes() > m.budget.GetLimit()/100*percent
}

// IsTooLargeToCatchUp reports that the head or the memtable should be sealed before more of a backlog
// is applied. That allocates at many times the usual rate, so the shares are half of those of
// Overloaded. It is a writer method.
func (s *Store) IsTooLargeToCatchUp() bool {
	w, memory := &s.writer, s.options.Memory
	return w.head.GetUnsharedSize() >= s.options.MinHeadBytes && memory.exceedsShare(memory.heads, headSharePercent[levelOverloaded]/2) ||
		w.memtable.charge.Size >= s.options.MinHeadBytes && memory.exceedsShare(memory.memtables, memtableSharePercent[levelOverloaded]/2)
}

// allowsHugePages reports whether every head may start with two huge pages, whose unused part
// no account counts, within a tenth of the budget.
func (m *Memory) allowsHugePages() bool {
	m.seals.mutex.Lock()
	defer m.seals.mutex.Unlock()
	return int64(m.seals.storeCount)*4*arena.HugeThreshold <= m.budget.GetLimit()/10
}

// chargeWriter counts the buffers of a file that is being written.
func (m *Memory) chargeWriter(size int) *source.MemoryCharge {
	charge := &source.MemoryCharge{Account: m.writers}
	charge.SetSize(size)
	return charge
}

// measureRecentBytes returns the size of the index of active series, and of the blocks and archives
// that end within recentWidth of the newest block. A block that reaches further back counts in proportion.
func (v *view) measureRecentBytes() (bytes int64) {
	minTime := int64(minTimestamp)
	for _, b := range v.blocks {
		minTime = max(minTime, max(b.MaxTime, minTimestamp+recentWidth)-recentWidth)
	}
	for _, b := range v.blocks {
		if b.MaxTime >= minTime {
			bytes += int64(float64(b.File.Size()) * min((float64(b.MaxTime-minTime)+1)/(float64(b.MaxTime)-float64(b.MinTime)+1), 1))
		}
	}
	for _, active := range v.segments {
		bytes += active.File.Size()
	}
	for _, archive := range v.archives {
		if archive.MaxEndTime >= minTime {
			bytes += archive.File.Size()
		}
	}
	return bytes
}
