package store

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
)

// Labels returns a copy of the labels of a series; empty for an unknown id.
func (r *Reader) Labels(id SeriesID) labels.Labels {
	borrowed := r.AppendLabels(make([]labels.Label, 0, 16), id)
	if labels.ImplementationName != "stringlabels" {
		// Only the default implementation copies the strings.
		for index, label := range borrowed {
			borrowed[index] = labels.Label{Name: strings.Clone(label.Name), Value: strings.Clone(label.Value)}
		}
	}
	return labels.New(borrowed...)
}

// AppendLabels appends the labels of a series, sorted by name. The strings point
// into mapped files: using one after Close crashes the process.
func (r *Reader) AppendLabels(buffer []labels.Label, id SeriesID) []labels.Label {
	if part := r.view.findIndexPart(id); part != nil {
		return part.appendLabels(buffer, id)
	}
	return buffer
}

// LabelValue returns one label of a series, or "". The string is valid until Close.
func (r *Reader) LabelValue(id SeriesID, name string) string {
	if part := r.view.findIndexPart(id); part != nil {
		return part.findLabelValue(id, name)
	}
	return ""
}

// PrefetchLabels loads the labels of ids into the CPU cache, overlapping the misses.
func (r *Reader) PrefetchLabels(ids []SeriesID) {
	for _, segment := range r.view.segments {
		segment.prefetchLabels(ids)
	}
}

// LabelNames returns the sorted label names of the series of SelectExact.
func (r *Reader) LabelNames(matchers []*labels.Matcher, minTime, maxTime int64) ([]string, error) {
	return r.collectStrings(matchers, minTime, maxTime, func(part indexPart, selected runs.List, add func(string)) {
		for _, name := range part.listNames() {
			for range listValues(part, name, selected) {
				add(name)
				break
			}
		}
	})
}

// LabelValues returns the sorted values of a label in the series of SelectExact.
func (r *Reader) LabelValues(name string, matchers []*labels.Matcher, minTime, maxTime int64) ([]string, error) {
	return r.collectStrings(matchers, minTime, maxTime, func(part indexPart, selected runs.List, add func(string)) {
		for value := range listValues(part, name, selected) {
			add(value)
		}
	})
}

// collectStrings calls collect for each index part with selected series, and
// returns sorted, distinct copies of the strings that it adds.
func (r *Reader) collectStrings(matchers []*labels.Matcher, minTime, maxTime int64, collect func(part indexPart, selected runs.List, add func(string))) ([]string, error) {
	selected, err := r.selectExactRuns(matchers, minTime, maxTime)
	if err != nil {
		return nil, err
	}
	found := map[string]bool{}
	for _, part := range r.view.indexParts {
		if inPart := runs.Intersect(selected, runs.FromRange(part.getRange().Start, part.getRange().End)); len(inPart) > 0 {
			collect(part, inPart, func(text string) {
				if !found[text] {
					found[strings.Clone(text)] = true
				}
			})
		}
	}
	return slices.Sorted(maps.Keys(found)), nil
}

// listValues iterates, with repeats, over the values of a label in the selected series of part.
func listValues(part indexPart, name string, selected runs.List) func(yield func(string) bool) {
	return func(yield func(string) bool) {
		pairCount, getPair := part.listPairs(name)
		if selected.Count() < pairCount {
			for id := range selected.All {
				if value := part.findLabelValue(id, name); value != "" && !yield(value) {
					return
				}
			}
			return
		}
		for index := range pairCount {
			if pair := getPair(index); len(runs.Intersect(selected, part.getPostings(pair))) > 0 && !yield(part.getPairValue(pair)) {
				return
			}
		}
	}
}
