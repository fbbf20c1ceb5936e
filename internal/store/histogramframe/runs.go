// Package histogramframe compresses the native histograms of a series losslessly, and transposes them
// into one column for each bucket.
//
// Its samples are two parallel slices: floats, and histograms in the encoding of Prometheus's
// write-ahead log, with nil for a float.
//
//	histogram = hint schema threshold COUNTS spans spans uvarint(n) BUCKETS uvarint(n) BUCKETS [custom values]
//
// The three parts in capitals are big-endian floats. The other bytes are its layout.
package histogramframe

import (
	"bytes"
	"encoding/binary"
	"math"

	"panedb/internal/store/codec"
	"panedb/internal/wire"
)

const floatSize = 8

// layout describes an encoded histogram.
type layout struct {
	// literals are the bytes before each part of floats, and after the last.
	literals    [4][]byte
	floatCounts [3]int
}

// parseLayout reads a histogram whose floats have size bytes, which is 0 if they are left out.
// Unless visitBucket is nil, it gets a key for each bucket that is equal in all layouts.
func parseLayout(data []byte, size, maxBucketCount int, visitBucket func(key int64)) (l layout, err error) {
	decoder, start := wire.NewDecoder(data), 0
	skipFloats := func(part, count int) {
		l.literals[part], l.floatCounts[part] = data[start:len(data)-len(decoder.Rest())], count
		decoder.Next(count * size)
		start = len(data) - len(decoder.Rest())
	}
	_, _, _ = decoder.Byte(), decoder.Varint(), decoder.Uint64()
	skipFloats(0, 3)
	var spans [2][]byte
	for sign := range spans {
		count := decoder.Count()
		spans[sign] = decoder.Rest()
		for range 2 * count {
			decoder.Uvarint()
		}
		spans[sign] = spans[sign][:len(spans[sign])-len(decoder.Rest())]
	}
	for sign := range spans {
		count := decoder.Uvarint()
		if count > uint64(maxBucketCount) {
			return l, codec.ErrMalformed
		}
		if skipFloats(1+sign, int(count)); visitBucket != nil {
			visitBuckets(spans[sign], int(count), func(index int64) { visitBucket(2*index + int64(sign)) })
		}
	}
	l.literals[3] = decoder.Rest()
	return l, decoder.Err()
}

// visitBuckets calls visit with count ascending indexes, even if the spans are invalid, as those of a stale marker may be.
func visitBuckets(spans []byte, count int, visit func(index int64)) {
	var index, offset int64
	var length uint64
	for bucket, position := 0, 0; bucket < count; bucket, index, length = bucket+1, index+1, length-1 {
		for length == 0 && position < len(spans) {
			offset, position = codec.ReadVarint(spans, position)
			if length, position = codec.ReadUvarint(spans, position); bucket == 0 || int32(offset) > 0 {
				index += int64(int32(offset))
			}
		}
		visit(index)
	}
}

func (l *layout) countFloats() int { return l.floatCounts[0] + l.floatCounts[1] + l.floatCounts[2] }

// buildTemplate returns an encoded histogram with the layout, whose floats are 0.
func (l *layout) buildTemplate() (template []byte) {
	for part, count := range l.floatCounts {
		template = append(append(template, l.literals[part]...), make([]byte, count*floatSize)...)
	}
	return append(template, l.literals[3]...)
}

// matches reports whether a histogram of the same size has the layout.
func (l *layout) matches(encoded []byte) bool {
	for part, count := range l.floatCounts {
		if !bytes.HasPrefix(encoded, l.literals[part]) {
			return false
		}
		encoded = encoded[len(l.literals[part])+count*floatSize:]
	}
	return bytes.Equal(encoded, l.literals[3])
}

// appendOffsets appends the offset of each float in an encoded histogram, in the order of Run.Values.
func (l *layout) appendOffsets(offsets []int) []int {
	offset := len(l.literals[0])
	offsets, offset = append(offsets, offset+floatSize, offset+2*floatSize, offset), offset+3*floatSize
	for part := 1; part < len(l.floatCounts); part++ {
		offset += len(l.literals[part])
		for range l.floatCounts[part] {
			offsets, offset = append(offsets, offset), offset+floatSize
		}
	}
	return offsets
}

// Run is up to codec.MaxFrameLength consecutive floats, or histograms of one layout.
type Run struct {
	// First is an encoded histogram with the layout of the run, or nil. In a run from AddFrame its floats are 0.
	First []byte
	Count int
	// Values has columns of Count values: the floats, or the count, the sum, the zero count, the positive and the negative buckets.
	Values []float64
	layout layout
	// start is the index of the first sample of a run from AddFrame.
	start int
}

// Splitter divides samples into runs. The zero value is ready for use.
type Splitter struct {
	runs []Run
	// decoded holds the runs of AddFrame.
	decoded []Run
	values  []float64
	offsets []int
	// template is the last result of getTemplate, which was for templateLayout.
	template, templateLayout []byte
}

// Reset starts another series, and invalidates the runs.
func (s *Splitter) Reset() {
	clear(s.runs)
	clear(s.decoded)
	s.runs, s.decoded, s.values = s.runs[:0], s.decoded[:0], s.values[:0]
}

// allocateValues leaves its earlier results valid.
func (s *Splitter) allocateValues(count int) []float64 {
	if cap(s.values)-len(s.values) < count {
		s.values = make([]float64, 0, max(count, min(2*cap(s.values), maxKeptValues)))
	}
	s.values = s.values[:len(s.values)+count]
	return s.values[len(s.values)-count:]
}

// SplitSamples returns runs that are valid until Reset, which must precede the next call. It ignores
// the samples that AddFrame has supplied. It fails for a malformed encoding.
func (s *Splitter) SplitSamples(values []float64, histograms [][]byte) (_ []Run, err error) {
	decoded := s.decoded
	for start := 0; start < len(values); start += s.runs[len(s.runs)-1].Count {
		end := len(values)
		if len(decoded) > 0 {
			end = decoded[0].start
		}
		if start == end {
			s.runs, decoded = append(s.runs, decoded[0]), decoded[1:]
			continue
		}
		samples := histograms[start:min(start+codec.MaxFrameLength, end)]
		run := Run{First: samples[0], Count: 1}
		if run.First != nil {
			if run.layout, err = parseLayout(run.First, floatSize, len(run.First), nil); err != nil {
				return nil, err
			}
		}
		for run.Count < len(samples) && len(samples[run.Count]) == len(run.First) && run.layout.matches(samples[run.Count]) {
			run.Count++
		}
		if run.Values = values[start:][:run.Count]; run.First != nil {
			run.Values = s.allocateValues(run.Count * run.layout.countFloats())
			s.offsets = run.layout.appendOffsets(s.offsets[:0])
			for row, encoded := range samples[:run.Count] {
				for column, offset := range s.offsets {
					run.Values[column*run.Count+row] = math.Float64frombits(binary.BigEndian.Uint64(encoded[offset : offset+floatSize]))
				}
			}
		}
		s.runs = append(s.runs, run)
	}
	return s.runs, nil
}

// maxKeptValues is the size of the largest buffer that is reused.
const maxKeptValues = 1 << 18

// Release is Reset, and drops a buffer that is too large to keep.
func (s *Splitter) Release() {
	if s.Reset(); cap(s.values) > maxKeptValues {
		s.values = nil
	}
}
