package pair

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"panedb/internal/partition/seriespage"
	"panedb/internal/store"
	"panedb/internal/wire"
)

// This is the election of logs from before topology.ClusterVersion2. Its rules must not change.
// election.go describes the terms.
//
// If the interval becomes longer, the two senders take over from each other in turn. So do
// shuffled backlogs, so that does not prove a longer interval. After two such takeovers only the
// one sample that would continue the pattern is deduplicated, and any other still takes over.

const (
	maxSeriesInterval = 300_000 // milliseconds
	// standbyOffsetUnit is the resolution of legacyElection.standbyOffset, in milliseconds.
	standbyOffsetUnit = 100
	// minInterval can grow by 1/intervalGrowthDivisor with each sample, so one short gap is not permanent.
	intervalGrowthDivisor = 128
)

// handover is the Verdict on a sample that elects its sender, and is then deduplicated.
const handover = Contested + 1

// legacyElection is the state of one series. The zero value has no sender.
type legacyElection struct {
	newest int64 // newest timestamp that was saved or caused a handover
	// Before gapEnd the series may have gaps, which a standby can fill. Up to mixedEnd it
	// may have samples of other senders, which the elected one must not double.
	gapEnd, mixedEnd int64
	sender           SenderID
	// The expected and the shortest recent time between two samples of a sender; 0 until known.
	interval, minInterval int32
	// standbyOffset, if positive, is the time from a sample of the elected sender to the standby's.
	// After a single takeover it is the negated time that preceded it.
	standbyOffset int16
	isHandedOver  bool // sender was elected by a handover
}

func newLegacyElection(sender SenderID, timestamp int64) legacyElection {
	return legacyElection{sender: sender, newest: timestamp, gapEnd: math.MinInt64, mixedEnd: math.MinInt64}
}

// classifySample changes nothing.
func (e *legacyElection) classifySample(sender SenderID, timestamp int64) Verdict {
	switch {
	case sender == e.sender && timestamp <= e.mixedEnd, sender != e.sender && timestamp < e.gapEnd:
		return Contested
	case sender == e.sender || e.isOverdueAt(timestamp) && !e.isAtStandbyOffset(timestamp):
		return Saved
	case e.isHandoverDue(timestamp, e.newest):
		return handover
	case e.isHandoverDue(timestamp, e.newest+e.getInterval()):
		return Saved // It arrived before the elected sender's sample.
	}
	return Deduplicated
}

func (e *legacyElection) isAtStandbyOffset(timestamp int64) bool {
	deviation := timestamp - e.newest - int64(e.standbyOffset)*standbyOffsetUnit
	return e.standbyOffset > 0 && max(deviation, -deviation) < e.getMinSpacing()/2
}

// isHandoverDue reports whether a standby's sample at timestamp elects it, given a scrape of the
// elected sender at scrapeTime. With a shorter interval, each sender could follow the other.
func (e *legacyElection) isHandoverDue(timestamp, scrapeTime int64) bool {
	if timestamp <= scrapeTime || timestamp > scrapeTime+takeoverDelay || e.minInterval <= 2*takeoverDelay {
		return false
	}
	if e.isHandedOver {
		return timestamp > e.mixedEnd+handoverCooldown
	}
	return e.gapEnd < e.newest // Otherwise a backlog may be arriving out of order.
}

// electSender replaces the elected sender with one whose sample at timestamp is newer than e.newest.
func (e *legacyElection) electSender(sender SenderID, timestamp int64) {
	e.isHandedOver = !e.isOverdueAt(timestamp)
	e.sender, e.mixedEnd, e.newest = sender, e.newest+e.getMinSpacing(), timestamp
}

// getMinSpacing exceeds half an interval, so that no scrape is saved twice and a small
// offset between the senders' clocks cannot make a counter decrease. It allows for jitter.
func (e *legacyElection) getMinSpacing() int64 {
	return cmp.Or(int64(e.minInterval), e.getInterval()) * 3 / 4
}

func (e *legacyElection) getInterval() int64 {
	if e.interval == 0 {
		return assumedInterval
	}
	return int64(e.interval)
}

