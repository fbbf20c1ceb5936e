package compiler

import (
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/topology"
)

// Panes: where series and time merge alike, a window is the merge of the
// shorter windows that tile it, so one summary serves every window.
//
//	needed:     sum by (service) (sum_over_time(x[5m]))
//	maintained: sum by (service) (sum_over_time(x[15s]))
//	derivation: merge 20 consecutive cells

const paneWidth = time.Duration(topology.PaneWidth) * time.Millisecond

// MaxPaneCount bounds the panes that tile one window, or the windows of one read. Each pane
// takes memory even if it has no cells. At 15 s they span 45 days.
const MaxPaneCount = 1 << 18

// paneFunctions lists the window functions that merge over time as the merge
// function does over series.
var paneFunctions = map[Merge][]string{
	MergeSum: {"sum_over_time", "count_over_time"},
	MergeMin: {"min_over_time"},
	MergeMax: {"max_over_time"},
}

// findPaneWindow returns the window of a local expression that can be tiled, or 0.
func findPaneWindow(tree parser.Expr, merge Merge) time.Duration {
	if call := getCall(tree, paneFunctions[merge]...); call != nil {
		tree = call.Args[0]
	} else if merge != MergeSketch {
		return 0
	}
	selector, ok := tree.(*parser.MatrixSelector)
	// Two metrics can collide once the function drops their names, which is an
	// error in a window that holds both, but not in its panes.
	if !ok || merge != MergeSketch && FindMetricName(listSelectors(selector)[0].LabelMatchers) == "" {
		return 0
	}
	return selector.Range
}

// derivePanes returns the maintained window and how many of them tile the
// needed one, or zeros.
func derivePanes(needed, maintained parser.Expr, merge Merge) (time.Duration, int) {
	window, pane := findPaneWindow(needed, merge), findPaneWindow(maintained, merge)
	if pane == 0 || window <= pane || window%pane != 0 || window/pane > MaxPaneCount {
		return 0, 0
	}
	return pane, int(window / pane)
}

func splitIntoPanes(needed Summary, tree parser.Expr) []Summary {
	if findPaneWindow(tree, needed.Merge) <= paneWidth {
		return nil
	}
	needed.Local = (&printer{window: paneWidth}).format(tree)
	return []Summary{needed}
}
