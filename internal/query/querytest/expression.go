package querytest

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// Generator writes random PromQL over the metrics of GenerateHistory.
type Generator struct {
	Random *rand.Rand
	// IsComparable leaves out what Prometheus does not compute reproducibly: top-k,
	// whose ties it breaks at random, and operators that would amplify the
	// rounding errors of its averages and deviations.
	IsComparable bool
	// IsExtreme adds what is valid but unusual: selectors with no metric name, comments, escapes,
	// parameters that vary, and durations from 1 ms to 290 years.
	IsExtreme bool
}

// isUnusual is true for about one in count choices of an extreme Generator.
func (g Generator) isUnusual(count int) bool { return g.IsExtreme && g.Random.IntN(count) == 0 }

// GenerateDuration returns a duration from 1 ms to 290 years.
func (g Generator) GenerateDuration() string {
	return g.pick("1ms", "7ms", "100ms", "1s", "4s", "15s", "1m", "5m", "1h", "17h", "1d", "30d", "45d", "397d", "10y", "50y", "290y")
}

func (g Generator) pick(choices ...string) string { return pick(g.Random, choices...) }

// GenerateQuery returns a vector or scalar expression of at most that depth.
func (g Generator) GenerateQuery(depth int) string {
	switch g.Random.IntN(12) {
	case 0:
		return g.generateScalar(depth)
	case 1:
		return fmt.Sprintf("%s %s (%s)", g.pick("avg", "avg", "stddev", "stdvar"), g.GenerateGrouping(), g.GenerateVector(depth-1))
	case 2:
		return fmt.Sprintf("avg_over_time(%s)", g.GenerateRangeVector(depth))
	}
	return g.GenerateVector(depth)
}

// GenerateVector returns a vector expression of at most that depth.
func (g Generator) GenerateVector(depth int) string {
	if depth <= 0 {
		if g.Random.IntN(2) == 0 {
			return g.GenerateSelector() + g.generateModifiers()
		}
		return g.generateRangeFunction(0)
	}
	input := g.GenerateVector(depth - 1 - g.Random.IntN(2))
	if g.isUnusual(6) {
		return fmt.Sprintf(g.pick("hour(%s)", "max(day_of_week(%s))", "sum(year(%s))", "# a comment )\n%s # another\n", "round(%s, time())",
			`label_replace(%s, "\ufffd", "\ufffd$1", "instance", "(.*)")`, `label_join(%s, "__name__", "", "service", "instance")`), input)
	}
	switch g.Random.IntN(14) {
	case 0, 1, 2:
		return g.generateAggregation(input)
	case 3, 4, 5:
		return fmt.Sprintf("(%s) %s (%s)", input, g.GenerateJoinOperator(), g.GenerateVector(depth-1-g.Random.IntN(2)))
	case 6, 7:
		return fmt.Sprintf("(%s) %s (%s)", input, g.generateOperator(), g.generateScalar(depth-1))
	case 8:
		return fmt.Sprintf("(%s) %s (%s)", g.generateScalar(depth-1), g.generateOperator(), input)
	case 9:
		return g.generateRangeFunction(depth)
	case 10:
		buckets := g.pick("latency_bucket", "rate(latency_bucket[2m])", "sum by (le, service) (rate(latency_bucket[1m]))", "sum by (le) (increase(latency_bucket[5m]))")
		return fmt.Sprintf("histogram_quantile(%s, %s)", g.pick("0.5", "0.99", "0", "1", "2", "time() % 60 / 60"), buckets)
	}
	return fmt.Sprintf(g.pick(
		"abs(%s)", "ceil(%s)", "round(%s, 0.5)", "sqrt(%s)", "ln(%s)", "sgn(%s)", "-(%s)", "+(%s)", "clamp(%s, 1, 4)", "clamp(%s, 4, 1)",
		"clamp_min(%s, time() %% 7)", "timestamp(%s)", "absent(%s)", "sort(%s)", "sort_desc(%s)", "(%s) or vector(1)", "minute(timestamp(%s))",
		`label_replace(%s, "code", "${1}xx", "code", "(.).*")`, `label_replace(%s, "instance", "$1", "service", "(api|db)")`,
		`label_replace(%s, "host", "$1", "instance", "host-(.*)")`, `label_replace(%s, "instance", "", "code", "500")`,
		`label_replace(%s, "service", "all", "", "")`, `label_join(%s, "key", "/", "service", "code")`,
	), input)
}

func (g Generator) generateAggregation(input string) string {
	operators := []string{"sum %s (", "sum %s (", "count %s (", "min %s (", "max %s (", "group %s (", "quantile %s (0.3, ", `count_values %s ("value", `}
	if !g.IsComparable {
		operators = append(operators, "avg %s (", "stddev %s (", "topk %s (2, ", "bottomk %s (1, ", "topk %s (time() %% 4, ")
	}
	return fmt.Sprintf(g.pick(operators...), g.GenerateGrouping()) + input + ")"
}

// GenerateGrouping returns a by or without clause, or "".
func (g Generator) GenerateGrouping() string {
	return g.pick("", "by (service)", "by (instance)", "by (instance)", "by (instance, service)", "by (code, service)", "by (instance, code)",
		"by (__name__)", "without (code)", "without (code)", "without (instance)", "without (instance, service)", "without ()")
}

func (g Generator) generateOperator() string {
	return g.pick("+", "-", "*", "/", "%", "^", "atan2", ">", ">", "<", ">=", "<=", "==", "!=", "> bool", "== bool")
}

