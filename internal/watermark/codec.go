package watermark

import (
	"maps"
	"math"
	"slices"

	"panedb/internal/wire"
)

// The checkpoint format of a Tracker. IDs take 8 bytes, flags 1, and the other fields are varints.
// The enclosing checkpoint provides the checksum.
//
//	tracker  = version:byte clock watermark servingTime outageLength
//	           count (floor endsAt)* count producer* count silent*
//	producer = id series interval lastGap expectedSamples arrivalCount isInterrupted isRefused
//	           lastHeard heardAt backlogEnd retryTimeout steppedTo steppedAt recoveryEnd firstSeen step*8
//	           scrape scrape count scrape*                       newest, settled, unsettled
//	scrape   = timestamp heardAt samples staleMarkers awaitedSince
//	silent   = id series interval newest lastHeard isRefused
//
// Only earlier releases read retryTimeout.
// Version 2 lacks awaitedSince.
// Version 1 is: version count (id series newest interval lastGap samples staleMarkers expectedSamples)*.
//
// Monotonic times do not survive a process, so restored producers count as never heard.
const trackerVersion = 3

// Encode appends the tracker's checkpoint.
func (t *Tracker) Encode(encoder *wire.Encoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	encoder.Byte(trackerVersion)
	encodeVarints(encoder, t.clock, t.watermark, t.servingTime, t.outageLength)
	encoder.Count(len(t.faultHolds))
	for _, hold := range t.faultHolds {
		encodeVarints(encoder, hold.floor, hold.endsAt)
	}
	encoder.Count(len(t.producers))
	for index := range t.producers {
		t.producers[index].encode(encoder)
	}
	encoder.Count(len(t.silent))
	for _, id := range slices.Sorted(maps.Keys(t.silent)) {
		entry := t.silent[id]
		encoder.Uint64(id)
		encodeVarints(encoder, int64(entry.series), int64(entry.interval), entry.newest, entry.lastHeard)
		encoder.Bool(entry.isRefused)
	}
}

// Decode replaces the tracker's contents with a checkpoint. Errors are left in decoder.
func (t *Tracker) Decode(decoder *wire.Decoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trackerState = trackerState{}
	version := decoder.Byte()
	if version == 0 || version > trackerVersion {
		decoder.Failf("the producer tracker has format version %d, and this release reads versions 1 to %d", version, trackerVersion)
	}
	if version == 1 {
		t.decodeProducers(decoder, decodeProducerVersion1)
		for index := range t.producers {
			t.clock = max(t.clock, t.producers[index].lastHeard)
		}
		return
	}
	t.clock, t.watermark, t.servingTime, t.outageLength = decoder.Varint(), decoder.Varint(), decoder.Varint(), decoder.Varint()
	for range decoder.Count() {
		t.faultHolds = append(t.faultHolds, faultHold{floor: decoder.Varint(), endsAt: decoder.Varint()})
	}
	t.decodeProducers(decoder, func(decoder *wire.Decoder) producer { return decodeProducer(decoder, version) })
	for range decoder.Count() {
		t.silent.add(decoder.Uint64(), silentProducer{
			series: uint64(decoder.Varint()), interval: int32(decoder.Varint()),
			newest: decoder.Varint(), lastHeard: decoder.Varint(), isRefused: decoder.Bool(),
		})
	}
}

// EncodeLongFaults appends what the format of Encode lacks, or nothing if there was no long fault.
//
//	longFaults = longOutageAt count (id longFaultEnd)*
func (t *Tracker) EncodeLongFaults(encoder *wire.Encoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var delayed []*producer
	for index := range t.producers {
		if p := &t.producers[index]; p.settled.timestamp < p.longFaultEnd {
			delayed = append(delayed, p)
		}
	}
	if t.longOutageAt == 0 && len(delayed) == 0 {
		return
	}
	encoder.Varint(t.longOutageAt)
	encoder.Count(len(delayed))
	for _, p := range delayed {
		encoder.Uint64(p.id)
		encoder.Varint(p.longFaultEnd)
	}
}

// DecodeLongFaults must follow Decode. Errors are left in decoder.
func (t *Tracker) DecodeLongFaults(decoder *wire.Decoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.longOutageAt = decoder.Varint()
	for range decoder.Count() {
		id, longFaultEnd := decoder.Uint64(), decoder.Varint()
		if index, found := t.indexes[id]; found {
			t.producers[index].longFaultEnd = longFaultEnd
		}
	}
}

// EncodeCatchUps appends the state of catchup.go. Only checkpoints of cluster version 4 have it.
//
//	catchUps = count (id position lag faultTime usualLag lowestLag timeLeft end)*
func (t *Tracker) EncodeCatchUps(encoder *wire.Encoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	encoder.Count(len(t.producers))
	for index := range t.producers {
		c := &t.producers[index].catchUp
		encoder.Uint64(t.producers[index].id)
		encodeVarints(encoder, c.position, c.lag, c.faultTime, c.usualLag, c.lowestLag, c.timeLeft, c.end)
	}
}

