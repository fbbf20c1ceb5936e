package window

import (
	"slices"
	"sort"
	"unsafe"
)

// maxLookaheadWidth bounds the widths of a Lookahead, and the time that it serves, so
// that their sum fits a keptSample. It is 397 days.
const maxLookaheadWidth = 1<<(63-ordinalBits) - 1

// LookaheadKind is a set of functions that one Lookahead can serve.
type LookaheadKind uint8

// The kinds.
const (
	NoLookahead LookaheadKind = iota
	// instantKind reads the last sample, which may be a stale marker.
	instantKind
	// boundsKind reads the first and the last live sample, and their distance in samples.
	boundsKind
	// counterKind is boundsKind with resets.
	counterKind
	sumKind
	minimumKind
	maximumKind
)

// LookaheadKey is equal for the Specs that one Lookahead can serve.
type LookaheadKey struct {
	Kind LookaheadKind
	// LongWidth is the width if it exceeds MaxShortWidth, else 0.
	LongWidth int64
}

var lookaheadKinds = [StandardVariance + 1]LookaheadKind{
	Instant: instantKind, Timestamp: instantKind, Delta: boundsKind, Count: boundsKind, First: boundsKind, Last: boundsKind, Present: boundsKind,
	Rate: counterKind, Increase: counterKind, InstantRate: counterKind, InstantDelta: boundsKind,
	Sum: sumKind, Average: sumKind, Minimum: minimumKind, Maximum: maximumKind,
}

// GetLookaheadKey returns the key of the Lookahead that can serve s.
func (s Spec) GetLookaheadKey() LookaheadKey {
	switch kind := lookaheadKinds[s.Function]; {
	case kind == NoLookahead || s.Width > maxLookaheadWidth || kind == instantKind && s.Width > MaxShortWidth:
		return LookaheadKey{}
	case s.Width > MaxShortWidth:
		return LookaheadKey{kind, s.Width}
	default:
		return LookaheadKey{Kind: kind}
	}
}

// Lookahead holds what the windows that end within the next few panes need from
// the samples of some series, its rows. The start of a long window at a future step
// is already in the past, so one scan of the whole window serves all those steps.
// It keeps the samples that can be the first or the last of a window, and each later
// step adds only its new samples. long.go describes how it avoids that scan for long windows.
type Lookahead struct {
	key    LookaheadKey
	widths []int64
	// It has the samples up to through, and serves windows that end from firstEnd to lastEnd.
	firstEnd, through, lastEnd int64
	// long is used only if key.LongWidth is set.
	long digestList
	// runs covers all rows, in order.
	runs   []run
	memory slab
	// isUpdated is false if a row may have become stale since the last update, which has left bytes.
	isUpdated bool
	bytes     int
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
	// It serves the windows that end from firstEnd on.
	firstEnd int64
	// samples lists the kept samples. The first pastCount are at or before firstEnd.
	// The last of those and all later ones are kept.
	samples   sampleList
	pastCount int
	// values has, by kept sample and row, the value. Sums and extremes
	// have the aggregate from that sample up to firstEnd, and after it
	// extremes have values, and sums the total from firstEnd on. A sum takes two columns, for its two words.
	values packedValues
	// Only editExceptions gives write access. It may be nil in a stale run.
	*rowExceptions
}

// rowExceptions is what few runs have.
type rowExceptions struct {
	// resets is in time order within each row.
	resets           []counterReset
	lastResetOrdinal int32
	// endedRows ascends by row.
	endedRows []endedRow
}

func (e *rowExceptions) addReset(reset counterReset) {
	e.resets, e.lastResetOrdinal = append(e.resets, reset), max(e.lastResetOrdinal, reset.ordinal)
}

// copyTo returns a copy whose arrays are in memory.
func (e *rowExceptions) copyTo(memory *slab) *rowExceptions {
	if len(e.resets)+len(e.endedRows) == 0 {
		return &noExceptions
	}
	return &rowExceptions{
		resets: append(allocate[counterReset](memory, len(e.resets)), e.resets...), lastResetOrdinal: e.lastResetOrdinal,
		endedRows: append(allocate[endedRow](memory, len(e.endedRows)), e.endedRows...),
	}
}

var noExceptions rowExceptions

func (r *run) hasExceptions() bool { return r.rowExceptions != nil && r.rowExceptions != &noExceptions }

func (r *run) editExceptions() *rowExceptions {
	if r.rowExceptions == &noExceptions {
		r.rowExceptions = &rowExceptions{}
	}
	return r.rowExceptions
}

func (r *run) getEndRow() int { return r.firstRow + r.rowCount }

// counterReset is a sample that is below its predecessor. row is relative to the run.
type counterReset struct {
	row, ordinal int32
	previous     float64
}

// NewLookahead returns a Lookahead that must be restarted before its first update.
func NewLookahead(key LookaheadKey, rowCount int) *Lookahead {
	l := &Lookahead{key: key}
	l.ReplaceRows(slices.Repeat([]int{-1}, rowCount))
	return l
}

