package blockfile

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"slices"
	"unsafe"
	"weak"

	"github.com/zeebo/xxh3"

	"panedb/internal/sliceutil"
	"panedb/internal/store/codec"
	"panedb/internal/store/cpu"
	"panedb/internal/store/mapped"
	"panedb/internal/store/radix"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// maxPendingBytes of encoded values are written to the file, if the rows arrive in its order.
const maxPendingBytes = 64 << 10

// BuilderInput describes the sources of a block. The rows may have fewer samples and series.
type BuilderInput struct {
	// SampleBytes is the size of the values and timelines in source blocks.
	SampleBytes          int
	SampleCount, MaxTime int64
	SeriesCount          int
	Level                uint32
	// IsIDOrder says that the rows ascend by ID, so all are buffered. Otherwise they ascend by metric, then ID.
	IsIDOrder bool
}

// Builder streams the values of a block to its file and collects the other sections.
type Builder struct {
	blockHeader
	*blockBuffers
	input                BuilderInput
	rowCount             uint32
	lateRows             []LateRows
	rollups              rollupWriter
	filter               []uint64
	timelines, lateLists []byte
	// ended holds the series that end well before input.MaxTime.
	ended []endedRun

	writer  *mapped.Writer
	encoder codec.Encoder
	// flushedSize is the number of value bytes already passed to writer.
	flushedSize int
	// timelineByHash and lateListByHash deduplicate records by content.
	timelineByHash map[xxh3.Uint128]uint32
	lateListByHash map[xxh3.Uint128]uint32
	// These are the arguments of the last SetTimeline, and the offsets of their records.
	timestamps         []int64
	token              uint64
	timeline, lateList uint32
	timelineScratch    []byte

	// rowOffsets has the offset of each row of the last of pendingRuns. It is empty once that is finished.
	rowOffsets []uint16
}

// NewBuilder starts a block. The caller must call Release.
func NewBuilder(writer *mapped.Writer, input BuilderInput) *Builder {
	b := &Builder{
		blockHeader:  blockHeader{MinTime: math.MaxInt64, MaxTime: math.MinInt64, Level: input.Level},
		blockBuffers: acquireBlockBuffers(), input: input, writer: writer, filter: make([]uint64, min(8+input.SampleCount/1024, 1<<17)),
		timelineByHash: map[xxh3.Uint128]uint32{}, lateListByHash: map[xxh3.Uint128]uint32{},
	}
	if input.IsIDOrder {
		// Growing would copy megabytes, which the runtime cannot preempt for a collection.
		const usualBytesPerSample = 2
		b.pendingValues = slices.Grow(b.pendingValues[:0], usualBytesPerSample*int(input.SampleCount))
		b.pendingRuns = slices.Grow(b.pendingRuns[:0], input.SeriesCount+1)
	}
	b.clearPendingRuns()
	return b
}

// SetTimeline applies to the rows that follow. token is not 0, and equal tokens imply equal timestamps.
func (b *Builder) SetTimeline(timestamps []int64, token uint64, late []LateSample) {
	if token != b.token {
		b.token, b.timeline = token, b.internTimeline(timestamps)
	}
	b.timestamps, b.lateList = timestamps, NoLateList
	if len(late) > 0 {
		b.lateList = b.internLateList(late)
	}
}

// AddRow adds a series of floats.
func (b *Builder) AddRow(metric uint32, id uint64, values []float64) {
	b.countRow(id)
	run := &b.pendingRuns[len(b.pendingRuns)-1]
	if len(b.rowOffsets) == 0 || id != run.id+uint64(run.rowCount) || metric != run.metric || b.timeline != run.timeline || b.lateList != run.lateList {
		run = b.startRun(metric, id)
	}
	valuesStart := b.pendingRuns[len(b.pendingRuns)-2].valuesEnd
	b.rowOffsets = append(b.rowOffsets, uint16(len(b.pendingValues)-valuesStart))
	rowStart := len(b.pendingValues)
	b.pendingValues = b.encoder.AppendFloats(sliceutil.Reserve(b.pendingValues, codec.MaxFrameSize), values)
	if len(values) >= MinRollupRowLength && b.writer.GetFormat() == Format {
		b.addRollups(run.rowCount, values, len(b.pendingValues)-rowStart)
	}
	b.shareEqualFrames(valuesStart)
	run.rowCount++
	if run.rowCount == maxRunLength || len(b.pendingValues)-valuesStart >= 1<<rowOffsetWidth {
		b.finishRun()
	}
}