// GenerateJoinOperator returns a vector-vector operator with its matching.
func (g Generator) GenerateJoinOperator() string {
	matching := g.pick("", "", "", "on (instance)", "on (instance)", "on (instance, code)", "on (instance, service)", "on (service)", "on ()",
		"ignoring (code)", "ignoring (code)", "ignoring (service)", "ignoring (instance)")
	switch g.Random.IntN(5) {
	case 0, 1:
		return g.pick("and ", "or ", "unless ") + matching
	case 2:
		if matching != "" {
			matching += g.pick(" group_left ()", " group_left ()", " group_right ()", " group_left (zone)", " group_right (zone)")
		}
	}
	return g.generateOperator() + " " + matching
}

// GenerateSelector returns an instant selector with no modifier.
func (g Generator) GenerateSelector() string {
	if g.isUnusual(3) {
		return fmt.Sprintf("{%s%s}", g.pick(`service="api"`, `zone=~".+"`, `code!=""`, `instance="host-1",le="2"`, "code=~ # a comment\n`5.*`", `zone=~"east|\ufffd"`), g.GenerateMatchers())
	}
	name := g.pick("requests_total", "requests_total", "requests_total", "errors_total", "errors_total", "load", "load", "load", "memory", "memory", "host_info")
	if g.Random.IntN(10) == 0 {
		name = g.pick("orphan", "orphan_total", "unknown", "load|memory", "load|orphan", "requests_total|host_.*")
	}
	if !g.IsComparable && g.Random.IntN(10) == 0 {
		name = "wide"
	}
	return fmt.Sprintf(`{__name__=~"%s"%s}`, name, g.GenerateMatchers())
}

// GenerateMatchers returns up to two matchers, each preceded by a comma.
func (g Generator) GenerateMatchers() string {
	var text strings.Builder
	for range pick(g.Random, 0, 0, 1, 1, 2) {
		text.WriteString(g.pick(`,service="api"`, `,service="api"`, `,service!="db"`, `,service=~"web|api"`, `,service=~".*"`, `,code!~"4.."`,
			`,code=~"5..|"`, `,code!="200"`, `,instance="host-0"`, `,instance=~"host-(1|3|0)"`, `,instance=~".+"`, `,zone=""`, `,zone!="east"`))
	}
	return text.String()
}

func (g Generator) generateModifiers() string {
	if g.isUnusual(6) {
		return g.pick(" offset "+g.GenerateDuration(), " offset -"+g.GenerateDuration(), " @ 0", " @ -9e15", " @ 9e15", " @ end() offset 290y")
	}
	if g.Random.IntN(5) > 0 {
		return ""
	}
	return g.pick(" offset 1m", " offset 37s", " offset -45s", " @ start()", " @ end()", fmt.Sprintf(" @ %d", HistoryStart/1000+400))
}

// GenerateRangeVector returns a range selector or a subquery.
func (g Generator) GenerateRangeVector(depth int) string {
	if g.isUnusual(2) {
		if depth > 0 && g.Random.IntN(3) > 0 {
			return fmt.Sprintf("(%s)[%s:%s]%s", g.GenerateVector(depth-1), g.GenerateDuration(), g.GenerateDuration(), g.generateModifiers())
		}
		return fmt.Sprintf("%s[%s]%s", g.GenerateSelector(), g.GenerateDuration(), g.generateModifiers())
	}
	if depth > 0 && g.Random.IntN(2) == 0 {
		return fmt.Sprintf("(%s)[%s]%s", g.GenerateVector(depth-1), g.pick("2m:15s", "3m:", "100s:7s", "10s:30s"), g.generateModifiers())
	}
	return fmt.Sprintf("%s[%s]%s", g.GenerateSelector(), g.pick("15s", "45s", "1m", "80s", "5m", "11m"), g.generateModifiers())
}

func (g Generator) generateRangeFunction(depth int) string {
	functions := []string{
		"rate(%s)", "rate(%s)", "rate(%s)", "increase(%s)", "irate(%s)", "delta(%s)", "idelta(%s)", "deriv(%s)", "predict_linear(%s, 600)",
		"changes(%s)", "resets(%s)", "count_over_time(%s)", "min_over_time(%s)", "max_over_time(%s)", "first_over_time(%s)", "last_over_time(%s)",
		"present_over_time(%s)", "absent_over_time(%s)", "quantile_over_time(0.9, %s)", "stddev_over_time(%s)", "stdvar_over_time(%s)",
		"sum_over_time(%s) * 1",
	}
	if !g.IsComparable {
		functions = append(functions, "sum_over_time(%s)", "sum_over_time(%s)", "avg_over_time(%s)", `quantile_over_time_by(0.9, %s, "service")`)
	}
	if g.isUnusual(3) {
		functions = []string{
			"predict_linear(%s, 86400 - time() %% 86400)", "quantile_over_time(time() > bool 0, %s)", "quantile_over_time_by(0.5, %s)",
			"sum(sum_over_time(%s))", "max by (service) (max_over_time(%s))", "sum(count_over_time(%s))",
		}
	}
	return fmt.Sprintf(g.pick(functions...), g.GenerateRangeVector(depth))
}

func (g Generator) generateScalar(depth int) string {
	if depth > 0 && g.Random.IntN(4) == 0 {
		return fmt.Sprintf("scalar(%s(%s))", g.pick("max", "count", ""), g.GenerateVector(depth-1))
	}
	return g.pick("0", "1", "1", "2", "-3", "0.5", "2 * 50", "NaN", "Inf", "time() % 5", "pi()", "1 > bool 0")
}
