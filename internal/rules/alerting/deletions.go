package alerting

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
)

// keptRows is the rows that stay as they were before a deletion. Evaluated again, they would page an absent() for the past, and
// restart the for of a firing alert. Late samples still add such a row if the deletion can only have removed it.
type keptRows struct {
	condition.DeletedRows
	awaited *awaitedRows
}

// awaitedRows is the rows that were incomplete at the last read before a deletion, and so are not kept. It is immutable.
type awaitedRows struct {
	// inputs is empty if that read was another evaluator's.
	inputs waiting.Inputs
	// confirmedThrough holds the alerts that were held, by their rows.
	confirmedThrough map[labels.Labels]int64
}

func (a *awaitedRows) hasRow(time int64, row labels.Labels) bool {
	through, isHeld := a.confirmedThrough[row]
	return isHeld && time > through || slices.ContainsFunc(a.inputs.AppendWaits(nil, row), func(wait timeline.Wait) bool { return wait.HasStep(time) })
}

// keepDeletedRows must precede the patches, and the update of the segment's inputs.
func (s *segment) keepDeletedRows(deleted []condition.DeletedRows, alerts []*alertstore.Alert) {
	awaited := map[uint64]*awaitedRows{}
	for _, kept := range s.keptRows {
		awaited[kept.DeletionID] = kept.awaited
	}
	s.keptRows = nil
	for _, rows := range deleted {
		if awaited[rows.DeletionID] == nil {
			added := &awaitedRows{s.inputs, map[labels.Labels]int64{}}
			for _, alert := range alerts {
				if alert.ConfirmedThrough < s.readThrough && !alert.HasEnded() {
					added.confirmedThrough[alert.Labels.Source.Value()] = alert.ConfirmedThrough
				}
			}
			awaited[rows.DeletionID] = added
		}
		s.keptRows = append(s.keptRows, keptRows{rows, awaited[rows.DeletionID]})
	}
}

func (s *segment) hasKeptRows(time int64) bool {
	return slices.ContainsFunc(s.keptRows, func(kept keptRows) bool { return kept.HasStep(time) })
}

// getDeletionEffect returns condition.NoEffect unless a row is kept.
func (s *segment) getDeletionEffect(time int64, row labels.Labels) (effect condition.DeletionEffect) {
	for _, kept := range s.keptRows {
		if next := kept.GetEffect(time, row); next > effect && !kept.awaited.hasRow(time, row) {
			effect = next
		}
	}
	return effect
}

// isObservationIgnored reports that a deletion keeps the result that the timeline has for a row.
func (a *application) isObservationIgnored(target *segment, time int64, observed observation) bool {
	effect := target.getDeletionEffect(time, observed.Labels.Source.Value())
	return effect == condition.MayAddRow || effect == condition.MayRemoveRow && a.state.timeline.HasRow(time, observed.Row)
}
