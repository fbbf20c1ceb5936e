package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// blockBuilder streams the values of a block to its file and collects the other sections.
type blockBuilder struct {
	block
	writer  *mapped.Writer
	encoder codec.Encoder
	// flushedSize is the number of value bytes already passed to writer.
	flushedSize int
	// timelineByHash and lateListByHash deduplicate records by content.
	timelineByHash map[xxh3.Uint128]uint32
	lateListByHash map[xxh3.Uint128]uint32
	// lastTimeline is the offset of the timeline of the series with lastToken.
	lastToken    uint64
	lastTimeline uint32
	// emptyRows holds the series that had only expired samples.
	emptyRows []runs.Run
}

// writeBlock merges blocks and frozen heads of source into one block, without what
// limit has expired. It returns nil if no sample remains.
func writeBlock(ctx context.Context, directory string, source *view, blocks []*block, heads []*head, limit horizon) (*block, error) {
	var idRuns []runs.Run
	header, sampleCount := blockHeader{minTime: math.MaxInt64, maxTime: math.MinInt64}, int64(0)
	for _, input := range blocks {
		if err := input.verifyDirectory(); err != nil {
			return nil, err
		}
		idRuns, sampleCount = append(idRuns, input.idRuns...), sampleCount+input.sampleCount
		header.level = max(header.level, input.level+1)
	}
	for _, input := range heads {
		idRuns, sampleCount = append(idRuns, input.listSeries(math.MinInt64)...), sampleCount+int64(input.sampleCount)
	}
	allIDs := runs.Normalize(idRuns)

	writer, err := createFile(directory, "block", blockFormat)
	if err != nil {
		return nil, err
	}
	builder := &blockBuilder{writer: writer, timelineByHash: map[xxh3.Uint128]uint32{}, lateListByHash: map[xxh3.Uint128]uint32{}}
	builder.blockHeader = header
	builder.rows = make([]blockRow, 0, allIDs.Count()+1)
	builder.filter = make(timestampFilter, min(8+sampleCount/1024, 1<<17))

	inputs := new(scanner)
	inputs.reset(source, blocks, heads, limit.cutoff, math.MaxInt64, limit.minTag)
	idsByMetric := builder.groupByMetric(source, allIDs)
	for _, metric := range slices.Sorted(maps.Keys(idsByMetric)) {
		if err == nil {
			err = builder.addMetric(ctx, inputs, metric, *idsByMetric[metric])
		}
	}
	if err != nil || len(builder.rows) == 0 {
		writer.Abort()
		return nil, err
	}
	builder.idRuns = runs.Subtract(allIDs, runs.Normalize(builder.emptyRows))
	return builder.finish()
}

// groupByMetric splits ids by metric hash.
func (b *blockBuilder) groupByMetric(source *view, ids runs.List) map[uint32]*runs.List {
	groups := map[uint32]*runs.List{}
	var group *runs.List
	var groupMetric uint32
	for id := range ids.All {
		metric, found := source.findMetric(id)
		if !found {
			// The index drops a series only after all of its samples have expired.
			b.emptyRows = runs.List(b.emptyRows).AppendID(id)
			continue
		}
		if group == nil || metric != groupMetric {
			if group, groupMetric = groups[metric], metric; group == nil {
				group = new(runs.List)
				groups[metric] = group
			}
		}
		*group = group.AppendID(id)
	}
	return groups
}

// addMetric adds the rows of one metric.
func (b *blockBuilder) addMetric(ctx context.Context, inputs *scanner, metric uint32, series runs.List) error {
	firstRow := len(b.rows)
	metrics := slices.Repeat([]uint32{metric}, min(series.Count(), 1024))
	for ids := range slices.Chunk(series.Expand(), len(metrics)) {
		if err := ctx.Err(); err != nil {
			return err
		}
		nextIndex := 0
		skipTo := func(index int) {
			for ; nextIndex < index; nextIndex++ {
				b.emptyRows = append(b.emptyRows, runs.Run{Start: ids[nextIndex], End: ids[nextIndex] + 1})
			}
			nextIndex++
		}
		err := inputs.scan(ids, metrics[:len(ids)], func(index int, samples *scannedSeries) {
			skipTo(index)
			b.addRow(ids[index], samples)
		})
		if err != nil {
			return err
		}
		skipTo(len(ids))
	}
	if size := max(b.flushedSize+len(b.values), len(b.timelines), len(b.lateLists)); size > math.MaxUint32 {
		return fmt.Errorf("a block section of %d bytes exceeds the format's limit", size)
	}
	if len(b.rows) > firstRow {
		b.metrics = append(b.metrics, metricEntry{metric, uint32(firstRow)})
	}
	return nil
}

func (b *blockBuilder) addRow(id SeriesID, samples *scannedSeries) {
	if samples.Token != b.lastToken {
		b.lastToken, b.lastTimeline = samples.Token, b.internTimeline(samples.Timestamps)
	}
	if len(samples.late) > 0 {
		b.lateRows = append(b.lateRows, lateRow{uint32(len(b.rows)), b.internLateList(samples.late)})
	}
	b.rows = append(b.rows, blockRow{id, b.lastTimeline, uint32(b.flushedSize + len(b.values))})
	b.sampleCount += int64(len(samples.Values))
	if samples.histograms == nil {
		b.values = b.encoder.AppendFloats(b.values, samples.Values)
	} else {
		b.hasHistograms = true
		for start := 0; start < len(samples.Values); start += codec.MaxFrameLength {
			end := min(start+codec.MaxFrameLength, len(samples.Values))
			b.values = codec.AppendOpaque(b.values, end-start, encodeHistogramFrame(samples.Values[start:end], samples.histograms[start:end]))
		}
	}
	if len(b.values) >= 32<<10 {
		b.writer.Append(b.values)
		b.flushedSize, b.values = b.flushedSize+len(b.values), b.values[:0]
	}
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
		b.filter.add(timestamp)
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

func (b *blockBuilder) finish() (*block, error) {
	b.metrics = append(b.metrics, metricEntry{firstRow: uint32(len(b.rows))})
	b.rows = append(b.rows, blockRow{id: NoSeries, valuesStart: uint32(b.flushedSize + len(b.values))})
	for _, section := range [blockSectionCount][]byte{
		blockValues:    b.values,
		blockRows:      mapped.AsBytes(b.rows),
		blockTimelines: b.timelines,
		blockLateRows:  mapped.AsBytes(b.lateRows),
		blockLateLists: b.lateLists,
		blockMetrics:   mapped.AsBytes(b.metrics),
		blockIDRuns:    mapped.AsBytes(b.idRuns),
		blockFilter:    mapped.AsBytes(b.filter),
		blockSummary:   mapped.AsBytes([]blockHeader{b.blockHeader}),
	} {
		b.writer.EndSection(section)
	}
	file, err := b.writer.Finish()
	return loadFile(loadBlock, file, err)
}
