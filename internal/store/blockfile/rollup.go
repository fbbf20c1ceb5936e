package blockfile

import (
	"panedb/internal/sliceutil"
	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
)

// Rollup summarizes consecutive float samples of a row exactly. The rollups of a row hold all its
// samples but the stale markers.
type Rollup struct {
	// Start is the index of the first sample in the row.
	Start, Count        int
	FirstTime, LastTime int64
	// Min and Max order -0 before +0.
	First, Last, Min, Max float64
	// SumHigh and SumLow are the result of exactsum.AddToWords, if IsSumExact.
	SumHigh, SumLow             float64
	IsNonDecreasing, IsSumExact bool
	// HasNaN leaves the fields from First on undefined.
	HasNaN bool
}

// rollupRow is a row with rollups, and the end of their record in blockRollups:
//
//	record = | count uvarint | (flags u8, gap uvarint?, count varint, first time varint, last time varint) ... | columns |
//
// gap counts the stale markers before a rollup. Its count, the time since the previous rollup and its
// duration are relative to those of the previous one. The columns are codec sequences of floats.
type rollupRow struct{ row, end uint32 }

const (
	rollupHasGap = 1 << iota
	rollupIsNonDecreasing
	rollupIsSumExact
	rollupHasNaN
	// rollupHasExtremes is set unless Min is First and Max is Last.
	rollupHasExtremes
	rollupHasSumLow
)

// The columns of a record. The last two have values only for the rollups with their flags.
const (
	boundsColumn = iota
	sumHighColumn
	extremesColumn
	sumLowColumn
	columnCount
)

// RollupReader reads the rollups and the samples of one row at a time. The zero value is ready for use.
type RollupReader struct {
	block   *Block
	rollups []Rollup
	flags   []byte
	columns [columnCount][]float64
	decoder codec.BatchDecoder
	// position is the input of decoder.
	position [1]uint32

	// These are the frames of the row from its sample frameStart on.
	timeline    TimelineRecord
	valueFrames uint32
	frameStart  int
	timestamps  []int64
	values      []float64
}

// HasRollups reports whether any row has rollups.
func (b *Block) HasRollups() bool { return b.rollupRows.Len()+b.legacyHeaders.Len() > 0 }

// HasHistogramRow reports whether run, whose rows have length samples, is from Builder.AddHistogramRow.
func (b *Block) HasHistogramRow(values *mapped.Cursor[byte], run *RowRun, length int) bool {
	if !b.HasHistograms || run.RowCount > 1 {
		return false
	}
	return codec.StartsWithOpaqueFrame(b.FrameVersion, values.Slice(int(run.ValuesStart), int(run.ValuesEnd)), length)
}

// GetRollupSize returns the bytes that rollups add to the file.
func (b *Block) GetRollupSize() int { return b.rollups.Len() + rollupRowSize*b.rollupRows.Len() }

// ReadRollups returns the rollups of a row, if it has any. They are valid until the next call.
func (r *RollupReader) ReadRollups(b *Block, row uint32, timeline TimelineRecord) []Rollup {
	r.block, r.timeline, r.frameStart = b, timeline, 0
	if b.legacyHeaders.Len() > 0 {
		return r.readLegacyHeader(row)
	}
	// A row that damage hides from the search is only decoded instead.
	rows := b.rollupRows.Unverified
	index := searchNear(len(rows)*int(row)/b.RowCount, 0, len(rows), func(index int) bool { return rows[index].row >= row })
	if index == len(rows) || rows[index].row != row {
		return nil
	}
	var start uint32
	if index > 0 {
		start = b.rollupRows.Get(index - 1).end
	}
	record := b.rollups.Slice(int(start), int(b.rollupRows.Get(index).end))
	lengths, size := r.decodePositions(record)
	r.position[0] = start + uint32(size)
	for column, length := range lengths {
		r.columns[column] = sliceutil.Resize(r.columns[column], length)
		r.decoder.SetInput(codec.CurrentVersion, b.rollups.Unverified, r.position[:], length)
		r.decodeFloats(0, length, r.columns[column])
	}
	r.copyColumns()
	return r.rollups
}

