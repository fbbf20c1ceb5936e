package watermark

import "panedb/internal/wire"

// The checkpoint format of a Tracker. The enclosing checkpoint provides the checksum.
//
//	+---------+-------+------------------------------------------------------------------+
//	| version | count | per producer: id (8 bytes), series, newest, interval, lastGap,   |
//	| 1 byte  |       | samples, staleMarkers, expectedSamples (varints)                 |
//	+---------+-------+------------------------------------------------------------------+
//
// Monotonic times do not survive a process, so restored producers count as never heard.
const trackerVersion = 1

// Encode appends the tracker's checkpoint.
func (t *Tracker) Encode(encoder *wire.Encoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	encoder.Byte(trackerVersion)
	encoder.Count(len(t.producers))
	for i := range t.producers {
		p := &t.producers[i]
		encoder.Uint64(p.id)
		encoder.Uvarint(uint64(p.series))
		encoder.Varint(p.newest)
		for _, value := range [...]uint32{uint32(p.interval), uint32(p.lastGap), p.samples, p.staleMarkers, p.expectedSamples} {
			encoder.Uvarint(uint64(value))
		}
	}
}

// Decode replaces the tracker's contents with a checkpoint. Errors are left in decoder.
func (t *Tracker) Decode(decoder *wire.Decoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.producers, t.indexes = nil, nil
	decoder.Version("producer tracker", trackerVersion)
	for range decoder.Count() {
		p := newProducer(neverHeard, Write{Producer: decoder.Uint64(), Series: uint32(decoder.Uvarint()), Timestamp: decoder.Varint()})
		p.interval, p.lastGap = int32(min(decoder.Uvarint(), maxInterval)), int32(min(decoder.Uvarint(), maxInterval))
		p.samples, p.staleMarkers, p.expectedSamples = uint32(decoder.Uvarint()), uint32(decoder.Uvarint()), uint32(decoder.Uvarint())
		if _, isDuplicate := t.indexes[p.id]; isDuplicate {
			decoder.Failf("producer %#x appears twice", p.id)
			return
		}
		t.addProducer(p)
	}
}

// Encode appends the request as five varints. The enclosing message has the version.
func (r Request) Encode(encoder *wire.Encoder) {
	for _, value := range [...]int64{r.Clock, r.Watermark, r.LiveWatermark, r.Lateness, r.ServingFor} {
		encoder.Varint(value)
	}
}

// DecodeRequest reads a Request.
func DecodeRequest(decoder *wire.Decoder) Request {
	return Request{
		Clock: decoder.Varint(), Watermark: decoder.Varint(), LiveWatermark: decoder.Varint(),
		Lateness: decoder.Varint(), ServingFor: decoder.Varint(),
	}
}

// Encode appends the report. The enclosing message has the version.
//
//	+------------+-------------------------------------------+-------+---------------------------+
//	| hasSamples | Producers, Lagging, newest, backlog, hold | count | key, minimum delta, count |
//	+------------+-------------------------------------------+-------+---------------------------+
func (p *Progress) Encode(encoder *wire.Encoder) {
	if encoder.Bool(p.hasSamples); !p.hasSamples {
		return
	}
	for _, value := range [...]int64{int64(p.Producers), int64(p.Lagging), p.newest, p.backlog, p.hold} {
		encoder.Varint(value)
	}
	encoder.Count(len(p.buckets))
	previous := p.newest
	for _, b := range p.buckets {
		encoder.Varint(b.key)
		encoder.Varint(b.minimum - previous)
		encoder.Varint(int64(b.count))
		previous = b.minimum
	}
}

// DecodeProgress reads a Progress.
func DecodeProgress(decoder *wire.Decoder) Progress {
	if !decoder.Bool() {
		return Progress{}
	}
	p := Progress{
		hasSamples: true, Producers: int(decoder.Varint()), Lagging: int(decoder.Varint()),
		newest: decoder.Varint(), backlog: decoder.Varint(), hold: decoder.Varint(),
	}
	previous := p.newest
	for range decoder.Count() {
		b := bucket{key: decoder.Varint(), minimum: previous + decoder.Varint(), count: int(decoder.Varint())}
		if len(p.buckets) > 0 && b.key <= p.buckets[len(p.buckets)-1].key {
			decoder.Failf("progress bucket %d is out of order", b.key)
			return Progress{}
		}
		p.buckets, previous = append(p.buckets, b), b.minimum
	}
	return p
}
