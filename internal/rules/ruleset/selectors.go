package ruleset

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
)

// StateMetric is ForStateMetric with RuleLabel, which tells rules of one name apart. It is in
// event time, and negative while the alert is pending only because its steps are deferred or have failed.
const StateMetric = "panedb_alert_active_since_seconds"

// The series that alert rules write.
const (
	AlertsMetric   = "ALERTS"
	ForStateMetric = "ALERTS_FOR_STATE"
)

// ListSeriesSelectors returns the selectors of the rule's expression, restricted to the rows with some labels.
func (r *Rule) ListSeriesSelectors(recorded labels.Labels) (selectors [][]*labels.Matcher, canRecord bool) {
	var restrictions []*labels.Matcher
	recorded.Range(func(label labels.Label) {
		restrictions = append(restrictions, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
	})
	if restricted := r.Recorded.Restrict(restrictions); restricted != nil {
		return parser.ExtractSelectors(restricted), true
	}
	return nil, false
}

// FormatSelector returns a text that parses again.
func FormatSelector(matchers []*labels.Matcher) string {
	return compiler.EscapePrinted((&parser.VectorSelector{LabelMatchers: matchers}).String())
}

func NewNameMatcher(metric string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric)
}

func (s *Set) FindRewriteRules(matchers []*labels.Matcher) (found []*rewrite.Rule) {
	for _, member := range s.FindRecordingRules(matchers) {
		found = append(found, member.Recorded)
	}
	return found
}

func (r *Rule) HasRecorded(set labels.Labels) bool {
	hasLabels := set.Get(model.MetricNameLabel) == r.Name
	for name, value := range r.Labels {
		hasLabels = hasLabels && set.Get(name) == value
	}
	return hasLabels
}

// CanSelectInputs is false if the labels of a recorded series contradict the matchers of all selectors of the rule.
func (r *Rule) CanSelectInputs(recorded labels.Labels) bool {
	selectors, canRecord := r.ListSeriesSelectors(recorded)
	return canRecord && (len(selectors) == 0 || slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
			return m.Type == labels.MatchEqual && !CanSelectLabel(matchers, m.Name, m.Value)
		})
	}))
}

func MatchesAny(matcherSets [][]*labels.Matcher, getValue func(name string) string) bool {
	return len(matcherSets) == 0 || slices.ContainsFunc(matcherSets, func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(getValue(m.Name)) })
	})
}

// IntersectSelectors returns the combinations of two lists of selectors, without those whose matchers contradict each other.
func IntersectSelectors(first, second [][]*labels.Matcher) (combined [][]*labels.Matcher) {
	contradicts := func(matchers, others []*labels.Matcher) bool {
		return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
			return m.Type == labels.MatchEqual && !CanSelectLabel(others, m.Name, m.Value)
		})
	}
	for _, left := range first {
		for _, right := range second {
			if !contradicts(left, right) && !contradicts(right, left) {
				combined = append(combined, slices.Concat(left, right))
			}
		}
	}
	return combined
}
