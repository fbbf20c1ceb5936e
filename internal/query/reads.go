package query

import (
	"math"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// listReads sets v.reads to the summaries that root needs.
func (v *evaluation) listReads(root *compiler.Node, steps matrix.Steps) error {
	v.readIndexes, v.subtrees = map[*compiler.Node]int{}, map[*compiler.Node]*subtree{}
	return v.collectReads(root, steps, nil)
}

// collectReads adds the reads of node, and checks the limits of its subqueries.
// enclosing is the subtree that node belongs to, or nil.
func (v *evaluation) collectReads(node *compiler.Node, steps matrix.Steps, enclosing *subtree) error {
	if steps.Count == 0 {
		return nil
	}
	if enclosing == nil && v.isSubtreeRoot(node, steps) {
		enclosing = v.beginSubtree(node, steps)
		v.subtrees[node] = enclosing
		if enclosing.refresh != nil {
			enclosing.delegatedSteps, enclosing.isDelegated = enclosing.refresh.GetDelegatedSteps()
		}
		if enclosing.isDelegated {
			steps = enclosing.delegatedSteps
		}
	}
	if node.Kind == compiler.KindSummary && (enclosing == nil || enclosing.refresh == nil || enclosing.isDelegated) {
		v.readIndexes[node] = v.addRead(summary.Read{Summary: node.Summary, Steps: steps, Output: node.Output})
	}
	if node.IsSumOfWindowSums() { // The two operators are evaluated as one.
		node = node.Inputs[0]
	}
	steps, err := v.getInputSteps(node, steps)
	for _, input := range node.Inputs {
		if err == nil {
			err = v.collectReads(input, steps, enclosing)
		}
	}
	return err
}

// readKey identifies a summary.Read.
type readKey struct {
	summary      string
	steps        matrix.Steps
	function     cell.Function
	quantileBits uint64
	held         summary.HeldSteps
}

// readSet lists distinct reads. The zero value is empty.
type readSet struct {
	reads   []summary.Read
	indexes map[readKey]int
}

// addRead returns the index of a read, which equal reads share.
func (s *readSet) addRead(read summary.Read) int {
	var encoder wire.Encoder
	read.Summary.Encode(&encoder)
	key := readKey{string(encoder.Bytes), read.Steps, read.Output.Function, math.Float64bits(read.Output.Quantile), read.Held}
	if s.indexes == nil {
		s.indexes = map[readKey]int{}
	}
	index, found := s.indexes[key]
	if !found {
		index, s.reads = len(s.reads), append(s.reads, read)
		s.indexes[key] = index
	}
	return index
}

// readSummaries sets v.results to those of v.reads.
func (v *evaluation) readSummaries() error {
	if len(v.reads) > 0 && v.published.Watermark != 0 {
		options := summary.ReadOptions{MaxBytes: v.engine.config.Limits.MaxMemoryBytes, Recurring: work.GetOrigin(v.ctx).IsReserved, MayRestart: v.request.mayRestart}
		if v.request.Step > 0 && v.request.At == nil {
			options.PendingTime = max(min(v.request.End, v.engine.config.Now().UnixMilli())-v.published.Watermark, 0)
		}
		var meter work.Meter
		start, current := time.Now(), stageRead
		v.results = v.engine.config.Summaries.Read(work.WithMeter(v.ctx, &meter), v.published.Epoch, v.reads, options)
		if slices.ContainsFunc(v.results, func(result summary.Result) bool { return result.RebuiltSteps > 0 }) {
			current = stageScan
		}
		recordStage(v.ctx, current, start)
		v.readCost = meter.GetCounts().GetCost()
		work.Record(v.ctx, meter.GetCounts())
	}
	return v.checkResults()
}

// checkResults reserves the memory of v.results, or returns their most useful error.
func (v *evaluation) checkResults() error {
	var err error
	var bytes int64
	for _, result := range v.results {
		if result.Err == nil {
			bytes += getMatrixBytes(result.Matrix.RowCount(), result.Matrix.Steps.Count)
		} else if err == nil || getRequiredLevel(result.Err) > getRequiredLevel(err) {
			err = result.Err
		}
	}
	if err != nil {
		return err
	}
	return v.reserveMemory(bytes)
}
