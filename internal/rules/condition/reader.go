package condition

import (
	"context"
	"slices"
	"sync"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// RecordingRules is what conditions need of the recording rules, besides the views that their queries read.
type RecordingRules interface {
	// PrefetchChecks prepares, as one batch, the rewrites of the recorded names in tasks.
	PrefetchChecks(ctx context.Context, published topology.Published, tasks []*ruleeval.Task)
	// EvaluateSequentially evaluates text at each of steps, with the points that reader may see at that step.
	EvaluateSequentially(ctx context.Context, published topology.Published, reader *ruleset.Rule, text string, steps matrix.Steps) []ruleeval.Part
	// ListRecentDeletions returns the deletions whose samples an unsettled step can have read.
	ListRecentDeletions() []ruleeval.RecentDeletion
}

// Reader reads the conditions of the alert rules of one Environment. It is safe for concurrent use.
type Reader struct {
	environment *ruleeval.Environment
	recordings  RecordingRules
	// These count the work of ReadInputs, of listing late samples, and of counting rows. Evaluations count in the caller's meter.
	InputWork, ChangeWork, CountWork work.Meter

	// maxGroups is the number of groups with a gap from which a selector overflows.
	maxGroups int

	deletedGroups deletedGroupsCache

	mutex   sync.Mutex
	catalog *catalog
}

// NewReader returns a Reader.
func NewReader(environment *ruleeval.Environment, recordings RecordingRules) *Reader {
	created := &Reader{environment: environment, recordings: recordings, maxGroups: 1 << 14}
	created.deletedGroups.results = map[deletedGroupsQuery]*deletedGroups{}
	return created
}

// getCatalog returns the catalog of the current rule set.
func (r *Reader) getCatalog() *catalog {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if set := r.environment.GetRuleSet(); r.catalog == nil || r.catalog.set != set {
		r.catalog = newCatalog(set)
	}
	return r.catalog
}

// IsPrerequisite reports whether any alert rule reads the ALERTS of a rule.
func (r *Reader) IsPrerequisite(rule *ruleset.Rule) bool {
	return r.getCatalog().isPrerequisite[rule.RuleID]
}

// FindAlertKeys returns the labels in which each row of a rule, in any of its versions, equals the alerts that it depends on.
func (r *Reader) FindAlertKeys(rule *ruleset.Rule) (keys compiler.LabelNames) {
	for _, member := range r.listAlertInputs(rule) {
		keys = keys.Intersect(member.Keys)
	}
	return keys
}

// FormatAlertSelectors returns the selectors by which rules, in any of their versions, read the series of alerts.
func (r *Reader) FormatAlertSelectors(rules ...*ruleset.Rule) (selectors []string) {
	for _, rule := range rules {
		for _, member := range r.listAlertInputs(rule) {
			selectors = append(selectors, ruleset.FormatSelector(member.Matchers))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(selectors)))
}

func (r *Reader) listAlertInputs(rule *ruleset.Rule) (listed []compiler.Input) {
	for _, version := range ruleeval.ListVersions(rule) {
		for _, member := range r.getCatalog().getCondition(version).selectors {
			if member.readsAlerts {
				listed = append(listed, member.Input)
			}
		}
	}
	return listed
}
