package rules

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
	"panedb/internal/topology"
)

// dependencies relates a rule to the others of its set.
//
// At a step, a rule sees the output of every rule at earlier times, and at that time
// the output of the rules that precede it. In a group, precedence is file order. A
// group precedes the groups that read it; of groups that read each other, the first does.
type dependencies struct {
	// inputs holds the rules, of either kind, whose output the rule's own selectors can match.
	inputs []*rule
	// isSequential reports that the steps must be evaluated one by one: the rule reads its
	// own output, or no offset can hide the points of Definition.LaterRules from it, or an input has a larger query offset.
	isSequential bool
	// laterAlerts selects the series of the alert rules among the LaterRules of a sequential rule.
	laterAlerts [][]*labels.Matcher
	// sources holds, by their text, the selectors of raw samples in the rule and in the recording rules below it.
	sources map[string][]*labels.Matcher
	// clientSources adds to sources the selectors of recorded names, under which clients can also send samples.
	clientSources map[string][]*labels.Matcher
	// lookahead is how far after a step, in milliseconds, negative offsets and smoothed selectors read samples, plus the part of query offsets that exceeds the lateness window.
	lookahead int64
	// isApproximate reports that the rule, or a recording rule below it, reads a sketch.
	isApproximate bool
	// prerequisites holds the alert rules whose state must be saved before a step is evaluated.
	prerequisites []prerequisite
}

// waitsForAllProducers reports that a rule cannot defer the steps of single producers,
// because its steps must stay in order with those of other rules.
func (r *rule) waitsForAllProducers() bool { return r.hasProducerLabels && len(r.prerequisites) > 0 }

// prerequisite is an alert rule whose steps before a step, or up to it if isEarlier, come first.
type prerequisite struct {
	rule      *rule
	isEarlier bool
}

func (s *ruleSet) resolveDependencies() {
	readers := slices.Clone(s.allRules)
	for _, member := range s.allRules {
		readers = append(readers, member.revisions...)
	}
	for _, reader := range readers {
		for _, matchers := range reader.selectors {
			reader.inputs = slices.Concat(reader.inputs, s.findRecordingRules(matchers), s.findAlertRules(matchers))
		}
		until := cmp.Or(reader.Until, reader.replacedAt)
		reader.inputs = slices.DeleteFunc(reader.inputs, func(input *rule) bool { return until != 0 && input.Since >= until })
	}
	order := newPrecedence(s.allRules)
	for _, reader := range readers {
		reader.collectInputs(order)
		reader.isSequential = reader.isSequential || slices.ContainsFunc(reader.inputs, func(input *rule) bool { return s.isInputDelayed(reader, input) })
		s.hideLaterRules(reader)
		reader.hideLaterAlerts()
		if reader.IsRecording {
			kind := reader.tree.Type()
			// The value at a fixed time can change after the points that hold it are stored.
			hasFixedTime := reader.dependsOnRange || strings.Contains(reader.query, " @ ")
			reader.recorded.IsExpandable = !reader.isSequential && !hasFixedTime && reader.Limit == 0 && reader.pointDelay == 0 &&
				(kind == parser.ValueTypeVector || kind == parser.ValueTypeScalar)
		} else if reader.isSequential {
			reader.sharingKey, reader.bound = reader.id, nil
		}
	}
}

// findAlertRules returns the current rules whose ALERTS series a selector can match.
func (s *ruleSet) findAlertRules(matchers []*labels.Matcher) (found []*rule) {
	if !selectsAlerts(matchers) {
		return nil
	}
	for _, candidate := range s.rules {
		canMatch := !candidate.IsRecording
		for name, text := range candidate.alertLabelTemplates {
			canMatch = canMatch && (strings.Contains(text, "{{") || canSelectLabel(matchers, name, text))
		}
		if canMatch {
			found = append(found, candidate)
		}
	}
	return found
}

