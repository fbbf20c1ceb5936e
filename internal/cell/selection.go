package cell

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
)

// groupIndex is an inverted index of a History's group labels. It indexes a
// label name when a filter first uses it, and new groups on the next use.
type groupIndex struct {
	mutex    sync.Mutex
	postings map[string]*labelPostings
}

// labelPostings lists, per value of one label, the ascending groups below
// groupCount. Groups without the label are under the empty value.
type labelPostings struct {
	byValue    map[string][]int32
	groupCount int
}

func (x *groupIndex) getPostings(name string, groups []labels.Labels) map[string][]int32 {
	postings := x.postings[name]
	if postings == nil {
		if x.postings == nil {
			x.postings = map[string]*labelPostings{}
		}
		postings = &labelPostings{byValue: map[string][]int32{}}
		x.postings[name] = postings
	}
	for ; postings.groupCount < len(groups); postings.groupCount++ {
		value := groups[postings.groupCount].Get(name)
		postings.byValue[value] = append(postings.byValue[value], int32(postings.groupCount))
	}
	return postings.byValue
}

// findGroups returns the groups that satisfy every matcher, in any order.
func (x *groupIndex) findGroups(filter []*labels.Matcher, groups []labels.Labels) []int32 {
	if len(filter) == 0 {
		all := make([]int32, len(groups))
		for group := range all {
			all[group] = int32(group)
		}
		return all
	}
	return slices.DeleteFunc(x.findCandidates(filter, groups), func(group int32) bool {
		return slices.ContainsFunc(filter, func(matcher *labels.Matcher) bool {
			return !matcher.Matches(groups[group].Get(matcher.Name))
		})
	})
}

// findCandidates returns the groups of the most selective equality matcher or,
// if there is none, those of the first matcher.
func (x *groupIndex) findCandidates(filter []*labels.Matcher, groups []labels.Labels) []int32 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	var candidates []int32
	hasEquality := false
	for _, matcher := range filter {
		if matcher.Type != labels.MatchEqual {
			continue
		}
		if matched := x.getPostings(matcher.Name, groups)[matcher.Value]; !hasEquality || len(matched) < len(candidates) {
			candidates, hasEquality = matched, true
		}
	}
	if hasEquality {
		return slices.Clone(candidates)
	}
	for value, matched := range x.getPostings(filter[0].Name, groups) {
		if filter[0].Matches(value) {
			candidates = append(candidates, matched...)
		}
	}
	return candidates
}

// selection maps the groups of a projection to the source groups that it merges.
type selection struct {
	// index and groupCount identify the source groups that it was computed from.
	index      *groupIndex
	groupCount int
	// labels is sorted. Output group i merges sources[offsets[i]:offsets[i+1]].
	labels  []labels.Labels
	offsets []int32
	sources []int32
}

func newSelection(projection *Projection, index *groupIndex, groups []labels.Labels) *selection {
	type mapping struct {
		labels labels.Labels
		source int32
	}
	sources := index.findGroups(projection.Filter, groups)
	mappings := make([]mapping, len(sources))
	builder := labels.NewBuilder(labels.EmptyLabels())
	for i, source := range sources {
		mappings[i] = mapping{projection.getGroupLabels(groups[source], builder), source}
	}
	slices.SortFunc(mappings, func(a, b mapping) int {
		if a.labels == b.labels {
			return int(a.source - b.source)
		}
		return labels.Compare(a.labels, b.labels)
	})
	result := &selection{index: index, groupCount: len(groups), sources: sources}
	for i, mapping := range mappings {
		sources[i] = mapping.source
		if i == 0 || mapping.labels != mappings[i-1].labels {
			result.labels, result.offsets = append(result.labels, mapping.labels), append(result.offsets, int32(i))
		}
	}
	result.offsets = append(result.offsets, int32(len(sources)))
	return result
}

func (s *selection) getSources(group int) []int32 {
	return s.sources[s.offsets[group]:s.offsets[group+1]]
}
