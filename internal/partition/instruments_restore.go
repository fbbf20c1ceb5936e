package partition

import (
	"maps"
	"slices"

	"panedb/internal/partition/delta"
	"panedb/internal/store"
	"panedb/internal/wire"
)

// restoredOwnerships holds, for each series, the ownerships of its last restore that collide with those of the
// instrumentTable. A restored sample carries no fingerprint, so it gets that of the ownership that contains it.
type restoredOwnerships map[store.SeriesID][]ownership

// findFingerprint returns 0 if no ownership contains timestamp. A delta may be stored after its ownership.
func (o *restoredOwnerships) findFingerprint(id store.SeriesID, timestamp int64) uint64 {
	for _, span := range (*o)[id] {
		if timestamp >= span.minTime && timestamp <= span.maxTime+delta.MaxShift {
			return span.fingerprint
		}
	}
	return 0
}

func (t *instrumentTable) hasCollision(id store.SeriesID, span ownership) bool {
	return slices.ContainsFunc(t.getOwnerships(id), span.collidesWith)
}

// restoreOwnerships precedes the restored samples of a series.
func (t *instrumentTable) restoreOwnerships(id store.SeriesID, spans []ownership) {
	delete(t.restored, id)
	for _, span := range spans {
		if !t.hasCollision(id, span) {
			t.admitSample(id, span.fingerprint, span.minTime)
			t.admitSample(id, span.fingerprint, span.maxTime)
			continue
		}
		if t.restored == nil {
			t.restored = restoredOwnerships{}
		}
		t.restored[id] = append(t.restored[id], span)
	}
}

func (t *instrumentTable) mayRefuseRestore(write *writeCommand) bool {
	return write.flags&FromArchive != 0 && len(t.restored) > 0
}

func (t *instrumentTable) refuseRestoredCollisions(write *writeCommand, outcomes []store.Outcome) {
	for index, id := range write.references {
		timestamp := write.timestamps[index]
		if fingerprint := t.restored.findFingerprint(id, timestamp); fingerprint != 0 && !t.admitSample(id, fingerprint, timestamp) {
			outcomes[index] = collided
		}
	}
}

func (o *restoredOwnerships) isEmpty() bool { return len(*o) == 0 }

// encode uses the format of instrumentTable.encode.
func (o *restoredOwnerships) encode(encoder *wire.Encoder) {
	wire.EncodeList(encoder, slices.Sorted(maps.Keys(*o)), func(encoder *wire.Encoder, id store.SeriesID) {
		store.EncodeID(encoder, id)
		encodeOwnerships(encoder, (*o)[id])
	})
}

func (o *restoredOwnerships) decode(decoder *wire.Decoder) {
	*o = restoredOwnerships{}
	for range decoder.Count() {
		id := store.DecodeID(decoder)
		(*o)[id] = decodeOwnerships(decoder)
	}
}