// isOverdueAt reports whether the elected sender has missed a sample before timestamp.
func (e *legacyElection) isOverdueAt(timestamp int64) bool {
	return timestamp > e.newest+e.getInterval()+takeoverDelay
}

// recordSample is called if sample is saved.
func (e *legacyElection) recordSample(sample *Sample, doublesInterval bool) {
	sender, timestamp := sample.Sender, sample.Timestamp
	if timestamp < e.newest {
		e.standbyOffset = 0
	}
	if timestamp <= e.newest {
		if sender != e.sender {
			e.mixedEnd = max(e.mixedEnd, timestamp+e.getMinSpacing())
		}
		return
	}
	if e.isOverdueAt(timestamp) || timestamp > e.newest+2*e.getMinSpacing() {
		e.gapEnd = timestamp
	}
	gap := int32(min(timestamp-e.newest, maxSeriesInterval))
	offset := int16(min((timestamp-e.newest)/standbyOffsetUnit, math.MaxInt16))
	if sender == e.sender {
		if e.standbyOffset < 0 || e.standbyOffset >= offset {
			e.standbyOffset = 0
		}
		// A long gap is more often a missed scrape than a new interval, and must not delay a takeover.
		e.minInterval = min(gap, cmp.Or(e.minInterval+e.minInterval/intervalGrowthDivisor, gap))
		e.newest, e.interval = timestamp, min(gap, max(e.interval, e.minInterval))
		return
	}
	e.electSender(sender, timestamp)
	switch {
	case e.isHandedOver:
		e.standbyOffset = 0
	case doublesInterval:
		e.interval = 2 * min(gap, cmp.Or(e.interval, gap))
	case e.standbyOffset < 0:
		e.standbyOffset = -e.standbyOffset
	default:
		e.standbyOffset, e.interval = -offset, int32(e.getInterval())
	}
}

type legacyPage struct {
	newest int64
	series [electionPageLength]legacyElection
}

// ElectLegacy is Elect for a Tracker that is not started. The caller passes all samples of a write before it saves
// one. With doublesInterval, each takeover doubles the interval of the series.
func (t *Tracker) ElectLegacy(sample *Sample, doublesInterval bool) Verdict {
	page := t.legacyPages.GetOrCreate(sample.Series / electionPageLength)
	series := &page.series[sample.Series%electionPageLength]
	if series.interval == 0 {
		t.electFirstSender(series, sample.Producer, sample.Sender, sample.Timestamp)
	}
	verdict := series.classifySample(sample.Sender, sample.Timestamp)
	switch verdict {
	case Saved:
		series.recordSample(sample, doublesInterval)
	case handover:
		verdict = Deduplicated
		if !sample.IsMarker { // The elected sender's own marker must still end the series.
			series.electSender(sample.Sender, sample.Timestamp)
		}
	default:
	}
	page.newest = max(page.newest, series.newest)
	return verdict
}

// ResolveContest decides on a Contested sample. Every earlier sample of the log must be in the store.
func (t *Tracker) ResolveContest(sample *Sample, doublesInterval bool) Verdict {
	page := t.legacyPages.Find(sample.Series / electionPageLength)
	series := &page.series[sample.Series%electionPageLength]
	if spacing := series.getMinSpacing(); t.Store.HasSample(sample.Series, sample.Timestamp-spacing, sample.Timestamp+spacing) {
		return Deduplicated
	}
	series.recordSample(sample, doublesInterval)
	page.newest = max(page.newest, series.newest)
	return Saved
}

// Start precedes the first call of Elect. It continues the elections of ElectLegacy.
func (t *Tracker) Start() {
	for pageIndex, page := range t.legacyPages.All {
		for position := 0; position < electionPageLength; position++ {
			if previous := &page.series[position]; previous.sender != 0 {
				series := t.pages.GetOrCreate(pageIndex).getOrCreateElection(uint64(position), previous.newest)
				series.senders[series.findSender(previous.sender)].lastTime = previous.newest
				series.newest, series.foreignNewest = previous.newest, min(max(previous.mixedEnd, noTime), previous.newest)
				series.interval, series.isHandedOver = previous.minInterval, previous.isHandedOver
				t.electionCount++
			}
		}
	}
	t.isStarted, t.markers.overdueTime = true, t.watermark
	t.legacyPages.Clear()
}

