package alerting

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/condition"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
)

// keptRows is the rows that stay as they were before a deletion. Evaluated again, they would
// page an absent() for the past, and restart the for of a firing alert.
type keptRows struct {
	condition.DeletedRows
	// inputs is as of the last read before the deletion. A row that was awaited then is not kept, because it was incomplete.
	inputs waiting.Inputs
}

// keepDeletedRows must precede the update of the segment's inputs.
func (s *segment) keepDeletedRows(deleted []condition.DeletedRows) {
	inputs := map[uint64]waiting.Inputs{}
	for _, kept := range s.keptRows {
		inputs[kept.DeletionID] = kept.inputs
	}
	s.keptRows = nil
	for _, rows := range deleted {
		if _, found := inputs[rows.DeletionID]; !found {
			inputs[rows.DeletionID] = s.inputs
		}
		s.keptRows = append(s.keptRows, keptRows{rows, inputs[rows.DeletionID]})
	}
}

func (s *segment) hasKeptRows(time int64) bool {
	return slices.ContainsFunc(s.keptRows, func(kept keptRows) bool { return kept.HasStep(time) })
}

func (s *segment) isRowKept(time int64, row labels.Labels) bool {
	return slices.ContainsFunc(s.keptRows, func(kept keptRows) bool {
		return kept.HasStep(time) && kept.HasRow(row) && !slices.ContainsFunc(kept.inputs.AppendWaits(nil, row), func(wait timeline.Wait) bool {
			return wait.From <= time && time <= wait.Through
		})
	})
}
