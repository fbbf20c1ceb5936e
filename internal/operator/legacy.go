package operator

import (
	"context"

	"panedb/internal/work"
)

// Priority is replaced by work.Origin.
type Priority uint8

// PriorityAdvance is reserved work. The others are equal.
const (
	PriorityQuery Priority = iota
	PriorityAdvance
	PriorityRebuild
	PriorityWarmUp
)

// Evaluate is EvaluateRequests for a caller that sets no work.Origin.
func (e *Evaluator) Evaluate(ctx context.Context, priority Priority, partitions []Partition, requests []Request) []Result {
	if priority == PriorityAdvance {
		ctx = work.WithOrigin(ctx, work.Origin{IsReserved: true})
	}
	results := e.EvaluateRequests(ctx, partitions, requests)
	for i := range results {
		results[i].CPU, results[i].CorrectionCPU = results[i].Work.GetCost(), results[i].CorrectionWork.GetCost()
	}
	return results
}
