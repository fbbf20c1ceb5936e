package pair

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/store"
)

// The pages of an import or a restore arrive in any order, so they take no part in an election. Instead, each run is
// compared with the stored samples. Timestamps show only that a run would double the stored scrapes. It is deduplicated
// if it has a sender and the partition has recorded another one, and is otherwise refused.

// minDoubledCount samples between consecutive stored scrapes show another sender. One can be an irregular scrape.
const minDoubledCount = 2

// ImportedRun describes consecutive samples of one series in an import or a restore.
type ImportedRun struct {
	Series store.SeriesID
	// In a restore, Sender is the result of FindSender in the source.
	Sender    SenderID
	IsRestore bool
	// MayInterleave means that the source of the run has itself saved other samples of its time range.
	MayInterleave bool
	// IsWhole means that the source has no other sample of the series between its first and its last.
	IsWhole bool
	// HasVersion8 selects the rules of that cluster version.
	HasVersion8 bool
	Timestamps  []int64 // ascending
}

// getWriter returns 0 in a restore, whose source has already deduplicated the samples among each other.
func (r *ImportedRun) getWriter() SenderID {
	if r.IsRestore {
		return 0
	}
	return r.Sender
}

// ClassifyImportedRun returns the indexes of the samples that must not be saved. flush is that of Elect.
func (t *Tracker) ClassifyImportedRun(run *ImportedRun, flush func()) (deduplicated, refused []int) {
	id, writer := run.Series, run.getWriter()
	if writers := t.writers.observeSender(id, writer, true); writer != 0 && writers.sender == writer {
		return nil, nil
	} else if !t.HasVersion6 {
		return t.deduplicateLegacyRun(run, flush), nil
	}
	first, last := run.Timestamps[0], run.Timestamps[len(run.Timestamps)-1]
	interval := computeMedianGap(run.Timestamps)
	margin := 2 * cmp.Or(interval, assumedInterval)
	isPair := run.Sender != 0 && t.hasOtherSender(id, run.Sender, first-margin, last+margin)
	var doubled, besideOther []int
	if writer != 0 || t.findLiveSender(id) != 0 {
		flush()
		var equal []int
		equal, doubled, besideOther = t.compareRun(run, writer != 0 && t.past.hasOtherSender(id, writer, first-margin, last+margin, true))
		// Replicas evaluate their rules at equal times, with different results.
		deduplicated = slices.DeleteFunc(equal, func(index int) bool {
			timestamp := run.Timestamps[index]
			return writer == 0 || !t.hasOtherSender(id, writer, timestamp, timestamp) || run.HasVersion8 && t.isSavedByElected(id, writer, timestamp)
		})
	}
	// Deltas can be distinct however close they are.
	if len(doubled) == 0 && !run.MayInterleave && (run.IsWhole || len(run.Timestamps) >= minGridLength) && len(t.Deltas.ListRecords(id, math.MinInt64)) == 0 {
		flush()
		stored := t.Store.ListTimestamps(id, first-margin-storedGridMargin, last+margin+storedGridMargin)
		if doubled = ListInterleavedScrapes(run.Timestamps, stored); len(doubled) == 0 && run.IsWhole && !isPair {
			doubled = listSamplesAroundForeign(run.Timestamps, stored)
		}
	}
	if isPair {
		return slices.Concat(deduplicated, doubled, besideOther), nil
	}
	return deduplicated, doubled
}

// hasOtherSender reports whether a sender other than own may have saved samples of a series from minTime to maxTime.
func (t *Tracker) hasOtherSender(id store.SeriesID, own SenderID, minTime, maxTime int64) bool {
	live := t.findLiveSender(id)
	return live != 0 && isOtherSender(live, own) || t.past.hasOtherSender(id, own, minTime, maxTime, false)
}

// isSavedByElected reports that sender is elected, and that no other has saved a value of the series at timestamp.
func (t *Tracker) isSavedByElected(id store.SeriesID, sender SenderID, timestamp int64) bool {
	series := t.findSeries(id)
	return series != nil && series.senders[0].id == sender && timestamp > series.foreignNewest && !t.past.hasOtherSender(id, sender, timestamp, timestamp, false)
}

