package store

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/sliceutil"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// appendStep caches the decisions that consecutive samples of one timestamp share.
type appendStep struct {
	key source.SampleKey
	// isExpired refuses every sample; isTooLate refuses only new ones.
	isExpired, isTooLate      bool
	changesHistory, isSettled bool
	// mayBeSealed is true if writerState.sealedScanner has sources for the timestamp.
	mayBeSealed bool

	// parent is the node of the last series. For series at that node, existing is
	// the node that already has the timestamp, or nil; child is the node to move
	// to, or 0 if not yet known; and slot is the index of the value in its chunk.
	parent      uint32
	existing    *source.TimelineNode
	child, slot uint32
	// isRepeatable is true if a series at parent needs no further check.
	isRepeatable bool
}

// Append stores values[i] for ids[i] at one timestamp and sets outcomes[i].
func (s *Store) Append(timestamp int64, ids []SeriesID, values []float64, outcomes []Outcome, flags Flags) {
	s.appendFloats([]int64{timestamp}, 0, ids, values, outcomes, flags)
}

// AppendBatch is Append with one timestamp per sample. One call for a whole log
// entry is faster than many short calls, because their cache misses overlap.
func (s *Store) AppendBatch(timestamps []int64, ids []SeriesID, values []float64, outcomes []Outcome, flags Flags) {
	s.appendFloats(timestamps, 1, ids, values, outcomes, flags)
}

// AppendHistogram stores one native histogram sample.
func (s *Store) AppendHistogram(id SeriesID, timestamp int64, value *histogram.FloatHistogram, flags Flags) (outcome Outcome) {
	s.refreshWriterView()
	s.freezeHeadIfDeleted([]int64{timestamp}, 0, []SeriesID{id})
	outcome, s.writer.hasResetPages = Retry, false
	defer s.guardFaults(s.writer.view).finish(nil)
	defer s.publishLoad()
	step := s.prepareStep(timestamp, flags, true)
	step.key.Attributes |= 1
	return s.appendSample(&step, id, 0, encodeHistogram(value))
}

// appendFloats appends sample i at timestamps[i*stride].
func (s *Store) appendFloats(timestamps []int64, stride int, ids []SeriesID, values []float64, outcomes []Outcome, flags Flags) {
	if len(ids) == 0 {
		return
	}
	s.refreshWriterView()
	s.freezeHeadIfDeleted(timestamps, stride, ids)
	sliceutil.Fill(outcomes[:len(ids)], Retry)
	defer s.guardFaults(s.writer.view).finish(nil)
	head := s.writer.head
	s.writer.hasResetPages = false
	searchesSealed := flags&BypassLateness == 0 || stride == 0 ||
		s.hasSealedSamples(ids, slices.Min(timestamps[:len(ids)]), slices.Max(timestamps[:len(ids)]))
	step := s.prepareStep(timestamps[0], flags, searchesSealed)
	var cellBuffer [source.AppendBatchLength]*atomic.Uint64
	for start := 0; start < len(ids); start += len(cellBuffer) {
		end := min(start+len(cellBuffer), len(ids))
		cells := cellBuffer[:end-start]
		head.FindCells(ids[start:end], cells)
		head.PrefetchForAppend(cells)
		for index, stepEnd := start, start; index < end; {
			if index == stepEnd {
				timestamp := timestamps[index*stride]
				if timestamp != step.key.Timestamp {
					step = s.prepareStep(timestamp, flags, searchesSealed)
				}
				for stepEnd++; stepEnd < end && timestamps[stepEnd*stride] == timestamp; {
					stepEnd++
				}
			}
			count := 0
			if step.isRepeatable {
				count = head.AddValues(cells[index-start:stepEnd-start], values[index:], step.parent, step.child, step.slot)
				clear(outcomes[index : index+count]) // Saved
			}
			if index += count; index < stepEnd {
				outcomes[index] = s.appendSample(&step, ids[index], values[index], nil)
				index++
			}
		}
	}
	s.publishLoad()
}

func (v *view) getSealedSources() source.Set {
	return source.Set{Index: v, Blocks: v.blocks, Heads: v.heads[:len(v.heads)-1], Deletions: v.deletions}
}

// hasSealedSamples is false only if no block or frozen head has a sample of ids in the range.
// An import has many samples of each series, so this usually spares it a search for each.
func (s *Store) hasSealedSamples(ids []SeriesID, minTime, maxTime int64) bool {
	current := s.writer.view
	if minTime > current.sealedMaxTime {
		return false
	}
	s.verified.Reset()
	var recent [256]SeriesID
	sliceutil.Fill(recent[:], NoSeries)
	var unordered []runs.Run
	for _, id := range ids {
		if slot := id * hashMultiplier >> 56; recent[slot] != id && id != NoSeries {
			recent[slot], unordered = id, append(unordered, runs.Run{Start: id, End: id + 1})
		}
	}
	sealed := current.getSealedSources()
	found, err := s.findAnySample(sealed, sealed.FilterByTime(runs.Normalize(unordered), minTime, maxTime).Expand(), minTime, maxTime)
	return found || err != nil
}

// findAnySample reports whether inputs hold a sample of ids in the range. It uses the writer's scanner.
func (s *Store) findAnySample(inputs source.Set, ids []SeriesID, minTime, maxTime int64) (found bool, err error) {
	scanner := &s.writer.sealedScanner
	s.verified.Reset()
	scanner.Reset(inputs, minTime, maxTime, math.MaxUint64)
	scanner.SkipValues = true
	err = scanner.ScanBatches(ids, func(int, *source.Batch) { found = true })
	return found, err
}

