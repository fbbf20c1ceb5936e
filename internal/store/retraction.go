package store

import (
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
	"panedb/internal/topology"
)

// MatchSeries returns the series that DeleteSeries would select. It is a writer method.
func (s *Store) MatchSeries(matcherSets [][]*labels.Matcher) runs.List {
	s.refreshWriterView()
	return s.matchAllSeries(matcherSets)
}

// MaxRetractionSpan bounds maxTime - minTime of RetractSamples.
const MaxRetractionSpan = topology.PaneWidth

// RetractSamples removes the samples of ids in [minTime, maxTime], from the epoch of the next barrier on. Like
// a late sample, and unlike a deletion, that is no change of history: ListLateChanges has it. It is a writer method.
func (s *Store) RetractSamples(ids runs.List, minTime, maxTime int64) {
	s.refreshWriterView()
	if s.addDeletion(ids, minTime, maxTime, false) && s.prepareStep(minTime, 0, false).isSettled {
		s.recordChanges(ids, minTime, maxTime, false)
	}
}

// addRetractions may add a deletion of at most MaxRetractionSpan too.
func (s *lateSearch) addRetractions(v *view) {
	for _, d := range v.deletions {
		bounds := emptyTimeRange
		s.extendIfMatching(&bounds, blockfile.LateSample{Timestamp: min(max(d.minTime, s.minTime), d.maxTime), Tag: d.tag})
		s.extendIfMatching(&bounds, blockfile.LateSample{Timestamp: max(min(d.maxTime, s.maxTime), d.minTime), Tag: d.tag})
		if d.isPending || bounds == emptyTimeRange || d.maxTime-d.minTime > MaxRetractionSpan {
			continue
		}
		for id := range d.ids.All {
			if metric, found := v.findMetric(id); found && (!s.hasMetric || metric == s.metric) {
				s.runs = appendTimedID(s.runs, id, bounds)
			}
		}
	}
}
