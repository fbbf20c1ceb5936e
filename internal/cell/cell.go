// Package cell holds the partial results of summaries.
//
// A cell is the state of one merge function for one group at one step. Cells
// merge in any order with the same result, bit for bit (invariant I6), and are
// rounded once, by Finalize.
//
// A Table is the groups-by-steps array of cells that a partition computes, and
// that nodes exchange and merge. A History holds the tiles of a summary, each
// an aligned run of panes. It advances by Deltas, and stays readable at recent epochs.
//
// Labels are larger than cells, so the work of a pane touches only those of new groups. A
// Dictionary numbers the groups of a summary, and a Receiver translates other nodes' numbers to them.
// The Dictionary of a History shares its labels with the whole process (package labelset).
package cell

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/errid"
)

// ErrDuplicateLabelSet reports two rows with equal labels at one step.
var ErrDuplicateLabelSet = errid.Define("duplicate-label-set", errid.Execution)

// Merge is a merge function. The values are part of wire formats.
type Merge uint8

// The merge functions.
const (
	// Rows keeps the series themselves: each series is its own group.
	Rows Merge = iota
	// Sum is an exact sum and a count. It serves sum, avg, count and group.
	Sum
	// Count serves count and group.
	Count
	// Min and Max ignore NaN unless every value is NaN. -0 is less than +0.
	Min
	Max
	// TopK and BottomK keep K series per group. NaN ranks last in both, and of
	// two equal values, the one with the lower labels ranks first.
	TopK
	BottomK
	// Sketch pools values for quantiles.
	Sketch
)

var mergeNames = [...]string{"rows", "sum", "count", "min", "max", "topk", "bottomk", "sketch"}

// IsValid reports whether m is one of the merge functions.
func (m Merge) IsValid() bool { return int(m) < len(mergeNames) }

func (m Merge) String() string {
	if !m.IsValid() {
		return fmt.Sprintf("merge(%d)", uint8(m))
	}
	return mergeNames[m]
}

// Spec is the type of a cell.
type Spec struct {
	Merge Merge
	// K is the number of series that TopK and BottomK keep.
	K int
}

// Function selects the value that Finalize computes from a cell.
type Function uint8

// The output functions.
const (
	// OutputValue is the merge function's own result: the sum, count, minimum,
	// maximum or rows.
	OutputValue Function = iota
	// OutputMean is the mean of a Sum cell.
	OutputMean
	// OutputCount is the number of contributions to a Sum or Count cell.
	OutputCount
	// OutputGroup is 1 for every non-empty Sum or Count cell.
	OutputGroup
	// OutputQuantile is a quantile of a Sketch cell.
	OutputQuantile
)

// Output describes how cells become floats. The zero value is OutputValue.
type Output struct {
	Function Function
	// Quantile is the parameter of OutputQuantile.
	Quantile float64
	// IsUnordered allows rows in any order, which spares sorting their labels.
	IsUnordered bool
	// DefersLabels, which requires IsUnordered, allows a result with matrix.Matrix.GetDeferredSet in place of Labels.
	DefersLabels bool
}

// Projection derives the cells of one summary from those of a more detailed
// one. The zero value is the identity.
type Projection struct {
	// Filter keeps the groups whose labels satisfy every matcher.
	Filter []*labels.Matcher
	// Regroup merges the groups that agree on the labels in Grouping or, if
	// Without is set, on all other labels except the metric name.
	Regroup  bool
	Grouping []string
	Without  bool
	// K, if positive, replaces the K of TopK and BottomK cells. It must not
	// exceed the source's.
	K int
	// Panes, if above 1, makes the cell at a step the merge of that many
	// consecutive source cells, the last of which is at that step.
	Panes int
}

// keepsLabel reports whether the groups that Regroup merges agree on the label with a name.
func (p *Projection) keepsLabel(name string) bool {
	return p.Without != (slices.Contains(p.Grouping, name) || p.Without && name == model.MetricNameLabel)
}
