package compiler_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query/querytest"
	"panedb/internal/tenant"
	"panedb/internal/wire"
)

// compileSummary returns the first summary of a query.
func compileSummary(t testing.TB, text string) compiler.Summary {
	t.Helper()
	plan, err := compiler.Compile(text, compiler.Options{Tenant: tenant.Anonymous})
	require.NoError(t, err)
	require.NotEmpty(t, plan.ListSummaries(), text)
	return plan.ListSummaries()[0]
}

func TestNormalForm(t *testing.T) {
	for text, expected := range map[string]string{
		`0.5 * 2 < (rate({"__name__"=~"x", b=~".*", a=~"(z|y)"}[60s]))`: `rate(x{a=~"y|z"}[1m]) > 1`,
		`x{b="2",a=~"1",b="2",c!~"3",d=~".+",e=~"",f!~".+"}`:            `x{a="1",b="2",c!="3",d!="",e="",f=""}`,
		`x{code=~"5[0-9][0-9]",host=~"b\\.c|a\\.c"}`:                    `x{code=~"5[0-9][0-9]",host=~"a\\.c|b\\.c"}`,
		`{"a.b", "c.d"="e", on="1"}`:                                    `{"c.d"="e","on"="1",__name__="a.b"}`,
		`{__name__="inf"}`:                                              `{__name__="inf"}`,
		`{__name__="x", __name__!="y"}`:                                 `{__name__!="y",__name__="x"}`,
		`rate(x[2m + 30s] offset (1m * 2))`:                             `rate(x[2m30s] offset 2m)`,
		`sum(100 * x) by (b, a, b)`:                                     `sum by (a, b) (x * 100)`,
		`sum((-2) ^ x - -y ^ 2)`:                                        `sum(((-2) ^ x) - (-(y ^ 2)))`,
		`sum(x * -0 + Inf)`:                                             `sum((x * (-0)) + Inf)`,
		`x / ignoring (b, a) group_left y`:                              `x / ignoring (a, b) group_left () y`,
		`x and ignoring () y`:                                           `x and y`,
	} {
		require.Equal(t, expected, compileSummary(t, text).String(), text)
	}
}

func TestCut(t *testing.T) {
	for _, test := range []struct {
		text     string
		level    compiler.Level
		expected string
	}{
		{text: `histogram_quantile(0.9, sum by (le) (rate(x[5m])))`, expected: `operator histogram_quantile; number 0.9; summary sum by (le) (rate(x[5m]))`},
		{text: `rate(x[1m]) * 8`, expected: `operator *; summary rate(x[1m]); number 8`},
		{text: `sum by (instance) (x) / on (instance) y > 1`, expected: `summary (sum by (instance) (x) / on (instance) y) > 1`},
		{text: `sum by (instance) (x) / on (instance) y > 1`, level: compiler.LevelSeries,
			expected: `operator >; operator / on (instance); summary sum by (instance) (x); summary y; number 1`},
		{text: `sum(rate(x[1m]))`, level: compiler.LevelRaw, expected: `operator sum; operator rate; raw-samples x[1m]`},
		{text: `sum by (job) (x) > 1`, expected: `operator >; summary sum by (job) (x); number 1`},
		{text: `x / ignoring (instance) y`, expected: `operator / ignoring (instance); summary x; summary y`},
		{text: `max(sum without (cpu) (x))`, expected: `summary max(sum without (cpu) (x))`},
		{text: `max(sum without (instance) (x))`, expected: `operator max; summary sum without (instance) (x)`},
		{text: `sum(label_replace(x, "a", "$1", "instance", "(.*)"))`, expected: `summary sum(label_replace(x, "a", "$1", "instance", "(.*)"))`},
		{text: `sum(label_replace(x, "instance", "$1", "a", "(.*)"))`,
			expected: `operator sum; operator label_replace; summary x; string "instance"; string "$1"; string "a"; string "(.*)"`},
		{text: `avg(sum_over_time(x[1m]))`, expected: `summary sum(sum_over_time(x[1m]) * 1) as average`},
		{text: `topk(1 + 2, x)`, expected: `operator topk; summary topk(3, x); number 3`},
		{text: `topk(scalar(y), x)`, expected: `operator topk; summary x; operator scalar; summary y`},
		{text: `absent_over_time(x[1m])`, expected: `operator absent_over_time; summary count(last_over_time(x[1m]))`},
		{text: `quantile_over_time_by(0.99, x[5m], "b", "a")`, expected: `summary sketch by (a, b) (x[5m]) as quantile 0.99`},
		{text: `sum(rate(x[5m] @ end()))`, expected: `shift @ end(); summary sum(rate(x[5m]))`},
		{text: `x - x offset -1m`, expected: `operator -; summary x; shift offset -1m; summary x`},
		{text: `predict_linear(x[5m] @ 10, 1)`, expected: `operator predict_linear; raw-samples x[5m] @ 10.000; number 1`},
		{text: `max_over_time(sum(x)[5m:1m])`, expected: `operator max_over_time; subquery [5m:1m]; summary sum(x)`},
		{text: `sum(view:a / x)`, expected: `operator sum; operator /; raw-samples view:a; summary x`},
	} {
		plan, err := compiler.Compile(test.text, compiler.Options{Tenant: tenant.Anonymous, Level: test.level, IsView: func(matchers []*labels.Matcher) bool { return compiler.FindMetricName(matchers) == "view:a" }})
		require.NoError(t, err)
		var lines []string
		for line := range strings.Lines(plan.Explain().String()) {
			lines = append(lines, strings.TrimSpace(line))
		}
		require.Equal(t, test.expected, strings.Join(lines, "; "), test.text)
	}
}

