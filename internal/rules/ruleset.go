package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
)

// rule is a Definition with what follows from it. It is immutable.
type rule struct {
	Definition
	// id stays the same across reloads while the group, name and labels do.
	id string
	// query is the expression in Prometheus's formatting.
	query string
	// interval is the distance between evaluation times, in milliseconds.
	interval int64
	// shardKey selects the evaluating node. Rules over one metric share it, and
	// so do the recording rules of one name.
	shardKey  string
	selectors [][]*labels.Matcher
	// dependsOnRange reports @ start() or @ end(), which need one query per step.
	dependsOnRange bool
	resultType     parser.ValueType
	// Rules with equal sharingKey differ at most in bound, their final comparison, which may be nil.
	sharingKey string
	bound      *compiler.Threshold
	// alertLabelTemplates is Labels and the alert's name. hasVolatileLabels reports
	// that their output can change while the labels of a row do not.
	alertLabelTemplates map[string]string
	hasVolatileLabels   bool
}

// ruleSet is one version of the cluster's rules. It is immutable.
type ruleSet struct {
	document
	// version increases with each rule set that this node installs.
	version uint64
	// rules holds the current rules, in file order.
	rules []*rule
	// recordings holds the current and the ended recording rules, by name.
	recordings map[string]*recording
	// shardCosts holds the estimated cost of each shard key.
	shardCosts map[string]int
}

// recording is the rules that record one metric name.
type recording struct {
	name  string
	rules []*rule
	// inputs holds the recorded names that the current rules can select.
	inputs []*recording
}

func newRuleSet(source document) (*ruleSet, error) {
	set := &ruleSet{document: source, recordings: map[string]*recording{}}
	occurrences := map[string]int{}
	for _, definition := range source.Rules {
		compiled, err := newRule(definition)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", definition.File, definition.Line, err)
		}
		identity := computeDigest(definition.IsRecording, definition.Group, definition.Name, definition.Labels)
		if compiled.id = identity; occurrences[identity] > 0 {
			compiled.id += "-" + strconv.Itoa(occurrences[identity])
		}
		occurrences[identity]++
		if definition.Until == 0 {
			set.rules = append(set.rules, compiled)
		}
		if definition.IsRecording {
			set.addRecordingRule(compiled)
		}
	}
	for _, reader := range set.recordings {
		for _, member := range reader.rules {
			if member.Until == 0 {
				reader.inputs = append(reader.inputs, set.findRecordings(member.selectors...)...)
			}
		}
	}
	set.shardCosts = set.estimateShardCosts()
	return set, set.checkCycles()
}

func newRule(definition Definition) (*rule, error) {
	expression, err := compiler.Parser().ParseExpr(definition.Expression)
	if err != nil {
		return nil, err
	}
	if kind := expression.Type(); kind != parser.ValueTypeVector && kind != parser.ValueTypeScalar {
		return nil, fmt.Errorf("rule %q: the expression is a %s, expected an instant vector or a scalar", definition.Name, parser.DocumentedType(kind))
	}
	compiled := &rule{Definition: definition, query: expression.String(), interval: definition.getStepInterval(), selectors: parser.ExtractSelectors(expression)}
	compiled.dependsOnRange = strings.Contains(compiled.query, "start()") || strings.Contains(compiled.query, "end()")
	compiled.resultType, compiled.hasVolatileLabels = expression.Type(), isVolatile(definition.Labels)
	compiled.sharingKey, compiled.bound = compiler.SplitBound(expression)
	compiled.alertLabelTemplates = map[string]string{}
	maps.Copy(compiled.alertLabelTemplates, definition.Labels)
	compiled.alertLabelTemplates[model.AlertNameLabel] = quoteTemplate(definition.Name)
	for _, matchers := range compiled.selectors {
		compiled.shardKey = cmp.Or(compiled.shardKey, compiler.FindMetricName(matchers))
	}
	return compiled, nil
}

func (s *ruleSet) addRecordingRule(added *rule) {
	if s.recordings[added.Name] == nil {
		s.recordings[added.Name] = &recording{name: added.Name}
	}
	target := s.recordings[added.Name]
	target.rules = append(target.rules, added)
	added.shardKey = target.rules[0].shardKey
}

// findRecordings returns the recorded names that any of the selectors can match, sorted.
func (s *ruleSet) findRecordings(selectors ...[]*labels.Matcher) []*recording {
	var found []*recording
	for _, matchers := range selectors {
		if name := compiler.FindMetricName(matchers); name != "" {
			if named := s.recordings[name]; named != nil {
				found = append(found, named)
			}
			continue
		}
		for name, candidate := range s.recordings {
			if canSelectName(matchers, name) {
				found = append(found, candidate)
			}
		}
	}
	slices.SortFunc(found, func(a, b *recording) int { return strings.Compare(a.name, b.name) })
	return slices.Compact(found)
}

func canSelectName(matchers []*labels.Matcher, name string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(name) })
}

// isReadByRecording reports whether a current or ended recording rule can select a metric name.
func (s *ruleSet) isReadByRecording(name string) bool {
	for _, reader := range s.recordings {
		for _, member := range reader.rules {
			if slices.ContainsFunc(member.selectors, func(matchers []*labels.Matcher) bool { return canSelectName(matchers, name) }) {
				return true
			}
		}
	}
	return false
}

// isWildcard reports whether a selector has no single metric name.
func isWildcard(matchers []*labels.Matcher) bool { return compiler.FindMetricName(matchers) == "" }

// listHiddenNames returns the Definition.HiddenNames of a recording rule, sorted.
func (s *ruleSet) listHiddenNames(reader *rule) (names []string) {
	wildcards := slices.DeleteFunc(slices.Clone(reader.selectors), func(matchers []*labels.Matcher) bool { return !isWildcard(matchers) })
	for _, candidate := range s.findRecordings(wildcards...) {
		if candidate.dependsOn(reader.Name, map[*recording]bool{}) {
			names = append(names, candidate.name)
		}
	}
	return names
}

// dependsOn reports whether r is the recorded name target, or can select it through any chain.
func (r *recording) dependsOn(target string, visited map[*recording]bool) bool {
	if r.name == target || visited[r] {
		return r.name == target
	}
	visited[r] = true
	return slices.ContainsFunc(r.inputs, func(input *recording) bool { return input.dependsOn(target, visited) })
}

// checkCycles fails if current recording rules select each other by name.
func (s *ruleSet) checkCycles() error {
	isAcyclic := map[string]bool{}
	var visit func(name string, path []*rule) error
	visit = func(name string, path []*rule) error {
		if isAcyclic[name] || s.recordings[name] == nil {
			return nil
		}
		if first := slices.IndexFunc(path, func(member *rule) bool { return member.Name == name }); first >= 0 {
			return describeCycle(path[first:])
		}
		for _, member := range s.recordings[name].rules {
			for i := 0; i < len(member.selectors) && member.Until == 0; i++ {
				if err := visit(compiler.FindMetricName(member.selectors[i]), append(path, member)); err != nil {
					return err
				}
			}
		}
		isAcyclic[name] = true
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.recordings)) {
		if err := visit(name, nil); err != nil {
			return err
		}
	}
	return nil
}

func describeCycle(cycle []*rule) error {
	var chain strings.Builder
	for _, member := range cycle {
		fmt.Fprintf(&chain, "%s (%s:%d) reads ", member.Name, member.File, member.Line)
	}
	return fmt.Errorf("%s:%d: recording rules form a cycle: %s%s", cycle[0].File, cycle[0].Line, &chain, cycle[0].Name)
}
