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

// getPostings requires the mutex of the index.
func (h *History) getPostings(name string) map[string][]int32 {
	x := &h.index
	postings := x.postings[name]
	if postings == nil {
		if x.postings == nil {
			x.postings = map[string]*labelPostings{}
		}
		postings = &labelPostings{byValue: map[string][]int32{}}
		x.postings[name] = postings
	}
	for ; postings.groupCount < len(h.numbers); postings.groupCount++ {
		value := h.getLabels(postings.groupCount).Get(name)
		postings.byValue[value] = append(postings.byValue[value], int32(postings.groupCount))
	}
	return postings.byValue
}

// findGroups returns, ascending, the groups from firstGroup on that satisfy every matcher.
func (h *History) findGroups(filter []*labels.Matcher, firstGroup int) (groups []int32) {
	if len(filter) > 0 && firstGroup == 0 {
		groups = h.findCandidates(filter)
	} else {
		groups = make([]int32, len(h.numbers)-firstGroup)
		for i := range groups {
			groups[i] = int32(firstGroup + i)
		}
	}
	return slices.DeleteFunc(groups, func(group int32) bool { return !satisfiesFilter(h.getLabels(int(group)), filter) })
}

func satisfiesFilter(set labels.Labels, filter []*labels.Matcher) bool {
	return !slices.ContainsFunc(filter, func(matcher *labels.Matcher) bool { return !matcher.Matches(set.Get(matcher.Name)) })
}

// findCandidates returns the groups of the most selective equality matcher or,
// if there is none, those of the first matcher.
func (h *History) findCandidates(filter []*labels.Matcher) []int32 {
	h.index.mutex.Lock()
	defer h.index.mutex.Unlock()
	var candidates []int32
	hasEquality := false
	for _, matcher := range filter {
		if matcher.Type != labels.MatchEqual {
			continue
		}
		if matched := h.getPostings(matcher.Name)[matcher.Value]; !hasEquality || len(matched) < len(candidates) {
			candidates, hasEquality = matched, true
		}
	}
	if hasEquality {
		return slices.Clone(candidates)
	}
	for value, matched := range h.getPostings(filter[0].Name) {
		if filter[0].Matches(value) {
			candidates = append(candidates, matched...)
		}
	}
	slices.Sort(candidates)
	return candidates
}

// selection maps the output groups of a projection to the source groups that each merges.
// It is immutable. Its successors keep the numbers of the outputs, including those without a source.
type selection struct {
	// generation and groupCount identify the groups of the History that it was computed from.
	generation, groupCount int
	numberingID            uint64
	// dictionary has the labels of the outputs. It is nil if each has the labels of its only source.
	dictionary *Dictionary
	// Output i merges sources[offsets[i]:offsets[i+1]].
	offsets, sources []int32
	ranks            labelRanks
	// liveCount is the number of outputs with a source.
	liveCount int
}

func newSelection(h *History, projection *Projection) *selection {
	s := &selection{generation: h.generation, numberingID: NewNumberingID(), offsets: []int32{0}}
	if projection.Regroup {
		s.dictionary = NewDictionary()
	}
	return s
}

func (s *selection) countOutputs() int { return len(s.offsets) - 1 }

func (s *selection) getSources(output int) []int32 {
	return s.sources[s.offsets[output]:s.offsets[output+1]]
}

func (s *selection) getLabels(h *History, output int) labels.Labels {
	if s.dictionary != nil {
		return s.dictionary.GetLabels(int32(output))
	}
	return h.getLabels(int(s.sources[s.offsets[output]]))
}

// listOutputs returns, ascending, the outputs that have a source for which isSelected is true.
func (s *selection) listOutputs(buffer []int32, isSelected func(source int32) bool) []int32 {
	for output := range s.countOutputs() {
		if slices.ContainsFunc(s.getSources(output), isSelected) {
			buffer = append(buffer, int32(output))
		}
	}
	return buffer
}

