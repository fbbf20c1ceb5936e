package cell

import (
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// ErrIrregularHistograms reports a Sum cell with no exact result: it mixes
// floats with native histograms, or histograms with incompatible buckets.
var ErrIrregularHistograms = errors.New("a sum mixes native histograms with floats or with incompatible histograms")

// sumStorage holds Sum cells.
type sumStorage struct {
	// sums counts a histogram as a contribution of 0.
	sums exactsum.Vector
	// histograms is nil until the first histogram, and then parallel to sums.
	histograms     []*exactsum.Histogram
	histogramBytes int
}

func (s *sumStorage) grow(count int) {
	s.sums.Grow(count)
	if s.histograms != nil {
		s.histograms = append(s.histograms, make([]*exactsum.Histogram, count)...)
	}
}

func (s *sumStorage) clear(from, to int) {
	s.sums.Clear(from, to)
	for index := from; s.histograms != nil && index < to; index++ {
		s.histogramBytes -= s.histograms[index].Bytes()
		s.histograms[index] = nil
	}
}

func (s *sumStorage) isEmpty(index int) bool               { return s.sums.Counts()[index] == 0 }
func (s *sumStorage) addRange(first int, values []float64) { s.sums.AddRange(first, values) }

func (s *sumStorage) getBytes() int { return s.sums.Bytes() + 8*cap(s.histograms) + s.histogramBytes }

// updateHistogram calls update on the histogram sum of a cell, which it creates if necessary.
func (s *sumStorage) updateHistogram(index int, update func(*exactsum.Histogram)) {
	if s.histograms == nil {
		s.histograms = make([]*exactsum.Histogram, s.sums.Len())
	}
	s.histogramBytes -= s.histograms[index].Bytes()
	if s.histograms[index] == nil {
		s.histograms[index] = &exactsum.Histogram{}
	}
	update(s.histograms[index])
	if s.histograms[index].Count() == 0 {
		s.histograms[index] = nil
	}
	s.histogramBytes += s.histograms[index].Bytes()
}

func (s *sumStorage) addHistogram(index int, value *histogram.FloatHistogram) {
	s.sums.Add(index, 0)
	s.updateHistogram(index, func(sum *exactsum.Histogram) { sum.Add(value) })
}

func (s *sumStorage) merge(first int, source storage, from, stride, count int) {
	other := source.(*sumStorage)
	s.sums.Merge(first, &other.sums, from, stride, count)
	s.combineHistograms(first, other, from, stride, count, (*exactsum.Histogram).Merge)
}

func (s *sumStorage) retract(first int, source storage, from, stride, count int) {
	other := source.(*sumStorage)
	s.sums.Retract(first, &other.sums, from, stride, count)
	s.combineHistograms(first, other, from, stride, count, (*exactsum.Histogram).Retract)
}

func (s *sumStorage) combineHistograms(first int, source *sumStorage, from, stride, count int, combine func(target, part *exactsum.Histogram)) {
	for i := 0; source.histograms != nil && i < count; i++ {
		if part := source.histograms[from+i*stride]; part != nil {
			s.updateHistogram(first+i, func(sum *exactsum.Histogram) { combine(sum, part) })
		}
	}
}

func (s *sumStorage) pack(cells []packedCell, from int) bool {
	for i, count := range s.sums.Counts()[from:][:len(cells)] {
		if count == 0 {
			cells[i] = packedCell{}
			continue
		}
		rounded, residual := s.sums.SplitSum(from + i)
		if float64(float32(residual)) != residual || s.histograms != nil && s.histograms[from+i] != nil {
			return false
		}
		cells[i] = packedCell{math.Float64bits(rounded), math.Float32bits(float32(residual)), count}
	}
	return true
}

func (s *sumStorage) addPacked(first int, cells []packedCell) {
	for i, packed := range cells {
		s.sums.AddSplitSum(first+i, math.Float64frombits(packed.valueBits), float64(math.Float32frombits(packed.residualBits)), packed.count)
	}
}

func (s *sumStorage) correct(index int, retracted, added storage, from int) bool {
	s.merge(index, added, from, 1, 1)
	s.retract(index, retracted, from, 1, 1)
	return true
}

// finalize ignores the histograms' values. finalizeHistograms adds them.
func (s *sumStorage) finalize(results []float64, from, stride int, output Output) bool {
	switch output.Function {
	case OutputMean:
		s.sums.Mean(results, from, stride)
	case OutputCount, OutputGroup:
		finalizeCounts(results, s.sums.Counts()[from:], stride, output)
	default:
		s.sums.Round(results, from, stride)
	}
	return true
}

func hasHistograms(cells storage) bool {
	sums, isSum := cells.(*sumStorage)
	return isSum && sums.histogramBytes > 0
}

// finalizeHistograms sets the histogram points of a row of result from the
// consecutive cells that begin at from.
func finalizeHistograms(result *matrix.Matrix, row int, cells storage, from int, output Output) error {
	if !hasHistograms(cells) || output.Function == OutputCount || output.Function == OutputGroup {
		return nil
	}
	s := cells.(*sumStorage)
	for step, sum := range s.histograms[from : from+result.Steps.Count] {
		if sum == nil {
			continue
		}
		divisor := int64(1)
		if output.Function == OutputMean {
			divisor = int64(sum.Count())
		}
		point, isRegular := sum.Divide(divisor)
		if !isRegular || sum.Count() != int(s.sums.Counts()[from+step]) {
			return ErrIrregularHistograms
		}
		result.SetHistogram(row, step, point)
	}
	return nil
}

// encode writes the sums, then each histogram sum after its position plus one, then 0.
func (s *sumStorage) encode(encoder *wire.Encoder, from, to int) {
	s.sums.Encode(encoder, from, to)
	for index := from; s.histograms != nil && index < to; index++ {
		if sum := s.histograms[index]; sum != nil {
			encoder.Count(index - from + 1)
			sum.Encode(encoder)
		}
	}
	encoder.Count(0)
}

func (s *sumStorage) decode(decoder *wire.Decoder, from, to int) {
	s.sums.Decode(decoder, from, to)
	for position := decoder.Uvarint(); position > 0; position = decoder.Uvarint() {
		if position > uint64(to-from) {
			decoder.Failf("histogram at position %d of %d cells", position, to-from)
			return
		}
		s.updateHistogram(from+int(position)-1, func(sum *exactsum.Histogram) { sum.Decode(decoder) })
	}
}
