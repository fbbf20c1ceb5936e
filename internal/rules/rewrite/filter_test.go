package rewrite

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

func parseExpression(t *testing.T, text string) parser.Expr {
	tree, err := compiler.Parser().ParseExpr(text)
	require.NoError(t, err, text)
	return tree
}

func parseMatcher(t *testing.T, text string) *labels.Matcher {
	return parseExpression(t, "x{"+text+"}").(*parser.VectorSelector).LabelMatchers[0]
}

func TestFilterMovesMatchersToTheSelectors(t *testing.T) {
	for _, test := range []struct{ text, matcher, expected string }{
		{`sum by (pod) (rate(x[5m])) / on (pod) y`, `pod="a"`, `sum by (pod) (rate(x{pod="a"}[5m])) / on (pod) y{pod="a"}`},
		{`x * on (pod) group_left (node) y`, `node=~"a|b"`, `x * on (pod) group_left (node) y{node=~"a|b"}`},
		{`x * on (pod) group_left (node) y`, `container!=""`, `x{container!=""} * on (pod) group_left (node) y`},
		{`label_replace(x, "workload", "$1", "owner", "(.*)")`, `workload="a"`, `label_replace(x{owner="a"}, "workload", "$1", "owner", "(.*)")`},
		{`x * on (pod) group_left (node) topk by (pod) (1, y)`, `node="a"`, `(x * on (pod) group_left (node) topk by (pod) (1, y)) and on (node) label_replace(vector(1), "node", "a", "", "")`},
		{`label_replace(x, "kind", "a", "", "") or label_replace(y, "kind", "b", "pod", ".*")`, `kind="b"`, `label_replace(y, "kind", "b", "pod", ".*")`},
		{`sum(x) or y`, `pod="a"`, `y{pod="a"}`},
		{`topk(1, x)`, `pod="a"`, `topk(1, x) and on (pod) label_replace(vector(1), "pod", "a", "", "")`},
	} {
		require.Equal(t, test.expected, Filter(parseExpression(t, test.text), parseMatcher(t, test.matcher)).String())
	}
	require.Nil(t, Filter(parseExpression(t, `sum by (node) (x)`), parseMatcher(t, `pod="a"`)))
}

const duration = 600_000

func newReference(random *rand.Rand) *querytest.Reference {
	reference := querytest.NewReference()
	for _, write := range querytest.GenerateHistory(random, 3, duration) {
		reference.Add(write.Labels, write.Timestamp, write.Value, nil)
	}
	reference.Publish(querytest.HistoryStart + duration)
	return reference
}

// Prometheus's engine evaluates both sides.
func TestFilterSelectsTheMatchingRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	reference := newReference(random)
	matchers := []string{`service="api"`, `service!="db"`, `code=~"5..|"`, `code!~"2.*"`, `instance=~"host-[01]"`, `instance=""`, `zone="east"`, `host="1"`, `value!="1"`, `le=""`}
	generator, partialCount := querytest.Generator{Random: random, IsComparable: true}, 0
	for range 2000 {
		request := query.Request{Query: generator.GenerateVector(1 + random.IntN(3)), Start: querytest.HistoryStart, End: querytest.HistoryStart + duration, Step: 200_000}
		all, err := reference.Evaluate(t.Context(), request).Matrix()
		if err != nil {
			continue
		}
		matcher, original := parseMatcher(t, matchers[random.IntN(len(matchers))]), request.Query
		expected := slices.DeleteFunc(slices.Clone(all), func(series promql.Series) bool { return !matcher.Matches(series.Metric.Get(matcher.Name)) })
		filtered := Filter(parseExpression(t, original), matcher)
		if filtered == nil {
			require.Empty(t, expected, "%s with %s", original, matcher)
			continue
		}
		request.Query = filtered.String()
		actual, err := reference.Evaluate(t.Context(), request).Matrix()
		require.NoError(t, err, request.Query)
		require.NoError(t, querytest.CompareValues(expected, actual, 1e-12), "%s with %s is %s", original, matcher, request.Query)
		if len(expected) > 0 && len(expected) < len(all) {
			partialCount++
		}
	}
	require.Greater(t, partialCount, 100)
}

func TestListRisks(t *testing.T) {
	for text, expected := range map[string][]string{
		`sum by (a) (x) / sum by (a) (y)`:                              nil,
		`sum by (a) (x or y)`:                                          nil,
		`sum by (a, b) (x) * on (a) group_left (c) topk by (a) (1, y)`: nil,
		`sum by (a, b) (x) * on (a) group_left (c) topk by (a) (2, y)`: {`count(count by (a) (topk by (a) (2, y)) > 1)`},
		`sum by (a, b) (x) * on (a) max by (a) (y)`:                    {`count(count by (a) (sum by (a, b) (x)) > 1)`},
		`sum(x * on (a) group_left (b) y)`:                             {`count(x{b!=""})`, `count(count by (a) (y) > 1)`},
		`sum(rate({job="a"}[5m]))`:                                     {permanentRisk.Text},
		`max_over_time((x or y)[5m:])`:                                 {permanentRisk.Text},
		`max_over_time((sum(x) or sum(y))[5m:])`:                       nil,
		`max_over_time((x and y)[5m:])`:                                {`count(max_over_time((x{added!=""} and y{added!=""})[5m:]))`},
		`sum by (added) (x)`:                                           {`count(sum by (added) (x{added!=""}))`},
	} {
		recorded := Rule{Tree: parseExpression(t, text), Labels: labels.FromStrings("added", "1")}
		var texts []string
		for _, risk := range recorded.ListRisks() {
			texts = append(texts, risk.Text)
		}
		require.Equal(t, expected, texts, text)
	}
}

func TestRuleFailsOnlyWithARiskAndAlwaysWithItsProof(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	reference, generator, failureCount := newReference(random), querytest.Generator{Random: random, IsComparable: true}, 0
	proofCount := 0
	for range 3000 {
		recorded := Rule{Tree: parseExpression(t, generator.GenerateVector(1+random.IntN(3))), Labels: labels.FromStrings([]string{"code", "added"}[random.IntN(2)], "1")}
		hasRisk, isProven := false, false
		for _, risk := range recorded.ListRisks() {
			rows, err := reference.Evaluate(t.Context(), query.Request{Query: risk.Text}).Vector()
			hasRisk, isProven = hasRisk || err != nil || len(rows) > 0, isProven || err != nil
			if len(rows) > 0 && risk.Proof != "" {
				rows, _ = reference.Evaluate(t.Context(), query.Request{Query: risk.Proof}).Vector()
				isProven, proofCount = isProven || len(rows) > 0, proofCount+len(rows)
			}
		}
		if reference.Evaluate(t.Context(), query.Request{Query: recorded.FormatCount()}).Err == nil {
			require.False(t, isProven, recorded.FormatCount())
		} else {
			failureCount++
			require.True(t, hasRisk, recorded.FormatCount())
		}
	}
	require.Greater(t, failureCount, 100)
	require.Greater(t, proofCount, 10)
}

func TestFilterTakesAnInvalidLabelNameForAnAbsentLabel(t *testing.T) {
	vector := parseExpression(t, `topk(1, x)`)
	for _, name := range []string{`""`, `"\xff"`} {
		require.Equal(t, vector, Filter(vector, parseMatcher(t, name+`!="a"`)), name)
		require.Nil(t, Filter(vector, parseMatcher(t, name+`="a"`)), name)
	}
}
