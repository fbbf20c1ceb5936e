package cell

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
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
		return !satisfiesFilter(groups[group], filter)
	})
}

func satisfiesFilter(set labels.Labels, filter []*labels.Matcher) bool {
	return !slices.ContainsFunc(filter, func(matcher *labels.Matcher) bool { return !matcher.Matches(set.Get(matcher.Name)) })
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
	empty := selection{index: index, offsets: []int32{0}}
	return empty.insertSources(projection, index.findGroups(projection.Filter, groups), groups)
}

// extend returns a selection that also covers the groups created since s. Under
// churn there are a few at every pane, so it does not sort the others again.
func (s *selection) extend(projection *Projection, groups []labels.Labels) *selection {
	var sources []int32
	for group := s.groupCount; group < len(groups); group++ {
		if satisfiesFilter(groups[group], projection.Filter) {
			sources = append(sources, int32(group))
		}
	}
	if len(sources) == 0 {
		return &selection{s.index, len(groups), s.labels, s.offsets, s.sources}
	}
	return s.insertSources(projection, sources, groups)
}

// insertSources returns a copy of s with more sources, all above those of s.
func (s *selection) insertSources(projection *Projection, sources []int32, groups []labels.Labels) *selection {
	sets, order := make([]labels.Labels, len(sources)), make([]int, len(sources))
	builder := labels.NewBuilder(labels.EmptyLabels())
	slices.Sort(sources)
	for i, source := range sources {
		sets[i], order[i] = projection.getGroupLabels(groups[source], builder), i
	}
	matrix.SortByLabels(order, sets)
	result := &selection{index: s.index, groupCount: len(groups), sources: make([]int32, 0, len(s.sources)+len(sources))}
	copiedCount := 0
	for _, i := range order {
		if last := len(result.labels) - 1; last < 0 || result.labels[last] != sets[i] {
			count, found := slices.BinarySearchFunc(s.labels[copiedCount:], sets[i], labels.Compare)
			if found {
				count++
			}
			result.appendGroups(s, copiedCount, copiedCount+count)
			copiedCount += count
			if !found {
				result.labels, result.offsets = append(result.labels, sets[i]), append(result.offsets, int32(len(result.sources)))
			}
		}
		result.sources = append(result.sources, sources[i])
	}
	result.appendGroups(s, copiedCount, len(s.labels))
	result.offsets = append(result.offsets, int32(len(result.sources)))
	return result
}

// appendGroups appends the output groups of other in [from, to), without a final offset.
func (s *selection) appendGroups(other *selection, from, to int) {
	shift := int32(len(s.sources)) - other.offsets[from]
	for _, offset := range other.offsets[from:to] {
		s.offsets = append(s.offsets, offset+shift)
	}
	s.labels = append(s.labels, other.labels[from:to]...)
	s.sources = append(s.sources, other.sources[other.offsets[from]:other.offsets[to]]...)
}

func (s *selection) getSources(group int) []int32 {
	return s.sources[s.offsets[group]:s.offsets[group+1]]
}

// restrict returns the output groups of s that have a source for which isKept is true.
func (s *selection) restrict(isKept func(source int32) bool) *selection {
	result := &selection{}
	for group := range s.labels {
		if slices.ContainsFunc(s.getSources(group), isKept) {
			result.appendGroups(s, group, group+1)
		}
	}
	result.offsets = append(result.offsets, int32(len(result.sources)))
	return result
}
