package pair

import (
	"math"
	"slices"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// SeriesState is what a Tracker knows of one series. It has no series ID, so any other Tracker can continue from it.
type SeriesState struct {
	// Held is the held value, unless its Timestamp is 0. Encode omits it.
	Held     Sample
	election election
	pauses   pauseList
	deferred []deferredMarker
}

// IsEmpty reports that the series has no redundant senders.
func (s *SeriesState) IsEmpty() bool {
	return s.election.senders[0].id == 0 && len(s.pauses)+len(s.deferred) == 0
}

// ExportStates returns the state of each of the ascending ids.
func (t *Tracker) ExportStates(ids []store.SeriesID) []SeriesState {
	states := make([]SeriesState, len(ids))
	for index, id := range ids {
		page, state := t.pages.Find(id/electionPageLength), &states[index]
		if series := t.findSeries(id); series != nil {
			state.election, state.Held = *series, t.getHeldSample(id, series)
		}
		if page != nil {
			state.pauses = page.pauses.copySeries(id % electionPageLength)
		}
	}
	for _, marker := range t.markers.deferred {
		if index, isListed := slices.BinarySearch(ids, marker.id); isListed {
			states[index].deferred = append(states[index].deferred, marker)
		}
	}
	return states
}

// copySeries returns the pauses of the series at position, without their bits.
func (l pauseList) copySeries(position uint64) (copied pauseList) {
	for _, known := range l {
		if known.bits.has(position) {
			copied = append(copied, pause{markerTime: known.markerTime, resumeTime: known.resumeTime, sender: known.sender})
		}
	}
	return copied
}

// RestoreState follows the restore of the samples of a series. A repeated call changes nothing.
func (t *Tracker) RestoreState(id store.SeriesID, state *SeriesState) {
	page, position := t.pages.GetOrCreate(id/electionPageLength), id%electionPageLength
	for _, restored := range state.pauses {
		if _, isKnown := page.pauses.selectRange(restored.markerTime, restored.markerTime+1).findLastPause(position, restored.sender); !isKnown {
			t.reinstateMarker(id, restored)
			t.setPause(page, position, restored)
		}
	}
	for _, marker := range state.deferred {
		if marker.id = id; len(t.markers.deferred) < maxDeferredMarkers && !slices.Contains(t.markers.deferred, marker) {
			t.markers.deferred = append(t.markers.deferred, marker)
		}
	}
	if t.findLiveSender(id) != 0 {
		t.refuteMarkersAfterRestore(id, page.pauses.copySeries(position), &state.election)
		return
	}
	// The source has gone on during its backup. An election that is ahead of the samples
	// would drop the resends of the others, so createElection rebuilds that from the store.
	restored := state.election
	if restored.senders[0].id == 0 || t.Store.HasValue(id, restored.newest+1, math.MaxInt64/2) ||
		restored.newest != noTime && !t.Store.HasValue(id, restored.newest, restored.newest) {
		return
	}
	restored.generation, restored.isEnded = t.generation, restored.isEnded && t.Store.HasSample(id, restored.newest+1, math.MaxInt64/2)
	t.archived.Find(id / electionPageLength).takeSender(position)
	*page.getOrCreateElection(position, restored.getNewestTime()) = restored
	t.electionCount++
	t.addElectionToPastSenders(id, &restored)
	page.mayHavePending = true
	if held := state.Held; held.Timestamp != 0 {
		held.Series = id
		t.RestoreHeldValue(&held)
	}
}

// reinstateMarker treats a pause as a late marker if its sender has resumed here, before the restore.
// That value seemed to end no pause, so it may have cancelled the markers of the other senders.
func (t *Tracker) reinstateMarker(id store.SeriesID, restored pause) {
	series := t.findSeries(id)
	if series == nil || restored.resumeTime != notResumed {
		return
	}
	senders := series.listSenders()
	index := slices.IndexFunc(senders, func(sender senderState) bool { return sender.id == restored.sender })
	if index >= 0 && len(senders) > 1 && t.recordMarker(series, index, &Sample{Series: id, Sender: restored.sender, Timestamp: restored.markerTime}) {
		t.addDueMarker(id, restored.markerTime)
	}
}

// Encode appends: election pauses count (timestamp pauseEnd)*. The first two are as in a checkpoint.
func (s *SeriesState) Encode(encoder *wire.Encoder) {
	s.election.encode(encoder)
	s.pauses.encode(encoder)
	wire.EncodeList(encoder, s.deferred, func(encoder *wire.Encoder, marker deferredMarker) {
		encoder.Varint(marker.timestamp)
		encoder.Varint(marker.pauseEnd)
	})
}

// Decode reads what Encode wrote.
func (s *SeriesState) Decode(decoder *wire.Decoder) {
	s.election, s.pauses = decodeElection(decoder), decodePauses(decoder)
	s.deferred = wire.DecodeList(decoder, func(decoder *wire.Decoder) deferredMarker {
		return deferredMarker{timestamp: decoder.Varint(), pauseEnd: decoder.Varint()}
	})
}
