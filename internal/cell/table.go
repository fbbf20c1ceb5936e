package cell

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/exactsum"
	"panedb/internal/labelset"
	"panedb/internal/matrix"
)

// Table is an array of cells with one row per group and one column per step.
// Groups are numbered from 0 in the order of their creation. Two groups may
// have equal labels; Merge and Finalize treat them as one.
//
// Methods that only read a Table are safe for concurrent use.
type Table struct {
	spec  Spec
	steps matrix.Steps
	cells pagedRows

	// A table without a numbering has the labels of its groups in groups.
	groups []labels.Labels
	// Group extends labelIndex on demand, to indexedLabelCount groups.
	labelIndex        labelIndex
	indexedLabelCount int

	// A table with a numbering has the numbers of its groups in numbers.
	numbering   Numbering
	numberingID uint64
	numbers     []int32
	// addNumbers extends numberIndex on demand, to indexedNumberCount groups. It has a number's group plus one.
	numberIndex        []int32
	indexedNumberCount int
	// dictionary, unless it is nil, is the numbering. The groups are then distinct, and all in numberIndex.
	dictionary *Dictionary
}

// NewTable returns a table with no groups.
func NewTable(spec Spec, steps matrix.Steps) *Table {
	return &Table{spec: spec, steps: steps, cells: newPagedRows(spec, steps.Count)}
}

// NewNumberedTable returns a table with no groups, to which AppendNumber adds those of numbering.
func NewNumberedTable(spec Spec, steps matrix.Steps, numbering Numbering) *Table {
	t := NewTable(spec, steps)
	t.numbering, t.numberingID = numbering, numbering.GetID()
	return t
}

// FindPage returns the number of the page that holds a group. While no group is
// created, cells of different pages can be added to concurrently.
func (t *Table) FindPage(group int) int { return group >> t.cells.pageShift }

// Spec returns the type of the cells.
func (t *Table) Spec() Spec { return t.spec }

// Steps returns the times of the columns.
func (t *Table) Steps() matrix.Steps { return t.steps }

// GroupCount returns the number of rows.
func (t *Table) GroupCount() int { return len(t.groups) + len(t.numbers) }

// GroupLabels returns the labels of a group.
func (t *Table) GroupLabels(group int) labels.Labels { return t.getSet(group).GetLabels() }

func (t *Table) getSet(group int) labelset.Set {
	if t.numbering != nil {
		return t.numbering.GetSet(t.numbers[group])
	}
	return labelset.FromLabels(t.groups[group])
}

// groupOverheadBytes approximates the index entry of a group, and its labels of up to countedLabelBytes.
const groupOverheadBytes, countedLabelBytes = 160, 128

// CountExcessLabelBytes returns the part of a label set of plainBytes that Table.Bytes omits.
func CountExcessLabelBytes(plainBytes int) int { return max(plainBytes-countedLabelBytes, 0) }

// Bytes returns the approximate heap size.
func (t *Table) Bytes() int { return t.CellBytes() + groupOverheadBytes*t.GroupCount() }

// CellBytes returns the part of Bytes that is proportional to the number of steps.
func (t *Table) CellBytes() int { return t.cells.getBytes() }

// Group returns the group with the given labels, and creates it if necessary.
// In a Rows table, create a group only for a series that has a point.
func (t *Table) Group(set labels.Labels) int {
	for ; t.indexedLabelCount < t.GroupCount(); t.indexedLabelCount++ {
		t.labelIndex.findOrInsert(t.GroupLabels(t.indexedLabelCount), t.indexedLabelCount, t.GroupLabels)
	}
	group := t.labelIndex.findOrInsert(set, t.GroupCount(), t.GroupLabels)
	if group == t.GroupCount() {
		t.AppendGroups(set)
		t.indexedLabelCount++
	}
	return group
}

