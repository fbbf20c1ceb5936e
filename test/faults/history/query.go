package history

import (
	"cmp"
	"fmt"
	"strings"
)

// All, as a Query's Service or Shard, selects every value of that label.
const All = -1

// partLabel tells the rows of the witnesses (a metric name) from those of the expression.
const (
	partLabel      = "part"
	expressionPart = "expression"
)

// Expression is PromQL under test, in which $left and $right stand for selectors, and $host for
// the series of $left on one host.
type Expression struct {
	Text string
	// Window is how far back the expression reads, in milliseconds.
	Window int64
	// SumBy, if set, wraps Text in `sum by (SumBy)`. The checker computes that sum
	// itself, because Prometheus's is not exact.
	SumBy string
	// TopCount, if set, wraps Text in `topk`. The checker ranks too, because Prometheus breaks ties in any order.
	TopCount int
	// Recorded, if set, is sent in place of Text. It reads $recorded, $rates or another output of the rules,
	// and equals Text on the pane grid.
	Recorded string
	// Quantile, if not 0, means that Text pools the samples of $left by service, and is approximate.
	Quantile float64
}

// Expressions are the expressions under test. Records refer to them by index. The first is empty.
var Expressions = []Expression{
	{},
	{Text: `sum by (service) (count_over_time($left[15s]))`, Window: 15_000},
	{Text: `sum by (service) (sum_over_time($left[15s])) / sum by (service) (count_over_time($right[15s]))`, Window: 15_000},
	{Text: `max by (service) (max_over_time($left[15s]))`, Window: 15_000},
	{Text: `sum_over_time($left[15s]) > on (instance, host, pod, shard) sum_over_time($right[15s])`, Window: 15_000},
	{Text: `rate($left[1m])`, Window: 60_000, SumBy: "service"},
	{Text: `increase($right[80s])`, Window: 80_000, SumBy: "shard"},
	{Text: `rate($left[1m]) / on (instance, host, pod, shard) sum_over_time($right[1m])`, Window: 60_000, SumBy: "service"},
	{Text: `min by (shard) (min_over_time($right[30s]))`, Window: 30_000},
	{Text: `max by (service) (rate($right[45s]))`, Window: 45_000},
	{Text: `sum by (service, shard) (sum_over_time($left[2m]))`, Window: 120_000},
	// The outer sum makes the result independent of how ties are broken.
	{Text: `sum(topk(3, sum_over_time($left[30s])))`, Window: 30_000},
	{Text: `sum by (service) (bottomk by (service) (2, max_over_time($right[1m])))`, Window: 60_000},
	{Text: `count by (service) ($left > 4096)`, Window: 300_000},
	{Text: `count(count_over_time($left[15s]) unless on (instance) (count_over_time($right[15s]) == 3))`, Window: 15_000},
	{
		Text: `sum by (service, shard) (sum_over_time($left[15s]))`, Window: 15_000,
		Recorded: `sum by (service, shard) (sum_over_time($recorded[15s]))`,
	},
	{Text: `rate($left[5m])`, Window: 300_000, SumBy: "service"},
	{Text: `irate($right[1m])`, Window: 60_000, SumBy: "shard"},
	{Text: `rate($host[5m])`, Window: 300_000},
	{Text: `$host`, Window: 300_000},
	{Text: `avg by (service) (sum_over_time($left[15s] offset 1m))`, Window: 75_000},
	{Text: `quantile by (service) (0.5, max_over_time($right[30s]))`, Window: 30_000},
	{Text: `max_over_time(sum by (service) (count_over_time($left[15s]))[2m:30s])`, Window: 135_000},
	{Text: `quantile_over_time_by(0.9, $left[1m], "service")`, Window: 60_000, Quantile: 0.9},
	{
		Text:     `vector(0) > 0`,
		Recorded: `changes(ALERTS_FOR_STATE{alertname="FaultAlwaysActive"}[10m]) > 0`,
	},
	{Text: `rate($left[1m])`, Window: 60_000, TopCount: 5},
	{Text: `count_over_time($right[30s])`, Window: 30_000, TopCount: 3},
	{Text: `quantile(0.9, rate($right[1m]))`, Window: 60_000},
	{Text: `rate($left[1m]) * on (instance, host, shard) group_left () max by (instance, host, shard) (count_over_time($right[30s]))`, Window: 60_000, SumBy: "service"},
	{Text: `sum_over_time($left[30s]) / on (service) group_left () sum by (service) (sum_over_time($right[30s]))`, Window: 30_000, TopCount: 4},
	{Text: `rate($left[1m])`, Window: 60_000, SumBy: "service", Recorded: `$rates`},
	{Text: `rate($left[1m])`, Window: 60_000, TopCount: 3, Recorded: `1 * $rates`},
	// These joins span partitions, so their left rows have trimmed labels.
	{Text: `rate($left[1m]) / on (service) group_left () max by (service) (max_over_time($right[30s]))`, Window: 60_000, SumBy: "pod"},
	{Text: `max by (shard) (increase($left[45s]) and on (service, pod) (max_over_time($right[15s]) > 1e12))`, Window: 45_000},
	{Text: `max by (service) (sum_over_time($right[10m]))`, Window: 600_000},
	{Text: `min by (service) (timestamp($left))`, Window: 300_000},
}

