package pair

import (
	"math"

	"panedb/internal/store"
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

func computeEvictionThreshold(electionCount int) int {
	return max(minEvictionThreshold, electionCount*3/2)
}

// isIdle needs the arrival of the last sample too, because the timestamps of a backlog are old.
func (e *election) isIdle(watermark int64, generation uint8) bool {
	_, isPending := e.findPendingMarker()
	return !isPending && e.held.timestamp == 0 && (e.isEnded || (generation-e.generation >= idleGenerationCount && e.getNewestTime() < watermark-3*int64(e.interval)))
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
	for pageIndex, page := range t.pages.All {
		page.removeElections(func(position uint64, series *election) bool {
			isIdle := series.isIdle(t.watermark, t.generation)
			if isIdle {
				page.markEvicted(position, series)
				t.recordElection(pageIndex*electionPageLength+position, series)
			}
			return isIdle
		})
		t.electionCount += len(page.series)
	}
	t.evictionThreshold = computeEvictionThreshold(t.electionCount)
}

// getSavedSender returns the sender of the saved samples, or SeveralSenders.
func (e *election) getSavedSender() SenderID {
	if e.senders[1].id != 0 || e.foreignNewest != noTime {
		return SeveralSenders
	}
	return e.senders[0].id
}

func (p *electionPage) markEvicted(position uint64, series *election) {
	if newestTime := max(series.getNewestTime(), series.getScrapeDeadline()); len(p.evicted) == 0 || newestTime > p.newestEvictedTime {
		p.newestEvictedTime = newestTime
	}
	p.evicted.addSender(position, series.getSavedSender())
}

// restoreElection fills a new election from the samples that savedSender has stored. If that stands
// for several senders, it elects firstSender, so that only a stored value makes it drop one.
func (t *Tracker) restoreElection(id store.SeriesID, series *election, savedSender, firstSender SenderID) {
	timestamps := t.Store.ListTimestamps(id, t.getOldestTime()-maxScrapeInterval, math.MaxInt64/2)
	if savedSender == SeveralSenders {
		series.findSender(firstSender)
	}
	sender := &series.senders[series.findSender(savedSender)]
	for last := len(timestamps) - 1; last >= 0 && !t.Store.HasValue(id, timestamps[last], timestamps[last]); last-- {
		sender.markerTime, timestamps = max(sender.markerTime, timestamps[last]), timestamps[:last]
	}
	if len(timestamps) > 0 {
		sender.lastTime = timestamps[len(timestamps)-1]
	}
	series.newest, series.isEnded, series.interval = sender.lastTime, sender.hasEnded(), int32(computeMedianGap(timestamps))
	if savedSender == SeveralSenders {
		series.foreignNewest = series.newest
	}
}
