package store

import (
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// ListStaleMarkers is ListTimestamps for the stale markers.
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

// DeleteSamples is DeleteSeries for known series. Unlike RetractSamples, it may reach before the lateness window.
func (s *Store) DeleteSamples(ids runs.List, minTime, maxTime int64) {
	s.refreshWriterView()
	s.addDeletion(ids, minTime, maxTime, true)
}
