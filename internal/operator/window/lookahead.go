package window

import (
	"cmp"
	"slices"
	"unsafe"
)

// MaxLookaheadWidth bounds the widths of a Lookahead, and the time that it serves.
// It stores their sum in 32 bits.
const MaxLookaheadWidth = 1<<30 - 1

// LookaheadKind is a set of functions that one Lookahead can serve.
type LookaheadKind uint8

// The kinds.
const (
	NoLookahead LookaheadKind = iota
	counterKind
	sumKind
	minimumKind
	maximumKind
	LookaheadKindCount
)

// GetLookaheadKind returns the kind of Lookahead that can serve s.
func (s Spec) GetLookaheadKind() LookaheadKind {
	if s.Width > MaxLookaheadWidth {
		return NoLookahead
	}
	switch s.Function {
	case Rate, Increase:
		return counterKind
	case Sum, Average, Count:
		return sumKind
	case Minimum:
		return minimumKind
	case Maximum:
		return maximumKind
	}
	return NoLookahead
}

// Lookahead holds what the windows that end within the next few panes need from
// the samples of some series, its rows. The start of a long window at a future step
// is already in the past, so one scan of the whole window serves all those steps.
// It keeps the samples that can be the first or the last of a window, and each later
// step adds only its new samples.
type Lookahead struct {
	kind   LookaheadKind
	widths []int64
	// It has the samples up to through, and serves windows that end up to lastEnd.
	through, lastEnd int64
	// runs covers all rows, in order.
	runs   []run
	memory slab
}

type runState uint8

const (
	// staleRun must be recorded again.
	staleRun runState = iota
	recordedRun
	// unsupportedRun has native histograms, or sums that do not fit two words.
	unsupportedRun
)

// maxRunLength bounds the rows that one late sample makes stale.
const maxRunLength = 256

// run is consecutive rows with the same timestamps, such as the series of one scrape.
type run struct {
	firstRow, rowCount int
	state              runState
	// It was recorded at epoch, and serves the windows that end from firstEnd on.
	epoch    uint64
	firstEnd int64
	// samples lists the kept samples. The first pastCount are at or before firstEnd.
	// The last of those and all later ones are kept.
	samples   []keptSample
	pastCount int
	// values has, by kept sample and row, the value of a counter. The other kinds
	// have the aggregate from that sample up to firstEnd, and values only after it.
	// A sum takes two columns, for its two words.
	values packedValues
	// resets is in time order within each row.
	resets []counterReset
}

func (r *run) getEndRow() int { return r.firstRow + r.rowCount }

// keptSample has Lookahead.lastEnd minus a timestamp, and the number of earlier
// samples, kept or not.
type keptSample struct{ age, ordinal int32 }

// counterReset is a sample that is below its predecessor. row is relative to the run.
type counterReset struct {
	row, ordinal int32
	previous     float64
}

// NewLookahead returns a Lookahead that must be restarted before its first update.
func NewLookahead(kind LookaheadKind, rowCount int) *Lookahead {
	return &Lookahead{kind: kind, runs: []run{{rowCount: rowCount}}}
}

// Restart makes every row stale, and sets the widths and the last window end to serve.
func (l *Lookahead) Restart(widths []int64, lastEnd int64) {
	l.widths, l.through, l.lastEnd = widths, lastEnd-MaxLookaheadWidth, lastEnd
	slices.Sort(l.widths)
	l.memory.reset()
	for i := range l.runs {
		l.runs[i].state = staleRun
	}
}

// GetKind returns the argument of NewLookahead.
func (l *Lookahead) GetKind() LookaheadKind { return l.kind }

// GetRange returns the time up to which l has samples, and the last window end that it serves.
func (l *Lookahead) GetRange() (through, lastEnd int64) { return l.through, l.lastEnd }

// CountRuns returns the number of sets of consecutive rows with equal timestamps.
func (l *Lookahead) CountRuns() int { return len(l.runs) }

// HasWidth reports whether l serves windows of a width.
func (l *Lookahead) HasWidth(width int64) bool { return slices.Contains(l.widths, width) }

// Invalidate marks a row whose recorded samples have changed.
func (l *Lookahead) Invalidate(row int) { l.findRun(row).state = staleRun }

func (l *Lookahead) findRun(row int) *run {
	index, _ := slices.BinarySearchFunc(l.runs, row+1, func(r run, endRow int) int { return cmp.Compare(r.getEndRow(), endRow) })
	return &l.runs[index]
}

// Bytes returns the size of the arrays.
func (l *Lookahead) Bytes() int {
	total := 8*len(l.memory.words) + cap(l.runs)*int(unsafe.Sizeof(run{}))
	for i := range l.runs {
		r := &l.runs[i]
		total += measureOutside(&l.memory, r.samples) + measureOutside(&l.memory, r.resets) +
			measureOutside(&l.memory, r.values.floats) + measureOutside(&l.memory, r.values.deltas)
	}
	return total
}

// getColumnCount returns the number of columns of run.values for one row.
func (k LookaheadKind) getColumnCount() int {
	if k == sumKind {
		return 2
	}
	return 1
}

// getInversion returns the argument of encodeKey for an extreme.
func (k LookaheadKind) getInversion() int64 {
	if k == minimumKind {
		return -1
	}
	return 0
}
