package local

import (
	"maps"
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

// BaseSet is the selectors whose series, together, are the series of a family.
type BaseSet struct {
	ID    Identity
	Bases [][]*labels.Matcher
	// GetBytes memoizes measureBytes.
	GetBytes func() int
}

func newBaseSet(selectors [][]*labels.Matcher) BaseSet {
	byText := make(map[string][]*labels.Matcher, len(selectors))
	for _, matchers := range selectors {
		byText[formatMatchers(matchers)] = matchers
	}
	texts := slices.Sorted(maps.Keys(byText))
	set := BaseSet{ID: xxh3.HashString128(strings.Join(texts, "\n"))}
	for _, text := range texts {
		set.Bases = append(set.Bases, byText[text])
	}
	set.GetBytes = sync.OnceValue(set.measureBytes)
	return set
}

// reduceMatchers keeps the metric name and the equality matchers on the partition
// label, so that the variants of a selector share their shards and their scan.
func reduceMatchers(selector *Shape, partitionLabel string) []*labels.Matcher {
	if selector.HasMixedNames {
		return selector.Matchers
	}
	reduced := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, selector.Name)}
	for _, matcher := range selector.Matchers {
		if matcher.Type == labels.MatchEqual && matcher.Name == partitionLabel {
			reduced = append(reduced, matcher)
		}
	}
	return reduced
}

// RemoveImplied returns the matchers that a series of the set may fail.
func (s BaseSet) RemoveImplied(matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(matcher *labels.Matcher) bool {
		return !slices.ContainsFunc(s.Bases, func(base []*labels.Matcher) bool { return !compiler.ContainsMatcher(base, matcher) })
	})
}

// includesBase reports whether narrow has all matchers of wide.
func includesBase(wide, narrow []*labels.Matcher) bool {
	return !slices.ContainsFunc(wide, func(matcher *labels.Matcher) bool { return !compiler.ContainsMatcher(narrow, matcher) })
}

// Includes reports whether each base of other is included in some base of s.
func (s BaseSet) Includes(other BaseSet) bool {
	return s.ID == other.ID || !slices.ContainsFunc(other.Bases, func(narrow []*labels.Matcher) bool {
		return !slices.ContainsFunc(s.Bases, func(wide []*labels.Matcher) bool { return includesBase(wide, narrow) })
	})
}

// removeIncluded returns s without the bases that have all matchers of another, and more.
func (s BaseSet) removeIncluded() BaseSet {
	return newBaseSet(slices.DeleteFunc(slices.Clone(s.Bases), func(narrow []*labels.Matcher) bool {
		return slices.ContainsFunc(s.Bases, func(wide []*labels.Matcher) bool { return includesBase(wide, narrow) && !includesBase(narrow, wide) })
	}))
}

// AddMatchers returns the series of s that also satisfy extra.
func (s BaseSet) AddMatchers(extra []*labels.Matcher) BaseSet {
	var selectors [][]*labels.Matcher
	for _, base := range s.Bases {
		selectors = append(selectors, slices.Concat(base, extra))
	}
	return newBaseSet(selectors)
}

// measureBytes returns about the memory of a selection of s without series, compiled patterns included.
func (s BaseSet) measureBytes() (total int) {
	const baseBytes = 512
	for _, base := range s.Bases {
		total += baseBytes
		for _, matcher := range base {
			if total += len(matcher.Value); matcher.GetRegexString() != "" {
				total += int(compiler.EstimatePatternBytes(matcher.Value))
			}
		}
	}
	return total
}

// appendSetMatcher appends a matcher of the given values, of which there is at least one.
func appendSetMatcher(matchers []*labels.Matcher, name string, values map[string]bool) []*labels.Matcher {
	return append(matchers, literalset.NewValuesMatcher(name, slices.Sorted(maps.Keys(values))))
}

// RestrictToGroups returns the selectors of x with matchers that exclude most
// series that cannot contribute to groups.
func (x *Expression) RestrictToGroups(groups []labels.Labels, partitionLabel string) BaseSet {
	names := map[string]bool{}
	for _, group := range groups {
		group.Range(func(label labels.Label) {
			// A row has the partition label of its series, and all others if it is one series.
			if label.Name == partitionLabel || x.ShardKey == nil && !schema.IsMetadataLabel(label.Name) && label.Name != compiler.RestLabel {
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
	return x.Selectors.AddMatchers(extra)
}
