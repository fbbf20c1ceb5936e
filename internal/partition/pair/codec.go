package pair

import (
	"maps"
	"slices"

	"panedb/internal/partition/seriespage"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// Encode appends the state of a started Tracker. Times are varints, and other unmarked fields uvarints.
//
//	senders = (pageIndex+1 oldestTime newestEvictedTime evicted run*)* 0 evictionThreshold generation:byte generationMinute markers writers maxDeletedTime
//	run     = length senderCount sender* [newest foreignNewest interval priorInterval
//	          isConfirmed:byte isHandedOver:byte isEnded:byte isForwarded:byte hasShortDeltas:byte hasIntervals:byte hasRepeat:byte hasOverlap:byte generation:byte]
//	sender  = id:4 gap lastTime markerTime repeatCount:byte lag:byte
func (t *Tracker) Encode(encoder *wire.Encoder) {
	seriespage.Encode(encoder, &t.pages, func(page *electionPage) {
		encoder.Varint(page.oldestTime)
		encoder.Varint(page.newestEvictedTime)
		page.evicted.encode(encoder)
		var dense [electionPageLength]election
		for position, series := range page.iterateElections() {
			dense[position] = *series
			dense[position].held = heldValue{}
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

func (e *election) encode(encoder *wire.Encoder) {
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
	for _, flag := range [...]bool{e.isConfirmed, e.isHandedOver, e.isEnded, e.isForwarded, e.hasShortDeltas, e.hasIntervals, e.hasRepeat, e.hasOverlap} {
		encoder.Bool(flag)
	}
	encoder.Byte(e.generation)
}

// Decode reads what Encode wrote.
func (t *Tracker) Decode(decoder *wire.Decoder) {
	t.isStarted = true
	seriespage.Decode(decoder, &t.pages, electionPageLength, func(page *electionPage) {
		oldestTime := decoder.Varint()
		page.newestEvictedTime = decoder.Varint()
		page.evicted.decode(decoder)
		page.mayHavePending = true
		for position := uint64(0); position < electionPageLength; {
			length, series := decoder.Uvarint(), decodeElection(decoder)
			if length == 0 || length > electionPageLength-position {
				decoder.Failf("run length %d with %d elections remaining", length, electionPageLength-position)
				return
			}
			for end := position + length; position < end; position++ {
				if series.senders[0].id != 0 {
					*page.getOrCreateElection(position, oldestTime) = series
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

func decodeElection(decoder *wire.Decoder) (e election) {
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
	e.hasRepeat, e.hasOverlap, e.generation = decoder.Bool(), decoder.Bool(), decoder.Byte()
	return e
}

// EncodeVersion3 appends the further state of topology.ClusterVersion3, apart from that of ListHeldValues.
//
//	state = newestArchivedTime (pageIndex+1 senders)* 0 (pageIndex+1 pauses)* 0 count (markerTime length seriesIDs)*
func (t *Tracker) EncodeVersion3(encoder *wire.Encoder) {
	encoder.Varint(t.newestArchivedTime)
	seriespage.Encode(encoder, &t.archived, func(page *pageSenders) { page.encode(encoder) })
	seriespage.Encode(encoder, &t.pages, func(page *electionPage) { page.pauses.encode(encoder) })
	encoder.Count(len(t.refutedMarkers))
	for _, timestamp := range slices.Sorted(maps.Keys(t.refutedMarkers)) {
		encoder.Varint(timestamp)
		encoder.Blob(runs.Normalize(slices.Clone(t.refutedMarkers[timestamp])).AppendEncoded(nil))
	}
}

// DecodeVersion3 reads what EncodeVersion3 wrote.
func (t *Tracker) DecodeVersion3(decoder *wire.Decoder) {
	t.newestArchivedTime = decoder.Varint()
	seriespage.Decode(decoder, &t.archived, electionPageLength, func(page *pageSenders) { page.decode(decoder) })
	seriespage.Decode(decoder, &t.pages, electionPageLength, func(page *electionPage) {
		page.pauses = decodePauses(decoder)
		t.pauseCount += len(page.pauses)
	})
	t.refutedMarkers = map[int64][]runs.Run{}
	for range decoder.Count() {
		timestamp := decoder.Varint()
		t.refutedMarkers[timestamp] = runs.Decode(decoder.Blob())
	}
}
