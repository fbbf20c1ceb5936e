package summary

import (
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

// Plan lists the maintained summaries, in the order of their warm-ups. Every
// node is given the same Plan, but nodes need not change it at the same time.
type Plan struct {
	Placements []Placement
}

// Placement is the decision to maintain one summary.
type Placement struct {
	Summary compiler.Summary
	// PaneWidth is the interval between cells in milliseconds, usually a multiple
	// of topology.PaneWidth. Cells are aligned to the Unix epoch.
	PaneWidth int64
	// RetainedPanes is the number of cells per group, back from the watermark.
	RetainedPanes int
	// Owners holds the owner, and optionally a second owner.
	Owners []topology.NodeID
}

// Key identifies a maintained summary.
type Key struct {
	Fingerprint compiler.Fingerprint
	PaneWidth   int64
}

// Key returns the identity of the placed summary.
func (p Placement) Key() Key {
	return Key{Fingerprint: p.Summary.Fingerprint(), PaneWidth: p.PaneWidth}
}

// NewUniformPlan returns a Plan in which owner maintains each summary at the
// default pane width.
func NewUniformPlan(owner topology.NodeID, retainedPanes int, summaries ...compiler.Summary) Plan {
	var plan Plan
	for _, summary := range summaries {
		plan.Placements = append(plan.Placements, Placement{
			Summary: summary, PaneWidth: topology.PaneWidth, RetainedPanes: retainedPanes, Owners: []topology.NodeID{owner},
		})
	}
	return plan
}

func (p Placement) isOwnedBy(node topology.NodeID) bool { return slices.Contains(p.Owners, node) }

// instanceKey identifies one allocation of a maintained summary. A change of
// the retained panes creates a new one, which is seeded from the old.
type instanceKey struct {
	Key
	retainedPanes int
}

func (p Placement) getInstanceKey() instanceKey { return instanceKey{p.Key(), p.RetainedPanes} }

// maxRetainedPanes bounds Placement.RetainedPanes.
const maxRetainedPanes = 1 << 20

// SetPlan replaces the plan. It does not block. It ignores a placement whose
// PaneWidth or RetainedPanes is not positive.
func (s *Service) SetPlan(plan Plan) {
	placements := slices.DeleteFunc(slices.Clone(plan.Placements), func(p Placement) bool {
		return p.PaneWidth <= 0 || p.RetainedPanes <= 0 || p.RetainedPanes > maxRetainedPanes
	})
	s.planMutex.Lock()
	defer s.planMutex.Unlock()
	s.owner.setPlan(placements, s.router.setPlan(placements, time.Now()))
}
