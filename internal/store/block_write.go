package store

import (
	"cmp"
	"context"
	"slices"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/histogramframe"
	"panedb/internal/store/mapped"
	"panedb/internal/store/radix"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// mergeBatchLength is the number of series between two checks for cancellation.
const mergeBatchLength = 1024

func (s *Store) loadBlock(file *mapped.File) *source.Block {
	b := &source.Block{Block: blockfile.Load(file)}
	b.SetFile(file)
	file.MakeEvictable(&s.evictableFiles)
	return b
}

// blockMerge passes the series of some heads or blocks to the builder of a new block.
type blockMerge struct {
	*blockfile.Builder
	memory  *Memory
	sources source.Set
	inputs  source.Scanner
	// emptyRows holds, in no order, the series that had only expired samples.
	emptyRows []runs.Run
	// garbageBytes is the size of the histograms encoded since the last wait for the collector.
	garbageBytes  int
	frame, frames []byte
	appendFrame   func([]byte, []float64, [][]byte) []byte
}

// writeBlock merges the samples in bounds of blocks, or else of frozen heads, into one block
// of output, without the late tags below minTag. It adds none if no sample remains.
func (s *Store) writeBlock(output *newFiles, inputs source.Set, bounds source.TimeRange, minTag, deletionCount uint64) error {
	writer, err := s.createFile("block", s.selectBlockFormat())
	if err != nil {
		return err
	}
	defer writer.Abort()
	total := blockfile.BuilderInput{MaxTime: minTimestamp, IsIDOrder: len(inputs.Heads) > 0}
	lists := []runs.List{listBlockSeries(inputs.Blocks, minTimestamp)}
	for _, input := range inputs.Blocks {
		total.SampleCount, total.MaxTime = total.SampleCount+input.SampleCount, max(total.MaxTime, input.MaxTime)
		total.SampleBytes += input.Values.Len() + input.Timelines.Len()
		total.Level = max(total.Level, input.Level+uint32(min(len(inputs.Blocks)-1, 1)))
	}
	for _, input := range inputs.Heads {
		lists, total.SampleCount = append(lists, input.ListSeries(minTimestamp)), total.SampleCount+int64(input.SampleCount)
		total.MaxTime = max(total.MaxTime, min(input.MaxTime.Load(), bounds.MaxTime))
	}
	ids := runs.Unite(lists)
	total.SeriesCount = ids.Count()
	defer s.options.Memory.chargeWriter(total.EstimateMemory()).Release()
	merge := &blockMerge{Builder: blockfile.NewBuilder(writer, total), memory: s.options.Memory, sources: inputs}
	defer merge.Release()
	if merge.appendFrame = histogramframe.Append; writer.GetFormat() != blockfile.Format {
		merge.appendFrame = histogramframe.AppendCompressed
	}
	merge.inputs.Reset(inputs, bounds.MinTime, bounds.MaxTime, minTag)
	merge.inputs.SkipsLongHistogramRows = true
	if err := merge.addSeries(s.lifetime, ids, total.IsIDOrder); err != nil {
		return err
	}
	if ids = runs.Subtract(ids, runs.Normalize(merge.emptyRows)); len(ids) == 0 {
		return nil
	}
	if err := merge.WriteSections(ids); err != nil {
		return err
	}
	file, err := output.finishFile(writer)
	if err == nil {
		written := s.loadBlock(file)
		written.DeletionCount, output.blocks = deletionCount, append(output.blocks, written)
	}
	return err
}

// addSeries adds all rows. It reads its inputs in their memory order: heads by ID, and blocks by metric.
func (b *blockMerge) addSeries(ctx context.Context, ids runs.List, isIDOrder bool) error {
	b.listMetrics(b.sources.Index.(*view), ids)
	if !isIDOrder {
		b.Sorter.SortKeys()
	}
	for keys := range slices.Chunk(b.Sorter.Keys, mergeBatchLength) {
		if err := cmp.Or(b.encodeRows(keys), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// listMetrics sets b.Sorter.Keys to the metric and the index in b.IDs of each series, except those that the
// index has dropped. No epoch shows their samples.
func (b *blockMerge) listMetrics(current *view, ids runs.List) {
	keys := slices.Grow(b.Sorter.Keys[:0], ids.Count())
	listed := slices.Grow(b.IDs[:0], ids.Count())
	metrics := make([]uint32, mergeBatchLength)
	for batch := range ids.IterateBatches(mergeBatchLength) {
		for count := 0; len(batch) > 0; batch = batch[max(count, 1):] {
			count = 0
			if part := current.findIndexPart(batch[0]); part != nil {
				count = part.FindMetrics(batch, metrics)
			}
			if count == 0 {
				b.emptyRows = append(b.emptyRows, runs.Run{Start: batch[0], End: batch[0] + 1})
			}
			for index, id := range batch[:count] {
				keys, listed = append(keys, radix.NewKey(metrics[index], uint32(len(listed)))), append(listed, id)
			}
		}
	}
	b.Sorter.Keys, b.IDs = keys, listed
}

// encodeRows adds the series of keys to the pending runs.
func (b *blockMerge) encodeRows(keys []radix.Key) error {
	ids, nextIndex := make([]SeriesID, len(keys), mergeBatchLength), 0
	for index, key := range keys {
		ids[index] = b.IDs[key.GetValue()]
	}
	addEmptyRows := func(end int) {
		for _, id := range ids[nextIndex:end] {
			b.emptyRows = append(b.emptyRows, runs.Run{Start: id, End: id + 1})
		}
	}
	err := b.inputs.ScanBatches(ids, func(first int, batch *source.Batch) {
		addEmptyRows(first)
		nextIndex = first + batch.SeriesCount
		b.encodeBatch(keys[first:nextIndex], batch)
	})
	addEmptyRows(len(ids))
	return err
}

func (b *blockMerge) encodeBatch(keys []radix.Key, batch *source.Batch) {
	b.SetTimeline(batch.Timestamps, batch.Token, batch.Late)
	if b.inputs.HasSkippedValues || batch.EncodedHistograms != nil {
		b.AddHistogramRow(keys[0].GetKey(), b.IDs[keys[0].GetValue()], b.iterateHistogramFrames(b.IDs[keys[0].GetValue()], batch))
		return
	}
	for position, key := range keys {
		b.AddRow(key.GetKey(), b.IDs[key.GetValue()], batch.GetValues(position))
	}
}
