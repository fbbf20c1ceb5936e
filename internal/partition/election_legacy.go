package partition

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// This is the election of clusters before topology.ClusterVersion2, and of their logs. Its rules
// must not change. sender_election.go describes the terms, and replaces it.
//
// If the interval becomes longer, the two senders take over from each other in turn. So do
// shuffled backlogs, so that does not prove a longer interval. After two such takeovers only the
// one sample that would continue the pattern is deduplicated, and any other still takes over.

// SenderID is a hash of the replica labels of a sample, or 0 if it had none.
type SenderID = uint32

// Durations in milliseconds.
const (
	// takeoverDelay is how long after its expected timestamp a sample of the elected
	// sender is awaited. It exceeds Prometheus's batch_send_deadline.
	takeoverDelay = 6_000
	// assumedInterval applies until a series has two samples.
	assumedInterval   = 20_000
	maxSeriesInterval = 300_000
	// newSeriesWindow is how long the new series of a producer prefer one sender.
	newSeriesWindow = 60_000
	// handoverCooldown keeps three senders, or jitter, from causing a handover at every scrape.
	handoverCooldown = 600_000
	// standbyOffsetUnit is the resolution of election.standbyOffset.
	standbyOffsetUnit = 100
)

const (
	electionPageLength = 128
	// minInterval can grow by 1/intervalGrowthDivisor with each sample, so one short gap is not permanent.
	intervalGrowthDivisor = 128
)

// election is the state of one series. The zero value has no sender.
type election struct {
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

func newElection(sender SenderID, timestamp int64) election {
	return election{sender: sender, newest: timestamp, gapEnd: math.MinInt64, mixedEnd: math.MinInt64}
}

// classifySample changes nothing.
func (e *election) classifySample(sender SenderID, timestamp int64) store.Outcome {
	switch {
	case sender == e.sender && timestamp <= e.mixedEnd, sender != e.sender && timestamp < e.gapEnd:
		return contested
	case sender == e.sender || e.isOverdueAt(timestamp) && !e.isAtStandbyOffset(timestamp):
		return store.Saved
	case e.isHandoverDue(timestamp, e.newest):
		return handover
	case e.isHandoverDue(timestamp, e.newest+e.getInterval()):
		return store.Saved // It arrived before the elected sender's sample.
	}
	return deduplicated
}

func (e *election) isAtStandbyOffset(timestamp int64) bool {
	deviation := timestamp - e.newest - int64(e.standbyOffset)*standbyOffsetUnit
	return e.standbyOffset > 0 && max(deviation, -deviation) < e.getMinSpacing()/2
}

// isHandoverDue reports whether a standby's sample at timestamp elects it, given a scrape of the
// elected sender at scrapeTime. With a shorter interval, each sender could follow the other.
func (e *election) isHandoverDue(timestamp, scrapeTime int64) bool {
	if timestamp <= scrapeTime || timestamp > scrapeTime+takeoverDelay || e.minInterval <= 2*takeoverDelay {
		return false
	}
	if e.isHandedOver {
		return timestamp > e.mixedEnd+handoverCooldown
	}
	return e.gapEnd < e.newest // Otherwise a backlog may be arriving out of order.
}

// electSender replaces the elected sender with one whose sample at timestamp is newer than e.newest.
func (e *election) electSender(sender SenderID, timestamp int64) {
	e.isHandedOver = !e.isOverdueAt(timestamp)
	e.sender, e.mixedEnd, e.newest = sender, e.newest+e.getMinSpacing(), timestamp
}

// getMinSpacing exceeds half an interval, so that no scrape is saved twice and a small
// offset between the senders' clocks cannot make a counter decrease. It allows for jitter.
func (e *election) getMinSpacing() int64 {
	return cmp.Or(int64(e.minInterval), e.getInterval()) * 3 / 4
}

func (e *election) getInterval() int64 {
	if e.interval == 0 {
		return assumedInterval
	}
	return int64(e.interval)
}

// isOverdueAt reports whether the elected sender has missed a sample before timestamp.
func (e *election) isOverdueAt(timestamp int64) bool {
	return timestamp > e.newest+e.getInterval()+takeoverDelay
}

// recordSample is called if the sample at index of write is saved.
func (e *election) recordSample(write *writeCommand, index int) {
	sender, timestamp := write.senders[index], write.timestamps[index]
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
	case write.kind == kindLegacyDoublingPairWrite:
		e.interval = 2 * min(gap, cmp.Or(e.interval, gap))
	case e.standbyOffset < 0:
		e.standbyOffset = -e.standbyOffset
	default:
		e.standbyOffset, e.interval = -offset, int32(e.getInterval())
	}
}

type electionPage struct {
	newest int64
	series [electionPageLength]election
}

// preferredSender is the sender that first created a series of a producer at timestamp.
type preferredSender struct {
	timestamp int64
	sender    SenderID
}