// DecodeCatchUps must follow Decode. Errors are left in decoder.
func (t *Tracker) DecodeCatchUps(decoder *wire.Decoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range decoder.Count() {
		index, found := t.indexes[decoder.Uint64()]
		decoded := catchUp{
			position: decoder.Varint(), lag: decoder.Varint(), faultTime: decoder.Varint(), usualLag: decoder.Varint(),
			lowestLag: decoder.Varint(), timeLeft: decoder.Varint(), end: decoder.Varint(),
		}
		if found {
			t.producers[index].catchUp = decoded
		}
	}
}

// EncodeUsualDelays appends the state of delay.go. Only checkpoints of cluster version 6 have it.
//
//	usualDelays = count (id usualDelay interruptedAt)*      the producers that have one
func (t *Tracker) EncodeUsualDelays(encoder *wire.Encoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var delayed []*producer
	for index := range t.producers {
		if p := &t.producers[index]; p.lateWrites.usualDelay != 0 {
			delayed = append(delayed, p)
		}
	}
	encoder.Count(len(delayed))
	for _, p := range delayed {
		encoder.Uint64(p.id)
		encodeVarints(encoder, p.lateWrites.usualDelay, p.lateWrites.interruptedAt)
	}
}

// DecodeUsualDelays must follow Decode. Errors are left in decoder.
func (t *Tracker) DecodeUsualDelays(decoder *wire.Decoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range decoder.Count() {
		id, decoded := decoder.Uint64(), lateWrites{usualDelay: decoder.Varint(), interruptedAt: decoder.Varint()}
		if index, found := t.indexes[id]; found {
			t.producers[index].lateWrites = decoded
			t.producers[index].assumeLateSeries()
		}
	}
}

// EncodeCadences appends the state of cadence.go and the counts of delay.go. Only checkpoints of cluster version 7 have it.
//
//	cadences = count (id usualPause longestPause burstSize usualBurstSize interruptedAt hasDelay [isMixed totalCount lateCount repeatedCount])*
//
// The last three are float32 values.
func (t *Tracker) EncodeCadences(encoder *wire.Encoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	encoder.Count(len(t.producers))
	for index := range t.producers {
		c, l := &t.producers[index].cadence, &t.producers[index].lateWrites
		encoder.Uint64(t.producers[index].id)
		encodeVarints(encoder, int64(c.usualPause), int64(c.longestPause), int64(c.burstSize), int64(c.usualBurstSize), l.interruptedAt)
		if encoder.Bool(l.usualDelay != 0); l.usualDelay != 0 {
			encoder.Bool(l.isMixed)
			for _, count := range [...]float32{l.totalCount, l.lateCount, l.repeatedCount} {
				encoder.Uint32(math.Float32bits(count))
			}
		}
	}
}

// DecodeCadences must follow DecodeUsualDelays. Errors are left in decoder.
func (t *Tracker) DecodeCadences(decoder *wire.Decoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range decoder.Count() {
		index, found := t.indexes[decoder.Uint64()]
		if !found {
			decoder.Failf("a cadence is that of no tracked producer")
			return
		}
		p := &t.producers[index]
		p.cadence = cadence{int32(decoder.Varint()), int32(decoder.Varint()), uint32(decoder.Varint()), uint32(decoder.Varint())}
		l := &p.lateWrites
		if l.interruptedAt = decoder.Varint(); decoder.Bool() {
			l.isMixed = decoder.Bool()
			for _, count := range [...]*float32{&l.totalCount, &l.lateCount, &l.repeatedCount} {
				*count = math.Float32frombits(decoder.Uint32())
			}
		}
	}
}

// EncodeWriteAges appends the state of deadline.go. Only checkpoints of cluster version 8 have it.
//
//	writeAges = count (id delayedFrom delayedThrough usual deadline)*
func (t *Tracker) EncodeWriteAges(encoder *wire.Encoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	encoder.Count(len(t.producers))
	for index := range t.producers {
		a := &t.producers[index].ages
		encoder.Uint64(t.producers[index].id)
		encodeVarints(encoder, a.delayedFrom, a.delayedThrough, a.usual, a.deadline)
	}
}

// DecodeWriteAges must follow Decode. Errors are left in decoder.
func (t *Tracker) DecodeWriteAges(decoder *wire.Decoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range decoder.Count() {
		index, found := t.indexes[decoder.Uint64()]
		if !found {
			decoder.Failf("the ages of writes are those of no tracked producer")
			return
		}
		a := &t.producers[index].ages
		a.delayedFrom, a.delayedThrough, a.usual, a.deadline = decoder.Varint(), decoder.Varint(), decoder.Varint(), decoder.Varint()
	}
}

func (t *Tracker) decodeProducers(decoder *wire.Decoder, decode func(*wire.Decoder) producer) {
	for range decoder.Count() {
		p := decode(decoder)
		if _, isDuplicate := t.indexes[p.id]; isDuplicate {
			decoder.Failf("producer %#x appears twice", p.id)
			return
		}
		p.isAwaited, p.hasMissedReturn = p.isInterrupted, !p.mayReturn(t.servingTime)
		p.lateWrites.interruptedAt = t.clock
		p.assumeCatchUp()
		p.resetDeadline(0, t.clock, t.servingTime)
		t.addProducer(p)
	}
}

