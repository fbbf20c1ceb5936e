package condition

import (
	"math"
	"math/big"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleset"
)

// Reach bounds the rows and the gaps of a selector that matter to a rule, beyond what its keys say. It is immutable.
type Reach struct {
	// LastGapTime is the last step at which a gap can begin and still change a point of the ended recording rules above the selector.
	LastGapTime int64
	// Delay is how long the query offsets of the recording rules above the selector hide its samples from the rule's steps.
	Delay int64
	// PointAge is how much older than a step, beyond Delay, the newest recorded point that it reads can be.
	PointAge int64
	// queryOffset and interval are those of the rule that has the selector.
	queryOffset, interval int64
	// constants holds the labels that those and the current ones write, and that reach the rows.
	constants []labels.Label
	// alternatives holds the right operands of the operators "or" above the selector.
	alternatives []alternative
}

type alternative struct {
	operand parser.Expr
	// keys holds the labels in which a row of the rule equals the rows of operand that it depends on.
	keys compiler.LabelNames
	// results caches canHaveLabel, which each row of a large rule would repeat.
	results *sync.Map
}

func newReach(queryOffset, interval int64) Reach {
	return Reach{LastGapTime: math.MaxInt64, queryOffset: queryOffset, interval: interval}
}

// addRecorder returns r for the selectors of a recording rule that reader selects.
func (r Reach) addRecorder(recorder *ruleset.Rule, reader compiler.Input) Reach {
	for name, value := range recorder.Labels {
		if reader.Keys.Contains(name) {
			r.constants = append(slices.Clip(r.constants), labels.Label{Name: name, Value: value})
		}
	}
	if recorder.Until != 0 && !reader.HasTime {
		r.LastGapTime = min(r.LastGapTime, recorder.Until+reader.MinAge)
	} else if recorder.Until == 0 {
		r.Delay += max(0, recorder.PointDelay-r.queryOffset-max(0, reader.MinAge))
	}
	// The steps of the reader meet the grid of recorder at multiples of this distance.
	distance := big.NewInt(recorder.StepInterval)
	for _, term := range []int64{r.interval, reader.MinAge, r.Delay} {
		distance.GCD(nil, nil, distance, big.NewInt(term))
	}
	r.PointAge += recorder.StepInterval - distance.Int64()
	r.queryOffset, r.interval = recorder.PointDelay, recorder.StepInterval
	return r
}

// addPath returns r for a selector with all the operators of path above it.
func (r Reach) addPath(path []compiler.PathStep) Reach {
	var keys compiler.LabelNames
	for _, step := range path {
		keys = keys.Intersect(step.Kept)
		if join, isBinary := step.Operator.(*parser.BinaryExpr); isBinary && join.Op == parser.LOR && step.Operand == join.RHS {
			r.alternatives = append(slices.Clip(r.alternatives), alternative{step.Operand, keys, new(sync.Map)})
		}
	}
	return r
}

// IncludesRow is false if no series of the selector can change a row.
func (r Reach) IncludesRow(row labels.Labels) bool {
	isIncluded := !slices.ContainsFunc(r.constants, func(constant labels.Label) bool { return row.Get(constant.Name) != constant.Value })
	for _, next := range r.alternatives {
		row.Range(func(label labels.Label) {
			isIncluded = isIncluded && (!next.keys.Contains(label.Name) || next.canHaveLabel(label.Name))
		})
	}
	return isIncluded
}

func (a alternative) canHaveLabel(name string) bool {
	result, found := a.results.Load(name)
	if !found {
		result, _ = a.results.LoadOrStore(name, canHaveLabel(a.operand, name))
	}
	return result.(bool)
}

// canHaveLabel is rewrite.CanHaveLabel, but knows that the row of absent() has only the labels of its matchers.
func canHaveLabel(vector parser.Expr, name string) bool {
	if call, isCall := compiler.UnwrapParentheses(vector).(*parser.Call); isCall && strings.HasPrefix(call.Func.Name, "absent") {
		return slices.ContainsFunc(slices.Concat(parser.ExtractSelectors(call)...), func(matcher *labels.Matcher) bool {
			return matcher.Name == name && matcher.Type == labels.MatchEqual
		})
	}
	return rewrite.CanHaveLabel(vector, name)
}