// electionTable holds the elections of a partition. The zero value is empty.
type electionTable struct {
	mutex sync.RWMutex
	pages []*electionPage // by SeriesID / electionPageLength; nil if unused
	// preferred makes series that start together, such as a histogram's buckets,
	// elect one sender even if the parts of two senders' scrapes interleave.
	preferred map[store.ProducerID]preferredSender
}

// classifySamples sets the outcomes of the samples that have a sender.
func (t *electionTable) classifySamples(write *writeCommand, producers []store.ProducerID, outcomes []store.Outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, sender := range write.senders {
		id, timestamp := write.references[index], write.timestamps[index]
		if sender == 0 || id == store.NoSeries {
			continue
		}
		page := getOrCreatePage(&t.pages, id/electionPageLength)
		series := &page.series[id%electionPageLength]
		if series.interval == 0 {
			t.electFirstSender(series, producers[index], sender, timestamp)
		}
		outcomes[index] = series.classifySample(sender, timestamp)
		switch outcomes[index] {
		case store.Saved:
			series.recordSample(write, index)
		case handover:
			outcomes[index] = deduplicated
			if !write.isStaleMarker(index) { // The elected sender's own marker must still end the series.
				series.electSender(sender, timestamp)
			}
		default:
		}
		page.newest = max(page.newest, series.newest)
	}
}

// resolveContest returns store.Saved or deduplicated. Every earlier sample of
// the log must be in samples.
func (t *electionTable) resolveContest(samples *store.Store, write *writeCommand, index int) store.Outcome {
	id, timestamp := write.references[index], write.timestamps[index]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	page := t.pages[id/electionPageLength]
	series := &page.series[id%electionPageLength]
	if spacing := series.getMinSpacing(); samples.HasSample(id, timestamp-spacing, timestamp+spacing) {
		return deduplicated
	}
	series.recordSample(write, index)
	page.newest = max(page.newest, series.newest)
	return store.Saved
}

// electFirstSender handles a sample of a series that has at most one.
func (t *electionTable) electFirstSender(series *election, producer store.ProducerID, sender SenderID, timestamp int64) {
	if series.sender != 0 {
		if sender != series.sender && sender == t.preferred[producer].sender {
			series.sender, series.mixedEnd = sender, series.newest+takeoverDelay
		}
		return
	}
	*series = newElection(sender, timestamp)
	t.suggestSender(producer, sender, timestamp)
}

// suggestSender makes the sender of a new series the preferred one of its producer, unless that has one.
func (t *electionTable) suggestSender(producer store.ProducerID, sender SenderID, timestamp int64) {
	if t.preferred == nil {
		t.preferred = map[store.ProducerID]preferredSender{}
	}
	if _, hasPreference := t.preferred[producer]; !hasPreference {
		t.preferred[producer] = preferredSender{timestamp, sender}
	}
}

// expire forgets the series with no sample in the lateness window.
func (t *electionTable) expire(watermark, lateness int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, page := range t.pages {
		if page != nil && page.newest < watermark-lateness {
			t.pages[index] = nil
		}
	}
	maps.DeleteFunc(t.preferred, func(_ store.ProducerID, entry preferredSender) bool {
		return entry.timestamp < watermark-newSeriesWindow
	})
}

// encode appends the table. Times are varints, and other unmarked fields uvarints.
//
//	elections = count (producer:8 timestamp sender:4)* (pageIndex+1 run*)* 0
//	run       = length sender:4 isHandedOver:byte interval minInterval newest gapEnd mixedEnd standbyOffset
//
// Manifests of version 2 lack standbyOffset.
func (t *electionTable) encode(encoder *wire.Encoder) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	encoder.Count(len(t.preferred))
	for _, producer := range slices.Sorted(maps.Keys(t.preferred)) {
		encoder.Uint64(producer)
		encoder.Varint(t.preferred[producer].timestamp)
		encoder.Uint32(t.preferred[producer].sender)
	}
	encodePages(encoder, t.pages, func(page *electionPage) { page.encode(encoder) })
}

func (p *electionPage) encode(encoder *wire.Encoder) {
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

// decode fills an empty table that is not yet shared.
func (t *electionTable) decode(decoder *wire.Decoder, version byte) {
	t.preferred = map[store.ProducerID]preferredSender{}
	for range decoder.Count() {
		producer := decoder.Uint64()
		t.preferred[producer] = preferredSender{timestamp: decoder.Varint(), sender: decoder.Uint32()}
	}
	t.pages = decodePages(decoder, electionPageLength, func(page *electionPage) { page.decode(decoder, version) })
}

func (p *electionPage) decode(decoder *wire.Decoder, version byte) {
	for rest := p.series[:]; len(rest) > 0; {
		length := decoder.Uvarint()
		state := election{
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
