package pair

import (
	"cmp"
	"slices"

	"panedb/internal/store"
)

// The pages of an import or a restore arrive in any order, so they take no part in an election. Instead, where
// a series of redundant senders already has samples, the scrapes of another sender are not saved again.

// minDoubledCount samples between consecutive stored scrapes show another sender. One can be an irregular scrape.
const minDoubledCount = 2

// DeduplicateImportedRun returns the indexes of the ascending timestamps that are close to a stored one of another
// sender. The store has no senders, so that needs evidence: the election has recently heard another sender, or
// two have imported the series and most of the run is close, or most of the close samples lie between two consecutive
// stored scrapes. The pages of one sender only adjoin each other or fill each other's gaps.
// In a restore, archivedSender is the result of FindSender in the source. flush is that of Elect.
func (t *Tracker) DeduplicateImportedRun(id store.SeriesID, archivedSender SenderID, isRestore bool, timestamps []int64, isMarker func(index int) bool, flush func()) (indexes []int) {
	sender := archivedSender
	if isRestore {
		sender = 0 // The source has already deduplicated the samples among each other.
	}
	writers := t.writers.observeSender(id, sender, true)
	if isSole := sender != 0 && writers.sender == sender; isSole {
		return nil
	} else if sender == 0 && t.findLiveSender(id) == 0 {
		return t.deduplicateEndedRun(id, archivedSender, timestamps, isMarker, flush)
	}
	flush()
	first, last := timestamps[0], timestamps[len(timestamps)-1]
	interval, hasOtherSender, otherLastTime := computeMedianGap(timestamps), false, int64(noTime)
	if election := t.findSeries(id); election != nil && election.interval != 0 {
		interval = min(cmp.Or(interval, maxScrapeInterval), int64(election.interval))
		for _, other := range election.listSenders() {
			if other.id != archivedSender && first > t.watermark-t.lateness {
				hasOtherSender, otherLastTime = true, max(otherLastTime, other.lastTime)
			}
		}
	}
	writers = t.writers.observeSender(id, sender, true) // The first call may have evicted the series.
	isPair := sender != 0 && writers.sender == SeveralSenders
	isImportedPair := isPair && writers.isImported
	if isImportedPair {
		interval = cmp.Or(interval, assumedInterval)
	}
	stored := t.Store.ListTimestamps(id, first-2*interval, last+2*interval)
	interval = limitInterval(interval, stored)
	spacing := interval * 3 / 4

	var closeIndexes []int
	doubledCount, adjoinsOther := 0, false
	for index, timestamp := range timestamps {
		location := locateTimestamp(stored, timestamp, spacing)
		if location.isStored && isPair {
			indexes = append(indexes, index) // Replicas evaluate their rules at equal times, with different results.
		}
		if !location.isClose {
			continue
		}
		next := location.nextIndex
		hasPrevious, hasNext := next > 0, next < len(stored)
		closeIndexes = append(closeIndexes, index)
		adjoinsOther = adjoinsOther || (hasNext && stored[next]-timestamp < interval) ||
			(archivedSender != 0 && hasPrevious && stored[next-1] <= otherLastTime)
		if location.isDoubled {
			doubledCount++
		}
	}
	// A stored sample before a restored run may be of the same restore, unless a live sender has reached it.
	if (hasOtherSender && (sender != 0 || adjoinsOther)) || (isImportedPair && 2*len(closeIndexes) > len(timestamps)) || showsOtherSender(doubledCount, len(closeIndexes)) {
		indexes = append(indexes, closeIndexes...)
		// The other sender's next scrape may be in a later page, and would be too few to show anything there.
		if count := len(closeIndexes); count > 0 && isImportedPair {
			if next := closeIndexes[count-1] + 1; next == len(timestamps)-1 && timestamps[next]-stored[len(stored)-1] < interval && timestamps[next] > stored[len(stored)-1] {
				indexes = append(indexes, next)
			}
		}
	}
	return indexes
}

// timestampLocation relates a timestamp of a run to the stored ones.
type timestampLocation struct {
	// nextIndex is that of the first stored timestamp that is not lower.
	nextIndex int
	// Unless isStored, isClose is set within spacing of a stored timestamp, and isDoubled between two consecutive stored scrapes.
	isStored, isClose, isDoubled bool
}

func locateTimestamp(stored []int64, timestamp, spacing int64) timestampLocation {
	next, isStored := slices.BinarySearch(stored, timestamp)
	hasPrevious, hasNext := !isStored && next > 0, !isStored && next < len(stored)
	return timestampLocation{
		nextIndex: next, isStored: isStored,
		isClose:   hasPrevious && timestamp-stored[next-1] <= spacing || hasNext && stored[next]-timestamp <= spacing,
		isDoubled: hasPrevious && hasNext && stored[next]-stored[next-1] < 2*spacing,
	}
}

// showsOtherSender takes the counts of timestampLocation.isDoubled and isClose in a run.
func showsOtherSender(doubledCount, closeCount int) bool {
	return doubledCount >= minDoubledCount && 2*doubledCount > closeCount
}

// limitInterval returns interval, or the median gap of stored if that is shorter.
func limitInterval(interval int64, stored []int64) int64 {
	return min(interval, cmp.Or(computeMedianGap(stored), interval))
}

// ObserveArchivedValue follows the saving of an imported or restored value
// that has a sender, so that the backlog of another sender does not double it.
func (t *Tracker) ObserveArchivedValue(id store.SeriesID, sender SenderID, timestamp int64) {
	switch series := t.findSeries(id); {
	case series != nil:
		index := 0
		if sender != series.senders[0].id {
			index = 1
		}
		wasEnded := series.isEnded
		series.recordSavedValue(index, timestamp)
		if _, precedesMarker := series.findPendingMarker(); precedesMarker {
			series.isEnded = wasEnded
		}
		if timestamp >= series.held.timestamp-series.getMinSpacing() {
			t.dropHeldValue(id, series)
		}
	case timestamp >= t.getOldestTime()-maxScrapeInterval:
		t.archived.GetOrCreate(id/electionPageLength).addSender(id%electionPageLength, sender)
		t.newestArchivedTime = max(t.newestArchivedTime, timestamp)
	}
}

// computeMedianGap returns the median gap of ascending timestamps, at most maxScrapeInterval, or 0 if they have no gap.
func computeMedianGap(timestamps []int64) int64 {
	if len(timestamps) < 2 {
		return 0
	}
	gaps := make([]int64, len(timestamps)-1)
	for index := range gaps {
		gaps[index] = timestamps[index+1] - timestamps[index]
	}
	slices.Sort(gaps)
	return min(gaps[(len(gaps)-1)/2], maxScrapeInterval)
}