func (p *producer) encode(encoder *wire.Encoder) {
	encoder.Uint64(p.id)
	encodeVarints(encoder, int64(p.series), int64(p.interval), int64(p.lastGap), int64(p.expectedSamples), int64(p.arrivalCount))
	encoder.Bool(p.isInterrupted)
	encoder.Bool(p.isRefused)
	encodeVarints(encoder, p.lastHeard, p.heardAt, p.backlogEnd, silenceTimeout, p.steppedTo, p.steppedAt, p.recoveryEnd, p.firstSeen)
	encodeVarints(encoder, p.steps[:]...)
	p.newest.encode(encoder)
	p.settled.encode(encoder)
	encoder.Count(len(p.unsettled))
	for _, unsettled := range p.unsettled {
		unsettled.encode(encoder)
	}
}

func decodeProducer(decoder *wire.Decoder, version byte) producer {
	p := producer{
		id: decoder.Uint64(), series: uint64(decoder.Varint()), interval: int32(decoder.Varint()), lastGap: int32(decoder.Varint()),
		expectedSamples: uint32(decoder.Varint()), arrivalCount: uint8(decoder.Varint()),
		isInterrupted: decoder.Bool(), isRefused: decoder.Bool(),
		lastHeard: decoder.Varint(), heardAt: decoder.Varint(), backlogEnd: decoder.Varint(),
	}
	decoder.Varint() // retryTimeout
	p.steppedTo, p.steppedAt, p.recoveryEnd, p.firstSeen = decoder.Varint(), decoder.Varint(), decoder.Varint(), decoder.Varint()
	for index := range p.steps {
		p.steps[index] = int32(decoder.Varint())
	}
	p.newest, p.settled = decodeScrape(decoder, version), decodeScrape(decoder, version)
	for range decoder.Count() {
		p.unsettled = append(p.unsettled, decodeScrape(decoder, version))
	}
	p.updateLongStep()
	for index := range len(p.unsettled) + 1 {
		previous, s := p.getScrape(index-1), p.getScrape(index)
		s.isOnSchedule = p.isOnSchedule(s.timestamp-previous.timestamp, s.heardAt-previous.heardAt)
	}
	p.resetArrivals(neverHeard)
	return p
}

func decodeProducerVersion1(decoder *wire.Decoder) producer {
	p := newProducer(Write{Producer: decoder.Uint64(), Series: decoder.Uvarint(), Timestamp: decoder.Varint()}, neverHeard, 0)
	p.interval, p.lastGap = int32(min(decoder.Uvarint(), maxInterval)), int32(min(decoder.Uvarint(), maxInterval))
	p.newest.samples, p.newest.staleMarkers, p.expectedSamples = uint32(decoder.Uvarint()), uint32(decoder.Uvarint()), uint32(decoder.Uvarint())
	p.arrivalCount, p.lastHeard, p.firstSeen = periodicArrivalCount, p.newest.timestamp, 0
	return p
}

func (s scrape) encode(encoder *wire.Encoder) {
	encodeVarints(encoder, s.timestamp, s.heardAt, int64(s.samples), int64(s.staleMarkers), s.awaitedSince)
}

func decodeScrape(decoder *wire.Decoder, version byte) scrape {
	decoded := scrape{timestamp: decoder.Varint(), heardAt: decoder.Varint(), samples: uint32(decoder.Varint()), staleMarkers: uint32(decoder.Varint())}
	decoded.awaitedSince = decoded.heardAt
	if version > 2 {
		decoded.awaitedSince = decoder.Varint()
	}
	return decoded
}

func encodeVarints[T int32 | int64](encoder *wire.Encoder, values ...T) {
	for _, value := range values {
		encoder.Varint(int64(value))
	}
}

// Encode appends the request, without FaultEnd, as five varints. The enclosing message has the version.
func (r Request) Encode(encoder *wire.Encoder) {
	encodeVarints(encoder, r.Clock, r.Watermark, r.LiveWatermark, r.Lateness, r.ServingFor)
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
//	progress = Silent isStalled hasSamples [Producers Lagging newest backlog hold count (key minimumDelta count)*]
func (p *Progress) Encode(encoder *wire.Encoder) {
	encoder.Varint(int64(p.Silent))
	encoder.Bool(p.isStalled)
	encoder.Bool(p.hasSamples)
	if !p.hasSamples {
		return
	}
	encodeVarints(encoder, int64(p.Producers), int64(p.Lagging), p.newest, p.backlog, p.hold)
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
	p := Progress{Silent: int(decoder.Varint()), isStalled: decoder.Bool(), hasSamples: decoder.Bool()}
	if !p.hasSamples {
		return p
	}
	p.Producers, p.Lagging = int(decoder.Varint()), int(decoder.Varint())
	p.newest, p.backlog, p.hold = decoder.Varint(), decoder.Varint(), decoder.Varint()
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
