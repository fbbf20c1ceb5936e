package ruleset

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/semaphore"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
	"panedb/internal/topology"
)

// RangeDependencePattern matches the parts of a formatted expression that refer to the range of its query.
var RangeDependencePattern = regexp.MustCompile(`\b(start|end|range|step)\(\)`)

// Rule is a Definition with what follows from it. It is immutable once its Set is built.
type Rule struct {
	Definition
	Dependencies
	EqualAlerts
	// RuleID of an alert rule stays the same across reloads while matchAlertRules finds its successor.
	RuleID string
	// index is the rule's position in the document.
	index int
	// Query is the expression in Prometheus's formatting.
	Query string
	// Text is what an evaluation runs: query, without the points of its step that the rule must not see.
	Text string
	Tree parser.Expr
	// StepInterval is the distance between evaluation times, in milliseconds.
	StepInterval int64
	// ShardKey selects the evaluating node. Rules over one metric share it, and
	// so do the recording rules of one name.
	ShardKey  string
	Selectors [][]*labels.Matcher
	// DependsOnRange reports @ start() and its like, which need one query per step.
	DependsOnRange bool

	// CompiledRevisions holds the earlier definitions of an alert rule, oldest first. Each has its Revision.ReplacedAt in ReplacedAt.
	CompiledRevisions []*Rule
	ReplacedAt        int64
	// hasOwnLaterRules reports a revision whose LaterRules are those of its time.
	hasOwnLaterRules bool

	// Recorded is nil for an alert rule.
	Recorded *rewrite.Rule
	// successor is the rule of the same name that has replaced an ended recording rule, or nil.
	successor *Rule
	// PointDelay is how far, in milliseconds, the points of a recording rule end before the watermark. It hides none through delayedAfter.
	PointDelay, delayedAfter int64
	// Frozen holds what deletions hide of its computed samples, none of them after FrozenThrough.
	Frozen        []FrozenRange
	FrozenThrough int64
	// Retained holds the deleted samples that its steps still read, the oldest deletion first.
	Retained []RetainedSamples
	// PointsKey is Definition.getPointsKey.
	PointsKey string
	// WrittenLabels is the result of recorded.ListWrittenLabels.
	WrittenLabels []string
	// GetRisks returns the result of recorded.ListRisks and, in a cluster with OTLP deltas, of ListDeltaRisks.
	GetRisks func() []rewrite.Risk
	// GetMaxInputAge returns how long before a step, in milliseconds, the selectors of the rule read samples.
	GetMaxInputAge func() int64

	// Alert rules with equal sharingKey differ at most in bound, their final comparison, which may be nil.
	SharingKey string
	Bound      *compiler.Threshold
	// AlertLabelTemplates is Labels and the alert's name. HasVolatileLabels reports
	// that their output can change while the labels of a row do not.
	AlertLabelTemplates map[string]string
	HasVolatileLabels   bool
	// IsCountPushedDown is false if counting the result gathers as many rows as evaluating it.
	IsCountPushedDown func() bool
	// HasProducerLabels reports that a row of the result can have a job or an instance.
	HasProducerLabels bool
}

// Set is one version of the cluster's rules. It is immutable, but for hasEpoch.
type Set struct {
	Document
	setMemory
	// Generation increases with each rule set that this node installs.
	Generation uint64
	// InstalledAt is when this node first had the document of the rules.
	InstalledAt time.Time
	// HasEpoch reports that an epoch has been opened and published since then. EpochWaits lets one query ask for it.
	HasEpoch   atomic.Bool
	EpochWaits *semaphore.Weighted
	// AllRules is parallel to document.Rules. rules holds the current ones, in file order.
	AllRules, CurrentRules []*Rule
	// AlertsByID holds the current and the ended alert rules.
	AlertsByID map[string]*Rule
	// Recordings holds the current and the ended recording rules, by name. RecordedNames is its sorted keys.
	Recordings    map[string]*Recording
	RecordedNames []string
	// AlertRecordingNames holds those whose rules read the series of alert rules.
	AlertRecordingNames []string
	// shardCosts holds the estimated cost of each shard key.
	shardCosts          map[string]int
	assignmentSeed      uint64
	HasApproximateRules bool
	// DeletionEpoch is the greatest DeletionRecord.Epoch. HasDeletionRecords reports a record with a rule.
	DeletionEpoch      uint64
	HasDeletionRecords bool
	// ProvisionalRecords is keyed by RetainedSamples.ProvisionalID.
	ProvisionalRecords map[uint64]bool
}

// Recording is the rules that record one metric name.
type Recording struct {
	Name  string
	Rules []*Rule
	// Since is the least Since of rules.
	Since int64
}

