package condition

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

const (
	// maxSourceSelectors is the most selectors of one metric that are tracked in place of all its series.
	maxSourceSelectors = 64
	// The interval of a series is found if it has two samples within twice its longest window and absentFor, and within these milliseconds.
	minHistory, maxHistory = 30 * 60_000, 6 * 3600_000
)

// catalog holds the conditions of one rule set, and what they share. All nodes derive the same
// sources from a set, whichever rules they evaluate, so a partition tracks each source once.
type catalog struct {
	set *ruleset.Set

	// isPrerequisite marks, by ID, the alert rules whose ALERTS any rule reads.
	isPrerequisite map[string]bool

	mutex    sync.Mutex
	prepared map[*ruleset.Rule]*preparedCondition
	// sources is keyed by getSourceKey, and groupings by getGroupingID.
	sources   map[string]*trackedSource
	groupings map[string]*grouping
}

type trackedSource struct {
	inputs.Source
	// interval is the next inputs.GapRequest.DefaultInterval.
	interval atomic.Int64
}

// preparedCondition is a condition with what it asks of the partitions.
type preparedCondition struct {
	*condition
	// scopeNames lists the labels by which a revision can be restricted.
	scopeNames []string
	// groupings is parallel to selectors.
	groupings []*grouping
	// getCertaintyPlan returns the result of newCertaintyPlan for the instance.
	getCertaintyPlan func() *certaintyPlan
}

func newCatalog(set *ruleset.Set) *catalog {
	c := &catalog{set: set, prepared: map[*ruleset.Rule]*preparedCondition{}, sources: map[string]*trackedSource{}, groupings: map[string]*grouping{}}
	c.isPrerequisite = map[string]bool{}
	for _, rule := range set.AllRules {
		for _, version := range append(slices.Clip(rule.CompiledRevisions), rule) {
			for _, input := range slices.Concat(version.Prerequisites, version.RemovedPrerequisites) {
				c.isPrerequisite[input.Rule.RuleID] = true
			}
		}
	}
	selectorsBySource := map[string][]selector{}
	for _, rule := range set.AlertsByID {
		for _, version := range append(slices.Clip(rule.CompiledRevisions), rule) {
			for _, member := range newCondition(set, version).selectors {
				selectorsBySource[member.getSourceKey()] = append(selectorsBySource[member.getSourceKey()], member)
			}
		}
	}
	for key, selectors := range selectorsBySource {
		c.sources[key] = newSource(selectors)
	}
	return c
}

func (s selector) getSourceKey() string {
	if s.metricName != "" {
		return s.metricName
	}
	return formatMatchers(s.Matchers)
}

func formatMatchers(matchers []*labels.Matcher) string {
	formatted := parser.VectorSelector{LabelMatchers: matchers}
	if name := compiler.FindMetricName(matchers); model.LegacyValidation.IsValidMetricName(name) {
		formatted.Name = name
	}
	return formatted.String()
}

// newSource returns a source with at least the series of selectors, which have one getSourceKey.
func newSource(selectors []selector) *trackedSource {
	source, byText := &trackedSource{Source: inputs.Source{History: minHistory}}, map[string][]*labels.Matcher{}
	wholeMetric := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, selectors[0].metricName)}
	for _, member := range selectors {
		matchers := member.Matchers
		if member.metricName != "" { // A partition would compile each pattern at every epoch.
			matchers = append(wholeMetric, slices.DeleteFunc(slices.Clone(matchers), func(matcher *labels.Matcher) bool {
				return matcher.Type != labels.MatchEqual || matcher.Name == model.MetricNameLabel
			})...)
		}
		byText[formatMatchers(matchers)] = matchers
		source.History, source.IsRecorded = max(source.History, min(2*(member.MaxAge-member.MinAge+member.absentFor), maxHistory)), source.IsRecorded || member.isRecorded
	}
	if len(byText) > maxSourceSelectors || byText[formatMatchers(wholeMetric)] != nil {
		byText = map[string][]*labels.Matcher{"": wholeMetric}
	}
	for _, text := range slices.Sorted(maps.Keys(byText)) {
		source.Selectors = append(source.Selectors, byText[text])
	}
	return source
}

// includesSelector reports whether source has every series that matchers, of the same metric, select.
func includesSelector(source *trackedSource, matchers []*labels.Matcher) bool {
	return source != nil && slices.ContainsFunc(source.Selectors, func(tracked []*labels.Matcher) bool {
		return !slices.ContainsFunc(tracked, func(matcher *labels.Matcher) bool {
			return matcher.Name != model.MetricNameLabel && !compiler.ContainsMatcher(matchers, matcher)
		})
	})
}

// getCondition accepts the rules of any set, since a reload can overtake an evaluation.
func (c *catalog) getCondition(rule *ruleset.Rule) *preparedCondition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.prepared[rule] == nil {
		prepared := &preparedCondition{condition: newCondition(c.set, rule)}
		prepared.scopeNames = listScopeNames(prepared.keys)
		for _, member := range prepared.selectors {
			prepared.groupings = append(prepared.groupings, c.getGrouping(member))
		}
		prepared.getCertaintyPlan = sync.OnceValue(func() *certaintyPlan { return newCertaintyPlan(c.set, rule, prepared, topology.DefaultPartitionLabel) })
		c.prepared[rule] = prepared
	}
	return c.prepared[rule]
}

// listScopeNames prefers the labels of a producer, because the samples of a scrape are late together.
func listScopeNames(keys compiler.LabelNames) []string {
	switch {
	case keys.Contains(topology.DefaultPartitionLabel):
		return []string{topology.DefaultPartitionLabel}
	case keys.IsFinite:
		return keys.Names
	case keys.Contains(model.JobLabel):
		return []string{model.JobLabel}
	}
	return nil
}

// getGrouping requires the mutex.
func (c *catalog) getGrouping(member selector) *grouping {
	id, source := member.getGroupingID(), c.sources[member.getSourceKey()]
	if !includesSelector(source, member.Matchers) {
		source = newSource([]selector{member})
	}
	if c.groupings[id] == nil {
		c.groupings[id] = newGrouping(member, source)
	}
	return c.groupings[id]
}

// isImplied reports a matcher that every series of the selector's metric passes.
func (s selector) isImplied(matcher *labels.Matcher) bool {
	return matcher.Name == model.MetricNameLabel && s.metricName != "" && matcher.Matches(s.metricName)
}

// addMatcherNames returns the sorted union of names and the labels that matchSeries reads.
func (s selector) addMatcherNames(names []string) []string {
	names = slices.Clone(names)
	for _, matcher := range s.Matchers {
		if !s.isImplied(matcher) {
			names = append(names, matcher.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// matchSeries reports whether the selector matches a series of its metric.
func (s selector) matchSeries(series labels.Labels) bool {
	return !slices.ContainsFunc(s.Matchers, func(matcher *labels.Matcher) bool {
		return !s.isImplied(matcher) && !matcher.Matches(series.Get(matcher.Name))
	})
}
