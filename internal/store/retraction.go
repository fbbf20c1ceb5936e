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
