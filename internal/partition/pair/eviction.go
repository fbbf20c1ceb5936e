package pair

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
	// An election is idle after idleGenerationCount generations of generationWidth milliseconds without a sample.
	idleGenerationCount = 3
	generationWidth     = 60_000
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
func (e *election) isIdle(watermark int64, generation uint8) bool {
	_, isPending := e.findPendingMarker()
	return !isPending && (e.isEnded || (generation-e.generation >= idleGenerationCount && e.getNewestTime() < watermark-3*int64(e.interval)))
}

// advanceGeneration starts at most one generation, so an outage makes no series idle.
func (t *Tracker) advanceGeneration(clock int64) {
	if minute := clock / generationWidth; minute != t.generationMinute {
		t.generation, t.generationMinute = t.generation+1, minute
	}
}

// EvictIdleElections follows a write.
func (t *Tracker) EvictIdleElections() {
	if t.electionCount <= max(t.evictionThreshold, minEvictionThreshold) {
		return
	}
	t.electionCount = 0
	for _, page := range t.pages {
		if page == nil {
			continue
		}
		page.removeElections(func(position uint32, series *election) bool {
			isIdle := series.isIdle(t.watermark, t.generation)
			if isIdle {
				page.markEvicted(position, series)
			}
			return isIdle
		})
		t.electionCount += len(page.series)
	}
	t.evictionThreshold = computeEvictionThreshold(t.electionCount)
}

func (p *electionPage) markEvicted(position uint32, series *election) {
	sender := series.senders[0].id
	if series.senders[1].id != 0 || series.foreignNewest != noTime {
		sender = SeveralSenders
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
func (p *electionPage) findEvictedGroup(position uint32) *evictedElections {
	for index := range p.evicted {
		if p.evicted[index].bits.has(position) {
			return &p.evicted[index]
		}
	}
	return nil
}

// restoreElection fills the new election of a series if that was evicted. If it had several senders,
// it elects firstSender, so that only a stored value makes it drop one.
func (t *Tracker) restoreElection(page *electionPage, id store.SeriesID, series *election, firstSender SenderID) {
	group := page.findEvictedGroup(id % electionPageLength)
	if group == nil {
		return
	}
	group.bits.clear(id % electionPageLength)
	timestamps := t.Store.ListTimestamps(id, t.getOldestTime()-maxScrapeInterval, math.MaxInt64/2)
	if group.sender == SeveralSenders {
		series.findSender(firstSender)
	}
	sender := &series.senders[series.findSender(group.sender)]
	for last := len(timestamps) - 1; last >= 0 && !t.Store.HasValue(id, timestamps[last], timestamps[last]); last-- {
		sender.markerTime, timestamps = max(sender.markerTime, timestamps[last]), timestamps[:last]
	}
	if len(timestamps) > 0 {
		sender.lastTime = timestamps[len(timestamps)-1]
	}
	series.newest, series.isEnded, series.interval = sender.lastTime, sender.hasEnded(), int32(computeMedianGap(timestamps))
	if group.sender == SeveralSenders {
		series.foreignNewest = series.newest
	}
}

// encodeEvicted appends: newestEvictedTime count (sender:4 bits:16)*.
func (p *electionPage) encodeEvicted(encoder *wire.Encoder) {
	encoder.Varint(p.newestEvictedTime)
	encoder.Count(len(p.evicted))
	for _, group := range p.evicted {
		encoder.Uint32(group.sender)
		for _, word := range group.bits {
			encoder.Uint64(word)
		}
	}
}

func (p *electionPage) decodeEvicted(decoder *wire.Decoder) {
	p.newestEvictedTime = decoder.Varint()
	for range decoder.Count() {
		p.evicted = append(p.evicted, evictedElections{decoder.Uint32(), positionBits{decoder.Uint64(), decoder.Uint64()}})
	}
}