func TestCompileUsesPartitionLabelAndSteps(t *testing.T) {
	plan, err := compiler.Compile(`rate(x[2 * step()]) / on (host) y`, compiler.Options{Tenant: tenant.Anonymous, PartitionLabel: "host", Step: time.Minute})
	require.NoError(t, err)
	require.True(t, plan.DependsOnSteps)
	require.Equal(t, []compiler.Summary{{Tenant: tenant.Anonymous, Local: `rate(x[2m]) / on (host) y`}}, plan.ListSummaries())
}

func TestCompileRefusesInvalidText(t *testing.T) {
	for text, expected := range map[string]string{
		`sum(`:                                   "unclosed left parenthesis",
		`x[1m - 1m]`:                             "duration must be greater than 0",
		`mad_over_time(x[1m])`:                   "--enable-feature=",
		`quantile_over_time_by(time(), x[1m])`:   "must be a number",
		`quantile_over_time_by(0.5, x[1m], "")`:  "invalid label name",
		`quantile_over_time_by(0.5, x, "label")`: "expected type range vector",
	} {
		_, err := compiler.Compile(text, compiler.Options{Tenant: tenant.Anonymous})
		require.ErrorIs(t, err, compiler.ErrInvalidQuery, text)
		require.ErrorContains(t, err, expected)
	}
}

func TestMeasureTextDepth(t *testing.T) {
	for text, expected := range map[string]int{
		`x{a!="(", b=~"+"}`: 0, `a + b or c`: 2, `f(g(a), g(b))`: 2, `((a + b) * c) - d`: 5, `f(x[1m:])`: 2, `((`: 2, `))`: 0,
	} {
		require.Equal(t, expected, compiler.MeasureText(text).Depth, text)
	}
}

func TestSummaryDescribesItsSelectors(t *testing.T) {
	summary := compileSummary(t, `b{instance="2"} or a{instance=~"1|2"}`)
	require.Equal(t, []string{"a", "b"}, summary.MetricNames())
	values, pinned := summary.PinnedValues("instance")
	require.True(t, pinned)
	require.Equal(t, []string{"1", "2"}, values)
	for _, text := range []string{`a{instance="1"} or b`, `a{instance=""}`, `a{instance=~"1|"}`, `a{instance=~"1.*"}`, `a{instance!="1"}`} {
		_, pinned := compileSummary(t, text).PinnedValues("instance")
		require.False(t, pinned, text)
	}
}

// checkSummaries asserts that the summaries of a query survive the wire, and that
// their local expressions are fixed points of the normal form.
func checkSummaries(t *testing.T, text string) {
	for _, summary := range querytest.ListSummaries(text) {
		var encoder wire.Encoder
		summary.Encode(&encoder)
		decoder := wire.NewDecoder(encoder.Bytes)
		require.Equal(t, summary, compiler.DecodeSummary(decoder))
		require.NoError(t, decoder.Finish())
		_, err := summary.ParseLocal()
		require.NoError(t, err, text)
		if summary.Merge != compiler.MergeSketch {
			require.Equal(t, summary.Local, compileSummary(t, "max("+summary.Local+")").Local, text)
		}
		for _, candidate := range compiler.Candidates(summary) {
			require.Equal(t, summary.Family(), candidate.Family(), "%s, %s", summary, candidate)
		}
	}
}

func TestGeneratedSummariesAreInNormalForm(t *testing.T) {
	generator := querytest.Generator{Random: rand.New(rand.NewPCG(1, 2))}
	for range 2000 {
		checkSummaries(t, generator.GenerateQuery(3))
	}
}

func FuzzCompile(f *testing.F) {
	generator := querytest.Generator{Random: rand.New(rand.NewPCG(3, 4))}
	for range 50 {
		f.Add(generator.GenerateQuery(2))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if compiler.MeasureText(text).Depth < 100 {
			checkSummaries(t, text)
		}
	})
}

func FuzzDecodeSummary(f *testing.F) {
	var encoder wire.Encoder
	compileSummary(f, `topk without (a) (3, x)`).Encode(&encoder)
	f.Add(encoder.Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		summary := compiler.DecodeSummary(wire.NewDecoder(data))
		require.True(t, summary.Merge.IsValid())
		require.GreaterOrEqual(t, summary.K, 0)
	})
}

const benchmarkQuery = `histogram_quantile(0.99, sum by (le) (rate(request_seconds_bucket{service="api", code=~"5.."}[5m])))`

func BenchmarkCompile(b *testing.B) {
	for b.Loop() {
		compileSummary(b, benchmarkQuery)
	}
}

func BenchmarkCandidates(b *testing.B) {
	needed := compileSummary(b, benchmarkQuery)
	for b.Loop() {
		compiler.Candidates(needed)
	}
}

func BenchmarkDerive(b *testing.B) {
	needed, maintained := compileSummary(b, benchmarkQuery), compileSummary(b, `sum by (le, service, code) (rate(request_seconds_bucket[5m]))`)
	for b.Loop() {
		compiler.Derive(needed, maintained)
	}
}

func TestMetadataPartitionLabelKeepsOtherPartitionsApart(t *testing.T) {
	for text, expected := range map[string][]string{
		`max(sum by (__name__) (rate({job="a"}[5m])))`: nil,
		`max(sum by (__name__) (rate(a[5m])))`:         {`sum by (__name__) (rate(a[5m]))`},
		`rate(a[5m]) and on (__name__) rate(b[5m])`:    {`rate(a[5m])`, `rate(b[5m])`},
	} {
		plan, err := compiler.Compile(text, compiler.Options{Tenant: tenant.Anonymous, PartitionLabel: "__name__"})
		require.NoError(t, err)
		var actual []string
		for _, summary := range plan.ListSummaries() {
			actual = append(actual, summary.String())
		}
		require.Equal(t, expected, actual, text)
	}
}
