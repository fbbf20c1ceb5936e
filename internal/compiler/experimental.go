package compiler

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// ExperimentalFeature is the value of --enable-feature that Prometheus has for its experimental functions.
const ExperimentalFeature = "promql-experimental-functions"

// supportedExperiments are the experimental functions whose result at a step depends on their operands alone. They run as final operators.
var supportedExperiments = []string{
	"double_exponential_smoothing", "histogram_quantiles", "integral", "limit_ratio", "limitk", "mad_over_time", "max_of", "min_of",
	"sort_by_label", "sort_by_label_desc", "ts_of_first_over_time", "ts_of_last_over_time", "ts_of_max_over_time", "ts_of_min_over_time",
}

// maxExperimentArguments bounds the labels of sort_by_label, whose sort cannot be interrupted.
const maxExperimentArguments = 64

// findExperiment returns the name of one experimental function under root, or "". It fails for one that is not supported.
func findExperiment(root parser.Expr) (found string, err error) {
	parser.Inspect(root, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall && call.Func.Experimental {
			if found = call.Func.Name; len(call.Args) > maxExperimentArguments {
				err = fmt.Errorf("%s() has %d arguments, over the limit of %d", found, len(call.Args), maxExperimentArguments)
			}
		} else if aggregation, isAggregation := node.(*parser.AggregateExpr); isAggregation && aggregation.Op.IsExperimentalAggregator() {
			found = aggregation.Op.String()
		}
		if found != "" && !slices.Contains(supportedExperiments, found) {
			err = fmt.Errorf("the experimental function %s() is not supported", found)
		}
		return err
	})
	return found, err
}

// RuleParser is Parser without the experimental functions, which the rewrites of rules do not know.
func RuleParser() parser.Parser { return ruleParser{Parser()} }

type ruleParser struct{ parser.Parser }

func (p ruleParser) ParseExpr(text string) (parser.Expr, error) {
	root, err := p.Parser.ParseExpr(text)
	if err != nil {
		return nil, err
	} else if name, _ := findExperiment(root); name != "" {
		return nil, fmt.Errorf("%s() is experimental, and not supported in rules", name)
	}
	return root, nil
}