// Kind selects what a Query sends.
type Kind uint8

// The kinds of query.
const (
	// Witnessed is the union of the witnesses and the expression.
	Witnessed Kind = iota
	// Bare is the expression alone, as a dashboard sends it, with any step.
	Bare
	// Series lists the series of $left from Start to End.
	Series
)

// Query is one request. Times are Unix milliseconds.
type Query struct {
	Kind           Kind `json:",omitempty"`
	Expression     int
	Service, Shard int
	// HasHistograms adds the witness of the native histograms. Service and Shard must be 0.
	HasHistograms bool `json:",omitempty"`
	// Step is 0, which means WitnessWidth, unless the query is Bare.
	Step int64 `json:",omitempty"`
	// A range query has the steps Start, Start+Step and so on up to End. If Start is 0, the
	// query is an instant query at End, or with no time if End is 0 too.
	Start, End int64
	// MinWatermark is the parameter min_watermark, or 0.
	MinWatermark int64 `json:",omitempty"`
	// Backup, if not 0, is the number of the backup from which the queried cluster was restored.
	Backup int `json:",omitempty"`
}

// GetStep returns the step of a range query.
func (q Query) GetStep() int64 { return cmp.Or(q.Step, WitnessWidth) }

// listMetrics returns the names of the metrics that the query has witnesses of.
func (q Query) listMetrics() []string {
	if q.HasHistograms {
		return metricNames[:]
	}
	return metricNames[:histogramMetric]
}

func (l Layout) formatSelector(query Query, metricName string, matchers ...string) string {
	selector := metricName + "{" + strings.Join(append(matchers, fmt.Sprintf(`job=%q`, l.Run)), ",")
	if query.Service != All {
		selector += fmt.Sprintf(`,service="%d"`, query.Service)
	}
	if query.Shard != All {
		selector += fmt.Sprintf(`,shard="%d"`, query.Shard)
	}
	return selector + "}"
}

func (l Layout) expandSelectors(query Query, text string) string {
	return strings.NewReplacer(
		"$left", l.formatSelector(query, metricNames[0]),
		"$right", l.formatSelector(query, metricNames[1]),
		"$host", l.formatSelector(query, metricNames[0], fmt.Sprintf(`instance="host-%d"`, max(query.Service, 0)*HostsPerService)),
		"$recorded", l.formatSelector(query, recordedName),
		"$rates", l.formatSelector(query, recordedRateName),
	).Replace(text)
}

// FormatQuery returns the PromQL of a query.
func (l Layout) FormatQuery(query Query) string {
	expression := Expressions[query.Expression]
	text := l.expandSelectors(query, cmp.Or(expression.Recorded, expression.Text))
	if expression.SumBy != "" {
		text = fmt.Sprintf(`sum by (%s) (%s)`, expression.SumBy, text)
	}
	if expression.TopCount != 0 {
		text = fmt.Sprintf(`topk(%d, %s)`, expression.TopCount, text)
	}
	switch query.Kind {
	case Bare:
		return text
	case Series:
		return l.formatSelector(query, metricNames[0])
	}
	var parts []string
	addPart := func(name, text string) {
		parts = append(parts, fmt.Sprintf(`label_replace(%s, %q, %q, "", "")`, text, partLabel, name))
	}
	for metric, name := range query.listMetrics() {
		witness := fmt.Sprintf(`sum by (service, shard) (sum_over_time(%s[15s]))`, l.formatSelector(query, name))
		if metric == histogramMetric {
			witness = "histogram_count(" + witness + ")"
		}
		addPart(name, witness)
	}
	if text != "" {
		addPart(expressionPart, text)
	}
	return strings.Join(parts, " or ")
}

// listSteps returns the times at which an answer with this watermark is evaluated.
func (q Query) listSteps(watermark int64) []int64 {
	if q.Start == 0 {
		if q.End == 0 {
			return []int64{watermark}
		}
		return []int64{min(q.End, watermark)}
	}
	var steps []int64
	for time := q.Start; time <= min(q.End, watermark); time += q.GetStep() {
		steps = append(steps, time)
	}
	return steps
}

// getBounds returns the half-open range of the values that a Service or Shard selects.
func getBounds(selected, count int) (first, end int) {
	if selected == All {
		return 0, count
	}
	return selected, selected + 1
}
