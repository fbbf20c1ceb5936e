package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store/index"
	"panedb/internal/store/source"
)

// ComputeProducer returns the producer of the series with a canonical key.
func ComputeProducer(key []byte) ProducerID { return index.HashProducer(key) }

// FindEndedSeries reports whether the stored samples of a series in [minTime, maxTime], whatever
// the watermark, are none or end with a stale marker. It also returns their timestamps.
func (s *Store) FindEndedSeries(id SeriesID, minTime, maxTime int64) (timestamps []int64, isEnded bool) {
	current := s.acquireView()
	defer current.Release()
	defer s.guardFaults(current).finish(nil)
	state := scanPool.Get().(*readerScan)
	defer state.release()
	inputs, ids := current.selectSources(math.MaxUint64), []SeriesID{id}
	state.Reset(inputs, minTime, maxTime, math.MaxUint64)
	state.SkipValues = true
	err := state.ScanBatches(ids, func(_ int, stored *source.Batch) { timestamps = slices.Clone(stored.Timestamps) })
	if s.recordError(err) != nil || len(timestamps) == 0 {
		return nil, err == nil
	}
	lastTime := timestamps[len(timestamps)-1]
	state.Reset(inputs, lastTime, lastTime, math.MaxUint64)
	err = state.ScanBatches(ids, func(_ int, stored *source.Batch) { isEnded = isStaleMarker(stored, 0) })
	return timestamps, s.recordError(err) == nil && isEnded
}

// isStaleMarker describes one sample of a batch of one series.
func isStaleMarker(s *source.Batch, index int) bool {
	if s.EncodedHistograms == nil || s.EncodedHistograms[index] == nil {
		return value.IsStaleNaN(s.Values[index])
	}
	decoded, err := decodeHistogram(s.EncodedHistograms[index])
	return err == nil && value.IsStaleNaN(decoded.Sum)
}

// HasValue is HasSample for the samples that are no stale markers.
func (s *Store) HasValue(id SeriesID, minTime, maxTime int64) (found bool) {
	s.scanStoredSamples(id, minTime, maxTime, false, func(stored *source.Batch) {
		for index := 0; index < len(stored.Timestamps) && !found; index++ {
			found = !isStaleMarker(stored, index)
		}
	})
	return found
}

// ListStaleMarkers is ListTimestamps for the samples that HasValue does not count.
func (s *Store) ListStaleMarkers(id SeriesID, minTime, maxTime int64) (timestamps []int64) {
	s.scanStoredSamples(id, minTime, maxTime, false, func(stored *source.Batch) {
		for index, timestamp := range stored.Timestamps {
			if isStaleMarker(stored, index) {
				timestamps = append(timestamps, timestamp)
			}
		}
	})
	return timestamps
}

// ListTimestamps returns those of the samples that HasSample counts. It is a writer method.
func (s *Store) ListTimestamps(id SeriesID, minTime, maxTime int64) (timestamps []int64) {
	s.scanStoredSamples(id, minTime, maxTime, true, func(stored *source.Batch) { timestamps = slices.Clone(stored.Timestamps) })
	return timestamps
}

// HasSample reports whether a series has a stored sample in [minTime, maxTime], whatever the
// watermark. Expired and deleted samples do not count. It is a writer method.
func (s *Store) HasSample(id SeriesID, minTime, maxTime int64) (found bool) {
	s.scanStoredSamples(id, minTime, maxTime, true, func(*source.Batch) { found = true })
	return found
}

// scanStoredSamples calls visit if HasSample is true. It leaves an error in Err.
func (s *Store) scanStoredSamples(id SeriesID, minTime, maxTime int64, skipValues bool, visit func(*source.Batch)) {
	s.refreshWriterView()
	current, scanner := s.writer.view, &s.writer.sealedScanner
	defer s.guardFaults(current).finish(nil)
	s.verified.Reset()
	scanner.Reset(current.selectSources(math.MaxUint64), max(minTime, s.epochs.getLast().cutoff), maxTime, math.MaxUint64)
	scanner.SkipValues = skipValues
	_ = s.recordError(scanner.ScanBatches([]SeriesID{id}, func(_ int, stored *source.Batch) { visit(stored) }))
}
