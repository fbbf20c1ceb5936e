package histogramframe

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"panedb/internal/sliceutil"
	"panedb/internal/store/codec"
	"panedb/internal/wire"
)

// columnsTag starts a frame of columns. No frame of zstd starts with it.
//
//	frame = columnsTag uvarint(n) n*( uvarint(samples) blob(layout, or empty for floats) ) column*
//
// A column is a codec frame of one bucket, with a value for each sample that has it. The columns are in the order of their first use.
const columnsTag = 1

// These keys of columns are none that a valid bucket has.
const floatKey, countKey, sumKey, zeroCountKey = math.MinInt64, math.MinInt64 + 1, math.MinInt64 + 2, math.MinInt64 + 3

// frameCoder holds the buffers for one frame.
type frameCoder struct {
	Splitter
	encoder codec.Encoder
	decoder codec.BatchDecoder
	// columnIndexes lists the columns of each run in turn.
	columnIndexes []int
	indexByKey    map[int64]int
	// positions has the length of each column, and after startColumns the index of its next value in columns.
	positions []int
	columns   []float64
	selected  []codec.Range
	// offset is that of the next column in a parsed frame.
	offset [1]uint32
}

var coderPool = sync.Pool{New: func() any { return &frameCoder{indexByKey: map[int64]int{}} }}

func (c *frameCoder) release() {
	c.Release()
	clear(c.indexByKey)
	c.columnIndexes, c.positions = c.columnIndexes[:0], c.positions[:0]
	coderPool.Put(c)
}

// addColumns adds sampleCount values to each column of a histogram, as parseLayout takes it, or of the floats if it is empty.
func (c *frameCoder) addColumns(data []byte, size, maxBucketCount, sampleCount int) (layout, error) {
	addColumn := func(key int64) {
		index, found := c.indexByKey[key]
		if !found {
			index, c.positions = len(c.positions), append(c.positions, 0)
			c.indexByKey[key] = index
		}
		c.columnIndexes = append(c.columnIndexes, index)
		c.positions[index] += sampleCount
	}
	if len(data) == 0 {
		addColumn(floatKey)
		return layout{}, nil
	}
	addColumn(countKey)
	addColumn(sumKey)
	addColumn(zeroCountKey)
	return parseLayout(data, size, maxBucketCount, addColumn)
}

func (c *frameCoder) startColumns() {
	total := 0
	for index, length := range c.positions {
		c.positions[index], total = total, total+length
	}
	c.columns = sliceutil.Resize(c.columns, total)
}

// Append appends a frame of up to codec.MaxFrameLength samples.
func Append(output []byte, values []float64, histograms [][]byte) []byte {
	c := coderPool.Get().(*frameCoder)
	defer c.release()
	runs, err := c.SplitSamples(values, histograms)
	encoder := wire.Encoder{Bytes: append(output, columnsTag)}
	encoder.Count(len(runs))
	maxFloatCount := 0
	for _, run := range runs {
		encoder.Count(run.Count)
		encoder.Blob(slices.Concat(run.layout.literals[:]...))
		_, _ = c.addColumns(run.First, floatSize, len(run.First), run.Count) // SplitSamples has parsed it.
		maxFloatCount = max(maxFloatCount, run.layout.countFloats())
	}
	c.startColumns()
	// Columns gain nothing if the samples have few buckets in common, or if layouts take more than 2 bytes a value.
	if err != nil || len(c.positions) > 4*maxFloatCount+1 || len(runs) > 1 && len(encoder.Bytes)-len(output) > 2*len(c.columns) {
		return AppendCompressed(output, values, histograms)
	}
	indexes := c.columnIndexes
	for _, run := range runs {
		for column := range slices.Chunk(run.Values, run.Count) {
			c.positions[indexes[0]] += copy(c.columns[c.positions[indexes[0]]:], column)
			indexes = indexes[1:]
		}
	}
	start := 0
	for _, end := range c.positions {
		encoder.Bytes, start = c.encoder.AppendFloats(encoder.Bytes, c.columns[start:end]), end
	}
	return encoder.Bytes
}

// HasColumns reports whether Splitter.AddFrame can read frame.
func HasColumns(frame []byte) bool { return len(frame) > 0 && frame[0] == columnsTag }

// Decode fills values and histograms with the samples of a frame in the ascending, non-empty ranges.
func Decode(frame []byte, ranges []codec.Range, values []float64, histograms [][]byte) error {
	if !HasColumns(frame) {
		return decodeCompressed(frame, ranges, values, histograms)
	}
	c := coderPool.Get().(*frameCoder)
	defer c.release()
	if err := c.parseRuns(frame); err != nil {
		return err
	}
	return c.visitSelectedRuns(frame, ranges, func(run *Run, columnIndexes []int, count int) {
		c.copySamples(run, columnIndexes, values[:count], histograms[:count])
		values, histograms = values[count:], histograms[count:]
	})
}

