package operator

import (
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/sliceutil"
)

// dictionary numbers the groups of one shape, across all partitions of the node.
type dictionary struct {
	mutex sync.Mutex
	// slots is an open-addressing table, at most half full. A lookup is one cache
	// miss that overlaps those of the next rows, where a Go map takes three in turn.
	slots  []dictionarySlot
	groups []labels.Labels // append-only
	bytes  int64
}

type dictionarySlot struct {
	hash   identity
	number int32
	isUsed bool
}

// findSlot returns the slot of hash, or the free one where it belongs.
func (d *dictionary) findSlot(hash identity) *dictionarySlot {
	for position := hash.Lo; ; position++ {
		if slot := &d.slots[position&uint64(len(d.slots)-1)]; !slot.isUsed || slot.hash == hash {
			return slot
		}
	}
}

// reserveSlot makes room for one more group.
func (d *dictionary) reserveSlot() {
	if old := d.slots; 2*len(d.groups) >= len(old) {
		d.slots = make([]dictionarySlot, max(2*len(old), 8))
		for _, slot := range old {
			if slot.isUsed {
				*d.findSlot(slot.hash) = slot
			}
		}
	}
}

func (d *dictionary) listGroups() []labels.Labels {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.groups
}

// hashStoredLabels sets b.hashes for a group whose labels are those of its series.
// The hash of a row is the sum of the hashes of its labels.
func (b *binder) hashStoredLabels(group *programShape) {
	selectorIndex := group.inputIndexes[0]
	if input := &b.program.shapes[selectorIndex]; input.kind != selectShape {
		selectorIndex = input.inputIndexes[0]
	}
	selector := b.getBinding(selectorIndex)
	clear(b.hashes)
	for _, name := range group.storedNames {
		column := b.getLabelColumn(name)
		for _, value := range column.Values[len(column.hashes):] {
			column.hashes = append(column.hashes, b.hasher.Hash([]labels.Label{{Name: name, Value: value}}))
		}
		for row := range b.hashes {
			hash := column.hashes[column.Indexes[selector.getPosition(row)]]
			b.hashes[row].Lo += hash.Lo
			b.hashes[row].Hi += hash.Hi
		}
	}
}

func (b *binder) bindGroups(shapeIndex int) *binding {
	s := &b.program.shapes[shapeIndex]
	rowCount := b.getBinding(s.inputIndexes[0]).rowCount
	bound := &binding{rowCount: rowCount}
	b.bindings[s.slot] = bound // readLabels needs it
	b.hashes = sliceutil.Resize(b.hashes, rowCount)
	if s.storedNames != nil {
		b.hashStoredLabels(s)
	} else {
		b.prefetchLabels()
		for row := range b.hashes {
			b.buffer = b.readLabels(b.buffer, shapeIndex, row)
			b.hashes[row] = b.hasher.Hash(b.buffer)
		}
	}
	b.numbers = sliceutil.Resize(b.numbers, rowCount)
	b.numberGroups(shapeIndex, b.numbers)
	b.work.addLabelWork(rowCount, labelColumnWeight)
	if rowCount == 0 || slices.Max(b.numbers) > math.MaxUint16 {
		bound.indexes = slices.Clone(b.numbers)
		return bound
	}
	bound.narrowNumbers = make([]uint16, rowCount)
	for row, number := range b.numbers {
		bound.narrowNumbers[row] = uint16(number)
	}
	return bound
}

// getGroupNumbers returns each row's number in the dictionary of a group shape. The
// result is valid until the next call, or the next group is bound.
func (b *binder) getGroupNumbers(shapeIndex int) []int32 {
	bound := b.getBinding(shapeIndex)
	if bound.narrowNumbers == nil {
		return bound.indexes
	}
	b.numbers = sliceutil.Resize(b.numbers, bound.rowCount)
	for row, number := range bound.narrowNumbers {
		b.numbers[row] = int32(number)
	}
	return b.numbers
}

// numberGroups looks up b.hashes in the dictionary of a shape, and adds the new groups.
func (b *binder) numberGroups(shapeIndex int, numbers []int32) {
	d := b.program.shapes[shapeIndex].dictionary
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reserveSlot()
	for row, hash := range b.hashes {
		slot := d.findSlot(hash)
		if slot.isUsed {
			numbers[row] = slot.number
			continue
		}
		const entryBytes = 96
		numbers[row] = int32(len(d.groups))
		*slot = dictionarySlot{hash, numbers[row], true}
		d.groups = append(d.groups, b.copyLabels(shapeIndex, row))
		d.bytes += entryBytes + int64(d.groups[numbers[row]].ByteSize())
		d.reserveSlot()
	}
}
