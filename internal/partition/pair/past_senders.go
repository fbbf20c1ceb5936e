package pair

import (
	"math"
	"slices"

	"panedb/internal/partition/seriespage"
	"panedb/internal/store"
	"panedb/internal/store/sparse"
	"panedb/internal/wire"
)

// An election ends with the lateness window, but a restore or an import can come at any time. So from topology.ClusterVersion6
// on, a series keeps its sender until the store retires it. Deltas count only if their senders are independent:
// those of other senders can be distinct however close they are.

// pastSenderSweepInterval is the time between two removals of retired series, in milliseconds of the watermark.
const pastSenderSweepInterval = 3_600_000

// pastSenderTable holds, for each series, the sender of all its values that had one, or SeveralSenders.
type pastSenderTable struct {
	isEnabled bool
	pages     sparse.Table[pageSenders] // by SeriesID / electionPageLength
}

// EnablePastSenders follows each barrier of topology.ClusterVersion6. The first call adds the senders of the current elections.
func (t *Tracker) EnablePastSenders() {
	if t.past.isEnabled {
		return
	}
	t.past.isEnabled = true
	for pageIndex, page := range t.pages.All {
		for position, series := range page.iterateElections() {
			t.addElectionToPastSenders(pageIndex*electionPageLength+position, series)
		}
	}
}

// ArePastSendersEnabled reports whether EnablePastSenders or DecodePastSenders has been called.
func (t *Tracker) ArePastSendersEnabled() bool { return t.past.isEnabled }

// HasPastSenders reports whether FindPastSender can return a sender.
func (t *Tracker) HasPastSenders() bool { return t.past.pages.CountPages() > 0 }

// AddPastSender records that sender has written a value of a series. It does nothing before EnablePastSenders.
func (t *Tracker) AddPastSender(id store.SeriesID, sender SenderID) {
	if t.past.isEnabled {
		t.past.pages.GetOrCreate(id/electionPageLength).addSender(id%electionPageLength, sender)
	}
}

// FindPastSender returns the sender of the values of a series at any time, SeveralSenders, or 0 if none is known.
func (t *Tracker) FindPastSender(id store.SeriesID) SenderID {
	return t.past.pages.Find(id / electionPageLength).getSender(id % electionPageLength)
}

// addElectionToPastSenders adds the senders of an election whose values Elect has not seen. Only the
// records of deltas tell whether those were forwarded, so it omits a series whose records may have expired.
func (t *Tracker) addElectionToPastSenders(id store.SeriesID, series *election) {
	if series.hasIntervals || series.newest >= t.getOldestTime() && len(t.Deltas.ListRecords(id, math.MinInt64)) == 0 {
		for _, sender := range series.listSenders() {
			t.AddPastSender(id, sender.id)
		}
	}
}

// sweepPastSenders removes the pages whose series are all retired, when watermark starts a pastSenderSweepInterval.
func (t *Tracker) sweepPastSenders(watermark int64) {
	if watermark/pastSenderSweepInterval == t.watermark/pastSenderSweepInterval {
		return
	}
	t.past.pages.DeleteFunc(func(pageIndex uint64, page *pageSenders) bool {
		for position := range uint64(electionPageLength) {
			if page.getSender(position) != 0 && !t.Store.IsRetired(pageIndex*electionPageLength+position) {
				return false
			}
		}
		return true
	})
}

// deduplicateEndedRun is DeduplicateImportedRun for a run without an own sender, in a series without an election. It returns
// only timestamps that are close to a stored value, and that lie between two consecutive stored scrapes or next to one that does.
// A stale marker needs a stored one within an interval, unless it lies between such scrapes itself.
func (t *Tracker) deduplicateEndedRun(id store.SeriesID, archivedSender SenderID, timestamps []int64, isMarker func(index int) bool, flush func()) (indexes []int) {
	if past := t.FindPastSender(id); past == 0 || past == archivedSender && past != SeveralSenders {
		return nil
	}
	flush()
	interval := computeMedianGap(timestamps)
	minTime, maxTime := timestamps[0]-2*interval, timestamps[len(timestamps)-1]+2*interval
	markers := t.Store.ListStaleMarkers(id, minTime, maxTime)
	stored := slices.DeleteFunc(t.Store.ListTimestamps(id, minTime, maxTime), func(timestamp int64) bool {
		_, isFound := slices.BinarySearch(markers, timestamp)
		return isFound
	})
	spacing := limitInterval(interval, stored) * 3 / 4
	isDoubledAt := func(index int) bool {
		return index >= 0 && index < len(timestamps) && locateTimestamp(stored, timestamps[index], spacing).isDoubled
	}
	closeCount, doubledCount := 0, 0
	for index, timestamp := range timestamps {
		location := locateTimestamp(stored, timestamp, spacing)
		if !location.isClose {
			continue
		}
		if closeCount++; location.isDoubled {
			doubledCount++
		}
		hasCounterpart := !isMarker(index) || locateTimestamp(markers, timestamp, interval).isClose
		if location.isDoubled || hasCounterpart && (isDoubledAt(index-1) || isDoubledAt(index+1)) {
			indexes = append(indexes, index)
		}
	}
	if !showsOtherSender(doubledCount, closeCount) {
		return nil
	}
	return indexes
}

// EncodePastSenders appends: (pageIndex+1 senders)* 0.
func (t *Tracker) EncodePastSenders(encoder *wire.Encoder) {
	seriespage.Encode(encoder, &t.past.pages, func(page *pageSenders) { page.encode(encoder) })
}

// DecodePastSenders reads what EncodePastSenders wrote.
func (t *Tracker) DecodePastSenders(decoder *wire.Decoder) {
	t.past.isEnabled = true
	seriespage.Decode(decoder, &t.past.pages, electionPageLength, func(page *pageSenders) { page.decode(decoder) })
}
