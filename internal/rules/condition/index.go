package condition

import (
	"github.com/prometheus/prometheus/model/labels"
)

// labelIndex lets many selectors search the label sets of one reply, each in proportion to its matches.
type labelIndex[Value any] struct {
	entries []labeledValue[Value]
	// postings holds, by label name and value, the entries with that label. A name is added at its first use.
	postings map[string]map[string][]labeledValue[Value]
}

type labeledValue[Value any] struct {
	labels labels.Labels
	value  Value
}

func newLabelIndex[Value any](values map[labels.Labels]Value) *labelIndex[Value] {
	index := &labelIndex[Value]{make([]labeledValue[Value], 0, len(values)), map[string]map[string][]labeledValue[Value]{}}
	for set, value := range values {
		index.entries = append(index.entries, labeledValue[Value]{set, value})
	}
	return index
}

// listMatches returns, in no order, the entries that member matches.
func (x *labelIndex[Value]) listMatches(member selector) (matches []labeledValue[Value]) {
	candidates := x.entries
	for _, matcher := range member.Matchers {
		if matcher.Type == labels.MatchEqual && !member.isImplied(matcher) {
			if found := x.getPostings(matcher.Name)[matcher.Value]; len(found) < len(candidates) {
				candidates = found
			}
		}
	}
	for _, entry := range candidates {
		if member.matchSeries(entry.labels) {
			matches = append(matches, entry)
		}
	}
	return matches
}

func (x *labelIndex[Value]) getPostings(name string) map[string][]labeledValue[Value] {
	if x.postings[name] == nil {
		byValue := map[string][]labeledValue[Value]{}
		for _, entry := range x.entries {
			value := entry.labels.Get(name)
			byValue[value] = append(byValue[value], entry)
		}
		x.postings[name] = byValue
	}
	return x.postings[name]
}