// AddFrame is Decode for the samples from start on of the next SplitSamples. It decodes their columns
// without encoding each, and returns their bytes. Its calls must ascend.
func (s *Splitter) AddFrame(frame []byte, ranges []codec.Range, start int) (size int, err error) {
	c := coderPool.Get().(*frameCoder)
	defer c.release()
	addRun := func(run *Run, count int) []float64 {
		values := s.allocateValues(count * max(run.layout.countFloats(), 1))
		s.decoded = append(s.decoded, Run{First: s.getTemplate(run), Count: count, Values: values, start: start})
		start, size = start+count, size+floatSize*len(values)
		return values
	}
	if err := c.parseRuns(frame); err != nil {
		return 0, err
	}
	if len(c.runs) == 1 { // The columns of the frame are those of the run, so they need no copy.
		run, count := &c.runs[0], 0
		if c.selected, ranges, count = codec.CutRanges(c.selected[:0], ranges, 0, run.Count); len(ranges) > 0 || count == 0 {
			return 0, codec.ErrMalformed
		}
		for column := range slices.Chunk(addRun(run, count), count) {
			if err := c.decodeColumn(frame, run.Count, c.selected, column); err != nil {
				return 0, err
			}
		}
		return size, nil
	}
	err = c.visitSelectedRuns(frame, ranges, func(run *Run, columnIndexes []int, count int) {
		values := addRun(run, count)[:0]
		for _, index := range columnIndexes {
			for _, part := range c.selected {
				values = append(values, c.columns[c.positions[index]:][part.From:part.To]...)
			}
		}
	})
	return size, err
}

// getTemplate returns a histogram with the layout of a parsed run, or nil for floats. Consecutive equal layouts share it.
func (s *Splitter) getTemplate(run *Run) []byte {
	if len(run.First) == 0 {
		return nil
	}
	if !bytes.Equal(run.First, s.templateLayout) {
		s.templateLayout, s.template = append(s.templateLayout[:0], run.First...), run.layout.buildTemplate()
	}
	return s.template
}

// visitSelectedRuns calls visit for each parsed run of a frame that has count samples in ranges. They are in c.selected.
func (c *frameCoder) visitSelectedRuns(frame []byte, ranges []codec.Range, visit func(run *Run, columnIndexes []int, count int)) error {
	if err := c.decodeColumns(frame); err != nil {
		return err
	}
	indexes, start := c.columnIndexes, 0
	for position := range c.runs {
		run := &c.runs[position]
		var count int
		c.selected, ranges, count = codec.CutRanges(c.selected[:0], ranges, start, start+run.Count)
		runIndexes := indexes[:max(run.layout.countFloats(), 1)]
		if count > 0 {
			visit(run, runIndexes, count)
		}
		for _, index := range runIndexes {
			c.positions[index] += run.Count
		}
		indexes, start = indexes[len(runIndexes):], start+run.Count
	}
	if len(ranges) > 0 {
		return codec.ErrMalformed
	}
	return nil
}

// parseRuns sets c.offset, and c.runs without their values. Run.First is only the layout.
func (c *frameCoder) parseRuns(frame []byte) (err error) {
	decoder, remainingCount := wire.NewDecoder(frame[1:]), uint64(codec.MaxFrameLength)
	c.runs = c.runs[:0]
	for range decoder.Count() {
		count := decoder.Uvarint()
		if count == 0 || count > remainingCount {
			return codec.ErrMalformed
		}
		run := Run{Count: int(count), First: decoder.Blob()}
		if len(run.First) > 0 {
			if run.layout, err = parseLayout(run.First, 0, codec.MaxFrameLength*len(frame), nil); err != nil {
				return err
			}
		}
		c.runs, remainingCount = append(c.runs, run), remainingCount-count
	}
	c.offset[0] = uint32(len(frame) - len(decoder.Rest()))
	return decoder.Err()
}

// decodeColumns sets c.columns to all values of a parsed frame.
func (c *frameCoder) decodeColumns(frame []byte) error {
	for _, run := range c.runs {
		_, _ = c.addColumns(run.First, 0, math.MaxInt, run.Count) // parseRuns has parsed it.
	}
	c.startColumns()
	for index, start := range c.positions {
		column := c.columns[start:]
		if index+1 < len(c.positions) {
			column = c.columns[start:c.positions[index+1]]
		}
		if err := c.decodeColumn(frame, len(column), []codec.Range{{To: len(column)}}, column); err != nil {
			return err
		}
	}
	return nil
}

// decodeColumn sets output to the ranges of the next column, which has length values.
func (c *frameCoder) decodeColumn(frame []byte, length int, ranges []codec.Range, output []float64) error {
	// The vector kernel needs room for loads past the end of a column.
	c.decoder.SetInput(codec.CurrentVersion, frame[:cap(frame)], c.offset[:], length)
	if _, err := c.decoder.DecodeRanges(ranges, output, 0); err != nil || int(c.offset[0]) > len(frame) {
		return codec.ErrMalformed
	}
	return nil
}

// copySamples fills values and histograms with the samples c.selected of a run.
func (c *frameCoder) copySamples(run *Run, columnIndexes []int, values []float64, histograms [][]byte) {
	template := run.layout.buildTemplate()
	c.offsets = run.layout.appendOffsets(c.offsets[:0])
	output, count := bytes.Repeat(template, len(values)), 0
	for _, part := range c.selected {
		for row := part.From; row < part.To; row, count = row+1, count+1 {
			if len(template) == 0 {
				values[count], histograms[count] = c.columns[c.positions[columnIndexes[0]]+row], nil
				continue
			}
			encoded := output[count*len(template):][:len(template):len(template)]
			for column, offset := range c.offsets {
				binary.BigEndian.PutUint64(encoded[offset:offset+floatSize], math.Float64bits(c.columns[c.positions[columnIndexes[column]]+row]))
			}
			values[count], histograms[count] = 0, encoded
		}
	}
}
