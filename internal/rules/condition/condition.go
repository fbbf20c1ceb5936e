// Package condition reads what alert rules need of the samples: the rows of their expressions, as
// changes from an earlier epoch, and the gaps of the series that those rows depend on.
//
// # Contract
//
// A caller that applies every Update holds, at each step, exactly the rows that an instant query
// gives at the Update's epoch. The package keeps no rows, so any node can continue from any epoch.
//
// A row is evaluated again only if a late sample can reach it: its series passes a selector, its
// time is in that selector's range, and it equals the row in a label that all operators preserve.
package condition

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/ruleset"
)

// condition is the selectors that an alert rule reads, itself or through recording rules. It is immutable.
type condition struct {
	selectors []selector
	// keys is the result of compiler.IntersectKeys.
	keys compiler.LabelNames
}

type selector struct {
	compiler.Input
	// metricName is empty unless Matchers accept a single one. isRecorded reports that they accept a recorded name.
	metricName string
	isRecorded bool
	// readsAlerts is the result of ruleset.CanSelectAlerts.
	readsAlerts bool
	alertReads
	reach      Reach
	isLowTotal bool
	// absentFor is how long, in milliseconds, the rule's for lets a series be absent from the selector's range before that pages.
	absentFor int64
}

// isTestedForAbsence reports a selector under absent, absent_over_time, or the right side of unless.
func isTestedForAbsence(input compiler.Input) bool {
	return slices.ContainsFunc(input.Path, func(step compiler.PathStep) bool {
		call, isCall := step.Operator.(*parser.Call)
		join, isBinary := step.Operator.(*parser.BinaryExpr)
		return isCall && strings.HasPrefix(call.Func.Name, "absent") || isBinary && join.Op == parser.LUNLESS && step.Operand == join.RHS
	})
}

// canMissUnknownSeries is false if a row exists only with the one series of the selector that has its labels.
func (s selector) canMissUnknownSeries() bool {
	return !s.Keys.Invert().IsEmpty() || slices.ContainsFunc(s.Path, func(step compiler.PathStep) bool {
		join, isBinary := step.Operator.(*parser.BinaryExpr)
		return isBinary && (join.Op == parser.LUNLESS || join.Op == parser.LOR)
	})
}

// maxExpandedSelectors bounds the selectors for which each use of a recording rule is followed separately.
const maxExpandedSelectors = 1000

// maxExpandedDepth bounds the operators above such a use. Each selector has a copy of them.
const maxExpandedDepth = 256

// expansion lists the selectors of a condition.
type expansion struct {
	condition
	set  *ruleset.Set
	rule *ruleset.Rule
	// isEnclosing marks the recording rules that are being expanded, and isUnbounded those that are listed for all rows and times.
	isEnclosing, isUnbounded map[*ruleset.Rule]bool
}

func newCondition(set *ruleset.Set, rule *ruleset.Rule) *condition {
	e := expansion{set: set, rule: rule, isEnclosing: map[*ruleset.Rule]bool{}, isUnbounded: map[*ruleset.Rule]bool{}}
	e.addSelectors(rule.Tree, compiler.Input{}, newReach(rule.QueryOffset.Milliseconds(), rule.StepInterval))
	return &e.condition
}

// addSelectors adds the selectors of tree, of which reader reads the rows that pass its Matchers.
func (e *expansion) addSelectors(tree parser.Expr, reader compiler.Input, reach Reach) {
	ownInputs := compiler.ListInputs(tree, compiler.Input{})
	for i, input := range compiler.ListInputs(tree, reader) {
		for _, matcher := range reader.Matchers {
			if ownInputs[i].Keys.Contains(matcher.Name) && !compiler.ContainsMatcher(input.Matchers, matcher) {
				input.Matchers = append(slices.Clip(input.Matchers), matcher)
			}
		}
		recorders := e.set.FindRecordingRules(input.Matchers)
		e.selectors = append(e.selectors, selector{
			Input: input, metricName: compiler.FindMetricName(input.Matchers), isRecorded: len(recorders) > 0, readsAlerts: ruleset.CanSelectAlerts(input.Matchers),
			alertReads: describeAlertReads(e.set, e.rule, input), reach: reach.addPath(input.Path), isLowTotal: isLowTotal(input),
		})
		if isTestedForAbsence(input) || isLowTotal(input) {
			e.selectors[len(e.selectors)-1].absentFor = e.rule.For.Milliseconds()
		}
		e.keys = e.keys.Intersect(input.Keys)
		for _, recorder := range recorders {
			if canRecord(recorder, input.Matchers) {
				e.addRecorder(recorder, input, reach.addRecorder(recorder, input))
			}
		}
	}
}

func canRecord(recorder *ruleset.Rule, matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool {
		value, isWritten := recorder.Labels[matcher.Name]
		return isWritten && !matcher.Matches(value)
	})
}

func (e *expansion) addRecorder(recorder *ruleset.Rule, reader compiler.Input, reach Reach) {
	if e.isUnbounded[recorder] {
		return
	}
	if e.isEnclosing[recorder] || len(e.selectors) > maxExpandedSelectors || len(reader.Path) > maxExpandedDepth {
		e.isUnbounded[recorder] = true
		unbounded := compiler.Input{MinAge: min(reader.MinAge, 0), MaxAge: compiler.UnboundedAge}
		e.addSelectors(recorder.Tree, unbounded.AddStep(compiler.PathStep{Kept: compiler.LabelNames{IsFinite: true}}), newReach(recorder.PointDelay, recorder.StepInterval))
		return
	}
	unwritten := compiler.LabelNames{Names: slices.Collect(maps.Keys(recorder.Labels))}
	reader = reader.AddStep(compiler.PathStep{Kept: unwritten})
	reader.Matchers = slices.DeleteFunc(slices.Clone(reader.Matchers), func(matcher *labels.Matcher) bool { return !unwritten.Contains(matcher.Name) })
	e.isEnclosing[recorder] = true
	e.addSelectors(recorder.Tree, reader, reach)
	e.isEnclosing[recorder] = false
}
