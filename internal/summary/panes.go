package summary

import (
	"math"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// paneForm is a sketch summary with a window of one pane, from which a longer
// window follows by merging. A rebuild of overlapping windows uses it to insert
// each sample into one sketch, instead of one per window.
type paneForm struct {
	summary   compiler.Summary
	paneCount int
	paneWidth int64
}

func findPaneForm(needed compiler.Summary) *paneForm {
	if needed.Merge != compiler.MergeSketch {
		return nil
	}
	for _, candidate := range compiler.Candidates(needed) {
		derivation, isDerivable := compiler.Derive(needed, candidate)
		if isDerivable && derivation.Panes > 1 && len(derivation.Filter) == 0 && !derivation.Regroup {
			return &paneForm{summary: candidate, paneCount: derivation.Panes, paneWidth: derivation.PaneWidth}
		}
	}
	return nil
}

// getPanes returns the panes of the gap's windows, and whether to evaluate them
// instead of the windows: those overlap, and the panes are not far more numerous.
func (g gap) getPanes() (panes matrix.Steps, isUseful bool) {
	const maxPanesPerStep = 64
	form := g.need.panes
	if form == nil || g.steps.Count < 2 || !cell.IsAligned(g.steps, form.paneWidth) {
		return matrix.Steps{}, false
	}
	start := g.steps.Start - int64(form.paneCount-1)*form.paneWidth
	panes = matrix.Steps{Start: start, Interval: form.paneWidth, Count: int((g.steps.End()-start)/form.paneWidth) + 1}
	return panes, panes.Count < min(form.paneCount, maxPanesPerStep)*g.steps.Count
}

// getSource returns what a rebuild of the gap evaluates.
func (g gap) getSource() (compiler.Summary, matrix.Steps) {
	if panes, isUseful := g.getPanes(); isUseful {
		return g.need.panes.summary, panes
	}
	return g.need.summary, g.steps
}

// finalize computes the gap's result from the table of its source.
func (g gap) finalize(table *cell.Table) (*matrix.Matrix, error) {
	panes, isUseful := g.getPanes()
	if !isUseful {
		return table.Finalize(g.output)
	}
	epoch := topology.Epoch{Watermark: panes.End()}
	history := cell.NewHistory(table.Spec(), panes.Interval, panes.Count, epoch)
	history.Load(table)
	return history.NewView(cell.Projection{Panes: g.need.panes.paneCount}).Read(epoch.Number, g.steps, g.output, math.MaxInt64)
}
