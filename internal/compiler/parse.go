package compiler

import (
	"maps"

	"github.com/prometheus/prometheus/promql/parser"
)

// PooledQuantileFunction is panedb's one extension to PromQL.
const PooledQuantileFunction = "quantile_over_time_by"

var promQLParser = newParser()

func newParser() parser.Parser {
	functions := maps.Clone(parser.Functions)
	functions[PooledQuantileFunction] = &parser.Function{
		Name:       PooledQuantileFunction,
		ArgTypes:   []parser.ValueType{parser.ValueTypeScalar, parser.ValueTypeMatrix, parser.ValueTypeString},
		Variadic:   -1,
		ReturnType: parser.ValueTypeVector,
	}
	return parser.NewParser(parser.Options{Functions: functions})
}

// Parser returns the parser of panedb's dialect: stable PromQL and
// PooledQuantileFunction.
func Parser() parser.Parser { return promQLParser }
