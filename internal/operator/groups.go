package operator

import (
	"sync"

	"github.com/prometheus/prometheus/model/labels"
)

// dictionary numbers the groups of one shape, across all partitions of the node.
type dictionary struct {
	mutex   sync.Mutex
	numbers map[identity]int32
	groups  []labels.Labels // append-only
	bytes   int64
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
		for _, value := range column.values[len(column.hashes):] {
			column.hashes = append(column.hashes, b.hasher.Hash([]labels.Label{{Name: name, Value: value}}))
		}
		for row := range b.hashes {
			hash := column.hashes[column.indexes[selector.getPosition(row)]]
			b.hashes[row].Lo += hash.Lo
			b.hashes[row].Hi += hash.Hi
		}
	}
}

func (b *binder) bindGroups(shapeIndex int) *binding {
	s := &b.program.shapes[shapeIndex]
	rowCount := b.getBinding(s.inputIndexes[0]).rowCount
	bound := &binding{rowCount: rowCount, indexes: make([]int32, rowCount)}
	b.bindings[s.slot] = bound // readLabels needs it
	b.hashes = resize(b.hashes, rowCount)
	if s.storedNames != nil {
		b.hashStoredLabels(s)
	} else {
		b.prefetchLabels()
		for row := range b.hashes {
			b.buffer = b.readLabels(b.buffer, shapeIndex, row)
			b.hashes[row] = b.hasher.Hash(b.buffer)
		}
	}
	b.numberGroups(shapeIndex, bound.indexes)
	return bound
}

// numberGroups looks up b.hashes in the dictionary of a shape, and adds the new groups.
func (b *binder) numberGroups(shapeIndex int, numbers []int32) {
	d := b.program.shapes[shapeIndex].dictionary
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.numbers == nil {
		d.numbers = map[identity]int32{}
	}
	// recentRows has an earlier row for some hashes, which saves most map lookups.
	var recentRows [256]int32
	for row, hash := range b.hashes {
		recent := &recentRows[uint8(hash.Lo)]
		if row > 0 && b.hashes[*recent] == hash {
			numbers[row] = numbers[*recent]
			continue
		}
		number, found := d.numbers[hash]
		if !found {
			const entryBytes = 64
			number = int32(len(d.groups))
			d.groups, d.numbers[hash] = append(d.groups, b.copyLabels(shapeIndex, row)), number
			d.bytes += entryBytes + int64(d.groups[number].ByteSize())
		}
		numbers[row], *recent = number, int32(row)
	}
}
