package partition

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// ObservesAllSenders is a flag of Samples that needs topology.ClusterVersion2. The samples of
// standby senders then enter the log too, and a senderTable elects among them.
const ObservesAllSenders store.Flags = 1 << 7

// unknownIntervalTimeout is how long an election waits for the second scrape of its senders, in milliseconds.
const unknownIntervalTimeout = 65 * 60_000

// senderTable holds the elections of a partition from its first kindSenderWrite on. It then
// replaces the electionTable, apart from its preferred senders. Only apply uses it.
type senderTable struct {
	isEnabled bool
	pages     []*senderPage // by SeriesID / electionPageLength; nil if unused
	// dueMarkers holds the stale markers of earlier commands that must now be saved.
	dueMarkers writeCommand
}

// enable continues the elections of old.
func (t *senderTable) enable(old *electionTable) {
	old.mutex.Lock()
	defer old.mutex.Unlock()
	for pageIndex, page := range old.pages {
		for position := 0; page != nil && position < electionPageLength; position++ {
			if previous := &page.series[position]; previous.sender != 0 {
				series := t.getPage(uint32(pageIndex)).getOrCreateElection(uint32(position), previous.newest)
				series.senders[series.findSender(previous.sender)].lastTime = previous.newest
				series.newest, series.foreignNewest = previous.newest, min(max(previous.mixedEnd, noTime), previous.newest)
				series.interval, series.isHandedOver = previous.minInterval, previous.isHandedOver
			}
		}
	}
	t.isEnabled, old.pages = true, nil
}

func (t *senderTable) getPage(index uint32) *senderPage { return getOrCreatePage(&t.pages, index) }

// findSeries returns the election of a series, or nil.
func (t *senderTable) findSeries(id store.SeriesID) *seriesSenders {
	if index := int(id / electionPageLength); index < len(t.pages) && t.pages[index] != nil {
		return t.pages[index].findElection(id % electionPageLength)
	}
	return nil
}

// electSample reports whether the sample at index of write, which has a sender and a series, is saved.
func (r *Replica) electSample(write *writeCommand, index int, producer store.ProducerID, hasValue valueLookup) (isSaved bool) {
	id, sender, timestamp := write.references[index], write.senders[index], write.timestamps[index]
	page := r.senders.getPage(id / electionPageLength)
	series := page.getOrCreateElection(id%electionPageLength, timestamp)
	if series.senders[0].id == 0 {
		r.elections.suggestSender(producer, sender, timestamp)
	}
	position := series.findSender(sender)
	if write.isStaleMarker(index) {
		isSaved = series.observeMarker(position, timestamp, hasValue)
		if markerTime, isDue := series.takeDueMarker(r.LastBarrier().Watermark); isDue && markerTime == timestamp {
			isSaved = true
		} else if isDue {
			r.senders.addDueMarker(id, markerTime)
		}
	} else {
		if markerTime, isDue := series.takeMarkerBefore(timestamp); isDue {
			r.senders.addDueMarker(id, markerTime)
		}
		isSaved = series.electValue(position, timestamp, series.interval == 0 && r.elections.preferred[producer].sender == sender, hasValue)
	}
	_, isPending := series.findPendingMarker()
	page.mayHaveMarker = page.mayHaveMarker || isPending
	return isSaved
}

func (t *senderTable) addDueMarker(id store.SeriesID, timestamp int64) {
	due := &t.dueMarkers
	due.references, due.timestamps, due.values = append(due.references, id), append(due.timestamps, timestamp), append(due.values, math.Float64frombits(value.StaleNaN))
}

// saveDueMarkers applies senderTable.dueMarkers as a write without senders.
func (r *Replica) saveDueMarkers() {
	if len(r.senders.dueMarkers.values) > 0 {
		scratch := &applyScratch{command: r.senders.dueMarkers}
		r.senders.dueMarkers = writeCommand{}
		r.saveSamples(scratch)
	}
}

