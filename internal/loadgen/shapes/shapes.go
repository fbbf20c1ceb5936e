// Package shapes groups real queries by structure, and generates for one query of each group the
// series that it selects, so that the groups can be timed without the systems that they monitor.
package shapes

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/loadgen/fleet"
)

// Shape stands for the queries that differ only in names, label values and numbers.
type Shape struct {
	// Example is the first such query as it was written, and Text the same query over Series.
	Example, Text string
	QueryCount    int
	IsInstant     bool
	// IsPinned reports that every selector names its hosts.
	IsPinned bool
	// Series are for fleet.Config.CustomSeries. No other shape selects them.
	Series []labels.Labels
}

// Parse reads JSON lines with "expr" and optionally "kind" ("alert" and "recording" are instant
// queries). The shapes select hosts of the Moraine fleet f.
func Parse(text string, f *fleet.Fleet) ([]*Shape, error) {
	var shapes []*Shape
	byKey, lineNumber := map[string]*Shape{}, 0
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		lineNumber++
		if strings.TrimSpace(line) == "" {
			continue
		}
		var entry struct{ Expr, Kind string }
		if err := json.Unmarshal([]byte(line), &entry); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		expression, err := parser.NewParser(parser.Options{}).ParseExpr(entry.Expr)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		isInstant := entry.Kind == "alert" || entry.Kind == "recording" || expression.Type() == parser.ValueTypeMatrix || expression.Type() == parser.ValueTypeString
		key := fmt.Sprint(isInstant, formatStructure(expression))
		if byKey[key] == nil {
			shape := &Shape{Example: expression.String(), IsInstant: isInstant, IsPinned: true}
			generateSeries(shape, expression, fmt.Sprint("s", len(shapes)), f)
			shapes, byKey[key] = append(shapes, shape), shape
		}
		byKey[key].QueryCount++
	}
	if len(shapes) == 0 {
		return nil, errors.New("no query found")
	}
	return shapes, nil
}

// formatStructure keeps the operators, functions, kinds of grouping and matching, windows, and
// whether a selector names its hosts.
func formatStructure(node parser.Node) string {
	var text string
	switch node := node.(type) {
	case *parser.ParenExpr:
		return formatStructure(node.Expr)
	case *parser.AggregateExpr:
		text = fmt.Sprint(node.Op, node.Without, len(node.Grouping) > 0)
	case *parser.BinaryExpr:
		text = node.Op.String()
		if matching := node.VectorMatching; matching != nil {
			text += fmt.Sprint(matching.Card, matching.On, len(matching.MatchingLabels) > 0)
		}
	case *parser.Call:
		text = node.Func.Name
	case *parser.MatrixSelector:
		text = node.Range.String()
	case *parser.SubqueryExpr:
		text = fmt.Sprint(node.Range, node.Step, node.OriginalOffset != 0)
	case *parser.VectorSelector:
		text = fmt.Sprint(node.Name == "", isPinned(node), node.OriginalOffset != 0, node.Timestamp != nil || node.StartOrEnd != 0)
	default:
		text = fmt.Sprintf("%T", node)
	}
	for _, child := range parser.Children(node) {
		text += "(" + formatStructure(child) + ")"
	}
	return text
}
