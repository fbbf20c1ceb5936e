package ruleset

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
)

// A rule can be evaluated after the alert rules that it reads, but must miss the same step of itself and of those that follow it.

// In Definition.LaterRules, laterAlertPrefix precedes the name of an alert rule, and laterSeriesPrefix a selector of its series.
const laterAlertPrefix, laterSeriesPrefix = "alert:", "series:"

var alertMetrics = []string{AlertsMetric, ForStateMetric}

// StepMatcher matches every series. It makes a selector a view, whose samples a sequenceStep can hide.
var StepMatcher = labels.MustNewMatcher(labels.MatchEqual, "__panedb_step__", "")

func HasStepMatcher(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == StepMatcher.Name })
}

// selectsAlerts is false for a selector that does not constrain the metric name.
func selectsAlerts(matchers []*labels.Matcher) bool {
	canSelect := func(name string) bool { return CanSelectLabel(matchers, model.MetricNameLabel, name) }
	return !canSelect(StateMetric) && slices.ContainsFunc(alertMetrics, canSelect)
}

// formatLaterAlert returns the element of LaterRules for an alert rule. If an earlier input has the same name, it selects the constant labels too.
func (r *Rule) formatLaterAlert(later *Rule, order *precedence) string {
	if !slices.ContainsFunc(r.Inputs, func(input *Rule) bool {
		return !input.IsRecording && input.Name == later.Name && order.precedes(input, r)
	}) {
		return laterAlertPrefix + later.Name
	}
	return later.formatLaterSeries()
}

func (r *Rule) formatLaterSeries() string {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.AlertNameLabel, r.Name)}
	for _, name := range slices.Sorted(maps.Keys(r.Labels)) {
		if text := r.Labels[name]; name != model.AlertNameLabel && name != model.MetricNameLabel && !strings.Contains(text, "{{") {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, text))
		}
	}
	return laterSeriesPrefix + FormatSelector(matchers)
}

// addLaterAlerts completes the LaterRules of a current alert rule, which lack the alert rules if a node of cluster version 2 has loaded it.
func (r *Rule) addLaterAlerts(order *precedence) {
	if r.IsRecording || r.Until != 0 || r.hasOwnLaterRules {
		return
	}
	for _, input := range r.Inputs {
		if !input.IsRecording && !order.precedes(input, r) {
			r.LaterRules = append(slices.Clip(r.LaterRules), r.formatLaterAlert(input, order))
		}
	}
	r.LaterRules = slices.Compact(slices.Sorted(slices.Values(r.LaterRules)))
}

// parseLaterAlerts returns a selector for each alert rule of LaterRules, and the names of those that have only a name.
func (r *Rule) parseLaterAlerts() (names []string, selectors [][]*labels.Matcher) {
	for _, key := range r.LaterRules {
		if name, isName := strings.CutPrefix(key, laterAlertPrefix); isName {
			names, selectors = append(names, name), append(selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.AlertNameLabel, name)})
		} else if text, isSelector := strings.CutPrefix(key, laterSeriesPrefix); isSelector {
			matchers, _ := compiler.Parser().ParseMetricSelector(text) // formatLaterAlert has printed it.
			selectors = append(selectors, matchers)
		}
	}
	return names, selectors
}

// seesStepOf reports whether a step of r reads the same step of an alert rule, directly or through recording
// rules. It uses LaterRules, and not the present order, so that a reload does not change it for a revision.
func (r *Rule) seesStepOf(input *Rule) bool {
	keys := []string{laterAlertPrefix + input.Name, input.formatLaterSeries()}
	for readers, index := []*Rule{r}, 0; index < len(readers); index++ {
		reader := readers[index]
		isLater := slices.ContainsFunc(keys, func(key string) bool {
			_, found := slices.BinarySearch(reader.LaterRules, key)
			return found
		})
		if !isLater && slices.ContainsFunc(reader.Selectors, func(matchers []*labels.Matcher) bool { return selectsAlerts(matchers) && input.CanHaveAlerts(matchers) }) {
			return input.RuleID != r.RuleID
		}
		for _, recorded := range reader.Inputs {
			if recorded.IsRecording && !reader.IsBefore(recorded) && !slices.Contains(readers, recorded) {
				readers = append(readers, recorded)
			}
		}
	}
	return false
}

// hideLaterAlerts adds offsets to the rule's selectors or, if those cannot hide exactly the same-step series, makes the rule sequential.
func (r *Rule) hideLaterAlerts() {
	names, selectors := r.parseLaterAlerts()
	if len(selectors) == 0 {
		return
	}
	if len(names) == len(selectors) {
		canSelectLater := func(matchers []*labels.Matcher) bool {
			return selectsAlerts(matchers) && slices.ContainsFunc(names, func(name string) bool { return CanSelectLabel(matchers, model.AlertNameLabel, name) })
		}
		if tree := rewrite.ExcludeCurrentValues(r.Tree, alertMetrics, model.AlertNameLabel, names, canSelectLater); tree != nil {
			r.setTree(tree)
			return
		}
	}
	r.IsSequential, r.laterAlerts = true, selectors
	r.setTree(rewrite.AddMatcherWhere(r.Tree, StepMatcher, selectsAlerts))
}

// IsLaterAlert reports whether a series is the output of one of laterAlerts.
func (r *Rule) IsLaterAlert(series labels.Labels) bool {
	return len(r.laterAlerts) > 0 && slices.Contains(alertMetrics, series.Get(model.MetricNameLabel)) && MatchesAny(r.laterAlerts, series.Get)
}
