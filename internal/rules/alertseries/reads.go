package alertseries

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// ListSelectors returns the selectors of a query, or none if it cannot select the series of alerts, or of otherNames. Such a query is not parsed again.
func ListSelectors(text string, otherNames ...string) []compiler.Input {
	if !strings.Contains(text, "ALERT") && !slices.ContainsFunc(otherNames, func(name string) bool { return strings.Contains(text, name) }) && !hasUnnamedSelector(text) {
		return nil
	}
	tree, err := compiler.Parser().ParseExpr(text)
	if err != nil {
		return nil // The compiler reports the error.
	}
	return compiler.ListInputs(tree, compiler.Input{})
}

// hasUnnamedSelector reports whether text has a selector with no metric name before its braces.
func hasUnnamedSelector(text string) bool {
	var previous, item parser.Item
	for lexer := parser.Lex(text[:strings.LastIndexByte(text, '{')+1]); item.Typ != parser.EOF && item.Typ != parser.ERROR; previous = item {
		if lexer.NextItem(&item); item.Typ == parser.LEFT_BRACE && previous.Typ != parser.IDENTIFIER && previous.Typ != parser.METRIC_IDENTIFIER {
			return true
		}
	}
	return false
}

// ReadMarkers returns the series of a metric by the ID of their rule.
func ReadMarkers(ctx context.Context, env *ruleeval.Environment, published topology.Published, metric string, times ruleset.TimeRange) (map[string]summary.Series, error) {
	selection := env.NewSelection(published, times.After+1, ruleset.NewNameMatcher(metric), labels.MustNewMatcher(labels.MatchEqual, model.InstanceLabel, ""))
	selection.MaxTime = min(selection.MaxTime, times.Through)
	allSeries, err := env.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	byRule := map[string]summary.Series{}
	for _, series := range allSeries {
		byRule[series.Labels.Get(ruleeval.RuleLabel)] = series
	}
	return byRule, err
}
