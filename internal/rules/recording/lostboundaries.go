package recording

import (
	"panedb/internal/ingest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A boundary and its points are in different partitions, so a forced recovery can keep the first without the second.
// Such a boundary counts as unwritten, and its points are computed and stored again.

func (s *Service) getLostEpochs() topology.LostEpochs {
	value, _ := s.Config.Cluster.GetDocument(topology.LostEpochsDocument)
	return topology.ParseLostEpochs(value)
}

// omitLostBoundaries returns the samples of BoundaryMetric whose epochs every partition has.
func omitLostBoundaries(boundaries summary.Series, lost topology.LostEpochs) summary.Series {
	if len(lost) == 0 {
		return boundaries
	}
	kept := summary.Series{Labels: boundaries.Labels}
	for index, value := range boundaries.Values {
		if !lost.Contains(uint64(value)) {
			kept.Timestamps, kept.Values = append(kept.Timestamps, boundaries.Timestamps[index]), append(kept.Values, value)
		}
	}
	return kept
}

// getCachedMarkers returns nil if there are none from after the last forced recovery.
func (s *Service) getCachedMarkers() *recordingMarkers {
	if markers := s.markers.Load(); markers != nil && markers.lossCount == len(s.getLostEpochs()) {
		return markers
	}
	return nil
}

// discardLostBoundaries makes the recorder read its boundaries again after a forced recovery.
func (s *Service) discardLostBoundaries(assigned []assignedRecording) {
	lossCount := len(s.getLostEpochs())
	if lossCount == s.recorder.lossCount {
		return
	}
	s.recorder.lossCount = lossCount
	s.pointFence.Store(&pointFence{counts: ingest.DeletionCounts{}})
	for _, owned := range assigned {
		owned.boundary = 0
	}
}
