package compiler_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func describeDerivation(derivation compiler.Derivation, ok bool) string {
	if !ok {
		return "none"
	}
	var parts []string
	for _, matcher := range derivation.Filter {
		parts = append(parts, matcher.String())
	}
	if threshold := derivation.Threshold; threshold != nil {
		parts = append(parts, fmt.Sprintf("%s %g", threshold.Operator, threshold.Value))
	}
	if derivation.Regroup {
		parts = append(parts, "regroup")
	}
	if derivation.Panes > 0 {
		parts = append(parts, fmt.Sprintf("%d x %d ms", derivation.Panes, derivation.PaneWidth))
	}
	return strings.Join(parts, ", ")
}

func TestDerive(t *testing.T) {
	for _, test := range [][3]string{ // needed, maintained, derivation
		{`sum by (le) (rate(x{s=~"a|b"}[5m]))`, `sum by (le, s) (rate(x[5m]))`, `s=~"a|b", regroup`},
		{`sum(x{s=~".*"})`, `sum(x)`, ``},
		{`sum(x{s="a"})`, `sum(x)`, `none`},
		{`sum(x)`, `sum by (s) (x{s="a"})`, `none`},
		{`sum(rate(x[1m]))`, `sum(rate(x[5m]))`, `none`},
		{`sum without (s, t) (x{s!="a"})`, `sum without (t) (x)`, `s!="a", regroup`},
		{`sum by (__name__) (x)`, `sum without (t) (x)`, `none`},
		{`sum without (t) (x)`, `sum by (s) (x)`, `none`},
		{`topk(2, x{s="a"})`, `topk by (s) (5, x)`, `s="a", regroup`},
		{`topk(2, x{s="a"})`, `topk(5, x)`, `none`},
		{`topk(6, x)`, `topk(5, x)`, `none`},
		{`count(x)`, `sum(x)`, ``},
		{`sum(x)`, `count(x)`, `none`},
		{`x{s="a"} / y{s="a"} > 2`, `x / y > 1`, `s="a", > 2`},
		{`x{s="a"} / on (instance) y{s="a"}`, `x / on (instance) y`, `none`},
		{`x{s="a"} * on (instance) group_left () y`, `x * on (instance) group_left () y`, `s="a"`},
		{`x{s="a"} * on (instance) group_left (s) y`, `x * on (instance) group_left (s) y`, `none`},
		{`x unless y{s="a"}`, `x unless y`, `none`},
		{`x{s="a"} or y`, `x or y`, `none`},
		{`sum by (instance) (x{s="a"}) > 1`, `sum by (instance) (x) > 1`, `none`},
		{`x > 1`, `x`, `> 1`},
		{`x > 1`, `x >= 1`, `> 1`},
		{`x >= 1`, `x > 1`, `none`},
		{`x < 1`, `x > 0`, `none`},
		{`sum(x > 1)`, `sum(x)`, `none`},
		{`sum(sum_over_time(x[5m]))`, `sum(sum_over_time(x[15s]))`, `20 x 15000 ms`},
		{`sum(sum_over_time(x[80s]))`, `sum(sum_over_time(x[15s]))`, `none`},
		{`avg(sum_over_time(x[5m]))`, `sum(sum_over_time(x[15s]))`, `none`},
		{`avg(count_over_time(x[5m]))`, `sum(count_over_time(x[15s]))`, `none`},
		{`count(sum_over_time(x[5m]))`, `sum(sum_over_time(x[15s]))`, `none`},
		{`max(min_over_time(x[5m]))`, `max(min_over_time(x[15s]))`, `none`},
	} {
		require.Equal(t, test[2], describeDerivation(compiler.Derive(compileSummary(t, test[0]), compileSummary(t, test[1]))), "%s from %s", test[0], test[1])
	}
}

func TestCandidates(t *testing.T) {
	for text, expected := range map[string][]string{
		`sum by (le) (rate(x{s="a", t!="b"}[1m]))`: {
			`sum by (le, s) (rate(x{t!="b"}[1m]))`, `sum by (le, t) (rate(x{s="a"}[1m]))`, `sum by (le, s, t) (rate(x[1m]))`,
		},
		`x{s="a"} > 1`: {`x > 1`, `x{s="a"}`, `x`},
		`quantile_over_time_by(0.5, x{s="a"}[1m])`: {`sketch by (s) (x[1m])`, `sketch(x{s="a"}[15s])`, `sketch by (s) (x[15s])`},
		`sum(x{s="a"} / on (instance) y)`:          nil,
	} {
		plan, err := compiler.Compile(text, compiler.Options{Tenant: tenant.Anonymous})
		require.NoError(t, err)
		require.Equal(t, expected, plan.Explain().Candidates, text)
	}
}

// checkRewrite draws pairs of queries, without regard to whether the rewrite is
// valid for them. Whenever Derive accepts a pair, the needed query must get the
// bytes of a rebuild from the cells of the maintained one.
func checkRewrite(t *testing.T, generatePair func(generator querytest.Generator, pick func(...string) string) (needed, maintained string)) {
	t.Parallel()
	const duration = 12 * 60_000
	random := rand.New(rand.NewPCG(5, 6))
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 3})
	rebuilding, writes := querytest.NewCluster(t, querytest.Options{NodeCount: 1}), querytest.GenerateHistory(random, 6, duration)
	cluster.Replay(writes, querytest.HistoryStart+duration)
	rebuilding.Replay(writes, querytest.HistoryStart+duration)
	sharedCount := 0
	for range 1500 {
		neededText, maintainedText := generatePair(querytest.Generator{Random: random}, func(choices ...string) string { return choices[random.IntN(len(choices))] })
		needed, maintained := compileSummary(t, neededText), compileSummary(t, maintainedText)
		if _, ok := compiler.Derive(needed, maintained); !ok || needed.Equal(maintained) {
			continue
		}
		require.Equal(t, needed.Family(), maintained.Family())
		request := query.Request{Query: neededText, Start: querytest.HistoryStart, End: querytest.HistoryStart + duration, Step: topology.PaneWidth}
		rebuilt := querytest.FormatData(rebuilding.Engines[0].Range(t.Context(), request))
		cluster.SetMaintained(100, maintained)
		cluster.WaitWarm()
		cluster.MaintainedSteps.Store(0)
		shared := querytest.FormatData(cluster.Engines[1].Range(t.Context(), request))
		require.True(t, rebuilt == shared, "%s from %s: expected %.500s, actual %.500s", needed, maintained, rebuilt, shared)
		if cluster.MaintainedSteps.Load() > 0 && shared != "" {
			sharedCount++
		}
	}
	require.Greater(t, sharedCount, 50)
}

