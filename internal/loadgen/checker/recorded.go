package checker

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"panedb/internal/loadgen/querymix"
)

// ruleInterval is the distance between recorded points, which lie on its multiples.
const ruleInterval = querymix.RefreshInterval

type recordingRule struct {
	expression parser.Expr
	// labels are set on every result row. They include the metric name.
	labels labels.Labels
}

// AddRecordingRules lets the checker verify queries over the names of rules, which must have no
// cycle. It recomputes the recorded points from the fleet's samples.
func (c *Checker) AddRecordingRules(rules []querymix.Rule) error {
	for _, rule := range rules {
		expression, err := parser.NewParser(parser.Options{}).ParseExpr(rule.Expr)
		if err != nil {
			return fmt.Errorf("recording rule %s: %w", rule.Record, err)
		}
		set := labels.NewBuilder(labels.FromMap(rule.Labels)).Set(model.MetricNameLabel, rule.Record).Labels()
		c.rules[rule.Record] = append(c.rules[rule.Record], recordingRule{expression, set})
	}
	return nil
}

// listRules returns the rules of a recorded name whose own labels contradict none of matchers.
func (c *Checker) listRules(name string, matchers []*labels.Matcher) []recordingRule {
	return slices.DeleteFunc(slices.Clone(c.rules[name]), func(rule recordingRule) bool {
		return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return rule.labels.Has(m.Name) && !m.Matches(rule.labels.Get(m.Name)) })
	})
}

func (c *Checker) isRuleSplitBy(rule recordingRule, name string) bool {
	return !rule.labels.Has(name) && c.isSplitBy(rule.expression, name)
}

// listInheritedMatchers returns those matchers of a recorded name that can be applied to the inputs of rule.
func (c *Checker) listInheritedMatchers(rule recordingRule, matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool {
		return !slices.Contains(c.fleet.GroupLabels, m.Name) || !c.isRuleSplitBy(rule, m.Name)
	})
}

// selectRecorded returns the matching series that rule records in the time range of hints.
func (e evaluation) selectRecorded(ctx context.Context, rule recordingRule, hints *storage.SelectHints, matchers []*labels.Matcher) ([]storage.Series, error) {
	e.step, e.inherited = ruleInterval.Milliseconds(), e.checker.listInheritedMatchers(rule, matchers)
	e.start, e.end = hints.Start+e.step-1, hints.End
	if hints.Range == 0 {
		e.start = hints.Start + lookback.Milliseconds() - 1 // The first step of the selector.
	}
	e.start -= e.start % e.step
	if e.start > e.end {
		return nil, nil
	}
	rows, err := e.evaluateExpression(ctx, rule.expression)
	var series []storage.Series
	for _, row := range rows {
		builder := labels.NewBuilder(row.Metric)
		rule.labels.Range(func(l labels.Label) { builder.Set(l.Name, l.Value) })
		set := builder.Labels()
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(set.Get(m.Name)) }) {
			series = append(series, promql.NewStorageSeries(promql.Series{Metric: set, Floats: insertStaleMarkers(row.Floats, e.step)}))
		}
	}
	return series, err
}

// insertStaleMarkers ends each run of points that are step apart with a stale marker.
func insertStaleMarkers(points []promql.FPoint, step int64) []promql.FPoint {
	marked := make([]promql.FPoint, 0, len(points)+1)
	for i, p := range points {
		marked = append(marked, p)
		if i == len(points)-1 || points[i+1].T != p.T+step {
			marked = append(marked, promql.FPoint{T: p.T + step, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	return marked
}
