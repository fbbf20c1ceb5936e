package operator

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/labelset"
	"panedb/internal/operator/local"
	"panedb/internal/sliceutil"
)

// getSelector returns the binding of the selector under a shape with storedNames.
func (b *binder) getSelector(group *programShape) *binding {
	index := group.inputIndexes[0]
	if input := &b.program.shapes[index]; input.Kind != local.SelectShape {
		index = input.inputIndexes[0]
	}
	return b.getBinding(index)
}

// readStoredLabels overwrites buffer with the storedNames of an input row of s. It reads no other label.
func (b *binder) readStoredLabels(buffer []labels.Label, s *programShape, inputRow int) []labels.Label {
	buffer = buffer[:0]
	position := b.getSelector(s).getPosition(inputRow)
	for _, name := range s.StoredNames {
		column := b.getLabelColumn(name)
		if value := column.Values[column.Indexes[position]]; value != "" {
			buffer = append(buffer, labels.Label{Name: name, Value: value})
		}
	}
	b.work.addLabelWork(1, storedLabelsWeight)
	return buffer
}

// storedRows is the input of a shape with storedNames, with only those labels.
type storedRows struct {
	binder *binder
	shape  *programShape
}

func (r storedRows) RowCount() int { return r.binder.getSelector(r.shape).rowCount }

func (r storedRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return r.binder.readStoredLabels(buffer, r.shape, row)
}

// hashStoredLabels sets b.hashes for a group whose labels are those of its series.
// The hash of a row is the sum of the hashes of its labels.
func (b *binder) hashStoredLabels(group *programShape) {
	selector := b.getSelector(group)
	clear(b.hashes)
	for _, name := range group.StoredNames {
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

// bindGroups numbers the rows of a group shape in its current dictionary. The binding has an error if the labels do not fit the memory.
func (b *binder) bindGroups(shapeIndex int) *binding {
	s := &b.program.shapes[shapeIndex]
	old, bound := b.bindings[s.slot], &binding{rowCount: b.getBinding(s.inputIndexes[0]).rowCount, dictionary: s.dictionary}
	b.bindings[s.slot] = bound // readLabels needs it
	b.hashes, b.numbers = sliceutil.Resize(b.hashes, bound.rowCount), sliceutil.Resize(b.numbers, bound.rowCount)
	encodeLabels := func(row int32) ([]byte, error) { return b.encodeLabels(shapeIndex, int(row)) }
	if old != nil {
		// A binding of a replaced dictionary spares reading the series.
		b.addedBytes -= old.measureBytes()
		hashes, oldNumbers := old.dictionary.ListHashes(), b.widenNumbers(old)
		for row, number := range oldNumbers {
			b.hashes[row] = hashes[number]
		}
		encodeLabels = func(row int32) ([]byte, error) {
			b.encodedLabels = old.dictionary.GetSet(oldNumbers[row]).AppendPlain(b.encodedLabels[:0])
			return b.encodedLabels, b.job.reserveLabels(len(b.encodedLabels))
		}
	} else {
		b.hashGroups(shapeIndex)
	}
	addedBytes, err := s.dictionary.NumberGroups(b.numbers, b.hashes, &b.groupBuffers, encodeLabels)
	b.addedGroupBytes += addedBytes
	if err != nil {
		return &binding{err: err}
	}
	b.work.addLabelWork(bound.rowCount, labelColumnWeight)
	if bound.rowCount == 0 || slices.Max(b.numbers) > math.MaxUint16 {
		bound.indexes = slices.Clone(b.numbers)
		return bound
	}
	bound.narrowNumbers = make([]uint16, bound.rowCount)
	for row, number := range b.numbers {
		bound.narrowNumbers[row] = uint16(number)
	}
	return bound
}

func (b *binder) hashGroups(shapeIndex int) {
	if s := &b.program.shapes[shapeIndex]; s.StoredNames != nil {
		b.hashStoredLabels(s)
		return
	}
	defer b.expectLabelReads(b.expectLabelReads(len(b.hashes)))
	for row := range b.hashes {
		b.buffer = b.readLabels(b.buffer, shapeIndex, row)
		b.hashes[row] = b.hasher.Hash(b.buffer)
	}
}

// encodeLabels returns the labels.Labels.Bytes of a row, valid until the next call.
func (b *binder) encodeLabels(shapeIndex, row int) ([]byte, error) {
	b.buffer = b.readLabels(b.buffer, shapeIndex, row)
	b.encodedLabels = labelset.AppendPlainLabels(b.encodedLabels[:0], b.buffer)
	b.work.addLabelWork(1, newGroupWeight)
	return b.encodedLabels, b.job.reserveLabels(len(b.encodedLabels))
}

// getGroupNumbers returns each row's number in the dictionary of a group shape. The
// result is valid until the next call, or the next group is bound.
func (b *binder) getGroupNumbers(shapeIndex int) []int32 {
	return b.widenNumbers(b.getBinding(shapeIndex))
}

func (b *binder) widenNumbers(bound *binding) []int32 {
	if bound.narrowNumbers == nil {
		return bound.indexes
	}
	b.numbers = sliceutil.Resize(b.numbers, bound.rowCount)
	for row, number := range bound.narrowNumbers {
		b.numbers[row] = int32(number)
	}
	return b.numbers
}

func (b *binder) bindResults(s *programShape) *binding {
	if old := b.bindings[s.slot]; old != nil {
		b.addedBytes -= old.measureBytes()
	}
	rowCount := b.getBinding(s.inputIndexes[0]).rowCount
	return &binding{rowCount: rowCount, indexes: make([]int32, rowCount), dictionary: s.dictionary}
}

// numberResults returns, by row of a resultShape, the number in its dictionary plus one. It sets
// those of rows, whose labels it adds to the dictionary at their first use.
func (b *binder) numberResults(shapeIndex int, rows []int32) ([]int32, error) {
	bound := b.getBinding(shapeIndex)
	b.newRows = b.newRows[:0]
	for _, row := range rows {
		if bound.indexes[row] == 0 {
			b.newRows = append(b.newRows, row)
		}
	}
	if len(b.newRows) == 0 {
		return bound.indexes, nil
	}
	defer b.expectLabelReads(b.expectLabelReads(len(b.newRows)))
	b.hashes, b.numbers = sliceutil.Resize(b.hashes, bound.rowCount), sliceutil.Resize(b.numbers, bound.rowCount)
	addedBytes, err := bound.dictionary.AddGroups(b.numbers, b.hashes, b.newRows, &b.groupBuffers, func(row int32) ([]byte, error) {
		encoded, err := b.encodeLabels(shapeIndex, int(row))
		b.hashes[row] = xxh3.Hash128(encoded)
		return encoded, err
	})
	b.addedGroupBytes += addedBytes
	if err != nil {
		return nil, err
	}
	for _, row := range b.newRows {
		bound.indexes[row] = b.numbers[row] + 1
	}
	return bound.indexes, nil
}
