package index

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
	"panedb/internal/syncutil"
)

// postingsBytesPerRow is the size of the postings that take as long to decode as one
// label of one series takes to read.
const postingsBytesPerRow = 8

// candidateSize describes a list of candidates that is not empty.
type candidateSize struct {
	firstID            uint64
	runCount, rowCount int
}

func measureCandidates(candidates runs.List) candidateSize {
	return candidateSize{candidates[0].Start, len(candidates), candidates.Count()}
}

// estimateFilterCost returns the size of the postings that take as long to decode as filterRows takes.
func (c candidateSize) estimateFilterCost() int {
	// The call and each run cost as much as this many series.
	const rowsPerCall, rowsPerRun = 32, 4
	return postingsBytesPerRow * (rowsPerCall + rowsPerRun*c.runCount + c.rowCount)
}

func isEquality(matcher *labels.Matcher) bool {
	return matcher.Type == labels.MatchEqual && matcher.Value != ""
}

// Match returns the candidates that part holds and that satisfy matchers. It intersects
// the shortest postings first and evaluates expressions last. Once interrupt, which may be nil,
// is closed, it evaluates no more expressions and its result is undefined.
func Match(part Part, matchers []*labels.Matcher, candidates runs.List, interrupt <-chan struct{}) runs.List {
	if len(candidates) == 0 {
		return nil
	}
	type equality struct {
		name, value     string
		pair            uint32
		pairCount, size int
	}
	equalities := make([]equality, 0, 8)
	for _, matcher := range matchers {
		if isEquality(matcher) {
			equalities = append(equalities, equality{name: matcher.Name, value: matcher.Value, pairCount: part.countSearchedPairs(matcher.Name)})
		}
	}
	// A part most likely lacks the value of the label that has the most.
	slices.SortFunc(equalities, func(a, b equality) int { return cmp.Compare(b.pairCount, a.pairCount) })
	for index, next := range equalities {
		pair, found := part.findPair(next.name, next.value)
		if !found {
			return nil
		}
		equalities[index].pair, equalities[index].size = pair, part.getPostingsSize(pair)
	}
	slices.SortFunc(equalities, func(a, b equality) int { return cmp.Compare(a.size, b.size) })
	var leadingSet *labels.Matcher
	if len(equalities) == 0 {
		candidates = part.FilterSeries(candidates)
	} else {
		leadingSet, candidates = applyShortSet(part, matchers, candidates, equalities[0].size)
	}
	for index, next := range equalities {
		if len(candidates) == 0 {
			return nil
		}
		if size := measureCandidates(candidates); index == 0 && leadingSet == nil || part.estimateIntersectionCost(size, next.pair) <= size.estimateFilterCost() {
			candidates = part.IntersectPostings(candidates, next.pair)
		} else {
			candidates = filterRows(part, candidates, next.name, func(pair uint32) bool { return pair == next.pair })
		}
	}
	for _, matcher := range matchers {
		if len(candidates) > 0 && matcher != leadingSet && !isEquality(matcher) && (matcher.Type != labels.MatchRegexp || matcher.Value != ".*") {
			candidates = applyMatcher(part, matcher, candidates, interrupt)
		}
	}
	return candidates
}

// listBytes is the size of the postings that take as long to decode as the allocation of one list and its share of a union.
const listBytes = 8 * postingsBytesPerRow

// applyShortSet applies the first matcher that lists its values, such as a few instances, and whose postings
// are shorter than maxBytes. It returns nil and all candidates if there is none.
func applyShortSet(part Part, matchers []*labels.Matcher, candidates runs.List, maxBytes int) (*labels.Matcher, runs.List) {
	for _, matcher := range matchers {
		if matcher.Type != labels.MatchRegexp {
			continue
		}
		values := matcher.SetMatches()
		bytes := listBytes * len(values)
		if len(values) == 0 || bytes >= maxBytes || slices.Contains(values, "") {
			continue
		}
		pairs := findPairs(part, matcher.Name, values)
		for _, pair := range pairs {
			bytes += part.getPostingsSize(pair)
		}
		if bytes < maxBytes {
			return matcher, unitePostings(part, candidates, pairs)
		}
	}
	return nil, candidates
}

