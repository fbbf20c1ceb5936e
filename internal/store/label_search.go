package store

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/index"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
	"panedb/internal/tenant"
)

// valueBatchLength is the number of label values whose series share one scan.
const valueBatchLength = 1024

// LabelNames returns the sorted label names of the series of SelectExact, except
// those in known, to which it adds them.
func (r *Reader) LabelNames(matchers []*labels.Matcher, minTime, maxTime int64, known map[string]bool) ([]string, error) {
	s := labelSearch{reader: r, matchers: matchers, minTime: minTime, maxTime: maxTime, known: known}
	return s.searchParts(func() {
		for _, name := range listVisibleNames(s.current.part) {
			if known[name] {
				continue
			}
			for candidate := range s.iterateValues(name, nil) {
				candidate.text = name
				s.candidates = append(s.candidates, candidate)
				s.confirmCandidates()
				if known[name] {
					break
				}
			}
		}
	})
}

// LabelValues is LabelNames for the values of one label.
func (r *Reader) LabelValues(name string, matchers []*labels.Matcher, minTime, maxTime int64, known map[string]bool) ([]string, error) {
	s := labelSearch{reader: r, matchers: matchers, minTime: minTime, maxTime: maxTime, known: known}
	if name == tenant.Label {
		return nil, nil
	}
	if pinned := slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == name && m.Type == labels.MatchEqual && m.Value != "" }); pinned >= 0 {
		return s.searchValue(matchers[pinned].Value)
	}
	return s.searchParts(func() {
		for candidate := range s.iterateValues(name, known) {
			s.candidates = append(s.candidates, candidate)
			if len(s.candidates) == valueBatchLength {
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
	matchers         []*labels.Matcher
	minTime, maxTime int64
	known            map[string]bool
	// selected is, if isSelected, the matching series of current. If isFiltered, it has only those that may have samples.
	current                partSeries
	selected               runs.List
	isSelected, isFiltered bool
	candidates             []labelCandidate
	found                  []string
	err                    error
}

// labelCandidate is a text, which may point into a mapped file, and some of its series.
// Unless pair is index.NoPair, its postings hold the others.
type labelCandidate struct {
	text string
	ids  runs.List
	pair uint32
}

// searchParts calls search while s.current is each index part in turn.
func (s *labelSearch) searchParts(search func()) (_ []string, err error) {
	defer s.reader.guardFaults().finish(&err)
	for _, part := range s.reader.listParts(s.minTime, s.maxTime) {
		s.current, s.isSelected, s.isFiltered = part, false, false
		search()
	}
	if s.err != nil {
		return nil, s.err
	}
	slices.Sort(s.found)
	return s.found, nil
}

// selectSeries runs only for a part with a text that is not yet known.
func (s *labelSearch) selectSeries() runs.List {
	if !s.isSelected {
		s.selected, s.isSelected = s.reader.matchSeries([]partSeries{s.current}, s.matchers), true
	}
	return s.selected
}

// confirmCandidates empties s.candidates. It tries one series of each, and all
// series of those that remain.
func (s *labelSearch) confirmCandidates() {
	s.removeSampledCandidates()
	if len(s.candidates) > 0 && !s.isFiltered {
		s.selected, s.isFiltered = s.reader.filterByTime(s.selected, s.minTime, s.maxTime), true
	}
	for position, candidate := range s.candidates {
		s.candidates[position].ids = nil
		if candidate.pair != index.NoPair {
			s.candidates[position].ids = s.current.part.IntersectPostings(s.selected, candidate.pair)
		}
	}
	s.removeSampledCandidates()
	s.candidates = s.candidates[:0]
}

// searchValue is the search for a label that the matchers restrict to one value. It serves to prove that a metric has no recent
// sample, so unlike filterByTime it reads the newest time of each series in the heads.
func (s *labelSearch) searchValue(value string) (_ []string, err error) {
	defer s.reader.guardFaults().finish(&err)
	if s.known[value] {
		return nil, nil
	}
	ids := s.reader.matchSeries(s.reader.listParts(s.minTime, s.maxTime), s.matchers)
	sampled := []runs.List{source.Set{Blocks: s.reader.sources.Blocks}.FilterByTime(ids, s.minTime, s.maxTime)}
	for _, source := range s.reader.sources.Heads {
		sampled = append(sampled, source.SelectSeriesSince(ids, s.minTime))
	}
	s.candidates = []labelCandidate{{text: value, ids: runs.Unite(sampled)}}
	s.removeSampledCandidates()
	return s.found, s.err
}

// removeSampledCandidates moves the candidates with a sample to s.found.
func (s *labelSearch) removeSampledCandidates() {
	if len(s.candidates) == 0 || s.err != nil {
		return
	}
	picked := make([]runs.Run, 0, len(s.candidates))
	for _, candidate := range s.candidates {
		picked = append(picked, candidate.ids...)
	}
	var sampled runs.List
	sampled, s.err = s.reader.keepSampled(runs.Normalize(picked), s.minTime, s.maxTime)
	s.candidates = slices.DeleteFunc(s.candidates, func(candidate labelCandidate) bool {
		if !s.known[candidate.text] && runs.Overlap(sampled, candidate.ids) {
			text := strings.Clone(candidate.text)
			s.known[text], s.found = true, append(s.found, text)
		}
		return s.known[candidate.text]
	})
}

// iterateValues yields, with repeats, the values of a label in the selected series that
// are not in skipped. Each comes with one of its series.
func (s *labelSearch) iterateValues(name string, skipped map[string]bool) func(yield func(labelCandidate) bool) {
	return func(yield func(labelCandidate) bool) {
		part := s.current.part
		pairCount, getPair := part.ListPairs(name)
		if pairCount > 0 && len(s.matchers) > 0 && s.selectSeries().Count() < pairCount {
			for id, pair := range index.IteratePairs(part, s.selected, name) {
				if pair == index.NoPair {
					continue
				}
				if value := part.GetPairValue(pair); !skipped[value] && !yield(labelCandidate{value, runs.FromRange(id, id+1), index.NoPair}) {
					return
				}
			}
			return
		}
		for position := 0; position < pairCount && (!s.isSelected || len(s.selected) > 0); position++ {
			pair := getPair(position)
			if value := part.GetPairValue(pair); !skipped[value] {
				ids := part.SamplePostings(s.selectSeries(), pair)
				if len(ids) == 0 {
					continue
				}
				ids[0].End = ids[0].Start + 1
				if !yield(labelCandidate{value, ids[:1], pair}) {
					return
				}
			}
		}
	}
}
