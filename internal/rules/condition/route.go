package condition

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/operator/inputs"
	"panedb/internal/operator/vector"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// route computes the labels that relabelings and joins give to the rows that depend on a series.
//
//	query: sum by (node) (load * on (instance) group_left (node) info)
//	load:  look up node, by instance, in the rows of info
type route struct {
	stages []stage
	// keys holds the labels of a row that the stages determine, from the labels sources of a series.
	keys, sources compiler.LabelNames
}

// stage sets the labels given, from the labels read, by transform or else from the rows of lookupText that equal those.
type stage struct {
	// kept holds the labels that reach the stage.
	kept, read, given compiler.LabelNames
	transform         vector.Transform
	lookupText        string
	// scopeNames lists the labels among read by which a lookup can be restricted.
	scopeNames []string
	// id is equal for equal transforms or lookups.
	id string
	// lookupAge is the least age, in milliseconds, of a sample at a step of the join that reads it.
	// From windowAge on, a step reads only the newest sample.
	lookupAge, windowAge int64
	last                 *atomic.Pointer[lookupResult]
}

// givenLabels holds the sets of labels that a stage gives, by those that it reads.
type givenLabels map[labels.Labels]map[labels.Labels]bool

// lookupResult is what the lookups of a stage have found through watermark, for the series that were incomplete then. It is immutable.
type lookupResult struct {
	watermark int64
	found     givenLabels
}

func newRoute(input compiler.Input) route {
	// A label is known if the stages so far give its value, and absent if no row has it.
	var planned route
	known, absent := compiler.LabelNames{}, compiler.LabelNames{IsFinite: true}
	matchers := input.Matchers // Those whose labels the operators so far have left as they are.
	for _, step := range slices.Backward(input.Path) {
		stages := listLookups(step, known, input, matchers)
		matchers = slices.DeleteFunc(slices.Clone(matchers), func(matcher *labels.Matcher) bool { return !step.Kept.Contains(matcher.Name) })
		if relabeling, isKnown := newRelabeling(step, known.Unite(absent)); isKnown {
			relabeling.kept = known
			stages = []stage{relabeling}
		}
		if known, absent = known.Intersect(step.Kept), absent.Intersect(step.Kept); dropsOtherLabels(step.Operator) {
			absent = absent.Unite(step.Kept.Invert())
		}
		for _, added := range stages {
			known, absent = known.Unite(added.given), absent.Intersect(added.given.Invert())
		}
		planned.stages = append(planned.stages, stages...)
	}
	planned.keys, planned.sources = known, known
	for index, current := range slices.Backward(planned.stages) {
		if planned.stages[index].given = current.given.Intersect(planned.sources); planned.stages[index].given.IsEmpty() {
			planned.stages = slices.Delete(planned.stages, index, index+1)
		} else {
			planned.sources = planned.sources.Intersect(current.given.Invert()).Unite(current.read).Intersect(current.kept)
		}
	}
	if len(planned.stages) == 0 {
		return route{keys: input.Keys, sources: input.Keys}
	}
	return planned
}

// dropsOtherLabels reports that the rows of operator have no label outside compiler.PathStep.Kept.
func dropsOtherLabels(operator parser.Expr) bool {
	switch node := operator.(type) {
	case *parser.AggregateExpr:
		return !node.Op.IsAggregatorWithParam() || node.Op == parser.QUANTILE
	case *parser.BinaryExpr:
		return node.VectorMatching != nil && node.VectorMatching.Card == parser.CardOneToOne
	}
	return false
}

func newRelabeling(step compiler.PathStep, determined compiler.LabelNames) (_ stage, isKnown bool) {
	function, texts := step.GetRelabeling()
	if function == "" {
		return stage{}, false
	}
	read := texts[2:]
	if function == "label_replace" { // If its pattern does not match, the label keeps its value.
		read = []string{texts[0], texts[2]}
	}
	transform, err := vector.NewRelabeling(function, texts) // The evaluation reports the error.
	return stage{
		read: compiler.LabelNames{Names: read, IsFinite: true}, given: compiler.LabelNames{Names: texts[:1], IsFinite: true},
		transform: transform, id: fmt.Sprintf("%s%q", function, texts),
	}, err == nil && !slices.ContainsFunc(read, func(name string) bool { return !determined.Contains(name) })
}

// listLookups returns none if the labels on which a join matches reach the rows, since those then tell the rows apart.
// Every row of step.Operand that depends on input passes matchers, so its partners pass those of the matched labels.
func listLookups(step compiler.PathStep, known compiler.LabelNames, input compiler.Input, matchers []*labels.Matcher) (lookups []stage) {
	join, isBinary := step.Operator.(*parser.BinaryExpr)
	if !isBinary || join.VectorMatching == nil || join.VectorMatching.Card == parser.CardOneToOne || join.Op == parser.LOR {
		return nil
	}
	matching, many, one := join.VectorMatching, join.LHS, join.RHS
	if matching.Card == parser.CardOneToMany {
		many, one = one, many
	}
	matched := compiler.LabelNames{Names: matching.MatchingLabels, IsFinite: matching.On}
	read := matched.Intersect(known)
	if read.Intersect(input.Keys.Invert()).IsEmpty() {
		return nil
	}
	included, kept := compiler.LabelNames{Names: matching.Include, IsFinite: true}.Intersect(matched.Invert()), known.Intersect(step.Kept)
	addLookup := func(operand parser.Expr, given compiler.LabelNames) {
		for _, matcher := range matchers {
			if read.Contains(matcher.Name) && !hasMatcher(operand, matcher) {
				operand = cmp.Or(rewrite.Filter(operand, matcher), operand)
			}
		}
		text := compiler.FormatExpression(operand)
		added := stage{kept: kept, read: read, given: given, lookupText: text, id: text, last: new(atomic.Pointer[lookupResult])}
		added.scopeNames = listScopeNames(read.Intersect(compiler.IntersectKeys(compiler.ListInputs(operand, compiler.Input{}))))
		added.lookupAge, added.windowAge = input.MinAge-step.MinAge, input.WindowAge-step.MinAge
		added.last.Store(&lookupResult{})
		lookups, kept = append(lookups, added), kept.Unite(given)
	}
	if !included.IsEmpty() {
		addLookup(one, included)
	}
	if step.Operand == one {
		addLookup(many, included.Unite(read).Invert())
	}
	return lookups
}

