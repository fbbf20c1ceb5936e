package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/store/codec"
	"panedb/internal/store/index"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// mergeBatchLength is the number of series between two checks for cancellation.
const mergeBatchLength = 1024

// blockBuilder streams the values of a block to its file and collects the other sections.
type blockBuilder struct {
	blockHeader
	metrics              []metricEntry
	rows                 []blockRow
	lateRows             []lateRows
	headers              []ValueSummary
	filter               []uint64
	timelines, lateLists []byte
	// ended holds the last timestamps of the series that end well before inputMaxTime.
	ended        []timedRun
	inputMaxTime int64

	writer  *mapped.Writer
	inputs  scanner
	encoder codec.Encoder
	// flushedSize is the number of value bytes already passed to writer.
	flushedSize int
	// timelineByHash and lateListByHash deduplicate records by content.
	timelineByHash map[xxh3.Uint128]uint32
	lateListByHash map[xxh3.Uint128]uint32
	// lastTimeline is the offset of the timeline of the series with lastToken.
	lastToken    uint64
	lastTimeline uint32
	// emptyRows holds, in no order, the series that had only expired samples.
	emptyRows []runs.Run
}

// metricGroup holds the series of one metric, and their encoded rows that are not
// yet in the block. Its offsets and row numbers are relative to the group.
type metricGroup struct {
	ids      runs.List
	rows     []blockRow
	lateRows []lateRows
	headers  []ValueSummary
	values   []byte
}

// blockWriteBytesPerSeries estimates the memory of writeBlock.
const blockWriteBytesPerSeries = 64

// writeBlock merges the samples in bounds of blocks, or else of frozen heads, into one block
// of output, without the late tags below minTag. It adds none if no sample remains.
func (s *Store) writeBlock(output *newFiles, inputs sources, bounds timeRange, minTag, deletionCount uint64) error {
	writer, err := s.createFile("block", blockFormat)
	if err != nil {
		return err
	}
	defer writer.Abort()
	builder := &blockBuilder{writer: writer, timelineByHash: map[xxh3.Uint128]uint32{}, lateListByHash: map[xxh3.Uint128]uint32{}}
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
	builder.rows = make([]blockRow, 0, ids.Count()+1)
	builder.filter = make([]uint64, min(8+sampleCount/1024, 1<<17))
	builder.inputs.reset(inputs, bounds.minTime, bounds.maxTime, minTag)
	if err := builder.addSeries(s.lifetime, inputs.index, ids, len(inputs.heads) > 0); err != nil || len(builder.rows) == 0 {
		return err
	}
	builder.writeSections(runs.Subtract(ids, runs.Normalize(builder.emptyRows)))
	file, err := output.finishFile(writer)
	if err == nil {
		written := loadBlock(file)
		written.deletionCount, output.blocks = deletionCount, append(output.blocks, written)
	}
	return err
}

// addSeries adds all rows. It reads its inputs in their memory order: heads by ID,
// buffering the encoded rows of each metric, and blocks by metric.
func (b *blockBuilder) addSeries(ctx context.Context, source *view, ids runs.List, isHeadOrder bool) error {
	groupByMetric := map[uint32]*metricGroup{}
	var groups [mergeBatchLength]*metricGroup
	for batch := range slices.Chunk(ids.Expand(), mergeBatchLength) {
		batch = b.assignGroups(source, batch, groupByMetric, groups[:])
		if isHeadOrder {
			if err := b.encodeRows(ctx, batch, nil, func(index int) *metricGroup { return groups[index] }); err != nil {
				return err
			}
			continue
		}
		for index, id := range batch {
			groups[index].ids = groups[index].ids.AppendID(id)
		}
	}
	for _, metric := range slices.Sorted(maps.Keys(groupByMetric)) {
		group := groupByMetric[metric]
		delete(groupByMetric, metric)
		b.flushGroup(metric, group)
		metrics := slices.Repeat([]uint32{metric}, min(group.ids.Count(), mergeBatchLength))
		for batch := range slices.Chunk(group.ids.Expand(), mergeBatchLength) {
			if err := b.encodeRows(ctx, batch, metrics, func(int) *metricGroup { return group }); err != nil {
				return err
			}
			b.flushGroup(metric, group)
		}
	}
	if size := max(b.flushedSize, len(b.timelines), len(b.lateLists)); size > math.MaxUint32 {
		return fmt.Errorf("a block section of %d bytes exceeds the format's limit", size)
	}
	return nil
}

// assignGroups sets groups[i] to the group of element i of its result, which is ids without
// the series that the index has dropped. No epoch shows their samples.
func (b *blockBuilder) assignGroups(source *view, ids []SeriesID, groupByMetric map[uint32]*metricGroup, groups []*metricGroup) []SeriesID {
	var group *metricGroup
	var groupMetric uint32
	kept := ids[:0]
	for _, id := range ids {
		metric, found := source.findMetric(id)
		if !found {
			b.emptyRows = append(b.emptyRows, runs.Run{Start: id, End: id + 1})
			continue
		}
		if group == nil || metric != groupMetric {
			group, groupMetric = groupByMetric[metric], metric
		}
		if group == nil {
			group = new(metricGroup)
			groupByMetric[metric] = group
		}
		groups[len(kept)], kept = group, append(kept, id)
	}
	return kept
}

