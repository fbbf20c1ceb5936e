package cell

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// member is one series in a TopK or BottomK cell.
type member struct {
	value  float64
	labels labels.Labels
}

// rankStorage holds TopK and BottomK cells. A cell is a binary heap of at most
// limit members, whose root is the member that ranks last.
type rankStorage struct {
	unpackable
	heaps [][]member
	// floors is parallel to heaps. A value cannot enter a cell if its score is
	// below the floor: the root's score if the heap is full, and NaN otherwise.
	floors   []float64
	limit    int
	isBottom bool
	// memberCapacity is the total capacity of the heaps.
	memberCapacity int
}

func (s *rankStorage) grow(count int) {
	s.heaps = append(s.heaps, make([][]member, count)...)
	s.floors = append(s.floors, slices.Repeat([]float64{math.NaN()}, count)...)
}

// getSign returns the factor that turns a value into a score, which is higher
// for a value that ranks earlier.
func (s *rankStorage) getSign() float64 {
	if s.isBottom {
		return -1
	}
	return 1
}

func (s *rankStorage) clear(from, to int) {
	for index := from; index < to; index++ {
		s.memberCapacity -= cap(s.heaps[index])
		s.heaps[index], s.floors[index] = nil, math.NaN()
	}
}

func (s *rankStorage) isEmpty(index int) bool { return len(s.heaps[index]) == 0 }

// memberBytes is the size of a member, plus a typical share of the label sets that members have in common.
const memberBytes = 64

func (s *rankStorage) getBytes() int {
	return 32*cap(s.heaps) + memberBytes*s.memberCapacity
}

// compareValues is negative if a ranks before b.
func (s *rankStorage) compareValues(a, b float64) int {
	if s.isBottom {
		return cmp.Compare(-b, -a)
	}
	return cmp.Compare(b, a)
}

// compareMembers is a total order that is negative if a ranks before b.
func (s *rankStorage) compareMembers(a, b member) int {
	if order := s.compareValues(a.value, b.value); order != 0 {
		return order
	}
	if order := labels.Compare(a.labels, b.labels); order != 0 {
		return order
	}
	return cmp.Compare(math.Float64bits(a.value), math.Float64bits(b.value))
}

// addRange adds values with no labels.
func (s *rankStorage) addRange(first int, values []float64) {
	s.addRankedRange(first, values, labels.EmptyLabels)
}

// addRankedRange adds values[i] to the cell first+i. It calls getLabels at most
// once, and only if a value can enter its cell.
func (s *rankStorage) addRankedRange(first int, values []float64, getLabels func() labels.Labels) {
	var candidate member
	hasLabels, sign, floors := false, s.getSign(), s.floors[first:][:len(values)]
	for i, value := range values {
		if sign*value < floors[i] {
			continue
		}
		heap := s.heaps[first+i]
		if matrix.IsAbsent(value) || len(heap) >= s.limit && (len(heap) == 0 || s.compareValues(value, heap[0].value) > 0) {
			continue
		}
		if !hasLabels {
			candidate.labels, hasLabels = getLabels(), true
		}
		candidate.value = value
		s.addCandidate(first+i, candidate)
	}
}

func (s *rankStorage) addCandidate(index int, candidate member) {
	s.insertMember(index, candidate)
	if heap := s.heaps[index]; len(heap) > 0 && len(heap) == s.limit {
		s.floors[index] = s.getSign() * heap[0].value
	}
}

func (s *rankStorage) insertMember(index int, candidate member) {
	heap := s.heaps[index]
	if len(heap) < s.limit {
		grown := append(heap, candidate)
		s.memberCapacity += cap(grown) - cap(heap)
		s.heaps[index] = grown
		for child := len(heap); child > 0 && s.compareMembers(grown[child], grown[(child-1)/2]) > 0; child = (child - 1) / 2 {
			grown[child], grown[(child-1)/2] = grown[(child-1)/2], grown[child]
		}
		return
	}
	if len(heap) == 0 || s.compareMembers(candidate, heap[0]) >= 0 {
		return
	}
	parent := 0
	for child := 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && s.compareMembers(heap[child+1], heap[child]) > 0 {
			child++
		}
		if s.compareMembers(heap[child], candidate) <= 0 {
			break
		}
		heap[parent] = heap[child]
	}
	heap[parent] = candidate
}

