package store

import (
	"math"
	"slices"

	"panedb/internal/store/codec"
)

// maxMergedHistograms is the number of native histograms of one series that a merge holds at once.
// Decompressed, the histograms of one row can take far more memory than a node has.
const maxMergedHistograms = 4 * codec.MaxFrameLength

// garbageBytesPerCheck keeps a merge from measuring the memory of the process for each short row.
const garbageBytesPerCheck = 1 << 20

// encodeHistogramFrames appends the frames of samples of which any may be a histogram.
func (b *blockBuilder) encodeHistogramFrames(output []byte, values []float64, histograms [][]byte) []byte {
	for start := 0; start < len(values); start += codec.MaxFrameLength {
		end := min(start+codec.MaxFrameLength, len(values))
		output = codec.AppendOpaque(output, encodeHistogramFrame(values[start:end], histograms[start:end]))
	}
	// The decompressed frames of blocks are garbage from here on. A checkpoint has none, and writes wait for it.
	if b.garbageBytes += sumLengths(histograms); b.garbageBytes >= garbageBytesPerCheck && len(b.sources.blocks) > 0 {
		b.memory.budget.WaitForCollection(int64(b.garbageBytes))
		b.garbageBytes = 0
	}
	return output
}

// streamHistogramRow writes a series whose values b.inputs has skipped, a few frames at a time.
func (b *blockBuilder) streamHistogramRow(key sortKey, timestamps []int64, lateList uint32) {
	b.flushPendingRuns()
	b.hasHistograms = true
	reader, valuesStart := new(scanner), b.flushedSize
	var frames []byte
	for part := range slices.Chunk(timestamps, maxMergedHistograms) {
		reader.reset(b.sources, part[0], part[len(part)-1], math.MaxUint64)
		b.inputs.setError(reader.scanBatches([]SeriesID{b.ids[key.getValue()]}, func(_ int, batch *scannedSeries) {
			histograms := batch.histograms
			if histograms == nil {
				histograms = make([][]byte, len(batch.Values))
			}
			frames = b.encodeHistogramFrames(frames[:0], batch.Values, histograms)
			b.writer.Append(frames)
			b.flushedSize += len(frames)
		}))
		if b.inputs.err != nil {
			return
		}
	}
	b.addRun(&pendingRun{id: b.ids[key.getValue()], metric: key.getKey(), rowCount: 1, timeline: b.lastTimeline, lateList: lateList}, valuesStart)
}
