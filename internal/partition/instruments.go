package partition

import (
	"maps"
	"slices"
	"unsafe"

	"panedb/internal/store"
	"panedb/internal/store/cpu"
	"panedb/internal/store/sparse"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// Two OTLP instruments can get equal labels, as a.b and a_b do. The first that writes a series owns it,
// and the samples of any other are refused within the lookback of the owner's.

// ownership is a span of time, inclusive, in which a series has the samples of one instrument.
type ownership struct {
	fingerprint      uint64
	minTime, maxTime int64
}

func (o ownership) collidesWith(other ownership) bool {
	return o.fingerprint != other.fingerprint && other.maxTime > o.minTime-topology.LookbackDelta && other.minTime < o.maxTime+topology.LookbackDelta
}

// hasExpired reports that o can refuse no sample from oldestTime on.
func (o ownership) hasExpired(oldestTime int64) bool {
	return o.maxTime+topology.LookbackDelta <= oldestTime
}

// instrumentTable holds the ownerships that can still refuse a sample. Only apply uses it. Those of a
// series are ascending, and at least topology.LookbackDelta apart.
type instrumentTable struct {
	// pages has each series with one ownership, by SeriesID / ownershipPageLength, and changed those with several.
	pages   sparse.Table[ownershipPage]
	changed map[store.SeriesID][]ownership
	// restored is empty before topology.ClusterVersion4.
	restored restoredOwnerships
	history  instrumentHistory
}

const (
	ownershipPageLength = 8
	// These sizes include the slots of their tables.
	ownershipPageBytes, changedSeriesBytes = int(unsafe.Sizeof(ownershipPage{})) + 64, 128
)

// ownershipPage has the fingerprint 0 for a series that it does not hold.
type ownershipPage [ownershipPageLength]ownership

func (t *instrumentTable) getSizeBytes() int {
	return t.getPageBytes() + (len(t.changed)+len(t.restored)+t.history.count)*changedSeriesBytes
}

// getPageBytes returns the part of getSizeBytes that depends only on the number of series in the lateness window.
func (t *instrumentTable) getPageBytes() int { return t.pages.CountPages() * ownershipPageBytes }

// getOwnerships returns elements that can be changed in place.
func (t *instrumentTable) getOwnerships(id store.SeriesID) []ownership {
	if page, index := t.pages.Find(id/ownershipPageLength), id%ownershipPageLength; page != nil && page[index].fingerprint != 0 {
		return page[index : index+1 : index+1]
	}
	return t.changed[id]
}

// iterateSeries yields each series with its ownerships, by ascending ID. A series of changed has a page too.
func (t *instrumentTable) iterateSeries(yield func(store.SeriesID, []ownership) bool) {
	for number := range t.pages.All {
		for id := number * ownershipPageLength; id < (number+1)*ownershipPageLength; id++ {
			if spans := t.getOwnerships(id); len(spans) > 0 && !yield(id, spans) {
				return
			}
		}
	}
}

// refuseCollisions sets the outcome collided. The store handles the samples before oldestTime.
func (t *instrumentTable) refuseCollisions(write *writeCommand, outcomes []store.Outcome, oldestTime int64) {
	for _, id := range write.references[:len(write.instruments)] {
		if page := t.pages.Find(id / ownershipPageLength); page != nil {
			span := &page[id%ownershipPageLength]
			cpu.Prefetch(unsafe.Pointer(span), unsafe.Pointer(&span.maxTime))
		}
	}
	for index, fingerprint := range write.instruments {
		id, timestamp := write.references[index], write.timestamps[index]
		if fingerprint != 0 && id != store.NoSeries && timestamp >= oldestTime && !t.admitSample(id, fingerprint, timestamp) {
			outcomes[index] = collided
		}
	}
	if t.mayRefuseRestore(write) {
		t.refuseRestoredCollisions(write, outcomes)
	}
}

// admitSample changes nothing if it returns false.
func (t *instrumentTable) admitSample(id store.SeriesID, fingerprint uint64, timestamp int64) bool {
	spans := t.getOwnerships(id)
	next := countOwnershipsThrough(spans, timestamp)
	var own *ownership
	for index := max(next-1, 0); index < min(next+1, len(spans)); index++ {
		switch span := &spans[index]; {
		case span.fingerprint == fingerprint:
			own = span
		case span.collidesWith(ownership{fingerprint, timestamp, timestamp}):
			return false
		}
	}
	if own != nil {
		own.minTime, own.maxTime = min(own.minTime, timestamp), max(own.maxTime, timestamp)
	} else {
		t.setOwnerships(id, slices.Insert(spans, next, ownership{fingerprint, timestamp, timestamp}))
	}
	return true
}

// countOwnershipsThrough counts the ascending spans that begin at or before timestamp.
func countOwnershipsThrough(spans []ownership, timestamp int64) int {
	count := len(spans)
	for count > 0 && spans[count-1].minTime > timestamp {
		count--
	}
	return count
}

func (t *instrumentTable) setOwnerships(id store.SeriesID, spans []ownership) {
	only := &t.pages.GetOrCreate(id / ownershipPageLength)[id%ownershipPageLength]
	if len(spans) == 1 {
		*only = spans[0]
		return
	}
	if t.changed == nil {
		t.changed = map[store.SeriesID][]ownership{}
	}
	*only, t.changed[id] = ownership{}, spans
}

// expireOwnerships removes those that have expired at oldestTime, unless isKept holds. It calls that by ascending ID.
func (t *instrumentTable) expireOwnerships(oldestTime int64, isKept func(store.SeriesID, ownership) bool) {
	type ownedSeries struct {
		id    store.SeriesID
		spans []ownership
	}
	var kept []ownedSeries
	for id, spans := range t.iterateSeries {
		if spans = slices.DeleteFunc(spans, func(span ownership) bool { return span.hasExpired(oldestTime) && !isKept(id, span) }); len(spans) > 0 {
			kept = append(kept, ownedSeries{id, spans})
		}
	}
	t.pages.Clear()
	t.changed = nil
	for _, series := range kept {
		t.setOwnerships(series.id, series.spans)
	}
	maps.DeleteFunc(t.restored, func(id store.SeriesID, spans []ownership) bool {
		return !slices.ContainsFunc(spans, func(span ownership) bool { return t.hasCollision(id, span) })
	})
}

func (t *instrumentTable) isEmpty() bool { return t.pages.CountPages() == 0 }

// encode appends: count (seriesID count (fingerprint:8 minTime:varint maxTime:varint)*)*, by ID.
func (t *instrumentTable) encode(encoder *wire.Encoder) {
	count := 0
	for range t.iterateSeries {
		count++
	}
	encoder.Count(count)
	for id, spans := range t.iterateSeries {
		store.EncodeID(encoder, id)
		encodeOwnerships(encoder, spans)
	}
}

func (t *instrumentTable) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		t.setOwnerships(store.DecodeID(decoder), decodeOwnerships(decoder))
	}
}

func encodeOwnerships(encoder *wire.Encoder, spans []ownership) {
	wire.EncodeList(encoder, spans, func(encoder *wire.Encoder, span ownership) {
		encoder.Uint64(span.fingerprint)
		encoder.Varint(span.minTime)
		encoder.Varint(span.maxTime)
	})
}

func decodeOwnerships(decoder *wire.Decoder) []ownership {
	return wire.DecodeList(decoder, func(decoder *wire.Decoder) ownership {
		return ownership{decoder.Uint64(), decoder.Varint(), decoder.Varint()}
	})
}
