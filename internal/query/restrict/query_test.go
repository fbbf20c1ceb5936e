package restrict

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
)

func FuzzEverySelectorIsRestricted(f *testing.F) {
	for _, text := range []string{
		"x # {\n{a='}'} offset 1m", `topk(scalar(y), rate({"x"}[1m] @ 1))`, `absent(x) or on (a) timestamp((y offset -(1m * 2)))`, `sum(x) by (a)[5m:] @ end()`, `-x ^ y offset step()`,
	} {
		f.Add(text)
	}
	newSelector := func(name string) []*labels.Matcher {
		return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, name, "admitted")}
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, filter := range []Filter{{newSelector("a")}, {newSelector("a"), newSelector("__name__")}} {
			restricted, err := filter.ApplyToQuery(text, 1<<16)
			if err != nil && !errors.Is(err, ErrRoundsTwice) {
				continue
			}
			root, err := compiler.Parser().ParseExpr(restricted)
			require.NoError(t, err, restricted)
			for _, matchers := range parser.ExtractSelectors(root) {
				require.True(t, slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return matcher.Value == "admitted" }), restricted)
			}
		}
	})
}

func TestProductOfFiltersHasBoundedText(t *testing.T) {
	long := Filter{{labels.MustNewMatcher(labels.MatchEqual, "instance", strings.Repeat("a", 1<<20))}}
	selectors := slices.Repeat(Filter{{labels.MustNewMatcher(labels.MatchEqual, "job", "api")}}, 20)
	_, err := long.Intersect(selectors[:10])
	require.NoError(t, err)
	_, err = long.Intersect(selectors)
	require.ErrorIs(t, err, compiler.ErrQueryTooComplex)
}

func TestLongEqualitiesAreNotCompiled(t *testing.T) {
	long := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "query", strings.Repeat("a.", 1<<16))}
	merged := NewFilter(Filter{long, {labels.MustNewMatcher(labels.MatchEqual, "query", "b")}})
	require.Len(t, merged, 1)
	require.Less(t, compiler.EstimatePatternBytes(merged[0][0].Value), int64(1<<20))

	mixed := Filter{long, {labels.MustNewMatcher(labels.MatchRegexp, "query", "b+")}}
	require.Less(t, testing.AllocsPerRun(1, func() { merged = NewFilter(mixed) }), 50.0)
	require.Len(t, merged, 1)
	for value, expected := range map[string]bool{long[0].Value: true, "bb": true, "ab": false, "": false} {
		require.Equal(t, expected, merged[0][0].Matches(value))
	}
}

func TestUnionAfterAGroupModifierIsNoLabelList(t *testing.T) {
	filter := Filter{{labels.MustNewMatcher(labels.MatchEqual, "a", "1")}, {labels.MustNewMatcher(labels.MatchEqual, "b", "2")}}
	for _, modifier := range []string{"group_left", "GROUP_RIGHT # (\n", "group_left()", "group_left(group_right)"} {
		for _, operand := range []string{"y", "rate(y[1m]) ^ 2", "-y", "sum(y)"} {
			restricted, err := filter.ApplyToQuery("x / on (group_left) "+modifier+" "+operand, 1<<16)
			require.NoError(t, err)
			root, err := compiler.Parser().ParseExpr(restricted)
			require.NoError(t, err, restricted)
			require.Len(t, parser.ExtractSelectors(root.(*parser.BinaryExpr).RHS), 2, restricted)
		}
	}
}

func TestUnionRepeatsAllModifiersOfASelector(t *testing.T) {
	filter := Filter{{labels.MustNewMatcher(labels.MatchEqual, "a", "1")}, {labels.MustNewMatcher(labels.MatchEqual, "b", "2")}}
	formatQuery := func(text string) string {
		root, err := compiler.Parser().ParseExpr(text)
		require.NoError(t, err, text)
		return compiler.FormatExpression(root)
	}
	for _, modifiers := range []string{
		"", "smoothed", "# )\n anchored", "offset (30s * 2)", "offset ((1m)) smoothed", "smoothed offset 1m", "offset (0s)", "offset -(1m)", "offset step()",
		"@ end() smoothed", "offset (1m) @ 1", "@ 1 offset (1m + (2m))",
	} {
		for _, context := range []string{"%s", "sum(%s)", "-(%s) * 2", "%s > bool 1", "max_over_time((%s)[5m:])", "topk(1, %s # end\n)"} {
			for _, read := range []string{"x%s " + modifiers, "timestamp(x%s " + modifiers + ")"} {
				actual, err := filter.ApplyToQuery(fmt.Sprintf(context, fmt.Sprintf(read, "")), 1<<16)
				require.NoError(t, err)
				union := "(" + fmt.Sprintf(read, `{a="1"}`) + " or " + fmt.Sprintf(read, `{b="2"}`) + ")"
				require.Equal(t, formatQuery(fmt.Sprintf(context, union)), formatQuery(actual))
			}
		}
	}
}
