package operator

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/literalset"
)

// baseSet is the selectors whose series, together, are the series of a family.
type baseSet struct {
	id    identity
	bases [][]*labels.Matcher
	// getBytes memoizes measureBytes.
	getBytes func() int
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
	set.getBytes = sync.OnceValue(set.measureBytes)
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

// includesBase reports whether narrow has all matchers of wide.
func includesBase(wide, narrow []*labels.Matcher) bool {
	return !slices.ContainsFunc(wide, func(matcher *labels.Matcher) bool { return !compiler.ContainsMatcher(narrow, matcher) })
}

// includes reports whether each base of other is included in some base of s.
func (s baseSet) includes(other baseSet) bool {
	return s.id == other.id || !slices.ContainsFunc(other.bases, func(narrow []*labels.Matcher) bool {
		return !slices.ContainsFunc(s.bases, func(wide []*labels.Matcher) bool { return includesBase(wide, narrow) })
	})
}

// removeIncluded returns s without the bases that have all matchers of another, and more.
func (s baseSet) removeIncluded() baseSet {
	return newBaseSet(slices.DeleteFunc(slices.Clone(s.bases), func(narrow []*labels.Matcher) bool {
		return slices.ContainsFunc(s.bases, func(wide []*labels.Matcher) bool { return includesBase(wide, narrow) && !includesBase(narrow, wide) })
	}))
}

// addMatchers returns the series of s that also satisfy extra.
func (s baseSet) addMatchers(extra []*labels.Matcher) baseSet {
	var selectors [][]*labels.Matcher
	for _, base := range s.bases {
		selectors = append(selectors, slices.Concat(base, extra))
	}
	return newBaseSet(selectors)
}

// measureBytes returns about the memory of a selection of s without series, compiled patterns included.
func (s baseSet) measureBytes() (total int) {
	const baseBytes = 512
	for _, base := range s.bases {
		total += baseBytes
		for _, matcher := range base {
			if total += len(matcher.Value); matcher.GetRegexString() != "" {
				total += int(compiler.EstimatePatternBytes(matcher.Value))
			}
		}
	}
	return total
}

// appendSetMatcher appends a matcher of the given values. It omits one whose pattern
// is too large, which only makes a selection wider.
func appendSetMatcher(matchers []*labels.Matcher, name string, values map[string]bool) []*labels.Matcher {
	texts := slices.Sorted(maps.Keys(values))
	if len(texts) == 1 {
		return append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, texts[0]))
	}
	for i, text := range texts {
		texts[i] = regexp.QuoteMeta(text)
	}
	if matcher, err := literalset.NewMatcher(labels.MatchRegexp, name, strings.Join(texts, "|")); err == nil {
		return append(matchers, matcher)
	}
	return matchers
}

// restrictToGroups returns the selectors of x with matchers that exclude most
// series that cannot contribute to groups.
func (x *expression) restrictToGroups(groups []labels.Labels, partitionLabel string) baseSet {
	names := map[string]bool{}
	for _, group := range groups {
		group.Range(func(label labels.Label) {
			// A row has the partition label of its series, and all others if it is one series.
			if label.Name == partitionLabel || x.shardKey == nil && !schema.IsMetadataLabel(label.Name) && label.Name != compiler.RestLabel {
				names[label.Name] = true
			}
		})
	}
	var extra []*labels.Matcher
	for name := range names {
		values := map[string]bool{}
		for _, group := range groups {
			values[group.Get(name)] = true
		}
		extra = appendSetMatcher(extra, name, values)
	}
	return x.selectors.addMatchers(extra)
}