// collectInputs follows the rule's inputs through recording rules.
func (r *rule) collectInputs(order *precedence) {
	r.sources, r.clientSources = map[string][]*labels.Matcher{}, map[string][]*labels.Matcher{}
	isVisited := map[*rule]bool{}
	var visit func(current *rule)
	visit = func(current *rule) {
		if current.IsRecording {
			r.isApproximate = r.isApproximate || hasPooledQuantile(current.tree)
		}
		for _, matchers := range current.selectors {
			name := compiler.FindMetricName(matchers)
			if name == alertsMetric || name == forStateMetric {
				continue
			}
			text := (&parser.VectorSelector{LabelMatchers: matchers}).String()
			r.clientSources[text] = matchers
			if !current.hasRecordedInput(name) {
				r.sources[text] = matchers
			}
		}
		for _, input := range current.inputs {
			if isVisited[input] {
				continue
			}
			isVisited[input] = true
			if input.IsRecording {
				visit(input)
			} else {
				r.addAlertInput(input, order)
			}
		}
	}
	visit(r)
	r.isSequential = r.IsRecording && isVisited[r]
	r.lookahead = r.computeTotalLookahead()
}

// computeTotalLookahead returns the largest sum of lookaheads along a path from r through recording rules.
// If those have a cycle of several rules, it returns the sum over all of them, which no path exceeds.
func (r *rule) computeTotalLookahead() int64 {
	const onPath = -1
	longestPaths, sum, hasCycle := map[*rule]int64{}, int64(0), false
	var visit func(current *rule) int64
	visit = func(current *rule) int64 {
		if longest, isVisited := longestPaths[current]; isVisited {
			hasCycle = hasCycle || longest == onPath
			return longest
		}
		longestPaths[current] = onPath
		own, below := computeLookahead(current.tree), int64(0)
		if current.IsRecording {
			own += max(0, current.pointDelay-topology.MaxLateness)
		}
		for _, input := range current.inputs {
			if input.IsRecording && input != current {
				below = max(below, visit(input))
			}
		}
		longestPaths[current], sum = own+below, sum+own
		return own + below
	}
	if longest := visit(r); !hasCycle {
		return longest
	}
	return sum
}

// isInputDelayed reports whether a larger query offset has hidden samples of input from a current step of reader. A step that is
// evaluated later must not read them either. The offset is that of input, of a successor, or of a rule whose steps input has taken over.
func (s *ruleSet) isInputDelayed(reader, input *rule) bool {
	offset := max(0, reader.QueryOffset.Milliseconds())
	return input.pointDelay > offset || input.LoadWatermark > reader.Since && s.recordings[input.Name].getMaxDelay() > offset ||
		input.successor != nil && s.isInputDelayed(reader, input.successor)
}

func (r *rule) hasRecordedInput(name string) bool {
	return slices.ContainsFunc(r.inputs, func(input *rule) bool { return input.IsRecording && input.Name == name })
}

// addAlertInput also makes a later rule wait for r, which must not see that rule's state at its own step.
func (r *rule) addAlertInput(input *rule, order *precedence) {
	isEarlier := r.IsRecording || order.precedes(input, r)
	r.prerequisites = append(r.prerequisites, prerequisite{input, isEarlier})
	if isEarlier || input == r || r.Until != 0 || r.replacedAt != 0 {
		return
	}
	for _, later := range append(slices.Clip(input.revisions), input) {
		later.prerequisites = append(later.prerequisites, prerequisite{r, true})
	}
}

func hasPooledQuantile(node parser.Node) bool {
	call, isCall := node.(*parser.Call)
	return isCall && call.Func.Name == compiler.PooledQuantileFunction || slices.ContainsFunc(parser.Children(node), hasPooledQuantile)
}

