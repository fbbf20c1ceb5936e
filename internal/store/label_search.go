package store

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
)

// valueBatchLength is the number of label values whose series share one scan.
const valueBatchLength = 1024

// LabelNames returns the sorted label names of the series of SelectExact, except
// those in known, to which it adds them.
func (r *Reader) LabelNames(matchers []*labels.Matcher, minTime, maxTime int64, known map[string]bool) ([]string, error) {
	s := labelSearch{reader: r, minTime: minTime, maxTime: maxTime, known: known}
	return s.searchParts(matchers, func(part indexPart, selected runs.List) {
		for _, name := range part.listNames() {
			if known[name] {
				continue
			}
			for _, ids := range listValues(part, name, selected, nil) {
				s.candidates = append(s.candidates, labelCandidate{name, ids})
				if s.confirmCandidates(); known[name] {
					break
				}
			}
		}
	})
}

// LabelValues is LabelNames for the values of one label.
func (r *Reader) LabelValues(name string, matchers []*labels.Matcher, minTime, maxTime int64, known map[string]bool) ([]string, error) {
	s := labelSearch{reader: r, minTime: minTime, maxTime: maxTime, known: known}
	return s.searchParts(matchers, func(part indexPart, selected runs.List) {
		for value, ids := range listValues(part, name, selected, known) {
			if s.candidates = append(s.candidates, labelCandidate{value, ids}); len(s.candidates) == valueBatchLength {
				s.confirmCandidates()
			}
		}
		s.confirmCandidates()
	})
}

// labelSearch finds the texts that have a series with a sample in a time range.
// One such series proves a text, so its cost follows the texts, not the series.
type labelSearch struct {
	reader           *Reader
	minTime, maxTime int64
	known            map[string]bool
	candidates       []labelCandidate
	found            []string
	err              error
}

// labelCandidate is a text, which may point into a mapped file, and some of its series.
type labelCandidate struct {
	text string
	ids  runs.List
}

// searchParts calls search for each index part, with its series that may have samples.
func (s *labelSearch) searchParts(matchers []*labels.Matcher, search func(part indexPart, selected runs.List)) (_ []string, err error) {
	defer s.reader.guardFaults().finish(&err)
	selected := s.reader.filterByTime(s.reader.matchSeries(matchers, 0), s.minTime, s.maxTime)
	for _, part := range s.reader.view.indexParts {
		if inPart := runs.Intersect(selected, runs.FromRange(part.getRange().Start, part.getRange().End)); len(inPart) > 0 {
			search(part, inPart)
		}
	}
	if s.err != nil {
		return nil, s.err
	}
	slices.Sort(s.found)
	return s.found, nil
}

// confirmCandidates empties s.candidates. It tries the newest series of each, and
// all series of those that remain.
func (s *labelSearch) confirmCandidates() {
	s.confirmWith(func(ids runs.List) runs.List { return runs.FromRange(ids[len(ids)-1].End-1, ids[len(ids)-1].End) })
	s.confirmWith(func(ids runs.List) runs.List { return ids })
	s.candidates = s.candidates[:0]
}

// confirmWith removes the candidates for which a series chosen by pick has a sample.
func (s *labelSearch) confirmWith(pick func(runs.List) runs.List) {
	if len(s.candidates) == 0 || s.err != nil {
		return
	}
	var picked []runs.Run
	for _, candidate := range s.candidates {
		picked = append(picked, pick(candidate.ids)...)
	}
	var sampled runs.List
	sampled, s.err = s.reader.keepSampled(runs.Normalize(picked), s.minTime, s.maxTime)
	s.candidates = slices.DeleteFunc(s.candidates, func(candidate labelCandidate) bool {
		if !s.known[candidate.text] && len(runs.Intersect(sampled, candidate.ids)) > 0 {
			text := strings.Clone(candidate.text)
			s.known[text], s.found = true, append(s.found, text)
		}
		return s.known[candidate.text]
	})
}

// listValues iterates, with repeats, over the values of a label in the selected
// series of part that are not in skipped. Each comes with a non-empty set of its series.
func listValues(part indexPart, name string, selected runs.List, skipped map[string]bool) func(yield func(string, runs.List) bool) {
	return func(yield func(string, runs.List) bool) {
		pairCount, getPair := part.listPairs(name)
		if selected.Count() < pairCount {
			for id := range selected.All {
				if value := part.findLabelValue(id, name); value != "" && !skipped[value] && !yield(value, runs.FromRange(id, id+1)) {
					return
				}
			}
			return
		}
		for index := range pairCount {
			pair := getPair(index)
			if value := part.getPairValue(pair); !skipped[value] {
				if ids := runs.Intersect(selected, part.getPostings(pair)); len(ids) > 0 && !yield(value, ids) {
					return
				}
			}
		}
	}
}
