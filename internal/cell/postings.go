package cell

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// labelPostings lists, per value of one label, the ascending groups below
// groupCount. Groups without the label are under the empty value.
type labelPostings struct {
	byValue    map[string][]int32
	groupCount int
}

func (p *labelPostings) getBytes() int64 { return int64(64*len(p.byValue) + 5*p.groupCount) }

// getPostings indexes a label name on its first use, and new groups on the next. It requires d.postingsMutex.
func (d *Dictionary) getPostings(name string) map[string][]int32 {
	if d.postings == nil {
		d.postings = map[string]*labelPostings{}
	}
	if d.postings[name] == nil {
		d.postings[name] = &labelPostings{byValue: map[string][]int32{}}
	}
	postings, list := d.postings[name], d.published.Load()
	oldBytes := postings.getBytes()
	for ; postings.groupCount < len(list.locations); postings.groupCount++ {
		value := list.getLabels(postings.groupCount).Get(name)
		postings.byValue[value] = append(postings.byValue[value], int32(postings.groupCount))
	}
	d.postingsBytes.Add(postings.getBytes() - oldBytes)
	return postings.byValue
}

// findGroups returns, ascending, the groups in [from, to) that satisfy every matcher.
func (d *Dictionary) findGroups(filter []*labels.Matcher, from, to int) (groups []int32) {
	if len(filter) > 0 && from == 0 {
		groups = d.findCandidates(filter)
	} else {
		groups = listIntegers(from, to)
	}
	return slices.DeleteFunc(groups, func(group int32) bool {
		return int(group) >= to || slices.ContainsFunc(filter, func(matcher *labels.Matcher) bool { return !matcher.Matches(d.GetLabels(group).Get(matcher.Name)) })
	})
}

// findCandidates returns the groups of the most selective equality matcher or,
// if there is none, those of the first matcher.
func (d *Dictionary) findCandidates(filter []*labels.Matcher) []int32 {
	d.postingsMutex.Lock()
	defer d.postingsMutex.Unlock()
	var candidates []int32
	hasEquality := false
	for _, matcher := range filter {
		if matcher.Type != labels.MatchEqual {
			continue
		}
		if matched := d.getPostings(matcher.Name)[matcher.Value]; !hasEquality || len(matched) < len(candidates) {
			candidates, hasEquality = matched, true
		}
	}
	if hasEquality {
		return slices.Clone(candidates)
	}
	for value, matched := range d.getPostings(filter[0].Name) {
		if filter[0].Matches(value) {
			candidates = append(candidates, matched...)
		}
	}
	slices.Sort(candidates)
	return candidates
}
