package ruleset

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

// Dependencies relates a rule to the others of its set.
//
// At a step, a rule sees the output of every rule at earlier times, and at that time
// the output of the rules that precede it. In a group, precedence is file order. A
// group precedes the groups that read it; of groups that read each other, the first does.
type Dependencies struct {
	// Inputs holds the rules, of either kind, whose output the rule's own selectors can match.
	Inputs []*Rule
	// IsSequential reports that the steps must be evaluated one by one: the rule reads its
	// own output, or no offset can hide the points of Definition.LaterRules from it, or an input has a larger query offset.
	IsSequential bool
	// laterAlerts selects the series of the alert rules among the LaterRules of a sequential rule.
	laterAlerts [][]*labels.Matcher
	// Sources holds, by their text, the selectors of raw samples in the rule and in the recording rules below it.
	Sources map[string][]*labels.Matcher
	// Lookahead is how far after a step, in milliseconds, negative offsets and smoothed selectors read samples, plus the part of query offsets that exceeds the lateness window.
	Lookahead int64
	// IsApproximate reports that the rule, or a recording rule below it, reads a sketch.
	IsApproximate bool
	// Prerequisites holds the alert rules whose state must be saved before a step is evaluated.
	Prerequisites []Prerequisite
	// RemovedPrerequisites holds such rules that a reload has removed. They matter only for the steps of their revisions.
	RemovedPrerequisites []Prerequisite
}

// Prerequisite is an alert rule whose steps before a step, or up to it if IsEarlier, come first.
type Prerequisite struct {
	Rule      *Rule
	IsEarlier bool
}

func (s *Set) resolveDependencies() {
	readers := slices.Clone(s.AllRules)
	for _, member := range s.AllRules {
		readers = append(readers, member.CompiledRevisions...)
	}
	for _, reader := range readers {
		for _, matchers := range reader.Selectors {
			reader.Inputs = slices.Concat(reader.Inputs, s.FindRecordingRules(matchers), s.findAlertRules(matchers))
		}
		until := cmp.Or(reader.Until, reader.ReplacedAt)
		reader.Inputs = slices.DeleteFunc(reader.Inputs, func(input *Rule) bool { return until != 0 && input.Since >= until })
	}
	order := newPrecedence(s.AllRules)
	for _, reader := range readers {
		reader.addLaterAlerts(order)
		reader.collectInputs()
		s.addRemovedPrerequisites(reader)
		reader.IsSequential = reader.IsSequential || slices.ContainsFunc(reader.Inputs, func(input *Rule) bool { return s.isInputDelayed(reader, input) })
		s.hideLaterRules(reader)
		reader.hideLaterAlerts()
		if reader.IsRecording {
			if len(reader.Prerequisites) > 0 {
				s.AlertRecordingNames = append(s.AlertRecordingNames, reader.Name)
			}
			kind := reader.Tree.Type()
			// The value at a fixed time can change after the points that hold it are stored.
			hasFixedTime := reader.DependsOnRange || strings.Contains(reader.Query, " @ ")
			reader.Recorded.IsExpandable = !reader.IsSequential && !hasFixedTime && reader.Limit == 0 && reader.PointDelay == 0 &&
				(kind == parser.ValueTypeVector || kind == parser.ValueTypeScalar)
		} else if reader.IsSequential {
			reader.SharingKey, reader.Bound = reader.RuleID, nil
		}
	}
}

// findAlertRules returns the current rules whose ALERTS series a selector can match.
func (s *Set) findAlertRules(matchers []*labels.Matcher) (found []*Rule) {
	if !selectsAlerts(matchers) {
		return nil
	}
	for _, candidate := range s.CurrentRules {
		if candidate.CanHaveAlerts(matchers) {
			found = append(found, candidate)
		}
	}
	return found
}

// CanHaveAlerts reports whether r is an alert rule whose name and constant labels satisfy matchers.
func (r *Rule) CanHaveAlerts(matchers []*labels.Matcher) bool {
	canMatch := !r.IsRecording
	for name, text := range r.AlertLabelTemplates {
		canMatch = canMatch && (strings.Contains(text, "{{") || CanSelectLabel(matchers, name, text))
	}
	return canMatch
}

func (s *Set) addRemovedPrerequisites(reader *Rule) {
	var selectors [][]*labels.Matcher
	for _, current := range reader.ListWithRecordedInputs() {
		selectors = append(selectors, current.Selectors...)
	}
	selectors = slices.DeleteFunc(selectors, func(matchers []*labels.Matcher) bool { return !selectsAlerts(matchers) })
	for i := 0; len(selectors) > 0 && i < len(s.AllRules); i++ {
		if removed := s.AllRules[i]; removed.Until != 0 && slices.ContainsFunc(selectors, removed.CanHaveAlerts) {
			reader.RemovedPrerequisites = append(reader.RemovedPrerequisites, Prerequisite{removed, reader.IsRecording || reader.seesStepOf(removed)})
		}
	}
}

