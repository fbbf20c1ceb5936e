package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"unsafe"
	"weak"

	"github.com/zeebo/xxh3"

	"panedb/internal/sliceutil"
	"panedb/internal/store/codec"
	"panedb/internal/store/cpu"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// mergeBatchLength is the number of series between two checks for cancellation.
const mergeBatchLength = 1024

// maxPendingMergeBytes of encoded values are written to the file, even within such a batch.
const maxPendingMergeBytes = 1 << 20

// blockBuilder streams the values of a block to its file and collects the other sections.
type blockBuilder struct {
	blockHeader
	*blockBuffers
	rowCount             uint32
	lateRows             []lateRows
	headers              []ValueSummary
	filter               []uint64
	timelines, lateLists []byte
	// ended holds the last timestamps of the series that end well before inputMaxTime.
	ended        []timedRun
	inputMaxTime int64

	writer  *mapped.Writer
	memory  *Memory
	sources sources
	inputs  scanner
	encoder codec.Encoder
	// flushedSize is the number of value bytes already passed to writer.
	flushedSize int
	// garbageBytes is the size of the histograms encoded since the last wait for the collector.
	garbageBytes int
	// timelineByHash and lateListByHash deduplicate records by content.
	timelineByHash map[xxh3.Uint128]uint32
	lateListByHash map[xxh3.Uint128]uint32
	// lastTimeline is the offset of the timeline of the series with lastToken.
	lastToken       uint64
	lastTimeline    uint32
	timelineScratch []byte
	// emptyRows holds, in no order, the series that had only expired samples.
	emptyRows []runs.Run

	// rowOffsets has the offset of each row of the last of pendingRuns. It is empty once that is finished.
	rowOffsets     []uint16
	pendingHeaders []ValueSummary
}

// blockBuffers holds the buffers whose size follows the series of a block.
type blockBuffers struct {
	table  runTableBuilder
	sorter keySorter
	// ids holds the series of the block in ascending order.
	ids []SeriesID
	// pendingRuns are encoded in pendingValues, and are not yet in the file.
	pendingRuns   []pendingRun
	pendingValues []byte
}