// hasMatcher reports that every selector of expression has matcher.
func hasMatcher(expression parser.Expr, matcher *labels.Matcher) bool {
	return !slices.ContainsFunc(parser.ExtractSelectors(expression), func(matchers []*labels.Matcher) bool { return !compiler.ContainsMatcher(matchers, matcher) })
}

func (r route) String() string {
	text := fmt.Sprintf("%#v", r.keys)
	for _, current := range r.stages {
		text += fmt.Sprintf(" %q %#v %d %d", current.id, []compiler.LabelNames{current.kept, current.read, current.given}, current.lookupAge, current.windowAge)
	}
	return text
}

// seriesPart is series with equal labels among route.sources.
type seriesPart = labeledValue[*inputs.Group]

// evaluateRows returns the labels that an expression has within scope, at any step from a time through the watermark.
type evaluateRows func(text string, scope *compiler.KeySet, from int64) ([]labels.Labels, error)

// routeParts returns each of parts once for each row that it can reach, with at least the labels keys of that row.
func (r route) routeParts(parts []seriesPart, watermark int64, evaluate evaluateRows) ([]seriesPart, error) {
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, current := range r.stages {
		found, err := current.findGivenLabels(parts, watermark, evaluate)
		if err != nil {
			return nil, err
		}
		var routed []seriesPart
		for _, part := range parts {
			kept := current.kept.SelectLabels(part.labels)
			for given := range found[current.read.SelectLabels(kept)] {
				builder.Reset(current.given.Invert().SelectLabels(kept))
				given.Range(func(label labels.Label) { builder.Set(label.Name, label.Value) })
				routed = append(routed, seriesPart{builder.Labels(), part.value})
			}
		}
		parts = routed
	}
	return parts, nil
}

// findGivenLabels returns the sets of given labels by the labels read, at least for parts.
func (s stage) findGivenLabels(parts []seriesPart, watermark int64, evaluate evaluateRows) (givenLabels, error) {
	found := givenLabels{}
	addLabels := func(read, given labels.Labels) {
		if found[read] == nil {
			found[read] = map[labels.Labels]bool{}
		}
		found[read][s.given.SelectLabels(given)] = true
	}
	if s.transform != nil {
		for _, part := range parts {
			var operand []labels.Label
			read := s.selectReadLabels(part)
			read.Range(func(label labels.Label) { operand = append(operand, label) })
			addLabels(read, labels.New(s.transform(operand)...))
		}
		return found, nil
	}
	// The other operand can lag too, so its rows count from the last step that was complete. Only a new gap needs the earlier steps.
	var current, older []labels.Labels
	last, next, from := s.last.Load(), &lookupResult{watermark, givenLabels{}}, watermark
	for _, part := range parts {
		read, firstTime := s.selectReadLabels(part), part.value.GetFirstTime()
		if firstTime == math.MaxInt64 {
			current = append(current, read)
			continue
		}
		firstTime += s.lookupAge - topology.PaneWidth
		known, isKnown := last.found[read]
		if isKnown {
			found[read], firstTime = maps.Clone(known), max(firstTime, last.watermark+1)
		}
		// No step after the window of a closed gap lacks a sample, so its partners are final.
		isFinal := isKnown && part.value.GetLastTime() <= last.watermark-s.windowAge
		if next.found[read] = nil; !isFinal && (firstTime <= watermark || known == nil) {
			older, from = append(older, read), min(from, firstTime)
		}
	}
	for index, sets := range [...][]labels.Labels{older, current} {
		if len(sets) == 0 {
			continue
		}
		rows, err := evaluate(s.lookupText, chooseScope(s.scopeNames, sets), [...]int64{from, watermark}[index])
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			addLabels(s.read.SelectLabels(row), row)
		}
	}
	for read := range next.found {
		next.found[read] = found[read]
	}
	s.last.Store(next)
	return found, nil
}

func (s stage) selectReadLabels(part seriesPart) labels.Labels {
	return s.read.SelectLabels(s.kept.SelectLabels(part.labels))
}

// newRowEvaluator returns the evaluateRows of an epoch.
func (r *Reader) newRowEvaluator(ctx context.Context, published topology.Published) evaluateRows {
	return func(text string, scope *compiler.KeySet, from int64) (rows []labels.Labels, _ error) {
		after := min(max(from, published.GetSettledTime()), published.Watermark) - 1
		lookup := ruleeval.Task{Text: text, Steps: ruleset.ListSteps(after, published.Watermark, topology.PaneWidth), IsRevision: true, Keys: scope}
		ruleeval.RunTasks(ctx, r.environment.Engine, published, &lookup)
		for _, part := range lookup.Parts {
			if part.Err != nil {
				return nil, part.Err
			}
			rows = append(rows, part.Matrix.Labels...)
		}
		return rows, nil
	}
}
