package rules

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/semaphore"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
	"panedb/internal/topology"
)

// rangeDependencePattern matches the parts of a formatted expression that refer to the range of its query.
var rangeDependencePattern = regexp.MustCompile(`\b(start|end|range|step)\(\)`)

// rule is a Definition with what follows from it. It is immutable once its ruleSet is built.
type rule struct {
	Definition
	dependencies
	replacements
	// id of an alert rule stays the same across reloads while matchAlertRules finds its successor.
	id string
	// index is the rule's position in the document.
	index int
	// query is the expression in Prometheus's formatting.
	query string
	// text is what an evaluation runs: query, without the points of its step that the rule must not see.
	text string
	tree parser.Expr
	// interval is the distance between evaluation times, in milliseconds.
	interval int64
	// shardKey selects the evaluating node. Rules over one metric share it, and
	// so do the recording rules of one name.
	shardKey  string
	selectors [][]*labels.Matcher
	// dependsOnRange reports @ start() and its like, which need one query per step.
	dependsOnRange bool

	// revisions holds the earlier definitions of an alert rule, oldest first. Each has its Revision.ReplacedAt in replacedAt.
	revisions  []*rule
	replacedAt int64

	// recorded is nil for an alert rule.
	recorded *rewrite.Rule
	// successor is the rule of the same name that has replaced an ended recording rule, or nil.
	successor *rule
	// pointDelay is how far, in milliseconds, the points of a recording rule end before the watermark. It hides none through delayedAfter.
	pointDelay, delayedAfter int64
	// frozen holds what deletions hide of its computed samples, none of them after frozenThrough.
	frozen        []frozenRange
	frozenThrough int64
	// retained holds the deleted samples that its steps still read, the oldest deletion first.
	retained []retainedSamples
	// pointsKey is Definition.getPointsKey.
	pointsKey string
	// writtenLabels is the result of recorded.ListWrittenLabels.
	writtenLabels []string
	// getRisks returns the result of recorded.ListRisks and, in a cluster with OTLP deltas, of listDeltaRisks.
	getRisks func() []rewrite.Risk
	// getMaxInputAge returns how long before a step, in milliseconds, the selectors of a recording rule read samples.
	getMaxInputAge func() int64

	// Alert rules with equal sharingKey differ at most in bound, their final comparison, which may be nil.
	sharingKey string
	bound      *compiler.Threshold
	// alertLabelTemplates is Labels and the alert's name. hasVolatileLabels reports
	// that their output can change while the labels of a row do not.
	alertLabelTemplates map[string]string
	hasVolatileLabels   bool
	// isCountPushedDown is false if counting the result gathers as many rows as evaluating it.
	isCountPushedDown func() bool
	// hasProducerLabels reports that a row of the result can have a job or an instance.
	hasProducerLabels bool
}

// ruleSet is one version of the cluster's rules. It is immutable, but for hasEpoch.
type ruleSet struct {
	document
	// version increases with each rule set that this node installs.
	version uint64
	// hasEpoch reports that an epoch has been opened and published since then. epochWaits lets one query ask for it.
	hasEpoch   atomic.Bool
	epochWaits *semaphore.Weighted
	// allRules is parallel to document.Rules. rules holds the current ones, in file order.
	allRules, rules []*rule
	// alertsByID holds the current and the ended alert rules.
	alertsByID map[string]*rule
	// recordings holds the current and the ended recording rules, by name. recordedNames is its sorted keys.
	recordings    map[string]*recording
	recordedNames []string
	// shardCosts holds the estimated cost of each shard key.
	shardCosts          map[string]int
	hasApproximateRules bool
	// deletionEpoch is the greatest deletionRecord.Epoch. retainingDeletionCount counts the records with Inputs.
	deletionEpoch          uint64
	retainingDeletionCount int
	// provisionalRecords is keyed by retainedSamples.provisionalID.
	provisionalRecords map[uint64]bool
}

// recording is the rules that record one metric name.
type recording struct {
	name  string
	rules []*rule
	// since is the least Since of rules.
	since int64
}

func newRuleSet(source document) (*ruleSet, error) {
	set := &ruleSet{document: source, epochWaits: semaphore.NewWeighted(1), alertsByID: map[string]*rule{}, recordings: map[string]*recording{}}
	for index, id := range listIDs(source.Rules) {
		definition := source.Rules[index]
		compiled, err := newRule(definition, id, index)
		if err == nil {
			err = compiled.compileRevisions()
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", definition.File, definition.Line, err)
		}
		if definition.IsRecording && source.OffsetsSince != nil {
			compiled.pointDelay, compiled.delayedAfter = max(0, definition.QueryOffset.Milliseconds()), *source.OffsetsSince
		}
		set.addRule(compiled)
	}
	set.recordedNames = slices.Sorted(maps.Keys(set.recordings))
	for _, recorded := range set.recordings {
		recorded.linkSuccessors()
	}
	set.resolveDependencies()
	set.linkReplacements()
	set.hasApproximateRules = slices.ContainsFunc(set.allRules, func(member *rule) bool { return member.isApproximate })
	set.shardCosts = set.estimateShardCosts()
	return set, nil
}

