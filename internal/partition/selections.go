package partition

import (
	"panedb/internal/partition/selection"
	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// The commands of package selection. They need topology.ClusterVersion6.
//
//	deletionBatch = count deletion*               see selection.EncodeDeletion
//	clock         = now:varint isRequested:byte   see selection.Tracker.AdvanceClock

// EncodeDeletionBatch returns the command that begins those of deletions, which ascend by ID, that have not begun yet.
// A partition ignores any lower ID afterwards, so it must have every deletion that some partition may have missed.
// Its result is nil, or the DeniedIndexes of those of selection.ArrivalLog.IsPartial.
func EncodeDeletionBatch(deletions []selection.Deletion) []byte {
	encoder := appendCommandHeader(nil, kindDeletionBatch)
	wire.EncodeList(encoder, deletions, selection.EncodeDeletion)
	return encoder.Bytes
}

// EncodeClock returns the command that advances the clock of the log to now. With isRequested it also creates a savepoint.
func EncodeClock(now int64, isRequested bool) []byte {
	encoder := appendCommandHeader(nil, kindClock)
	encoder.Varint(now)
	encoder.Bool(isRequested)
	return encoder.Bytes
}

// IsClockBehind reports that the command of EncodeClock must precede a write that is proposed at now.
func (r *Replica) IsClockBehind(now int64) bool { return r.selections.IsClockBehind(now) }

func (r *Replica) applyClock(decoder *wire.Decoder) {
	if now, isRequested := decoder.Varint(), decoder.Bool(); decoder.Finish() == nil {
		r.selections.AdvanceClock(now, isRequested)
	}
}

func (r *Replica) applyDeletionBatch(decoder *wire.Decoder) (partialIndexes DeniedIndexes) {
	deletions := wire.DecodeList(decoder, selection.DecodeDeletion)
	if decoder.Finish() != nil {
		return nil
	}
	for index, deletion := range deletions {
		selected, isNew := r.selections.BeginDeletion(deletion, r.GetOldestAcceptedTime())
		if r.selections.Arrivals.IsPartial(deletion.ID) {
			partialIndexes = append(partialIndexes, index)
		}
		if len(selected.IDs) > 0 {
			if !deletion.IsRestored || !r.hasVersion8 { // The source has dropped the held values that a restored deletion selects.
				r.pairs.DeleteHeldValues(selected.IDs, selected.MinTime, selected.MaxTime)
			}
			if maxTime := min(selected.MaxTime, deletion.PendingFrom-1); selected.MinTime <= maxTime {
				r.observeDeletion(selected.IDs, maxTime)
			}
		}
		if isNew && (!deletion.IsDirect || len(selected.IDs) > 0) { // A loop of deletions without a match must not starve a sender.
			r.applyWriteFence(decoder)
		}
	}
	return partialIndexes
}

// keepWrittenSamples follows the appending of write. One that has store.Imported without FromArchive restores the samples of a client. It needs
// topology.ClusterVersion7: the only earlier releases that wrote it precede topology.ClusterVersion6, before which ObserveWrite does nothing.
func (r *Replica) keepWrittenSamples(write *writeCommand, outcomes []store.Outcome) {
	if isFromArchive := write.flags&FromArchive != 0; isFromArchive || write.flags&store.Imported != 0 || write.flags&store.BypassLateness == 0 {
		r.selections.ObserveWrite(selection.Write{IDs: write.references, Timestamps: write.timestamps, Outcomes: outcomes, IsFromArchive: isFromArchive})
	}
}

// ListGuardedSeries is selection.Tracker.ListGuardedSeries. The replica must be that of OpenExport.
func (r *Replica) ListGuardedSeries() (ids runs.List, isKept func(store.SeriesID, int64) bool) {
	return r.selections.ListGuardedSeries()
}

// selectionSection is the manifestSection of Replica.selections.
type selectionSection struct{ tracker *selection.Tracker }

func (s selectionSection) isEmpty() bool                { return s.tracker.IsEmpty() }
func (s selectionSection) encode(encoder *wire.Encoder) { s.tracker.Encode(encoder) }
func (s selectionSection) decode(decoder *wire.Decoder) { s.tracker.Decode(decoder) }

// arrivalSection is present in every checkpoint of a replica whose log has had a barrier of topology.ClusterVersion8.
type arrivalSection struct{ log *selection.ArrivalLog }

func (s arrivalSection) isEmpty() bool                { return !s.log.IsEnabled() }
func (s arrivalSection) encode(encoder *wire.Encoder) { s.log.Encode(encoder) }
func (s arrivalSection) decode(decoder *wire.Decoder) { s.log.Decode(decoder) }
