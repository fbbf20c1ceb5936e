package window

import (
	"slices"
	"sync/atomic"

	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/store/blockfile"
)

// A rollup that no edge of a window divides is read as two substitute samples with its bounds and
// its aggregate. The usual kernels then run over those, and count samples by their ordinals.

// RollupWidth, in milliseconds, is that of the narrowest rollups, to which all are aligned.
const RollupWidth = 3600_000

// A sample costs condensingFactor times as much in a piece as in a batch. maxCondensedCount bounds the memory of a Condenser.
const condensingFactor, maxCondensedCount = 3, 1 << 18

// getCondensingKind returns NoLookahead if f needs every sample, or the last two.
func (f Function) getCondensingKind() LookaheadKind {
	switch f {
	case Resets:
		return counterKind
	case Instant, Timestamp, InstantRate, InstantDelta:
		return NoLookahead
	}
	return lookaheadKinds[f]
}

// PredictEdgeLength returns about how many of the length milliseconds that steps read a
// Condenser would decode, and whether it would then be faster than a scan.
func (s Spec) PredictEdgeLength(steps matrix.Steps, length int64) (edgeLength int64, isFaster bool) {
	for _, first := range [...]int64{steps.Start - s.Offset, steps.Start - s.Offset - s.Width} {
		if edgeLength += RollupWidth; first%RollupWidth != 0 || steps.Interval%RollupWidth != 0 {
			edgeLength += int64(steps.Count-1) * min(steps.Interval, RollupWidth)
		}
	}
	return edgeLength, s.Width >= RollupWidth && s.Function.getCondensingKind() != NoLookahead && condensingFactor*edgeLength < length
}

// hasEdge reports whether a window holds only some of the times from firstTime to lastTime.
func (k *Kernel) hasEdge(firstTime, lastTime int64) bool {
	for _, age := range [...]int64{k.spec.Offset, k.spec.Offset + k.spec.Width} {
		if next := k.allSteps.CountThrough(firstTime + age - 1); next < k.allSteps.Count && k.allSteps.Time(next)-age < lastTime {
			return true
		}
	}
	return false
}

// RollupFit records how well the rollups of some series have fitted the windows of some kernels. Their width follows the
// scrape interval, so the first shards of a scan decide for the others. It is safe for concurrent use.
type RollupFit struct {
	// These count the samples of the rollups that were offered, and of those that were decoded instead.
	offeredCount, decodedCount atomic.Int64
}

// isPoor reports whether a scan of batches would have been faster, for enough samples that the ends of a few series do not decide.
func (f *RollupFit) isPoor() bool {
	const minSampleCount = 16 * blockfile.MinRollupRowLength
	offeredCount := f.offeredCount.Load()
	return offeredCount >= minSampleCount && condensingFactor*f.decodedCount.Load() > offeredCount
}

// Condenser reads series from rollups. It reuses its buffers and is not safe for concurrent use.
type Condenser struct {
	rows   []samples
	series Series
}

// ScanSeries calls visit, in order, for each of the first count of ids that has samples in the inclusive range. Each of
// kernels gives the same result for that Series as for the samples. It stops where a scan of batches would be faster.
func (c *Condenser) ScanSeries(reader *store.Reader, ids []store.SeriesID, minTime, maxTime int64, kernels []*Kernel, fit *RollupFit, size *ScanSize, visit func(row int, series *Series)) (count int, err error) {
	kind := kernels[0].spec.Function.getCondensingKind()
	if slices.ContainsFunc(kernels, func(k *Kernel) bool { return k.spec.Function.getCondensingKind() != kind }) {
		return 0, nil
	}
	var token uint64
	for length := 1; count < len(ids) && !fit.isPoor(); {
		chunk := ids[count:min(count+length, len(ids))]
		keptCount, isFaster, err := c.readChunk(reader, chunk, minTime, maxTime, kernels, fit, size)
		if err != nil || keptCount > maxCondensedCount {
			c.rows = nil
			return count, err
		}
		for row, input := range c.rows {
			if row == 0 || !slices.Equal(input.timestamps, c.rows[row-1].timestamps) || !slices.Equal(input.ordinals, c.rows[row-1].ordinals) {
				token++
			}
			if len(input.values) > 0 {
				c.series.Reset(input.timestamps, input.values, token, false)
				c.series.live.ordinals = input.ordinals
				visit(count+row, &c.series)
			}
		}
		if count += len(chunk); !isFaster {
			break
		}
		length = min(16*len(chunk), maxRunLength, max(len(chunk)*maxCondensedCount/(8*keptCount+1), 1))
	}
	return count, nil
}

// readChunk sets c.rows, unless keptCount exceeds maxCondensedCount.
func (c *Condenser) readChunk(reader *store.Reader, ids []store.SeriesID, minTime, maxTime int64, kernels []*Kernel, fit *RollupFit, size *ScanSize) (keptCount int, isFaster bool, err error) {
	c.rows = sliceutil.Resize(c.rows, len(ids))
	for i, row := range c.rows {
		c.rows[i] = samples{timestamps: row.timestamps[:0], values: row.values[:0], ordinals: row.ordinals[:0]}
	}
	kind, totalCount := kernels[0].spec.Function.getCondensingKind(), 0
	var offeredCount, decodedCount int
	err = reader.ScanPieces(ids, minTime, maxTime, func(index int, header *store.RowHeader) bool {
		var d digest
		if offeredCount += header.Count; keptCount > maxCondensedCount {
			return true
		} else if slices.ContainsFunc(kernels, func(k *Kernel) bool { return k.hasEdge(header.FirstTime, header.LastTime) }) || !d.appendHeader(kind, header) || d.isUnsupported {
			decodedCount += header.Count
			return false
		}
		d.appendSubstitutes(kind, &c.rows[index])
		c.rows[index].numberSamples(header.Count)
		size.RollupCount, keptCount, totalCount = size.RollupCount+1, keptCount+2, totalCount+header.Count
		return true
	}, func(index int, piece *store.Samples) {
		size.AddSeries(piece)
		if keptCount, totalCount = keptCount+len(piece.Values), totalCount+len(piece.Values); piece.Histograms != nil {
			keptCount += maxCondensedCount
		}
		if row := &c.rows[index]; keptCount <= maxCondensedCount {
			c.series.Reset(piece.Timestamps, piece.Values, 0, piece.MayHaveNaN)
			row.timestamps, row.values = append(row.timestamps, c.series.live.timestamps...), append(row.values, c.series.live.values...)
			row.numberSamples(len(c.series.live.values))
		}
	})
	fit.offeredCount.Add(int64(offeredCount))
	fit.decodedCount.Add(int64(decodedCount))
	// A short series has no rollups, which says nothing of the others.
	return keptCount, condensingFactor*(keptCount-len(ids)*blockfile.MinRollupRowLength) <= totalCount, err
}

// numberSamples gives ordinals to the samples that lack one, which stand for count samples.
func (s *samples) numberSamples(count int) {
	var first int32
	if len(s.ordinals) > 0 {
		first = s.ordinals[len(s.ordinals)-1] + 1
	}
	for ordinal := first; len(s.ordinals) < len(s.values); ordinal++ {
		s.ordinals = append(s.ordinals, ordinal)
	}
	if count > 0 {
		s.ordinals[len(s.ordinals)-1] = first + int32(count) - 1
	}
}

// countSamples returns the number of samples for which those with indexes in [from, to) stand.
func (s *samples) countSamples(from, to int32) int32 {
	if s.ordinals == nil || from == to {
		return to - from
	}
	return s.ordinals[to-1] - s.ordinals[from] + 1
}