// computeLookahead returns an upper bound, in milliseconds, of how far after a step node reads samples. It ignores fixed @ times.
func computeLookahead(node parser.Node) (lookahead int64) {
	for _, child := range parser.Children(node) {
		lookahead = max(lookahead, computeLookahead(child))
	}
	switch node := node.(type) {
	case *parser.VectorSelector:
		if node.Smoothed {
			lookahead = topology.LookbackDelta
		}
		lookahead -= compiler.ResolveInstantOffset(node.OriginalOffsetExpr, node.OriginalOffset).Milliseconds()
	case *parser.SubqueryExpr: // A positive offset does not move the selectors with @ start() or @ end().
		lookahead -= min(0, compiler.ResolveInstantOffset(node.OriginalOffsetExpr, node.OriginalOffset).Milliseconds())
	}
	return max(lookahead, 0)
}

// isBefore reports that r does not see the samples of a recording rule at its own step. The
// samples of a rule that ended before r was loaded are as visible as the points that replace them.
func (r *rule) isBefore(recordingRule *rule) bool {
	next := recordingRule.successor
	return slices.Contains(r.LaterRules, recordingRule.pointsKey) ||
		next != nil && (!r.IsRecording || r.getLoadWatermark() >= recordingRule.Until) && r.isBefore(next)
}

// hideLaterRules rewrites the rule so that a range query of it misses the same-step points of its LaterRules.
func (s *ruleSet) hideLaterRules(reader *rule) {
	if len(reader.LaterRules) == 0 || reader.isSequential {
		return
	}
	tree := rewrite.ExcludeCurrentStep(reader.tree, func(matchers []*labels.Matcher) rewrite.Visibility {
		selected := s.findRecordingRules(matchers)
		switch {
		case !slices.ContainsFunc(selected, reader.isBefore):
			return rewrite.Visible
		case rewrite.IsWildcard(matchers),
			// The offset would extend the lookback to the previous point.
			slices.ContainsFunc(selected, func(input *rule) bool { return !reader.isBefore(input) || input.interval >= topology.LookbackDelta }):
			return rewrite.Mixed
		}
		return rewrite.Hidden
	})
	if tree == nil {
		reader.isSequential = true
	} else {
		reader.setTree(tree)
	}
}

// listLaterRules returns the Definition.LaterRules of each of allRules.
func (s *ruleSet) listLaterRules(includesAlerts bool) [][]string {
	order, keys := newPrecedence(s.allRules), make([][]string, len(s.allRules))
	for i, reader := range s.allRules {
		isLater := map[string]bool{}
		for _, input := range reader.inputs {
			if input.IsRecording && !order.precedes(input, reader) {
				isLater[input.pointsKey] = true
			} else if includesAlerts && reader.IsRecording && !input.IsRecording && !order.precedes(input, reader) {
				isLater[reader.formatLaterAlert(input, order)] = true
			}
		}
		keys[i] = slices.Sorted(maps.Keys(isLater))
	}
	return keys
}

type groupKey struct{ file, name string }

func (r *rule) getGroupKey() groupKey { return groupKey{r.File, r.Group} }

// precedence orders a rule and its inputs.
type precedence struct {
	inputs map[groupKey]map[groupKey]bool
	// reachable caches the transitive closure of inputs.
	reachable map[groupKey]map[groupKey]bool
}

func newPrecedence(rules []*rule) *precedence {
	p := &precedence{inputs: map[groupKey]map[groupKey]bool{}, reachable: map[groupKey]map[groupKey]bool{}}
	for _, reader := range rules {
		if p.inputs[reader.getGroupKey()] == nil {
			p.inputs[reader.getGroupKey()] = map[groupKey]bool{}
		}
		for _, input := range reader.inputs {
			p.inputs[reader.getGroupKey()][input.getGroupKey()] = true
		}
	}
	return p
}

func (p *precedence) precedes(input, reader *rule) bool {
	start := input.getGroupKey()
	if p.reachable[start] == nil {
		p.reachable[start] = map[groupKey]bool{}
		p.addReachable(start, p.reachable[start])
	}
	return input.index < reader.index || !p.reachable[start][reader.getGroupKey()]
}

func (p *precedence) addReachable(group groupKey, reached map[groupKey]bool) {
	reached[group] = true
	for input := range p.inputs[group] {
		if !reached[input] {
			p.addReachable(input, reached)
		}
	}
}