// listCorrectedOutputs is listOutputs for the few sources that were corrected after an epoch.
func (s *selection) listCorrectedOutputs(h *History, epoch uint64) (outputs []int32) {
	for index, source := range s.sources {
		if h.correctedEpochs[source] > epoch && (len(outputs) == 0 || int32(index) >= s.offsets[outputs[len(outputs)-1]+1]) {
			next, _ := slices.BinarySearch(s.offsets, int32(index+1))
			outputs = append(outputs, int32(next-1))
		}
	}
	return outputs
}

// update returns the selection of the present groups of h. s may be nil. Under churn
// there are new groups at every pane, so it reads only their labels.
func (s *selection) update(h *History, projection *Projection) *selection {
	if s != nil && s.generation+1 == h.generation {
		s = s.renumberSources(h)
	}
	if s == nil || s.generation != h.generation || s.liveCount < s.countOutputs()/2 {
		s = newSelection(h, projection)
	}
	if s.groupCount == len(h.numbers) {
		return s
	}
	extended := *s
	extended.groupCount = len(h.numbers)
	if sources := h.findGroups(projection.Filter, s.groupCount); len(sources) > 0 {
		extended.insertSources(sources, s.numberOutputs(h, projection, sources))
		extended.ranks = s.ranks.extendTo(extended.countOutputs(), func(output int) labels.Labels { return extended.getLabels(h, output) })
	}
	return &extended
}

// numberOutputs returns the output of each new source.
func (s *selection) numberOutputs(h *History, projection *Projection, sources []int32) []int32 {
	if s.dictionary != nil {
		var buffer []byte
		return s.dictionary.numberGroups(len(sources), func(i int) labels.Labels {
			buffer = projection.appendGroupLabels(buffer[:0], h.getLabels(int(sources[i])))
			return borrowLabels(buffer)
		})
	}
	outputs := make([]int32, len(sources))
	for i := range outputs {
		outputs[i] = int32(s.countOutputs() + i)
	}
	return outputs
}

// insertSources replaces the arrays of s by ones in which outputs[i] also has sources[i].
func (s *selection) insertSources(sources, outputs []int32) {
	old, outputCount := *s, max(s.countOutputs(), int(slices.Max(outputs))+1)
	s.offsets, s.sources, s.liveCount = make([]int32, outputCount+1), make([]int32, len(old.sources)+len(sources)), 0
	for _, output := range outputs {
		s.offsets[output+1]++
	}
	// offsets[output+1] becomes the index of the output's first new source, and then its end.
	end := int32(0)
	for output := range outputCount {
		start := end
		if output < old.countOutputs() {
			for _, source := range old.getSources(output) {
				s.sources[end], end = source, end+1
			}
		}
		s.offsets[output+1], end = end, end+s.offsets[output+1]
		s.liveCount += int(min(end-start, 1))
	}
	for i, output := range outputs {
		s.sources[s.offsets[output+1]] = sources[i]
		s.offsets[output+1]++
	}
}

// renumberSources returns s in the next generation of h.
func (s *selection) renumberSources(h *History) *selection {
	next := &selection{
		generation: h.generation, numberingID: s.numberingID, dictionary: s.dictionary, ranks: slices.Clone(s.ranks),
		offsets: make([]int32, len(s.offsets)), sources: make([]int32, 0, len(s.sources)),
	}
	for _, group := range h.renumbered[:s.groupCount] {
		next.groupCount = max(next.groupCount, int(group)+1)
	}
	for output := range s.countOutputs() {
		for _, source := range s.getSources(output) {
			if h.renumbered[source] >= 0 {
				next.sources = append(next.sources, h.renumbered[source])
			}
		}
		next.offsets[output+1] = int32(len(next.sources))
		if len(next.getSources(output)) > 0 {
			next.liveCount++
		} else if s.dictionary == nil {
			next.ranks[output] = noRank
		}
	}
	return next
}
