package query

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/summary"
)

// typeAndUnitLabel carries a copy of __type__ and __unit__ through the functions that drop them, from
// a selector to the aggregation that has compiler.Node.KeepsSeriesApart.
const typeAndUnitLabel = "__type_and_unit__"

// addTypeAndUnitLabel returns samples, or a copy in label order in which the series with a type or a unit have typeAndUnitLabel.
func addTypeAndUnitLabel(samples []summary.Series) []summary.Series {
	isTyped := func(series summary.Series) bool {
		return series.Labels.Has(model.MetricTypeLabel) || series.Labels.Has(model.MetricUnitLabel)
	}
	if !slices.ContainsFunc(samples, isTyped) {
		return samples
	}
	samples = slices.Clone(samples)
	for i, series := range samples {
		value := fmt.Sprintf("%q%q", series.Labels.Get(model.MetricTypeLabel), series.Labels.Get(model.MetricUnitLabel))
		samples[i].Labels = labels.NewBuilder(series.Labels).Set(typeAndUnitLabel, value).Labels()
	}
	slices.SortFunc(samples, func(a, b summary.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return samples
}

// dropTypeAndUnitLabel returns node, or a copy of an aggregation whose groups would otherwise keep typeAndUnitLabel.
func dropTypeAndUnitLabel(node *compiler.Node) *compiler.Node {
	aggregation, isAggregation := node.Expression.(*parser.AggregateExpr)
	if !isAggregation || !node.KeepsSeriesApart || !aggregation.Without {
		return node
	}
	node, aggregation = new(*node), new(*aggregation)
	node.Expression, aggregation.Grouping = aggregation, append(slices.Clone(aggregation.Grouping), typeAndUnitLabel)
	return node
}
