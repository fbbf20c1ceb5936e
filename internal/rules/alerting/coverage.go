package alerting

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/alertseries"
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
	held, err := alertseries.ReadMarkers(ctx, s.Environment, published, ruleeval.HeldMetric, ruleset.TimeRange{After: published.GetSettledTime(), Through: published.Watermark})
	if err != nil {
		return nil, nil, err
	}
	// The correction of the step at the watermark is saved after it.
	corrected, err := alertseries.ReadMarkers(ctx, s.Environment, published, ruleeval.CorrectedMetric, ruleset.TimeRange{After: published.Watermark - 1, Through: published.Watermark})
	var missing affectedSteps
	for _, rule := range running {
		if first := findFirstMissingStep(rule, evaluated[rule.RuleID], held[rule.RuleID], published); first <= min(read.Through, published.Watermark) {
			missing.addStep(rule, first)
		}
	}
	for _, rule := range rules {
		if len(corrected[rule.RuleID].Timestamps) > 0 && read.Through >= published.Watermark {
			missing.addStep(rule, published.Watermark)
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
	return warnings, infos, err
}

// findSelectedRules returns the alert rules whose series a query can read, itself or through recorded names, and the times of the samples that decide its steps.
func (s *Service) findSelectedRules(text string, steps matrix.Steps) (rules []*ruleset.Rule, read ruleset.TimeRange) {
	set, isRecorded := s.GetRuleSet(), map[*ruleset.Rule]bool{}
	inputs := slices.DeleteFunc(alertseries.ListSelectors(text, set.AlertRecordingNames...), func(input compiler.Input) bool {
		readsAlerts := ruleset.CanSelectAlerts(input.Matchers)
		for _, recorder := range set.FindRecordingRules(input.Matchers) {
			for _, prerequisite := range recorder.Prerequisites {
				isRecorded[prerequisite.Rule], readsAlerts = true, true
			}
		}
		return !readsAlerts
	})
	if steps.Count == 0 || len(inputs) == 0 {
		return nil, read
	}
	read = ruleset.TimeRange{After: math.MaxInt64, Through: math.MinInt64}
	for _, input := range inputs {
		first, last := steps.Start, steps.End()
		if input.HasTime {
			first, last = input.Time, input.Time
		}
		read = ruleset.TimeRange{After: min(read.After, first-input.WindowAge-1), Through: max(read.Through, last-input.MinAge)}
	}
	for _, rule := range set.AllRules {
		isSelected := func(input compiler.Input) bool {
			return ruleset.CanSelectAlerts(input.Matchers) && rule.CanHaveAlerts(input.Matchers)
		}
		if isRecorded[rule] || slices.ContainsFunc(inputs, isSelected) {
			rules = append(rules, rule)
		}
	}
	return rules, read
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