// addRollups gives the last row a share of the rollups' bytes: half by its size, and half by its samples, so that constant rows have some.
func (b *Builder) addRollups(row uint32, values []float64, size int) {
	if b.input.SampleBytes > 0 {
		size = (size + int(int64(b.input.SampleBytes)*int64(len(values))/b.input.SampleCount)) / 2
	}
	b.rollups.addPendingRow(&b.encoder, row, b.timestamps, values, max(size/rollupSizeDivisor, minRollupAllowance))
}

// EstimateMemory returns the bytes that a Builder needs.
func (i BuilderInput) EstimateMemory() int {
	const bytesPerSeries = 96
	if i.SampleCount < int64(i.SeriesCount)*MinRollupRowLength/2 {
		return i.SeriesCount * bytesPerSeries
	}
	return i.SeriesCount*bytesPerSeries + i.SampleBytes/rollupSizeDivisor
}

// AddHistogramRow adds a series whose frames are from codec.AppendOpaque.
func (b *Builder) AddHistogramRow(metric uint32, id uint64, frames iter.Seq[[]byte]) {
	b.countRow(id)
	b.HasHistograms = true
	if b.input.IsIDOrder {
		b.startRun(metric, id).rowCount = 1
		for part := range frames {
			b.pendingValues = append(b.pendingValues, part...)
		}
		b.finishRun()
		return
	}
	b.flushPendingRuns()
	valuesStart := b.flushedSize
	for part := range frames {
		b.writer.Append(part)
		b.flushedSize += len(part)
	}
	b.addRun(&pendingRun{id: id, metric: metric, rowCount: 1, timeline: b.timeline, lateList: b.lateList}, valuesStart)
}

func (b *Builder) countRow(id uint64) {
	b.SampleCount += int64(len(b.timestamps))
	lastTime := b.timestamps[len(b.timestamps)-1]
	if uint64(b.input.MaxTime-lastTime) <= endAgeTolerance*1000 {
		return
	}
	if last := len(b.ended) - 1; last >= 0 && b.ended[last].End == id && b.ended[last].maxTime == lastTime {
		b.ended[last].End++
	} else {
		b.ended = append(b.ended, endedRun{runs.Run{Start: id, End: id + 1}, lastTime})
	}
}

// startRun adds a pending run without rows.
func (b *Builder) startRun(metric uint32, id uint64) *pendingRun {
	b.finishRun()
	if !b.input.IsIDOrder && len(b.pendingValues) >= maxPendingBytes {
		b.flushPendingRuns()
	}
	b.pendingRuns = sliceutil.Reserve(b.pendingRuns, 1)[:len(b.pendingRuns)+1]
	run := &b.pendingRuns[len(b.pendingRuns)-1]
	run.id, run.metric, run.rowCount, run.timeline, run.lateList = id, metric, 0, b.timeline, b.lateList
	return run
}

// blockBuffers holds the buffers whose size follows the series of a block.
type blockBuffers struct {
	table runTableBuilder
	// Sorter and IDs are for the caller to order the rows, until WriteSections.
	Sorter radix.Sorter
	IDs    []uint64
	// pendingRuns are encoded in pendingValues, and are not yet in the file.
	pendingRuns   []pendingRun
	pendingValues []byte
}

