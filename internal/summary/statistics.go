package summary

import (
	"sync"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

// Usage describes the reads of one summary at one step interval on one node,
// since the previous call of TakeUsage.
type Usage struct {
	Summary compiler.Summary
	// PaneWidth is the widest pane that could serve the reads: the greatest
	// common divisor of their step times. It is 0 if that is not whole seconds.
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
	// SeriesCount and GroupCount are those of the largest rebuild. Without a
	// rebuild, SeriesCount may be an estimate from the index.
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
	Epoch uint64
	// Bytes counts against Config.SummaryMemory. UndoBytes, the overwritten cells
	// that keep earlier epochs readable, is small except after a burst of late samples.
	Bytes, UndoBytes        int64
	GroupCount, SeriesCount int
	// ReadCount counts the reads that the cells served, and ReadCPU their cost.
	ReadCount int64
	ReadCPU   time.Duration
	// PaneCount counts the panes that advances appended, and PaneCPU their cost.
	PaneCount int
	PaneCPU   time.Duration
	// CorrectionCPU is the cost of late samples, recomputed cells included.
	CorrectionCPU time.Duration
	WarmUpCPU     time.Duration
	// Age is the time since the owner began to maintain the summary.
	Age time.Duration
}

// maxUsageEntries bounds the statistics between two calls of TakeUsage.
const maxUsageEntries = 100_000

// usageRecorder accumulates Usage.
type usageRecorder struct {
	mutex   sync.Mutex
	entries map[usageKey]*Usage
}

type usageKey struct {
	summary   string
	paneWidth int64
}

// getPaneWidth returns Usage.PaneWidth for steps. A single step follows the
// watermark, so it needs a pane wherever the watermark can be.
func getPaneWidth(steps matrix.Steps) int64 {
	width, remainder := steps.Interval, max(steps.Start, -steps.Start)
	if steps.Count == 1 {
		width = topology.PaneWidth
	}
	for remainder != 0 {
		width, remainder = remainder, width%remainder
	}
	if width%1000 != 0 {
		return 0
	}
	return width
}

// update calls change on the entry of a need, unless the recorder is full.
func (r *usageRecorder) update(needed *need, paneWidth int64, change func(*Usage)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := usageKey{needed.encoded, paneWidth}
	usage := r.entries[key]
	if usage == nil {
		if len(r.entries) == maxUsageEntries {
			return
		}
		usage = &Usage{Summary: needed.summary, PaneWidth: paneWidth}
		r.entries[key] = usage
	}
	change(usage)
}

func (r *usageRecorder) recordRead(read gap, epoch topology.Epoch, options ReadOptions) {
	r.update(read.need, read.paneWidth, func(usage *Usage) {
		usage.RequestCount++
		usage.StepCount = max(usage.StepCount, read.steps.Count+int(options.PendingTime/max(read.steps.Interval, 1)))
		usage.MaxAge = max(usage.MaxAge, epoch.Watermark+options.PendingTime-read.steps.Start)
		usage.Recurring = usage.Recurring || options.Recurring
	})
}

func (r *usageRecorder) recordRebuild(rebuilt gap, result operator.Result, latency time.Duration) {
	r.update(rebuilt.need, rebuilt.paneWidth, func(usage *Usage) {
		if usage.RebuildCount++; usage.RebuildCount == 1 {
			usage.SeriesCount = 0
		}
		usage.RebuiltSteps += rebuilt.steps.Count
		usage.RebuildCPU += result.CPU
		usage.RebuildLatency += latency
		usage.SeriesCount, usage.GroupCount = max(usage.SeriesCount, result.SeriesCount), max(usage.GroupCount, result.Table.GroupCount())
	})
}

// recordSeriesCount lets the planner price a read whose rebuild may never end.
func (r *usageRecorder) recordSeriesCount(missing gap, seriesCount int) {
	r.update(missing.need, missing.paneWidth, func(usage *Usage) {
		if usage.RebuildCount == 0 {
			usage.SeriesCount = seriesCount
		}
	})
}

// TakeUsage returns, in any order, and resets the statistics of this node's reads.
func (s *Service) TakeUsage() []Usage {
	s.usage.mutex.Lock()
	entries := s.usage.entries
	s.usage.entries = map[usageKey]*Usage{}
	s.usage.mutex.Unlock()
	result := make([]Usage, 0, len(entries))
	for _, usage := range entries {
		result = append(result, *usage)
	}
	return result
}
