package summary

import (
	"context"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Source is a summary on a cell.Grid.
type Source struct {
	Summary          compiler.Summary
	PaneWidth, Phase int64
}

// NewSource returns the Source of summary on grid.
func NewSource(summary compiler.Summary, grid cell.Grid) Source {
	return Source{summary, grid.PaneWidth, grid.Phase}
}

// GetGrid returns the times of the panes.
func (s Source) GetGrid() cell.Grid { return cell.Grid{PaneWidth: s.PaneWidth, Phase: s.Phase} }

// Key identifies a Source.
type Key struct {
	Fingerprint compiler.Fingerprint
	cell.Grid
}

// Key returns the identity of s.
func (s Source) Key() Key { return Key{s.Summary.Fingerprint(), s.GetGrid()} }

// Placement is the decision to keep the newest panes of a Source live.
type Placement struct {
	Source
	// RetainedPanes counts back from the watermark. Older tiles stay only while memory is free.
	RetainedPanes int
}

// Plan is what one node maintains.
type Plan struct {
	// Placements is ordered by decreasing value.
	Placements []Placement
	// CoresPerByte is the price of memory at which the plan was made.
	CoresPerByte float64
}

// Usage describes one read.
type Usage struct {
	// Source has the summary of the read, and a PaneWidth of 0 if its steps lie on no grid.
	Source
	Steps matrix.Steps
	// MaxAge is the distance in milliseconds from the first step to the watermark.
	MaxAge int64
	// IsRule is ReadOptions.Recurring, and IsIncremental reports Read.Held.
	IsRule, IsIncremental bool
	// IsOwned reports that the node served the read as the summary's owner.
	IsOwned      bool
	RebuiltSteps int
	Work         work.Counts
}

// Policy prices reads and chooses what they compute. *placement.Service implements it.
type Policy interface {
	// RecordRead reports a read that has succeeded, or that may if it is repeated.
	RecordRead(usage Usage)
	// EstimateScan predicts the cost of computing a read from samples, and the bytes of its table.
	EstimateScan(ctx context.Context, epoch topology.Epoch, usage Usage) (cost time.Duration, bytes int64)
	// ChooseSources returns, for each of the reads that wait for one scan, the source to compute.
	ChooseSources(usages []Usage) []Source
}

// exactPolicy computes each read by itself, at once.
type exactPolicy struct{}

func (exactPolicy) RecordRead(Usage) {}

func (exactPolicy) EstimateScan(context.Context, topology.Epoch, Usage) (time.Duration, int64) {
	return 0, 0
}

func (exactPolicy) ChooseSources(usages []Usage) (sources []Source) {
	for _, usage := range usages {
		sources = append(sources, usage.Source)
	}
	return sources
}

// SetPolicy replaces the default Policy, under which reads share no summary.
func (s *Service) SetPolicy(policy Policy) { s.policy.Store(&policy) }

func (s *Service) getPolicy() Policy { return *s.policy.Load() }

// SetPlan replaces the Plan of this node. It does not block.
func (s *Service) SetPlan(plan Plan) {
	descriptors := make([]*descriptor, len(plan.Placements))
	for i, placement := range plan.Placements {
		descriptors[i] = s.getDescriptor(placement.Summary)
	}
	o := s.owner
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, e := range o.planned {
		e.retainedPanes = 0
	}
	o.planned, o.coresPerByte = nil, plan.CoresPerByte
	for i, placement := range plan.Placements {
		e := o.addEntry(descriptors[i], placement.GetGrid())
		if e.retainedPanes == 0 {
			o.planned = append(o.planned, e)
		}
		e.retainedPanes, e.hasRepeated = max(e.retainedPanes, placement.RetainedPanes, 1), true
	}
	o.dispatch()
}

// The graph takes at most 1/graphShareDivisor of the memory of summaries.
const graphShareDivisor = 2

// ShareMemory records the bytes of the node's upper graph nodes. It returns how many
// they may take, and the CPU cores that each byte must save.
func (s *Service) ShareMemory(graphBytes int64) (limit int64, coresPerByte float64) {
	// The graph drops its excess at once, so that must not demote tiles.
	s.graphBytes.Store(min(graphBytes, s.config.SummaryMemory/graphShareDivisor))
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	if len(s.routing.Load().Owners) > 0 {
		limit = s.getMemoryLimit() / graphShareDivisor
	}
	return limit, s.owner.coresPerByte
}

// GetTileBudget returns the part of getMemoryLimit that upper graph nodes leave.
func (s *Service) GetTileBudget() int64 { return max(s.getMemoryLimit()-s.graphBytes.Load(), 0) }