// isSavedByOther reports that another sender than own may have saved a sample of a series at timestamp, and that own has saved none then.
func (t *Tracker) isSavedByOther(id store.SeriesID, own SenderID, timestamp int64) bool {
	live := t.findLiveSender(id)
	return live != own && live != SeveralSenders && !t.past.mayHaveSender(id, own, timestamp) && t.hasOtherSender(id, own, timestamp, timestamp)
}

// compareRun returns the indexes of the timestamps that are stored, and of those that double the stored scrapes of a
// series with senders. The latter needs evidence: the election has recently heard another sender, or isImportedPair and
// most of the run is close to stored samples, or most of the close samples lie between two consecutive stored scrapes.
// The pages of one sender only adjoin each other or fill each other's gaps. besideOther needs no such evidence: those regular scrapes are close to a sample for which isSavedByOther holds.
func (t *Tracker) compareRun(run *ImportedRun, isImportedPair bool) (equal, doubled, besideOther []int) {
	timestamps := run.Timestamps
	first, last := timestamps[0], timestamps[len(timestamps)-1]
	interval, hasOtherSender, otherLastTime := computeMedianGap(timestamps), false, int64(noTime)
	if election := t.findSeries(run.Series); election != nil && election.interval != 0 {
		interval = min(cmp.Or(interval, maxScrapeInterval), int64(election.interval))
		for _, other := range election.listSenders() {
			if other.id != run.Sender && first > t.watermark-t.lateness {
				hasOtherSender, otherLastTime = true, max(otherLastTime, other.lastTime)
			}
		}
	}
	if isImportedPair {
		interval = cmp.Or(interval, assumedInterval)
	}
	stored := t.Store.ListTimestamps(run.Series, first-2*interval, last+2*interval)
	interval = min(interval, cmp.Or(computeMedianGap(stored), interval))
	spacing := interval * 3 / 4

	comparesNeighbors := false
	if run.HasVersion8 && run.getWriter() != 0 {
		_, comparesNeighbors = newScrapeGrid(timestamps) // Otherwise spacing can span many scrapes.
	}
	var closeIndexes []int
	doubledCount, adjoinsOther := 0, false
	for index, timestamp := range timestamps {
		next, isStored := slices.BinarySearch(stored, timestamp)
		if isStored {
			equal = append(equal, index)
		}
		hasPrevious, hasNext := next > 0, next < len(stored)
		if isStored || !hasTimestampWithin(stored, timestamp, spacing) {
			continue
		}
		closeIndexes = append(closeIndexes, index)
		if comparesNeighbors && slices.ContainsFunc(stored[max(next-1, 0):min(next+1, len(stored))], func(neighbor int64) bool {
			return max(neighbor-timestamp, timestamp-neighbor) <= spacing && !hasTimestampWithin(timestamps, neighbor, 0) && t.isSavedByOther(run.Series, run.Sender, neighbor)
		}) {
			besideOther = append(besideOther, index)
		}
		adjoinsOther = adjoinsOther || (hasNext && stored[next]-timestamp < interval) ||
			(run.Sender != 0 && hasPrevious && stored[next-1] <= otherLastTime)
		if hasPrevious && hasNext && stored[next]-stored[next-1] < 2*spacing {
			doubledCount++
		}
	}
	// A stored sample before a restored run may be of the same restore, unless a live sender has reached it.
	if (hasOtherSender && (run.getWriter() != 0 || adjoinsOther)) || (isImportedPair && 2*len(closeIndexes) > len(timestamps)) || (doubledCount >= minDoubledCount && 2*doubledCount > len(closeIndexes)) {
		doubled = closeIndexes
		// The other sender's next scrape may be in a later page, and would be too few to show anything there.
		if count := len(closeIndexes); count > 0 && isImportedPair {
			if next := closeIndexes[count-1] + 1; next == len(timestamps)-1 && timestamps[next]-stored[len(stored)-1] < interval && timestamps[next] > stored[len(stored)-1] {
				doubled = append(doubled, next)
			}
		}
	}
	return equal, doubled, besideOther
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
	gaps := listSortedGaps(timestamps)
	return min(gaps[(len(gaps)-1)/2], maxScrapeInterval)
}

func listSortedGaps(timestamps []int64) []int64 {
	gaps := make([]int64, len(timestamps)-1)
	for index := range gaps {
		gaps[index] = timestamps[index+1] - timestamps[index]
	}
	slices.Sort(gaps)
	return gaps
}