// AppendGroups creates one group per label set, with no lookup, and returns
// the index of the first. A numbered table loses its numbering.
func (t *Table) AppendGroups(sets ...labels.Labels) int {
	if t.numbering != nil {
		for _, number := range t.numbers {
			t.groups = append(t.groups, t.numbering.GetSet(number).GetLabels())
		}
		t.numbering, t.numberingID, t.numbers, t.numberIndex, t.dictionary = nil, 0, nil, nil, nil
	}
	first := len(t.groups)
	t.groups = append(t.groups, sets...)
	t.cells.growByPages(len(t.groups))
	return first
}

// AppendNumber creates a group of a numbered table, with no lookup.
func (t *Table) AppendNumber(number int32) (group int) {
	if len(t.numbers) == cap(t.numbers) {
		t.numbers = slices.Grow(t.numbers, len(t.numbers)+1)
	}
	t.numbers = append(t.numbers, number)
	t.cells.growByPages(len(t.numbers))
	return len(t.numbers) - 1
}

// ReserveGroups allocates room for groupCount groups of a numbered table.
func (t *Table) ReserveGroups(groupCount int) {
	t.numbers = slices.Grow(t.numbers, max(groupCount-len(t.numbers), 0))
	t.cells.growTo(groupCount)
}

// AddChurnMargin returns groupCount and room for the groups that churn soon adds. Without it, the first would copy an array of all.
func AddChurnMargin(groupCount int) int { return groupCount + groupCount/32 }

// addNumbers creates a group for each number that has none, in their order.
func (t *Table) addNumbers(numbers []int32) {
	if t.dictionary != nil && t.numberIndex == nil && t.steps.Count <= maxUnpagedLength {
		// The replies of all nodes together probably have most groups of the dictionary.
		count := AddChurnMargin(t.dictionary.CountGroups())
		t.ReserveGroups(min(count, 4*len(numbers)))
		if count <= 4*len(numbers) {
			t.numberIndex = make([]int32, 0, count)
		}
	}
	unindexed, indexLength := t.numbers[t.indexedNumberCount:], 0
	for _, list := range [...][]int32{unindexed, numbers} {
		if len(list) > 0 {
			indexLength = max(indexLength, int(slices.Max(list))+1)
		}
	}
	t.numberIndex = ensureLength(t.numberIndex, indexLength)
	for i, number := range unindexed {
		t.numberIndex[number] = int32(t.indexedNumberCount + i + 1)
	}
	for _, number := range numbers {
		if t.numberIndex[number] == 0 {
			t.numbers = append(t.numbers, number)
			t.numberIndex[number] = int32(len(t.numbers))
		}
	}
	t.indexedNumberCount = len(t.numbers)
	t.cells.growTo(len(t.numbers))
}

// findNumber returns the group of a number as of the last addNumbers, or -1.
func (t *Table) findNumber(number int32) int {
	if int(number) >= len(t.numberIndex) {
		return -1
	}
	return int(t.numberIndex[number]) - 1
}

// AddRange adds one series to a group: values[i] to the cell of step firstStep+i, unless
// it is matrix.Absent. TopK and BottomK tables use AddRankedRange instead.
func (t *Table) AddRange(group, firstStep int, values []float64) {
	page, first := t.cells.locate(group)
	page.addRange(first+firstStep, values)
}

// AddRows adds len(groups) series of stepCount values each, in row-major order,
// at the steps from firstStep on. It skips a series whose group is negative.
func (t *Table) AddRows(groups []int32, firstStep, stepCount int, values []float64) {
	if stepCount == 1 && len(t.cells.pages) == 1 {
		t.AddColumn(firstStep, groups, values)
		return
	}
	for row, group := range groups {
		if group >= 0 {
			t.AddRange(int(group), firstStep, values[row*stepCount:(row+1)*stepCount])
		}
	}
}

// AddGroupRows is AddRows for some rows of values, all of one group of a Sum table.
func (t *Table) AddGroupRows(group int, rows []int32, firstStep, stepCount int, values []float64) {
	page, first := t.cells.locate(group)
	page.(*sumStorage).sums.AddRows(first+firstStep, values, stepCount, rows)
}