// decodePositions reads the part of a record before its columns. It returns their lengths, and its size.
func (r *RollupReader) decodePositions(record []byte) (lengths [columnCount]int, offset int) {
	rollupCount, offset := codec.ReadUvarint(record, 0)
	r.rollups, r.flags = sliceutil.Resize(r.rollups, int(rollupCount)), sliceutil.Resize(r.flags, int(rollupCount))
	lengths[boundsColumn], lengths[sumHighColumn] = 2*len(r.rollups), len(r.rollups)
	var count, pause, duration int64
	end, lastTime := 0, r.timeline.MaxTime
	for index := range r.rollups {
		flags, gap := record[offset], uint64(0)
		if offset++; flags&rollupHasGap != 0 {
			gap, offset = codec.ReadUvarint(record, offset)
		}
		var differences [3]int64
		for field := range differences {
			differences[field], offset = codec.ReadVarint(record, offset)
		}
		count, pause, duration = count+differences[0], pause+differences[1], duration+differences[2]
		rollup := &r.rollups[index]
		rollup.Start, rollup.Count, rollup.FirstTime, rollup.LastTime = end+int(gap), int(count), lastTime+pause, lastTime+pause+duration
		end, lastTime, r.flags[index] = rollup.Start+rollup.Count, rollup.LastTime, flags
		if flags&rollupHasExtremes != 0 {
			lengths[extremesColumn] += 2
		}
		if flags&rollupHasSumLow != 0 {
			lengths[sumLowColumn]++
		}
	}
	return lengths, offset
}

func (r *RollupReader) copyColumns() {
	bounds, extremes, lows := r.columns[boundsColumn], r.columns[extremesColumn], r.columns[sumLowColumn]
	for index, flags := range r.flags {
		rollup := &r.rollups[index]
		rollup.IsNonDecreasing, rollup.IsSumExact, rollup.HasNaN = flags&rollupIsNonDecreasing != 0, flags&rollupIsSumExact != 0, flags&rollupHasNaN != 0
		rollup.First, rollup.Last, rollup.SumHigh, rollup.SumLow = bounds[2*index], bounds[2*index+1], r.columns[sumHighColumn][index], 0
		rollup.Min, rollup.Max = rollup.First, rollup.Last
		if flags&rollupHasExtremes != 0 {
			rollup.Min, rollup.Max, extremes = extremes[0], extremes[1], extremes[2:]
		}
		if flags&rollupHasSumLow != 0 {
			rollup.SumLow, lows = lows[0], lows[1:]
		}
	}
}

// ReadSamples returns the samples [from, to) of the row of the last ReadRollups, whose verified values are
// at valuesStart. Its calls for one row must ascend. The results are valid until the next call.
func (r *RollupReader) ReadSamples(valuesStart uint32, from, to int) (timestamps []int64, values []float64, mayHaveNaN bool) {
	b := r.block
	if r.frameStart == 0 {
		r.valueFrames = valuesStart
	}
	if skipCount := from - from%codec.MaxFrameLength - r.frameStart; skipCount > 0 {
		r.timeline.Frames, r.valueFrames = r.skipFrames(b.Timelines.Unverified, r.timeline.Frames, skipCount), r.skipFrames(b.Values.Unverified, r.valueFrames, skipCount)
		r.frameStart, r.timeline.Count = r.frameStart+skipCount, r.timeline.Count-skipCount
	}
	from, to = from-r.frameStart, to-r.frameStart
	r.timestamps, r.values = sliceutil.Resize(r.timestamps, to), sliceutil.Resize(r.values, to-from)
	r.selectFrames(b.Timelines.Unverified, r.timeline.Frames)
	b.RequireValidTimeline(r.timeline, r.decoder.DecodeIntegers(r.timestamps))
	r.selectFrames(b.Values.Unverified, r.valueFrames)
	return r.timestamps[from:], r.values, r.decodeFloats(from, to, r.values)
}

func (r *RollupReader) selectFrames(data []byte, offset uint32) {
	r.position[0] = offset
	r.decoder.SetInput(r.block.FrameVersion, data, r.position[:], r.timeline.Count)
}

// skipFrames returns the offset after the whole frames that hold count samples.
func (r *RollupReader) skipFrames(data []byte, offset uint32, count int) uint32 {
	r.selectFrames(data, offset)
	r.decodeFloats(count, count, nil)
	return r.position[0]
}

func (r *RollupReader) decodeFloats(from, to int, output []float64) (mayHaveNaN bool) {
	mayHaveNaN, err := r.decoder.DecodeFloats(from, to, output, 0)
	if err != nil {
		panic(r.block.file.Errorf("the frame at offset %d of a row with rollups: %v", r.position[0], err))
	}
	return mayHaveNaN
}