// prepareStep decides, from the last barrier, how samples at timestamp are treated.
func (s *Store) prepareStep(timestamp int64, flags Flags, searchesSealed bool) appendStep {
	w, last := &s.writer, s.epochs.getLast()
	step := appendStep{key: source.SampleKey{Timestamp: timestamp}, isExpired: timestamp < last.cutoff}
	if last.number > 0 && timestamp <= last.watermark {
		step.key.Attributes = last.number << 1
		step.changesHistory = flags&Imported != 0
		step.isSettled = uint64(last.watermark-timestamp) > uint64(SettledAge)
		step.isTooLate = flags&BypassLateness == 0 && uint64(last.watermark-timestamp) > uint64(s.lateness.Load())
	}
	if timestamp <= w.view.sealedMaxTime && searchesSealed {
		if !w.hasResetPages {
			s.verified.Reset()
			w.hasResetPages = true
		}
		w.sealedScanner.Reset(w.view.getSealedSources(), timestamp, timestamp, math.MaxUint64)
		step.mayBeSealed = w.sealedScanner.HasSources()
	}
	return step
}

// appendSample stores one sample: a float, or an encoded histogram if not nil.
func (s *Store) appendSample(step *appendStep, id SeriesID, value float64, encoded []byte) Outcome {
	w := &s.writer
	if step.isExpired || (step.isTooLate && id == NoSeries) {
		return TooLate
	}
	head := w.head
	var state source.CellState
	cell := head.FindCell(id)
	if cell != nil {
		state = source.CellState(cell.Load())
	}
	if state == 0 && (id >= w.nextID || w.view.retired.contains(id)) {
		return Retry
	}
	if preloaded, isPreloaded := w.preloaded[id]; isPreloaded {
		if stored, found := preloaded[step.key.Timestamp]; found {
			return compareSamples(stored.value, stored.histogram, value, encoded)
		}
		if preloaded != nil && !step.isTooLate {
			preloaded[step.key.Timestamp] = storedSample{value, encoded}
		}
		step.moveTo(state.GetNode(), nil)
	} else if outcome := s.findStoredSample(step, id, state, value, encoded); outcome != Saved {
		return outcome
	}
	if step.isTooLate {
		return TooLate
	}

	if step.child == 0 {
		step.child = head.ExtendTimeline(step.parent, step.key)
		step.slot = head.Nodes.Get(step.child).Position % source.ChunkLength
		step.isRepeatable = step.parent != 0 && step.key.Attributes == 0 && !step.mayBeSealed && w.preloaded == nil
	}
	if cell == nil {
		cell = head.CreateCell(id)
	}
	if state == 0 {
		head.SeriesCount++
	}
	if encoded != nil {
		value = head.AddHistogram(encoded)
	}
	head.AddValue(cell, state, step.child, step.slot, value)
	if state == 0 && len(w.view.archives) > 0 && !w.view.isActive(id) {
		head.ReturnCount.Add(1)
	}
	if step.key.GetTag() != 0 {
		head.AddLateEntry(id, step.parent, step.child)
	}
	if timestamp := step.key.Timestamp; step.changesHistory {
		s.recordChange(id, timestamp, timestamp, true)
		head.MaxImportedTime = max(head.MaxImportedTime, timestamp)
	} else if step.isSettled {
		s.recordChange(id, timestamp, timestamp, false)
	}
	return Saved
}

// moveTo makes the step one of a series at another node.
func (step *appendStep) moveTo(parent uint32, existing *source.TimelineNode) {
	step.parent, step.existing, step.child, step.isRepeatable = parent, existing, 0, false
}

// findStoredSample compares a sample with the stored one. It returns Saved if there is none.
func (s *Store) findStoredSample(step *appendStep, id SeriesID, state source.CellState, value float64, encoded []byte) Outcome {
	head := s.writer.head
	if parent := state.GetNode(); parent != step.parent {
		step.moveTo(parent, head.FindTimestamp(parent, step.key.Timestamp))
	}
	switch {
	case step.existing != nil && step.existing.IsHistogram():
		return compareSamples(0, head.GetHistogram(head.LoadValue(state, step.existing)), value, encoded)
	case step.existing != nil:
		return compareSamples(head.LoadValue(state, step.existing), nil, value, encoded)
	case step.mayBeSealed:
		return s.findSealedSample(id, value, encoded)
	}
	return Saved
}

// findSealedSample compares a sample with the one in a block or frozen head. It
// returns Saved if there is none.
func (s *Store) findSealedSample(id SeriesID, value float64, encoded []byte) Outcome {
	outcome := Saved
	err := s.writer.sealedScanner.ScanBatches([]SeriesID{id}, func(_ int, stored *source.Batch) {
		var storedHistogram []byte
		if stored.EncodedHistograms != nil {
			storedHistogram = stored.EncodedHistograms[0]
		}
		outcome = compareSamples(stored.Values[0], storedHistogram, value, encoded)
	})
	if s.recordError(err) != nil {
		return Retry
	}
	return outcome
}

func compareSamples(storedValue float64, storedHistogram []byte, value float64, encoded []byte) Outcome {
	if math.Float64bits(storedValue) == math.Float64bits(value) && areHistogramsEquivalent(storedHistogram, encoded) {
		return Duplicate
	}
	return Conflict
}
