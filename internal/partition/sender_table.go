package partition

import (
	"cmp"
	"math"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// unknownIntervalTimeout is how long an election waits for the second scrape of a sender, in milliseconds.
const unknownIntervalTimeout = 65 * 60_000

// senderTable holds the elections of a partition from its first kindSenderWrite on. It then
// replaces the electionTable, apart from its preferred senders. Only apply uses it.
type senderTable struct {
	isEnabled bool
	pages     []*senderPage // by SeriesID / electionPageLength; nil if unused
	// Idle elections are evicted once electionCount exceeds evictionThreshold.
	electionCount, evictionThreshold int
	// generation counts the minutes of the cluster clock that have had a barrier, modulo 256.
	generation       uint8
	generationMinute int64
	markers          markerQueue
	writers          writerTable
	// maxDeletedTime bounds each seriesSenders.newest whose value a deletion may have removed.
	maxDeletedTime int64
}

// observeDeletion follows a deletion of samples up to maxTime.
func (t *senderTable) observeDeletion(maxTime int64) {
	for _, page := range t.pages {
		for index := 0; page != nil && index < len(page.series); index++ {
			if newest := page.series[index].newest; newest <= maxTime {
				t.maxDeletedTime = max(t.maxDeletedTime, newest)
			}
		}
	}
}

// enable continues the elections of old.
func (t *senderTable) enable(old *electionTable, watermark int64) {
	old.mutex.Lock()
	defer old.mutex.Unlock()
	for pageIndex, page := range old.pages {
		for position := 0; page != nil && position < electionPageLength; position++ {
			if previous := &page.series[position]; previous.sender != 0 {
				series := t.getPage(uint32(pageIndex)).getOrCreateElection(uint32(position), previous.newest)
				series.senders[series.findSender(previous.sender)].lastTime = previous.newest
				series.newest, series.foreignNewest = previous.newest, min(max(previous.mixedEnd, noTime), previous.newest)
				series.interval, series.isHandedOver = previous.minInterval, previous.isHandedOver
				t.electionCount++
			}
		}
	}
	t.isEnabled, t.markers.overdueTime, old.pages = true, watermark, nil
}

func (t *senderTable) getPage(index uint32) *senderPage { return getOrCreatePage(&t.pages, index) }

// findSeries returns the election of a series, or nil.
func (t *senderTable) findSeries(id store.SeriesID) *seriesSenders {
	if index := int(id / electionPageLength); index < len(t.pages) && t.pages[index] != nil {
		return t.pages[index].findElection(id % electionPageLength)
	}
	return nil
}

// hasEnded reports whether a series has an election, and a stale marker after its newest saved value.
func (t *senderTable) hasEnded(id store.SeriesID) bool {
	series := t.findSeries(id)
	return series != nil && series.isEnded
}

// hasElection is true for an evicted election too.
func (t *senderTable) hasElection(id store.SeriesID) bool {
	index, position := int(id/electionPageLength), id%electionPageLength
	return index < len(t.pages) && t.pages[index] != nil && (t.pages[index].usedBits.has(position) || t.pages[index].findEvictedGroup(position) != nil)
}

// electSample reports whether the sample at index of write, which has a sender and a series, is saved now.
// hasSample is hasValue, but counts stale markers too.
func (r *Replica) electSample(write *writeCommand, index int, producer store.ProducerID, hasValue, hasSample valueLookup) (isSaved bool) {
	id, sender, timestamp := write.references[index], write.senders[index], write.timestamps[index]
	if r.senders.findSeries(id) == nil && r.store.IsRetired(id) {
		// The store answers store.Retry. Whether it still knows the producer depends on each replica's compactions.
		return true
	}
	page, markers := r.senders.getPage(id/electionPageLength), &r.senders.markers
	series := page.getOrCreateElection(id%electionPageLength, timestamp)
	if series.senders[0].id == 0 {
		r.senders.electionCount++
		r.elections.suggestSender(producer, sender, timestamp)
		r.restoreElection(page, id, series, sender)
	}
	series.generation = r.senders.generation
	position := series.findSender(sender)
	if series.senders[position].getNewestTime() == noTime {
		r.senders.writers.observeSender(id, sender, false)
	}
	isNewestStored := series.newest > r.senders.maxDeletedTime
	if write.isStaleMarker(index) {
		// A deletion may have removed the saved marker.
		series.isEnded = series.isEnded && (isNewestStored || hasSample(series.newest+1, math.MaxInt64/2))
		isSaved = series.observeMarker(position, timestamp, hasValue) && !markers.deferMarker(series, deferredMarker{id, timestamp, series.getPauseEnd(timestamp)})
		if markerTime, isDue := series.takeDueMarker(markers.overdueTime); isDue && markerTime == timestamp {
			isSaved = true
		} else if isDue {
			markers.addDueMarker(id, markerTime)
		}
	} else {
		series.observeLag(position, timestamp, r.LastBarrier().Watermark)
		markerTime, hasPaused := series.takeMarkerBefore(timestamp)
		delta := write.getDeltaTag(index)
		isCopy := series.isCopy(position, timestamp, delta, r.deltas.records[id], hasValue)
		if state := &series.senders[position]; series.isEmptyDelta(delta) {
			// Its gap to the previous delta is no export interval, so observeValue must see none.
			state.lastTime = max(state.lastTime, timestamp)
		}
		if isCopy {
			isSaved = series.acceptCopy(position, timestamp, isNewestStored, hasValue)
		} else {
			isSaved = series.electValue(position, timestamp, delta.getDuration(), series.interval == 0 && r.elections.preferred[producer].sender == sender, isNewestStored, hasValue)
		}
		if hasPaused && !markers.deferMarker(series, deferredMarker{id, markerTime, min(series.getPauseEnd(markerTime), timestamp-1)}) {
			markers.addDueMarker(id, markerTime)
		}
	}
	_, isPending := series.findPendingMarker()
	page.mayHaveMarker = page.mayHaveMarker || isPending
	return isSaved
}

// advanceSenders precedes a barrier. It saves the markers that have become due, and forgets old elections.
func (r *Replica) advanceSenders(next barrier) {
	table, last := &r.senders, r.LastBarrier()
	if !table.isEnabled || next.number <= last.Number {
		return
	}
	watermark, lateness, previousOverdueTime := next.request.Watermark, next.request.Lateness, table.markers.overdueTime
	table.advanceGeneration(next.request.Clock)
	table.markers.observeBarrier(next.request)
	r.resolveDeferredMarkers(watermark - lateness)
	if watermark != last.Watermark || table.markers.overdueTime != previousOverdueTime {
		table.electionCount = 0
		for pageIndex, page := range table.pages {
			if page == nil {
				continue
			}
			if page.mayHaveMarker {
				table.takeDueMarkers(pageIndex, watermark, lateness)
			}
			page.expireElections(watermark, lateness)
			table.electionCount += len(page.series)
			if len(page.series)+len(page.evicted) == 0 {
				table.pages[pageIndex] = nil
			}
		}
		table.evictionThreshold = min(table.evictionThreshold, computeEvictionThreshold(table.electionCount))
	}
	r.saveDueMarkers()
}

func (t *senderTable) takeDueMarkers(pageIndex int, watermark, lateness int64) {
	page := t.pages[pageIndex]
	page.mayHaveMarker = false
	for position, series := range page.iterateElections() {
		now := t.markers.overdueTime
		if markerTime, isPending := series.findPendingMarker(); !isPending {
			continue
		} else if markerTime < watermark-lateness {
			now, series.lags = watermark, [maxSenders]uint8{} // It is about to be too late.
		}
		if markerTime, isDue := series.takeDueMarker(now); isDue {
			t.markers.addDueMarker(store.SeriesID(pageIndex*electionPageLength)+position, markerTime)
		} else {
			page.mayHaveMarker = true
		}
	}
}

// awaitsScrape reports whether the senders may scrape less often than once per lateness window.
func (e *seriesSenders) awaitsScrape(watermark int64) bool { return watermark <= e.getScrapeDeadline() }

// getScrapeDeadline returns the time up to which the series can get its next scrape.
func (e *seriesSenders) getScrapeDeadline() int64 {
	if e.isEnded {
		return noTime
	}
	return e.newest + cmp.Or(3*int64(e.interval), unknownIntervalTimeout)
}

func (t *senderTable) isEmpty() bool { return !t.isEnabled }

// encode appends the table. Times are varints, and other unmarked fields uvarints.
//
//	senders = (pageIndex+1 oldestTime evicted run*)* 0 evictionThreshold generation:byte generationMinute markers writers maxDeletedTime
//	run     = length senderCount sender* [newest foreignNewest interval priorInterval
//	          isConfirmed:byte isHandedOver:byte isEnded:byte isForwarded:byte hasShortDeltas:byte hasIntervals:byte hasCopy:byte hasOverlap:byte generation:byte]
//	sender  = id:4 gap lastTime markerTime repeatCount:byte lag:byte
func (t *senderTable) encode(encoder *wire.Encoder) {
	encodePages(encoder, t.pages, func(page *senderPage) {
		encoder.Varint(page.oldestTime)
		page.encodeEvicted(encoder)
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
	encoder.Count(t.evictionThreshold)
	encoder.Byte(t.generation)
	encoder.Varint(t.generationMinute)
	t.markers.encode(encoder)
	t.writers.encode(encoder)
	encoder.Varint(t.maxDeletedTime)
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
		encoder.Byte(e.lags[index])
	}
	for _, time := range [...]int64{e.newest, e.foreignNewest, int64(e.interval), int64(e.priorInterval)} {
		encoder.Varint(time)
	}
	for _, flag := range [...]bool{e.isConfirmed, e.isHandedOver, e.isEnded, e.isForwarded, e.hasShortDeltas, e.hasIntervals, e.hasCopy, e.hasOverlap} {
		encoder.Bool(flag)
	}
	encoder.Byte(e.generation)
}

func (t *senderTable) decode(decoder *wire.Decoder) {
	t.isEnabled = true
	t.pages = decodePages(decoder, electionPageLength, func(page *senderPage) {
		oldestTime := decoder.Varint()
		page.decodeEvicted(decoder)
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
					t.electionCount++
				}
			}
		}
	})
	t.evictionThreshold, t.generation, t.generationMinute = int(decoder.Uvarint()), decoder.Byte(), decoder.Varint()
	t.markers.decode(decoder)
	t.writers.decode(decoder)
	t.maxDeletedTime = decoder.Varint()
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
		e.repeatCounts[index], e.lags[index] = decoder.Byte(), decoder.Byte()
	}
	e.newest, e.foreignNewest, e.interval, e.priorInterval = decoder.Varint(), decoder.Varint(), int32(decoder.Varint()), int32(decoder.Varint())
	e.isConfirmed, e.isHandedOver, e.isEnded = decoder.Bool(), decoder.Bool(), decoder.Bool()
	e.isForwarded, e.hasShortDeltas, e.hasIntervals = decoder.Bool(), decoder.Bool(), decoder.Bool()
	e.hasCopy, e.hasOverlap, e.generation = decoder.Bool(), decoder.Bool(), decoder.Byte()
	return e
}
