package partition

import (
	"maps"
	"slices"

	"panedb/internal/store"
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

// instrumentTable holds the ownerships that can still refuse a sample. Only apply uses it.
type instrumentTable struct {
	// ownerships are ascending, and at least topology.LookbackDelta apart.
	ownerships map[store.SeriesID][]ownership
}

// ownedSeriesBytes covers a slot of the map, and one ownership.
const ownedSeriesBytes = 80

// refuseCollisions sets the outcome collided. The store handles the samples before oldestTime.
func (t *instrumentTable) refuseCollisions(write *writeCommand, outcomes []store.Outcome, oldestTime int64) {
	for index, fingerprint := range write.instruments {
		id, timestamp := write.references[index], write.timestamps[index]
		if fingerprint != 0 && id != store.NoSeries && timestamp >= oldestTime && !t.admitSample(id, fingerprint, timestamp) {
			outcomes[index] = collided
		}
	}
}

// admitSample changes nothing if it returns false.
func (t *instrumentTable) admitSample(id store.SeriesID, fingerprint uint64, timestamp int64) bool {
	spans := t.ownerships[id]
	next := len(spans)
	for next > 0 && spans[next-1].minTime > timestamp {
		next--
	}
	var own *ownership
	for index := max(next-1, 0); index < min(next+1, len(spans)); index++ {
		switch span := &spans[index]; {
		case span.fingerprint == fingerprint:
			own = span
		case timestamp > span.minTime-topology.LookbackDelta && timestamp < span.maxTime+topology.LookbackDelta:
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

func (t *instrumentTable) setOwnerships(id store.SeriesID, spans []ownership) {
	if t.ownerships == nil {
		t.ownerships = map[store.SeriesID][]ownership{}
	}
	t.ownerships[id] = spans
}

// expireOwnerships removes, once per lookback, those that can refuse no sample from oldestTime on.
func (t *instrumentTable) expireOwnerships(previousWatermark, watermark, oldestTime int64) {
	if watermark/topology.LookbackDelta == previousWatermark/topology.LookbackDelta {
		return
	}
	previous := t.ownerships
	t.ownerships = nil // A map does not shrink.
	for id, spans := range previous {
		if spans = slices.DeleteFunc(spans, func(span ownership) bool { return span.maxTime+topology.LookbackDelta <= oldestTime }); len(spans) > 0 {
			t.setOwnerships(id, spans)
		}
	}
}

func (t *instrumentTable) isEmpty() bool { return len(t.ownerships) == 0 }

// encode appends: count (seriesID count (fingerprint:8 minTime:varint maxTime:varint)*)*, by ID.
func (t *instrumentTable) encode(encoder *wire.Encoder) {
	encoder.Count(len(t.ownerships))
	for _, id := range slices.Sorted(maps.Keys(t.ownerships)) {
		store.EncodeID(encoder, id)
		encodeOwnerships(encoder, t.ownerships[id])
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
