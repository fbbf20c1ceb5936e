package query

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// listReads sets v.reads to the summaries that root needs.
func (v *evaluation) listReads(root *compiler.Node, steps matrix.Steps) error {
	v.readIndexes, v.subtrees, v.subtreeBytes, v.fetching = map[*compiler.Node]int{}, map[*compiler.Node]*subtree{}, 0, nil
	if _, err := v.checkSubquerySteps(root, steps); err != nil {
		return err
	}
	return v.collectReads(root, steps, nil)
}

// checkSubquerySteps applies Limits.MaxSteps to all subqueries of node, before anything is allocated or registered for them.
// It returns the longest time that the steps of one span.
func (v *evaluation) checkSubquerySteps(node *compiler.Node, steps matrix.Steps) (span int64, err error) {
	if steps.Count == 0 {
		return 0, nil
	}
	if steps, err = v.getInputSteps(node, steps); node.Kind == compiler.KindSubquery {
		span = steps.End() - steps.Start
	}
	for i := 0; i < len(node.Inputs) && err == nil; i++ {
		var inputSpan int64
		inputSpan, err = v.checkSubquerySteps(node.Inputs[i], steps)
		span = max(span, inputSpan)
	}
	return span, err
}

// collectReads adds the reads of node. enclosing is the subtree that node belongs to, or nil.
func (v *evaluation) collectReads(node *compiler.Node, steps matrix.Steps, enclosing *subtree) error {
	if steps.Count == 0 {
		return nil
	}
	// A revision of all rows reuses the labels that the graph has bound for the rule's new steps.
	if enclosing == nil && v.request.keys == nil && v.isSubtreeRoot(node, steps) && v.reserveSubtree(node, steps) {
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
		v.readIndexes[node] = v.addRead(summary.Read{Summary: node.Summary, Steps: steps, Output: node.Output, IsRevision: v.request.isRevision, Keys: v.request.keys})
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

// addSourceRead is addRead for a source of the graph.
func (v *evaluation) addSourceRead(read summary.Read) int {
	read.IsRevision = v.request.isRevision
	return v.addRead(read)
}

// readKey identifies a summary.Read.
type readKey struct {
	summary      string
	steps        matrix.Steps
	function     cell.Function
	quantileBits uint64
	held         summary.HeldSteps
	keys         xxh3.Uint128
}

// readSet lists distinct reads. The zero value is empty.
type readSet struct {
	reads   []summary.Read
	indexes map[readKey]int
}

// addRead returns the index of a read, which equal reads share. It is ordered if any of them is.
func (s *readSet) addRead(read summary.Read) int {
	var encoder wire.Encoder
	read.Summary.Encode(&encoder)
	key := readKey{string(encoder.Bytes), read.Steps, read.Output.Function, math.Float64bits(read.Output.Quantile), read.Held, read.Keys.GetID()}
	if s.indexes == nil {
		s.indexes = map[readKey]int{}
	}
	index, found := s.indexes[key]
	if !found {
		index, s.reads = len(s.reads), append(s.reads, read)
		s.indexes[key] = index
	}
	s.reads[index].Output.IsUnordered = s.reads[index].Output.IsUnordered && read.Output.IsUnordered
	s.reads[index].IsRevision = s.reads[index].IsRevision && read.IsRevision
	return index
}

// readSummaries sets v.results to those of v.reads, and fetches the sources of the subtrees.
func (v *evaluation) readSummaries() error {
	if v.published.Watermark == 0 {
		return nil
	}
	options := summary.ReadOptions{MaxBytes: v.engine.config.Limits.MaxMemoryBytes, Recurring: work.GetOrigin(v.ctx).IsReserved, MayRestart: v.request.mayRestart}
	if v.request.Step > 0 && v.request.At == nil && !v.request.IsShared {
		options.PendingTime = max(min(v.request.End, v.engine.config.GetClusterTime().UnixMilli())-v.published.Watermark, 0)
	}
	start, fetched := time.Now(), make([][]graph.FetchResult, len(v.fetching))
	var running sync.WaitGroup
	for i, refresh := range v.fetching {
		running.Go(func() { fetched[i] = refresh.FetchSources(v.ctx, options) })
	}
	if len(v.reads) > 0 {
		var meter work.Meter
		v.results = v.engine.config.Summaries.Read(work.WithMeter(v.ctx, &meter), v.published.Epoch, v.reads, options)
		v.readCost = meter.GetCounts().GetCost()
		work.Record(v.ctx, meter.GetCounts())
	}
	running.Wait()
	outcomes := append(slices.Concat(fetched...), v.listReadOutcomes()...)
	recordReadStages(v.ctx, outcomes, start)
	return v.checkReads(outcomes)
}

func (v *evaluation) listReadOutcomes() []graph.FetchResult {
	outcomes := make([]graph.FetchResult, len(v.results))
	for i, result := range v.results {
		outcomes[i] = graph.FetchResult{IsRebuilt: result.RebuiltSteps > 0, Err: result.Err}
		if result.Err == nil {
			outcomes[i].Bytes = getMatrixBytes(result.Matrix.RowCount(), result.Matrix.Steps.Count)
		}
	}
	return outcomes
}

func recordReadStages(ctx context.Context, outcomes []graph.FetchResult, start time.Time) {
	current, waitTime := stageRead, time.Duration(0)
	for _, outcome := range outcomes {
		waitTime = max(waitTime, outcome.WaitTime)
		if outcome.IsRebuilt {
			current = stageScan
		}
	}
	addDuration(ctx, stageSharedRead, waitTime)
	recordStage(ctx, current, start.Add(waitTime))
}

// checkReads reserves the memory of reads, or returns their most useful error.
func (v *evaluation) checkReads(outcomes []graph.FetchResult) error {
	var err error
	var bytes int64
	for _, outcome := range outcomes {
		bytes += outcome.Bytes
		if err == nil || getRequiredLevel(outcome.Err) > getRequiredLevel(err) {
			err = outcome.Err
		}
	}
	if err != nil {
		return err
	}
	return v.reserveMemory(bytes)
}
