package cell

import (
	"slices"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/wire"
)

const (
	// Groups travel as numbers if there are at least minNumberedGroups, and their numbers
	// are below maxSparsity times their count. Otherwise a translation costs more than it saves.
	minNumberedGroups, maxSparsity = 16, 32
	// maxTranslations is the number of numberings that a Dictionary remembers per sender.
	maxTranslations = 8
)

// translation maps the numbers of a sender's Numbering to those of a Dictionary, whose
// mutex guards it. An entry never changes once it is set.
type translation struct {
	numberingID uint64
	// numbers holds the dictionary's number plus one, or 0.
	numbers []int32
	// known has a bit for each number that is not 0.
	known bitset
}

type bitset []byte

func (b bitset) contains(number int32) bool {
	return int(number>>3) < len(b) && b[number>>3]>>(number&7)&1 != 0
}

func (t *translation) addNumber(foreign, number int32) {
	t.numbers, t.known = ensureLength(t.numbers, int(foreign)+1), ensureLength(t.known, int(foreign>>3)+1)
	t.numbers[foreign] = number + 1
	t.known[foreign>>3] |= 1 << (foreign & 7)
}

// ensureLength is matrix.Extend up to a length, which elements may have already.
func ensureLength[T any](elements []T, length int) []T {
	if length <= len(elements) {
		return elements
	}
	return matrix.Extend(elements, length-len(elements))
}

// Receiver takes the groups of one reply into a Dictionary.
//
// The request lists the sender's numbers that the Dictionary can translate, and the
// reply has labels only for the others. The sender keeps no state, and the Receiver keeps the
// translations that it listed, so replies may be lost, repeated or reordered, and either node may restart.
type Receiver struct {
	dictionary   *Dictionary
	sender       uint32
	translations []*translation
}

// NewReceiver returns a Receiver for a reply of the node with the ID sender.
func (d *Dictionary) NewReceiver(sender uint32) *Receiver {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Receiver{d, sender, d.translations[sender]}
}

// EncodeKnownGroups appends the request's part. r may be nil.
//
//	known = uvarint(n) n*( uint64(numbering ID) blob(a bit per number) )
func (r *Receiver) EncodeKnownGroups(encoder *wire.Encoder) {
	if r == nil {
		encoder.Count(0)
		return
	}
	r.dictionary.mutex.Lock()
	defer r.dictionary.mutex.Unlock()
	encoder.Count(len(r.translations))
	for _, t := range r.translations {
		encoder.Uint64(t.numberingID)
		encoder.Blob(t.known)
	}
}

// KnownGroups has, by numbering ID, the numbers whose labels a Receiver has. It aliases the request.
type KnownGroups map[uint64]bitset

// DecodeKnownGroups reads what EncodeKnownGroups wrote.
func DecodeKnownGroups(decoder *wire.Decoder) (known KnownGroups) {
	for range decoder.Count() {
		if known == nil {
			known = KnownGroups{}
		}
		id := decoder.Uint64()
		known[id] = decoder.Blob()
	}
	return known
}

// getTranslation returns the translation of a numbering, and makes it the sender's most recent.
// It requires the mutex of the dictionary.
func (r *Receiver) getTranslation(numberingID uint64) *translation {
	d := r.dictionary
	isSame := func(t *translation) bool { return t.numberingID == numberingID }
	current := d.translations[r.sender]
	// The translations of the request come first, since the reply relies on them.
	candidates := slices.Concat(r.translations, current, []*translation{{numberingID: numberingID}})
	found := candidates[slices.IndexFunc(candidates, isSame)]
	if len(current) == 0 || current[0] != found {
		others := slices.DeleteFunc(slices.Clone(current), isSame)
		if d.translations == nil {
			d.translations = map[uint32][]*translation{}
		}
		d.translations[r.sender] = append([]*translation{found}, others[:min(len(others), maxTranslations-1)]...)
	}
	return found
}

// groupList is the groups of a table or a matrix.
type groupList struct {
	count  int
	getSet func(index int) labelset.Set
	// numbers has count elements unless numberingID is 0.
	numberingID uint64
	numbers     []int32
}

func (g groupList) usesNumbers() bool {
	return g.numberingID != 0 && g.count >= minNumberedGroups && int(slices.Max(g.numbers)) < maxSparsity*g.count
}

// estimateBytes returns the size that the encoding seldom exceeds.
func (g groupList) estimateBytes(known KnownGroups) int {
	usesNumbers, knownNumbers, size := g.usesNumbers(), known[g.numberingID], 3*g.count
	// A measurement may read the pool, so one set stands for sampleInterval, with a margin of one.
	const sampleInterval = 8
	for i, newCount := 0, 0; i < g.count; i++ {
		if usesNumbers && knownNumbers.contains(g.numbers[i]) {
			continue
		}
		if newCount%sampleInterval == 0 {
			size += (sampleInterval + 1) * (2 + g.getSet(i).MeasurePlainBytes())
		}
		newCount++
	}
	return size
}