// pendingRun starts in Builder.pendingValues and pendingHeaders where the previous one ends.
type pendingRun struct {
	valuesEnd                            int
	id                                   uint64
	metric, rowCount, timeline, lateList uint32
	rollupsEnd                           uint32
}

// idleBlockBuffers lets seals and merges reuse buffers until the next garbage collection.
// A sync.Pool would keep a set for each CPU.
var idleBlockBuffers = make(chan weak.Pointer[blockBuffers], 4)

func acquireBlockBuffers() *blockBuffers {
	for {
		select {
		case idle := <-idleBlockBuffers:
			if buffers := idle.Value(); buffers != nil {
				return buffers
			}
		default:
			return new(blockBuffers)
		}
	}
}

// Release ends the use of the Builder.
func (b *blockBuffers) Release() {
	b.table = runTableBuilder{groups: b.table.groups[:0], records: b.table.records[:0]}
	select {
	case idleBlockBuffers <- weak.Make(b):
	default:
	}
}

// flushPendingRuns writes the pending runs of a merge of blocks, which are in the order of the file.
func (b *Builder) flushPendingRuns() {
	b.finishRun()
	for index := 1; index < len(b.pendingRuns); index++ {
		b.writeRun(uint32(index))
	}
	b.clearPendingRuns()
}

// clearPendingRuns leaves one empty run, at which the first real one starts.
func (b *Builder) clearPendingRuns() {
	b.pendingRuns, b.pendingValues = append(b.pendingRuns[:0], pendingRun{}), b.pendingValues[:0]
	b.rollups.pendingRows, b.rollups.pendingRecords = b.rollups.pendingRows[:0], b.rollups.pendingRecords[:0]
}

// shareEqualFrames gives the last row the offset of the one before it if their frames are equal,
// as those of a histogram's highest buckets often are. ValuesStart is that of their run.
func (b *Builder) shareEqualFrames(valuesStart int) {
	last, values := len(b.rowOffsets)-1, b.pendingValues[valuesStart:]
	if last > 0 && bytes.Equal(values[b.rowOffsets[last-1]:b.rowOffsets[last]], values[b.rowOffsets[last]:]) {
		b.pendingValues, b.rowOffsets[last] = b.pendingValues[:valuesStart+int(b.rowOffsets[last])], b.rowOffsets[last-1]
	}
}

// finishRun completes the last pending run, unless it is complete.
func (b *Builder) finishRun() {
	if len(b.rowOffsets) > 1 {
		offsets := mapped.BitWriter{Bytes: b.pendingValues}
		for _, offset := range b.rowOffsets[1:] {
			offsets.Write(uint64(offset), rowOffsetWidth)
		}
		b.pendingValues = offsets.Finish()
	}
	run := &b.pendingRuns[len(b.pendingRuns)-1]
	run.valuesEnd, run.rollupsEnd, b.rowOffsets = len(b.pendingValues), uint32(len(b.rollups.pendingRows)), b.rowOffsets[:0]
}

func (b *Builder) writeRunsByMetric() {
	b.Sorter.Keys = b.Sorter.Keys[:0]
	for index := 1; index < len(b.pendingRuns); index++ {
		b.Sorter.Keys = append(b.Sorter.Keys, radix.NewKey(b.pendingRuns[index].metric, uint32(index)))
	}
	b.Sorter.SortKeys()
	const prefetchDistance = 16
	keys := b.Sorter.Keys
	for position, key := range keys {
		far, near := keys[min(position+2*prefetchDistance, len(keys)-1)].GetValue(), keys[min(position+prefetchDistance, len(keys)-1)].GetValue()
		cpu.Prefetch(unsafe.Pointer(&b.pendingRuns[far-1]), unsafe.Pointer(&b.pendingRuns[far]))
		cpu.Prefetch(unsafe.Pointer(&b.pendingValues[b.pendingRuns[near-1].valuesEnd]), unsafe.Pointer(&b.pendingValues[b.pendingRuns[near].valuesEnd-1]))
		b.writeRun(key.GetValue())
	}
}

