package operator

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/store"
)

// baseSet is the selectors whose series, together, are the series of a family.
type baseSet struct {
	id    identity
	bases [][]*labels.Matcher
}

func newBaseSet(selectors [][]*labels.Matcher) baseSet {
	byText := make(map[string][]*labels.Matcher, len(selectors))
	for _, matchers := range selectors {
		byText[formatMatchers(matchers)] = matchers
	}
	texts := slices.Sorted(maps.Keys(byText))
	set := baseSet{id: xxh3.HashString128(strings.Join(texts, "\n"))}
	for _, text := range texts {
		set.bases = append(set.bases, byText[text])
	}
	return set
}

// reduceMatchers keeps the metric name and the equality matchers on the partition
// label, so that the variants of a selector share their shards and their scan.
func reduceMatchers(selector *shape, partitionLabel string) []*labels.Matcher {
	if selector.hasMixedNames {
		return selector.matchers
	}
	reduced := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, selector.name)}
	for _, matcher := range selector.matchers {
		if matcher.Type == labels.MatchEqual && matcher.Name == partitionLabel {
			reduced = append(reduced, matcher)
		}
	}
	return reduced
}

// removeImplied returns the matchers that a series of the set may fail.
func (s baseSet) removeImplied(matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(matcher *labels.Matcher) bool {
		return !slices.ContainsFunc(s.bases, func(base []*labels.Matcher) bool { return !compiler.ContainsMatcher(base, matcher) })
	})
}

// includes reports whether each base of other has all matchers of some base of s.
func (s baseSet) includes(other baseSet) bool {
	return !slices.ContainsFunc(other.bases, func(narrow []*labels.Matcher) bool {
		return !slices.ContainsFunc(s.bases, func(wide []*labels.Matcher) bool {
			return !slices.ContainsFunc(wide, func(matcher *labels.Matcher) bool { return !compiler.ContainsMatcher(narrow, matcher) })
		})
	})
}

// selectSeries returns, ascending, the series that also satisfy extra.
func (s baseSet) selectSeries(reader *store.Reader, samples timeRange, extra ...*labels.Matcher) (ids []store.SeriesID) {
	for _, base := range s.bases {
		ids = uniteSorted(ids, reader.Select(append(slices.Clip(base), extra...), samples.minTime, samples.maxTime))
	}
	return ids
}

// restrictToGroups returns the selectors of x with matchers that exclude most
// series that cannot contribute to groups.
func (x *expression) restrictToGroups(groups []labels.Labels, partitionLabel string) baseSet {
	names := map[string]bool{}
	for _, group := range groups {
		group.Range(func(label labels.Label) {
			// A row has the partition label of its series, and all others if it is one series.
			if label.Name == partitionLabel || !x.needsInstances && !schema.IsMetadataLabel(label.Name) {
				names[label.Name] = true
			}
		})
	}
	var extra []*labels.Matcher
	for name := range names {
		values := map[string]bool{}
		for _, group := range groups {
			values[regexp.QuoteMeta(group.Get(name))] = true
		}
		// A pattern that is too large only makes the selection wider.
		if matcher, err := labels.NewMatcher(labels.MatchRegexp, name, strings.Join(slices.Sorted(maps.Keys(values)), "|")); err == nil {
			extra = append(extra, matcher)
		}
	}
	var selectors [][]*labels.Matcher
	for _, base := range x.selectors.bases {
		selectors = append(selectors, slices.Concat(base, extra))
	}
	return newBaseSet(selectors)
}

func matchSeries(reader *store.Reader, id store.SeriesID, matchers []*labels.Matcher) bool {
	for _, matcher := range matchers {
		if !matcher.Matches(reader.LabelValue(id, matcher.Name)) {
			return false
		}
	}
	return true
}

// uniteSorted returns the union of two ascending sets. It may be one of them.
func uniteSorted(a, b []store.SeriesID) []store.SeriesID {
	if len(a) == 0 {
		return b
	} else if len(b) == 0 {
		return a
	}
	result := make([]store.SeriesID, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		next := min(a[0], b[0])
		result = append(result, next)
		if a[0] == next {
			a = a[1:]
		}
		if b[0] == next {
			b = b[1:]
		}
	}
	return append(append(result, a...), b...)
}

// subtractSorted returns the elements of the ascending set a that are not in b.
func subtractSorted(a, b []store.SeriesID) (result []store.SeriesID) {
	if len(b) == 0 {
		return a
	}
	for _, id := range a {
		for len(b) > 0 && b[0] < id {
			b = b[1:]
		}
		if len(b) == 0 || b[0] != id {
			result = append(result, id)
		}
	}
	return result
}
