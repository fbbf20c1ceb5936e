package partition

import (
	"slices"

	"panedb/internal/store"
)

// FromArchive is a flag of the Samples of an import or a restore, and needs topology.ClusterVersion2.
// Their pages arrive in any order, so they take no part in an election. Instead, where a series
// of redundant senders already has samples, the scrapes of another sender are not saved again.
const FromArchive store.Flags = 1 << 6

// findImportedRun returns the end of the ascending samples of one series and sender from start on,
// and whether their series is one of redundant senders.
func (r *Replica) findImportedRun(write *writeCommand, start int) (end int, isRedundant bool) {
	id, sender := write.references[start], write.getSender(start)
	end = start + 1
	for end < len(write.references) && write.references[end] == id && write.getSender(end) == sender && write.timestamps[end] > write.timestamps[end-1] {
		end++
	}
	return end, id != store.NoSeries && (sender != 0 || r.senders.findSeries(id) != nil)
}

// deduplicateImportedRun sets the outcomes of the samples that are close to a stored one at another
// timestamp. Every earlier sample of the log must be in the store.
func (r *Replica) deduplicateImportedRun(id store.SeriesID, timestamps []int64, outcomes []store.Outcome) {
	var interval int64
	if len(timestamps) > 1 {
		gaps := make([]int64, len(timestamps)-1)
		for index := range gaps {
			gaps[index] = timestamps[index+1] - timestamps[index]
		}
		slices.Sort(gaps)
		interval = min(gaps[(len(gaps)-1)/2], maxScrapeInterval)
	}
	election := r.senders.findSeries(id)
	isElected := election != nil && election.interval != 0
	if isElected && (interval == 0 || interval > int64(election.interval)) {
		interval = int64(election.interval)
	}
	spacing := interval * 3 / 4
	first, last := timestamps[0], timestamps[len(timestamps)-1]
	foreign := slices.DeleteFunc(r.store.ListTimestamps(id, first-spacing, last+spacing), func(timestamp int64) bool {
		_, isOwn := slices.BinarySearch(timestamps, timestamp)
		return isOwn
	})
	// Without an overlap, the samples beside the run can be those of the same sender's other pages.
	if !isElected && !slices.ContainsFunc(foreign, func(timestamp int64) bool { return timestamp > first && timestamp < last }) {
		return
	}
	for index, timestamp := range timestamps {
		if next, _ := slices.BinarySearch(foreign, timestamp-spacing); next < len(foreign) && foreign[next] <= timestamp+spacing {
			outcomes[index] = deduplicated
		}
	}
}

func (w *writeCommand) getSender(index int) SenderID {
	if len(w.senders) == 0 {
		return 0
	}
	return w.senders[index]
}