// IsStarted reports whether Start has been called.
func (t *Tracker) IsStarted() bool { return t.isStarted }

// electFirstSender handles a sample of a series that has at most one.
func (t *Tracker) electFirstSender(series *legacyElection, producer store.ProducerID, sender SenderID, timestamp int64) {
	if series.sender != 0 {
		if sender != series.sender && sender == t.preferred[producer].sender {
			series.sender, series.mixedEnd = sender, series.newest+takeoverDelay
		}
		return
	}
	*series = newLegacyElection(sender, timestamp)
	t.suggestSender(producer, sender, timestamp)
}

// expireLegacyElections forgets the series with no sample from oldestTime on.
func (t *Tracker) expireLegacyElections(oldestTime int64) {
	t.legacyPages.DeleteFunc(func(_ uint64, page *legacyPage) bool { return page.newest < oldestTime })
}

// EncodeBase appends the preferred senders and the legacy elections, which every manifest has.
// Times are varints, and other unmarked fields uvarints.
//
//	elections = count (producer:8 timestamp sender:4)* (pageIndex+1 run*)* 0
//	run       = length sender:4 isHandedOver:byte interval minInterval newest gapEnd mixedEnd standbyOffset
//
// Manifests of version 2 lack standbyOffset.
func (t *Tracker) EncodeBase(encoder *wire.Encoder) {
	encoder.Count(len(t.preferred))
	for _, producer := range slices.Sorted(maps.Keys(t.preferred)) {
		encoder.Uint64(producer)
		encoder.Varint(t.preferred[producer].timestamp)
		encoder.Uint32(t.preferred[producer].sender)
	}
	seriespage.Encode(encoder, &t.legacyPages, func(page *legacyPage) { page.encode(encoder) })
}

func (p *legacyPage) encode(encoder *wire.Encoder) {
	for rest := p.series[:]; len(rest) > 0; {
		first, length := rest[0], 1
		for length < len(rest) && rest[length] == first {
			length++
		}
		encoder.Count(length)
		encoder.Uint32(first.sender)
		encoder.Bool(first.isHandedOver)
		for _, time := range [...]int64{int64(first.interval), int64(first.minInterval), first.newest, first.gapEnd, first.mixedEnd, int64(first.standbyOffset)} {
			encoder.Varint(time)
		}
		rest = rest[length:]
	}
}

// DecodeBase reads the output of EncodeBase from a manifest of that version.
func (t *Tracker) DecodeBase(decoder *wire.Decoder, version byte) {
	t.preferred = map[store.ProducerID]preferredSender{}
	for range decoder.Count() {
		producer := decoder.Uint64()
		t.preferred[producer] = preferredSender{timestamp: decoder.Varint(), sender: decoder.Uint32()}
	}
	seriespage.Decode(decoder, &t.legacyPages, electionPageLength, func(page *legacyPage) { page.decode(decoder, version) })
}

func (p *legacyPage) decode(decoder *wire.Decoder, version byte) {
	for rest := p.series[:]; len(rest) > 0; {
		length := decoder.Uvarint()
		state := legacyElection{
			sender: decoder.Uint32(), isHandedOver: decoder.Bool(), interval: int32(decoder.Varint()), minInterval: int32(decoder.Varint()),
			newest: decoder.Varint(), gapEnd: decoder.Varint(), mixedEnd: decoder.Varint(),
		}
		if version > 2 {
			state.standbyOffset = int16(decoder.Varint())
		}
		if length == 0 || length > uint64(len(rest)) {
			decoder.Failf("run length %d with %d elections remaining", length, len(rest))
			return
		}
		for index := range rest[:length] {
			rest[index] = state
		}
		p.newest, rest = max(p.newest, state.newest), rest[length:]
	}
}