// ReplaceRows gives l one row for each element of sourceRows: the old row of the same
// series, or -1. It keeps their digests, and the runs that stay whole. An update must follow.
func (l *Lookahead) ReplaceRows(sourceRows []int) {
	var runs []run
	for row := 0; row < len(sourceRows); row = runs[len(runs)-1].getEndRow() {
		if kept := l.findWholeRun(sourceRows[row:]); kept != nil {
			runs = append(runs, *kept)
			runs[len(runs)-1].firstRow = row
		} else if row > 0 && runs[len(runs)-1].state == staleRun {
			runs[len(runs)-1].rowCount++
		} else {
			runs = append(runs, run{firstRow: row, rowCount: 1})
		}
	}
	l.runs, l.isUpdated = slices.Clone(runs), false
	if l.key.LongWidth == 0 {
		return
	}
	digests := make([]digest, len(sourceRows))
	for row, source := range sourceRows {
		if source >= 0 {
			digests[row] = l.long.digests[source]
		}
	}
	l.long.digests = digests
}

// findWholeRun returns the run whose rows are a prefix of sourceRows, or nil.
func (l *Lookahead) findWholeRun(sourceRows []int) *run {
	if sourceRows[0] < 0 {
		return nil
	}
	found := l.findRun(sourceRows[0])
	for offset := range found.rowCount {
		if offset == len(sourceRows) || sourceRows[offset] != found.firstRow+offset {
			return nil
		}
	}
	return found
}

// Restart makes every row stale, and sets the widths and the window ends to serve.
// cutoff is the retention cutoff of the next update.
func (l *Lookahead) Restart(widths []int64, firstEnd, lastEnd, cutoff int64) {
	l.widths, l.firstEnd, l.through, l.lastEnd = widths, firstEnd, lastEnd-maxLookaheadWidth, lastEnd
	slices.Sort(l.widths)
	l.memory.reset()
	l.isUpdated = false
	for i := range l.runs {
		l.runs[i].state = staleRun
	}
	if l.key.LongWidth > 0 {
		l.long.setTarget(l.key.LongWidth, firstEnd, lastEnd, cutoff)
	}
}

// GetKey returns the argument of NewLookahead.
func (l *Lookahead) GetKey() LookaheadKey { return l.key }

// GetRange returns the first and the last window end that l serves, and the time up to which it has samples.
func (l *Lookahead) GetRange() (firstEnd, through, lastEnd int64) {
	return l.firstEnd, l.through, l.lastEnd
}

// AllowsCutoff is false if l must be restarted for an epoch with that retention cutoff.
func (l *Lookahead) AllowsCutoff(cutoff int64) bool {
	return l.key.LongWidth == 0 || l.long.current.isVisible(cutoff)
}

// CountRuns returns the number of sets of consecutive rows with equal timestamps.
func (l *Lookahead) CountRuns() int { return len(l.runs) }

// CountStaleRows returns the number of rows that the next update records.
func (l *Lookahead) CountStaleRows() (count int) {
	for i := range l.runs {
		if l.runs[i].state == staleRun {
			count += l.runs[i].rowCount
		}
	}
	return count
}

// HasWidth reports whether l serves windows of a width.
func (l *Lookahead) HasWidth(width int64) bool { return slices.Contains(l.widths, width) }

// Invalidate says that the samples of a row have changed, from minTime on.
func (l *Lookahead) Invalidate(row int, minTime int64) {
	if minTime <= l.through {
		l.findRun(row).state, l.isUpdated = staleRun, false
	}
	if l.key.LongWidth > 0 && minTime <= l.long.current.to {
		l.long.digests[row] = digest{}
	}
}

func (l *Lookahead) findRun(row int) *run { return &l.runs[findRunIndex(l.runs, row)] }

// findRunIndex searches exponentially, since the run of row is often among the first.
func findRunIndex(runs []run, row int) int {
	end := 1
	for end < len(runs) && runs[end].firstRow <= row {
		end *= 2
	}
	start := end / 2
	return start + sort.Search(min(end, len(runs))-start, func(offset int) bool { return runs[start+offset].getEndRow() > row })
}

// Bytes returns the size of the arrays after the last update.
func (l *Lookahead) Bytes() int { return l.bytes }

// finishUpdate sets l.bytes. It first moves the arrays to one slab if many are outside, as after the first recording.
func (l *Lookahead) finishUpdate() {
	var wordCount, outsideBytes, exceptionBytes int
	for i := range l.runs {
		r := &l.runs[i]
		wordCount += countWords(r.samples.words) + countWords(r.values.data)
		outsideBytes += measureOutside(&l.memory, r.samples.words) + measureOutside(&l.memory, r.values.data)
		if r.hasExceptions() {
			wordCount, exceptionBytes = wordCount+countWords(r.resets)+countWords(r.endedRows), exceptionBytes+int(unsafe.Sizeof(noExceptions))
			outsideBytes += measureOutside(&l.memory, r.resets) + measureOutside(&l.memory, r.endedRows)
		}
	}
	const maxOutsideDivisor = 4
	if outsideBytes > 8*wordCount/maxOutsideDivisor {
		l.moveArrays(wordCount)
		outsideBytes = 0
	}
	l.isUpdated, l.bytes = true, l.long.measureBytes()+8*len(l.memory.words)+cap(l.runs)*int(unsafe.Sizeof(run{}))+outsideBytes+exceptionBytes
}

// moveArrays replaces the slab by one with all arrays, which take wordCount words.
func (l *Lookahead) moveArrays(wordCount int) {
	l.memory = slab{requestedCount: wordCount}
	l.memory.reset()
	for i := range l.runs {
		r := &l.runs[i]
		r.samples.words, r.values.data = moveArray(&l.memory, r.samples.words), moveArray(&l.memory, r.values.data)
		if r.hasExceptions() {
			r.resets, r.endedRows = moveArray(&l.memory, r.resets), moveArray(&l.memory, r.endedRows)
		}
	}
	l.memory.isSealed = true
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
