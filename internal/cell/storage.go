package cell

import (
	"math"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// storage is a flat array of the cells of one merge function. A source passed
// to a method has the same Spec as the receiver, and is a different array.
type storage interface {
	// grow appends count empty cells.
	grow(count int)
	// clear empties the cells in [from, to).
	clear(from, to int)
	isEmpty(index int) bool
	// addRange adds values[i] to the cell first+i, unless it is absent.
	addRange(first int, values []float64)
	// merge adds the cell from+i*stride of source to the cell first+i, for each
	// i below count.
	merge(first int, source storage, from, stride, count int)
	// correct replaces the contribution retracted[from] to the cell at index by
	// added[from]. It reports false if the cell must be recomputed instead.
	correct(index int, retracted, added storage, from int) bool
	// finalize sets results[i] to the output of the cell from+i*stride, or to
	// matrix.Absent. It reports false if a cell holds duplicate rows.
	finalize(results []float64, from, stride int, output Output) bool
	// pack sets cells to the consecutive cells that begin at from. It reports false if one has no packed form.
	pack(cells []packedCell, from int) bool
	// addPacked adds cells[i] to the cell first+i.
	addPacked(first int, cells []packedCell)
	encode(encoder *wire.Encoder, from, to int)
	// decode reads what encode wrote into empty cells.
	decode(decoder *wire.Decoder, from, to int)
	// getBytes returns the approximate heap size.
	getBytes() int
}

// packedCell is the lossless, fixed-size form that most cells have. The zero value is an empty cell.
type packedCell struct {
	// valueBits is the cell's OutputValue.
	valueBits uint64
	// residualBits is the float32 that a Sum cell loses by rounding.
	residualBits uint32
	count        int32
}

// unpackable is embedded by the storages whose cells have no packed form.
type unpackable struct{}

func (unpackable) pack([]packedCell, int) bool { return false }
func (unpackable) addPacked(int, []packedCell) {
	panic("cell: addPacked called on a storage with no packed form")
}

// countedStorage is a storage whose cells are empty exactly if their count is 0.
type countedStorage interface{ getCounts() []int32 }

func (s *countStorage) getCounts() []int32 { return s.counts }
func (s *wordStorage) getCounts() []int32  { return s.counts }
func (s *sumStorage) getCounts() []int32   { return s.sums.Counts() }

// retractable is a storage whose merge has an inverse.
type retractable interface {
	retract(first int, source storage, from, stride, count int)
}

func newStorage(spec Spec) storage {
	switch spec.Merge {
	case Sum:
		return &sumStorage{}
	case Count:
		return &countStorage{}
	case Min, Max:
		return &extremeStorage{isMin: spec.Merge == Min}
	case TopK, BottomK:
		return &rankStorage{limit: spec.K, isBottom: spec.Merge == BottomK}
	case Sketch:
		return &sketchStorage{}
	default:
		return &rowStorage{}
	}
}

// countStorage holds Count cells.
type countStorage struct{ counts []int32 }

func (s *countStorage) grow(count int)         { s.counts = matrix.Extend(s.counts, count) }
func (s *countStorage) clear(from, to int)     { clear(s.counts[from:to]) }
func (s *countStorage) isEmpty(index int) bool { return s.counts[index] == 0 }
func (s *countStorage) getBytes() int          { return 4 * cap(s.counts) }

func (s *countStorage) addRange(first int, values []float64) {
	counts := s.counts[first:][:len(values)]
	for i, value := range values {
		if !matrix.IsAbsent(value) {
			counts[i]++
		}
	}
}

func (s *countStorage) merge(first int, source storage, from, stride, count int) {
	counts := source.(*countStorage).counts
	for i := range count {
		s.counts[first+i] += counts[from+i*stride]
	}
}

func (s *countStorage) retract(first int, source storage, from, stride, count int) {
	counts := source.(*countStorage).counts
	for i := range count {
		s.counts[first+i] -= counts[from+i*stride]
	}
}

func (s *countStorage) correct(index int, retracted, added storage, from int) bool {
	s.merge(index, added, from, 1, 1)
	s.retract(index, retracted, from, 1, 1)
	return true
}

func (s *countStorage) finalize(results []float64, from, stride int, output Output) bool {
	finalizeCounts(results, s.counts[from:], stride, output)
	return true
}

// pack puts the count into the value, so that a count that varies leaves its row packed.
func (s *countStorage) pack(cells []packedCell, from int) bool {
	for i, count := range s.counts[from:][:len(cells)] {
		cells[i] = packedCell{valueBits: math.Float64bits(float64(uint32(count))), count: int32(min(uint32(count), 1))}
	}
	return true
}

func (s *countStorage) addPacked(first int, cells []packedCell) {
	for i, packed := range cells {
		s.counts[first+i] += int32(uint32(math.Float64frombits(packed.valueBits)))
	}
}

func finalizeCounts(results []float64, counts []int32, stride int, output Output) {
	for i := range results {
		switch count := counts[i*stride]; {
		case count == 0:
			results[i] = matrix.Absent
		case output.Function == OutputGroup:
			results[i] = 1
		default:
			results[i] = float64(uint32(count))
		}
	}
}

func (s *countStorage) encode(encoder *wire.Encoder, from, to int) {
	for _, count := range s.counts[from:to] {
		encoder.Uvarint(uint64(uint32(count)))
	}
}

func (s *countStorage) decode(decoder *wire.Decoder, from, to int) {
	for index := from; index < to; index++ {
		s.counts[index] = int32(decoder.Uvarint())
	}
}
