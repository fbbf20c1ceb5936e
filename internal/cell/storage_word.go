package cell

import (
	"math"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// wordStorage is the layout of Min, Max and Rows cells: one 64-bit word and a
// count of contributions. The word of an empty cell is zero.
type wordStorage struct {
	words  []uint64
	counts []int32
}

func (s *wordStorage) grow(count int) {
	s.words = matrix.Extend(s.words, count)
	s.counts = matrix.Extend(s.counts, count)
}

func (s *wordStorage) clear(from, to int) {
	clear(s.words[from:to])
	clear(s.counts[from:to])
}

func (s *wordStorage) isEmpty(index int) bool { return s.counts[index] == 0 }
func (s *wordStorage) getBytes() int          { return 8*cap(s.words) + 4*cap(s.counts) }

func (s *wordStorage) encode(encoder *wire.Encoder, from, to int) {
	for index := from; index < to; index++ {
		encoder.Uvarint(uint64(uint32(s.counts[index])))
		if s.counts[index] != 0 {
			encoder.Uint64(s.words[index])
		}
	}
}

func (s *wordStorage) decode(decoder *wire.Decoder, from, to int) {
	for index := from; index < to; index++ {
		s.counts[index] = int32(decoder.Uvarint())
		if s.counts[index] != 0 {
			s.words[index] = decoder.Uint64()
		}
	}
}

// rowStorage holds Rows cells. The word is the XOR of the contributions' bits,
// so that a duplicate row can be retracted too.
type rowStorage struct{ wordStorage }

func (s *rowStorage) addRange(first int, values []float64) {
	words, counts := s.words[first:][:len(values)], s.counts[first:][:len(values)]
	for i, value := range values {
		if !matrix.IsAbsent(value) {
			words[i] ^= math.Float64bits(value)
			counts[i]++
		}
	}
}

func (s *rowStorage) merge(first int, source storage, from, stride, count int) {
	other := source.(*rowStorage)
	for i := range count {
		s.words[first+i] ^= other.words[from+i*stride]
		s.counts[first+i] += other.counts[from+i*stride]
	}
}

func (s *rowStorage) pack(cells []packedCell, from int) bool {
	for i := range cells {
		switch s.counts[from+i] {
		case 0:
			cells[i] = packedCell{}
		case 1:
			cells[i] = packedCell{valueBits: s.words[from+i], count: 1}
		default:
			return false
		}
	}
	return true
}

func (s *rowStorage) addPacked(first int, cells []packedCell) {
	for i, packed := range cells {
		s.words[first+i] ^= packed.valueBits
		s.counts[first+i] += packed.count
	}
}

func (s *rowStorage) correct(index int, retracted, added storage, from int) bool {
	old := retracted.(*rowStorage)
	s.merge(index, added, from, 1, 1)
	s.words[index] ^= old.words[from]
	s.counts[index] -= old.counts[from]
	return s.counts[index] != 0 || s.words[index] == 0
}

func (s *rowStorage) finalize(results []float64, from, stride int, _ Output) bool {
	for i := range results {
		switch index := from + i*stride; s.counts[index] {
		case 0:
			results[i] = matrix.Absent
		case 1:
			results[i] = math.Float64frombits(s.words[index])
		default:
			return false
		}
	}
	return true
}

// extremeStorage holds Min and Max cells. The word is the rank of the most
// extreme contribution: a greater rank is more extreme, and NaN has rank 0.
type extremeStorage struct {
	wordStorage
	isMin bool
}

const signBit = 1 << 63

func (s *extremeStorage) getRank(value float64) uint64 {
	if math.IsNaN(value) {
		return 0
	}
	if s.isMin {
		value = -value
	}
	valueBits := math.Float64bits(value)
	return valueBits ^ (uint64(int64(valueBits)>>63) | signBit)
}

func (s *extremeStorage) getValue(rank uint64) float64 {
	if rank == 0 {
		return math.NaN()
	}
	value := math.Float64frombits(rank ^ (uint64(int64(^rank)>>63) | signBit))
	if s.isMin {
		return -value
	}
	return value
}

func (s *extremeStorage) addRange(first int, values []float64) {
	words, counts := s.words[first:][:len(values)], s.counts[first:][:len(values)]
	for i, value := range values {
		if !matrix.IsAbsent(value) {
			words[i] = max(words[i], s.getRank(value))
			counts[i]++
		}
	}
}

func (s *extremeStorage) merge(first int, source storage, from, stride, count int) {
	other := source.(*extremeStorage)
	for i := range count {
		s.words[first+i] = max(s.words[first+i], other.words[from+i*stride])
		s.counts[first+i] += other.counts[from+i*stride]
	}
}

func (s *extremeStorage) pack(cells []packedCell, from int) bool {
	for i := range cells {
		cells[i] = packedCell{count: s.counts[from+i]}
		if cells[i].count != 0 {
			cells[i].valueBits = math.Float64bits(s.getValue(s.words[from+i]))
		}
	}
	return true
}

func (s *extremeStorage) addPacked(first int, cells []packedCell) {
	for i, packed := range cells {
		if packed.count != 0 {
			s.words[first+i] = max(s.words[first+i], s.getRank(math.Float64frombits(packed.valueBits)))
			s.counts[first+i] += packed.count
		}
	}
}

func (s *extremeStorage) correct(index int, retracted, added storage, from int) bool {
	old, replacement := retracted.(*extremeStorage), added.(*extremeStorage)
	s.counts[index] -= old.counts[from]
	if s.counts[index] == 0 {
		s.words[index] = 0
	}
	// The extreme of the other contributions is unknown only if the retracted
	// one held it, and matters only if the replacement is less extreme.
	isKnown := old.words[from] < s.words[index] || replacement.words[from] >= s.words[index]
	s.merge(index, added, from, 1, 1)
	return isKnown
}

func (s *extremeStorage) finalize(results []float64, from, stride int, _ Output) bool {
	for i := range results {
		if index := from + i*stride; s.counts[index] == 0 {
			results[i] = matrix.Absent
		} else {
			results[i] = s.getValue(s.words[index])
		}
	}
	return true
}
