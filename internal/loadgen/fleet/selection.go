package fleet

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Selector is a set of label matchers, resolved against the fleet's series layouts.
type Selector struct {
	matchers    []*labels.Matcher
	slotIndexes map[*layout][]int
}

// NewSelector resolves the matchers that do not depend on the target.
func (f *Fleet) NewSelector(matchers []*labels.Matcher) *Selector {
	selector := &Selector{matchers: matchers, slotIndexes: map[*layout][]int{}}
	for _, l := range []*layout{f.hostLayout, f.exporterLayout} {
		for slotIndex, s := range l.slots {
			if !slices.ContainsFunc(matchers, s.contradicts) {
				selector.slotIndexes[l] = append(selector.slotIndexes[l], slotIndex)
			}
		}
	}
	return selector
}

// contradicts reports whether matcher rejects the slot on every target.
func (s slot) contradicts(matcher *labels.Matcher) bool {
	for _, l := range s.labels {
		if l.name == matcher.Name {
			return l.field == noField && !matcher.Matches(l.text)
		}
	}
	return !matcher.Matches("")
}

// IsEmpty reports whether no series layout can match.
func (s *Selector) IsEmpty() bool { return len(s.slotIndexes) == 0 }

// CountSeries returns an upper bound on the matching series in one scrape of target.
func (s *Selector) CountSeries(target *Target) int {
	for _, matcher := range s.matchers {
		if value := target.Label(matcher.Name); value != "" && !matcher.Matches(value) {
			return 0
		}
	}
	return len(s.slotIndexes[target.layout])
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
	first, last := scrapes[0].generation, scrapes[len(scrapes)-1].generation
	if scrapes[0].replacesPod {
		first--
	}
	builder := labels.NewScratchBuilder(16)
	for _, slotIndex := range s.slotIndexes[target.layout] {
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

func (t *Target) buildLabels(builder *labels.ScratchBuilder, slotIndex int, generation int64) labels.Labels {
	builder.Reset()
	for _, l := range t.layout.slots[slotIndex].labels {
		switch l.field {
		case noField:
			builder.Add(l.name, l.text)
		case podField:
			builder.Add(l.name, string(t.appendField(nil, podField, generation))+l.text)
		default:
			builder.Add(l.name, t.fields[l.field]+l.text)
		}
	}
	return builder.Labels()
}

// AppendSamples appends the samples of the series in time order, stale markers included.
func (s Series) AppendSamples(timestamps []int64, values []float64) ([]int64, []float64) {
	for i := range s.scrapes {
		scrape := &s.scrapes[i]
		switch {
		case !scrape.target.layout.inPod[s.slotIndex] || scrape.generation == s.generation:
			timestamps, values = append(timestamps, scrape.Timestamp), append(values, scrape.computeValue(s.slotIndex, -1, 0))
		case scrape.replacesPod && scrape.generation == s.generation+1:
			timestamps, values = append(timestamps, scrape.Timestamp), append(values, staleMarker)
		}
	}
	return timestamps, values
}
