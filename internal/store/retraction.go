package store

import (
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
)

// MatchSeries returns the series that DeleteSeries would select. It is a writer method.
func (s *Store) MatchSeries(matcherSets [][]*labels.Matcher) runs.List {
	return s.MatchSeriesFrom(matcherSets, 0)
}

// MatchSeriesFrom is MatchSeries for the series from firstID on.
func (s *Store) MatchSeriesFrom(matcherSets [][]*labels.Matcher, firstID SeriesID) runs.List {
	s.refreshWriterView()
	return s.matchAllSeries(matcherSets, firstID)
}

// DeleteSamples is DeleteSeries for known series. Unlike RetractSamples, it may reach before the lateness window.
func (s *Store) DeleteSamples(ids runs.List, minTime, maxTime int64) {
	s.refreshWriterView()
	s.addDeletion(ids, minTime, maxTime, true)
}

// RetractSamples removes the samples of ids in [minTime, maxTime], from the epoch of the next barrier on. Like
// a late sample, and unlike a deletion, that is no change of history: ListLateChanges has it. It is a writer method.
func (s *Store) RetractSamples(ids runs.List, minTime, maxTime int64) {
	s.refreshWriterView()
	if s.addDeletion(ids, minTime, maxTime, false) && s.prepareStep(minTime, 0, false).isSettled {
		s.recordChanges(ids, minTime, maxTime, false)
	}
}
