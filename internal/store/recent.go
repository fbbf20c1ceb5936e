package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store/index"
)

// ComputeProducer returns the producer of the series with a canonical key.
func ComputeProducer(key []byte) ProducerID { return index.HashProducer(key) }

// FindEndedSeries reports whether the stored samples of a series in [minTime, maxTime], whatever
// the watermark, are none or end with a stale marker. If so, it returns their timestamps.
func (s *Store) FindEndedSeries(id SeriesID, minTime, maxTime int64) (timestamps []int64, isEnded bool) {
	current := s.acquireView()
	defer current.release()
	defer s.guardFaults(current).finish(nil)
	state := scanPool.Get().(*readerScan)
	defer state.release()
	inputs, ids := current.selectSources(math.MaxUint64), []SeriesID{id}
	state.reset(inputs, minTime, maxTime, math.MaxUint64)
	state.skipValues = true
	err := state.scanBatches(ids, func(_ int, stored *scannedSeries) { timestamps = slices.Clone(stored.Timestamps) })
	if s.recordError(err) != nil || len(timestamps) == 0 {
		return nil, err == nil
	}
	lastTime := timestamps[len(timestamps)-1]
	state.reset(inputs, lastTime, lastTime, math.MaxUint64)
	err = state.scanBatches(ids, func(_ int, stored *scannedSeries) {
		last := stored.Values[0]
		if decoded := state.decodeHistograms(stored.histograms); decoded != nil && state.err == nil {
			last = decoded[0].Sum
		}
		isEnded = value.IsStaleNaN(last)
	})
	return timestamps, s.recordError(err) == nil && isEnded
}
