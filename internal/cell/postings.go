package cell

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/labelset"
)

// labelPostings chains the groups with equal values of one label. Groups without the label have the empty value.
type labelPostings struct {
	// values numbers the values, each as a set of at most one label. chains is parallel to it.
	values labelset.List
	chains []groupChain
	// previousGroups has, for each group, the next lower one with its value, or -1.
	previousGroups []int32
}

type groupChain struct{ lastGroup, groupCount int32 }

func (p *labelPostings) getBytes() int64 {
	return p.values.GetBytes() + int64(8*cap(p.chains)+4*cap(p.previousGroups))
}

func (p *labelPostings) appendGroups(groups []int32, chain groupChain) []int32 {
	groups = slices.Grow(groups, int(chain.groupCount))
	for group := chain.lastGroup; group >= 0; group = p.previousGroups[group] {
		groups = append(groups, group)
	}
	return groups
}

func (p *labelPostings) findChain(name, value string) groupChain {
	chain, set := groupChain{lastGroup: -1}, labels.EmptyLabels()
	if value != "" {
		set = labels.FromStrings(name, value)
	}
	p.values.Update(func(writer *labelset.Writer) {
		if number, found := writer.Find(labelset.FromLabels(set)); found {
			chain = p.chains[number]
		}
	})
	return chain
}

// getPostings indexes a label name on its first use, and new groups on the next. It requires d.postingsMutex.
func (d *Dictionary) getPostings(name string) *labelPostings {
	if d.postings == nil {
		d.postings = map[string]*labelPostings{}
	}
	if d.postings[name] == nil {
		d.postings[name] = &labelPostings{}
		d.postings[name].values.Share()
	}
	p, view := d.postings[name], d.labels.GetView()
	oldBytes := p.getBytes()
	p.values.Update(func(writer *labelset.Writer) {
		var buffer []byte
		p.previousGroups = slices.Grow(p.previousGroups, view.RowCount()-len(p.previousGroups))
		for group := int32(len(p.previousGroups)); int(group) < view.RowCount(); group++ {
			set := view.GetSet(group).SelectLabels(&buffer, func(other string) bool { return other == name })
			if set.GetValue(name) == "" {
				set = labelset.Set{}
			}
			number := writer.Insert(set)
			if int(number) == len(p.chains) {
				p.chains = append(p.chains, groupChain{lastGroup: -1})
			}
			p.previousGroups = append(p.previousGroups, p.chains[number].lastGroup)
			p.chains[number] = groupChain{group, p.chains[number].groupCount + 1}
		}
	})
	d.postingsBytes.Add(p.getBytes() - oldBytes)
	return p
}

// findGroups returns, ascending, the groups in [from, to) that satisfy every matcher.
func (d *Dictionary) findGroups(filter []*labels.Matcher, from, to int) (groups []int32) {
	if len(filter) > 0 && from == 0 {
		groups = d.findCandidates(filter)
	} else {
		groups = listIntegers(from, to)
	}
	view := d.labels.GetView()
	var buffer []labels.Label
	return slices.DeleteFunc(groups, func(group int32) bool {
		if int(group) >= to || len(filter) == 0 {
			return int(group) >= to
		}
		buffer = view.GetSet(group).ReadLabels(buffer)
		return slices.ContainsFunc(filter, func(matcher *labels.Matcher) bool { return !matcher.Matches(labelset.GetLabel(buffer, matcher.Name)) })
	})
}

// findCandidates returns the groups of the most selective equality matcher or,
// if there is none, those of the first matcher.
func (d *Dictionary) findCandidates(filter []*labels.Matcher) []int32 {
	d.postingsMutex.Lock()
	defer d.postingsMutex.Unlock()
	var best *labelPostings
	var bestChain groupChain
	for _, matcher := range filter {
		if matcher.Type != labels.MatchEqual {
			continue
		}
		postings := d.getPostings(matcher.Name)
		if chain := postings.findChain(matcher.Name, matcher.Value); best == nil || chain.groupCount < bestChain.groupCount {
			best, bestChain = postings, chain
		}
	}
	var candidates []int32
	if best != nil {
		candidates = best.appendGroups(nil, bestChain)
		slices.Reverse(candidates)
		return candidates
	}
	postings := d.getPostings(filter[0].Name)
	for number, chain := range postings.chains {
		if filter[0].Matches(postings.values.GetView().GetSet(int32(number)).GetValue(filter[0].Name)) {
			candidates = postings.appendGroups(candidates, chain)
		}
	}
	slices.Sort(candidates)
	return candidates
}