// applyMatcher returns the candidates that satisfy matcher. A missing label has the value "".
func applyMatcher(part Part, matcher *labels.Matcher, candidates runs.List, interrupt <-chan struct{}) runs.List {
	matchesMissing := matcher.Matches("")
	matchesPair := func(pair uint32) bool {
		if pair == NoPair || matcher.Value == "" {
			return matchesMissing == (pair == NoPair)
		}
		return !syncutil.IsClosed(interrupt) && matcher.Matches(part.GetPairValue(pair))
	}
	// differing holds the pairs whose result is not that of a missing label.
	var differing []uint32
	values := matcher.SetMatches()
	if matcher.Type == labels.MatchNotEqual {
		values = []string{matcher.Value}
	}
	pairCount, getPair := part.ListPairs(matcher.Name)
	size := measureCandidates(candidates)
	switch {
	case len(values) > 0 && !slices.Contains(values, ""):
		differing = findPairs(part, matcher.Name, values)
	case size.rowCount < 2*pairCount:
		return filterRows(part, candidates, matcher.Name, matchesPair)
	default:
		for index := range pairCount {
			if pair := getPair(index); matchesPair(pair) != matchesMissing {
				differing = append(differing, pair)
			}
		}
	}
	if matchesMissing {
		return runs.Subtract(candidates, selectByPairs(part, candidates, size, matcher.Name, differing))
	}
	return selectByPairs(part, candidates, size, matcher.Name, differing)
}

// MatchValues returns the candidates that part holds and whose label name has one of sortedValues.
// A missing label has the value "".
func MatchValues(part Part, name string, sortedValues []string, candidates runs.List) runs.List {
	// A call of findPair costs as much as reading the values of this many series.
	const rowsPerSearch = 4
	if candidates = part.FilterSeries(candidates); len(candidates) == 0 || len(sortedValues) == 0 {
		return nil
	}
	matchesMissing := sortedValues[0] == ""
	if size := measureCandidates(candidates); rowsPerSearch*len(sortedValues) <= size.rowCount {
		if matchesMissing { // No postings list the series without the label.
			return filterByPairs(part, candidates, name, append(findPairs(part, name, sortedValues[1:]), NoPair))
		}
		return selectByPairs(part, candidates, size, name, findPairs(part, name, sortedValues))
	}
	return filterRows(part, candidates, name, func(pair uint32) bool {
		if pair == NoPair {
			return matchesMissing
		}
		_, found := slices.BinarySearch(sortedValues, part.GetPairValue(pair))
		return found
	})
}

// findPairs returns the pairs of name with those of values that part has.
func findPairs(part Part, name string, values []string) (pairs []uint32) {
	for _, value := range values {
		if pair, found := part.findPair(name, value); found {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// selectByPairs returns the candidates that have one of pairs, which belong to name. It reads no value, and may sort pairs.
func selectByPairs(part Part, candidates runs.List, size candidateSize, name string, pairs []uint32) runs.List {
	cost, maxCost := listBytes*len(pairs), size.estimateFilterCost()
	for index := 0; index < len(pairs) && cost <= maxCost; index++ {
		cost += part.estimateIntersectionCost(size, pairs[index])
	}
	if cost > maxCost {
		return filterByPairs(part, candidates, name, pairs)
	}
	return unitePostings(part, candidates, pairs)
}

// unitePostings returns the candidates that are in the postings of one of pairs.
func unitePostings(part Part, candidates runs.List, pairs []uint32) runs.List {
	lists := make([]runs.List, len(pairs))
	for index, pair := range pairs {
		lists[index] = part.IntersectPostings(candidates, pair)
	}
	return runs.Unite(lists)
}

// filterByPairs is filterRows for a list of pairs, which it sorts.
func filterByPairs(part Part, candidates runs.List, name string, pairs []uint32) runs.List {
	slices.Sort(pairs)
	return filterRows(part, candidates, name, func(pair uint32) bool {
		_, found := slices.BinarySearch(pairs, pair)
		return found
	})
}

// filterRows returns the candidates whose pair with name, or NoPair, is accepted.
func filterRows(part Part, candidates runs.List, name string, accept func(pair uint32) bool) (result runs.List) {
	var cache [64]struct {
		pair                uint32
		isValid, isAccepted bool
	}
	for id, pair := range IteratePairs(part, candidates, name) {
		entry := &cache[pair%uint32(len(cache))]
		if !entry.isValid || entry.pair != pair {
			entry.pair, entry.isValid, entry.isAccepted = pair, true, accept(pair)
		}
		if entry.isAccepted {
			result = result.AppendID(id)
		}
	}
	return result
}

// IteratePairs yields each of ids, which part must hold, and its pair with name, or NoPair.
func IteratePairs(part Part, ids runs.List, name string) func(yield func(id uint64, pair uint32) bool) {
	return func(yield func(id uint64, pair uint32) bool) {
		length := min(ids.Count(), 256)
		pairs, locations := make([]uint32, length), make([]Location, 0, length)
		for batch := range ids.IterateBatches(length) {
			part.ReadPairs(name, part.LocateLabels(locations, batch), pairs)
			for index, member := range batch {
				if !yield(member, pairs[index]) {
					return
				}
			}
		}
	}
}
