package shapes

import (
	"fmt"
	"maps"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/loadgen/fleet"
)

const (
	// A label has up to valuesPerLabel values on one host, and a selector up to maxSeriesPerSelector
	// series, times the buckets of a histogram.
	valuesPerLabel       = 4
	maxSeriesPerSelector = 16
	maxPinnedHosts       = 3
)

var (
	// hostLabels have one value in all series of a host.
	hostLabels = map[string]string{
		"instance": fleet.InstancePlaceholder, "node": fleet.InstancePlaceholder, "pod": fleet.InstancePlaceholder,
		"namespace": fleet.ServicePlaceholder, "service": fleet.ServicePlaceholder,
	}
	// fleetLabels have one value in all series of a selector.
	fleetLabels  = []string{model.MetricNameLabel, "cluster", "job"}
	bucketBounds = strings.Fields("0.005 0.01 0.025 0.05 0.1 0.25 0.5 1 2.5 5 10 +Inf")
)

func isPinned(selector *parser.VectorSelector) bool {
	return slices.ContainsFunc(selector.LabelMatchers, func(m *labels.Matcher) bool {
		return hostLabels[m.Name] == fleet.InstancePlaceholder && countListedValues(m) > 0
	})
}

// countListedValues returns 0 unless matcher accepts a finite list of values.
func countListedValues(matcher *labels.Matcher) int {
	switch {
	case matcher.Matches(""):
	case matcher.Type == labels.MatchEqual:
		return 1
	case matcher.Type == labels.MatchRegexp:
		return len(matcher.SetMatches())
	}
	return 0
}

type generator struct {
	shape *Shape
	id    string
	fleet *fleet.Fleet
	// candidates holds the values of each label that the query names. All selectors draw from it, so
	// that both sides of a join have the same values.
	candidates map[string][]string
	selectors  []*parser.VectorSelector
	// constraints holds, by metric name, the mayVary argument of visitNode at each of its selectors.
	constraints map[string][]func(string) bool
	isAdded     map[string]bool
}

// generateSeries sets shape's Series, Text and IsPinned. It modifies expression.
func generateSeries(shape *Shape, expression parser.Expr, id string, f *fleet.Fleet) {
	g := &generator{
		shape: shape, id: id, fleet: f,
		candidates: map[string][]string{"instance": nil}, constraints: map[string][]func(string) bool{}, isAdded: map[string]bool{},
	}
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		g.addCandidates(node)
		return nil
	})
	for name := range g.candidates {
		for index := range valuesPerLabel {
			g.candidates[name] = append(g.candidates[name], fmt.Sprint(name, "_", index))
		}
	}
	g.visitNode(expression, func(string) bool { return true })
	for _, selector := range g.selectors {
		g.addSelectorSeries(selector)
		g.rewriteSelector(selector)
	}
	shape.Text = expression.String()
}

func (g *generator) addCandidates(node parser.Node) {
	var names []string
	switch node := node.(type) {
	case *parser.AggregateExpr:
		names = node.Grouping
	case *parser.BinaryExpr:
		if node.VectorMatching != nil {
			names = slices.Concat(node.VectorMatching.MatchingLabels, node.VectorMatching.Include)
		}
	case *parser.VectorSelector:
		for _, matcher := range node.LabelMatchers {
			g.candidates[matcher.Name] = append(g.candidates[matcher.Name], listAcceptedValues(matcher)...)
		}
	}
	for _, name := range names {
		g.candidates[name] = slices.Clip(g.candidates[name]) // Creates the entry.
	}
}

func listAcceptedValues(matcher *labels.Matcher) (values []string) {
	if matcher.Type == labels.MatchEqual {
		return []string{matcher.Value}
	}
	if pattern, err := syntax.Parse(matcher.Value, syntax.Perl); err == nil && matcher.Type == labels.MatchRegexp {
		for index := range valuesPerLabel {
			values = append(values, GenerateMatch(pattern, index))
		}
	}
	return values
}

// GenerateMatch returns a text that pattern accepts. index selects among alternatives.
func GenerateMatch(pattern *syntax.Regexp, index int) (text string) {
	parts := pattern.Sub
	switch pattern.Op {
	case syntax.OpLiteral:
		return string(pattern.Rune)
	case syntax.OpCharClass:
		return string(pattern.Rune[1]) // The first range of a negated class starts at a control character.
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return fmt.Sprint(index % 10)
	case syntax.OpAlternate:
		parts = parts[index%len(parts):][:1]
	case syntax.OpRepeat:
		parts = slices.Repeat(parts, pattern.Min)
	}
	for _, part := range parts {
		text += GenerateMatch(part, index)
	}
	return text
}

// visitNode generates the series of node's selectors. mayVary reports whether node's rows on one
// host may differ in a label; on the "one" side of a join, only the matching labels may.
func (g *generator) visitNode(node parser.Node, mayVary func(name string) bool) {
	switch node := node.(type) {
	case *parser.VectorSelector:
		g.selectors, g.constraints[node.Name] = append(g.selectors, node), append(g.constraints[node.Name], mayVary)
	case *parser.Call:
		if destination := getDestinationLabel(node); destination != "" {
			mayVaryInResult := mayVary
			mayVary = func(name string) bool { return name != destination && mayVaryInResult(name) }
		}
	case *parser.AggregateExpr:
		if node.Op != parser.TOPK && node.Op != parser.BOTTOMK {
			mayVaryInResult := mayVary
			mayVary = func(name string) bool {
				return slices.Contains(node.Grouping, name) == node.Without || mayVaryInResult(name)
			}
		}
	case *parser.BinaryExpr:
		if matching := node.VectorMatching; matching != nil && matching.Card != parser.CardManyToMany {
			visitSide := func(side parser.Expr, isMany bool) {
				g.visitNode(side, func(name string) bool {
					isDistinguishing := slices.Contains(matching.MatchingLabels, name) == matching.On || isMany && !slices.Contains(matching.Include, name)
					return isDistinguishing && mayVary(name)
				})
			}
			visitSide(node.LHS, matching.Card == parser.CardManyToOne)
			visitSide(node.RHS, matching.Card == parser.CardOneToMany)
			return
		}
	}
	for _, child := range parser.Children(node) {
		g.visitNode(child, mayVary)
	}
}