func newRule(definition Definition, id string, index int) (*rule, error) {
	tree, err := compiler.Parser().ParseExpr(definition.Expression)
	if err != nil {
		return nil, err
	}
	compiled := &rule{Definition: definition, id: id, index: index, query: tree.String(), interval: definition.getStepInterval(), selectors: parser.ExtractSelectors(tree)}
	rewrite.ConvertDurationLiterals(tree)
	compiled.dependsOnRange = rangeDependencePattern.MatchString(compiled.query)
	for _, matchers := range compiled.selectors {
		compiled.shardKey = cmp.Or(compiled.shardKey, compiler.FindMetricName(matchers))
	}
	if definition.IsRecording {
		compiled.pointsKey = definition.getPointsKey()
		compiled.recorded = &rewrite.Rule{
			Index: index, Name: definition.Name, Labels: labels.FromMap(definition.Labels),
			Interval: compiled.interval, Since: definition.Since, Until: definition.Until,
		}
		compiled.getRisks = sync.OnceValue(compiled.recorded.ListRisks)
		compiled.getMaxInputAge = sync.OnceValue(func() int64 {
			return rewrite.Expand(compiled.tree, 1, func([]*labels.Matcher) []*rewrite.Rule { return nil }).MaxAge + topology.LookbackDelta
		})
	} else {
		compiled.hasVolatileLabels, compiled.alertLabelTemplates = isVolatile(definition.Labels), map[string]string{}
		maps.Copy(compiled.alertLabelTemplates, definition.Labels)
		compiled.alertLabelTemplates[model.AlertNameLabel] = quoteTemplate(definition.Name)
		compiled.isCountPushedDown = sync.OnceValue(func() bool {
			plan, err := compiler.Compile("count("+compiled.text+")", compiler.Options{})
			return err == nil && (plan.Root.Kind == compiler.KindSummary || plan.Root.Kind == compiler.KindShift)
		})
		compiled.hasProducerLabels = tree.Type() == parser.ValueTypeVector && (rewrite.CanHaveLabel(tree, model.JobLabel) || rewrite.CanHaveLabel(tree, model.InstanceLabel))
	}
	compiled.setTree(tree)
	if definition.IsRecording {
		compiled.writtenLabels = compiled.recorded.ListWrittenLabels()
	}
	return compiled, nil
}

func (r *rule) setTree(tree parser.Expr) {
	r.tree, r.text = tree, compiler.EscapePrinted(tree.String())
	r.sharingKey, r.bound = compiler.SplitBound(tree)
	if r.IsRecording {
		r.recorded.Tree = tree
	}
}

func (s *ruleSet) addRule(added *rule) {
	s.allRules = append(s.allRules, added)
	if added.Until == 0 {
		s.rules = append(s.rules, added)
	}
	if !added.IsRecording {
		s.alertsByID[added.id] = added
		return
	}
	if s.recordings[added.Name] == nil {
		s.recordings[added.Name] = &recording{name: added.Name, since: added.Since}
	}
	target := s.recordings[added.Name]
	target.rules, target.since = append(target.rules, added), min(target.since, added.Since)
	added.shardKey = target.rules[0].shardKey
}

// findRecordingRules returns the current and ended rules whose series a selector can match, by name and precedence.
func (s *ruleSet) findRecordingRules(matchers []*labels.Matcher) (found []*rule) {
	names := s.recordedNames
	if name := compiler.FindMetricName(matchers); name != "" && s.recordings[name] == nil {
		return nil
	} else if name != "" {
		names = []string{name}
	}
	for _, name := range names {
		if !canSelectLabel(matchers, model.MetricNameLabel, name) {
			continue
		}
		for _, candidate := range s.recordings[name].rules {
			if candidate.recorded.Restrict(matchers) != nil {
				found = append(found, candidate)
			}
		}
	}
	return found
}

func canSelectLabel(matchers []*labels.Matcher, name, value string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == name && !m.Matches(value) })
}

// String identifies the rule in a message.
func (r *rule) String() string { return fmt.Sprintf("%s (%s:%d)", r.Name, r.File, r.Line) }