// Add is AddRow for a single step.
func (t *Table) Add(group, step int, value float64) {
	t.AddColumn(step, []int32{int32(group)}, []float64{value})
}

// AddColumn adds many series at one step: values[i] to groups[i], unless the
// value is matrix.Absent or the group is negative.
func (t *Table) AddColumn(step int, groups []int32, values []float64) {
	values, stride := values[:len(groups)], t.steps.Count
	if len(t.cells.pages) > 1 {
		t.AddRows(groups, step, 1, values)
		return
	}
	switch cells := t.cells.pages[0].(type) {
	case *sumStorage:
		cells.sums.AddScattered(step, stride, groups, values)
	case *countStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	case *extremeStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	case *rowStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	case *sketchStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	case *rankStorage:
		addColumn(groups, step, stride, func(index, i int) { cells.addRange(index, values[i:i+1]) })
	}
}

// addColumn is inlined into each case of AddColumn, which makes the calls to
// addRange direct and keeps their arguments off the heap.
func addColumn(groups []int32, step, stride int, add func(index, i int)) {
	for i, group := range groups {
		if group >= 0 {
			add(int(group)*stride+step, i)
		}
	}
}

// AddSamples adds the raw samples of one series and window to one cell, with
// no intermediate rounding. In a Sum table they count as one contribution. The
// samples must not include stale markers.
func (t *Table) AddSamples(group, step int, samples []float64) {
	page, first := t.cells.locate(group)
	index := first + step
	switch cells := page.(type) {
	case *sketchStorage:
		cells.setSketch(index, cells.sketches[index].Add(samples...))
	case *sumStorage:
		if len(samples) > 0 {
			var sum exactsum.Sum
			sum.AddAll(samples)
			cells.sums.AddSum(index, &sum)
		}
	default:
		for _, sample := range samples {
			t.Add(group, step, sample)
		}
	}
}

// AddSum adds an unrounded sum to one cell of a Sum table, as one contribution.
func (t *Table) AddSum(group, step int, sum *exactsum.Sum) {
	page, first := t.cells.locate(group)
	page.(*sumStorage).sums.AddSum(first+step, sum)
}

// AddFixed adds sums[i], which have the given scale, to step i of a group of a Sum table.
func (t *Table) AddFixed(group int, sums []exactsum.Fixed, scale exactsum.Scale) {
	page, first := t.cells.locate(group)
	for step, sum := range sums {
		page.(*sumStorage).sums.AddFixed(first+step, sum, scale)
	}
}

// AddHistogram adds a native histogram to one cell of a Sum table.
func (t *Table) AddHistogram(group, step int, value *histogram.FloatHistogram) {
	page, first := t.cells.locate(group)
	page.(*sumStorage).addHistogram(first+step, value)
}

// AddRankedRange is AddRange for TopK and BottomK tables. It calls getLabels, for the
// labels of the series, at most once and only if a value can enter its cell.
func (t *Table) AddRankedRange(group, firstStep int, values []float64, getLabels func() labels.Labels) {
	page, first := t.cells.locate(group)
	page.(*rankStorage).addRankedRange(first+firstStep, values, getLabels)
}

// getOccupiedRange returns the smallest range of steps that holds all
// non-empty cells of a group. The range is empty if there are none.
func (t *Table) getOccupiedRange(group int) (from, to int) {
	page, first := t.cells.locate(group)
	return findOccupiedRange(page, first, t.steps.Count)
}