// encodeRows adds the samples of each ids[index] to getGroup(index).
func (b *blockBuilder) encodeRows(ctx context.Context, ids []SeriesID, metrics []uint32, getGroup func(index int) *metricGroup) error {
	nextIndex := 0
	skipTo := func(index int) {
		for ; nextIndex < index; nextIndex++ {
			b.emptyRows = append(b.emptyRows, runs.Run{Start: ids[nextIndex], End: ids[nextIndex] + 1})
		}
		nextIndex++
	}
	err := b.inputs.scan(ids, metrics, func(index int, samples *scannedSeries) {
		skipTo(index)
		b.encodeRow(getGroup(index), ids[index], samples)
	})
	skipTo(len(ids))
	return cmp.Or(err, ctx.Err())
}

func (b *blockBuilder) encodeRow(group *metricGroup, id SeriesID, samples *scannedSeries) {
	if samples.Token != b.lastToken {
		b.lastToken, b.lastTimeline = samples.Token, b.internTimeline(samples.Timestamps)
	}
	if len(samples.late) > 0 {
		group.lateRows = appendLateRow(group.lateRows, uint32(len(group.rows)), b.internLateList(samples.late))
	}
	group.rows = append(index.Reserve(group.rows, 1), blockRow{id, b.lastTimeline, uint32(len(group.values))})
	b.sampleCount += int64(len(samples.Values))
	if lastTime := samples.Timestamps[len(samples.Timestamps)-1]; uint64(b.inputMaxTime-lastTime) > endAgeTolerance*1000 {
		b.ended = appendTimedID(b.ended, id, timeRange{lastTime, lastTime})
	}
	if samples.histograms == nil && len(samples.Values) >= minHeaderSamples {
		if summary, isValid := summarizeValues(samples.Values); isValid {
			summary.row = uint32(len(group.rows) - 1)
			group.headers = append(group.headers, summary)
		}
	}
	if samples.histograms == nil {
		group.values = b.encoder.AppendFloats(index.Reserve(group.values, 64), samples.Values)
		return
	}
	b.hasHistograms = true
	for start := 0; start < len(samples.Values); start += codec.MaxFrameLength {
		end := min(start+codec.MaxFrameLength, len(samples.Values))
		group.values = codec.AppendOpaque(group.values, end-start, encodeHistogramFrame(samples.Values[start:end], samples.histograms[start:end]))
	}
}

// flushGroup moves the encoded rows of a group to the block.
func (b *blockBuilder) flushGroup(metric uint32, group *metricGroup) {
	if len(group.rows) == 0 {
		return
	}
	if len(b.metrics) == 0 || b.metrics[len(b.metrics)-1].metric != metric {
		b.metrics = append(b.metrics, metricEntry{metric, uint32(len(b.rows))})
	}
	for _, late := range group.lateRows {
		b.lateRows = append(b.lateRows, lateRows{uint32(len(b.rows)) + late.start, uint32(len(b.rows)) + late.end, late.list})
	}
	for _, summary := range group.headers {
		summary.row += uint32(len(b.rows))
		b.headers = append(b.headers, summary)
	}
	for _, row := range group.rows {
		row.valuesStart += uint32(b.flushedSize)
		b.rows = append(b.rows, row)
	}
	b.writer.Append(group.values)
	b.flushedSize += len(group.values)
	group.rows, group.lateRows, group.headers, group.values = group.rows[:0], group.lateRows[:0], group.headers[:0], group.values[:0]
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
	b.timelines = binary.AppendVarint(binary.AppendUvarint(b.timelines, uint64(len(timestamps))), last)
	b.timelines = b.encoder.AppendIntegers(b.timelines, timestamps)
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
	b.metrics = append(b.metrics, metricEntry{firstRow: uint32(len(b.rows))})
	b.rows = append(b.rows, blockRow{id: NoSeries, valuesStart: uint32(b.flushedSize)})
	rowData, rowGroups := encodeRows(b.rows)
	for _, section := range [blockSectionCount][]byte{
		blockValues:     nil, // flushGroup has written them.
		blockRows:       rowData,
		blockRowGroups:  mapped.AsBytes(rowGroups),
		blockTimelines:  b.timelines,
		blockLateRows:   mapped.AsBytes(b.lateRows),
		blockLateLists:  b.lateLists,
		blockMetrics:    mapped.AsBytes(b.metrics),
		blockSpans:      mapped.AsBytes(buildSpans(ids, b.ended, b.maxTime)),
		blockFilter:     mapped.AsBytes(b.filter),
		blockSummary:    mapped.AsBytes([]blockHeader{b.blockHeader}),
		blockRowHeaders: mapped.AsBytes(b.headers),
	} {
		b.writer.EndSection(section)
	}
}
