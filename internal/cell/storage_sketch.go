package cell

import (
	"panedb/internal/matrix"
	"panedb/internal/sketch"
	"panedb/internal/wire"
)

// sketchStorage holds Sketch cells.
type sketchStorage struct {
	unpackable
	sketches []sketch.Sketch
	// bucketCapacity is the total capacity of the sketches.
	bucketCapacity int
}

func (s *sketchStorage) grow(count int) {
	s.sketches = append(s.sketches, make([]sketch.Sketch, count)...)
}

func (s *sketchStorage) setSketch(index int, value sketch.Sketch) {
	s.bucketCapacity += cap(value) - cap(s.sketches[index])
	s.sketches[index] = value
}

func (s *sketchStorage) clear(from, to int) {
	for index := from; index < to; index++ {
		s.setSketch(index, nil)
	}
}

func (s *sketchStorage) isEmpty(index int) bool { return len(s.sketches[index]) == 0 }
func (s *sketchStorage) getBytes() int          { return 24*cap(s.sketches) + 8*s.bucketCapacity }

func (s *sketchStorage) addRange(first int, values []float64) {
	for i, value := range values {
		if !matrix.IsAbsent(value) {
			s.setSketch(first+i, s.sketches[first+i].Add(value))
		}
	}
}

func (s *sketchStorage) merge(first int, source storage, from, stride, count int) {
	sketches := source.(*sketchStorage).sketches
	for i := range count {
		s.setSketch(first+i, s.sketches[first+i].Merge(sketches[from+i*stride]))
	}
}

func (s *sketchStorage) correct(index int, retracted, added storage, from int) bool {
	s.merge(index, added, from, 1, 1)
	s.setSketch(index, s.sketches[index].Retract(retracted.(*sketchStorage).sketches[from]))
	return true
}

func (s *sketchStorage) finalize(results []float64, from, stride int, output Output) bool {
	for i := range results {
		if index := from + i*stride; s.isEmpty(index) {
			results[i] = matrix.Absent
		} else {
			results[i] = s.sketches[index].Quantile(output.Quantile)
		}
	}
	return true
}

func (s *sketchStorage) encode(encoder *wire.Encoder, from, to int) {
	for _, value := range s.sketches[from:to] {
		value.Encode(encoder)
	}
}

func (s *sketchStorage) decode(decoder *wire.Decoder, from, to int) {
	for index := from; index < to; index++ {
		s.setSketch(index, sketch.Decode(decoder))
	}
}