// writeRun moves a pending run to the block.
func (b *Builder) writeRun(index uint32) {
	previous, pending := &b.pendingRuns[index-1], &b.pendingRuns[index]
	values := b.pendingValues[previous.valuesEnd:pending.valuesEnd]
	b.rollups.movePendingRows(previous.rollupsEnd, pending.rollupsEnd, b.rowCount)
	b.writer.Append(values)
	b.flushedSize += len(values)
	b.addRun(pending, b.flushedSize-len(values))
}

// addRun lists a run whose values are the last in the file, from ValuesStart on.
func (b *Builder) addRun(run *pendingRun, valuesStart int) {
	b.table.addRun(run.metric, &RowRun{run.id, b.rowCount, run.rowCount, run.timeline, uint32(valuesStart), uint32(b.flushedSize)})
	if run.lateList != NoLateList {
		b.lateRows = appendLateRows(b.lateRows, LateRows{b.rowCount, b.rowCount + run.rowCount, run.lateList})
	}
	b.rowCount += run.rowCount
}

func (b *Builder) internTimeline(timestamps []int64) uint32 {
	hash := xxh3.Hash128(mapped.AsBytes(timestamps))
	offset, found := b.timelineByHash[hash]
	if found {
		return offset
	}
	offset = uint32(len(b.timelines))
	b.timelineByHash[hash] = offset
	last := timestamps[len(timestamps)-1]
	b.MinTime, b.MaxTime = min(b.MinTime, timestamps[0]), max(b.MaxTime, last)
	b.timelines = appendTimeline(b.timelines, &b.timelineScratch, &b.encoder, timestamps)
	for _, timestamp := range timestamps {
		word, mask := locateFilterBit(timestamp, len(b.filter))
		b.filter[word] |= mask
	}
	return offset
}

func (b *Builder) internLateList(late []LateSample) uint32 {
	hash := xxh3.Hash128(mapped.AsBytes(late))
	offset, found := b.lateListByHash[hash]
	if found {
		return offset
	}
	offset = uint32(len(b.lateLists))
	b.lateListByHash[hash] = offset
	encoder := wire.Encoder{Bytes: b.lateLists}
	encoder.Count(len(late))
	for _, sample := range late {
		encoder.Varint(sample.Timestamp)
		encoder.Uvarint(sample.Tag)
		b.MaxTag = max(b.MaxTag, sample.Tag)
	}
	b.lateLists = encoder.Bytes
	return offset
}

// WriteSections completes a block whose rows are ids, which is not empty.
func (b *Builder) WriteSections(ids runs.List) error {
	b.finishRun()
	b.writeRunsByMetric()
	if size := max(b.flushedSize, len(b.timelines), len(b.lateLists)); size >= math.MaxUint32 {
		return fmt.Errorf("a block section of %d bytes exceeds the format's limit", size)
	}
	b.table.finish()
	spans, spanHighWords := encodeSpans(buildSpans(ids, b.ended, b.MaxTime))
	b.writer.EndSections([][]byte{
		blockValues:         nil, // writeRun has written them.
		blockRuns:           b.table.records,
		blockRunGroups:      mapped.AsBytes(b.table.groups),
		blockTimelines:      b.timelines,
		blockLateRows:       mapped.AsBytes(b.lateRows),
		blockLateLists:      b.lateLists,
		blockMetrics:        mapped.AsBytes(b.table.metrics),
		blockSpans:          mapped.AsBytes(spans),
		blockFilter:         mapped.AsBytes(b.filter),
		blockSummary:        mapped.AsBytes([]blockHeader{b.blockHeader}),
		blockRollupRows:     mapped.AsBytes(b.rollups.rows),
		blockRollups:        b.rollups.records,
		blockSpanHighWords:  mapped.AsBytes(spanHighWords.Unverified),
		blockGroupHighWords: mapped.AsBytes(b.table.highWords.Unverified),
	})
	return nil
}
