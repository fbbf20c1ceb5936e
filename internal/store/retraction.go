package store

import (
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
)

// MatchSeries returns the series that DeleteSeries would select. It is a writer method.
func (s *Store) MatchSeries(matcherSets [][]*labels.Matcher) runs.List {
	s.refreshWriterView()
	return s.matchAllSeries(matcherSets)
}

// RetractSamples removes the samples of ids at timestamp, from the epoch of the next barrier on. Like
// a late sample, and unlike a deletion, that is no change of history: ListLateChanges has it. It is a writer method.
func (s *Store) RetractSamples(ids runs.List, timestamp int64) {
	s.refreshWriterView()
	w := &s.writer
	defer s.guardFaults(w.view).finish(nil)
	if s.prepareStep(timestamp, 0, false).isSettled {
		for id := range ids.All {
			metric, _ := w.view.findMetric(id)
			w.settledMetrics[metric] = true
		}
	}
	previousChange := w.pendingChange
	s.addDeletion(ids, timestamp, timestamp)
	w.pendingChange = previousChange
}

// addRetractions may add a deletion of one timestamp too.
func (s *lateSearch) addRetractions(v *view) {
	for _, d := range v.deletions {
		bounds := emptyTimeRange
		if s.extendIfMatching(&bounds, lateSample{d.minTime, d.tag}); bounds == emptyTimeRange || d.maxTime != d.minTime {
			continue
		}
		for id := range d.ids.All {
			if metric, found := v.findMetric(id); found && (!s.hasMetric || metric == s.metric) {
				s.runs = appendTimedID(s.runs, id, bounds)
			}
		}
	}
}