// findOccupiedRange is getOccupiedRange for the count cells from the index first on.
func findOccupiedRange(page storage, first, count int) (from, to int) {
	to = count
	if counted, hasCounts := page.(countedStorage); hasCounts && count > maxUnpagedLength {
		// Over a long range with churn, most cells of a row are empty.
		counts := counted.getCounts()[first:][:count]
		for to >= 8 && [8]int32(counts[to-8:]) == [8]int32{} {
			to -= 8
		}
		for from+8 <= to && [8]int32(counts[from:]) == [8]int32{} {
			from += 8
		}
	}
	for to > from && page.isEmpty(first+to-1) {
		to--
	}
	for from < to && page.isEmpty(first+from) {
		from++
	}
	return from, to
}

// findLiveRange is findOccupiedRange, or all cells if they are too few to repay the search.
func findLiveRange(page storage, first, count int) (from, to int) {
	if count <= maxUnpagedLength {
		return 0, count
	}
	return findOccupiedRange(page, first, count)
}

// listOccupiedGroups returns the groups that have a cell, and their indexes in t.
func (t *Table) listOccupiedGroups() (groups groupList, indexes []int32) {
	indexes = make([]int32, 0, t.GroupCount())
	for group := range t.GroupCount() {
		if from, to := t.getOccupiedRange(group); from < to {
			indexes = append(indexes, int32(group))
		}
	}
	groups = groupList{len(indexes), func(i int) labelset.Set { return t.getSet(int(indexes[i])) }, t.numberingID, t.numbers}
	if len(indexes) < len(t.numbers) {
		groups.numbers = make([]int32, len(indexes))
		for i, index := range indexes {
			groups.numbers[i] = t.numbers[index]
		}
	}
	return groups, indexes
}

// getStepOffset returns the index that the first of steps has in t.
func (t *Table) getStepOffset(steps matrix.Steps) int { return t.steps.CountThrough(steps.Start - 1) }

// Merge adds the cells of other, which has the same Spec, and whose steps are
// a contiguous part of t's steps.
func (t *Table) Merge(other *Table) {
	findGroup := func(group int) int { return t.Group(other.GroupLabels(group)) }
	// Two parts of one Rows result have different rows, so they need no lookup.
	isDisjoint := t.spec.Merge == Rows && t.steps == other.steps && t.dictionary == nil
	switch hasSameNumbering := t.numbering != nil && t.numbering == other.numbering; {
	case hasSameNumbering && isDisjoint:
		t.ReserveGroups(t.GroupCount() + other.GroupCount())
		findGroup = func(group int) int { return t.AppendNumber(other.numbers[group]) }
	case hasSameNumbering:
		t.addNumbers(other.numbers)
		findGroup = func(group int) int { return t.findNumber(other.numbers[group]) }
	case isDisjoint:
		findGroup = func(group int) int { return t.AppendGroups(other.GroupLabels(group)) }
	}
	offset := t.getStepOffset(other.steps)
	for group := range other.GroupCount() {
		t.mergeRow(findGroup(group), offset, other, group)
	}
}

// mergeRow adds a row of source to a group, from firstStep on.
func (t *Table) mergeRow(group, firstStep int, source *Table, sourceGroup int) {
	page, first := t.cells.locate(group)
	sourcePage, sourceFirst := source.cells.locate(sourceGroup)
	if from, to := findLiveRange(sourcePage, sourceFirst, source.steps.Count); from < to {
		page.merge(first+firstStep+from, sourcePage, sourceFirst+from, 1, to-from)
	}
}

// MergeTables returns the merge of two tables whose steps lie on one grid.
// Either may be nil. The result may be one of them, modified.
func MergeTables(a, b *Table) *Table {
	switch {
	case a == nil || b != nil && a.steps.Count == 0:
		return b
	case b == nil || b.steps.Count == 0:
		return a
	}
	steps := a.steps.Unite(b.steps)
	if a.steps != steps {
		a, b = b, a
	}
	if a.steps != steps {
		union := NewTable(a.spec, steps)
		union.numbering, union.numberingID, union.dictionary = a.numbering, a.numberingID, a.dictionary
		union.Merge(a)
		a = union
	}
	a.Merge(b)
	return a
}