func NewSet(source Document) (*Set, error) {
	set := &Set{Document: source, EpochWaits: semaphore.NewWeighted(1), AlertsByID: map[string]*Rule{}, Recordings: map[string]*Recording{}}
	for index, id := range listIDs(source.Rules) {
		definition := source.Rules[index]
		compiled, err := NewRule(definition, id, index)
		if err == nil {
			err = compiled.compileRevisions()
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", definition.formatLocation(), err)
		}
		if definition.IsRecording && source.OffsetsSince != nil {
			compiled.PointDelay, compiled.delayedAfter = max(0, definition.QueryOffset.Milliseconds()), *source.OffsetsSince
		}
		set.limitPatterns(compiled)
		set.addRule(compiled)
	}
	set.RecordedNames = slices.Sorted(maps.Keys(set.Recordings))
	for _, recorded := range set.Recordings {
		recorded.linkSuccessors()
	}
	set.resolveDependencies()
	set.linkReplacements()
	set.linkEquallyLabeled()
	set.HasApproximateRules = slices.ContainsFunc(set.AllRules, func(member *Rule) bool { return member.IsApproximate })
	set.shardCosts = set.estimateShardCosts()
	return set, nil
}

func NewRule(definition Definition, id string, index int) (*Rule, error) {
	tree, err := compiler.Parser().ParseExpr(definition.Expression)
	if err != nil {
		return nil, err
	}
	compiled := &Rule{Definition: definition, RuleID: id, index: index, Query: tree.String(), StepInterval: definition.getStepInterval(), Selectors: parser.ExtractSelectors(tree)}
	compiled.DependsOnRange = RangeDependencePattern.MatchString(compiled.Query)
	for _, matchers := range compiled.Selectors {
		compiled.ShardKey = cmp.Or(compiled.ShardKey, compiler.FindMetricName(matchers))
	}
	compiled.GetMaxInputAge = sync.OnceValue(func() int64 {
		return rewrite.Expand(compiled.Tree, 1, func([]*labels.Matcher) []*rewrite.Rule { return nil }).MaxAge + topology.LookbackDelta
	})
	if definition.IsRecording {
		compiled.PointsKey = definition.getPointsKey()
		compiled.Recorded = &rewrite.Rule{
			Index: index, Name: definition.Name, TextLength: len(compiled.Query), Labels: labels.FromMap(definition.Labels),
			Interval: compiled.StepInterval, Since: definition.Since, Until: definition.Until,
		}
		compiled.GetRisks = sync.OnceValue(compiled.Recorded.ListRisks)
	} else {
		compiled.HasVolatileLabels, compiled.AlertLabelTemplates = IsVolatile(definition.Labels), map[string]string{}
		maps.Copy(compiled.AlertLabelTemplates, definition.Labels)
		compiled.AlertLabelTemplates[model.AlertNameLabel] = QuoteTemplate(definition.Name)
		compiled.IsCountPushedDown = sync.OnceValue(func() bool {
			plan, err := compiler.Compile("count("+compiled.Text+")", compiler.Options{})
			return err == nil && (plan.Root.Kind == compiler.KindSummary || plan.Root.Kind == compiler.KindShift)
		})
		compiled.HasProducerLabels = tree.Type() == parser.ValueTypeVector && (rewrite.CanHaveLabel(tree, model.JobLabel) || rewrite.CanHaveLabel(tree, model.InstanceLabel))
	}
	compiled.setTree(tree)
	if definition.IsRecording {
		compiled.WrittenLabels = compiled.Recorded.ListWrittenLabels()
	}
	return compiled, nil
}

func (r *Rule) setTree(tree parser.Expr) {
	r.Tree, r.Text = tree, compiler.FormatExpression(tree)
	r.SharingKey, r.Bound = compiler.SplitBound(tree)
	if r.IsRecording {
		r.Recorded.Tree = tree
	}
}

func (s *Set) addRule(added *Rule) {
	s.AllRules = append(s.AllRules, added)
	if added.Until == 0 {
		s.CurrentRules = append(s.CurrentRules, added)
	}
	if !added.IsRecording {
		s.AlertsByID[added.RuleID] = added
		return
	}
	if s.Recordings[added.Name] == nil {
		s.Recordings[added.Name] = &Recording{Name: added.Name, Since: added.Since}
	}
	target := s.Recordings[added.Name]
	target.Rules, target.Since = append(target.Rules, added), min(target.Since, added.Since)
	added.ShardKey = target.Rules[0].ShardKey
}

// FindRecordingRules returns the current and ended rules whose series a selector can match, by name and precedence.
func (s *Set) FindRecordingRules(matchers []*labels.Matcher) (found []*Rule) {
	names := s.RecordedNames
	if name := compiler.FindMetricName(matchers); name != "" && s.Recordings[name] == nil {
		return nil
	} else if name != "" {
		names = []string{name}
	}
	for _, name := range names {
		if !CanSelectLabel(matchers, model.MetricNameLabel, name) {
			continue
		}
		for _, candidate := range s.Recordings[name].Rules {
			if candidate.Recorded.Restrict(matchers) != nil {
				found = append(found, candidate)
			}
		}
	}
	return found
}

func CanSelectLabel(matchers []*labels.Matcher, name, value string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == name && !m.Matches(value) })
}

// String identifies the rule in a message.
func (r *Rule) String() string { return fmt.Sprintf("%s (%s)", r.Name, r.formatLocation()) }