// pendingRun starts in blockBuilder.pendingValues and pendingHeaders where the previous one ends.
type pendingRun struct {
	valuesEnd                            int
	id                                   SeriesID
	metric, rowCount, timeline, lateList uint32
	headersEnd                           uint32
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

func (b *blockBuffers) release() {
	b.table = runTableBuilder{groups: b.table.groups[:0], records: b.table.records[:0]}
	select {
	case idleBlockBuffers <- weak.Make(b):
	default:
	}
}

// blockWriteBytesPerSeries estimates the memory of writeBlock.
const blockWriteBytesPerSeries = 96

// writeBlock merges the samples in bounds of blocks, or else of frozen heads, into one block
// of output, without the late tags below minTag. It adds none if no sample remains.
func (s *Store) writeBlock(output *newFiles, inputs sources, bounds timeRange, minTag, deletionCount uint64) error {
	writer, err := s.createFile("block", s.selectFormat(blockFormat, blockFormatV3))
	if err != nil {
		return err
	}
	defer writer.Abort()
	builder := &blockBuilder{writer: writer, memory: s.options.Memory, timelineByHash: map[xxh3.Uint128]uint32{}, lateListByHash: map[xxh3.Uint128]uint32{}}
	builder.minTime, builder.maxTime, builder.inputMaxTime = math.MaxInt64, minTimestamp, minTimestamp
	lists := []runs.List{listBlockSeries(inputs.blocks, minTimestamp)}
	var sampleCount int64
	for _, input := range inputs.blocks {
		sampleCount, builder.inputMaxTime = sampleCount+input.sampleCount, max(builder.inputMaxTime, input.maxTime)
		builder.level = max(builder.level, input.level+uint32(min(len(inputs.blocks)-1, 1)))
	}
	for _, input := range inputs.heads {
		lists, sampleCount = append(lists, input.listSeries(minTimestamp)), sampleCount+int64(input.sampleCount)
		builder.inputMaxTime = max(builder.inputMaxTime, min(input.maxTime.Load(), bounds.maxTime))
	}
	ids := runs.Unite(lists)
	defer s.options.Memory.chargeWriter(ids.Count() * blockWriteBytesPerSeries).release()
	builder.blockBuffers = acquireBlockBuffers()
	defer builder.release()
	if len(inputs.heads) > 0 {
		// Growing would copy megabytes, which the runtime cannot preempt for a collection.
		const usualBytesPerSample = 2
		builder.pendingValues = slices.Grow(builder.pendingValues[:0], usualBytesPerSample*int(sampleCount))
		builder.pendingRuns = slices.Grow(builder.pendingRuns[:0], ids.Count()+1)
	}
	builder.filter = make([]uint64, min(8+sampleCount/1024, 1<<17))
	builder.inputs.reset(inputs, bounds.minTime, bounds.maxTime, minTag)
	builder.sources, builder.inputs.skipsLongHistogramRows = inputs, true
	if err := builder.addSeries(s.lifetime, inputs.index, ids, len(inputs.heads) > 0); err != nil || builder.rowCount == 0 {
		return err
	}
	builder.writeSections(runs.Subtract(ids, runs.Normalize(builder.emptyRows)))
	file, err := output.finishFile(writer)
	if err == nil {
		written := s.loadBlock(file)
		written.deletionCount, output.blocks = deletionCount, append(output.blocks, written)
	}
	return err
}

// addSeries adds all rows. It reads its inputs in their memory order: heads by ID,
// buffering all encoded runs, and blocks by metric.
func (b *blockBuilder) addSeries(ctx context.Context, source *view, ids runs.List, isHeadOrder bool) error {
	b.listMetrics(source, ids)
	if !isHeadOrder {
		b.sorter.sortKeys()
	}
	b.clearPendingRuns()
	for keys := range slices.Chunk(b.sorter.keys, mergeBatchLength) {
		if err := cmp.Or(b.encodeRows(keys), ctx.Err()); err != nil {
			return err
		}
		if !isHeadOrder {
			b.flushPendingRuns()
		}
	}
	b.writeRunsByMetric()
	if size := max(b.flushedSize, len(b.timelines), len(b.lateLists)); size >= math.MaxUint32 {
		return fmt.Errorf("a block section of %d bytes exceeds the format's limit", size)
	}
	return nil
}

// flushPendingRuns writes the pending runs of a merge of blocks, which are in the order of the file.
func (b *blockBuilder) flushPendingRuns() {
	b.finishRun()
	for index := 1; index < len(b.pendingRuns); index++ {
		b.writeRun(uint32(index))
	}
	b.clearPendingRuns()
}

// clearPendingRuns leaves one empty run, at which the first real one starts.
func (b *blockBuilder) clearPendingRuns() {
	b.pendingRuns, b.pendingValues, b.pendingHeaders = append(b.pendingRuns[:0], pendingRun{}), b.pendingValues[:0], b.pendingHeaders[:0]
}

// listMetrics sets b.sorter.keys to the metric and the index in b.ids of each series, except those that the
// index has dropped. No epoch shows their samples.
func (b *blockBuilder) listMetrics(source *view, ids runs.List) {
	keys := slices.Grow(b.sorter.keys[:0], ids.Count())
	b.ids = slices.Grow(b.ids[:0], ids.Count())
	metrics := make([]uint32, mergeBatchLength)
	for batch := range ids.IterateBatches(mergeBatchLength) {
		for count := 0; len(batch) > 0; batch = batch[max(count, 1):] {
			count = 0
			if part := source.findIndexPart(batch[0]); part != nil {
				count = part.FindMetrics(batch, metrics)
			}
			if count == 0 {
				b.emptyRows = append(b.emptyRows, runs.Run{Start: batch[0], End: batch[0] + 1})
			}
			for index, id := range batch[:count] {
				keys, b.ids = append(keys, newSortKey(metrics[index], uint32(len(b.ids)))), append(b.ids, id)
			}
		}
	}
	b.sorter.keys = keys
}

// encodeRows adds the series of keys to the pending runs.
func (b *blockBuilder) encodeRows(keys []sortKey) error {
	ids, nextIndex := make([]SeriesID, len(keys), mergeBatchLength), 0
	for index, key := range keys {
		ids[index] = b.ids[key.getValue()]
	}
	addEmptyRows := func(end int) {
		for _, id := range ids[nextIndex:end] {
			b.emptyRows = append(b.emptyRows, runs.Run{Start: id, End: id + 1})
		}
	}
	err := b.inputs.scanBatches(ids, func(first int, batch *scannedSeries) {
		addEmptyRows(first)
		nextIndex = first + batch.SeriesCount
		b.encodeBatch(keys[first:nextIndex], batch)
	})
	addEmptyRows(len(ids))
	b.finishRun()
	return err
}

func (b *blockBuilder) encodeBatch(keys []sortKey, batch *scannedSeries) {
	if batch.Token != b.lastToken {
		b.lastToken, b.lastTimeline = batch.Token, b.internTimeline(batch.Timestamps)
	}
	lateList, lastTime := uint32(noLateList), batch.Timestamps[len(batch.Timestamps)-1]
	if len(batch.late) > 0 {
		lateList = b.internLateList(batch.late)
	}
	b.sampleCount += int64(len(keys) * len(batch.Timestamps))
	if uint64(b.inputMaxTime-lastTime) > endAgeTolerance*1000 {
		for _, key := range keys {
			b.ended = appendTimedID(b.ended, b.ids[key.getValue()], timeRange{lastTime, lastTime})
		}
	}
	if b.inputs.hasSkippedValues {
		b.streamHistogramRow(keys[0], batch.Timestamps, lateList)
		return
	}
	if len(b.sources.heads) == 0 && len(b.pendingValues) >= maxPendingMergeBytes {
		b.flushPendingRuns()
	}
	for position, key := range keys {
		id, run := b.ids[key.getValue()], &b.pendingRuns[len(b.pendingRuns)-1]
		if len(b.rowOffsets) == 0 || id != run.id+SeriesID(run.rowCount) || key.getKey() != run.metric || b.lastTimeline != run.timeline || lateList != run.lateList || batch.histograms != nil {
			b.finishRun()
			b.pendingRuns = sliceutil.Reserve(b.pendingRuns, 1)[:len(b.pendingRuns)+1]
			run = &b.pendingRuns[len(b.pendingRuns)-1]
			run.id, run.metric, run.rowCount, run.timeline, run.lateList = id, key.getKey(), 0, b.lastTimeline, lateList
		}
		valuesStart := b.pendingRuns[len(b.pendingRuns)-2].valuesEnd
		b.rowOffsets = append(b.rowOffsets, uint16(len(b.pendingValues)-valuesStart))
		b.encodeValues(run.rowCount, batch.GetValues(position), batch.histograms)
		b.shareEqualFrames(valuesStart)
		run.rowCount++
		if run.rowCount == maxRunLength || len(b.pendingValues)-valuesStart >= 1<<rowOffsetWidth || batch.histograms != nil {
			b.finishRun()
		}
	}
}

// encodeValues adds the frames and the header of a row. row counts from the start of its run.
func (b *blockBuilder) encodeValues(row uint32, values []float64, histograms [][]byte) {
	if histograms != nil {
		b.hasHistograms = true
		b.pendingValues = b.encodeHistogramFrames(b.pendingValues, values, histograms)
		return
	}
	b.pendingValues = b.encoder.AppendFloats(sliceutil.Reserve(b.pendingValues, codec.MaxFrameSize), values)
	if len(values) < minHeaderSamples {
		return
	}
	if summary, isValid := summarizeValues(values); isValid {
		summary.row = row
		b.pendingHeaders = append(b.pendingHeaders, summary)
	}
}

// shareEqualFrames gives the last row the offset of the one before it if their frames are equal,
// as those of a histogram's highest buckets often are. valuesStart is that of their run.
func (b *blockBuilder) shareEqualFrames(valuesStart int) {
	last, values := len(b.rowOffsets)-1, b.pendingValues[valuesStart:]
	if last > 0 && bytes.Equal(values[b.rowOffsets[last-1]:b.rowOffsets[last]], values[b.rowOffsets[last]:]) {
		b.pendingValues, b.rowOffsets[last] = b.pendingValues[:valuesStart+int(b.rowOffsets[last])], b.rowOffsets[last-1]
	}
}

// finishRun completes the last pending run, unless it is complete.
func (b *blockBuilder) finishRun() {
	if len(b.rowOffsets) > 1 {
		offsets := mapped.BitWriter{Bytes: b.pendingValues}
		for _, offset := range b.rowOffsets[1:] {
			offsets.Write(uint64(offset), rowOffsetWidth)
		}
		b.pendingValues = offsets.Finish()
	}
	run := &b.pendingRuns[len(b.pendingRuns)-1]
	run.valuesEnd, run.headersEnd, b.rowOffsets = len(b.pendingValues), uint32(len(b.pendingHeaders)), b.rowOffsets[:0]
}

func (b *blockBuilder) writeRunsByMetric() {
	b.sorter.keys = b.sorter.keys[:0]
	for index := 1; index < len(b.pendingRuns); index++ {
		b.sorter.keys = append(b.sorter.keys, newSortKey(b.pendingRuns[index].metric, uint32(index)))
	}
	b.sorter.sortKeys()
	keys := b.sorter.keys
	for position, key := range keys {
		far, near := keys[min(position+2*prefetchedSeriesCount, len(keys)-1)].getValue(), keys[min(position+prefetchedSeriesCount, len(keys)-1)].getValue()
		cpu.Prefetch(unsafe.Pointer(&b.pendingRuns[far-1]), unsafe.Pointer(&b.pendingRuns[far]))
		cpu.Prefetch(unsafe.Pointer(&b.pendingValues[b.pendingRuns[near-1].valuesEnd]), unsafe.Pointer(&b.pendingValues[b.pendingRuns[near].valuesEnd-1]))
		b.writeRun(key.getValue())
	}
}

// writeRun moves a pending run to the block.
func (b *blockBuilder) writeRun(index uint32) {
	previous, pending := &b.pendingRuns[index-1], &b.pendingRuns[index]
	values := b.pendingValues[previous.valuesEnd:pending.valuesEnd]
	for _, summary := range b.pendingHeaders[previous.headersEnd:pending.headersEnd] {
		summary.row += b.rowCount
		b.headers = append(b.headers, summary)
	}
	b.writer.Append(values)
	b.flushedSize += len(values)
	b.addRun(pending, b.flushedSize-len(values))
}

// addRun lists a run whose values are the last in the file, from valuesStart on.
func (b *blockBuilder) addRun(run *pendingRun, valuesStart int) {
	b.table.addRun(run.metric, &rowRun{run.id, b.rowCount, run.rowCount, run.timeline, uint32(valuesStart), uint32(b.flushedSize)})
	if run.lateList != noLateList {
		b.lateRows = appendLateRows(b.lateRows, lateRows{b.rowCount, b.rowCount + run.rowCount, run.lateList})
	}
	b.rowCount += run.rowCount
}

func (b *blockBuilder) internTimeline(timestamps []int64) uint32 {
	hash := xxh3.Hash128(mapped.AsBytes(timestamps))
	offset, found := b.timelineByHash[hash]
	if found {
		return offset
	}
	offset = uint32(len(b.timelines))
	b.timelineByHash[hash] = offset
	last := timestamps[len(timestamps)-1]
	b.minTime, b.maxTime = min(b.minTime, timestamps[0]), max(b.maxTime, last)
	b.timelines = appendTimeline(b.timelines, &b.timelineScratch, &b.encoder, timestamps)
	for _, timestamp := range timestamps {
		word, mask := locateFilterBit(timestamp, len(b.filter))
		b.filter[word] |= mask
	}
	return offset
}

func (b *blockBuilder) internLateList(late []lateSample) uint32 {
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
		encoder.Varint(sample.timestamp)
		encoder.Uvarint(sample.tag)
		b.maxTag = max(b.maxTag, sample.tag)
	}
	b.lateLists = encoder.Bytes
	return offset
}

func (b *blockBuilder) writeSections(ids runs.List) {
	b.table.finish()
	spans, spanHighWords := encodeSpans(buildSpans(ids, b.ended, b.maxTime))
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
		blockRowHeaders:     mapped.AsBytes(b.headers),
		blockSpanHighWords:  mapped.AsBytes(spanHighWords.Unverified),
		blockGroupHighWords: mapped.AsBytes(b.table.highWords.Unverified),
	})
}
