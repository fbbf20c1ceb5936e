package alerting

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// affectedSteps is steps of some rules, with the rule that has the first.
type affectedSteps struct {
	first, last int64
	rule        *ruleset.Rule
	ruleIDs     map[string]bool
}

func (a *affectedSteps) addStep(rule *ruleset.Rule, time int64) {
	if a.rule == nil {
		a.ruleIDs = map[string]bool{}
	}
	if a.rule == nil || time < a.first {
		a.first, a.rule = time, rule
	}
	a.last, a.ruleIDs[rule.RuleID] = max(a.last, time), true
}

func (a *affectedSteps) formatRules() string {
	if len(a.ruleIDs) == 1 {
		return a.rule.Name
	}
	return fmt.Sprintf("%d rules, such as %s,", len(a.ruleIDs), a.rule.Name)
}

// DescribeCoverage is query.Config.DescribeCoverage. It says where the ALERTS and ALERTS_FOR_STATE that a query
// reads differ from the state that the saved samples give. That the newest pane's steps are still being written is no warning.
func (s *Service) DescribeCoverage(ctx context.Context, published topology.Published, text string, steps matrix.Steps) (warnings, infos []string, err error) {
	rules, read := s.findSelectedRules(text, steps)
	if len(rules) == 0 || published.Watermark == 0 {
		return nil, nil, nil
	}
	running := slices.DeleteFunc(slices.Clone(rules), func(rule *ruleset.Rule) bool { return rule.Until != 0 && rule.Until < published.GetSettledTime() })
	evaluated, err := s.findEvaluationMarkers(ctx, published, running)
	if err != nil {
		return nil, nil, err
	}
	held, err := s.readMarkers(ctx, published, ruleeval.HeldMetric, ruleset.TimeRange{After: published.GetSettledTime(), Through: published.Watermark})
	if err != nil {
		return nil, nil, err
	}
	corrected, err := s.readMarkers(ctx, published, ruleeval.CorrectedMetric, read)
	var missing, disproved affectedSteps
	for _, rule := range running {
		if first := findFirstMissingStep(rule, evaluated[rule.RuleID], held[rule.RuleID], published); first <= min(read.Through, published.Watermark) {
			missing.addStep(rule, first)
		}
	}
	for _, rule := range rules {
		for _, time := range corrected[rule.RuleID].Timestamps {
			disproved.addStep(rule, time)
		}
	}
	if missing.rule != nil {
		message := fmt.Sprintf("the ALERTS series of %s lack steps from %s on, which wait for samples or are not written yet", missing.formatRules(), formatTime(missing.first))
		if missing.first+missing.rule.QueryOffset.Milliseconds() > published.Watermark-topology.PaneWidth {
			infos = append(infos, message)
		} else {
			warnings = append(warnings, "the answer is incomplete: "+message)
		}
	}
	if disproved.rule != nil {
		warnings = append(warnings, fmt.Sprintf("the ALERTS series of %s have samples from %s to %s that late samples have since disproved",
			disproved.formatRules(), formatTime(disproved.first), formatTime(disproved.last)))
	}
	return warnings, infos, err
}

// findSelectedRules returns the alert rules whose series a query can read, and the times of the samples that decide its steps.
func (s *Service) findSelectedRules(text string, steps matrix.Steps) (rules []*ruleset.Rule, read ruleset.TimeRange) {
	if steps.Count == 0 || !strings.Contains(text, "ALERT") && !strings.Contains(text, model.AlertNameLabel) { // Other queries are not parsed again.
		return nil, read
	}
	tree, err := compiler.Parser().ParseExpr(text)
	if err != nil {
		return nil, read // The compiler reports the error.
	}
	inputs := listAlertInputs(tree)
	read = ruleset.TimeRange{After: math.MaxInt64, Through: math.MinInt64}
	for _, input := range inputs {
		first, last := steps.Start, steps.End()
		if input.HasTime {
			first, last = input.Time, input.Time
		}
		read = ruleset.TimeRange{After: min(read.After, first-input.WindowAge-1), Through: max(read.Through, last-input.MinAge)}
	}
	for _, rule := range s.GetRuleSet().AllRules {
		if slices.ContainsFunc(inputs, func(input compiler.Input) bool { return rule.CanHaveAlerts(input.Matchers) }) {
			rules = append(rules, rule)
		}
	}
	return rules, read
}

// listAlertInputs returns the selectors of tree that can read the series of alert rules.
func listAlertInputs(tree parser.Expr) []compiler.Input {
	return slices.DeleteFunc(compiler.ListInputs(tree, compiler.Input{}), func(input compiler.Input) bool {
		canSelect := func(name string) bool { return ruleset.CanSelectLabel(input.Matchers, model.MetricNameLabel, name) }
		return !canSelect(ruleset.AlertsMetric) && !canSelect(ruleset.ForStateMetric)
	})
}

// findFirstMissingStep returns math.MaxInt64 if a rule with those markers has written all its due steps for all alerts.
func findFirstMissingStep(rule *ruleset.Rule, evaluated *ruleeval.SavedState, held summary.Series, published topology.Published) int64 {
	first, writtenThrough := int64(math.MaxInt64), max(rule.Since, published.Watermark-ruleset.MaxBacklog)
	if evaluated != nil {
		writtenThrough = evaluated.CompleteThrough
	}
	if time, version := ruleeval.FindNextStep(rule, writtenThrough); version != nil && time+version.QueryOffset.Milliseconds() <= published.Watermark {
		first = time
	}
	if count := len(held.Values); count > 0 && held.Values[count-1] > 0 {
		first = min(first, int64(held.Values[count-1]))
	}
	return first
}

// readMarkers returns the series of a metric by the ID of their rule.
func (s *Service) readMarkers(ctx context.Context, published topology.Published, metric string, times ruleset.TimeRange) (map[string]summary.Series, error) {
	selection := ruleeval.NewSelection(published, times.After+1, ruleset.NewNameMatcher(metric), labels.MustNewMatcher(labels.MatchEqual, model.InstanceLabel, ""))
	selection.MaxTime = min(selection.MaxTime, times.Through)
	allSeries, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	byRule := map[string]summary.Series{}
	for _, series := range allSeries {
		byRule[series.Labels.Get(ruleeval.RuleLabel)] = series
	}
	return byRule, err
}

// findEvaluationMarkers reads older markers only for the rules that have no recent ones.
func (s *Service) findEvaluationMarkers(ctx context.Context, published topology.Published, rules []*ruleset.Rule) (map[string]*ruleeval.SavedState, error) {
	markers := map[string]*ruleeval.SavedState{}
	for _, age := range []int64{2 * topology.PaneWidth, topology.MaxLateness, ruleset.MaxBacklog} {
		missing := slices.DeleteFunc(slices.Clone(rules), func(rule *ruleset.Rule) bool { return markers[rule.RuleID] != nil })
		found, err := s.ReadEvaluationMarkers(ctx, published, missing, published.Watermark-age)
		if err != nil {
			return nil, err
		}
		maps.Copy(markers, found)
	}
	return markers, nil
}
