package pair

import (
	"maps"
	"slices"

	"panedb/internal/store"
	"panedb/internal/store/runs"
)

// A sender that stalls looks dead, so the stale marker of another is saved. If its values then
// show that the series went on, the marker is retracted: the history is as if they had been on time.

// refuteMarkers finds the saved markers that a value cancels. One that ends a pause of its
// own sender cancels none. own is the state of that sender before the election of the value.
func (t *Tracker) refuteMarkers(page *electionPage, series *election, own *senderState, sample *Sample, flush func()) {
	id, position, timestamp := sample.Series, sample.Series%electionPageLength, sample.Timestamp
	// The sender has had the series from previousTime to timestamp.
	previousTime := int64(noTime)
	if own.lastTime < timestamp {
		previousTime = own.lastTime
	}
	last, hasPaused := page.pauses.selectRange(previousTime, timestamp).findLastPause(position, own.id)
	if !hasPaused && own.hasEnded() && own.markerTime < timestamp { // The pause is older than the list.
		last, hasPaused = pause{markerTime: own.markerTime, resumeTime: notResumed, sender: own.id}, true
	}
	if hasPaused {
		if timestamp < last.resumeTime { // The value that seemed to end the pause follows this one.
			timestamp, last.resumeTime = last.resumeTime, timestamp
			t.setPause(page, position, last)
		}
		previousTime = last.resumeTime
		if _, hasNextPause := page.pauses.selectRange(previousTime, timestamp).findLastPause(position, own.id); hasNextPause || timestamp == notResumed {
			return
		}
	}
	minTime := max(timestamp-series.getInterval()-takeoverDelay, previousTime)
	isForeign := func(known pause) bool { return known.sender != own.id && known.bits.has(position) }
	// takeDueMarker saves a marker up to an interval after the one that was sent.
	if minTime == timestamp || !slices.ContainsFunc(page.pauses.selectRange(minTime-series.getInterval(), timestamp), isForeign) {
		return
	}
	flush()
	for _, markerTime := range t.Store.ListTimestamps(id, minTime, timestamp-1) {
		if !t.Store.HasValue(id, markerTime, markerTime) {
			t.addRefutedMarker(id, series, markerTime)
		}
	}
}

func (t *Tracker) addRefutedMarker(id store.SeriesID, series *election, markerTime int64) {
	if t.refutedMarkers == nil {
		t.refutedMarkers = map[int64][]runs.Run{}
	}
	t.refutedMarkers[markerTime] = append(t.refutedMarkers[markerTime], runs.Run{Start: id, End: id + 1})
	series.isEnded = series.isEnded && markerTime < series.newest
}

// RefuteMarkersBetween takes the timestamps of two consecutive values of a backup, whether or not they are saved here.
func (t *Tracker) RefuteMarkersBetween(id store.SeriesID, previousTime, timestamp int64, flush func()) {
	if series := t.findSeries(id); series != nil && series.interval != 0 && timestamp-previousTime < 2*series.getMinSpacing() {
		archive := senderState{lastTime: previousTime, markerTime: noTime}
		t.refuteMarkers(t.pages.Find(id/electionPageLength), series, &archive, &Sample{Series: id, Timestamp: timestamp}, flush)
	}
}

// refuteMarkersAfterRestore is refuteMarkers for a series whose live senders wrote before its
// samples and pauses were restored, so that no value of one side has met the markers of the other.
func (t *Tracker) refuteMarkersAfterRestore(id store.SeriesID, pauses pauseList, restored *election) {
	series := t.findSeries(id)
	if series == nil { // It is evicted.
		series = &election{senders: [maxSenders]senderState{{id: t.findLiveSender(id), lastTime: notResumed}}}
	}
	senders, timing := slices.Concat(series.listSenders(), restored.listSenders()), series
	if series.interval == 0 {
		timing = restored
	}
	for _, sent := range pauses {
		// takeDueMarker saves a marker up to an interval after the one that was sent.
		for _, markerTime := range t.Store.ListTimestamps(id, sent.markerTime, sent.markerTime+timing.getInterval()) {
			isRefutation := func(timestamp int64) bool {
				return t.Store.HasValue(id, timestamp, timestamp) && !pauses.mayFollowPause(markerTime, timestamp, timing.getMinSpacing()) &&
					slices.ContainsFunc(senders, func(sender senderState) bool {
						return sender.lastTime >= timestamp && !pauses.hasPauseBetween(sender.id, markerTime, timestamp)
					})
			}
			if !t.Store.HasValue(id, markerTime, markerTime) && slices.ContainsFunc(t.Store.ListTimestamps(id, markerTime+1, timing.getPauseEnd(markerTime)), isRefutation) {
				t.addRefutedMarker(id, series, markerTime)
			}
		}
	}
}

// mayFollowPause reports whether the value at valueTime can be that of a sender that has resumed after markerTime.
func (l pauseList) mayFollowPause(markerTime, valueTime, minSpacing int64) bool {
	return slices.ContainsFunc(l, func(known pause) bool {
		return known.resumeTime > markerTime && (valueTime == known.resumeTime || valueTime-minSpacing >= known.resumeTime)
	})
}

// hasPauseBetween counts every pause as one of SeveralSenders.
func (l pauseList) hasPauseBetween(sender SenderID, minTime, maxTime int64) bool {
	return slices.ContainsFunc(l.selectRange(noTime, maxTime), func(known pause) bool {
		return (known.sender == sender || sender == SeveralSenders) && known.resumeTime > minTime
	})
}

// retraction is one tombstone. From minTime to before endTime, each of ids has no sample but a refuted marker, at most at maxTime.
type retraction struct {
	ids                       []runs.Run
	minTime, maxTime, endTime int64
}

// listRetractions covers the refuted markers from oldestTime on with few tombstones: each
// target has a timestamp of its own, and every scan reads the list of tombstones.
func (t *Tracker) listRetractions(oldestTime int64) (list []retraction) {
	for _, timestamp := range slices.Sorted(maps.Keys(t.refutedMarkers)) {
		for id := range runs.Normalize(t.refutedMarkers[timestamp]).All {
			stored := t.Store.ListTimestamps(id, timestamp-store.MaxRetractionSpan, timestamp+store.MaxRetractionSpan)
			index, isStored := slices.BinarySearch(stored, timestamp)
			// A deletion and a write may have replaced the marker.
			if !isStored || timestamp < oldestTime || t.Store.HasValue(id, timestamp, timestamp) {
				continue
			}
			if len(list) == 0 || timestamp >= list[len(list)-1].endTime || index > 0 && stored[index-1] >= list[len(list)-1].minTime {
				list = append(list, retraction{minTime: timestamp, endTime: timestamp + store.MaxRetractionSpan})
			}
			last := &list[len(list)-1]
			last.ids, last.maxTime = append(last.ids, runs.Run{Start: id, End: id + 1}), timestamp
			if index+1 < len(stored) {
				last.endTime = min(last.endTime, stored[index+1])
			}
		}
	}
	return list
}

// retractMarkers removes the refuted markers of the lateness window from the store.
func (t *Tracker) retractMarkers() { t.removeMarkers(t.getOldestTime(), t.Store.RetractSamples) }

func (t *Tracker) removeMarkers(oldestTime int64, removeSamples func(ids runs.List, minTime, maxTime int64)) {
	for _, tombstone := range t.listRetractions(oldestTime) {
		removeSamples(runs.Normalize(tombstone.ids), tombstone.minTime, tombstone.maxTime)
	}
	t.refutedMarkers = nil
}
