package store

import (
	"iter"
	"math"
	"slices"

	"panedb/internal/store/codec"
	"panedb/internal/store/source"
)

// garbageBytesPerCheck keeps a merge from measuring the memory of the process for each short row.
const garbageBytesPerCheck = 1 << 20

// encodeHistogramFrames appends the frames of samples of which any may be a histogram.
func (b *blockMerge) encodeHistogramFrames(output []byte, values []float64, histograms [][]byte) []byte {
	for start := 0; start < len(values); start += codec.MaxFrameLength {
		end := min(start+codec.MaxFrameLength, len(values))
		b.frame = b.appendFrame(b.frame[:0], values[start:end], histograms[start:end])
		output = codec.AppendOpaque(output, b.frame)
	}
	// The decompressed frames of blocks are garbage from here on. A checkpoint has none, and writes wait for it.
	if b.garbageBytes += source.SumLengths(histograms); b.garbageBytes >= garbageBytesPerCheck && len(b.sources.Blocks) > 0 {
		b.memory.budget.WaitForCollection(int64(b.garbageBytes))
		b.garbageBytes = 0
	}
	return output
}

// iterateHistogramFrames yields the frames of a series. If b.inputs has skipped its values, it reads a few frames at a time.
func (b *blockMerge) iterateHistogramFrames(id SeriesID, series *source.Batch) iter.Seq[[]byte] {
	encodeFrames := func(_ int, batch *source.Batch) {
		histograms := batch.EncodedHistograms
		if histograms == nil {
			histograms = make([][]byte, len(batch.Values))
		}
		b.frames = b.encodeHistogramFrames(b.frames[:0], batch.Values, histograms)
	}
	return func(yield func([]byte) bool) {
		if !b.inputs.HasSkippedValues {
			encodeFrames(0, series)
			yield(b.frames)
			return
		}
		reader := new(source.Scanner)
		for part := range slices.Chunk(series.Timestamps, source.MaxMergedHistograms) {
			reader.Reset(b.sources, part[0], part[len(part)-1], math.MaxUint64)
			b.inputs.SetError(reader.ScanBatches([]SeriesID{id}, encodeFrames))
			if b.inputs.Err != nil || !yield(b.frames) {
				return
			}
		}
	}
}