var liftableMatcher = regexp.MustCompile(`,(service|code|instance|zone)[=!~]+"[^"]*"`)

func TestLiftedMatchersChangeNoAnswer(t *testing.T) {
	longtest.Skip(t)
	checkRewrite(t, func(g querytest.Generator, pick func(...string) string) (string, string) {
		common := g.GenerateMatchers()
		generateOperand := func() string {
			selector := strings.Replace(g.GenerateSelector(), "}", pick("", common, common)+"}", 1)
			return fmt.Sprintf(pick("%s", "%s", "rate(%s[1m])", "sum "+g.GenerateGrouping()+" (%s)", `label_replace(%s, "service", "api", "code", "200")`), selector)
		}
		local := generateOperand()
		if g.Random.IntN(4) > 0 {
			local += " " + g.GenerateJoinOperator() + " " + generateOperand()
		}
		lifted := liftableMatcher.ReplaceAllStringFunc(local, func(matcher string) string { return pick("", "", "", "", matcher) })
		format := pick("%.0s%s", "%.0s%s", "sum %s (%s)", "max %s (%s)", "topk %s (2, %s)")
		return fmt.Sprintf(format, pick("", "by (code)"), local), fmt.Sprintf(format, pick("by (code, service)", "without ()", "without (instance)"), lifted)
	})
}

func TestRollUpsChangeNoAnswer(t *testing.T) {
	checkRewrite(t, func(g querytest.Generator, pick func(...string) string) (string, string) {
		local := pick("wide", "rate(requests_total[1m])", g.GenerateSelector())
		operator := pick("sum", "avg", "count", "min", "max", "topk", "bottomk")
		generateQuery := func() string {
			if strings.HasSuffix(operator, "k") {
				return fmt.Sprintf("%s %s (%s, %s)", operator, g.GenerateGrouping(), pick("1", "2", "3"), local)
			}
			return fmt.Sprintf("%s %s (%s)", operator, g.GenerateGrouping(), local)
		}
		return generateQuery(), generateQuery()
	})
}

func TestCountsFromSumsChangeNoAnswer(t *testing.T) {
	longtest.Skip(t)
	checkRewrite(t, func(g querytest.Generator, pick func(...string) string) (string, string) {
		local := fmt.Sprintf(pick("%s", "sum_over_time(%s[1m])", "count_over_time(%s[1m])"), g.GenerateSelector())
		return fmt.Sprintf("%s %s (%s)", pick("count", "group", "avg"), g.GenerateGrouping(), local), fmt.Sprintf("sum %s (%s)", g.GenerateGrouping(), local)
	})
}

func TestSharedThresholdsChangeNoAnswer(t *testing.T) {
	checkRewrite(t, func(_ querytest.Generator, pick func(...string) string) (string, string) {
		local := pick("load{%s}", "memory{%s} - load", "(load{%s} > 1)")
		generateThreshold := func() string {
			return pick(" > ", " >= ", " < ", " <= ", " == ", " != ") + pick("1", "2", "3", "NaN", "Inf")
		}
		return fmt.Sprintf(local, pick("", `service="api"`)) + generateThreshold(), fmt.Sprintf(local, "") + pick("", generateThreshold(), generateThreshold())
	})
}

func TestPanesChangeNoAnswer(t *testing.T) {
	checkRewrite(t, func(_ querytest.Generator, pick func(...string) string) (string, string) {
		function := pick("sum", "sum", "count", "min", "max") + "_over_time"
		format := pick("sum", "sum", "avg", "count", "min", "max") + " by (service) (" + function + "(%s))"
		format = pick(format, format, format, `quantile_over_time_by(0.9, %s, "service")`)
		metric, offset := pick("wide", "load", "orphan"), pick("", "", " offset 20s")
		return fmt.Sprintf(format, metric+pick("", `{service="db"}`)+pick("[30s]", "[1m]", "[80s]", "[5m]")+offset), fmt.Sprintf(format, metric+pick("[15s]", "[30s]", "[20s]")+offset)
	})
}

func TestCandidatesKeepTheirSelectors(t *testing.T) {
	for _, text := range []string{`max(hour({job="a"}))`, `sum({job="a"} - 1)`, `sum(year({job="a", zone="b"}) + time())`} {
		needed := compileSummary(t, text)
		require.Equal(t, needed.Family(), compileSummary(t, strings.Replace(text, `"a"`, `"c"`, 1)).Family(), text)
		for _, candidate := range compiler.Candidates(needed) {
			require.Len(t, candidate.Selectors(), 1, "%s: %s", text, candidate)
		}
	}
	// It has the shape of hour(), but for the selector.
	require.NotEqual(t, compiler.Summary{Local: `hour()`}.Family(), compiler.Summary{Local: `hour({job="a"})`}.Family())
}
