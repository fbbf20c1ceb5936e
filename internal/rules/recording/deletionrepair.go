package recording

import (
	"cmp"
	"context"
	"math"
	"slices"

	"panedb/internal/topology"
)

// A forced recovery can take a partition, or the deletionState, back to before a command that the other has.

func (s *Service) needsRepair(state *deletionState) bool {
	return s.hasVersion3() && state.RecoveryGeneration != s.Config.Cluster.Map().RecoveryGeneration
}

// repairDeletions makes exactly the deletions of the deletionState pending in every partition. Any other has been committed, and so is applied.
func (s *Service) repairDeletions(ctx context.Context, published topology.Published) error {
	var state deletionState
	generation := s.Config.Cluster.Map().RecoveryGeneration
	err := s.deletions.updateValue(ctx, func(next *deletionState) error {
		next.LastID = max(next.LastID, published.Number) // Every lost ID is at most that, and every later one exceeds it.
		state = *next
		return nil
	})
	if err != nil {
		return err
	}
	var keptIDs []uint64
	for _, pending := range state.Pending {
		keptIDs = append(keptIDs, pending.ID)
	}
	// A repetition of an unreported deletion gets 204 without any command, so a partition that has lost it applies it again.
	begun := slices.Clone(state.Pending)
	for _, applied := range state.Unreported {
		if applied.IsDirect, applied.PendingFrom = true, math.MaxInt64; !applied.IsRestored { // The time of its call says nothing about this cluster's logs.
			begun = append(begun, applied)
		}
	}
	slices.SortStableFunc(begun, func(a, b Deletion) int { return cmp.Compare(a.ID, b.ID) })
	partialIDs, err := s.beginDeletions(ctx, begun)
	if err != nil {
		return err
	}
	if err := s.Deleter.SweepDeletions(ctx, state.LastID, keptIDs); err != nil {
		return err
	} else if _, err := s.Config.Cluster.WaitEpoch(ctx, 0); err != nil {
		return err
	}
	return s.deletions.updateValue(ctx, func(next *deletionState) error {
		next.markPartial(partialIDs)
		next.RecoveryGeneration = generation
		return nil
	})
}