// collectInputs follows the rule's inputs through recording rules.
func (r *Rule) collectInputs() {
	r.Sources = map[string][]*labels.Matcher{}
	isVisited := map[*Rule]bool{}
	var visit func(current *Rule)
	visit = func(current *Rule) {
		if current.IsRecording {
			r.IsApproximate = r.IsApproximate || hasPooledQuantile(current.Tree)
		}
		for _, matchers := range current.Selectors {
			name := compiler.FindMetricName(matchers)
			if name == AlertsMetric || name == ForStateMetric {
				continue
			}
			if !current.hasRecordedInput(name) {
				r.Sources[(&parser.VectorSelector{LabelMatchers: matchers}).String()] = matchers
			}
		}
		for _, input := range current.Inputs {
			if isVisited[input] {
				continue
			}
			isVisited[input] = true
			if input.IsRecording {
				visit(input)
			} else {
				r.Prerequisites = append(r.Prerequisites, Prerequisite{input, r.IsRecording || r.seesStepOf(input)})
			}
		}
	}
	visit(r)
	r.IsSequential = r.IsRecording && isVisited[r]
	r.Lookahead = r.computeTotalLookahead()
}

// computeTotalLookahead returns the largest sum of lookaheads along a path from r through recording rules.
// If those have a cycle of several rules, it returns the sum over all of them, which no path exceeds.
func (r *Rule) computeTotalLookahead() int64 {
	const onPath = -1
	longestPaths, sum, hasCycle := map[*Rule]int64{}, int64(0), false
	var visit func(current *Rule) int64
	visit = func(current *Rule) int64 {
		if longest, isVisited := longestPaths[current]; isVisited {
			hasCycle = hasCycle || longest == onPath
			return longest
		}
		longestPaths[current] = onPath
		own, below := computeLookahead(current.Tree), int64(0)
		if current.IsRecording {
			own += max(0, current.PointDelay-topology.MaxLateness)
		}
		for _, input := range current.Inputs {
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
func (s *Set) isInputDelayed(reader, input *Rule) bool {
	offset := max(0, reader.QueryOffset.Milliseconds())
	return input.PointDelay > offset || input.LoadWatermark > reader.Since && s.Recordings[input.Name].getMaxDelay() > offset ||
		input.successor != nil && s.isInputDelayed(reader, input.successor)
}

func (r *Rule) hasRecordedInput(name string) bool {
	return slices.ContainsFunc(r.Inputs, func(input *Rule) bool { return input.IsRecording && input.Name == name })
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

// IsBefore reports that r does not see the samples of a recording rule at its own step. The
// samples of a rule that ended before r was loaded are as visible as the points that replace them.
func (r *Rule) IsBefore(recordingRule *Rule) bool {
	next := recordingRule.successor
	return slices.Contains(r.LaterRules, recordingRule.PointsKey) ||
		next != nil && (!r.IsRecording || r.getLoadWatermark() >= recordingRule.Until) && r.IsBefore(next)
}

// hideLaterRules rewrites the rule so that a range query of it misses the same-step points of its LaterRules.
func (s *Set) hideLaterRules(reader *Rule) {
	if len(reader.LaterRules) == 0 || reader.IsSequential {
		return
	}
	tree := rewrite.ExcludeCurrentStep(reader.Tree, func(matchers []*labels.Matcher) rewrite.Visibility {
		selected := s.FindRecordingRules(matchers)
		switch {
		case !slices.ContainsFunc(selected, reader.IsBefore):
			return rewrite.Visible
		case rewrite.IsWildcard(matchers), slices.ContainsFunc(selected, func(input *Rule) bool { return !reader.IsBefore(input) }):
			return rewrite.Mixed
		}
		return rewrite.Hidden
	})
	if tree == nil {
		reader.IsSequential = true
	} else {
		reader.setTree(tree)
	}
}

// listLaterRules returns the Definition.LaterRules of each of AllRules.
func (s *Set) listLaterRules(includesAlerts bool) [][]string {
	order, keys := newPrecedence(s.AllRules), make([][]string, len(s.AllRules))
	for i, reader := range s.AllRules {
		isLater := map[string]bool{}
		for _, input := range reader.Inputs {
			if input.IsRecording && !order.precedes(input, reader) {
				isLater[input.PointsKey] = true
			} else if includesAlerts && !input.IsRecording && !order.precedes(input, reader) {
				isLater[reader.formatLaterAlert(input, order)] = true
			}
		}
		keys[i] = slices.Sorted(maps.Keys(isLater))
	}
	return keys
}

type groupKey struct{ file, name string }

func (r *Rule) getGroupKey() groupKey { return groupKey{r.File, r.Group} }

// precedence orders a rule and its inputs.
type precedence struct {
	inputs map[groupKey]map[groupKey]bool
	// reachable caches the transitive closure of inputs.
	reachable map[groupKey]map[groupKey]bool
}

func newPrecedence(rules []*Rule) *precedence {
	p := &precedence{inputs: map[groupKey]map[groupKey]bool{}, reachable: map[groupKey]map[groupKey]bool{}}
	for _, reader := range rules {
		if p.inputs[reader.getGroupKey()] == nil {
			p.inputs[reader.getGroupKey()] = map[groupKey]bool{}
		}
		for _, input := range reader.Inputs {
			p.inputs[reader.getGroupKey()][input.getGroupKey()] = true
		}
	}
	return p
}

func (p *precedence) precedes(input, reader *Rule) bool {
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

// ListWithRecordedInputs returns r and the recording rules below it.
func (r *Rule) ListWithRecordedInputs() []*Rule {
	readers := []*Rule{r}
	for index := 0; index < len(readers); index++ {
		for _, input := range readers[index].Inputs {
			if input.IsRecording && !slices.Contains(readers, input) {
				readers = append(readers, input)
			}
		}
	}
	return readers
}
