// Package restrict limits a read to some series, for the parameters extra_label and extra_filters[].
//
// A restricted read has the answer that it would have if the cluster held no other series. The
// restriction becomes part of the query's text, so it is in every cache key and peer message. Where no text
// is equivalent, the query engine applies it to its reads of raw samples, and keeps no result.
package restrict

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/literalset"
)

// maxMatcherCount bounds the matchers that Intersect creates.
const maxMatcherCount = 1 << 16

// maxMatcherBytes bounds the text of a product, which every peer receives and compiles.
const maxMatcherBytes = 16 << 20

// Filter admits the series that satisfy all matchers of any of its selectors. An empty Filter admits all.
type Filter [][]*labels.Matcher

// NewFilter returns the union of selectors. If each only lists values of the same label, they become one.
func NewFilter(selectors [][]*labels.Matcher) Filter {
	if len(selectors) < 2 {
		return selectors
	}
	patterns, literalLength := make([]string, len(selectors)), 0
	for i, matchers := range selectors {
		if len(matchers) != 1 || matchers[0].Name != selectors[0][0].Name {
			return selectors
		}
		switch matchers[0].Type {
		case labels.MatchEqual:
			patterns[i] = regexp.QuoteMeta(matchers[0].Value)
			literalLength += len(patterns[i])
		case labels.MatchRegexp:
			patterns[i] = "(?:" + matchers[0].Value + ")"
		default:
			return selectors
		}
	}
	pattern := strings.Join(patterns, "|")
	if literalLength >= literalset.MinLength && literalset.CountValues(pattern) == 0 { // No memory is reserved here for compiling an equality.
		return Filter{{newUnionMatcher(selectors, pattern)}}
	}
	merged, err := literalset.NewMatcher(labels.MatchRegexp, selectors[0][0].Name, pattern)
	if err != nil {
		return selectors
	}
	return Filter{{merged}}
}

// newUnionMatcher returns the matcher of pattern, which joins the single matchers of selectors, without compiling it.
func newUnionMatcher(selectors [][]*labels.Matcher, pattern string) *labels.Matcher {
	isListed := map[string]bool{}
	var expressions []*labels.Matcher
	for _, matchers := range selectors {
		if matchers[0].Type == labels.MatchEqual {
			isListed[matchers[0].Value] = true
		} else {
			expressions = append(expressions, matchers[0])
		}
	}
	return literalset.NewFunctionMatcher(labels.MatchRegexp, selectors[0][0].Name, pattern, func(value string) bool {
		return isListed[value] || slices.ContainsFunc(expressions, func(matcher *labels.Matcher) bool { return matcher.Matches(value) })
	})
}

// Intersect returns the filter that admits the series that both f and other admit.
func (f Filter) Intersect(other Filter) (Filter, error) {
	if len(f) == 0 || len(other) == 0 {
		return slices.Concat(f, other), nil
	}
	var product Filter
	matcherCount, matcherBytes := 0, 0
	for _, left := range f {
		for _, right := range other {
			if matcherCount += max(len(left)+len(right), 1); matcherCount > maxMatcherCount {
				return nil, compiler.ErrQueryTooComplex.Errorf("extra_label, extra_filters[] and match[] combine to over %d matchers; send fewer", maxMatcherCount)
			}
			combined := slices.Concat(left, right)
			for _, matcher := range combined {
				matcherBytes += len(matcher.Name) + len(matcher.Value)
			}
			if matcherBytes > maxMatcherBytes {
				return nil, compiler.ErrQueryTooComplex.Errorf("extra_label, extra_filters[] and match[] combine to over %d bytes of matchers; send fewer", maxMatcherBytes)
			}
			product = append(product, combined)
		}
	}
	return product, nil
}

// Admits reports whether a series matches one of the selectors of f, or f is empty.
func (f Filter) Admits(series labels.Labels) bool {
	return len(f) == 0 || slices.ContainsFunc(f, func(matchers []*labels.Matcher) bool {
		return compiler.MatchesAll(matchers, series)
	})
}

// String returns the selectors in PromQL's syntax.
func (f Filter) String() string {
	texts := make([]string, len(f))
	for i, matchers := range f {
		texts[i] = formatMatchers(matchers)
	}
	return strings.Join(texts, " or ")
}

func formatMatchers(matchers []*labels.Matcher) string {
	texts := make([]string, len(matchers))
	for i, matcher := range matchers {
		texts[i] = compiler.EscapePrinted(matcher.String())
	}
	return "{" + strings.Join(texts, ",") + "}"
}