// getDestinationLabel returns the label that call overwrites, unless it is one of hostLabels, or "".
func getDestinationLabel(call *parser.Call) string {
	if call.Func.Name == "label_replace" || call.Func.Name == "label_join" {
		if literal, ok := call.Args[1].(*parser.StringLiteral); ok && hostLabels[literal.Val] == "" {
			return literal.Val
		}
	}
	return ""
}

// listValues returns up to limit distinct candidates of the label name that selector accepts.
func (g *generator) listValues(selector *parser.VectorSelector, name string, limit int) (values []string) {
	for _, value := range g.candidates[name] {
		isRejected := slices.ContainsFunc(selector.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == name && !m.Matches(value) })
		// The fleet would read a control character as a placeholder.
		if !isRejected && len(values) < limit && !slices.Contains(values, value) && !strings.ContainsFunc(value, unicode.IsControl) {
			values = append(values, value)
		}
	}
	return values
}

func multiplySeries(sets []labels.Labels, name string, values []string) (product []labels.Labels) {
	for _, set := range sets {
		for _, value := range values {
			product = append(product, labels.NewBuilder(set).Set(name, value).Labels())
		}
	}
	return product
}

func (g *generator) addSelectorSeries(selector *parser.VectorSelector) {
	mayVary := func(name string) bool {
		return !slices.ContainsFunc(g.constraints[selector.Name], func(isAllowed func(string) bool) bool { return !isAllowed(name) })
	}
	isPerHost := mayVary("instance") || mayVary("node") || mayVary("pod")
	sets, isHistogram := []labels.Labels{labels.FromStrings(model.MetricNameLabel, g.id, "shape", g.id)}, strings.HasSuffix(selector.Name, "_bucket")
	for _, name := range slices.Sorted(maps.Keys(g.candidates)) {
		switch {
		case name == "le":
		case name == model.MetricNameLabel && selector.Name != "":
			sets = multiplySeries(sets, name, []string{g.id + "_" + selector.Name})
		case hostLabels[name] != "" && !isPerHost:
			sets = multiplySeries(sets, name, []string{g.getHostValue(0, name)})
		case hostLabels[name] != "":
			sets = multiplySeries(sets, name, []string{hostLabels[name]})
		case !mayVary(name) || slices.Contains(fleetLabels, name):
			sets = multiplySeries(sets, name, g.listValues(selector, name, 1))
		default:
			sets = multiplySeries(sets, name, g.listValues(selector, name, min(valuesPerLabel, maxSeriesPerSelector/max(1, len(sets)))))
		}
	}
	if slices.ContainsFunc(selector.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == "le" && !m.Matches("") }) {
		sets = multiplySeries(sets, "le", g.listValues(selector, "le", 1))
	} else if isHistogram {
		sets = multiplySeries(sets, "le", bucketBounds)
	}
	for _, set := range sets {
		if key := set.String(); !g.isAdded[key] {
			g.shape.Series, g.isAdded[key] = append(g.shape.Series, set), true
		}
	}
}

// rewriteSelector restricts selector to the shape's series, and makes it name hosts of the fleet.
func (g *generator) rewriteSelector(selector *parser.VectorSelector) {
	g.shape.IsPinned = g.shape.IsPinned && isPinned(selector)
	if selector.Name == "" {
		selector.LabelMatchers = append(selector.LabelMatchers, labels.MustNewMatcher(labels.MatchEqual, "shape", g.id))
	} else {
		selector.Name = g.id + "_" + selector.Name
	}
	for index, matcher := range selector.LabelMatchers {
		if matcher.Name == model.MetricNameLabel && selector.Name != "" {
			selector.LabelMatchers[index] = labels.MustNewMatcher(labels.MatchEqual, matcher.Name, selector.Name)
		} else if hostLabels[matcher.Name] != "" {
			selector.LabelMatchers[index] = g.rewriteHostMatcher(matcher)
		}
	}
}

func (g *generator) getHostValue(hostIndex int, name string) string {
	if hostLabels[name] == fleet.InstancePlaceholder {
		return g.fleet.Targets[hostIndex].Label("instance")
	}
	return g.fleet.Targets[hostIndex].Label("service")
}

func (g *generator) rewriteHostMatcher(matcher *labels.Matcher) *labels.Matcher {
	first, count := g.getHostValue(0, matcher.Name), countListedValues(matcher)
	switch {
	case matcher.Matches(first):
		return matcher
	case count == 0:
		return labels.MustNewMatcher(labels.MatchRegexp, matcher.Name, ".+")
	case matcher.Type == labels.MatchEqual:
		return labels.MustNewMatcher(labels.MatchEqual, matcher.Name, first)
	}
	var values []string
	for index := range min(count, maxPinnedHosts, g.fleet.Hosts) {
		values = append(values, regexp.QuoteMeta(g.getHostValue(index, matcher.Name)))
	}
	return labels.MustNewMatcher(labels.MatchRegexp, matcher.Name, "("+strings.Join(slices.Compact(values), "|")+")")
}