// encode appends the groups.
//
//	groups = uvarint(n) false n*labels
//	       | uvarint(n) true uint64(numbering ID) n*( varint(2*(number - previous number) + is new) [labels] )
func (g groupList) encode(encoder *wire.Encoder, known KnownGroups) {
	usesNumbers, knownNumbers := g.usesNumbers(), known[g.numberingID]
	encoder.Count(g.count)
	encoder.Bool(usesNumbers)
	if !usesNumbers {
		for i := range g.count {
			g.getSet(i).Encode(encoder)
		}
		return
	}
	encoder.Uint64(g.numberingID)
	previous := int32(0)
	for i, number := range g.numbers {
		if knownNumbers.contains(number) {
			encoder.Varint(2 * int64(number-previous))
		} else {
			encoder.Varint(2*int64(number-previous) + 1)
			g.getSet(i).Encode(encoder)
		}
		previous = number
	}
}

// decodeGroups reads what groupList.encode wrote. The numbers are valid unless the decoder fails.
func (r *Receiver) decodeGroups(decoder *wire.Decoder) []int32 {
	d, count := r.dictionary, decoder.Count()
	if !decoder.Bool() {
		return d.numberGroups(count, func(int) labelset.Set { return labelset.Decode(decoder) })
	}
	numbers := make([]int32, count)
	d.update(func(writer *labelset.Writer) {
		writer.Reserve(len(numbers) - writer.CountSets())
		t, foreign := r.getTranslation(decoder.Uint64()), int64(0)
		for i := range numbers {
			header := decoder.Varint()
			foreign += header >> 1
			if uint64(foreign) >= uint64(maxSparsity*count) || header&1 == 0 && !t.known.contains(int32(foreign)) {
				decoder.Failf("group %d of %d has the unknown number %d", i, count, foreign)
				return
			}
			if header&1 != 0 {
				set := labelset.Decode(decoder)
				if decoder.Err() != nil {
					return
				}
				t.addNumber(int32(foreign), writer.Insert(set))
			}
			numbers[i] = t.numbers[foreign] - 1
		}
	})
	return numbers
}

// translateGroups is decodeGroups for groups from this node.
func (r *Receiver) translateGroups(groups groupList) []int32 {
	d := r.dictionary
	if !groups.usesNumbers() {
		return d.numberGroups(groups.count, groups.getSet)
	}
	numbers := make([]int32, groups.count)
	d.update(func(writer *labelset.Writer) {
		writer.Reserve(len(numbers) - writer.CountSets())
		t := r.getTranslation(groups.numberingID)
		for i, foreign := range groups.numbers {
			if !t.known.contains(foreign) {
				t.addNumber(foreign, writer.Insert(groups.getSet(i)))
			}
			numbers[i] = t.numbers[foreign] - 1
		}
	})
	return numbers
}

// EncodeRows appends the labels of m, except for those in known, and makes room for followingBytes after them.
func EncodeRows(encoder *wire.Encoder, m *matrix.Matrix, known KnownGroups, followingBytes int) {
	groups := groupList{m.RowCount(), m.GetSet, m.Numbering, m.Numbers}
	ReserveBytes(encoder, groups.estimateBytes(known)+followingBytes)
	groups.encode(encoder, known)
}

// DecodeRows sets the numbers of m to what EncodeRows wrote, and defers its labels.
func (r *Receiver) DecodeRows(decoder *wire.Decoder, m *matrix.Matrix) {
	numbers := r.decodeGroups(decoder)
	if decoder.Err() != nil || len(numbers) == 0 {
		return
	}
	r.dictionary.recordUsage(len(numbers))
	m.Numbering, m.Numbers, m.GetDeferredSet = r.dictionary.id, numbers, r.dictionary.labels.GetView().GetSet
}

// MergeTable is MergeTables with a result in the Dictionary. total is nil or such a result. If it is nil, the
// result may share the cells of part.
func (r *Receiver) MergeTable(total, part *Table) *Table {
	if part == nil {
		return total
	}
	groups, indexes := part.listOccupiedGroups()
	numbers := r.translateGroups(groups)
	if total == nil && len(indexes) == part.GroupCount() && part.steps.Count > maxUnpagedLength {
		adopted := r.dictionary.extendTable(nil, part.spec, part.steps, nil)
		adopted.cells = part.cells
		if adopted.addNumbers(numbers); adopted.GroupCount() == len(numbers) { // The groups are distinct, and so in the same order.
			r.dictionary.recordUsage(len(numbers))
			return adopted
		}
	}
	total = r.dictionary.extendTable(total, part.spec, part.steps, numbers)
	offset := total.getStepOffset(part.steps)
	for i, index := range indexes {
		total.mergeRow(total.findNumber(numbers[i]), offset, part, int(index))
	}
	return total
}

// extendTable returns total, or a replacement, with the given steps and a group for each number.
func (d *Dictionary) extendTable(total *Table, spec Spec, steps matrix.Steps, numbers []int32) *Table {
	if total == nil || steps.Count > 0 && steps != total.steps {
		empty := NewNumberedTable(spec, steps, d)
		empty.dictionary = d
		total = MergeTables(total, empty)
	}
	total.addNumbers(numbers)
	d.recordUsage(total.GroupCount())
	return total
}

// convertTable returns the cells of table in a read-only table of d.
func (d *Dictionary) convertTable(table *Table) *Table {
	if table.dictionary == d {
		return table
	}
	unnumbered := *table
	unnumbered.numberingID = 0 // No later table would use a translation.
	return (&Receiver{dictionary: d}).MergeTable(nil, &unnumbered)
}
