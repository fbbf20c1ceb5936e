package partition

import (
	"math"
	"slices"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// The series limits count only active series, but an election is needed for a whole lateness window.
// So whenever a partition's elections have grown by half, each idle one is reduced to a bit. If its
// series gets another sample, it is rebuilt from the store.

const (
	// minEvictionThreshold elections of a partition are never evicted.
	minEvictionThreshold = 2048
	// unknownSender stands for several senders of one series.
	unknownSender SenderID = math.MaxUint32
)

// evictedElections are those of one page that had one sender.
type evictedElections struct {
	sender SenderID
	bits   positionBits
}

func computeEvictionThreshold(electionCount int) int {
	return max(minEvictionThreshold, electionCount*3/2)
}

// isIdle needs the arrival of the last sample too, because the timestamps of a backlog are old.
func (e *seriesSenders) isIdle(watermark int64, generation uint8) bool {
	_, isPending := e.findPendingMarker()
	return !isPending && (e.isEnded || (generation-e.generation >= activeGenerations && e.getNewestTime() < watermark-3*int64(e.interval)))
}

// advanceGeneration starts at most one generation, so an outage makes no series idle.
func (t *senderTable) advanceGeneration(clock int64) {
	if minute := clock / generationWidth; minute != t.generationMinute {
		t.generation, t.generationMinute = t.generation+1, minute
	}
}

// evictIdleElections follows a write.
func (t *senderTable) evictIdleElections(watermark int64) {
	if t.electionCount <= max(t.evictionThreshold, minEvictionThreshold) {
		return
	}
	t.electionCount = 0
	for _, page := range t.pages {
		if page == nil {
			continue
		}
		page.removeElections(func(position uint32, series *seriesSenders) bool {
			isIdle := series.isIdle(watermark, t.generation)
			if isIdle {
				page.markEvicted(position, series)
			}
			return isIdle
		})
		t.electionCount += len(page.series)
	}
	t.evictionThreshold = computeEvictionThreshold(t.electionCount)
}

func (p *senderPage) markEvicted(position uint32, series *seriesSenders) {
	sender := series.senders[0].id
	if series.senders[1].id != 0 || series.foreignNewest != noTime {
		sender = unknownSender
	}
	if newestTime := max(series.getNewestTime(), series.getScrapeDeadline()); len(p.evicted) == 0 || newestTime > p.newestEvictedTime {
		p.newestEvictedTime = newestTime
	}
	index := slices.IndexFunc(p.evicted, func(group evictedElections) bool { return group.sender == sender })
	if index < 0 {
		index, p.evicted = len(p.evicted), append(p.evicted, evictedElections{sender: sender})
	}
	p.evicted[index].bits.set(position)
}

// findEvictedGroup returns nil unless the election at position is evicted.
func (p *senderPage) findEvictedGroup(position uint32) *evictedElections {
	for index := range p.evicted {
		if p.evicted[index].bits.has(position) {
			return &p.evicted[index]
		}
	}
	return nil
}

// restoreElection fills the new election of a series if that was evicted. If it had several senders,
// it elects firstSender, so that only a stored value makes it drop one.
func (r *Replica) restoreElection(page *senderPage, id store.SeriesID, series *seriesSenders, firstSender SenderID) {
	group := page.findEvictedGroup(id % electionPageLength)
	if group == nil {
		return
	}
	group.bits.clear(id % electionPageLength)
	timestamps := r.store.ListTimestamps(id, max(r.GetOldestAcceptedTime(), noTime)-maxScrapeInterval, math.MaxInt64/2)
	if group.sender == unknownSender {
		series.findSender(firstSender)
	}
	sender := &series.senders[series.findSender(group.sender)]
	for last := len(timestamps) - 1; last >= 0 && !r.store.HasValue(id, timestamps[last], timestamps[last]); last-- {
		sender.markerTime, timestamps = max(sender.markerTime, timestamps[last]), timestamps[:last]
	}
	if len(timestamps) > 0 {
		sender.lastTime = timestamps[len(timestamps)-1]
	}
	series.newest, series.isEnded, series.interval = sender.lastTime, sender.hasEnded(), int32(computeMedianGap(timestamps))
	if group.sender == unknownSender {
		series.foreignNewest = series.newest
	}
}

// encodeEvicted appends: newestEvictedTime count (sender:4 bits:16)*.
func (p *senderPage) encodeEvicted(encoder *wire.Encoder) {
	encoder.Varint(p.newestEvictedTime)
	encoder.Count(len(p.evicted))
	for _, group := range p.evicted {
		encoder.Uint32(group.sender)
		for _, word := range group.bits {
			encoder.Uint64(word)
		}
	}
}

func (p *senderPage) decodeEvicted(decoder *wire.Decoder) {
	p.newestEvictedTime = decoder.Varint()
	for range decoder.Count() {
		p.evicted = append(p.evicted, evictedElections{decoder.Uint32(), positionBits{decoder.Uint64(), decoder.Uint64()}})
	}
}
