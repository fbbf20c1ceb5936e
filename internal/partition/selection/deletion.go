package selection

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// Deletion selects the samples of MatcherSets in [MinTime, MaxTime] that were saved before CalledAt.
type Deletion struct {
	// ID exceeds that of every earlier deletion.
	ID       uint64
	CalledAt int64
	// PointMatcherSets selects the series of which FinishDeletion will also remove the points of rules.
	MatcherSets, PointMatcherSets [][]*labels.Matcher
	MinTime, MaxTime              int64
	// The samples before PendingFrom are removed at once, and the others by FinishDeletion.
	PendingFrom int64
	// IsDirect means that all are removed at once, and that no FinishDeletion follows.
	IsDirect bool
	// IsRestored means that a restore is still sending the points of rules.
	IsRestored bool
}

// EncodeDeletion appends the fields in their order.
func EncodeDeletion(encoder *wire.Encoder, deletion Deletion) {
	encoder.Uvarint(deletion.ID)
	encoder.Varint(deletion.CalledAt)
	wire.EncodeList(encoder, deletion.MatcherSets, (*wire.Encoder).Matchers)
	wire.EncodeList(encoder, deletion.PointMatcherSets, (*wire.Encoder).Matchers)
	encoder.Varint(deletion.MinTime)
	encoder.Varint(deletion.MaxTime)
	encoder.Varint(deletion.PendingFrom)
	encoder.Bool(deletion.IsDirect)
	encoder.Bool(deletion.IsRestored)
}

// DecodeDeletion is the inverse of EncodeDeletion.
func DecodeDeletion(decoder *wire.Decoder) Deletion {
	return Deletion{
		decoder.Uvarint(), decoder.Varint(), wire.DecodeList(decoder, (*wire.Decoder).Matchers), wire.DecodeList(decoder, (*wire.Decoder).Matchers),
		decoder.Varint(), decoder.Varint(), decoder.Varint(), decoder.Bool(), decoder.Bool(),
	}
}

// BeginDeletion returns the samples that it has selected, unless the deletion has begun before.
// No rule has stored a point after settledTime.
func (t *Tracker) BeginDeletion(deletion Deletion, settledTime int64) (selected store.SampleRange, isNew bool) {
	if t.clock.CompareAndSwap(0, 1); !t.Store.AdvanceDeletionID(deletion.ID) {
		return selected, false
	}
	savepointID, isExact := t.findSavepoint(deletion.CalledAt)
	selected = store.SampleRange{IDs: t.Store.MatchSeries(deletion.MatcherSets), MinTime: deletion.MinTime, MaxTime: deletion.MaxTime, Savepoint: savepointID}
	if !isExact {
		t.excludeLaterSamples(deletion, &selected)
	}
	removed, pending := selected, selected
	if !deletion.IsDirect {
		removed.MaxTime, pending.MinTime = min(selected.MaxTime, deletion.PendingFrom-1), max(selected.MinTime, deletion.PendingFrom)
		t.Store.AddPendingDeletion(deletion.ID, pending)
	}
	t.Store.DeleteRange(removed)
	if len(deletion.PointMatcherSets) > 0 {
		guard := &pointGuard{
			deletionID: deletion.ID, matcherSets: deletion.PointMatcherSets, minTime: pending.MinTime, maxTime: deletion.MaxTime,
			isRestored: deletion.IsRestored, samples: store.SampleSet{},
		}
		if t.guards = append(t.guards, guard); deletion.IsRestored { // Its MaxTime is that of its samples, and its points can be later.
			guard.maxTime = math.MaxInt64
		} else if savepointID != 0 || !isExact {
			guard.addStoredSamples(t.Store, settledTime+1)
		}
	}
	return selected, true
}

// excludeLaterSamples narrows a selection at a point of the log that can follow writes from after the first reply of deletion.
func (t *Tracker) excludeLaterSamples(deletion Deletion, selected *store.SampleRange) {
	selected.MaxTime = min(selected.MaxTime, deletion.CalledAt+MaxClockSkew)
	later, minUnknownTime := t.Arrivals.findLaterSamples(*selected, deletion.CalledAt+SavepointDelay)
	if selected.Kept = later; minUnknownTime > selected.MaxTime {
		return
	}
	for id := range selected.IDs.All {
		if t.Store.HasSample(id, max(minUnknownTime, selected.MinTime), selected.MaxTime) {
			t.Arrivals.addPartialID(deletion.ID)
			selected.MaxTime = minUnknownTime - 1
			return
		}
	}
}

// FinishDeletion removes the samples of a pending deletion, and those of points that no client has written since
// it began. It returns the series that may have lost any. wasPending is false for an unknown id, and for a repeated call.
func (t *Tracker) FinishDeletion(id uint64, points store.SampleRange) (ids runs.List, maxTime int64, wasPending bool) {
	ids, _, maxTime, wasPending = t.Store.FinishDeletion(id)
	if !wasPending {
		return nil, 0, false
	}
	if index := slices.IndexFunc(t.guards, func(guard *pointGuard) bool { return guard.deletionID == id }); index >= 0 {
		points.Kept, points.MaxTime = t.guards[index].samples, min(points.MaxTime, t.guards[index].maxTime)
		t.guards = slices.Delete(t.guards, index, index+1)
	}
	t.Store.DeleteRange(points)
	return ids, maxTime, true
}
