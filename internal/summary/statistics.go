package summary

import (
	"time"

	"panedb/internal/compiler"
)

// Usage describes the reads of one summary at one step interval on one node,
// since the previous call of TakeUsage.
type Usage struct {
	Summary compiler.Summary
	// PaneWidth is the widest pane that could serve the reads: the greatest
	// common divisor of their step times. It is 0 if they are off the pane grid.
	PaneWidth int64
	// StepCount is the largest number of steps in one read.
	StepCount int
	// MaxAge is the largest distance in milliseconds from a read's first step to
	// the watermark: the history that a maintained summary must retain.
	MaxAge int64
	// Recurring reports that the reads had ReadOptions.Recurring set.
	Recurring    bool
	RequestCount int
	// RebuildCount counts the rebuilds, RebuiltSteps their steps, RebuildCPU
	// their CPU time on all nodes, and RebuildLatency their elapsed time.
	RebuildCount   int
	RebuiltSteps   int
	RebuildCPU     time.Duration
	RebuildLatency time.Duration
	// SeriesCount and GroupCount are those of the largest rebuild.
	SeriesCount, GroupCount int
}

// State is the state of a maintained summary on one owner.
type State string

// The states of a maintained summary.
const (
	// StateQueued means that the summary waits for its warm-up.
	StateQueued State = "queued"
	// StateWarming means that the summary does not cover its retained panes yet.
	StateWarming State = "warming"
	// StateWarm means that the summary covers all its retained panes.
	StateWarm State = "warm"
	// StateRetiring means that the Plan no longer assigns the summary to this
	// node, which keeps it until its replacements are warm.
	StateRetiring State = "retiring"
	// StateDemoted means that the owner dropped the summary because its
	// evaluation failed or it exceeded the memory budget.
	StateDemoted State = "demoted"
)

// Status describes one maintained summary on one owner. Counters and CPU times
// are cumulative; CPU times include the work on other nodes.
type Status struct {
	Placement Placement
	State     State
	// DemotionReason is the error text for StateDemoted.
	DemotionReason string
	// Epoch is the number of the newest epoch that the cells reflect.
	Epoch                   uint64
	Bytes                   int64
	GroupCount, SeriesCount int
	// ReadCount counts the reads that the cells served.
	ReadCount int64
	// PaneCount counts the panes that advances appended, and PaneCPU their cost.
	PaneCount int
	PaneCPU   time.Duration
	// CorrectionCPU is the cost of late samples, recomputed cells included.
	CorrectionCPU time.Duration
	WarmUpCPU     time.Duration
	// Age is the time since the owner began to maintain the summary.
	Age time.Duration
}
