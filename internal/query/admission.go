package query

import (
	"context"
	"time"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// This file charges the work of final operators to the node's queue, and their
// memory to its budget. A ticket covers one operator, whose inputs are complete, so
// no ticket is held during a read.

// withShape makes the jobs of ctx share the queue with those of similar queries.
func withShape(ctx context.Context, shape uint64) context.Context {
	origin := work.GetOrigin(ctx)
	origin.Shape = shape
	return work.WithOrigin(ctx, origin)
}

// withAge gives a request the age by which its scans are ordered, unless it is a part of another. A request
// at a given epoch is the server's own, such as the check of a recorded name, for which many queries wait.
func (e *Engine) withAge(ctx context.Context, consistency Consistency) context.Context {
	if _, found := work.GetAge(ctx); found || !e.hasClusterVersion(topology.ClusterVersion5) {
		return ctx
	} else if consistency.At != nil {
		return work.WithAge(ctx, work.MaxAge)
	}
	return work.WithAge(ctx, 0)
}

func (v *evaluation) admitWork(counts work.Counts) (*work.Ticket, error) {
	if err := v.ctx.Err(); err != nil {
		return nil, err
	}
	ticket, err := v.waitForTicket(counts)
	if err == nil {
		work.Record(v.ctx, counts)
	}
	return ticket, err
}

func (v *evaluation) waitForTicket(counts work.Counts) (*work.Ticket, error) {
	defer recordStage(v.ctx, stageQueue, time.Now())
	return v.engine.config.Queue.Admit(v.ctx, counts.GetCost())
}

// admitOperator admits an operator over inputs, of which some may be nil, and
// reserves as much memory for its intermediate arrays as they have.
func (v *evaluation) admitOperator(inputs []*matrix.Matrix) (*work.Ticket, error) {
	var counts work.Counts
	var bytes int64
	for _, input := range inputs {
		if input != nil {
			counts.Add(work.Counts{work.SeriesBound: int64(input.RowCount()), work.CellsMerged: int64(len(input.Values))})
			bytes += input.MeasureBytes()
		}
	}
	if err := v.reserveMemory(bytes); err != nil {
		return nil, err
	}
	return v.admitWork(counts)
}

// admitWindows admits a function over the windows of a selector or subquery node.
func (v *evaluation) admitWindows(node *compiler.Node, samples []summary.Series, steps matrix.Steps) (*work.Ticket, error) {
	return v.admitWork(work.Counts{
		work.SeriesBound:    int64(len(samples)),
		work.SeriesSteps:    int64(len(samples)) * int64(steps.Count),
		work.SamplesDecoded: countSamples(samples) * v.countWindowsPerSample(node, steps),
	})
}

// countWindowsPerSample returns how many windows of a selector or subquery node can hold one sample.
func (v *evaluation) countWindowsPerSample(node *compiler.Node, steps matrix.Steps) int64 {
	ends, length := v.getWindows(node, steps)
	if ends.Count < steps.Count { // An @ modifier gives all steps the same window.
		return int64(steps.Count)
	}
	return min(length/steps.Interval+1, int64(steps.Count))
}

// checkMemory fails if the evaluation may not allocate that many more bytes.
func (v *evaluation) checkMemory(bytes int64) error {
	err := v.reserveMemory(bytes)
	if err == nil {
		v.memory.Shrink(bytes)
	}
	return err
}

func (v *evaluation) reserveMemory(bytes int64) error {
	return v.engine.growReservation(v.memory, bytes)
}

// growReservation applies Limits.MaxMemoryBytes, and then the node's budget.
func (e *Engine) growReservation(memory *budget.Reservation, bytes int64) error {
	if limits := e.config.Limits; memory.GetBytes()+bytes > limits.MaxMemoryBytes {
		return limits.newMemoryError()
	}
	return memory.Grow(bytes)
}

// getMatrixBytes returns the size of the points of a matrix.
func getMatrixBytes(rowCount, stepCount int) int64 { return 8 * int64(rowCount) * int64(stepCount) }