// advanceSenders precedes a barrier. It saves the markers that its watermark makes due, and forgets old elections.
func (r *Replica) advanceSenders(next barrier) {
	watermark := next.request.Watermark
	if last := r.LastBarrier(); next.number <= last.Number || watermark == last.Watermark {
		return
	}
	for pageIndex, page := range r.senders.pages {
		if page == nil {
			continue
		}
		if page.mayHaveMarker {
			page.mayHaveMarker = false
			for position, series := range page.iterateElections() {
				if markerTime, isDue := series.takeDueMarker(watermark); isDue {
					r.senders.addDueMarker(store.SeriesID(pageIndex*electionPageLength)+position, markerTime)
				}
				_, isPending := series.findPendingMarker()
				page.mayHaveMarker = page.mayHaveMarker || isPending
			}
		}
		page.expireElections(watermark, next.request.Lateness)
		if len(page.series) == 0 {
			r.senders.pages[pageIndex] = nil
		}
	}
	r.saveDueMarkers()
}

// awaitsScrape reports whether the senders may scrape less often than once per lateness window.
func (e *seriesSenders) awaitsScrape(watermark int64) bool {
	timeout := 3 * int64(e.interval)
	if e.interval == 0 && e.senders[1].id != 0 {
		timeout = unknownIntervalTimeout
	}
	return e.senders[0].id != 0 && !e.isEnded && watermark <= e.newest+timeout
}

func (t *senderTable) isEmpty() bool { return !t.isEnabled }

// encode appends the table. Times are varints, and other unmarked fields uvarints.
//
//	senders = (pageIndex+1 oldestTime run*)* 0
//	run     = length senderCount sender* [newest foreignNewest interval priorInterval isConfirmed:byte isHandedOver:byte isEnded:byte]
//	sender  = id:4 gap lastTime markerTime repeatCount:byte
func (t *senderTable) encode(encoder *wire.Encoder) {
	encodePages(encoder, t.pages, func(page *senderPage) {
		encoder.Varint(page.oldestTime)
		var dense [electionPageLength]seriesSenders
		for position, series := range page.iterateElections() {
			dense[position] = *series
		}
		for rest := dense[:]; len(rest) > 0; {
			length := 1
			for length < len(rest) && rest[length] == rest[0] {
				length++
			}
			encoder.Count(length)
			rest[0].encode(encoder)
			rest = rest[length:]
		}
	})
}

func (e *seriesSenders) encode(encoder *wire.Encoder) {
	senders := e.listSenders()
	encoder.Count(len(senders))
	if len(senders) == 0 {
		return
	}
	for index, sender := range senders {
		encoder.Uint32(sender.id)
		for _, time := range [...]int64{int64(sender.gap), sender.lastTime, sender.markerTime} {
			encoder.Varint(time)
		}
		encoder.Byte(e.repeatCounts[index])
	}
	for _, time := range [...]int64{e.newest, e.foreignNewest, int64(e.interval), int64(e.priorInterval)} {
		encoder.Varint(time)
	}
	for _, flag := range [...]bool{e.isConfirmed, e.isHandedOver, e.isEnded} {
		encoder.Bool(flag)
	}
}

func (t *senderTable) decode(decoder *wire.Decoder) {
	t.isEnabled = true
	t.pages = decodePages(decoder, electionPageLength, func(page *senderPage) {
		oldestTime := decoder.Varint()
		page.mayHaveMarker = true
		for position := uint64(0); position < electionPageLength; {
			length, series := decoder.Uvarint(), decodeSeriesSenders(decoder)
			if length == 0 || length > electionPageLength-position {
				decoder.Failf("run length %d with %d elections remaining", length, electionPageLength-position)
				return
			}
			for end := position + length; position < end; position++ {
				if series.senders[0].id != 0 {
					*page.getOrCreateElection(uint32(position), oldestTime) = series
				}
			}
		}
	})
}

func decodeSeriesSenders(decoder *wire.Decoder) (e seriesSenders) {
	count := decoder.Uvarint()
	if count > maxSenders {
		decoder.Failf("%d senders exceed the limit of %d", count, maxSenders)
	}
	if count == 0 || count > maxSenders {
		return e
	}
	for index := range count {
		e.senders[index] = senderState{id: decoder.Uint32(), gap: int32(decoder.Varint()), lastTime: decoder.Varint(), markerTime: decoder.Varint()}
		e.repeatCounts[index] = decoder.Byte()
	}
	e.newest, e.foreignNewest, e.interval, e.priorInterval = decoder.Varint(), decoder.Varint(), int32(decoder.Varint()), int32(decoder.Varint())
	e.isConfirmed, e.isHandedOver, e.isEnded = decoder.Bool(), decoder.Bool(), decoder.Bool()
	return e
}
