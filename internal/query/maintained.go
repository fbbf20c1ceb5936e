package query

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// This file hands the largest supported subtrees of a plan to the graph, which may
// maintain them. The operators above them run at every request.

// subtree is a part of a plan that the graph supports.
type subtree struct {
	request graph.Request
	// refresh is nil if the graph had no answer. All steps of its summaries are then read.
	refresh *graph.Refresh
	// With isDelegated, the ordinary evaluator computes delegatedSteps.
	isDelegated    bool
	delegatedSteps matrix.Steps
}

// Advancer is an optional interface of Views, which Engine.Advance calls.
type Advancer interface {
	Advance(ctx context.Context, epoch topology.Epoch)
}

// Advance prepares the maintained answers for an epoch. Call it after the summaries have
// advanced, and before the epoch is published.
func (e *Engine) Advance(ctx context.Context, epoch topology.Epoch) {
	var running sync.WaitGroup
	defer running.Wait()
	if views, canAdvance := e.config.Views.(Advancer); canAdvance {
		running.Go(func() { views.Advance(ctx, epoch) })
	}
	e.graph.Advance(ctx, epoch)
}

// StartPrefetching refreshes the answers of periodic queries ahead of their requests. Call stop
// before closing Config.Summaries.
func (e *Engine) StartPrefetching() (stop func()) { return e.graph.StartPrefetching() }

// SaveAnswers passes the settled steps of the maintained answers to the tile store.
func (e *Engine) SaveAnswers() { e.graph.SaveAnswers() }

// GetGraphSize describes the answers that this node maintains.
func (e *Engine) GetGraphSize() graph.Size { return e.graph.GetSize() }

// isSubtreeRoot reports whether the graph can evaluate node at steps.
func (v *evaluation) isSubtreeRoot(node *compiler.Node, steps matrix.Steps) bool {
	// The graph returns rows in label order. Only the order of topk can be restored from them.
	_, isAggregation := node.Expression.(*parser.AggregateExpr)
	needsOrder := node.IsOrdered && v.isInstant() && !isAggregation
	return v.published.Watermark != 0 && steps.End() <= v.published.Watermark && node.Kind != compiler.KindNumber && !needsOrder && graph.IsSupported(node)
}

// reserveSubtree reserves what the graph allocates for the steps of node. It reports false if the
// subtrees of the query would exceed their share of its memory. The ordinary evaluator then computes node.
func (v *evaluation) reserveSubtree(node *compiler.Node, steps matrix.Steps) bool {
	bytes := graph.EstimateStepBytes(node, steps)
	if bytes > v.engine.graph.GetMaxStepBytes()-v.subtreeBytes || v.reserveMemory(bytes) != nil {
		return false
	}
	v.subtreeBytes += bytes
	return true
}

func (v *evaluation) newGraphRequest(node *compiler.Node, steps matrix.Steps) graph.Request {
	return graph.Request{
		Plan: node, Steps: steps, Epoch: v.published.Epoch, Span: v.request.span, Variant: v.request.prefix.getVariant(),
		ExactFrom: v.request.prefix.exactFrom, IsRule: v.request.isBatched, IsOneOff: v.request.isOneOff,
		FetchesSources: v.fetchesSources, IsInternal: v.request.At != nil || v.request.isPrefix, Query: v.homeQuery, Pattern: v.pattern,
	}
}

func (v *evaluation) beginSubtree(node *compiler.Node, steps matrix.Steps) *subtree {
	added := &subtree{request: v.newGraphRequest(node, steps)}
	if !v.request.readsAllSteps {
		added.refresh = v.engine.graph.BeginRefresh(added.request, v.storedMemory, v.addSourceRead)
	}
	if added.refresh != nil && added.refresh.NeedsFetch() {
		v.fetching = append(v.fetching, added.refresh)
	}
	return added
}

// evaluateSubtree returns nil and no error if the ordinary evaluator must compute node.
func (v *evaluation) evaluateSubtree(node *compiler.Node, part *subtree) (*matrix.Matrix, error) {
	if part.refresh != nil {
		return v.finishRefresh(node, part.refresh)
	}
	var inputs []summary.Result
	node.Walk(func(member *compiler.Node) {
		if index, found := v.readIndexes[member]; found {
			inputs = append(inputs, v.results[index])
		}
	})
	if len(inputs) == 0 {
		return nil, nil
	}
	part.request.ReadCost = v.readCost * time.Duration(len(inputs)) / time.Duration(len(v.readIndexes))
	refresh := v.engine.graph.BeginAnswer(part.request, inputs, v.addSourceRead)
	if refresh == nil {
		return nil, nil
	}
	points, err := v.finishRefresh(node, refresh)
	if errors.Is(err, graph.ErrNeedsAllSteps) {
		return nil, nil
	}
	return points, err
}

func (v *evaluation) finishRefresh(node *compiler.Node, refresh *graph.Refresh) (*matrix.Matrix, error) {
	if steps, isDelegated := refresh.GetDelegatedSteps(); isDelegated {
		return v.finishDelegated(node, refresh, steps)
	}
	counts, bytes := refresh.EstimateCost(v.results)
	if err := v.reserveMemory(bytes); err != nil {
		return nil, err
	}
	ticket, err := v.waitForTicket(counts)
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	current := stageRefresh
	if refresh.IsFirst() {
		current = stageLoad
	}
	defer recordStage(v.ctx, current, time.Now())
	points, notes, err := refresh.Finish(v.ctx, v.results)
	if err != nil {
		return nil, err
	}
	if len(notes) > 0 {
		v.annotateSubtree(node, notes)
	}
	if node.IsOrdered && v.isInstant() && points.Steps.Count == 1 {
		return selectRanked(node.Expression.(*parser.AggregateExpr), []float64{node.Inputs[1].Value}, points)
	}
	return points, nil
}

func (v *evaluation) finishDelegated(node *compiler.Node, refresh *graph.Refresh, steps matrix.Steps) (*matrix.Matrix, error) {
	earlier := v.annotations
	v.annotations = nil
	points, err := v.computeRows(node, steps)
	added := v.annotations
	v.annotations = earlier
	if err != nil {
		return nil, err
	}
	v.annotations.Merge(added)
	return refresh.FinishDelegated(points, len(added) > 0, v.results)
}

// annotateSubtree adds the annotations of notes, in the order of ordinary evaluation.
func (v *evaluation) annotateSubtree(node *compiler.Node, notes []graph.Note) {
	for _, input := range node.Inputs {
		v.annotateSubtree(input, notes)
	}
	for _, note := range notes {
		switch {
		case note.Node != node.ID:
		case node.Kind == compiler.KindSummary:
			v.annotateSummary(node)
			return
		default:
			v.addRepair(node, note.Time, note.Repair)
		}
	}
}
