package compiler

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
)

// Explanation describes one node of a plan and the nodes below it, for JSON and
// for `panedb explain`.
type Explanation struct {
	// Kind is number, string, summary, operator, shift, raw-samples or subquery.
	Kind        string `json:"kind"`
	Description string `json:"description"`
	// Fingerprint, Summary and Candidates are set for a summary. Candidates are
	// the other summaries that could serve it.
	Fingerprint string        `json:"fingerprint,omitempty"`
	Summary     *Summary      `json:"-"`
	Candidates  []string      `json:"candidates,omitempty"`
	Inputs      []Explanation `json:"inputs,omitempty"`
}

// Explain describes the plan.
func (p *Plan) Explain() Explanation { return explainNode(p.Root) }

func explainNode(node *Node) Explanation {
	var explanation Explanation
	switch node.Kind {
	case KindNumber:
		explanation = Explanation{Kind: "number", Description: strconv.FormatFloat(node.Value, 'g', -1, 64)}
	case KindString:
		explanation = Explanation{Kind: "string", Description: strconv.Quote(node.Text)}
	case KindSummary:
		explanation = explainSummary(node)
	case KindOperator:
		explanation = Explanation{Kind: "operator", Description: getShortString(node.Expression)}
	case KindFilter:
		explanation = Explanation{Kind: "operator", Description: "filter " + node.Matcher.String()}
	case KindShift:
		explanation = Explanation{Kind: "shift", Description: node.Shift.String()}
	case KindSelector, KindRangeSelector:
		explanation = Explanation{Kind: "raw-samples", Description: node.Expression.String()}
	case KindSubquery:
		explanation = Explanation{Kind: "subquery", Description: getShortString(node.Expression)}
	}
	for _, input := range node.Inputs {
		explanation.Inputs = append(explanation.Inputs, explainNode(input))
	}
	return explanation
}

func explainSummary(node *Node) Explanation {
	summary := node.Summary
	explanation := Explanation{Kind: "summary", Description: summary.String(), Fingerprint: summary.Fingerprint().String(), Summary: &summary}
	switch node.Output.Function {
	case cell.OutputMean:
		explanation.Description += " as average"
	case cell.OutputGroup:
		explanation.Description += " as group"
	case cell.OutputQuantile:
		explanation.Description += fmt.Sprintf(" as quantile %g", node.Output.Quantile)
	}
	for _, candidate := range Candidates(summary)[1:] {
		explanation.Candidates = append(explanation.Candidates, candidate.String())
	}
	return explanation
}

func getShortString(expression parser.Expr) string {
	return strings.TrimSpace(expression.(interface{ ShortString() string }).ShortString())
}

// String returns the tree with one node on each line.
func (e Explanation) String() string {
	var builder strings.Builder
	e.writeLines(&builder, 0)
	return builder.String()
}

// maxIndentation keeps the text of a deep tree linear in its number of nodes.
const maxIndentation = 40

func (e Explanation) writeLines(builder *strings.Builder, depth int) {
	builder.WriteString(strings.Repeat("  ", min(depth, maxIndentation)) + e.Kind + " " + e.Description + "\n")
	for _, input := range e.Inputs {
		input.writeLines(builder, depth+1)
	}
}