func (s *rankStorage) merge(first int, source storage, from, stride, count int) {
	heaps := source.(*rankStorage).heaps
	for i := range count {
		for _, candidate := range heaps[from+i*stride] {
			s.addCandidate(first+i, candidate)
		}
	}
}

func (s *rankStorage) correct(index int, retracted, added storage, from int) bool {
	previous := slices.Clone(s.heaps[index])
	if len(previous) == 0 {
		s.merge(index, added, from, 1, 1)
		return true
	}
	wasFull, threshold := len(previous) == s.limit, previous[0]
	// A changed series that is in this cell is also among the first K of the
	// changed series, so the retracted cell lists it.
	removed := slices.SortedFunc(slices.Values(retracted.(*rankStorage).heaps[from]), s.compareMembers)
	slices.SortFunc(previous, s.compareMembers)
	s.heaps[index], s.floors[index] = s.heaps[index][:0], math.NaN()
	for _, candidate := range previous {
		if len(removed) > 0 && s.compareMembers(candidate, removed[0]) == 0 {
			removed = removed[1:]
			continue
		}
		s.addCandidate(index, candidate)
	}
	s.merge(index, added, from, 1, 1)
	// Every series outside a full cell ranks after its former last member.
	heap := s.heaps[index]
	return !wasFull || len(heap) == s.limit && s.compareMembers(heap[0], threshold) <= 0
}

// finalize gives the value of the member that ranks last. Table.Finalize
// returns the members themselves, through copyMembers.
func (s *rankStorage) finalize(results []float64, from, stride int, _ Output) bool {
	for i := range results {
		if heap := s.heaps[from+i*stride]; len(heap) == 0 {
			results[i] = matrix.Absent
		} else {
			results[i] = heap[0].value
		}
	}
	return true
}

// copyMembers adds the members of all cells to a Rows table. The cells are
// whole rows of that table's steps.
func (s *rankStorage) copyMembers(rows *Table) {
	for index, heap := range s.heaps {
		for i := range heap {
			rows.Add(rows.Group(heap[i].labels), index%rows.steps.Count, heap[i].value)
		}
	}
}

// encode writes each label set once per call, at its first use:
//
//	cell   = uvarint(n) n*member
//	member = float64 uvarint(label set index) [labels]
func (s *rankStorage) encode(encoder *wire.Encoder, from, to int) {
	indexes := map[labels.Labels]int{}
	for _, heap := range s.heaps[from:to] {
		encoder.Count(len(heap))
		for _, candidate := range heap {
			encoder.Float64(candidate.value)
			if index, found := indexes[candidate.labels]; found {
				encoder.Count(index)
				continue
			}
			encoder.Count(len(indexes))
			encoder.Labels(candidate.labels)
			indexes[candidate.labels] = len(indexes)
		}
	}
}

func (s *rankStorage) decode(decoder *wire.Decoder, from, to int) {
	var labelSets []labels.Labels
	for index := from; index < to; index++ {
		for range decoder.Count() {
			value, labelsIndex := decoder.Float64(), decoder.Uvarint()
			if labelsIndex > uint64(len(labelSets)) {
				decoder.Failf("top-k member refers to label set %d of %d", labelsIndex, len(labelSets))
				return
			}
			if labelsIndex == uint64(len(labelSets)) {
				labelSets = append(labelSets, decoder.Labels())
			}
			s.addCandidate(index, member{value: value, labels: labelSets[labelsIndex]})
		}
	}
}
