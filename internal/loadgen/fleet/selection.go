package fleet

import (
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// Selector is a set of label matchers, resolved against the fleet's series layouts.
type Selector struct {
	matchers []*labels.Matcher
	layouts  []layoutSelection // Parallel to Fleet.layouts.
}

type layoutSelection struct {
	slotIndexes []int
	// keyPatterns holds the pattern of each of Fleet.GroupLabels that has one group key in all
	// selected series of a target.
	keyPatterns map[string]string
}

// NewSelector resolves the matchers that do not depend on the target.
func (f *Fleet) NewSelector(matchers []*labels.Matcher) *Selector {
	selector := &Selector{matchers: matchers}
	for _, l := range f.layouts {
		selection := layoutSelection{keyPatterns: map[string]string{}}
		for slotIndex, s := range l.slots {
			if !slices.ContainsFunc(matchers, s.contradicts) {
				selection.slotIndexes = append(selection.slotIndexes, slotIndex)
			}
		}
		for _, name := range f.GroupLabels {
			var patterns []string
			for _, slotIndex := range selection.slotIndexes {
				patterns = append(patterns, l.slots[slotIndex].getPattern(name))
			}
			patterns = slices.Compact(patterns)
			if len(patterns) == 1 && !hasPodField(ToGroupKey(name, patterns[0])) {
				selection.keyPatterns[name] = patterns[0]
			}
		}
		selector.layouts = append(selector.layouts, selection)
	}
	return selector
}

// contradicts reports whether matcher rejects the slot on every target.
func (s slot) contradicts(matcher *labels.Matcher) bool {
	pattern := s.getPattern(matcher.Name)
	return !hasField(pattern) && !matcher.Matches(pattern)
}

// IsEmpty reports whether no series layout can match.
func (s *Selector) IsEmpty() bool {
	return !slices.ContainsFunc(s.layouts, func(l layoutSelection) bool { return len(l.slotIndexes) > 0 })
}

// ToGroupKey returns the part of a label's value that the replacement of a pod leaves unchanged.
func ToGroupKey(name, value string) string {
	if name == "pod" {
		return value[:strings.LastIndexByte(value, '-')+1]
	}
	return value
}

// HasGroupKey reports whether, in every target, the selected series share a group key of the label name.
func (s *Selector) HasGroupKey(name string) bool {
	return !slices.ContainsFunc(s.layouts, func(l layoutSelection) bool {
		_, hasKey := l.keyPatterns[name]
		return len(l.slotIndexes) > 0 && !hasKey
	})
}

// GetGroupKey returns the group key of target's selected series. It requires HasGroupKey(name).
func (s *Selector) GetGroupKey(target *Target, name string) string {
	return ToGroupKey(name, target.identity.expandPattern(s.layouts[target.layout.index].keyPatterns[name], 0))
}

// CountSeries returns an upper bound on the matching series in one scrape of target.
func (s *Selector) CountSeries(target *Target) int {
	selection := &s.layouts[target.layout.index]
	if len(selection.slotIndexes) == 0 {
		return 0
	}
	for _, matcher := range s.matchers {
		switch pattern, hasKey := selection.keyPatterns[matcher.Name]; {
		case !hasKey:
		case !hasPodField(pattern):
			if !matcher.Matches(target.identity.expandPattern(pattern, 0)) {
				return 0
			}
		case matcher.Type == labels.MatchEqual && ToGroupKey(matcher.Name, matcher.Value) != s.GetGroupKey(target, matcher.Name):
			return 0
		}
	}
	return len(selection.slotIndexes)
}

// Series is one series over a list of scrapes. It computes its samples on demand.
type Series struct {
	Labels labels.Labels

	scrapes    []Scrape
	slotIndex  int
	generation int64
}

// AppendSeries appends the matching series of scrapes, which belong to one target and are in time
// order. The series refer to scrapes.
func (s *Selector) AppendSeries(destination []Series, scrapes []Scrape) []Series {
	if len(scrapes) == 0 {
		return destination
	}
	target := scrapes[0].target
	first, last := getGenerationRange(scrapes)
	builder := labels.NewScratchBuilder(16)
	for _, slotIndex := range s.layouts[target.layout.index].slotIndexes {
		for generation := first; generation <= last; generation++ {
			set := target.buildLabels(&builder, slotIndex, generation)
			if !slices.ContainsFunc(s.matchers, func(m *labels.Matcher) bool { return !m.Matches(set.Get(m.Name)) }) {
				destination = append(destination, Series{set, scrapes, slotIndex, generation})
			}
			if !target.layout.inPod[slotIndex] {
				break
			}
		}
	}
	return destination
}

// getGenerationRange returns the first and last generation that has a sample or a stale marker in scrapes.
func getGenerationRange(scrapes []Scrape) (first, last int64) {
	first, last = scrapes[0].generation, scrapes[len(scrapes)-1].generation
	if scrapes[0].replacesPod {
		first--
	}
	return first, last
}

func (t *Target) buildLabels(builder *labels.ScratchBuilder, slotIndex int, generation int64) labels.Labels {
	builder.Reset()
	for _, l := range t.layout.slots[slotIndex].labels {
		builder.Add(l.name, t.identity.expandPattern(l.pattern, generation))
	}
	return builder.Labels()
}

// AppendSamples appends the samples of the series in time order, stale markers included.
func (s Series) AppendSamples(timestamps []int64, values []float64) ([]int64, []float64) {
	return appendSeriesValues(s, timestamps, values, staleMarker, func(scrape *Scrape, slotIndex int) float64 { return scrape.computeValue(slotIndex, -1, 0) })
}

func appendSeriesValues[V any](s Series, timestamps []int64, values []V, staleValue V, computeValue func(*Scrape, int) V) ([]int64, []V) {
	first, inPod := 0, s.scrapes[0].target.layout.inPod[s.slotIndex]
	if inPod {
		first = sort.Search(len(s.scrapes), func(i int) bool { return s.scrapes[i].generation >= s.generation })
	}
	for i := first; i < len(s.scrapes); i++ {
		switch scrape := &s.scrapes[i]; {
		case !inPod || scrape.generation == s.generation:
			timestamps, values = append(timestamps, scrape.Timestamp), append(values, computeValue(scrape, s.slotIndex))
		case scrape.replacesPod && scrape.generation == s.generation+1:
			return append(timestamps, scrape.Timestamp), append(values, staleValue)
		default:
			return timestamps, values
		}
	}
	return timestamps, values
}
