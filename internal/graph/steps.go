package graph

import (
	"math"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
)

// EstimateStepBytes returns what the nodes of a supported plan allocate for steps, even if they have no rows.
// The caller of BeginRefresh and BeginAnswer keeps it within GetMaxStepBytes.
func EstimateStepBytes(plan *compiler.Node, steps matrix.Steps) int64 {
	return int64(min(sumPlanStepBytes(plan, steps), math.MaxInt64/2))
}

// GetMaxStepBytes returns the limit of EstimateStepBytes for one query.
func (g *Graph) GetMaxStepBytes() int64 { return g.config.MaxReadBytes / 4 }

func sumPlanStepBytes(plan *compiler.Node, steps matrix.Steps) float64 {
	var subquery *compiler.Subquery
	if plan.Kind == compiler.KindSubquery {
		subquery = new(plan.GetSubquery())
	}
	return sumStepBytes(subquery, steps, plan.Inputs, sumPlanStepBytes)
}

func sumNodeStepBytes(current *node, steps matrix.Steps) float64 {
	return sumStepBytes(current.subquery, steps, current.inputs, sumNodeStepBytes)
}

// sumStepBytes adds the bytes of one operator, whose subquery may be nil, to those of its inputs.
func sumStepBytes[Node any](subquery *compiler.Subquery, steps matrix.Steps, inputs []Node, sumInput func(Node, matrix.Steps) float64) float64 {
	bytes := stepOverheadBytes * float64(steps.Count)
	if subquery != nil && steps.Count > 0 { // Each step refers to all columns of its window.
		bytes += 8 * float64(subquery.Range/subquery.Step) * float64(steps.Count)
		steps = subquery.GetInputSteps(steps)
	}
	for _, input := range inputs {
		bytes += sumInput(input, steps)
	}
	return bytes
}
